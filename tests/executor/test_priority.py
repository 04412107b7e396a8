"""The step from which an executor has idle priority, and the detection of its starvation."""

import subprocess
from unittest.mock import Mock

import pytest

from livestage.executor.priority import StepPriority
from livestage.executor.starvation import StarvationMeter
from tests.executor.processes import get_state, wait_until

FIRST_HEAD, LAST_HEAD = 10, 20
STAYER, LEAVER = (Mock(is_holder=True, is_draining=value) for value in (False, True))


def find_first_idle_step(**fields):
    """Replay from step 5, while the head advances by one in each step until `LAST_HEAD`."""
    priority = StepPriority()
    for step in range(5, 2 * LAST_HEAD):
        head = max(step - 1, min(LAST_HEAD, FIRST_HEAD + step - 5))
        defaults = {
            "is_holder": step > LAST_HEAD,
            "is_urgent": False,
            "drain_time_left_s": None,
            "members": [],
        }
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
        ({"is_holder": True, "members": [STAYER, STAYER, LEAVER]}, None),
        ({"is_holder": True, "members": [STAYER, LEAVER]}, FIRST_HEAD + 3),
        ({"is_holder": True, "members": [STAYER, STAYER, STAYER, LEAVER]}, FIRST_HEAD + 3),
    ],
    ids=["learner", "holder", "successor", "urgent_learner", "promoted_successor", "no_successor", "surplus"],
)
def test_only_an_awaited_worker_follows_the_head_with_normal_priority(fields, expected_step):
    assert find_first_idle_step(**fields) == expected_step


@pytest.mark.parametrize(
    ("command", "state", "expected"),
    [(["sh", "-c", "while :; do :; done"], "R", True), (["sleep", "100"], "S", False)],
)
def test_only_a_runnable_process_without_cpu_time_is_starved(command, state, expected):
    """The samples claim to be an hour apart, so the process has had almost none of that time."""
    meter = StarvationMeter()
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: get_state(process.pid) == state)
            assert not meter.detect_starvation(process.pid, 0.0)
            assert meter.detect_starvation(process.pid, 3600.0) is expected
            assert not meter.detect_starvation(0, 7200.0)
            assert not meter.detect_starvation(process.pid, 10800.0)
        finally:
            process.kill()
    assert not meter.detect_starvation(process.pid, 14400.0)
