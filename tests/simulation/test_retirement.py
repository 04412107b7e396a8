"""Promotions and retirements that overlap a fault. journal/one-watermark.md has the causes."""

from unittest import mock

import msgspec
import pytest

from livestage.coordinator.readiness import Readiness
from livestage.protocol.messages import Role, Vote
from tests.simulation.executor import ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.operations import Operations
from tests.simulation.recovery import offer_recovered_state
from tests.simulation.scenarios import (
    resume_feed,
    run_checkpoint_of_another_history,
    run_drain_after_undetected_crashes,
    stop_feed,
    wait_for_setup,
)
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.simulation.supervision import SimulatedExecutor


def test_leaver_returns_when_only_one_holder_confirms_its_retirement() -> None:
    with create_simulation(settings=Settings(server_count=5)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        leaver, crashed, _ = cluster.get_holders(0)
        cluster.kill_node(crashed)
        Operations(simulation).drain_worker(leaver, 600, is_signal=False)
        simulation.scheduler.run_for(5)
        assert simulation.history.members[leaver.name].role is Role.HOLDER
        resume_feed(simulation)
        simulation.require_progress("crash")


def assert_leaver_keeps_its_executor(is_retirement_cancelled: bool) -> None:
    trace: list[str] = []
    with create_simulation(settings=Settings(server_count=6), trace=trace.append) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        leaver, *crashed = cluster.get_holders(0)
        executor = cluster.executors[leaver.name]
        for node in crashed:
            cluster.kill_node(node)
        Operations(simulation).drain_worker(leaver, 600, is_signal=False)
        simulation.scheduler.run_for(5)
        assert any("retirement_cancelled" in line for line in trace) == is_retirement_cancelled
        assert simulation.history.members[leaver.name].role is Role.HOLDER
        assert cluster.executors[leaver.name] is executor


# As if the crashes followed the probe.
@mock.patch.multiple(Readiness, _has_passed=lambda *_: True, has_reached_holders=lambda *_: True)
def test_leaver_that_returns_has_kept_its_state_in_memory() -> None:
    assert_leaver_keeps_its_executor(is_retirement_cancelled=True)


def test_leaver_stays_if_the_other_holders_crash_before_the_readiness_probe() -> None:
    assert_leaver_keeps_its_executor(is_retirement_cancelled=False)


def test_drain_after_undetected_crashes_keeps_the_stage_with_the_readiness_probe() -> None:
    with create_simulation() as simulation:
        run_drain_after_undetected_crashes.__wrapped__(simulation)  # Without its `mock.patch`.
        assert simulation.history.head >= 3


def test_release_is_deferred_by_at_most_10_s_although_the_step_does_not_commit() -> None:
    with create_simulation() as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        cluster.network.add_fault(LinkFault(matches=lambda m: isinstance(m, Vote), loss_probability=1.0))
        simulation.scheduler.run_for(1)
        leaver, head = cluster.get_holders(0)[0], history.head
        Operations(simulation).drain_worker(leaver, 600, is_signal=False)
        simulation.wait_until(
            lambda: history.members[leaver.name].role is Role.RELEASED, 10, "test", "the release"
        )
        assert history.head == head


def test_vote_with_another_reduction_does_not_count_as_having_the_step() -> None:
    """Its sender runs the step again, even if the reduction did not change its result."""
    with create_simulation() as simulation:
        cluster, votes = simulation.cluster, []
        simulation.warm_up()
        cluster.network.add_fault(LinkFault(matches=lambda m: isinstance(m, Vote) and votes.append(m)))
        simulation.scheduler.run_for(2)
        stop_feed(simulation)
        term, name = cluster.get_leader().process.machine.node.leader, cluster.get_holders(0)[0].name
        result = term.state.commits[term.state.head].results[0]
        vote = next(vote for vote in votes if vote.result == result)
        other = msgspec.structs.replace(vote, reduction=votes[0].reduction)
        assert [check.is_faulty for check in term.committer.handle_vote(name, 0, vote)] == [False]
        assert term.committer.handle_vote(name, 0, other) == []


def test_tied_stage_gets_a_server_of_another_stage_when_there_is_no_spare() -> None:
    with create_simulation(settings=Settings(server_count=5)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        assert [len(cluster.get_holders(stage)) for stage in (0, 1)] == [3, 2]
        cluster.get_holders(1)[0].has_faulty_processor = True
        simulation.require_progress("faulty_processor")


@pytest.mark.parametrize("stages", [(1, 2), (2, 1), (0, 2), (2, 0)])
def test_two_tied_stages_share_two_spares(stages: tuple[int, int]) -> None:
    settings = Settings(ModelShape(3, 24, False, 2048, 0.06, 0), server_count=8, holders_per_stage=2)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        for node in simulation.cluster.workers:
            node.ingress.bytes_per_s = 3e5
        for stage in stages:
            simulation.cluster.get_holders(stage)[0].has_faulty_processor = True
            simulation.scheduler.run_for(1)
        simulation.require_progress("faulty_processor")


def test_holder_that_is_stuck_one_step_behind_does_not_block_a_promotion() -> None:
    with create_simulation(settings=Settings(server_count=9)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        crashed, _, stuck = cluster.get_holders(0)
        stuck.disk.is_full = True
        resume_feed(simulation)
        stop_feed(simulation)
        cluster.kill_node(crashed)
        resume_feed(simulation)
        simulation.require_progress("crash")


def fail_stage_builds(monkeypatch: pytest.MonkeyPatch, names: set[str]) -> None:
    """The stage's constructor raises on these servers, as with a missing file or a lazy import."""
    for method_name in ("prepare", "initialize", "load"):
        method = getattr(SimulatedExecutor, method_name)

        def build_stage(executor: SimulatedExecutor, *arguments: object, method=method) -> object:
            if executor._process.node.name in names:
                raise ValueError("No module named 'tokenizers'")
            return method(executor, *arguments)

        monkeypatch.setattr(SimulatedExecutor, method_name, build_stage)


@pytest.mark.parametrize("leaver_count", [1, 2])
def test_learner_that_cannot_build_its_stage_replaces_no_holder(
    monkeypatch: pytest.MonkeyPatch, leaver_count: int
) -> None:
    fail_stage_builds(monkeypatch, {"w4", "w5"})
    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for _ in range(4):
            cluster.start_node(cluster.add_worker())
        simulation.scheduler.run_for(2)
        leavers = cluster.get_holders(0)[:leaver_count]
        simulation.service_times_s.clear()
        for node in leavers:
            Operations(simulation).drain_worker(node, 600, is_signal=True)
        wait_for_setup(simulation, lambda: not any(node.process for node in leavers), "the leavers' exit")
        simulation.require_progress("leaves")
        assert max(simulation.service_times_s) < 5


def test_server_that_cannot_build_its_stage_does_not_delay_the_start(monkeypatch: pytest.MonkeyPatch) -> None:
    fail_stage_builds(monkeypatch, {"w0"})
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=2)) as simulation:
        simulation.warm_up()


def test_drain_before_step_one_keeps_a_seeded_stage() -> None:
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=2)) as simulation:
        cluster, replace = simulation.cluster, msgspec.structs.replace
        cluster.manifest = replace(
            cluster.manifest, config=replace(cluster.manifest.config, initial_snapshot="initial.safetensors")
        )
        cluster.start_stopped_nodes()
        for stage in (0, 1):
            offer_recovered_state(simulation, stage)
            wait_for_setup(
                simulation, lambda stage=stage: len(cluster.get_holders(stage)) == 2, "two holders"
            )
            cluster.get_node("operator/recovery").kill()
        for node in cluster.get_holders(0):
            Operations(simulation).drain_worker(node, 600, is_signal=True)
        simulation.scheduler.run_for(5)
        resume_feed(simulation)
        simulation.require_progress("leaves")


def test_learner_with_another_state_of_the_head_does_not_block_its_stage() -> None:
    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        run_checkpoint_of_another_history(simulation)
        assert simulation.scheduler.coverage["corruption"] == 1
