"""Converts one version into the stages of another split, for `livestage update` and for its replay."""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from livestage.compute.manifest import relocate_initial_snapshot
from livestage.compute.numerics import activate_profile
from livestage.executor.cores import choose_thread_count, count_usable_cores
from livestage.executor.handle import ProcessExecutor
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobManifest
from livestage.protocol.state import StateImage
from livestage.protocol.text import format_names
from livestage.replay.executors import ReplayExecutors
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import TensorKind, read_trailer

MAX_CONCURRENT_STAGES = 8
"""Each takes up to four times its state in memory."""


class SplitConverter:
    """A stage starts as a successor's would from the full-state export `snapshot`, which may be rewritten."""

    def __init__(self, manifest: JobManifest, snapshot: Path, executors: ReplayExecutors) -> None:
        self.snapshot = snapshot
        self._manifest = relocate_initial_snapshot(manifest, snapshot)
        self._executors = executors
        executors.open_executor(self._manifest, 0)  # A template ends with the thread that has started it.

    def create_images(self) -> list[StateImage]:
        stages = range(self._manifest.config.stage_count)
        executors = [self._executors.open_executor(self._manifest, stage) for stage in stages]
        with ThreadPoolExecutor(min(MAX_CONCURRENT_STAGES, count_usable_cores())) as pool:
            return list(pool.map(_convert_stage, stages, executors))

    def check_tensors(self, images: list[StateImage], allows_missing: bool) -> list[str]:
        """Return the weights and buffers that the snapshot lacks. Raise if `images` would lose one."""
        with SnapshotReader(self.snapshot) as reader:
            old_names = {name for s in range(reader.stage_count) for name in reader.list_module_tensors(s)}
        names = {
            name
            for image in images
            for entry in read_trailer(image.data).layout.entries
            if entry.kind in (TensorKind.WEIGHT, TensorKind.BUFFER)
            for name in (entry.name, *entry.aliases)
        }
        if lost_names := sorted(old_names - names):
            raise InvalidInputError(f"the new model lacks the job's tensors {format_names(lost_names)}")
        if (new_names := sorted(names - old_names)) and not allows_missing:
            raise InvalidInputError(
                f"the job lacks the new model's tensors {format_names(new_names)}; pass --initialize-missing "
                "to start them from their built values"
            )
        return new_names


@contextlib.contextmanager
def open_converter(manifest: JobManifest, snapshot: Path) -> Iterator[SplitConverter]:
    activate_profile(choose_thread_count(manifest, count_usable_cores()))
    with contextlib.closing(ReplayExecutors()) as executors:
        yield SplitConverter(manifest, snapshot, executors)


def _convert_stage(stage: int, executor: ProcessExecutor) -> StateImage:
    try:
        executor.initialize()
        executor.load(image := executor.capture())  # As its holders will.
        return image
    except Exception as error:  # The errors of an executor have no common base class.
        cause = str(error).strip().rpartition("\n")[2].replace("initial_snapshot", "the job's state")
        raise InvalidInputError(f"stage {stage} of the new split cannot continue the job: {cause}") from error
    finally:
        executor.close()
