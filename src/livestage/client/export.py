"""Export of one committed step from a running cluster, directly from its workers."""

import contextlib
import re
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Protocol

from msgspec.structs import replace

from livestage.client.api_client import ApiClient
from livestage.client.download_pool import DownloadPool, choose_process_count
from livestage.client.errors import UnavailableError
from livestage.client.peer import Peer
from livestage.client.snapshot_sink import SnapshotSink
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.hash_seed import HASH_SEED_VARIABLE
from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import TlsConfig
from livestage.protocol.snapshots import ExportSources
from livestage.storage.files import LocalFileSystem, lock_directory, publish_file
from livestage.storage.snapshot_check import verify_snapshot
from livestage.transfer.export import DEFAULT_PROGRESS_TIMEOUT_S, Exporter, ExportPhase, rank_export_sources

ProgressCallback = Callable[[int, int], None]
"""Receives the bytes downloaded and the total."""

POLL_INTERVAL_S = 0.25
DOWNLOAD_STATUS_INTERVAL_S = 2.0
STATUS_TIMEOUT_S = 1.0


class ExportCluster(Protocol):
    """What an export asks the coordinators. Both methods can raise `UnavailableError`."""

    def get_sources(self, timeout_s: float | None) -> ExportSources: ...

    def get_state_digests(self, step: int) -> list[bytes] | None:
        """Return `None` if `step` is not committed yet."""


class _ApiCluster:
    def __init__(self, client: ApiClient) -> None:
        self._client = client

    def get_sources(self, timeout_s: float | None) -> ExportSources:
        status = self._client.get_status(timeout_s)
        addresses = {worker.name: worker.address for worker in status.workers}
        is_throttled = status.throttle_s > 0 and status.halt is None
        return ExportSources(
            status.head, rank_export_sources(status), addresses, is_throttled, status.summary
        )

    def get_state_digests(self, step: int) -> list[bytes] | None:
        record = self._client.get_commit_record(step)
        return None if record is None else [result.state_digest for result in record.results]


def export_snapshot(
    client: ApiClient,
    output: Path,
    *,
    full_state: bool = False,
    timeout_s: float = DEFAULT_PROGRESS_TIMEOUT_S,
    on_progress: ProgressCallback | None = None,
    is_private: bool = False,
) -> int:
    """Durably replace `output` with a snapshot of one committed step, and return that step.

    The step is at least the head at the time of the call. `full_state` adds the optimizer state.
    `timeout_s` limits the time without progress, not the whole export. A failure leaves `output` unchanged.
    `is_private` gives the file mode 0600, instead of the umask's or that of the file that it replaces.
    """
    if output.is_dir() or not output.parent.is_dir():
        raise InvalidInputError(f"output = {str(output)!r}: expected a file in an existing directory")
    # The file names the initial manifest's hash seed, as that of a replay does.
    manifest = replace(client.get_manifest(), stages=client.get_current_manifest().stages)
    cluster = _ApiCluster(client)
    return download_snapshot(
        cluster, client.config.tls, manifest, output, full_state, timeout_s, on_progress, is_private
    )


def download_snapshot(
    cluster: ExportCluster,
    tls: TlsConfig,
    manifest: JobManifest,
    output: Path,
    full_state: bool,
    timeout_s: float = DEFAULT_PROGRESS_TIMEOUT_S,
    on_progress: ProgressCallback | None = None,
    is_private: bool = True,
) -> int:
    sources, hash_seed = cluster.get_sources(None), manifest.fingerprint.get(HASH_SEED_VARIABLE)
    try:
        with (
            contextlib.closing(SnapshotSink(output, full_state, hash_seed, is_private)) as sink,
            Peer(tls, manifest.job_id) as peer,
            contextlib.closing(DownloadPool(peer, sink)) as pool,
        ):
            pool.start_processes(choose_process_count(manifest.stages))
            return _ExportDriver(cluster, peer, manifest, sink, pool, timeout_s).run(sources, on_progress)
    except OSError as error:
        raise LivestageError(f"cannot write output = {str(output)!r}: {error}") from error


