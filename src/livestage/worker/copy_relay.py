"""Serves the chunks of a running copy to the first learner in the stage's copy queue.

A stage's only holder can send one copy in P4's 30 s. With shards, it would also have to compute all of them
for the next commit, however slow it is. So two learners copy in a chain. See journal/lone-survivor.md.
"""

from livestage.protocol.messages import PinResponse, ReadRequest, ReadResponse, View
from livestage.transfer.pins import is_range_valid
from livestage.worker.context import StageContext
from livestage.worker.partial_copy import PartialCopy

_MAX_WAITING_READ_COUNT = 256
"""Older ones time out at their senders."""


def list_relays(view: View) -> list[str]:
    """Return the sources of a deferred learner."""
    return [relay for relay, follower in view.copy_relays if follower == view.recipient]


class CopyRelay:
    def __init__(self, context: StageContext) -> None:
        self._context = context
        self._waiting_reads: list[tuple[str, ReadRequest]] = []

    def send_offer(self, peer: str, partial: PartialCopy) -> None:
        """The peer's request also waits for a pin, which serves it once the copy is complete."""
        stage, version, descriptor = partial.header.stage, partial.header.version, partial.header.descriptor
        self._context.outbox.send(peer, PinResponse(stage, version, descriptor, 0, 0, 0.0))

    def serve_range(self, peer: str, request: ReadRequest, partial: PartialCopy) -> bool:
        """Return whether `partial` has the range, or will have it."""
        header = partial.header
        size = header.descriptor.size
        if request.version != header.version or not is_range_valid(request, self._context.stage, size):
            return False
        if (payload := partial.read_range(request.offset, request.length)) is None:
            self._waiting_reads = [*self._waiting_reads[-_MAX_WAITING_READ_COUNT:], (peer, request)]
        else:
            self._context.outbox.send(peer, ReadResponse(request.request_id, size, payload))
        return True

    def take_waiting_reads(self) -> list[tuple[str, ReadRequest]]:
        reads, self._waiting_reads = self._waiting_reads, []
        return reads
