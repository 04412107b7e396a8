PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(wildcard src/livestage/compute/numerics/native/*)
CLUSTER_PROCESS_COUNT := $$(( ($$(nproc) + 4) / 5 ))
LOWEST_VERSION_TESTS := tests/protocol tests/fixtures tests/feed/test_csv_input.py tests/provisioning/test_renewal.py \
	tests/operations/test_fleet.py tests/operations/test_api.py \
	tests/testbed/test_cluster.py::test_demo_migrates_survives_a_crash_and_matches_its_replay

.PHONY: demo test test-lowest lint system-packages

demo: .venv/.installed
	$(BIN)/livestage demo

# Tests that start clusters assert time limits, so they run after the others, with cores to spare.
test: system-packages lint test-lowest
	$(BIN)/pytest -m "not cluster" --numprocesses auto --dist worksteal
	$(BIN)/pytest -m cluster --numprocesses $(CLUSTER_PROCESS_COUNT) --dist worksteal

# The tests that use each dependency, with the lowest versions that pyproject.toml allows.
test-lowest: .venv/lowest/.installed
	.venv/lowest/bin/python -m pytest $(LOWEST_VERSION_TESTS) --numprocesses $(CLUSTER_PROCESS_COUNT) --dist worksteal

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
