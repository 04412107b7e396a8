PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(wildcard src/livestage/compute/numerics/native/*)
CLUSTER_PROCESS_COUNT := $$(( ($$(nproc) + 4) / 5 ))
SHARDED_PROCESS_COUNT := $$(( ($$(nproc) + 10) / 11 ))
LOWEST_PYTEST := .venv/lowest/bin/python -m pytest --quiet

.PHONY: demo test test-lowest lint system-packages

demo: .venv/.installed
	$(BIN)/livestage demo

# With another seed, each replay within a test process imports PyTorch again.
# tests/conftest.py removes the variable for the processes that tests start.
test test-lowest: export PYTHONHASHSEED := 0

# Tests that start clusters assert time limits, so they run after the others, with cores to spare.
test: system-packages lint test-lowest
	$(BIN)/pytest -m "not cluster" --numprocesses auto --dist worksteal
	$(BIN)/pytest -m cluster --numprocesses $(CLUSTER_PROCESS_COUNT) --dist worksteal
	$(BIN)/pytest tests/faults/test_crash_phases.py --sharded --numprocesses $(SHARDED_PROCESS_COUNT) --dist worksteal

# The tests that use each dependency, with the lowest versions that pyproject.toml allows.
# PatchTST is from transformers, which needs a newer safetensors.
test-lowest: .venv/lowest/.installed
	$(LOWEST_PYTEST) -m "not cluster" -k "not patchtst" --numprocesses $(CLUSTER_PROCESS_COUNT) --dist worksteal \
		$(addprefix tests/,protocol transport operations fixtures feed schema forecasting testbed replay)
	$(LOWEST_PYTEST) -m cluster --numprocesses $(CLUSTER_PROCESS_COUNT) --dist loadfile \
		$(addprefix tests/,operations/test_api.py provisioning/test_named_fleet.py)

lint: .venv/.test-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

system-packages:
	scripts/install-test-packages

$(BIN)/python:
	$(PYTHON) -m venv .venv

.venv/.installed: pyproject.toml setup.py $(NATIVE_SOURCES) | $(BIN)/python
	$(BIN)/pip install --quiet --editable .
	touch $@

.venv/.test-installed: pyproject.toml setup.py $(NATIVE_SOURCES) | $(BIN)/python
	$(BIN)/pip install --quiet --editable '.[test]'
	touch $@ .venv/.installed

.venv/lowest/.installed: .venv/.test-installed scripts/create-lowest-environment
	$(BIN)/python scripts/create-lowest-environment $(@D)
	touch $@
