"""A new holder's first shards are slow, so commits wait for as little of them as possible."""

import statistics

from livestage.protocol.messages import Role
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation

FLEET = ReferenceFleet(2, 4, token_count=4096, microbatch_count=16, page_fault_s=0.0006)


def test_leaver_stays_until_its_replacement_has_computed_a_shard() -> None:
    with create_reference_simulation(
        0, FLEET, data_parallel_size="auto", update_delay=1, server_count=9
    ) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.start()
        simulation.wait_until(lambda: history.head >= 8, 60, "P4", "step 8")
        usual_s = statistics.median(simulation.service_times_s[-4:])
        leaver = cluster.get_holders(1)[0]
        simulation.service_times_s.clear()

        simulation.operator.drain_workers([leaver.name], 120.0)
        simulation.wait_until(lambda: history.members[leaver.name].role is Role.RELEASED, 90, "P5", "release")
        last_step = history.head + 4
        simulation.wait_until(lambda: history.head >= last_step, 60, "P4", f"step {last_step}")

        shard_fault_s = FLEET.page_fault_s * FLEET.token_count / 2
        assert max(simulation.service_times_s) < usual_s + shard_fault_s / 2
