"""Messages by which coordinators replicate batches, the log and the metadata store."""

from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import Self

from livestage.protocol.digests import Buffer
from livestage.protocol.messages import BulkMessage, Message
from livestage.protocol.records import CommitRecord
from livestage.protocol.witness import Witness


class CoordinatorHeartbeat(Message, frozen=True, kw_only=True):
    """Sent to every other coordinator ten times a second, once the sender's incarnation is stored."""

    incarnation: int
    term: int
    head: int
    tail: int
    archived_step: int
    """With `term`, `head` and `tail`: the highest value that the sender knows to have been stored."""
    lease_count: int | None
    """Set while the sender leads `term`: the lease counter that it has written or is writing."""
    released_term: int
    """A term that the sender led and gave up, so that no timeout is needed to take over."""
    first_log_step: int
    last_log_step: int
    """The sender's log is durable up to this step."""
    heard_coordinators: tuple[str, ...]
    worker_count: int
    """How many workers the sender hears."""
    revoked: tuple[str, ...]
    disk_problem_count: int
    last_disk_problem: str


class StoreWitness(Message, frozen=True):
    """Asks a worker to store `witness` if it is its highest, and then to report it in a heartbeat."""

    witness: Witness


class StoreBatch(BulkMessage, frozen=True):
    """Asks the recipient to store a batch. Also answers another coordinator's `BatchRequest`."""

    step: int
    batch_digest: bytes
    payload: memoryview


class BatchStored(Message, frozen=True):
    """Sent only after the batch is durable."""

    incarnation: int
    step: int
    batch_digest: bytes


class CommitRecords(BulkMessage, frozen=True):
    """Records that are in the metadata store."""

    records: tuple[CommitRecord, ...]


class LogRequest(Message, frozen=True):
    """Answered with `LogEntries` or, for steps that are not yet in the recipient's log, `CommitRecords`."""

    first_step: int
    last_step: int


class LogEntries(BulkMessage, frozen=True):
    records: tuple[CommitRecord, ...]
    batch_sizes: tuple[int, ...]
    payload: memoryview
    """The batches, concatenated. A batch can exceed the size limit of a frame's other fields."""

    @classmethod
    def create(cls, records: Sequence[CommitRecord], batches: Sequence[Buffer]) -> Self:
        payload = batches[0] if len(batches) == 1 else b"".join(batches)
        return cls(tuple(records), tuple(map(len, batches)), memoryview(payload))

    def split_batches(self) -> list[memoryview]:
        return [self.payload[start:stop] for start, stop in pairwise(accumulate(self.batch_sizes, initial=0))]


class BaseSnapshotRequest(Message, frozen=True):
    offset: int


class BaseSnapshotChunk(BulkMessage, frozen=True):
    base_step: int
    size: int
    offset: int
    payload: memoryview
