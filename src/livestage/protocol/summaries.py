"""The readable form of a commit record."""

import math

from livestage.protocol.records import CommitRecord
from livestage.protocol.status import CommitSummary


def get_finite_loss(record: CommitRecord) -> float | None:
    loss = record.reduction.loss
    return loss if not record.spec.is_skipped and math.isfinite(loss) else None


def summarize_commit(record: CommitRecord) -> CommitSummary:
    loss = get_finite_loss(record)
    return CommitSummary(
        step=record.step,
        producer=record.batch.producer,
        sequence=record.batch.sequence,
        origin=record.batch.imported_origin,
        batch_digest=record.batch.batch_digest.hex(),
        record_hash=record.compute_hash().hex(),
        loss=loss,
        is_update_applied=record.spec.has_update(record.reduction),
        committed_unix_s=record.committed_unix_s,
        voters=record.voters,
        state_digests=tuple(result.state_digest.hex() for result in record.results),
    )
