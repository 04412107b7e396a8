"""P4: commits resume within 30 s after executors have stopped hanging."""

import pytest

from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.profiles import run_seed
from tests.simulation.simulation import RESUME_LIMIT_S
from tests.simulation.test_watchdog import HANG_S, measure_delayed_step


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second attempt has a timeout of 60 s")
def test_same_call_hangs_twice_on_both_holders() -> None:
    duration_s, _ = measure_delayed_step([[[HANG_S, HANG_S, 0], [0]]] * 2)
    assert duration_s <= TIMEOUTS.trend_s + RESUME_LIMIT_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second attempt has a timeout of 60 s")
def test_executor_hangs_cause_no_lasting_model_error() -> None:
    assert run_seed(550029).violation is None
