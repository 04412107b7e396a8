"""An update that overlaps a drain, a copy or a restart loses no stage."""

import dataclasses

import pytest

from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import Role, Vote
from livestage.protocol.records import StepSpec
from tests.simulation.executor import HashExecutor
from tests.simulation.network import LinkFault
from tests.simulation.operations import Operations
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.scheduler import Violation
from tests.simulation.settings import SLOW_COPIES, Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.simulation.supervision import SimulatedExecutor, SimulatedInstallations
from tests.support.simulated_commands import update_job


def start_without_batches(simulation: Simulation) -> None:
    cluster = simulation.cluster
    cluster.start_stopped_nodes()
    wait_for_setup(
        simulation, lambda: all(len(cluster.get_holders(stage)) == 2 for stage in (0, 1)), "holders"
    )


def test_drain_copies_version_0_that_the_updated_code_cannot_create(monkeypatch: pytest.MonkeyPatch) -> None:
    def initialize_differently(executor: SimulatedExecutor) -> None:
        HashExecutor.initialize(executor)
        executor.memory[0] ^= 1
        executor._describe_memory()

    with create_simulation(settings=Settings(server_count=6, holders_per_stage=2)) as simulation:
        start_without_batches(simulation)
        update_job(simulation, max_lag_steps=2)
        monkeypatch.setattr(SimulatedExecutor, "initialize", initialize_differently)
        leavers, history = simulation.cluster.get_holders(0), simulation.history
        for node in leavers:
            Operations(simulation).drain_worker(node, 60, is_signal=False)
        wait_for_setup(
            simulation,
            lambda: all(history.members[n.name].role is Role.RELEASED for n in leavers),
            "a release",
        )
        for node in leavers:
            simulation.cluster.replace_disk(node)
        resume_feed(simulation)
        simulation.require_progress("the_drain")


def test_updated_code_creates_a_lost_version_0_if_it_gives_the_same_digest() -> None:
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=2)) as simulation:
        start_without_batches(simulation)
        update_job(simulation, max_lag_steps=2)
        for node in simulation.cluster.get_holders(0):
            simulation.cluster.replace_disk(node)
        resume_feed(simulation)
        simulation.require_progress("the_crash")


@pytest.mark.parametrize("checkpoint_interval_steps", [2, 1000])
def test_idle_job_restarts_without_the_earlier_code(
    monkeypatch: pytest.MonkeyPatch, checkpoint_interval_steps: int
) -> None:
    def begin_step(executor: SimulatedExecutor, spec: StepSpec, batch: bytes) -> None:
        HashExecutor.begin_step(executor, spec, batch)
        executor.output_fault = b"replaced code" if spec.full_plan.revision is None else b""

    settings = Settings(checkpoint_interval_steps=checkpoint_interval_steps, step_period_s=0.2)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        update_job(simulation, max_lag_steps=2)
        wait_for_setup(simulation, lambda: not cluster.get_status().is_earlier_revision_needed, "checkpoints")
        monkeypatch.setattr(SimulatedExecutor, "begin_step", begin_step)
        for node in cluster.workers:
            cluster.kill_node(node, is_power_loss=True)
        cluster.start_stopped_nodes()
        resume_feed(simulation)
        simulation.require_progress("the_restart")


def test_lower_holder_target_keeps_the_copy_that_a_stuck_step_waits_for() -> None:
    with create_simulation(settings=dataclasses.replace(SLOW_COPIES, server_count=12)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        names = frozenset(node.name for node in cluster.get_holders(0)[1:])
        cluster.network.add_fault(LinkFault(names, None, lambda message: isinstance(message, Vote), 1.0))
        wait_for_setup(simulation, history.get_learners, "a learner")
        cancelled_counts, coverage = [], simulation.scheduler.coverage
        history.commit_listeners.append(lambda _: cancelled_counts.append(coverage["learner_cancelled"]))
        update_job(simulation, holders_per_stage=2)
        wait_for_setup(simulation, lambda: cancelled_counts, "a commit")
        assert cancelled_counts[0] == 0


def test_stale_disk_is_no_trial_of_its_stage() -> None:
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        cluster.kill_node(stale := cluster.get_holders(0)[0])
        simulation.require_progress("a_crash")
        simulation.scheduler.run_for(70)
        for node in cluster.get_holders(0):
            cluster.kill_node(node)
        cluster.start_node(stale)
        simulation.scheduler.run_for(5)
        with pytest.raises(Violation, match="the update"):
            update_job(simulation, max_lag_steps=2)


def test_learner_repeats_its_trial_once_it_has_a_state(monkeypatch: pytest.MonkeyPatch) -> None:
    """Every worker restarts, and finishes its first trial before it has read its checkpoint."""

    def load_standby(installations: SimulatedInstallations, *arguments: object) -> None:
        raise LivestageError("the stored state does not fit")

    monkeypatch.setattr(SimulatedInstallations, "load_standby", load_standby)
    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for node in cluster.workers:
            cluster.kill_node(node)
            node.disk_slowdown = 50
            cluster.start_node(node)
        with pytest.raises(Violation, match="the update"):
            update_job(simulation, max_lag_steps=2)


def test_import_that_was_killed_is_repeated(monkeypatch: pytest.MonkeyPatch) -> None:
    errors = [LivestageError("the import was killed by SIGKILL") for _ in range(2)]

    def find_refusal(installations: SimulatedInstallations, revision: object) -> None:
        if errors:
            raise errors.pop()

    with create_simulation(settings=Settings(server_count=5, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        (spare,) = set(cluster.workers).difference(*map(cluster.get_holders, (0, 1)))
        cluster.kill_node(spare)
        simulation.scheduler.run_for(5)
        update_job(simulation, max_lag_steps=2)
        simulation.require_progress("the_update")
        monkeypatch.setattr(SimulatedInstallations, "find_refusal", find_refusal)
        cluster.start_node(spare)
        simulation.scheduler.run_for(5)
        cluster.kill_node(cluster.get_holders(0)[0])
        simulation.require_progress("a_crash")
        assert not errors
