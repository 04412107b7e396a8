"""Copying the log out of a cluster, and trimming it there."""

import contextlib
import secrets
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
from urllib3 import BaseHTTPResponse

from livestage.client.api_client import ApiClient
from livestage.client.errors import AccessDeniedError, UnavailableError
from livestage.client.session import compute_deadline
from livestage.protocol.api import LogInfo
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.manifest_file import CopyRecord, encode_manifest
from livestage.protocol.text import format_names
from livestage.storage.files import LocalFileSystem, lock_directory, open_private_file, write_file_atomically
from livestage.storage.initial_snapshot import check_initial_snapshot, has_initial_snapshot_digest
from livestage.storage.log import BASE_SNAPSHOT_FILE, LogEntry, LogReader, LogWriter
from livestage.storage.log_format import MANIFEST_FILE
from livestage.storage.snapshot_check import check_snapshot, read_snapshot_step
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE

T = TypeVar("T")

POLL_INTERVAL_S = 0.2
PEER_TIMEOUT_S = 2.0
MAX_COPY_ATTEMPT_COUNT = 3
UNCONFIRMED_NAME = "unconfirmed"
STAGING_DIRECTORY = ".log-copy.tmp"
_IGNORED_NAMES = {STAGING_DIRECTORY, UNCONFIRMED_NAME, "lost+found"}
"""Left by a killed or an unconfirmed copy, and created with a volume's file system."""
MIN_VERIFICATION_BYTES_PER_S = 20e6
"""Sets how long the client waits while a coordinator checks or copies a snapshot."""


def copy_log(
    client: ApiClient, output_directory: Path, on_progress: Callable[[int, int], None] | None
) -> int:
    """Write every step of the log into a new or empty directory, where it appears once it is checked.

    If a trim deletes steps that the copy has not read yet, it starts again at the log's new first step.
    """
    _check_output_directory(output_directory)
    manifest = client.get_manifest()
    try:
        _compare_manifests(client, manifest)
    except UnavailableError as error:  # The leader has no confirmed status.
        outcome = _write_unconfirmed_copy(client, manifest, output_directory, on_progress)
        raise UnavailableError(f"{error}. {outcome}") from error
    for _ in range(MAX_COPY_ATTEMPT_COUNT):
        info = client.get_log_info()
        try:
            return _write_copy(client, manifest, info, output_directory, on_progress, is_confirmed=True)
        except InvalidInputError:
            if client.get_log_info().first_step <= info.first_step:
                raise
    raise UnavailableError(
        f"a trim deleted steps before they were copied, in each of {MAX_COPY_ATTEMPT_COUNT} attempts: "
        "copy over a faster link, or raise log_retention_steps"
    )


def _check_output_directory(output_directory: Path) -> None:
    if output_directory.exists() and (
        not output_directory.is_dir() or {path.name for path in output_directory.iterdir()} - _IGNORED_NAMES
    ):
        raise InvalidInputError(f"output_directory = {str(output_directory)!r}: it exists and is not empty")


def _write_unconfirmed_copy(
    client: ApiClient,
    manifest: JobManifest,
    output_directory: Path,
    on_progress: Callable[[int, int], None] | None,
) -> str:
    """Copy the log of a leader without a status beside or below `output_directory`. Describe the outcome.

    That log can be the last one. But a deposed leader answers alike, so the copy never counts as a success.
    """
    directory = Path(f"{output_directory.resolve()}.{UNCONFIRMED_NAME}")
    try:
        if output_directory.is_dir():  # Its parent can be read-only, or on another disk.
            (directory := output_directory.resolve() / UNCONFIRMED_NAME).mkdir(mode=0o700, exist_ok=True)
            LocalFileSystem(directory.parent).sync_directory("")
        _check_output_directory(directory)
        step = _write_copy(
            client, manifest, client.get_log_info(), directory, on_progress, is_confirmed=False
        )
    except (LivestageError, OSError) as error:
        return f"The leader's unconfirmed log was not copied either: {error}"
    return f"The leader's log was copied up to step {step} to {str(directory)!r}, but later steps may exist"


