PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(wildcard src/livestage/compute/numerics/native/*)
# A sharded fault test needs 2.4 cores at their full speed to keep up with its feed, and another cluster test
# one. So the fault tests run last and alone. See journal/bugs/fault-tests-share-too-few-cores.md.
FAULT_PROCESS_COUNT := $$(( ($$(nproc) + 7) / 8 ))
CLUSTER_PROCESS_COUNT := $$(( (2 * $$(nproc) + 3) / 7 ))
MAKE_CONCURRENTLY = $(MAKE) --no-print-directory --jobs=$$(( $$(nproc) / 12 + 1 ))
# A run that ends would delete the temporary files of earlier runs, and load the disk of the remaining tests.
CLUSTER_OPTIONS := -m cluster -o tmp_path_retention_count=9
LOWEST_PYTEST := .venv/lowest/bin/python -m pytest --quiet --numprocesses $(CLUSTER_PROCESS_COUNT)
# pip would use one core for this. Some packages have files for other versions of Python, which do not compile.
COMPILE_BYTECODE := $(BIN)/python -W ignore -m compileall -qq -j 0 .venv/lib src || true

PYTEST_TARGETS := test-unit test-faults test-cluster test-lowest-unit test-lowest-cluster

.PHONY: demo test test-lowest lint system-packages $(PYTEST_TARGETS)

demo: .venv/.installed
	$(BIN)/livestage demo

# With another seed, each replay within a test process imports PyTorch again.
# tests/conftest.py removes the variable for the processes that tests start.
$(PYTEST_TARGETS): export PYTHONHASHSEED := 0

# Tests that start clusters assert time limits, so they run after the others, with cores to spare.
test: system-packages
	$(MAKE_CONCURRENTLY) lint test-lowest-unit test-unit
	$(MAKE_CONCURRENTLY) test-cluster test-lowest-cluster
	$(MAKE) --no-print-directory test-faults

test-unit: .venv/.test-installed
	$(BIN)/pytest -m "not cluster" --numprocesses auto --dist worksteal

test-faults: .venv/.test-installed
	$(BIN)/pytest $(CLUSTER_OPTIONS) tests/faults --numprocesses $(FAULT_PROCESS_COUNT) --dist worksteal

test-cluster: .venv/.test-installed
	$(BIN)/pytest $(CLUSTER_OPTIONS) --ignore tests/faults --numprocesses $(CLUSTER_PROCESS_COUNT) --dist worksteal

# The tests that use each dependency, with the lowest versions that pyproject.toml allows.
test-lowest: test-lowest-unit test-lowest-cluster

# PatchTST is from transformers, which needs a newer safetensors.
test-lowest-unit: .venv/lowest/.installed
	$(LOWEST_PYTEST) -m "not cluster" -k "not patchtst" --dist worksteal \
		$(addprefix tests/,protocol transport operations fixtures feed schema forecasting testbed replay)

test-lowest-cluster: .venv/lowest/.installed
	$(LOWEST_PYTEST) $(CLUSTER_OPTIONS) --dist loadfile --maxprocesses 2 \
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
	$(BIN)/pip install --quiet --no-compile --editable .
	$(COMPILE_BYTECODE)
	touch $@

.venv/.test-installed: pyproject.toml setup.py $(NATIVE_SOURCES) | $(BIN)/python
	$(BIN)/pip install --quiet --no-compile --editable '.[test]'
	$(COMPILE_BYTECODE)
	touch $@ .venv/.installed

.venv/lowest/.installed: .venv/.test-installed scripts/create-lowest-environment
	$(BIN)/python scripts/create-lowest-environment $(@D)
	touch $@
