"""F3: a write that fails, or that a crash interrupts, leaves no file behind."""

import contextlib
import errno
from collections.abc import Callable
from functools import partial
from unittest.mock import Mock

import pytest

from livestage.protocol.digests import compute_digest
from livestage.protocol.revocations import RevocationList
from livestage.protocol.state import StateDescriptor
from livestage.protocol.witness import Witness
from livestage.storage.checkpoints import CheckpointHeader, write_checkpoint_header
from livestage.storage.files import sync_probe_file
from livestage.storage.revocation_file import write_revocations
from livestage.storage.witness_file import write_witness
from livestage.storage.worker_disk import get_checkpoint_path, get_partial_path, open_worker_disk
from livestage.worker.partial_copy import PublishCopy
from tests.simulation.disk import VirtualDisk
from tests.simulation.scheduler import ProcessKilled
from tests.simulation.simulation import create_simulation


def interrupt_write(disk: VirtualDisk, write_file: Callable[[VirtualDisk], None]) -> None:
    """Stop `write_file` after it has created its temporary file."""
    names = disk.list_directory("")

    def kill_process() -> None:
        if disk.list_directory("") != names:
            raise ProcessKilled

    disk.before_operation = kill_process
    with contextlib.suppress(ProcessKilled):
        write_file(disk)
    disk.before_operation = None
    assert len(disk.list_directory("")) == len(names) + 1


@pytest.mark.parametrize("name", ["c1", "w0"])
def test_restart_deletes_the_file_of_an_interrupted_probe(name: str) -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_node(name)
        simulation.cluster.kill_node(node)
        interrupt_write(node.disk, sync_probe_file)
        simulation.cluster.start_node(node)
        simulation.require_progress("the_restart")
        assert "probe.tmp" not in node.disk.list_directory("")


@pytest.mark.parametrize(
    "write_file",
    [
        sync_probe_file,
        partial(write_witness, witness=Witness()),
        partial(write_revocations, revocations=RevocationList()),
    ],
    ids=["probe", "witness", "revocations"],
)
def test_worker_deletes_only_its_own_temporary_files(write_file: Callable[[VirtualDisk], None]) -> None:
    disk = VirtualDisk()
    open_worker_disk(disk, "job")
    disk.write("notes.tmp", 0, [b"of the operator"])
    expected = disk.list_directory("")
    interrupt_write(disk, write_file)
    disk.is_read_only = True
    assert open_worker_disk(disk, "job") == (None, None)
    disk.is_read_only = False
    open_worker_disk(disk, "job")
    assert disk.list_directory("") == expected


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_copy_whose_directory_sync_fails_adds_no_checkpoint(has_checkpoint: bool) -> None:
    disk, path = VirtualDisk(), get_checkpoint_path(0, 17)
    header = CheckpointHeader(0, 17, StateDescriptor(1, compute_digest(bytes(1))))
    open_worker_disk(disk, "job")
    write_checkpoint_header(disk, get_partial_path(0), header)
    if has_checkpoint:
        write_checkpoint_header(disk, path, header)
    disk.sync_directory = Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))
    with pytest.raises(OSError, match="Too many open files"):
        PublishCopy(header).run(disk)
    assert (path in dict(disk.iterate_files())) == has_checkpoint
