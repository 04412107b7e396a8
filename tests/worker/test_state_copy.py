"""The comparison that follows a round of a copy."""

from unittest.mock import Mock

import pytest

from livestage.protocol.messages import PinResponse
from livestage.worker.state_copy import CopyPhase, StateCopy

COPIED_VERSION, HEAD = 20, 400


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
