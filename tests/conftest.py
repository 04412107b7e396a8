"""Selects the numerics profile's CPU capability before any test module runs a PyTorch operator."""

import gc
import os
import runpy
from pathlib import Path

import pytest

import livestage

LONG_TEST_PATH = Path(__file__).parent / "simulation" / "test_seeds.py"

pytest.register_assert_rewrite("tests.support")

# Importing the package would import PyTorch, which most tests do not need.
runpy.run_path(str(Path(livestage.__file__).parent / "compute" / "numerics" / "environment.py"))


@pytest.fixture(scope="session", autouse=True)
def isolate_user_state(tmp_path_factory):
    """`livestage feed` writes to this directory."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(scope="session", autouse=True)
def remove_hash_seed():
    """`make test` sets it for the test processes. Workers and commands must start without, as on a fleet."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.delenv("PYTHONHASHSEED", raising=False)
        yield


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """A full garbage collection of all imported modules takes 0.7 s, and one check of a job starts twelve."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.collect()
        gc.freeze()
        gc.enable()


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Start each process with its share of the long simulations, so that short tests remain at the end.

    `--dist worksteal` gives each process one contiguous range of `items`.
    """
    process_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    long_items = [item for item in items if item.path == LONG_TEST_PATH]
    items[:] = [item for item in items if item.path != LONG_TEST_PATH]
    total_count, start = len(items) + len(long_items), 0
    for index in range(process_count):
        items[start:start] = long_items[index::process_count]
        start += (total_count - start) // (process_count - index)


def fail_skip_in_ci(report):
    """A test is skipped only for a missing dependency, which `make test` must have installed."""
    if os.environ.get("CI") == "true" and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"{report.longrepr[2]} (with CI=true, a missing dependency is a failure)"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return fail_skip_in_ci((yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return fail_skip_in_ci((yield))
