"""A starved, lossy or slow server costs no more than a crashed one."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import pytest

from livestage.protocol.health import ConditionKind
from livestage.protocol.messages import Role
from tests.simulation.degradations import start_starvation
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.profiles import AUTO_LAYOUT_OFFSETS, DELAY_SEED_OFFSET, FIRST_SHARDED_SEED, run_seed
from tests.simulation.reference_fleet import CallDurations, ReferenceFleet, create_reference_simulation
from tests.simulation.settings import Settings
from tests.simulation.simulation import DRAIN_NOTICE_S, RESUME_LIMIT_S, Simulation, create_simulation
from tests.support.simulated_faults import cut_links
from tests.support.simulation_state import commit_steps, list_spares

PERIOD_S = 2.0
UNSHARDED = {"data_parallel_size": 1}
SHARDED = {"data_parallel_size": 2}
UNRACED = {"data_parallel_size": 2, "computations_per_shard": 1}
AUTO = {"data_parallel_size": "auto", "update_delay": 1}


@contextmanager
def start_fleet(
    holder_count: int, spare_count: int, settings: dict[str, Any], stage_count: int = 2
) -> Iterator[Simulation]:
    token_count = 512 if settings is UNSHARDED else 1280
    fleet = ReferenceFleet(
        stage_count,
        holder_count,
        token_count,
        microbatch_count=4 if holder_count < 8 else 8,
        period_s=PERIOD_S,
    )
    server_count = stage_count * holder_count + spare_count
    with create_reference_simulation(0, fleet, server_count=server_count, **settings) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(2 * PERIOD_S)
        yield simulation


def starve_servers(nodes: list[Node]) -> Callable[[], object]:
    endings = [start_starvation(node) for node in nodes]
    return lambda: [end_starvation() for end_starvation in endings]


def list_working_holders(simulation: Simulation, stage: int) -> list[Node]:
    return [node for node in simulation.get_running_holders(stage) if not node.is_starved]


def wait_for_working_holders(simulation: Simulation, stage: int, count: int, timeout_s: float) -> None:
    expected = f"{count} holders with CPU time"
    simulation.wait_until(
        lambda: len(list_working_holders(simulation, stage)) >= count, timeout_s, "redundancy", expected
    )


@pytest.mark.parametrize(
    ("holder_count", "starved_count", "spare_count", "stage", "settings"),
    [
        (2, 1, 1, 0, UNSHARDED),
        (2, 2, 2, 1, UNSHARDED),
        (5, 4, 0, 2, UNSHARDED),
        (5, 5, 0, 0, SHARDED),
        (5, 4, 2, 1, SHARDED),
        (4, 3, 1, 0, AUTO),
        (5, 4, 0, 2, AUTO),
        (10, 9, 0, 1, AUTO),
    ],
)
def test_stage_without_two_working_holders_commits_again_and_only_it_gets_servers(
    holder_count: int, starved_count: int, spare_count: int, stage: int, settings: dict[str, Any]
) -> None:
    with start_fleet(holder_count, spare_count, settings, stage_count=3) as simulation:
        history, nodes = simulation.history, simulation.cluster.get_holders(stage)[:starved_count]
        members = {index: set(history.get_members(index)) for index in range(3) if index != stage}
        end_starvation = starve_servers(nodes)
        wait_for_working_holders(simulation, stage, 2, RESUME_LIMIT_S)
        assert all(set(history.get_members(index)) <= names for index, names in members.items())
        simulation.require_progress("starvation")
        assert max(simulation.service_times_s) < RESUME_LIMIT_S
        assert simulation.scheduler.coverage["holder_ineffective"] == starved_count
        assert not simulation.scheduler.coverage["executor_interrupted"]
        end_starvation()
        if holder_count < 10:  # Its further copies take long to simulate.
            simulation.require_full_stages()


@pytest.mark.parametrize(("holder_count", "victim_count"), [(8, 2), (10, 8)])
def test_starved_holders_cost_no_more_than_their_crash(holder_count: int, victim_count: int) -> None:
    def measure_fault(is_crash: bool) -> tuple[float, float]:
        with start_fleet(holder_count, 1, AUTO) as simulation:
            start_index, start_s = len(simulation.service_times_s), simulation.scheduler.now
            for node in simulation.cluster.get_holders(1)[:victim_count]:
                (simulation.cluster.kill_node if is_crash else start_starvation)(node)
            wait_for_working_holders(simulation, 1, holder_count - victim_count + 1, 2 * RESUME_LIMIT_S)
            return max(simulation.service_times_s[start_index:]), simulation.scheduler.now - start_s

    (starved_step_s, starved_copy_s), (crashed_step_s, crashed_copy_s) = map(measure_fault, (False, True))
    assert starved_step_s < crashed_step_s + 0.5
    assert starved_copy_s < crashed_copy_s + PERIOD_S


def test_starved_spare_gets_no_stage_until_its_load_ends() -> None:
    with start_fleet(3, 1, UNSHARDED) as simulation:
        (spare,) = list_spares(simulation)
        end_starvation = start_starvation(spare)
        simulation.cluster.kill_node(simulation.cluster.get_holders(1)[0])
        simulation.scheduler.run_for(2 * RESUME_LIMIT_S)
        assert simulation.history.members[spare.name].role is Role.SPARE
        end_starvation()
        wait_for_working_holders(simulation, 1, 3, RESUME_LIMIT_S)


@pytest.mark.parametrize("settings", [UNSHARDED, AUTO])
def test_learner_that_is_starved_during_its_copy_yields_to_a_spare(settings: dict[str, Any]) -> None:
    with start_fleet(4, 2, settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        for node in cluster.get_holders(1)[1:]:
            cluster.kill_node(node)
        simulation.scheduler.run_for(5)
        learners = [n for n in cluster.workers if n.process and history.members[n.name].role is Role.LEARNER]
        start_starvation(learners[0])
        wait_for_working_holders(simulation, 1, 2, RESUME_LIMIT_S)
        assert learners[0] not in cluster.get_holders(1)
        simulation.require_progress("starved_learner")


def test_drain_does_not_leave_its_stage_to_a_starved_holder() -> None:
    with start_fleet(3, 2, UNSHARDED) as simulation:
        leaver, starved, _ = simulation.cluster.get_holders(1)
        start_starvation(starved)
        simulation.scheduler.run_for(2)
        start_index = len(simulation.service_times_s)
        Operations(simulation).drain_worker(leaver, DRAIN_NOTICE_S, is_signal=True)
        simulation.wait_until(lambda: not leaver.process, DRAIN_NOTICE_S - 1, "drain", "the leaver's exit")
        assert len(list_working_holders(simulation, 1)) >= 2
        simulation.require_progress("drain")
        assert max(simulation.service_times_s[start_index:]) < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no starved spare completes its copy in time")
def test_starved_spares_keep_a_stage_whose_holders_all_leave() -> None:
    with start_fleet(2, 2, UNSHARDED) as simulation:
        end_starvation = starve_servers(list_spares(simulation))
        simulation.scheduler.run_for(5)
        for leaver in simulation.cluster.get_holders(1):
            Operations(simulation).drain_worker(leaver, DRAIN_NOTICE_S, is_signal=True)
        simulation.scheduler.run_for(DRAIN_NOTICE_S + 5)
        end_starvation()
        head = simulation.history.head
        assert simulation.scheduler.run_until(lambda: simulation.history.head > head, RESUME_LIMIT_S)


@pytest.mark.parametrize("settings", [UNSHARDED, AUTO])
def test_starved_fleet_is_slow_and_nothing_worse(settings: dict[str, Any]) -> None:
    with start_fleet(4, 1, settings) as simulation:
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        members, end_starvation = dict(simulation.history.members), starve_servers(cluster.workers)
        simulation.scheduler.run_for(15)
        status = cluster.get_status()
        assert status.conditions[0].kind is ConditionKind.STEP_STUCK
        assert cluster.workers[0].name in status.summary
        assert status.advice.startswith("Too few servers have idle CPU time")
        simulation.scheduler.run_for(100)
        assert not (coverage["executor_interrupted"] or coverage["holder_ineffective"] or coverage["halted"])
        end_starvation()
        simulation.require_progress("starvation")
        assert all(simulation.history.members[name].stage == item.stage for name, item in members.items())
        assert not any(worker.is_starved for worker in cluster.get_status().workers)


def test_status_names_a_starved_holder() -> None:
    with start_fleet(5, 0, SHARDED) as simulation:
        start_starvation(node := simulation.cluster.get_holders(1)[0])
        simulation.scheduler.run_for(2)
        status = simulation.cluster.get_status()
        assert status.summary == f"Other processes leave no CPU time on {node.name}."
        assert [worker.name for worker in status.workers if worker.is_starved] == [node.name]


@pytest.mark.parametrize(("down_s", "up_s"), [(4.0, 2.5), (1.5, 5.0), (4.0, 15.0)])
def test_holder_that_is_repeatedly_silent_is_replaced(down_s: float, up_s: float) -> None:
    with start_fleet(2, 1, UNSHARDED) as simulation:
        node, end_s = simulation.cluster.get_holders(1)[0], simulation.scheduler.now + 60
        while simulation.history.members[node.name].role is not Role.SPARE:
            assert simulation.scheduler.now < end_s
            node.process.pause()
            simulation.scheduler.run_for(down_s)
            node.process.resume()
            simulation.scheduler.run_for(up_s)
        assert simulation.scheduler.coverage["learner_added"] <= 4 + 2


def test_stage_with_two_unstable_holders_gives_up_its_surplus_once_they_stay_up() -> None:
    with create_simulation(settings=create_small_settings(2, 1)) as simulation:
        simulation.warm_up()
        cluster, scheduler = simulation.cluster, simulation.scheduler
        steady = cluster.get_holders(1)[0]
        for _ in range(6):
            node = next(holder for holder in cluster.get_holders(1) if holder is not steady)
            node.process.pause()
            scheduler.run_until(lambda node=node: len({*cluster.get_holders(1)} - {node}) > 1, 10)
            node.process.resume()
            scheduler.run_for(6)
        assert len(cluster.get_holders(1)) == 3
        assert scheduler.run_until(lambda: len(cluster.get_holders(1)) == 2, 30)


def create_small_settings(holder_count: int, spare_count: int) -> Settings:
    return Settings(
        server_count=2 * holder_count + spare_count,
        coordinator_count=1,
        holders_per_stage=holder_count,
        step_period_s=PERIOD_S,
    )


def interrupt_server(node: Node, is_starvation: bool) -> None:
    """The leader notices an outage of this length, but demotes nobody for it."""
    if is_starvation:
        node.scheduler.call_later(2, start_starvation(node))
    else:
        node.process.pause()
        node.scheduler.call_later(2, node.process.resume)


@pytest.mark.parametrize("is_starvation", [False, True])
@pytest.mark.parametrize(("holder_count", "spare_count"), [(3, 0), (5, 0), (2, 1)])
def test_stage_with_unstable_holders_delays_no_recovery_of_another(
    holder_count: int, spare_count: int, is_starvation: bool
) -> None:
    with create_simulation(settings=create_small_settings(holder_count, spare_count)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for _ in range(4):
            for node in cluster.get_holders(1) + list_spares(simulation):
                interrupt_server(node, is_starvation)
                simulation.scheduler.run_for(3)
        for node in cluster.get_holders(0)[1:]:
            cluster.kill_node(node)
        simulation.require_progress("crash")


@pytest.mark.parametrize(("holder_count", "spare_count"), [(2, 2), (3, 2)])
def test_bursts_of_load_on_all_servers_cause_no_lasting_copies(holder_count: int, spare_count: int) -> None:
    with create_simulation(settings=create_small_settings(holder_count, spare_count)) as simulation:
        simulation.warm_up()
        copy_counts = []
        for _ in range(6):
            for node in simulation.cluster.workers:
                interrupt_server(node, is_starvation=True)
                simulation.scheduler.run_for(3)
            copy_counts.append(simulation.scheduler.coverage["copy_started"])
        assert copy_counts[-1] == copy_counts[2]


def test_unstable_servers_do_not_replace_each_other() -> None:
    assert run_seed(1244).violation is None


@pytest.mark.parametrize(("holder_count", "spare_count"), [(5, 1), (6, 0)])
def test_holder_with_a_slow_disk_loses_its_shard_and_yields_to_a_spare(
    holder_count: int, spare_count: int
) -> None:
    with start_fleet(holder_count, spare_count, AUTO) as simulation:
        node = simulation.cluster.get_node(simulation.cluster.get_status().stages[1].shards[0][0])
        node.sync_s = 1.5
        simulation.scheduler.run_for(RESUME_LIMIT_S)
        assert max(simulation.service_times_s[-3:]) < PERIOD_S
        if spare_count:
            simulation.wait_until(lambda: node in list_spares(simulation), 60, "slow", "a replacement")


def test_slow_holder_that_computes_the_only_result_of_a_shard_is_replaced() -> None:
    with start_fleet(2, 1, UNRACED) as simulation:
        node = simulation.cluster.get_holders(1)[0]
        simulation.cluster.executors[node.name]._durations = CallDurations(forward_s=1.5)
        coverage = simulation.scheduler.coverage
        simulation.wait_until(lambda: coverage["holder_ineffective"], RESUME_LIMIT_S, "slow", "the blame")
        simulation.wait_until(
            lambda: node in list_spares(simulation), RESUME_LIMIT_S, "slow", "a replacement"
        )


def test_steps_that_wait_for_a_cut_link_do_not_raise_their_own_timeout() -> None:
    with start_fleet(2, 0, UNRACED) as simulation:
        cluster = simulation.cluster
        first, second = (cluster.get_node(stage.shards[0][0]) for stage in cluster.get_status().stages)
        cut_links(simulation, [first], [second])
        commit_steps(simulation, 2)
        first_s = max(simulation.service_times_s[-2:])
        for _ in range(12):
            commit_steps(simulation, 1)
        assert max(simulation.service_times_s) < first_s + PERIOD_S


@pytest.mark.parametrize("profile", ["starved_servers", "starved_chaos"])
@pytest.mark.parametrize(
    "first_seed", [0, FIRST_SHARDED_SEED, DELAY_SEED_OFFSET + FIRST_SHARDED_SEED + AUTO_LAYOUT_OFFSETS.start]
)
def test_seeds_with_starvation(first_seed: int, profile: str) -> None:
    for seed in range(first_seed, first_seed + 3):
        assert run_seed(seed, profile=profile).violation is None, seed
