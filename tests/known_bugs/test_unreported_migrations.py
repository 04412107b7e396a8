"""A copy that cannot start is reported as a failure."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the learner is cancelled without a failure")
def test_replaced_unreachable_learner_is_reported() -> None:
    assert run_seed(961043).violation is None
