"""A stage regains its configured holders within the simulator's limit of 120 s."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all learners copy and catch up at once")
def test_nine_workers_return_to_a_stage_with_two_holders() -> None:
    assert run_seed(3990265).violation is None
