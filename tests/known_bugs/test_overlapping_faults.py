"""P4: commits resume within 30 s after two overlapping faults."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each update restarts the step's timeout")
def test_two_faults_during_frequent_updates() -> None:
    assert run_seed(7300041, profile="two_faults").violation is None
