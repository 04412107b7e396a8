"""P4: a planned change stalls training for at most 5 s, and its copy ends."""

import pytest

from tests.support.simulated_drains import assert_drain_within_three_long_steps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the successor still lags at the deadline")
def test_drain_with_a_long_copy_and_a_notice_of_under_three_steps() -> None:
    assert_drain_within_three_long_steps(copy_s=12)
