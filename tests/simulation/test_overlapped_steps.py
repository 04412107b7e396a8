"""Two steps in flight. The checkers compare every commit with a serial execution."""

from collections.abc import Callable
from dataclasses import replace

import pytest

from livestage.protocol.errors import InvariantError
from livestage.protocol.records import ControlKind
from livestage.worker.shard_work import ShardWork
from livestage.worker.stepper import Stepper
from tests.simulation.executor import NON_FINITE_BATCH, RAISING_BATCH
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.profiles import heal_and_require_progress
from tests.simulation.restores import RollbackCommand
from tests.simulation.revisions import Updater
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.scheduler import Violation
from tests.simulation.settings import OVERLAPPED, Settings
from tests.simulation.simulation import DRAIN_NOTICE_S, STALL_LIMIT_S, Simulation, create_simulation


def get_stepper(node: Node) -> Stepper:
    return node.process.machine.machine.session.stepper


def wait_for_overlap(simulation: Simulation, node: Node) -> None:
    def has_early_output() -> bool:
        run = get_stepper(node).early_run
        return run is not None and any(len(forward) for forward, _ in run.outputs.streams.values())

    wait_for_setup(simulation, has_early_output, f"a pass of an early step on {node.name}")


def measure_period(settings: Settings, step_count: int = 10) -> float:
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        simulation.require_progress("start")
        start_s, step = simulation.scheduler.now, simulation.history.head + step_count
        wait_for_setup(simulation, lambda: simulation.history.head >= step, f"step {step}")
        return (simulation.scheduler.now - start_s) / step_count


def test_overlap_shortens_the_period(monkeypatch: pytest.MonkeyPatch) -> None:
    period_s = measure_period(OVERLAPPED)
    monkeypatch.setattr(Stepper, "can_start_early", lambda *_: False)
    assert period_s < 0.7 * measure_period(OVERLAPPED)


def test_shards_of_one_holder_share_a_round_trip(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Stepper, "can_start_early", lambda *_: False)
    settings = replace(OVERLAPPED, data_parallel_size=4, holders_per_stage=2, server_count=8)
    assert measure_period(settings) < 0.7 * measure_period(replace(settings, update_delay=0))


@pytest.mark.parametrize("raising_stage", [0, 3])
def test_batch_that_raises_does_not_prevent_the_previous_step(raising_stage: int) -> None:
    settings = replace(OVERLAPPED, shape=replace(OVERLAPPED.shape, raising_stage=raising_stage))
    with create_simulation(settings=settings) as simulation:
        commits = simulation.history.commits
        simulation.warm_up()
        simulation.producers[0].next_kind, step = RAISING_BATCH, len(simulation.batches.payloads) + 1
        wait_for_setup(simulation, lambda: simulation.scheduler.coverage["step_failed"], "the exception")
        simulation.wait_until(lambda: step - 1 in commits, STALL_LIMIT_S, "P4", "the previous step")
        wait_for_setup(simulation, lambda: step in commits, "the skip")
        wait_for_overlap(simulation, simulation.cluster.get_holders(raising_stage)[0])
        heal_and_require_progress(simulation, "skip")
        assert [record.step for record in commits.values() if record.spec.is_skipped] == [step]


def submit_non_finite_batch(simulation: Simulation, node: Node) -> None:
    simulation.producers[0].next_kind = NON_FINITE_BATCH
    commits = simulation.history.commits.values()
    wait_for_setup(simulation, lambda: not all(item.reduction.is_finite for item in commits), "a NaN")


def update_job(simulation: Simulation, node: Node) -> None:
    updater = simulation.updater = Updater(simulation.cluster, keeps_target=True)
    simulation.wait_until(lambda: len(updater.first_steps) >= 4, 120, "scenario", "four updates")


def roll_back(simulation: Simulation, node: Node) -> None:
    simulation.history.has_rollbacks = True
    command = RollbackCommand(simulation.cluster, simulation.history.head - 2)
    wait_for_setup(simulation, lambda: command.result is not None, "the rollback")
    assert command.result.step


def pause_job(simulation: Simulation, node: Node) -> None:
    simulation.apply_control(ControlKind.PAUSE)
    simulation.scheduler.run_for(5)
    simulation.require_export()