def _write_copy(
    client: ApiClient,
    manifest: JobManifest,
    info: LogInfo,
    output_directory: Path,
    on_progress: Callable[[int, int], None] | None,
    is_confirmed: bool,
) -> int:
    """Raise `InvalidInputError` if a trim deletes a step from `info.first_step` on before it is read."""
    head = max(info.head, client.get_status().head) if is_confirmed else info.head

    def list_sources() -> Sequence[str | None]:
        return list_live_coordinators(client) if is_confirmed else [None]

    with create_log_directory(output_directory) as directory:
        file_system = LocalFileSystem(directory)
        writer = LogWriter(file_system, manifest, "")
        checksum: bytes | None = None
        writer.discard_prefix(info.first_step)
        append_entries(client, writer, head, on_progress)  # First, since a trim deletes the oldest steps.
        if info.first_step > 1 or info.base_step is not None:

            def download_base(coordinator: str | None) -> None:
                base_step = download_base_snapshot(client, directory / BASE_SNAPSHOT_FILE, coordinator)
                if client.get_commit_record(base_step) is not None:
                    append_entries(client, writer, base_step, on_progress)
                check_snapshot(
                    directory / BASE_SNAPSHOT_FILE, LogReader(file_system, "").read_record(base_step)
                )

            try:
                try_coordinators(list_sources(), download_base)
                file_system.sync_file(BASE_SNAPSHOT_FILE)
            except LivestageError:
                if info.first_step > 1:
                    raise
                (directory / BASE_SNAPSHOT_FILE).unlink(missing_ok=True)  # The copy replays from step 1.
        if info.first_step == 1 and manifest.config.initial_snapshot is not None:
            download = partial(
                download_coordinator_initial_snapshot, client, manifest, directory / INITIAL_SNAPSHOT_FILE
            )
            checksum = try_coordinators(list_sources(), download)
            file_system.sync_file(INITIAL_SNAPSHOT_FILE)
            if is_confirmed and not has_initial_snapshot_digest(manifest):
                _compare_initial_snapshots(
                    client, manifest, checksum, directory / f"{INITIAL_SNAPSHOT_FILE}.peer"
                )
        write_file_atomically(
            file_system, MANIFEST_FILE, [encode_manifest(manifest, CopyRecord(writer.last_step, checksum))]
        )
    return writer.last_step


def list_live_coordinators(client: ApiClient) -> list[str]:
    """The leader is first, except that those whose disks may hang are last."""
    status = client.get_status()
    items = sorted(status.coordinators, key=lambda item: (not item.is_writable, item.name != status.leader))
    return [item.name for item in items if item.is_live]


def try_coordinators(names: Sequence[str | None], download: Callable[[str | None], T]) -> T:
    """Return the first result of `download`, which checks the file of the coordinator that it receives."""
    problems = []
    for name in names:
        try:
            return download(name)
        except AccessDeniedError:
            raise
        except LivestageError as error:
            problems.append(f"{name or 'the leader'}: {error}")
    raise LivestageError(f"no live coordinator sent an intact snapshot. {'. '.join(problems)}")


def _compare_manifests(client: ApiClient, manifest: JobManifest) -> None:
    """The manifest of a job that an earlier release started has no checksum."""
    for name in list_live_coordinators(client):
        with contextlib.suppress(UnavailableError):
            other = client.session.send_request(
                "GET",
                "/v1/manifest",
                lambda response: msgspec.json.decode(response.read(), type=JobManifest),
                deadline=compute_deadline(PEER_TIMEOUT_S),
                coordinator=name,
            )
            if other != manifest:
                raise CorruptDataError(f"the {MANIFEST_FILE} of {name} differs from the leader's")


def _compare_initial_snapshots(client: ApiClient, manifest: JobManifest, checksum: bytes, path: Path) -> None:
    for name in list_live_coordinators(client):
        with contextlib.suppress(UnavailableError):
            if download_coordinator_initial_snapshot(client, manifest, path, name) != checksum:
                raise CorruptDataError(f"the {INITIAL_SNAPSHOT_FILE} of {name} differs from the leader's")
        path.unlink(missing_ok=True)


def append_entries(
    client: ApiClient, writer: LogWriter, last_step: int, on_progress: Callable[[int, int], None] | None
) -> None:
    """Continue a copy of the log up to `last_step`."""
    while writer.last_step < last_step:
        entries = client.get_log_entries(writer.last_step + 1, last_step)
        writer.append_entries([LogEntry(*entry) for entry in entries])
        if on_progress is not None:
            on_progress(writer.last_step - writer.first_step + 1, last_step - writer.first_step + 1)