def export_with_retention(
    client: ApiClient,
    output_directory: Path,
    keep_count: int,
    *,
    timeout_s: float = DEFAULT_PROGRESS_TIMEOUT_S,
    on_progress: ProgressCallback | None = None,
) -> tuple[int, Path]:
    """Add a full-state snapshot to `output_directory`, and delete those older than the newest `keep_count`.

    Return the step and the file. Only files that match the log count, so neither a damaged one nor one of
    an abandoned history displaces another. A head that already has such a file is not exported again.
    """
    if keep_count < 1:
        raise InvalidInputError(f"keep_count = {keep_count}: expected at least 1")
    manifest = client.get_manifest()
    # The job's id is in the name, so that retention never deletes the snapshots of another job.
    prefix = re.sub(r"[^A-Za-z0-9_-]", "_", manifest.job_id)
    file_system = LocalFileSystem(output_directory)

    def get_path(step: int) -> Path:
        return output_directory / f"{prefix}-step-{step:010d}.safetensors"

    with lock_directory(output_directory):
        partial_path = output_directory / f"{prefix}.partial"
        for abandoned in output_directory.glob(f".{partial_path.name}.*"):
            abandoned.unlink()
        step = client.get_status().head
        if not _is_job_snapshot(client, manifest, get_path(step), step):
            step = export_snapshot(
                client, partial_path, full_state=True, timeout_s=timeout_s, on_progress=on_progress
            )
            if not _is_job_snapshot(client, manifest, partial_path, step):
                raise CorruptDataError(f"{partial_path} differs from the commit record of step {step}")
            publish_file(file_system, partial_path.name, get_path(step).name)
        paths = output_directory.glob(f"{prefix}-step-{'[0-9]' * 10}.safetensors")
        older_steps = sorted(item for path in paths if (item := int(path.stem[-10:])) < step)
        missing_count = keep_count - 1
        while 0 < missing_count < len(older_steps):
            older_step = older_steps.pop()
            missing_count -= _is_job_snapshot(client, manifest, get_path(older_step), older_step)
        for expired_step in older_steps if missing_count == 0 else ():
            get_path(expired_step).unlink()
    return step, get_path(step)


def _is_job_snapshot(client: ApiClient, manifest: JobManifest, path: Path, step: int) -> bool:
    """Return whether `path` is intact and, unless the log has lost `step` to a trim, has its digests."""
    try:
        summary = verify_snapshot(path)
    except (OSError, LivestageError):
        return False
    if step == 0:
        return summary == (0, [stage.initial_digest for stage in manifest.stages])
    try:
        return summary == (step, _ApiCluster(client).get_state_digests(step))
    except InvalidInputError:
        if step >= client.get_log_info().first_step:
            raise
        return summary.step == step


class _ExportDriver:
    """Gives the exporter what it needs from the coordinators. The download continues while none leads."""

    def __init__(
        self,
        cluster: ExportCluster,
        peer: Peer,
        manifest: JobManifest,
        sink: SnapshotSink,
        pool: DownloadPool,
        timeout_s: float,
    ) -> None:
        self._cluster = cluster
        self._peer = peer
        self._pool = pool
        self._sink = sink
        self._manifest = manifest
        self._changed = threading.Event()
        self._exporter = peer.call(
            lambda: Exporter(
                peer.environment,
                len(manifest.stages),
                sink,
                self._changed.set,
                timeout_s,
                pool.start_download,
            )
        )
        peer.call(lambda: peer.environment.set_message_handler(self._exporter.handle_message))

    def run(self, sources: ExportSources, on_progress: ProgressCallback | None) -> int:
        exporter, peer = self._exporter, self._peer
        try:
            self._update_cluster(sources)
            while True:
                self._changed.wait(POLL_INTERVAL_S)
                self._changed.clear()
                phase, step, received_bytes, remaining_bytes, is_total_known = peer.call(
                    lambda: (
                        exporter.phase,
                        exporter.unverified_step,
                        exporter.received_bytes,
                        exporter.remaining_bytes,
                        self._sink.has_layout and not exporter.is_selecting,
                    )
                )
                if on_progress is not None and received_bytes and is_total_known:
                    on_progress(received_bytes, received_bytes + remaining_bytes)
                if phase in (ExportPhase.DONE, ExportPhase.FAILED):
                    break
                interval_s = POLL_INTERVAL_S if phase is ExportPhase.PINNING else DOWNLOAD_STATUS_INTERVAL_S
                with contextlib.suppress(UnavailableError):
                    if step is not None:
                        self._verify_step(step)
                    elif time.monotonic() - self._status_time >= interval_s:
                        sources = self._cluster.get_sources(STATUS_TIMEOUT_S)
                        self._update_cluster(sources)
        finally:
            peer.call(lambda: exporter.fail(LivestageError("the export was interrupted")))
        if type(exporter.error) is LivestageError:
            if stages := peer.call(self._pool.list_blocked_stages):
                raise LivestageError(
                    f"export failed: the local processes that write stages {stages} do not respond; "
                    "check the disk of the output file"
                )
            details = peer.describe_connection_errors()
            details += f". Status: {sources.summary}" if sources.summary else ""
            raise LivestageError(f"export failed: {exporter.error}{details}")
        if exporter.error is not None:
            raise exporter.error
        return exporter.step

    def _update_cluster(self, sources: ExportSources) -> None:
        self._check_stage_count(len(sources.members))
        self._status_time = time.monotonic()
        self._peer.set_addresses(sources.addresses)
        self._peer.call(
            partial(self._exporter.update_cluster, sources.head, sources.members, sources.is_throttled)
        )

    def _check_stage_count(self, stage_count: int) -> None:
        if stage_count != len(self._manifest.stages):
            raise LivestageError("export failed: an update has given the job a new split; repeat it")

    def _verify_step(self, step: int) -> None:
        stages = self._manifest.stages
        digests = self._cluster.get_state_digests(step) if step else [s.initial_digest for s in stages]
        if digests is not None:
            self._check_stage_count(len(digests))
            self._peer.call(partial(self._exporter.set_state_digests, step, digests))
