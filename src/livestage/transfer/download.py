"""The download of one pinned state version, chunk by chunk."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from livestage.protocol.digests import DIGEST_SIZE, Buffer, compute_digest
from livestage.protocol.messages import ObjectKind
from livestage.protocol.state import StateDescriptor
from livestage.transfer.reader import RangeReader, Read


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

    def remove_sources(self) -> None:
        """Request nothing more until a source is added again."""
        self._read.sources.clear()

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
