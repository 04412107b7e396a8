"""Replays a log in several processes, and checks every step against its commit record."""

import contextlib
import dataclasses
import importlib
import math
import mmap
import multiprocessing
import multiprocessing.connection
import multiprocessing.util
import os
import tempfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from livestage.compute.manifest import find_fingerprint_differences
from livestage.compute.numerics import activate_profile, compute_fingerprint, get_core_count
from livestage.executor.cores import choose_thread_count, count_usable_cores
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.hash_seed import HASH_SEED_VARIABLE
from livestage.protocol.job import JobManifest
from livestage.protocol.revisions import apply_revision
from livestage.protocol.state import StateDescriptor, StateImage
from livestage.replay.executors import uses_own_interpreter
from livestage.replay.mailbox import Channels
from livestage.replay.origin import Origin, choose_origin
from livestage.replay.rollbacks import find_restored_versions, find_split_steps
from livestage.replay.splits import open_converter
from livestage.replay.stages import ReplayPlan, StageFailure, StageFinished, run_stages
from livestage.replay.verification import ReplayMismatchError, StageReport, verify_step
from livestage.storage.log import LogDamageError, LogReader
from livestage.storage.log_format import BASE_SNAPSHOT_FILE, MANIFEST_FILE, TRIM_FILE
from livestage.storage.memory import create_memory_file
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE, SnapshotReader, write_snapshot

ProgressCallback = Callable[[int, int], None]
"""Receives each verified step and the last step."""

MAX_STAGE_IMBALANCE = 1.25
"""The most stages of a process over the mean, up to which one process per core beats one per stage."""


@dataclass(frozen=True)
class ReplayResult:
    origin_step: int
    """The version from which the replay started."""
    step: int
    images: list[StateImage]
    """Each stage's state at `step`, with the digest that the log records."""
    hash_seed: str | None = None
    """The `PYTHONHASHSEED` in the job's manifest."""


def replay_log(
    log_directory: Path,
    output: Path,
    until_step: int | None = None,
    from_snapshot: Path | None = None,
    *,
    full_state: bool = False,
    core_count: int | None = None,
    on_progress: ProgressCallback | None = None,
) -> ReplayResult:
    """Run `replay_states`, and write the final weights, or the full state, to the snapshot `output`."""
    output = Path(output)
    if output.is_dir() or not os.access(output.parent, os.W_OK):
        raise InvalidInputError(f"output {str(output)!r} is not a file in an existing, writable directory")
    if output.exists() and any(output.samefile(path) for path in _list_inputs(log_directory, from_snapshot)):
        raise InvalidInputError(f"output {str(output)!r} is an input of the replay; choose another file")
    result = _restore_snapshot(log_directory, until_step, from_snapshot) or replay_states(
        log_directory, until_step, from_snapshot, core_count=core_count, on_progress=on_progress
    )
    write_snapshot(output, result.step, result.images, full_state, result.hash_seed)
    return result


def _restore_snapshot(log_directory: Path, step: int | None, snapshot: Path | None) -> ReplayResult | None:
    """Return `snapshot` as the state at `step`, if that step is a rollback to it.

    The discarded steps in between can be of several revisions, which need not run in one environment.
    """
    if step is None or snapshot is None:
        return None
    log = LogReader.open_directory(Path(log_directory))
    origin = choose_origin(log, Path(log_directory), Path(snapshot), step)
    if not origin.step < step <= log.last_step:
        return None
    record = log.read_record(step)
    if record.spec.rollback is None or record.spec.rollback.version != origin.step:
        return None
    with SnapshotReader(Path(snapshot)) as reader:
        if reader.get_state_digests() != [result.state_digest for result in record.results]:
            return None
        for _ in log.iterate_entries(origin.step + 1, step):  # Checks the hash chain.
            pass
        images = list(map(reader.read_image, range(reader.stage_count)))
        return ReplayResult(step, step, images, log.manifest.fingerprint.get(HASH_SEED_VARIABLE))


def _list_inputs(log_directory: Path, from_snapshot: Path | None) -> list[Path]:
    directory = Path(log_directory)
    initial_snapshot = LogReader.open_directory(directory).manifest.config.initial_snapshot
    paths = [
        directory / name for name in (MANIFEST_FILE, TRIM_FILE, BASE_SNAPSHOT_FILE, INITIAL_SNAPSHOT_FILE)
    ]
    paths += [Path(path) for path in (from_snapshot, initial_snapshot) if path is not None]
    return [path for path in (*paths, *directory.glob("*.segment")) if path.exists()]


