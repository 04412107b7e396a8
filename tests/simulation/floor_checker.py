"""The invariant behind P1: after a power loss, every holder's disk rebuilds the retention floor."""

from livestage.coordinator import schema
from livestage.coordinator.schema import Progress
from tests.simulation.durability import DiskInspector
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import Simulation

CHECK_INTERVAL_S = 0.25


def check_floor_periodically(simulation: Simulation, floor: int = 0) -> None:
    """`floor` is the highest so far, since a fault can roll the store back."""
    cluster = simulation.cluster
    progress = schema.decode_value(cluster.store.values, schema.PROGRESS_KEY, Progress, Progress())
    floor = max(floor, progress.retention_floor)
    for stage in range(simulation.settings.shape.stage_count):
        for node in simulation.faults.list_intact_holders(stage):
            if not DiskInspector(cluster).can_rebuild(node.disk, stage, floor):
                raise Violation("floor", f"the disk of holder {node.name} does not rebuild version {floor}")
    simulation.scheduler.call_later(CHECK_INTERVAL_S, check_floor_periodically, simulation, floor)
