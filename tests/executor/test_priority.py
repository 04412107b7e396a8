"""The step from which an executor has idle priority, and the detection of its starvation."""

import subprocess
import time
from unittest.mock import Mock

import pytest

from livestage.executor.priority import INFERENCE_CPU_SHARE, StepPriority, compute_inference_pause
from livestage.executor.starvation import CpuSample, StarvationMeter, read_sample
from livestage.protocol.timeouts import TIMEOUTS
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
def test_only_a_runnable_process_without_cpu_time_is_waiting(command, state, expected):
    """The previous sample claims to be an hour old, so the process has had almost none of that time."""
    with subprocess.Popen(command) as process:
        previous = CpuSample(time.monotonic() - 3600, pid=process.pid)
        try:
            wait_until(lambda: get_state(process.pid) == state)
            sample = read_sample(process.pid, True, previous)
            assert (sample.is_waiting, sample.pid) == (expected, process.pid)
            assert sample.total_s > max(sample.idle_s, sample.nice_s) > 0
            assert not read_sample(process.pid, False, previous).is_waiting
        finally:
            process.kill()
    assert read_sample(process.pid, True, previous).pid == 0


IDLE = {"idle_s": 1.0}
BUSY = {}
STARVED_CALL = {"executor_s": 0.014, "nice_s": 0.014, "is_waiting": True}
FAST_CALL = {"executor_s": 1.0, "nice_s": 1.0}
CGROUP_CALL = {"executor_s": 0.5, "nice_s": 0.5}
FIRST_CALL = {"executor_s": 0.5, "has_idle_priority": False}


def measure_phases(*phases, duration_s=1.0):
    """Return the meter after `phases`, each of which has the shares of one core that differ from 0."""
    meter, sample = StarvationMeter(), CpuSample(0.0, pid=1)
    for phase in phases:
        shares = {"time": 1.0, "total_s": 1.0} | {k: v for k, v in phase.items() if k.endswith("_s")}
        flags = {name: phase.get(name, name != "is_waiting") for name in ("is_waiting", "has_idle_priority")}
        for _ in range(round(duration_s / TIMEOUTS.tick_s)):
            totals = {name: getattr(sample, name) + share * TIMEOUTS.tick_s for name, share in shares.items()}
            meter.add_sample(sample := sample._replace(**totals, **flags))
    return meter


@pytest.mark.parametrize(
    ("phases", "expected"),
    [
        pytest.param([IDLE, BUSY], True, id="busy_server_without_a_call"),
        pytest.param([BUSY, IDLE], False, id="ended_load"),
        pytest.param([IDLE, STARVED_CALL, BUSY], True, id="after_a_starved_call"),
        pytest.param([STARVED_CALL | IDLE], True, id="exhausted_quota"),
        pytest.param([IDLE, FAST_CALL], False, id="own_call"),
        pytest.param([BUSY, FAST_CALL], False, id="call_after_the_load"),
        pytest.param([IDLE, {"worker_s": 0.95}], False, id="own_download"),
        pytest.param([IDLE, {"nice_s": 1.0}], False, id="other_executors"),
        pytest.param([BUSY, CGROUP_CALL, BUSY], False, id="own_cgroup"),
        pytest.param([BUSY, CGROUP_CALL, STARVED_CALL], True, id="lowered_cgroup_weight"),
        pytest.param([BUSY, FIRST_CALL], True, id="normal_priority_on_a_busy_server"),
        pytest.param([IDLE, FIRST_CALL], False, id="normal_priority"),
        pytest.param([{"total_s": 0.0}], False, id="no_core_times"),
    ],
)
def test_starvation_is_known_with_and_without_a_call(phases, expected):
    assert measure_phases(*phases).is_starved is expected


def test_short_bursts_neither_start_nor_end_starvation():
    assert not measure_phases(IDLE, IDLE, BUSY, duration_s=0.2).is_starved
    assert measure_phases(BUSY, BUSY, BUSY, IDLE, duration_s=0.2).is_starved


@pytest.mark.parametrize(("share", "expected"), [(0.014, 1.0), (0.2, 0.8)])
def test_wait_for_a_core_is_measured_also_without_starvation(share, expected):
    assert measure_phases({"executor_s": share, "is_waiting": True}).wait_share == expected


def test_inference_pauses_only_after_more_than_its_share_of_a_contended_core():
    assert 1 / (1 + 1 + compute_inference_pause(cpu_s=1.0, wait_s=1.0)) == pytest.approx(INFERENCE_CPU_SHARE)
    assert compute_inference_pause(cpu_s=1.0, wait_s=0.0) == compute_inference_pause(1.0, 7.0) == 0
