"""The usual loss and gradient norm, against which a step counts as a spike."""

import math
import statistics
from collections.abc import Sequence

from msgspec import Struct

from livestage.protocol.records import Reduction

REPORTED_SPIKE_FACTOR = 10.0
"""For a job without `spike_factor`."""
FIRST_LIMITED_STEP = 12
"""Of the steps that train after the baseline's start. Its plan is fixed `pipeline_depth` commits earlier."""
MIN_SAMPLE_COUNT = 9
"""With the largest `pipeline_depth`."""
MAX_SAMPLE_COUNT = 20


class SpikeBaseline(Struct, frozen=True, array_like=True):
    """Moving averages of the absolute loss and of the gradient norm."""

    sample_count: int = 0
    loss: float = 0.0
    norm: float = 0.0
    first_samples: tuple[tuple[float, float], ...] = ()
    """Each loss and norm, until there is a limit."""

    @property
    def _is_complete(self) -> bool:
        """The baseline of an earlier release can lack its `first_samples`."""
        return self.sample_count >= MIN_SAMPLE_COUNT and not self.first_samples

    def get_limit(self, factor: float | None) -> Reduction | None:
        if factor is None or not (self._is_complete and self.loss and self.norm):
            return None
        norm = factor * self.norm
        return Reduction(factor * self.loss, norm * norm)

    def add_sample(self, total: Reduction, factor: float, pipeline_depth: int) -> "SpikeBaseline":
        """A spike counts only up to the limit, so it hides no further one, and a lasting rise is accepted."""
        limit = self.get_limit(factor) or Reduction(math.inf, math.inf)
        loss, norm = min(abs(total.loss), limit.loss), math.sqrt(min(total.squared_norm, limit.squared_norm))
        count = min(self.sample_count + 1, MAX_SAMPLE_COUNT)
        samples = () if self._is_complete else (*self.first_samples, (loss, norm))
        if samples and count + pipeline_depth >= FIRST_LIMITED_STEP:
            losses, norms = zip(*samples, strict=True)
            return SpikeBaseline(
                count, _compute_limited_mean(losses, factor), _compute_limited_mean(norms, factor)
            )
        return SpikeBaseline(
            count,
            self.loss + (loss - self.loss) / count,
            self.norm + (norm - self.norm) / count,
            samples,
        )


def _compute_limited_mean(values: Sequence[float], factor: float) -> float:
    """The first samples had no limit, so it is `factor` times the median of those that are not 0."""
    limit = factor * statistics.median_low([value for value in values if value] or [0.0])
    return statistics.fmean(min(value, limit) for value in values)
