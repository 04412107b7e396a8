"""Long runs: repeated faults leave nothing behind, and a copy that cannot succeed ends."""

from dataclasses import replace

import pytest

from livestage.worker import record_store
from livestage.worker.catch_up import MAX_COPY_COUNT
from tests.simulation.network import LinkFault
from tests.simulation.operations import Operations
from tests.simulation.resources import check_resources, count_objects
from tests.simulation.scenarios import resume_feed, wait_for_setup
from tests.simulation.settings import SLOW_COPIES, Settings
from tests.simulation.simulation import Simulation, create_simulation


def abort_migrations(simulation: Simulation, count: int) -> None:
    """Interrupt each copy by a crash, a lost disk or a drain."""
    cluster, operations = simulation.cluster, Operations(simulation)
    node = cluster.get_holders(0)[-1]
    cluster.replace_disk(node)
    for index in range(count):
        round_count = simulation.scheduler.coverage["copy_round_started"]
        cluster.start_stopped_nodes()
        operations.uncordon_workers([node])
        wait_for_setup(
            simulation,
            lambda n=round_count: simulation.scheduler.coverage["copy_round_started"] > n,
            "a copy",
        )
        if index % 3 == 0:
            operations.drain_worker(node, 0, is_signal=False)
        elif index % 3 == 1:
            cluster.kill_node(node, is_power_loss=True)
        else:
            cluster.replace_disk(node)
        simulation.scheduler.run_for(0.2)
    cluster.start_stopped_nodes()
    operations.uncordon_workers([node])
    simulation.require_full_stages()
    simulation.finish()
    check_resources(cluster)


def test_hundreds_of_aborted_migrations_leave_nothing_behind() -> None:
    settings = replace(SLOW_COPIES, server_count=6, holders_per_stage=3, link_bytes_per_s=(5e5,))
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        sources = simulation.cluster.get_holders(0)[:2]
        abort_migrations(simulation, 50)
        early_counts = [count_objects(node) for node in sources]
        resume_feed(simulation)
        abort_migrations(simulation, 200)
        assert simulation.scheduler.coverage["copy_finished"] == 2
        for node, early_count in zip(sources, early_counts, strict=True):
            assert count_objects(node) < 1.1 * early_count


def test_repeated_link_drops_cause_no_copy() -> None:
    settings = Settings(
        server_count=8, holders_per_stage=4, retained_record_bytes=record_store.MIN_RETAINED_BYTES
    )
    with create_simulation(settings=settings) as simulation:
        network = simulation.cluster.network
        simulation.warm_up()
        names = frozenset([simulation.cluster.get_holders(0)[0].name])
        for duration_s in (0.5, 2, 4, 8) * 5:
            faults = [LinkFault(names, loss_probability=1.0), LinkFault(None, names, loss_probability=1.0)]
            for fault in faults:
                network.add_fault(fault)
            simulation.scheduler.run_for(duration_s)
            network.remove_all_faults()
            simulation.scheduler.run_for(3)
        simulation.require_full_stages()
        assert simulation.scheduler.coverage["holder_demoted_for_silence"] >= 10
        assert simulation.scheduler.coverage["copy_round_started"] == 0
        assert max(simulation.service_times_s[3:]) < 1


def test_copy_that_outlasts_the_record_retention_fails_clearly() -> None:
    settings = replace(SLOW_COPIES, server_count=6, holders_per_stage=3, retained_record_bytes=1)
    with create_simulation(settings=settings) as simulation, pytest.MonkeyPatch.context() as patch:
        patch.setattr(record_store, "LEARNER_RETENTION_FACTOR", 1)
        simulation.warm_up()
        node = simulation.cluster.get_holders(0)[-1]
        node.ingress.bytes_per_s = 3e4
        simulation.cluster.replace_disk(node)
        simulation.cluster.start_node(node)
        simulation.wait_until(
            lambda: simulation.scheduler.coverage["migration_failed"], 420, "F1", "a failure"
        )
        status = simulation.cluster.get_status()
        problem = next(worker.problem for worker in status.workers if worker.name == node.name)
        assert "the migration of stage 0 made no progress" in problem
        assert "longer than the holders keep step records" in problem
        assert simulation.scheduler.coverage["copy_round_started"] <= MAX_COPY_COUNT
        assert max(simulation.service_times_s[3:]) < 1
