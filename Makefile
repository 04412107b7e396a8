PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(wildcard src/livestage/compute/numerics/native/*)

.PHONY: demo test lint system-packages

demo: .venv/.installed
	$(BIN)/livestage demo

# Tests that start clusters assert time limits, so they run after the others, with cores to spare.
test: system-packages lint
	$(BIN)/pytest -m "not cluster" --numprocesses auto --dist worksteal
	$(BIN)/pytest -m cluster --numprocesses $$(( ($$(nproc) + 4) / 5 )) --dist worksteal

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
