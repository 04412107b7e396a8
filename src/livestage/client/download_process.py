"""A process that downloads some stages of an export, and writes their verified chunks to the snapshot.

The parent owns the pins and chooses the sources. This process exits when the parent's socket closes.
"""

import asyncio
import os
import sys
from collections.abc import Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from livestage.client.snapshot_sink import Extent, ExtentWriter
from livestage.protocol.digests import Buffer
from livestage.protocol.messages import Message, ReadResponse
from livestage.protocol.state import StateDescriptor
from livestage.storage.memory import retain_freed_memory
from livestage.transfer.download import StateDownload
from livestage.transfer.reader import RangeReader
from livestage.transport.environment import AsyncioEnvironment, run_event_loop

REPORT_INTERVAL_S = 0.1


class StartDownload(NamedTuple):
    download_id: int
    stage: int
    version: int
    descriptor: StateDescriptor
    chunk_indexes: Sequence[int]
    path: Path
    extents: Sequence[Extent]


class AddSource(NamedTuple):
    download_id: int
    name: str
    address: str
    reserved_sources: Sequence[str]


class CancelDownload(NamedTuple):
    download_id: int


class DownloadReport(NamedTuple):
    download_id: int
    remaining_bytes: int
    written_bytes: int
    sources: tuple[str, ...]
    error: OSError | None


Command = StartDownload | AddSource | CancelDownload


class _FileDownload:
    """Writes on the event loop's thread, so that a slow disk slows the requests."""

    def __init__(self, environment: AsyncioEnvironment, command: StartDownload) -> None:
        self.writer = ExtentWriter(os.open(command.path, os.O_WRONLY))
        self.error: OSError | None = None
        self.reader = RangeReader(environment, command.stage)
        self.state = StateDownload(
            self.reader,
            command.version,
            command.descriptor,
            command.chunk_indexes,
            self._write_chunk,
            lambda source: environment.log_event("export_chunk_corrupt", source=source),
        )
        self._command = command

    def _write_chunk(self, index: int, data: Buffer) -> None:
        try:
            self.writer.write_chunk(self._command.extents, self.state.descriptor.get_chunk_range(index), data)
        except OSError as error:
            self.error = error


class _DownloadServer:
    def __init__(self, environment: AsyncioEnvironment, parent: Connection) -> None:
        self._environment = environment
        self._parent = parent
        self._downloads: dict[int, _FileDownload] = {}
        environment.call_later(REPORT_INTERVAL_S, self._report_periodically)

    def handle_command(self) -> None:
        command: Command = self._parent.recv()
        if isinstance(command, StartDownload):
            try:
                self._downloads[command.download_id] = _FileDownload(self._environment, command)
            except OSError as error:
                self._parent.send(DownloadReport(command.download_id, 0, 0, (), error))
        elif (download := self._downloads.get(command.download_id)) is None:
            return
        elif isinstance(command, AddSource):
            self._environment.set_address(command.name, command.address)
            download.reader.reserved_sources = command.reserved_sources
            download.state.add_source(command.name)
        else:
            self._remove_download(command.download_id)

    def handle_message(self, sender: str, message: Message) -> None:
        if isinstance(message, ReadResponse):
            for download_id, download in list(self._downloads.items()):
                download.reader.handle_response(sender, message)  # Ignores another reader's request id.
                if download.state.is_complete or download.error is not None:
                    self._send_report(download_id, download)
                    self._remove_download(download_id)

    def _report_periodically(self) -> None:
        self._environment.call_later(REPORT_INTERVAL_S, self._report_periodically)
        for download_id, download in self._downloads.items():
            self._send_report(download_id, download)

    def _send_report(self, download_id: int, download: _FileDownload) -> None:
        state, written_bytes = download.state, download.writer.written_bytes
        self._parent.send(
            DownloadReport(download_id, state.remaining_bytes, written_bytes, state.sources, download.error)
        )

    def _remove_download(self, download_id: int) -> None:
        download = self._downloads.pop(download_id)
        download.state.cancel()
        os.close(download.writer.file_descriptor)


async def _serve_parent(parent: Connection) -> None:
    loop = asyncio.get_running_loop()
    failure = loop.create_future()
    tls, job_id = parent.recv()
    with open(os.devnull, "w") as log_stream:
        environment = AsyncioEnvironment(
            "client", tls, job_id, is_client=True, log_stream=log_stream, on_failure=failure.set_exception
        )
        server = _DownloadServer(environment, parent)
        environment.set_message_handler(server.handle_message)
        # uvloop makes the descriptor non-blocking, and a command can span several reads.
        loop.add_reader(parent.fileno(), environment.run_callback, server.handle_command)
        os.set_blocking(parent.fileno(), True)
        await failure


def run_download_process() -> None:
    """Standard input is the parent's socket."""
    retain_freed_memory()  # Otherwise each chunk faults its buffer in again.
    try:
        run_event_loop(_serve_parent(Connection(os.dup(sys.stdin.fileno()))))
    except (EOFError, ConnectionError):
        return
