"""Faults in a job with data-parallel shards. The checkers compare every commit with the reference."""

from collections.abc import Callable
from dataclasses import replace

import pytest

from livestage.coordinator import shard_votes
from livestage.coordinator.leader.committer import VotePhase
from livestage.protocol import messages
from livestage.protocol.job import JobConfig
from livestage.protocol.messages import SUM_SHARD, Direction, GradientPayload, Message, StreamPayload, Vote
from livestage.worker.session import StageSession
from livestage.worker.stepper import Stepper
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.faults import flip_payload_bit
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.profiles import destroy_all_but, heal_and_require_progress
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import STALL_LIMIT_S, Simulation, create_simulation
from tests.support.simulated_drains import are_released
from tests.support.simulation_settings import SHARDED

SINGLE_COMPUTATION = replace(
    SHARDED, data_parallel_size=3, computations_per_shard=1, holders_per_stage=3, server_count=9
)
PHASES = {
    "forward": (
        StreamPayload,
        lambda message: message.stream >= 0 and message.direction is Direction.FORWARD,
    ),
    "backward": (
        StreamPayload,
        lambda message: message.stream >= 0 and message.direction is Direction.BACKWARD,
    ),
    "piece": (GradientPayload, lambda message: message.part[0] != SUM_SHARD),
    "sum": (GradientPayload, lambda message: message.part[0] == SUM_SHARD),
    "reduction": (StreamPayload, lambda message: message.stream == messages.MAIN_STREAM),
    "vote": (Vote, lambda message: True),
}


def crash_in_phase(simulation: Simulation, node: Node, phase: str, inject_crash: Callable[[], None]) -> None:
    """Call `inject_crash` when `node` sends a message of `phase`. Drop that one and all its later ones."""
    message_type, is_in_phase = PHASES[phase]

    def match_once(message: Message) -> bool:
        if is_lost := isinstance(message, message_type) and is_in_phase(message):
            fault.matches = None
            simulation.scheduler.call_later(0, inject_crash)
        return is_lost

    fault = simulation.cluster.network.add_fault(LinkFault(frozenset([node.name]), None, match_once, 1.0))
    wait_for_setup(simulation, lambda: node.process is None, "the crash")


@pytest.mark.parametrize("holder_count", [4, 6])
@pytest.mark.parametrize("phase", PHASES)
def test_crash_in_each_phase_loses_nothing(phase: str, holder_count: int) -> None:
    settings = replace(SHARDED, holders_per_stage=holder_count, server_count=3 * holder_count)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        node = cluster.get_holders(1)[0]
        crash_in_phase(simulation, node, phase, lambda: cluster.kill_node(node))
        simulation.require_progress("crash")
        assert simulation.durations["resume_after_crash_s"] < STALL_LIMIT_S
        cluster.network.remove_all_faults()
        heal_and_require_progress(simulation, "restart")


@pytest.mark.parametrize("holder_index", range(4))
@pytest.mark.parametrize("fault", ["output_fault", "piece_fault", "sum_fault"])
def test_wrong_computation_never_commits_and_no_other_holder_is_blamed(fault: str, holder_index: int) -> None:
    with create_simulation(settings=replace(SHARDED, server_count=13)) as simulation:
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        simulation.warm_up()
        holders = cluster.get_holders(1)
        faulty = holders.pop(holder_index)
        setattr(cluster.executors[faulty.name], fault, b"fault")
        simulation.require_progress("wrong_computation")
        assert coverage["votes_disagree"] or coverage["quarantine"]
        assert set(holders) <= set(cluster.get_holders(1))


@pytest.mark.parametrize("phase", ["piece", "sum"])
def test_bit_that_flips_in_transit_never_commits_and_blames_nobody(phase: str) -> None:
    with create_simulation(settings=SHARDED) as simulation:
        simulation.warm_up()
        message_type, is_in_phase = PHASES[phase]

        def flip_once(message: Message) -> Message:
            fault.matches = lambda message: False
            return flip_payload_bit(message, simulation.random)

        fault = LinkFault(
            matches=lambda item: isinstance(item, message_type) and is_in_phase(item), transform=flip_once
        )
        simulation.cluster.network.add_fault(fault)
        simulation.require_progress("flipped_bit")
        coverage = simulation.scheduler.coverage
        assert coverage["votes_disagree"] or coverage["commit_mismatch"]
        assert not coverage["quarantine"]


def leave_lagging_survivor(
    simulation: Simulation, stage: int, holder_index: int, has_power_loss: bool
) -> None:
    """Destroy all but one holder of each stage. That of `stage` lacks the last two steps."""
    cluster, history = simulation.cluster, simulation.history
    simulation.warm_up()
    stop_feed(simulation)
    survivors, head = [cluster.get_holders(index)[holder_index] for index in range(3)], history.head
    cluster.network.add_fault(LinkFault(None, frozenset([survivors[stage].name]), loss_probability=1.0))
    cluster.network.add_fault(LinkFault(frozenset([survivors[stage].name]), None, loss_probability=1.0))
    resume_feed(simulation)
    wait_for_setup(simulation, lambda: history.head >= head + 2, "two commits without the survivor")
    assert survivors[stage] in cluster.get_holders(stage)
    destroy_all_but(simulation, survivors, has_power_loss)
    cluster.network.remove_all_faults()


