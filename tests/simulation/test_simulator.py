"""The simulator's own parts: a fault that they cannot produce is a fault that no seed tests."""

import contextlib
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from livestage.protocol.records import StepSpec
from livestage.storage.files import write_file_atomically
from tests.simulation.disk import VirtualDisk
from tests.simulation.executor import ModelShape, ReferenceExecution
from tests.simulation.scheduler import ProcessKilled


def read_after_power_loss(disk: VirtualDisk, seed: int) -> bytes | None:
    disk.before_operation = None
    disk.lose_power(random.Random(seed))
    return bytes(disk.read("file")) if "file" in disk.list_directory("") else None


def test_power_loss_drops_tears_or_keeps_an_unsynced_write() -> None:
    outcomes = set()
    for seed in range(300):
        disk = VirtualDisk()
        disk.write("file", 0, [b"ab"])
        outcomes.add(read_after_power_loss(disk, seed))
    assert outcomes == {None, b"", b"a", b"ab", b"a\0", b"\0b", b"\0\0"}


def test_synced_file_can_lose_its_unsynced_name() -> None:
    outcomes = set()
    for seed in range(50):
        disk = VirtualDisk()
        disk.write("file", 0, [b"ab"])
        disk.sync_file("file")
        outcomes.add(read_after_power_loss(disk, seed))
    assert outcomes == {None, b"ab"}


@pytest.mark.parametrize(
    ("operation_count", "expected"), [(3, {b"old"}), (4, {b"old", b"new"}), (5, {b"new"})]
)
def test_atomic_write_survives_a_power_loss_between_operations(operation_count: int, expected: set) -> None:
    outcomes = set()
    for seed in range(50):
        disk = VirtualDisk()
        write_file_atomically(disk, "file", [b"old"])
        remaining = list(range(operation_count))

        def count_operation(remaining: list[int] = remaining) -> None:
            if not remaining:
                raise ProcessKilled
            remaining.pop()

        disk.before_operation = count_operation
        with contextlib.suppress(ProcessKilled):
            write_file_atomically(disk, "file", [b"new"])
        outcomes.add(read_after_power_loss(disk, seed))
    assert outcomes == expected


@pytest.mark.parametrize("is_sparse", [False, True])
def test_every_stage_depends_on_each_batch_and_their_order(is_sparse: bool) -> None:
    histories = [(b"\0a", b"\0b"), (b"\0b", b"\0a"), (b"\0a", b"\0a"), (b"\0c", b"\0b"), (b"\0a",)]
    digests = set()
    for batches in histories:
        reference = ReferenceExecution(ModelShape(3, 4, is_sparse, 32, 0.1, 0))
        for step, batch in enumerate(batches, 1):
            reference.run_step(StepSpec(step, b"", 2, 2), batch)
        digests.update(reference.state_digests[-1])
    assert len(digests) == 3 * len(histories)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_seed_gives_the_same_trace_under_any_hash_seed(seed: int) -> None:
    command = [sys.executable, "-m", "tests.simulation", "replay", str(seed), "--messages", "all"]
    traces = [
        subprocess.check_output(
            command, cwd=Path(__file__).parents[2], env={**os.environ, "PYTHONHASHSEED": hash_seed}
        ).splitlines()[:-2]
        for hash_seed in ("1", "2")
    ]
    assert len(traces[0]) > 1000
    assert traces[0] == traces[1]
