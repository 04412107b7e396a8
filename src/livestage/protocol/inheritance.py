"""What a successor job takes over from its predecessor, besides batches."""

from typing import Annotated

from msgspec import Meta, Struct

from livestage.protocol.records import BatchRecord

MAX_INHERITED_BATCHES = 48
"""Per request, which is one transaction."""
MAX_PREDECESSOR_COUNT = 256


class Inheritance(Struct, frozen=True, forbid_unknown_fields=True):
    predecessor_job_ids: Annotated[
        tuple[Annotated[str, Meta(max_length=128)], ...], Meta(min_length=1, max_length=MAX_PREDECESSOR_COUNT)
    ]
    """The newest first."""
    last_batches: Annotated[tuple[BatchRecord, ...], Meta(max_length=MAX_INHERITED_BATCHES)] = ()
    """Batches that count as acknowledged, with step 0, and are not trained on."""
