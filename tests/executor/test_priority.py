"""The step from which an executor has idle priority."""

from unittest.mock import Mock

import pytest

from livestage.executor.priority import StepPriority

FIRST_HEAD, LAST_HEAD = 10, 20


def find_first_idle_step(**fields):
    """Replay from step 5, while the head advances by one in each step until `LAST_HEAD`."""
    priority = StepPriority()
    for step in range(5, 2 * LAST_HEAD):
        head = max(step - 1, min(LAST_HEAD, FIRST_HEAD + step - 5))
        defaults = {"is_holder": step > LAST_HEAD, "is_urgent": False, "drain_time_left_s": None}
        priority.record_step(step, Mock(head=head, **(defaults | fields)))
        if priority.is_idle:
            return step
    return None


@pytest.mark.parametrize(
    ("fields", "expected_step"),
    [
        ({}, FIRST_HEAD + 3),
        ({"is_holder": True, "drain_time_left_s": 60.0}, FIRST_HEAD + 3),
        ({"drain_time_left_s": 60.0}, LAST_HEAD + 3),
        ({"is_urgent": True}, LAST_HEAD + 3),
    ],
    ids=["learner", "holder", "successor", "urgent_learner"],
)
def test_only_an_awaited_learner_follows_the_head_with_normal_priority(fields, expected_step):
    assert find_first_idle_step(**fields) == expected_step