@pytest.mark.parametrize("has_power_loss", [False, True])
@pytest.mark.parametrize("holder_index", range(4))
@pytest.mark.parametrize("stage", range(3))
def test_lagging_survivor_reaches_the_head(stage: int, holder_index: int, has_power_loss: bool) -> None:
    with create_simulation(settings=SHARDED) as simulation:
        leave_lagging_survivor(simulation, stage, holder_index, has_power_loss)
        heal_and_require_progress(simulation, "one_survivor")


@pytest.mark.parametrize("holder_index", range(4))
@pytest.mark.parametrize("phase", ["piece", "sum", "vote"])
def test_current_holder_alone_survives_a_power_loss_in_the_exchange(phase: str, holder_index: int) -> None:
    with create_simulation(settings=SHARDED) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        survivors = [cluster.get_holders(stage)[holder_index] for stage in range(3)]
        crash_in_phase(simulation, survivors[1], phase, lambda: destroy_all_but(simulation, survivors, True))
        cluster.network.remove_all_faults()
        heal_and_require_progress(simulation, "one_survivor")


def test_rerun_ends_when_a_stage_is_lost() -> None:
    with create_simulation(settings=SHARDED) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        leave_lagging_survivor(simulation, 1, 0, has_power_loss=True)
        cluster.start_stopped_nodes()
        wait_for_setup(simulation, lambda: scheduler.coverage["rerun_step_changed"], "a rerun")
        for node in cluster.workers:
            if simulation.history.members[node.name].stage == 0:
                cluster.kill_node(node)
        scheduler.run_for(5)
        views = [node.process.machine.machine.view for node in cluster.workers if node.process is not None]
        assert {view.rerun_step for view in views if view.stage == 2} == {0}


def test_healthy_stage_drains_while_one_stage_is_lost_and_another_lags() -> None:
    with create_simulation(settings=replace(SHARDED, checkpoint_interval_steps=1000)) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        leave_lagging_survivor(simulation, 1, 0, has_power_loss=False)
        lost, healthy = simulation.get_running_holders(0), simulation.get_running_holders(2)
        cluster.start_stopped_nodes()
        for node in lost:
            cluster.kill_node(node)
        scheduler.run_for(15)
        assert not scheduler.coverage["state_rewound"]
        simulation.operator.drain_workers([node.name for node in healthy], 40)
        assert scheduler.run_until(lambda: are_released(simulation, healthy), 40)
        for node in lost:
            cluster.start_node(node)
        simulation.require_progress("the_halt")


@pytest.mark.parametrize("stage", range(3))
def test_rerun_continues_in_a_new_generation(stage: int) -> None:
    with create_simulation(settings=SHARDED) as simulation:
        cluster = simulation.cluster
        leave_lagging_survivor(simulation, stage, 0, has_power_loss=True)
        cluster.start_stopped_nodes()
        wait_for_setup(simulation, lambda: simulation.scheduler.coverage["state_rewound"], "a rerun")
        cluster.network.add_fault(LinkFault(None, None, lambda m: isinstance(m, StreamPayload), 1.0))
        simulation.scheduler.run_for(1)
        cluster.get_leader().process.machine.node.leader.committer.phase = VotePhase.RERUN_DUE
        wait_for_setup(simulation, lambda: simulation.scheduler.coverage["votes_disagree"], "a generation")
        simulation.scheduler.run_for(0.2)
        cluster.network.remove_all_faults()
        heal_and_require_progress(simulation, "new_generation")


@pytest.mark.parametrize("holder_index", range(3))
def test_only_computation_of_a_shard_does_not_commit_from_a_damaged_state(holder_index: int) -> None:
    with create_simulation(settings=SINGLE_COMPUTATION) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        cluster.executors[cluster.get_holders(1)[holder_index].name].flip_memory_bit(simulation.random)
        resume_feed(simulation)
        simulation.require_progress("damaged_state")


def test_step_that_resumes_from_a_damaged_parent_does_not_commit() -> None:
    with create_simulation(settings=SINGLE_COMPUTATION) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        crashing, *others = cluster.get_holders(1)
        steppers = [node.process.machine.machine.session.stepper for node in others]
        cluster.network.add_fault(
            LinkFault(frozenset([crashing.name]), None, lambda message: isinstance(message, Vote), 1.0)
        )
        simulation.scheduler.run_for(1.5)
        for stepper in steppers:
            assert stepper.applied is not None
            stepper.image.data[0] ^= 1
        cluster.kill_node(crashing)
        simulation.require_progress("damaged_parent")


