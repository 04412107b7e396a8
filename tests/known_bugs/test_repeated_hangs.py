"""P4: commits resume within 30 s of the start of an executor's last hang."""

import pytest

from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.simulation import RESUME_LIMIT_S
from tests.support.delayed_steps import HANG_S, measure_delayed_step


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the third attempt has a timeout of 40 s")
def test_same_call_hangs_three_times() -> None:
    duration_s, _ = measure_delayed_step([[[HANG_S, HANG_S, HANG_S, 0], [0]], [[0], [0]]])
    assert duration_s <= 2 * TIMEOUTS.hang_s + RESUME_LIMIT_S
