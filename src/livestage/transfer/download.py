"""Downloads through a `RangeReader`: a pinned state version chunk by chunk, or a whole object."""

import mmap
from collections import deque
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from livestage.protocol.digests import DIGEST_SIZE, Buffer, compute_digest
from livestage.protocol.messages import ObjectKind
from livestage.protocol.state import StateDescriptor
from livestage.transfer.reader import RangeReader, Read
from livestage.transfer.window import MIN_REQUEST_SIZE


def is_descriptor_valid(descriptor: StateDescriptor, state_digest: bytes) -> bool:
    """Return whether `descriptor` describes the state that a commit record gives as `state_digest`."""
    chunk_count = -(-descriptor.size // descriptor.chunk_size)
    return (
        descriptor.size > 0
        and len(descriptor.chunk_digests) == chunk_count * DIGEST_SIZE
        and descriptor.compute_state_digest() == state_digest
    )


@dataclass
class _PartialChunk:
    data: bytearray
    received_bytes: int = 0
    sources: list[str] = field(default_factory=list)


class StateDownload:
    """Calls `on_chunk(index, data)` once for each of `chunk_indexes`, after checking its digest.

    The owner validates `descriptor`, passes `ReadResponse` messages to `reader`, and calls `add_source`
    for each `PinResponse` with this version. A source that times out, loses the pin or sends a corrupt
    chunk is removed until it is added again. Reads renew the pin.
    """

    def __init__(
        self,
        reader: RangeReader,
        version: int,
        descriptor: StateDescriptor,
        chunk_indexes: Iterable[int],
        on_chunk: Callable[[int, Buffer], None],
        on_corrupt_chunk: Callable[[str], None],
    ) -> None:
        self.version = version
        self.descriptor = descriptor
        self.remaining_bytes = 0
        self._reader = reader
        self._on_chunk = on_chunk
        self._on_corrupt_chunk = on_corrupt_chunk
        self._partial_chunks: dict[int, _PartialChunk] = {}
        self._read = Read(ObjectKind.STATE, version, self._store_range)
        for index in chunk_indexes:
            self.remaining_bytes += self._queue_chunk(index)
        if self.remaining_bytes:
            reader.add_read(self._read)

    @property
    def is_complete(self) -> bool:
        return self.remaining_bytes == 0

    @property
    def sources(self) -> tuple[str, ...]:
        return tuple(self._read.sources)

    def add_source(self, source: str) -> None:
        self._read.add_source(source)
        self._reader.send_requests()

    def retain_sources(self, sources: Collection[str]) -> None:
        """Request nothing more from the others, until they are added again."""
        self._read.sources[:] = [source for source in self._read.sources if source in sources]

    def cancel(self) -> None:
        self._reader.remove_read(self._read)

    def _queue_chunk(self, index: int) -> int:
        chunk = self.descriptor.get_chunk_range(index)
        length: int = chunk.stop - chunk.start
        self._read.ranges.append((chunk.start, length))
        return length

    def _store_range(self, source: str, offset: int, payload: memoryview, _object_size: int) -> None:
        index, start = divmod(offset, self.descriptor.chunk_size)
        chunk = self.descriptor.get_chunk_range(index)
        length = chunk.stop - chunk.start
        if len(payload) == length:
            self._finish_chunk(index, payload, [source])
            return
        if index not in self._partial_chunks:
            self._partial_chunks[index] = _PartialChunk(bytearray(length))
        partial = self._partial_chunks[index]
        partial.data[start : start + len(payload)] = payload
        partial.received_bytes += len(payload)
        if source not in partial.sources:
            partial.sources.append(source)
        if partial.received_bytes == length:
            del self._partial_chunks[index]
            self._finish_chunk(index, partial.data, partial.sources)

    def _finish_chunk(self, index: int, data: Buffer, sources: list[str]) -> None:
        if compute_digest(data) != self.descriptor.get_chunk_digest(index):
            for source in sources:
                self._read.remove_source(source)
            self._queue_chunk(index)
            self._on_corrupt_chunk(f"chunk {index} of version {self.version} from {', '.join(sources)}")
            return
        self.remaining_bytes -= len(data)
        if self.is_complete:
            self.cancel()
        self._on_chunk(index, data)


class ObjectDownload:
    """Calls `on_complete(data)` once, with an object whose size only its sources know.

    Each added source is asked for the first bytes, and shares the rest only if it answers. So a source that
    is down or lacks the object delays nothing, and a small object takes one round trip.
    """

    def __init__(
        self,
        reader: RangeReader,
        kind: ObjectKind,
        version: int,
        on_complete: Callable[[memoryview], None],
        digest: bytes = b"",
    ) -> None:
        self._reader = reader
        self._on_complete = on_complete
        self._read = Read(kind, version, self._store_range, digest=digest)
        self._probes: dict[str, Read] = {}
        self._data = memoryview(b"")
        self._remaining_bytes = 0

    @property
    def has_sources(self) -> bool:
        return any(read.sources for read in (self._read, *self._probes.values()))

    def add_source(self, source: str) -> None:
        """Ask `source`, unless it is being asked or read."""
        read = self._read
        if source not in self._probes:
            self._probes[source] = Read(read.kind, read.version, self._store_first_range, digest=read.digest)
            self._reader.add_read(self._probes[source])
        probe = self._probes[source]
        if not probe.sources and source not in read.sources:
            probe.ranges, probe.sources = deque([(0, MIN_REQUEST_SIZE)]), [source]
            self._reader.send_requests()

    def cancel(self) -> None:
        """Discard what has arrived. A later `add_source` starts again."""
        for read in (self._read, *self._probes.values()):
            read.sources.clear()
            self._reader.remove_read(read)
        self._read = Read(read.kind, read.version, self._store_range, digest=read.digest)
        self._probes, self._data = {}, memoryview(b"")

    def _store_first_range(self, source: str, offset: int, payload: memoryview, object_size: int) -> None:
        self._probes[source].sources.clear()
        if len(self._data) in (0, object_size):
            self._read.add_source(source)
        if len(payload) == object_size:
            self._finish_download(payload)
        elif not self._data:
            # Unlike a bytearray, a mapping is not filled with zeros on the protocol thread.
            self._data = memoryview(mmap.mmap(-1, object_size, flags=mmap.MAP_PRIVATE))
            self._remaining_bytes = object_size
            self._store_range(source, offset, payload, object_size)
            self._read.ranges.append((len(payload), self._remaining_bytes))
            self._reader.add_read(self._read)

    def _store_range(self, source: str, offset: int, payload: memoryview, object_size: int) -> None:
        if object_size < len(self._data):
            self.cancel()  # The source has replaced the object.
            return
        self._data[offset : offset + len(payload)] = payload
        self._remaining_bytes -= len(payload)
        if self._remaining_bytes == 0:
            self._finish_download(self._data)

    def _finish_download(self, data: memoryview) -> None:
        self.cancel()
        self._on_complete(data)
