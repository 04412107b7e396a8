"""Flipped bits, and disks that are full or stalled. The checker's replay shows that none was committed."""

import contextlib
import errno
import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from livestage.protocol.errors import LivestageError
from livestage.storage import worker_disk
from livestage.storage.files import TEMPORARY_SUFFIX
from tests.faults.harness import (
    DRAIN_DEADLINE_S,
    Setup,
    flip_bit,
    prepare_empty_spare,
    run_fault_test,
    wait_for_partial_copy,
)
from tests.support.weight_flips import flip_weight, flip_weight_in_each_stage

pytestmark = pytest.mark.cluster

"""The byte of a little-endian float32 with its high mantissa bits."""


@pytest.mark.parametrize("holder_count", [2, 3])
def test_flipped_bit_in_the_memory_of_a_holder(tmp_path, holder_count):
    """Two holders tie, and three outvote the faulty one. The first replica's outputs feed the next stage."""
    run_fault_test(tmp_path, flip_weight_in_each_stage, holders_per_stage=holder_count * Setup().shard_count)


def test_cancelled_drain_ends_no_quarantine_that_starts_meanwhile(tmp_path):
    """The quarantine starts between the client's read of the status and its command."""

    def cancel_drain_during_a_quarantine(run):
        run.wait_for_steady_state()
        target = run.get_holders(0)[0]
        earlier_status = run.client.get_status()

        def is_quarantined():
            return any(w.name == target and w.is_quarantined for w in run.client.get_status().workers)

        with run.hold_at_gate(run.get_holders(0), "forward") as arrivals:
            flip_weight(arrivals[0])
        run.wait_until(is_quarantined, "a quarantine")
        with run.cluster.create_client() as client:
            client.get_status = lambda: earlier_status
            assert client.cancel_drain([target]) == [target]
        assert is_quarantined()
        run.client.uncordon_workers([target])
        run.wait_for_steady_state()

    run_fault_test(tmp_path, cancel_drain_during_a_quarantine, holders_per_stage=3 * Setup().shard_count)


def test_flipped_bit_in_a_chunk(tmp_path):
    """First in the image that a stage's only holder serves, then in a learner's partial copy."""

    def run_body(run):
        source, other_holder = run.get_holders(1)
        with run.hold_at_gate([source], "forward") as (arrival,):
            run.wait_for_blocked_head([arrival])
            flip_weight(arrival)
            crash_s = run.kill_nodes([other_holder])
            run.wait_for_incident("corruption", source, "in memory does not match its digest")
        run.start_nodes([other_holder], "empty")
        run.wait_for_commits(crash_s)

        learner, leaver = prepare_empty_spare(run), run.get_holders(1)[0]
        path = run.cluster.get_data_directory(learner) / worker_disk.get_partial_path(1)
        with run.limit_links([learner], 2.0):
            run.client.drain_worker(leaver, DRAIN_DEADLINE_S)
            wait_for_partial_copy(run, learner)
            run.wait_until(lambda: path.stat().st_size > 300_000, "chunks on the disk")
            run.kill_nodes([learner])
        offset = next(index for index, value in enumerate(path.read_bytes()) if index > 8192 and value)
        run.start_damaged_node(learner, lambda _: flip_bit(path, offset))
        run.client.wait_for_release([leaver], 30)
        assert run.read_events(learner, "copy_resumed")
        run.wait_for_commits()
        assert learner in run.history.commits[-1].summary.voters[1]

    run_fault_test(tmp_path, run_body, has_exact_holders=True)


def flip_bit_and_restart(run, name, pattern, index):
    """Return the time of the crash, and the damaged file."""
    crash_s = run.kill_nodes([name])
    path = sorted(run.cluster.get_data_directory(name).glob(pattern))[index]
    run.start_damaged_node(name, lambda _: damage_file(path))
    return crash_s, path


