"""The snapshot behind a trimmed log is scrubbed and repaired, and damage does not spread."""

import pytest

from livestage.protocol.digests import compute_digest
from livestage.storage.files import write_file_atomically
from livestage.storage.log import LogReader
from livestage.storage.snapshot_check import SnapshotSummary
from tests.simulation.node import Node
from tests.simulation.simulation import Simulation
from tests.support.trimmed_logs import (
    BASE_STEP,
    HEADER,
    PATH,
    SNAPSHOT,
    TENSORS,
    simulation,  # noqa: F401
)


def damage_snapshot(node: Node) -> None:
    node.disk.write(PATH, len(SNAPSHOT) - 1, [b"\1"])


@pytest.mark.parametrize("intact_index", range(3))
@pytest.mark.parametrize("fault", ["flipped_bit", "deleted_file", "empty_disk"])
def test_one_intact_snapshot_repairs_the_others(
    simulation: Simulation,  # noqa: F811
    fault: str,
    intact_index: int,
) -> None:
    cluster = simulation.cluster
    damaged, other = (node for index, node in enumerate(cluster.coordinators) if index != intact_index)
    damage_snapshot(damaged)
    if fault == "flipped_bit":
        damage_snapshot(other)
    elif fault == "deleted_file":
        other.disk.delete(PATH)
    else:
        cluster.replace_disk(other)
        cluster.start_node(other)
    simulation.scheduler.run_for(45)
    for node in cluster.coordinators:
        assert compute_digest(node.disk.read(PATH)) == compute_digest(SNAPSHOT)
        assert LogReader(node.disk).last_step == simulation.history.head
        assert "base.safetensors.partial" not in node.disk.list_directory("log")
    assert any(PATH in incident.message for incident in cluster.get_status().incidents)


def test_intact_snapshots_cause_no_incident_and_leave_no_partial_copy(simulation: Simulation) -> None:  # noqa: F811
    disk = simulation.cluster.coordinators[0].disk
    disk.write(PATH + ".partial", 0, [HEADER])
    simulation.scheduler.run_for(65)
    assert "base.safetensors.partial" not in disk.list_directory("log")
    assert "coordinator_disk_problem" not in simulation.scheduler.coverage


@pytest.mark.parametrize("damaged_index", range(2))
@pytest.mark.parametrize("wrong_step", [BASE_STEP - 1, BASE_STEP + 4000])
def test_copy_with_a_wrong_step_is_never_published(
    simulation: Simulation,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
    wrong_step: int,
    damaged_index: int,
) -> None:
    """The tensors of the damaged file are intact, and its coordinator has not scrubbed it yet."""
    cluster = simulation.cluster
    *peers, replaced = cluster.coordinators
    header = HEADER.replace(b'"%d"' % BASE_STEP, b'"%d"' % wrong_step)
    damaged_snapshot = len(header).to_bytes(8, "little") + header + TENSORS
    summary = SnapshotSummary(wrong_step, list(cluster.reference.state_digests[BASE_STEP]))
    verify_snapshot = cluster._verify_snapshot
    monkeypatch.setattr(
        cluster,
        "_verify_snapshot",
        lambda disk, path: summary if disk.read(path) == damaged_snapshot else verify_snapshot(disk, path),
    )
    write_file_atomically(peers[damaged_index].disk, PATH, [damaged_snapshot])
    first_step = LogReader(replaced.disk).first_step
    cluster.replace_disk(replaced)
    cluster.start_node(replaced)
    simulation.scheduler.run_for(8)
    assert compute_digest(replaced.disk.read(PATH)) == compute_digest(SNAPSHOT)
    for node in cluster.coordinators:
        reader = LogReader(node.disk)
        assert (reader.first_step, reader.last_step) == (first_step, simulation.history.head)