def trim_log(client: ApiClient, snapshot: Path, on_progress: Callable[[int, int], None] | None) -> int:
    """Upload `snapshot`, and return the first step left once every live coordinator has trimmed behind it."""
    step = read_snapshot_step(snapshot)
    record = client.get_commit_record(step) if step > 0 else None
    if record is None:
        raise InvalidInputError(
            f"snapshot {str(snapshot)!r} has step {step}, which this job has not committed"
        )
    check_snapshot(snapshot, record)
    transfer_s = snapshot.stat().st_size / MIN_VERIFICATION_BYTES_PER_S
    with snapshot.open("rb") as file:
        info = client.session.send_request(
            "PUT",
            "/v1/log/base",
            lambda response: msgspec.json.decode(response.read(), type=LogInfo),
            deadline=compute_deadline(client.timeout_s),
            query={"step": step},
            body=file,
            wait_s=transfer_s,
        )
    deadline = compute_deadline(client.timeout_s)
    while True:
        live = [status for status in client.get_status().coordinators if status.is_live]
        waiting = [status.name for status in live if status.base_step < step]
        if on_progress is not None:
            on_progress(len(live) - len(waiting), len(live))
        if not waiting:
            return info.first_step
        if time.monotonic() > deadline + len(live) * transfer_s:
            raise UnavailableError(
                f"the leader has the snapshot of step {step}, but {format_names(waiting)} did not copy it. "
                "A coordinator does that by itself, once its disk has the space"
            )
        time.sleep(POLL_INTERVAL_S)


@contextlib.contextmanager
def create_log_directory(output_directory: Path) -> Iterator[Path]:
    """Yield a directory whose files appear in `output_directory`, which is new or empty, on success."""
    _check_output_directory(output_directory)
    stage_copy = _fill_empty_directory if output_directory.is_dir() else _create_directory_atomically
    with stage_copy(output_directory.resolve()) as directory:
        LocalFileSystem(directory)
        yield directory


@contextlib.contextmanager
def _create_directory_atomically(path: Path) -> Iterator[Path]:
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.tmp")
    try:
        yield temporary_path
        temporary_path.rename(path)
        LocalFileSystem(path.parent).sync_directory("")
    finally:
        shutil.rmtree(temporary_path, ignore_errors=True)


@contextlib.contextmanager
def _fill_empty_directory(path: Path) -> Iterator[Path]:
    """No rename replaces a mount point. The manifest moves last, since it makes `path` a log."""
    staging_path = path / STAGING_DIRECTORY
    with lock_directory(path):
        _check_output_directory(path)
        shutil.rmtree(staging_path, ignore_errors=True)
        try:
            yield staging_path
            file_system = LocalFileSystem(path)
            other_names = set(file_system.list_directory(STAGING_DIRECTORY)) - {MANIFEST_FILE}
            for names in (other_names, [MANIFEST_FILE]):
                for name in names:
                    file_system.rename(f"{STAGING_DIRECTORY}/{name}", name)
                file_system.sync_directory("")
        finally:
            shutil.rmtree(staging_path, ignore_errors=True)


def download_base_snapshot(client: ApiClient, path: Path, coordinator: str | None = None) -> int:
    """Write the log's base snapshot to `path`, and return its step."""
    _download_file(client, "/v1/log/base", path, coordinator)
    return read_snapshot_step(path)


def download_automatic_snapshot(client: ApiClient, path: Path, coordinator: str, step: int) -> None:
    _download_file(client, f"/v1/log/snapshot?step={step}", path, coordinator)


def download_initial_snapshot(client: ApiClient, path: Path) -> bytes:
    """Write an intact copy of the job's `initial_snapshot` to `path`, and return its checksum."""
    manifest = client.get_manifest()
    return try_coordinators(
        list_live_coordinators(client),
        partial(download_coordinator_initial_snapshot, client, manifest, path),
    )


def download_coordinator_initial_snapshot(
    client: ApiClient, manifest: JobManifest, path: Path, coordinator: str | None
) -> bytes:
    """Like `download_initial_snapshot`, but raise if the copy of `coordinator` is damaged."""
    _download_file(client, "/v1/log/initial", path, coordinator)
    return check_initial_snapshot(path, manifest)


def _download_file(client: ApiClient, route: str, path: Path, coordinator: str | None) -> None:
    """A transfer can outlast the client's timeout, so the timeout starts again after an interrupted one."""
    transfer_count = 0

    def write_response(response: BaseHTTPResponse) -> None:
        nonlocal transfer_count
        transfer_count += 1
        with open_private_file(path) as file:
            shutil.copyfileobj(response, file)

    while True:
        earlier_count, deadline = transfer_count, compute_deadline(client.timeout_s)
        try:
            return client.session.send_request(
                "GET", route, write_response, deadline=deadline, coordinator=coordinator
            )
        except UnavailableError:
            if not earlier_count < transfer_count < MAX_COPY_ATTEMPT_COUNT:
                raise