def replay_states(
    log_directory: Path,
    until_step: int | None = None,
    from_snapshot: Path | None = None,
    *,
    core_count: int | None = None,
    on_progress: ProgressCallback | None = None,
) -> ReplayResult:
    """Recompute the steps up to `until_step`, by default the log's last. Forks, and blocks until done.

    Raises `ReplayMismatchError` for the first step and stage that differ from the log, and
    `LogDamageError` for a wrong checksum, batch digest or hash chain.
    """
    log_directory = Path(log_directory)
    log = LogReader.open_directory(log_directory)
    last_step = log.last_step if until_step is None else until_step
    snapshot = None if from_snapshot is None else Path(from_snapshot)
    origin = choose_origin(log, log_directory, snapshot, last_step)
    if not origin.step <= last_step <= log.last_step:
        raise InvalidInputError(f"until_step is {last_step}; expected {origin.step} to {log.last_step}")
    core_count = count_usable_cores() if core_count is None else core_count
    if core_count < 1:
        raise InvalidInputError(f"core_count is {core_count}; expected at least 1")
    split_steps = find_split_steps(log, origin.step, last_step) if origin.step < last_step else []
    with contextlib.ExitStack() as stack:
        start = origin
        for step in split_steps:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="livestage-split-")))
            if start.step < step - 1 or start.snapshot is None:
                result = _replay_range(log, log_directory, start, step - 1, core_count, on_progress)
                write_snapshot(directory / "old", result.step, result.images, True, result.hash_seed)
                start = Origin(result.step, directory / "old")
                del result
            _replay_split(log, step, start.snapshot or Path(), directory / "new")
            (directory / "old").unlink(missing_ok=True)
            start = Origin(step, directory / "new")
        result = _replay_range(log, log_directory, start, last_step, core_count, on_progress)
    return dataclasses.replace(result, origin_step=origin.step)


def _replay_split(log: LogReader, step: int, parent_snapshot: Path, output: Path) -> None:
    record = next(log.iterate_entries(step, step)).record
    with open_converter(
        apply_revision(log.manifest, record.spec.full_plan.revision), parent_snapshot
    ) as converter:
        images = converter.create_images()
    for stage, (image, result) in enumerate(zip(images, record.results, strict=True)):
        if (digest := image.descriptor.compute_state_digest()) != result.state_digest:
            raise ReplayMismatchError(step, stage, "state_digest", digest.hex(), result.state_digest.hex())
    write_snapshot(output, step, images, True, log.manifest.fingerprint.get(HASH_SEED_VARIABLE))


def _replay_range(
    log: LogReader,
    log_directory: Path,
    origin: Origin,
    last_step: int,
    core_count: int,
    on_progress: ProgressCallback | None,
) -> ReplayResult:
    """All steps after `origin` have its split."""
    upgrade_steps: list[int] = []
    while True:
        try:
            return _replay_steps(
                log, log_directory, origin, last_step, core_count, upgrade_steps, on_progress
            )
        except _LaterReleaseError as error:
            upgrade_steps.append(error.step)


@dataclass
class _LaterReleaseError(Exception):
    """`step` differs from the log, but a later release than the assumed one can have committed it."""

    step: int


def _replay_steps(
    log: LogReader,
    log_directory: Path,
    origin: Origin,
    last_step: int,
    core_count: int,
    upgrade_steps: list[int],
    on_progress: ProgressCallback | None,
) -> ReplayResult:
    stages = range(origin.count_stages(log))
    process_count = choose_process_count(len(stages), core_count)
    restored_versions = find_restored_versions(log, origin.step, last_step)
    revision = origin.get_revision(log, last_step)
    _load_shared_code()
    with (
        _explain_failure_by_fingerprint(lambda: apply_revision(log.manifest, revision)),
        contextlib.ExitStack() as stack,
    ):
        files = [stack.enter_context(open(create_memory_file("image"), "rb")) for _ in stages]
        plan = ReplayPlan(
            log_directory,
            origin,
            last_step,
            channels=Channels.open(stack, process_count),
            image_descriptors=[file.fileno() for file in files],
            thread_count=choose_thread_count(log.manifest, core_count // process_count),
            parent_pid=os.getpid(),
            restored_versions=restored_versions,
            upgrade_steps=upgrade_steps,
        )
        collector = _ReportCollector([_start_process(stack, plan, index) for index in range(process_count)])
        for record, _ in log.iterate_entries(origin.step + 1, last_step):
            if len(record.results) != len(stages) or record.spec.batch_digest != record.batch.batch_digest:
                raise LogDamageError(
                    record.step, "the stage count or the step's batch_digest is inconsistent"
                )
            revision = record.spec.full_plan.revision
            try:
                verify_step(record, collector.wait_for_step(record.step, len(stages)))
            except ReplayMismatchError:
                if len(plan.list_untried_releases(log.manifest, record.spec)) > 1:
                    raise _LaterReleaseError(record.step) from None
                raise
            if on_progress is not None:
                on_progress(record.step, last_step)
        descriptors = collector.wait_for_images(last_step, len(stages))
        images = [
            StateImage(descriptor, memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)))
            for descriptor, file in zip(descriptors, files, strict=True)
        ]
    return ReplayResult(origin.step, last_step, images, log.manifest.fingerprint.get(HASH_SEED_VARIABLE))