def test_fewer_holders_than_shards_compute_all_of_them() -> None:
    settings = replace(
        SHARDED, data_parallel_size=4, holders_per_stage=2, server_count=6, row_counts=(1, 3, 8)
    )
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(10)
        simulation.finish()
        assert simulation.history.head > 15


@pytest.mark.parametrize("seed", range(2))
def test_holder_that_was_cut_off_replaces_the_next_one(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    """It is retired and promoted again, so it casts no timely vote in between, and is still avoided."""
    monkeypatch.setattr(JobConfig, "target_holder_count", 2)
    with create_simulation(seed, replace(SHARDED, holders_per_stage=2, server_count=7)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for others in (cluster.get_holders(0) + cluster.get_holders(2), cluster.workers):
            sides = frozenset([cluster.get_holders(1)[0].name]), frozenset(node.name for node in others)
            for sources, destinations in (sides, sides[::-1]):
                cluster.network.add_fault(LinkFault(sources, destinations, loss_probability=1.0))
            for _ in range(3):
                simulation.require_progress("cut")
            simulation.scheduler.run_for(12)
            cluster.network.remove_all_faults()
            simulation.scheduler.run_for(2)


def test_cut_link_inside_a_stage_delays_only_the_first_step() -> None:
    with create_simulation(settings=SHARDED) as simulation:
        network, pairs = simulation.cluster.network, []
        simulation.warm_up()
        network.observers[GradientPayload] = lambda sender, peer, _: pairs.append(
            frozenset([sender.name, peer])
        )
        wait_for_setup(simulation, lambda: pairs, "an exchange")
        network.add_fault(LinkFault(pairs[0], pairs[0], loss_probability=1.0))
        simulation.require_progress("cut_link")
        replacement_count = simulation.scheduler.coverage["gradient_sources_replaced"]
        simulation.require_progress("cut_link")
        assert simulation.scheduler.coverage["gradient_sources_replaced"] == replacement_count > 0


@pytest.mark.parametrize(
    ("reader_stage", "expected"), [(1, {"GradientInventory", "GradientPayload"}), (0, set())]
)
def test_gradients_go_only_to_the_members_of_the_stage(reader_stage: int, expected: set[str]) -> None:
    with create_simulation(settings=SHARDED) as simulation:
        cluster, answers = simulation.cluster, set()
        simulation.warm_up()
        stop_feed(simulation)
        holder, reader = cluster.get_holders(1)[0], cluster.get_holders(reader_stage)[1].name
        for kind in (messages.GradientInventory, GradientPayload):
            cluster.network.observers[kind] = lambda sender, peer, item: answers.add(type(item).__name__)
        step = simulation.history.head
        holder.receive(reader, messages.GradientPoll(1, 0, step, 0))
        holder.receive(reader, messages.GradientRequest(1, 0, step, ((SUM_SHARD, 0),), is_restart=True))
        simulation.scheduler.run_for(1)
        assert answers == expected


MUTATIONS = {
    "agreed_sums": (
        [
            Substitution(
                shard_votes._Computations.list_agreed_results,
                ">= computation_count",
                ">= 0 or True",
            ),
        ],
        lambda: [
            test_wrong_computation_never_commits_and_no_other_holder_is_blamed("sum_fault", index)
            for index in range(4)
        ],
        "P1|P2",
    ),
    "rewind_for_a_rerun": (
        [Substitution(StageSession._update_parts, "if can_rerun and ", "if False and ")],
        lambda: test_lagging_survivor_reaches_the_head(1, 0, has_power_loss=True),
        "P4: a commit after one_survivor",
    ),
    "restart_in_a_new_generation": (
        [Substitution(Stepper.handle_new_generation, " and run.shards is None", "")],
        lambda: test_rerun_continues_in_a_new_generation(1),
        "P4: a commit after new_generation",
    ),
    "resumed_step": (
        [Substitution(Stepper.set_work, "if is_resumable and ", "if False and ")],
        lambda: test_crash_in_each_phase_loses_nothing("vote", 4),
        "P4: .* commit after crash",
    ),
}


@pytest.mark.parametrize("name", MUTATIONS)
def test_scenario_fails_without_the_rule(name: str) -> None:
    substitutions, run_scenario, expected_violation = MUTATIONS[name]
    with mutate(*substitutions), pytest.raises(Violation, match=expected_violation):
        run_scenario()


def test_two_lagging_survivors_do_not_wait_for_each_other() -> None:
    settings = replace(
        SHARDED,
        shape=replace(SHARDED.shape, stage_count=1),
        server_count=4,
        max_lag_steps=64,
        step_period_s=0.2,
    )
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        holders, head = cluster.get_holders(0), history.head
        for node in holders[2:]:
            node.disk_slowdown = 1e6
        wait_for_setup(simulation, lambda: history.head >= head + 35, "35 commits without the survivors")
        assert len(cluster.get_holders(0)) == 4
        for crashed, survivor in zip(holders[:2], holders[2:], strict=True):
            cluster.kill_node(crashed)
            survivor.disk_slowdown = 1.0
        assert_commits_resume(simulation)
