"""The invariant behind P1: after a power loss, every holder's disk rebuilds the retention floor."""

from tests.simulation.durability import DiskInspector
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import Simulation

CHECK_INTERVAL_S = 0.25


def check_floor_periodically(simulation: Simulation) -> None:
    cluster, floor = simulation.cluster, simulation.history.retention_floor
    for stage in range(simulation.settings.shape.stage_count):
        for node in simulation.faults.list_intact_holders(stage):
            if not DiskInspector(cluster).can_rebuild(node.disk, stage, floor):
                raise Violation("floor", f"the disk of holder {node.name} does not rebuild version {floor}")
    simulation.scheduler.call_later(CHECK_INTERVAL_S, check_floor_periodically, simulation)
