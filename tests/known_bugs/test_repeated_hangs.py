"""P4: commits resume within 30 s after executors have stopped hanging."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hang that recurs is taken for a slow batch")
def test_both_holders_hang_twice_in_one_step() -> None:
    assert run_seed(2840286).violation is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="interrupted executors halt the job")
def test_executor_hangs_cause_no_lasting_model_error() -> None:
    assert run_seed(550029).violation is None
