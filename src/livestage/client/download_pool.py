"""Distributes an export's stages over processes, because one event loop decrypts under 1 GB/s."""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from multiprocessing.connection import Connection

from livestage.client.download_process import (
    AddSource,
    CancelDownload,
    Command,
    DownloadReport,
    StartDownload,
)
from livestage.client.peer import Peer
from livestage.client.snapshot_sink import SnapshotSink
from livestage.protocol.environment import Lane
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import StageManifest
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.export import DownloadRequest

MAX_PROCESS_COUNT = 8
MIN_STATE_BYTES_PER_PROCESS = 64 << 20
"""Starting a process takes as much CPU time as downloading about this much."""
_PROGRAM = "from livestage.client.download_process import run_download_process; run_download_process()"


def choose_process_count(stages: Sequence[StageManifest]) -> int:
    """Return 0 if the client's own event loop is as fast."""
    useful_count = sum(stage.state_bytes for stage in stages) // MIN_STATE_BYTES_PER_PROCESS
    count = min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)), len(stages), useful_count)
    return count if count > 1 else 0


class _RemoteDownload:
    """A `Download` whose state is the last report of the process that runs it."""

    def __init__(
        self,
        download_id: int,
        request: DownloadRequest,
        send: Callable[[Command], None],
        addresses: Mapping[str, str],
    ) -> None:
        self.request = request
        chunks = map(request.descriptor.get_chunk_range, request.chunk_indexes)
        self.remaining_bytes: int = sum(chunk.stop - chunk.start for chunk in chunks)
        self.sources: tuple[str, ...] = ()
        self.is_cancelled = False
        self.report_time_s = time.monotonic()
        self._download_id = download_id
        self._send = send
        self._addresses = addresses

    @property
    def is_complete(self) -> bool:
        return self.remaining_bytes == 0

    def add_source(self, source: str) -> None:
        if source not in self.sources:
            self.sources += (source,)
        self._send(
            AddSource(self._download_id, source, self._addresses[source], self.request.get_reserved_sources())
        )

    def cancel(self) -> None:
        self.is_cancelled = True
        self._send(CancelDownload(self._download_id))


class DownloadPool:
    """The owner calls `start_processes`, and `close` in every case, while `peer` is open."""

    def __init__(self, peer: Peer, sink: SnapshotSink) -> None:
        self._peer = peer
        self._sink = sink
        self._processes: dict[Connection, subprocess.Popen[bytes]] = {}
        self._live_connections: list[Connection] = []
        self._downloads: dict[int, tuple[Connection, _RemoteDownload]] = {}
        self._receivers: list[threading.Thread] = []
        self._send_lock = threading.Lock()
        self._download_ids = itertools.count()

    def start_processes(self, process_count: int) -> None:
        for _ in range(process_count):
            connection, child_end = multiprocessing.Pipe()
            with child_end:
                connection.send((self._peer.tls, self._peer.job_id))
                # `multiprocessing` would fork a process with threads, or import the user's main module again.
                self._processes[connection] = subprocess.Popen(
                    [sys.executable, "-P", "-c", _PROGRAM],
                    stdin=child_end.fileno(),
                    env={
                        **os.environ,
                        "PYTHONPATH": os.pathsep.join(map(str, sys.path)),
                    },
                    start_new_session=True,  # The parent handles Ctrl-C.
                )
            self._peer.call(partial(self._watch_connection, connection))

    def close(self) -> None:
        for process in self._processes.values():
            process.kill()
        for process in self._processes.values():
            process.wait()
        for receiver in self._receivers:
            receiver.join()
        with self._send_lock:
            for connection in self._processes:
                connection.close()

    def start_download(self, request: DownloadRequest) -> _RemoteDownload | None:
        """Return `None` for chunks that the sink itself must receive, or if no process is running."""
        destination = self._sink.get_destination(request.stage)
        if destination is None or not request.chunk_indexes or not self._live_connections:
            return None
        download_id = next(self._download_ids)
        connection = self._live_connections[download_id % len(self._live_connections)]
        send = partial(self._send_command, connection)
        download = _RemoteDownload(download_id, request, send, self._peer.addresses)
        self._downloads[download_id] = connection, download
        send(
            StartDownload(
                download_id,
                request.stage,
                request.version,
                request.descriptor,
                request.chunk_indexes,
                *destination,
            )
        )
        return download

    def list_blocked_stages(self) -> list[int]:
        """Return the stages whose process has stopped reporting, as it does while a write hangs."""
        latest = {download.request.stage: download for _, download in self._downloads.values()}
        min_time_s = time.monotonic() - TIMEOUTS.silence_s
        return [
            stage
            for stage, item in latest.items()
            if not item.is_complete and item.report_time_s < min_time_s
        ]

    def _watch_connection(self, connection: Connection) -> None:
        self._live_connections.append(connection)
        loop = asyncio.get_running_loop()
        receiver = threading.Thread(target=self._receive_reports, args=(connection, loop), daemon=True)
        receiver.start()
        self._receivers.append(receiver)

    def _send_command(self, connection: Connection, command: Command) -> None:
        def send_blocking() -> None:
            with self._send_lock:
                connection.send(command)

        # A send fails only if the process has exited, which `_handle_exit` reports.
        self._peer.environment.submit(Lane.BULK_DISK, send_blocking, lambda _: None, lambda _: None)

    def _receive_reports(self, connection: Connection, loop: asyncio.AbstractEventLoop) -> None:
        run_callback = self._peer.environment.run_callback
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            try:
                while True:
                    loop.call_soon_threadsafe(run_callback, self._handle_report, connection.recv())
            except (EOFError, OSError):
                loop.call_soon_threadsafe(run_callback, self._handle_exit, connection)

    def _handle_report(self, report: DownloadReport) -> None:
        _, download = self._downloads[report.download_id]
        download.report_time_s = time.monotonic()
        if download.is_cancelled:
            return
        if report.error is not None:
            download.request.on_error(report.error)
            return
        received_bytes = download.remaining_bytes - report.remaining_bytes
        download.remaining_bytes, download.sources = report.remaining_bytes, report.sources
        if download.is_complete:
            self._sink.record_external_bytes(report.written_bytes)
        if received_bytes:
            download.request.on_progress(received_bytes)

    def _handle_exit(self, connection: Connection) -> None:
        self._live_connections.remove(connection)
        for owner, download in self._downloads.values():
            if owner is connection and not (download.is_cancelled or download.is_complete):
                download.request.on_error(
                    LivestageError(f"the download process of stage {download.request.stage} exited")
                )