def choose_process_count(stage_count: int, core_count: int) -> int:
    """If the stages divide unevenly, each gets a process, and the kernel balances those over the cores."""
    process_count = min(stage_count, core_count)
    imbalance = math.ceil(stage_count / process_count) * process_count / stage_count
    # Only the affinity mask keeps more than `core_count` processes within `core_count` cores.
    if imbalance > MAX_STAGE_IMBALANCE and core_count >= len(os.sched_getaffinity(0)):
        return stage_count
    return process_count


def _load_shared_code() -> None:
    """Do once what each template would do. The model is not imported, since that can set global variables."""
    activate_profile(get_core_count())
    compute_fingerprint()
    importlib.import_module("torch._dynamo")


@contextlib.contextmanager
def _explain_failure_by_fingerprint(get_manifest: Callable[[], JobManifest]) -> Iterator[None]:
    """Replay checks every digest, so an installation with another fingerprint may attempt it.

    A log then stays replayable after any edit of the model or of livestage that leaves its bits unchanged.
    """
    try:
        yield
    except LivestageError as error:
        manifest = get_manifest()
        is_explicable = uses_own_interpreter(manifest) and not isinstance(error, LogDamageError)
        if not is_explicable or (differences := _find_differences(manifest)) is None:
            raise
        owner = f"that of revision {manifest.revision}" if manifest.revision else "the job's"
        raise InvalidInputError(f"{error}. This installation differs from {owner}: {differences}") from error


def _find_differences(manifest: JobManifest) -> str | None:
    try:
        return find_fingerprint_differences(manifest)
    except LivestageError as error:
        raise InvalidInputError(f"this installation cannot replay the job: {error}") from error


def _start_process(stack: contextlib.ExitStack, plan: ReplayPlan, index: int) -> Connection:
    receiver, sender = multiprocessing.Pipe(duplex=False)
    stack.enter_context(receiver)
    # With a copy of this end, a child would block on a full pipe after the parent has exited.
    multiprocessing.util.register_after_fork(receiver, Connection.close)
    with sender:
        process = multiprocessing.get_context("fork").Process(target=run_stages, args=(plan, index, sender))
        process.start()
    stack.callback(process.join)
    stack.callback(process.kill)
    return receiver


class _ReportCollector:
    def __init__(self, connections: list[Connection]) -> None:
        self._connections = connections
        self._reports: dict[int, dict[int, StageReport]] = {}
        self._failures: list[StageFailure] = []
        self._descriptors: dict[int, StateDescriptor] = {}

    def wait_for_step(self, step: int, stage_count: int) -> list[StageReport]:
        while len(self._reports.get(step, ())) < stage_count:
            self._receive(step)
        reports = self._reports.pop(step)
        return [reports[stage] for stage in range(stage_count)]

    def wait_for_images(self, step: int, stage_count: int) -> list[StateDescriptor]:
        while len(self._descriptors) < stage_count:
            self._receive(step)
        return [self._descriptors[stage] for stage in range(stage_count)]

    def _receive(self, step: int) -> None:
        if self._failures and (failure := min(self._failures)).step <= step:
            raise LivestageError(f"step {failure.step}, stage {failure.stage}: {failure.message}")
        ready = multiprocessing.connection.wait(self._connections)
        for index, connection in enumerate(self._connections):
            try:
                message = connection.recv() if connection in ready else None
            except EOFError:
                raise LivestageError(
                    f"step {step}: the replay process of stage {index} exited; the host may be out of memory"
                ) from None
            if isinstance(message, StageReport):
                self._reports.setdefault(message.step, {})[message.stage] = message
            elif isinstance(message, StageFailure):
                self._failures.append(message)
            elif isinstance(message, StageFinished):
                self._descriptors[message.stage] = message.descriptor
