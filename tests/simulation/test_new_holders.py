"""No commit waits for a new holder's first, slow shard, or for a shard that a leaver has left to others."""

import contextlib
import statistics
from collections.abc import Iterator
from dataclasses import replace

from livestage.protocol.job import DataParallelSize
from livestage.protocol.messages import Role
from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.node import Node
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation
from tests.simulation.simulation import Simulation

FLEET = ReferenceFleet(2, 4, token_count=4096, microbatch_count=16, page_fault_s=0.0006)
PACED_FLEET = ReferenceFleet(2, 6, token_count=3072, microbatch_count=12, period_s=2.5, page_fault_s=0.0)


@contextlib.contextmanager
def start_job(
    fleet: ReferenceFleet, server_count: int, shard_count: DataParallelSize = "auto"
) -> Iterator[Simulation]:
    with create_reference_simulation(
        0, fleet, data_parallel_size=shard_count, update_delay=1, server_count=server_count
    ) as simulation:
        simulation.start()
        run_steps(simulation, 8)
        yield simulation


def run_steps(simulation: Simulation, step_count: int) -> None:
    step = simulation.history.head + step_count
    simulation.wait_until(lambda: simulation.history.head >= step, 60, "P4", f"step {step}")


def list_first_holders(simulation: Simulation) -> list[Node]:
    return [simulation.cluster.get_holders(stage)[0] for stage in range(PACED_FLEET.stage_count)]


def drain_holders(simulation: Simulation, leavers: list[Node], notice_s: float, timeout_s: float) -> None:
    simulation.operator.drain_workers([node.name for node in leavers], notice_s)
    simulation.wait_until(
        lambda: all(simulation.history.members[node.name].role is Role.RELEASED for node in leavers),
        timeout_s,
        "P4",
        "the release",
    )


def test_leaver_stays_until_its_replacement_has_computed_a_shard() -> None:
    with start_job(FLEET, server_count=9) as simulation:
        usual_s = statistics.median(simulation.service_times_s[-4:])
        simulation.service_times_s.clear()

        drain_holders(simulation, simulation.cluster.get_holders(1)[:1], 120, 90)
        run_steps(simulation, 4)

        shard_fault_s = FLEET.page_fault_s * FLEET.token_count / 2
        assert max(simulation.service_times_s) < usual_s + shard_fault_s / 2


def test_leaver_does_not_leave_between_two_paced_steps_before_that() -> None:
    fleet = replace(PACED_FLEET, holder_count=4, page_fault_s=FLEET.page_fault_s)
    with start_job(fleet, server_count=9, shard_count=2) as simulation:
        usual_s = statistics.median(simulation.service_times_s[-3:])
        simulation.service_times_s.clear()

        drain_holders(simulation, simulation.cluster.get_holders(1)[:1], 120, 90)
        run_steps(simulation, 3)

        assert max(simulation.service_times_s) < usual_s + TIMEOUTS.lag_s


def test_leavers_of_a_paced_job_stay_for_the_stored_layouts() -> None:
    with start_job(PACED_FLEET, server_count=12) as simulation:
        simulation.service_times_s.clear()

        drain_holders(simulation, list_first_holders(simulation), 120, 5 * PACED_FLEET.period_s)
        run_steps(simulation, 6)

        history, two_shards_s = simulation.history, statistics.median(simulation.service_times_s[-3:])
        assert history.commits[history.head].spec.shard_count == 2
        assert max(simulation.service_times_s) < two_shards_s + 0.05


def test_slow_holder_gets_no_shard_that_was_sized_for_a_leaver() -> None:
    with start_job(replace(PACED_FLEET, holder_count=5, period_s=3.0), server_count=10) as simulation:
        holders = simulation.cluster.get_holders(0)
        holders[0].compute_slowdown = 3.0
        run_steps(simulation, 8)
        simulation.service_times_s.clear()

        drain_holders(simulation, holders[-1:], 120, 20)
        run_steps(simulation, 8)

        assert max(simulation.service_times_s) < max(simulation.service_times_s[-3:]) + TIMEOUTS.lag_s


def test_leavers_of_an_idle_job_do_not_wait_for_the_stored_layouts() -> None:
    with start_job(PACED_FLEET, server_count=12) as simulation:
        simulation.scheduler.run_for(0.5)
        for producer in simulation.producers:
            producer.is_stopped = True
        drain_holders(simulation, list_first_holders(simulation), 600, 10)


def test_new_holder_replaces_no_slow_holder_before_it_has_computed_a_shard() -> None:
    with start_job(replace(PACED_FLEET, page_fault_s=0.001), server_count=8) as simulation:
        cluster = simulation.cluster
        for node in list_first_holders(simulation):
            node.compute_slowdown = 1.4
        run_steps(simulation, 7)
        usual_s = statistics.median(simulation.service_times_s[-3:])
        simulation.service_times_s.clear()

        cluster.start_node(node := cluster.add_worker())
        simulation.wait_until(
            lambda: node in cluster.get_holders(0) + cluster.get_holders(1), 60, "P4", "a copy"
        )
        run_steps(simulation, 4)

        assert max(simulation.service_times_s) < usual_s + TIMEOUTS.lag_s