def drain_holder(simulation: Simulation, node: Node) -> None:
    simulation.cluster.start_node(simulation.cluster.add_worker())
    Operations(simulation).drain_worker(node, DRAIN_NOTICE_S, is_signal=True)
    wait_for_setup(simulation, lambda: node.process is None, "the release")


def hang_executor(simulation: Simulation, node: Node) -> None:
    simulation.cluster.executors[node.name].should_hang = True
    simulation.require_progress("hang")


EVENTS: dict[str, Callable[[Simulation, Node], object]] = {
    "non_finite_batch": submit_non_finite_batch,
    "update": update_job,
    "rollback": roll_back,
    "pause": pause_job,
    "export": lambda simulation, _: simulation.require_export(),
    "learning_rate": lambda simulation, _: simulation.apply_control(ControlKind.SCALE_LEARNING_RATE, 0.5),
    "drain": drain_holder,
    "power_loss": lambda simulation, node: simulation.cluster.kill_node(node, is_power_loss=True),
    "leader_crash": lambda simulation, _: simulation.cluster.kill_node(simulation.cluster.get_leader()),
    "executor_exit": lambda simulation, node: simulation.cluster.executors[node.name].interrupt(),
    "executor_hang": hang_executor,
}


@pytest.mark.parametrize("event", EVENTS)
def test_event_while_two_steps_run_keeps_every_promise(event: str) -> None:
    with create_simulation(settings=OVERLAPPED) as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_holders(1)[0]
        wait_for_overlap(simulation, node)
        EVENTS[event](simulation, node)
        simulation.scheduler.run_for(2)
        heal_and_require_progress(simulation, event)
        assert not simulation.scheduler.coverage["quarantine"]


MUTATIONS = {
    "serial_after_a_failure": (
        Substitution(Stepper.can_start_early, "and not self.failed_attempt_count", ""),
        lambda: test_batch_that_raises_does_not_prevent_the_previous_step(0),
        "P4: the previous step",
    ),
    "early_failure_discards_both_steps": (
        Substitution(Stepper._retry_step, "min(step, self.next_step)", "step"),
        lambda: test_batch_that_raises_does_not_prevent_the_previous_step(0),
        "the newest step has outputs",
    ),
    "no_overlap_with_a_rollback": (
        Substitution(Stepper.can_start_early, "can_overlap(self.run.spec, spec)", "spec.is_sharded"),
        lambda: test_event_while_two_steps_run_keeps_every_promise("rollback"),
        "while a step is in progress",
    ),
    "no_call_overtakes_a_preempted_one": (
        Substitution(
            Stepper._start_shard_calls, "if any(call.is_preempted for call in queued):", "if False:"
        ),
        lambda: measure_period(OVERLAPPED),
        "out of order",
    ),
    "sums_load_after_the_parent": (
        Substitution(ShardWork._take_sum_call, "has_parent and ", ""),
        lambda: test_event_while_two_steps_run_keeps_every_promise("leader_crash"),
        "before the parent version exists",
    ),
}


@pytest.mark.parametrize("name", MUTATIONS)
def test_scenario_fails_without_the_rule(name: str) -> None:
    substitution, run_scenario, expected_violation = MUTATIONS[name]
    with mutate(substitution), pytest.raises((Violation, InvariantError), match=expected_violation):
        run_scenario()


def test_different_holders_stand_in_for_a_crashed_one_in_overlapping_steps() -> None:
    with create_simulation(
        settings=replace(OVERLAPPED, holders_per_stage=6, server_count=24, data_parallel_size=3)
    ) as simulation:
        simulation.warm_up()
        crashed, observer, *_ = simulation.cluster.get_holders(1)
        wait_for_overlap(simulation, crashed)
        simulation.cluster.kill_node(crashed)
        session = observer.process.machine.machine.session
        wait_for_setup(simulation, lambda: len(session.view.get_other_holders()) == 4, "the detection")
        names = [observer.name, *session.view.get_other_holders()]
        substitutes = [
            [name for name in names if len(assignment.own.list_shards(name)) > 1]
            for assignment in session.view.assignments[:2]
        ]
        assert list(map(len, substitutes)) == [1, 1] and substitutes[0] != substitutes[1]
