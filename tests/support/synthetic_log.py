"""A log of synthetic losses and step times."""

import math

from livestage.protocol.records import BatchRecord, CommitRecord, Reduction, StepSpec


class SyntheticLog:
    """Steps take 2 s with loss 1. `outlier_step` takes 75 s with loss 40, and the next loss is NaN."""

    def __init__(self, outlier_step):
        self.outlier_step = outlier_step
        self.read_count = 0
        self.first_step = 1

    async def read_commits(self, first_step, last_step):
        assert first_step >= self.first_step
        self.read_count += last_step - first_step + 1
        return [self.create_record(step) for step in range(first_step, last_step + 1)]

    def create_record(self, step):
        reduction = Reduction(loss={0: 40.0, 1: math.nan}.get(step - self.outlier_step, 1.0))
        unix_time = 2.0 * step + 73 * (step >= self.outlier_step)
        batch, spec = BatchRecord(step, b"", 1, "feed", step), StepSpec(step, b"", 1, 1)
        return CommitRecord(b"", batch, spec, reduction, (), (), (), 1, 0, unix_time)
