"""The readable form of a commit record."""

import math

from livestage.protocol.records import CommitRecord
from livestage.protocol.status import CommitSummary


def summarize_commit(record: CommitRecord) -> CommitSummary:
    has_loss = not record.spec.is_skipped and math.isfinite(record.reduction.loss)
    return CommitSummary(
        step=record.step,
        producer=record.batch.producer,
        sequence=record.batch.sequence,
        batch_digest=record.batch.batch_digest.hex(),
        record_hash=record.compute_hash().hex(),
        loss=record.reduction.loss if has_loss else None,
        is_update_applied=has_loss and math.isfinite(record.reduction.squared_norm),
        committed_unix_s=record.committed_unix_s,
        voters=record.voters,
        state_digests=tuple(result.state_digest.hex() for result in record.results),
    )
