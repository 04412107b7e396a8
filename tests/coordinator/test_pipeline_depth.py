"""The leader with overlapped steps: three listed steps, their latency, and a throttle that paces them."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from livestage.coordinator.leader.controls import get_learning_rate_scale
from livestage.coordinator.leader.step_clock import StepClock
from livestage.coordinator.leader.throttle import Throttle
from livestage.coordinator.schema import Settings as StoredSettings
from livestage.coordinator.schema import StoredState
from livestage.protocol.messages import Vote
from livestage.protocol.records import ControlKind, ControlRecord
from tests.simulation.layouts import record_listed_specs
from tests.simulation.network import LinkFault
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.support.simulated_commands import update_job

BACKLOG = replace(Settings(), data_parallel_size=2, step_period_s=0.01, max_pending_batches=8)
PERIOD_S, LATENCY_S = 2.0, 3.0


@pytest.mark.parametrize("update_delay", [0, 1])
def test_no_commit_command_or_leader_changes_a_listed_step(update_delay: int) -> None:
    with create_simulation(settings=BACKLOG) as simulation:
        simulation.warm_up()
        cluster, history = simulation.cluster, simulation.history
        update_job(simulation, update_delay=update_delay, spike_factor=1e6)
        specs, depths = record_listed_specs(cluster), set()
        history.commit_listeners.append(
            lambda record: depths.add(max(specs, default=(0, 0))[1] - record.step + 1)
        )
        for scale in (0.5, 0.25):
            simulation.scheduler.run_for(2)
            simulation.apply_control(ControlKind.SCALE_LEARNING_RATE, scale)
            simulation.scheduler.run_for(1)
        cluster.kill_node(cluster.get_leader())
        simulation.require_progress("crash")
        assert max(depths) == 2 + update_delay
        assert all(len(items) == 1 for items in specs.values())
        assert len({spec.full_plan.spike_limit for (spec,) in specs.values()}) > 10
        assert history.commits[history.head].spec.learning_rate_scale == 0.25


def run_pipeline(delay_s: float, feed_period_s: float = 0.0) -> StepClock:
    """Commit 30 steps, each `LATENCY_S` after its listing and `PERIOD_S` after its predecessor."""
    context = SimpleNamespace(job=SimpleNamespace(update_delay=1), get_time=lambda: now)
    clock, listing_times, head, now = StepClock(0, 0.0), {}, 0, 0.0
    throttle = Throttle(context, None, clock, None)
    throttle.delay_s, throttle._step_time_s = delay_s, PERIOD_S
    while head < 30:
        now += 1 / 64
        start_time = listing_times.get(head + 1, now)
        if now >= max(start_time + LATENCY_S, clock.last_commit_time + PERIOD_S):
            clock.record_commit(now, is_overlapped=True)
            head += 1
        has_batch = now >= clock.runnable_step * feed_period_s
        if has_batch and clock.runnable_step < head + 3 and throttle.get_listing_wait(head) <= 0:
            clock.add_runnable_step(now)
            listing_times[clock.runnable_step] = now
    return clock


@pytest.mark.parametrize("delay_s", [0.0, 0.25, 0.5, 4.0])
def test_throttle_adds_only_its_delay_to_the_period(delay_s: float) -> None:
    assert run_pipeline(delay_s).step_period_s == PERIOD_S + delay_s


def test_latency_is_measured_apart_from_the_period() -> None:
    clock = run_pipeline(0.0, feed_period_s=2.5)
    assert (clock.step_period_s, clock.step_time_s, clock.step_latency_s) == (2.5, 2.5, LATENCY_S)


def test_scale_follows_an_older_one_after_an_update_has_lowered_the_depth() -> None:
    with create_simulation(settings=replace(BACKLOG, update_delay=1)) as simulation:
        simulation.warm_up()
        network, history = simulation.cluster.network, simulation.history
        held_votes = network.add_fault(
            LinkFault(matches=lambda item: isinstance(item, Vote), is_holding=True)
        )
        simulation.scheduler.run_for(0.2)
        head = history.head
        simulation.apply_control(ControlKind.SCALE_LEARNING_RATE, 0.5)
        simulation.scheduler.run_for(0.2)
        update_job(simulation, update_delay=0)
        simulation.apply_control(ControlKind.SCALE_LEARNING_RATE, 0.25)
        simulation.scheduler.run_for(0.2)
        network.remove_fault(held_votes)
        simulation.wait_until(lambda: history.head > head + 4, 10, "P4", "five commits")
        scales = [history.commits[step].spec.learning_rate_scale for step in range(head + 2, head + 6)]
        assert scales == [1.0, 1.0, 0.25, 0.25]
        assert [control.value for control in history.commits[head + 4].controls] == [0.5, 0.25]


def test_scales_that_a_release_stored_out_of_order_apply_from_their_steps() -> None:
    """Otherwise dropping the committed one would change a listed step."""
    state = StoredState.decode({})
    scales = ((3, 0.5), (1, 0.25))
    state.settings = StoredSettings(
        tuple(ControlRecord(ControlKind.SCALE_LEARNING_RATE, *item) for item in scales)
    )
    assert [get_learning_rate_scale(state, step) for step in (1, 2, 3)] == [0.25, 0.25, 0.5]
