"""The fleet converges to its desired state, and then no server moves."""

import random
from dataclasses import replace

import pytest
from msgspec import structs

from livestage.protocol.api import RevisionRequest
from livestage.protocol.health import ConditionKind
from livestage.storage.worker_disk import get_record_path
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.executor import ModelShape
from tests.simulation.node import Node
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import SLOW_COPIES, Settings
from tests.simulation.simulation import RESUME_LIMIT_S, Simulation, create_simulation
from tests.support.simulated_commands import update_job
from tests.support.simulated_faults import start_fault


def list_warnings(simulation: Simulation, kind: ConditionKind) -> list[str]:
    return [item.message for item in simulation.cluster.get_status().conditions if item.kind is kind]


def list_zone_workers(simulation: Simulation, zone: str) -> list[Node]:
    return [node for node in simulation.cluster.workers if simulation.cluster.get_zone(node) == zone]


@pytest.mark.parametrize("spare_count", [0, 1])
def test_holder_that_nobody_can_dial_is_reported_and_replaced(spare_count: int) -> None:
    settings = Settings(
        ModelShape(1, 3, False, 64, 0.05, 0), server_count=2 + spare_count, holders_per_stage=2
    )
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        undialable, other = cluster.get_holders(0)
        cluster.network.undialable_names.add(undialable.name)
        simulation.scheduler.run_for(20)
        (message,) = list_warnings(simulation, ConditionKind.WORKER_PROBLEM)
        assert message.startswith(f"{undialable.name} has a problem: its peers cannot dial")
        assert (undialable in cluster.get_holders(0)) == (spare_count == 0)
        cluster.kill_node(other if spare_count else undialable)
        cluster.start_node(cluster.add_worker())
        assert_commits_resume(simulation)


def test_warning_ends_once_the_worker_can_be_dialed() -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        simulation.warm_up()
        simulation.cluster.network.undialable_names.add(simulation.cluster.workers[0].name)
        wait_for_setup(
            simulation, lambda: list_warnings(simulation, ConditionKind.WORKER_PROBLEM), "a warning"
        )
        simulation.cluster.network.undialable_names.clear()
        simulation.scheduler.run_for(3)
        assert simulation.cluster.get_status().severity.is_healthy
        assert not simulation.scheduler.coverage["copy_started"]


@pytest.mark.parametrize(("shard_count", "host_worker_count"), [(1, 1), (2, 20)])
def test_stages_spread_over_a_zone_that_returns(shard_count: int, host_worker_count: int) -> None:
    settings = Settings(server_count=20, holders_per_stage=5, zone_count=2, data_parallel_size=shard_count)
    with create_simulation(settings=replace(settings, host_worker_count=host_worker_count)) as simulation:
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        simulation.warm_up()
        first, second = (
            list_zone_workers(simulation, z) for z in sorted({*map(cluster.get_zone, cluster.workers)})
        )
        for node in first:
            cluster.kill_node(node)
        simulation.scheduler.run_for(70)
        assert {*cluster.get_holders(0), *cluster.get_holders(1)} == set(second)
        cluster.start_stopped_nodes()
        simulation.scheduler.run_for(3)
        assert list_warnings(simulation, ConditionKind.LOW_REDUNDANCY) == [
            "All holders of stages 0, 1 are in one zone."
        ]
        learner_count = coverage["learner_added"]
        simulation.scheduler.run_for(25)
        assert [len(set(first).intersection(cluster.get_holders(stage))) for stage in (0, 1)] == [2, 2]
        assert coverage["learner_added"] == learner_count + 4 and cluster.get_status().severity.is_healthy
        for node in second:
            cluster.kill_node(node)
        assert_commits_resume(simulation)


@pytest.mark.parametrize("shard_count", [1, 2])
def test_passing_slowness_moves_no_server(shard_count: int) -> None:
    """Every 4 s, each server draws a speed, of which a tenth are a third of the usual one."""
    settings = replace(SLOW_COPIES, server_count=13, zone_count=3, data_parallel_size=shard_count)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        generator = random.Random(0)
        for _ in range(40):
            for node in simulation.cluster.workers:
                node.compute_slowdown = 3.0 if generator.random() < 0.1 else generator.uniform(0.7, 1.4)
            simulation.scheduler.run_for(4)
        assert not simulation.scheduler.coverage["copy_started"]


def test_updates_do_not_restart_the_clock_of_a_holder_without_a_vote() -> None:
    settings = Settings(server_count=7, holders_per_stage=3, data_parallel_size=2, row_counts=(8,))
    with create_simulation(settings=settings) as simulation:
        history, scheduler = simulation.history, simulation.scheduler
        simulation.warm_up()
        for node in simulation.cluster.get_holders(0)[1:]:
            start_fault(simulation, node, "no_input_from_workers")
        scheduler.run_for(1)
        head, deadline = history.head, scheduler.now + RESUME_LIMIT_S
        while history.head == head:
            assert scheduler.now < deadline
            update_job(simulation, max_lag_steps=2 + history.generation % 2)
            scheduler.run_for(2)


def test_commits_resume_although_an_update_starts_every_4_s() -> None:
    """No update waits for the previous one. Two of stage 0's three holders cast no vote."""
    settings = Settings(server_count=7, holders_per_stage=3, data_parallel_size=2, row_counts=(8,))
    with create_simulation(settings=settings) as simulation:
        history, scheduler, manifest = simulation.history, simulation.scheduler, simulation.cluster.manifest
        simulation.warm_up()
        for node in simulation.cluster.get_holders(0)[1:]:
            start_fault(simulation, node, "no_input_from_workers")
        scheduler.run_for(1)
        head, generation, start_time = history.head, history.generation, scheduler.now
        while history.head == head:
            assert scheduler.now - start_time < RESUME_LIMIT_S
            number = 1 + int((scheduler.now - start_time) / 4)
            config = structs.replace(manifest.config, max_lag_steps=2 + number % 2)
            revised = structs.replace(manifest, config=config, revision=number)
            request = RevisionRequest(revised, number, should_apply=True)
            simulation.api.call(
                lambda machine, done, request=request: machine.propose_revision(request, done), lambda _: None
            )
            scheduler.run_for(0.1)
        assert history.generation > generation


def test_holder_that_cannot_replay_its_disk_gets_a_copy() -> None:
    """No spare exists, and neither holder has an intact record of a step after the checkpoints."""
    settings = Settings(server_count=4, holders_per_stage=2, checkpoint_interval_steps=1000)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        simulation.scheduler.run_for(10)
        for node in cluster.get_holders(0):
            node.disk.write(get_record_path(0, 5), 60, [b"damaged"])
        cluster.get_holders(0)[0].process.machine.machine.session.stepper.discard_state()
        assert_commits_resume(simulation)