def damage_file(path):
    flip_bit(path, path.stat().st_size // 2)


def test_flipped_bit_in_each_kind_of_worker_file(tmp_path):
    """No spare exists and the stage has two holders, so commits resume only once the target is repaired."""

    def run_body(run):
        target = run.get_holders(1)[0]
        for pattern, index in [("records/*.record", -3), ("checkpoints/*.checkpoint", 0), ("identity", 0)]:
            run.wait_for_steady_state()
            crash_s, path = flip_bit_and_restart(run, target, pattern, index)
            run.wait_for_incident("corruption", target, path.name)
            run.wait_for_commits(crash_s)
        # Its disk alone now rebuilds the stage.
        run.wait_for_steady_state()
        (other_holder,) = set(run.get_holders(1)) - {target}
        crash_s = run.kill_nodes([target, other_holder])
        run.start_nodes([other_holder], "empty")
        run.start_nodes([target])
        run.wait_for_commits(crash_s)
        run.wait_until(lambda: run.get_worker(target).is_live, "its report")
        assert run.get_worker(target).counters.corruption_count == 0

    run_fault_test(tmp_path, run_body, spare_count=0)


def test_flipped_bit_in_each_kind_of_coordinator_file(tmp_path):
    def run_body(run):
        for pattern, index in [
            ("log/**/*.segment", 0),
            ("log/manifest.json", 0),
            ("pending/*.batch", -1),
            ("owner.json", 0),
        ]:
            run.wait_for_steady_state()
            target = run.get_followers()[0]
            with run.hold_at_gate(run.get_holders(0), "forward"):
                run.wait_for_status(lambda status: status.tail >= status.head + 4, "queued batches")
                run.kill_nodes([target])
                path = sorted(run.cluster.get_data_directory(target).glob(pattern))[index]
                contents = path.read_bytes()
                run.start_damaged_node(target, lambda _, path=path: damage_file(path))
            run.wait_for_commits()
            subject = "log entry" if path.suffix == ".segment" else path.name
            run.wait_for_incident("coordinator_disk_problem", target, subject)
            if path.suffix != ".batch":
                run.wait_until(lambda p=path, c=contents: p.read_bytes().startswith(c), f"a repair of {path}")
            run.wait_for_complete_log(target)

    run_fault_test(tmp_path, run_body)


def mount_small_disk(directory):
    """The mount is private to the test's namespace."""
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", directory], check=True)


@contextlib.contextmanager
def fill_disk(directory):
    """Keep the disk full. The space of a deleted file stays in use, because its descriptor stays open."""
    path = directory / "filler"
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(path.open("wb", buffering=0))
        for _ in range(2):  # The second pass gets the files that appeared during the first.
            with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
                while True:
                    file.write(bytes(1 << 16))
            for other in filter(Path.is_file, directory.rglob("*")):
                with contextlib.suppress(FileNotFoundError):
                    stack.enter_context(other.open("rb"))
        yield
    path.unlink()


@contextlib.contextmanager
def stall_writes(paths):
    """Take a read lease on each path, so that opening it for writing blocks. Yield a test for that."""
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with contextlib.ExitStack() as stack:
        descriptors = [os.open(path, os.O_RDONLY | os.O_CREAT) for path in paths]
        for descriptor in descriptors:
            stack.callback(os.close, descriptor)
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        yield lambda: any(fcntl.fcntl(item, fcntl.F_GETLEASE) == fcntl.F_UNLCK for item in descriptors)


def start_holder_on_small_disk(run, subdirectory):
    """Add the stopped server as the third holder of its stage."""
    (name,) = run.stopped_nodes
    directory = run.cluster.get_data_directory(name) / subdirectory
    mount_small_disk(directory)
    run.cluster.start_node(name)
    run.wait_until(
        lambda: any(name in stage.holders for stage in run.recorder.status.stages), "its promotion"
    )
    return name, run.get_worker(name).stage, directory


DISK_SETTINGS = {
    "holders_per_stage": 3,
    "spare_count": 0,
    "stopped_count": 1,
    "row_count": 1024,
    "hidden_width": 128,
}
"""A step record is 0.26 MB, so a checkpoint is due at least every 32 steps."""


def get_disk_settings():
    """A sharded step's record has the gradient instead of the activations, and gets the same size."""
    return DISK_SETTINGS | ({"hidden_width": 512, "gradient_bits": 32} if Setup().shard_count > 1 else {})


def test_full_disk_during_a_checkpoint_and_an_export(tmp_path):
    """F11."""

    def run_body(run):
        name, stage, directory = start_holder_on_small_disk(run, worker_disk.CHECKPOINT_DIRECTORY)
        run.wait_until(lambda: len(list(directory.glob("*.checkpoint"))) == 1, "a single checkpoint")
        with run.require_no_stall(), fill_disk(directory):
            run.wait_for_incident("disk_error", name, "checkpoint", os.strerror(errno.ENOSPC))
            run.kill_nodes([name])
            (older,) = directory.glob("*.checkpoint")
            run.start_nodes([name])
            (event,) = run.wait_until(lambda: run.read_events(name, "checkpoint_loaded"), "the older file")
            assert older.name.endswith(f"{event['version']:012d}.checkpoint")
        run.wait_until(lambda: set(directory.glob("*.checkpoint")) - {older}, "a new checkpoint")
        run.wait_for_steady_state()
        assert name in run.get_holders(stage)

        exports = run.output_directory / "small"
        mount_small_disk(exports)
        path = exports / "weights.safetensors"
        path.write_bytes(contents := run.export_snapshot().read_bytes())
        with run.require_no_stall(), fill_disk(exports):
            with pytest.raises(LivestageError, match=os.strerror(errno.ENOSPC)):
                run.client.export_snapshot(path)
            assert {item.name for item in exports.iterdir()} == {path.name, "filler"}
        assert path.read_bytes() == contents

    run_fault_test(tmp_path, run_body, **get_disk_settings())


def test_stalled_checkpoint_delays_nothing_and_a_full_disk_stops_votes(tmp_path):
    """F11."""

    def list_voters(run, first_step, stage):
        return {
            name for commit in run.history.commits[first_step - 1 :] for name in commit.summary.voters[stage]
        }

    def run_body(run):
        name, stage, directory = start_holder_on_small_disk(run, "")
        steps = range(run.recorder.head + 2, run.recorder.head + 150)
        paths = [
            directory / (worker_disk.get_checkpoint_path(stage, step) + TEMPORARY_SUFFIX) for step in steps
        ]
        with run.require_no_stall(), stall_writes(paths) as is_stalled:
            run.wait_until(is_stalled, "a checkpoint")
            time.sleep(6)
            assert run.get_recorded_step(name) >= run.recorder.head - 4

        with run.require_no_stall(), fill_disk(directory):
            run.wait_for_incident("disk_error", name, "step record", os.strerror(errno.ENOSPC))
            step = run.get_recorded_step(name) + 1
            run.wait_until(lambda: run.recorder.head >= step + 30, "30 commits without it")
            assert run.get_recorded_step(name) < step
            assert name not in list_voters(run, step, stage)
            run.kill_nodes([name])  # The checker compares its disk with its last vote.
        run.start_nodes([name])
        run.wait_for_steady_state()

    run_fault_test(tmp_path, run_body, **get_disk_settings())
