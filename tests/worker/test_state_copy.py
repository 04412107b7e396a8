"""When a copy switches to another version, and the comparison that follows a round."""

from unittest.mock import Mock

import pytest

from livestage.protocol.messages import PinResponse
from livestage.protocol.state import MIN_CHUNK_SIZE, describe_state
from livestage.worker.state_copy import CopyPhase, StateCopy

COPIED_VERSION, HEAD = 20, 400
STATE_BYTES = 16 * MIN_CHUNK_SIZE


@pytest.mark.parametrize(
    ("first_record_step", "is_urgent", "expected_phase"),
    [
        (COPIED_VERSION + 2, False, CopyPhase.EXPIRED),
        (COPIED_VERSION + 1, False, CopyPhase.PUBLISHING),
        (None, False, CopyPhase.PUBLISHING),
        (None, True, CopyPhase.PUBLISHING),
    ],
)
def test_late_offer_decides_whether_a_copy_is_published(
    first_record_step: int | None, is_urgent: bool, expected_phase: CopyPhase
) -> None:
    outbox = Mock(now=0.0)
    view = Mock(head=HEAD, is_urgent=is_urgent, is_copy_deferred=False, get_copy_sources=lambda: ["source"])
    view.get_other_members = list
    copy = StateCopy(Mock(outbox=outbox, stage=0, state_bytes=0), Mock())
    copy.partial = Mock(header=Mock(version=COPIED_VERSION), find_dirty_chunks=lambda descriptor: [0])
    copy.phase = CopyPhase.DOWNLOADING
    for outbox.now in (0.0, 2.0):
        copy.continue_copy(view, is_promotable=False)
    assert copy.accepts_offers != is_urgent
    if first_record_step is not None:
        offer = PinResponse(0, HEAD, Mock(size=1, chunk_size=1), first_record_step, 1, 0.0)
        copy.handle_offer("source", offer, view, None, 1e6)
    outbox.now = 3.0 if first_record_step is None else 2.5
    copy.continue_copy(view, is_promotable=False)
    assert copy.phase is expected_phase


@pytest.mark.parametrize("max_state_bytes", [STATE_BYTES, 2 * STATE_BYTES])
@pytest.mark.parametrize(
    ("chunk_count", "source_count", "is_urgent", "expected_version"),
    [
        (0, 2, False, HEAD),
        (1, 2, False, COPIED_VERSION),
        (0, 1, False, COPIED_VERSION),
        (0, 2, True, COPIED_VERSION),
    ],
    ids=["no_chunk", "one_chunk", "no_more_sources", "urgent"],
)
def test_copy_switches_to_more_sources_only_before_its_first_chunk(
    chunk_count: int, source_count: int, is_urgent: bool, expected_version: int, max_state_bytes: int
) -> None:
    """A version without optimizer state, or before a revision, is smaller than `max_state_bytes`."""
    view, reader = Mock(head=HEAD, is_urgent=is_urgent, has_learner_priority=False), Mock()
    copy = StateCopy(Mock(outbox=Mock(now=0.0), stage=0, state_bytes=max_state_bytes), reader)
    old_offer = PinResponse(0, COPIED_VERSION, describe_state(bytes(STATE_BYTES)), 1, 1, 0.0)
    copy.handle_offer("first", old_offer, view, None, 1e6)
    (read,) = reader.add_read.call_args.args
    for index in range(chunk_count):
        read.on_data("first", index * MIN_CHUNK_SIZE, memoryview(bytes(MIN_CHUNK_SIZE)), STATE_BYTES)
    new_offer = PinResponse(0, HEAD, describe_state(b"\1" * STATE_BYTES), 1, 1, 0.0)
    new_sources = ("second", "third")[:source_count]
    for name in new_sources:
        copy.handle_offer(name, new_offer, view, None, 1e6)
    assert copy.version == expected_version
    assert copy.get_sources() == (new_sources if expected_version == HEAD else ("first",))
    assert copy.get_remaining_bytes() == STATE_BYTES - chunk_count * MIN_CHUNK_SIZE
