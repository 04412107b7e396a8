"""Which of a stage's learners copy now. Each holder serves one, and the others wait with their chunks.

The reconciler gives servers to the stage with the earliest deadline. A stage's learners share its deadline,
so the one that can end first goes first.
"""

from collections.abc import Sequence
from typing import NamedTuple

MIN_SPEEDUP_FACTOR = 1.5
"""A slow copy replaces one with fewer remaining bytes only if it would end sooner by this factor."""


class QueuedCopy(NamedTuple):
    name: str
    remaining_bytes: int
    slow_copy_s: float
    """The remaining time of a copy that would miss its deadline at its measured rate, or 0."""
    is_on_source_host: bool
    """Such a copy completes no quorum."""
    is_deferred: bool
    is_leaving_early: bool
    """Its own deadline leaves no time to serve a copy to a successor."""
    is_draining: bool
    has_started: bool
    is_overdue: bool
    """It has been idle for a while, or has failed in an earlier assignment."""
    link_mbps: float


def find_deferred_copies(copies: Sequence[QueuedCopy], source_count: int) -> list[str]:
    """A slow copy waits while another learner's rate is measured, since either link can be the limit.

    With several sources, a slow copy continues until another has overtaken it, since none may be faster.
    """
    min_bytes = min((copy.remaining_bytes for copy in copies), default=0)
    queue = sorted(
        copies,
        key=lambda copy: (
            copy.slow_copy_s * (MIN_SPEEDUP_FACTOR if copy.remaining_bytes > min_bytes else 1),
            copy.is_on_source_host,
            copy.is_overdue and not copy.has_started,
            copy.is_deferred,
            copy.is_leaving_early,
            copy.remaining_bytes,
            copy.is_draining,
            -copy.link_mbps,
        ),
    )
    is_measuring = all(copy.has_started for copy in queue[:source_count])  # Another may never start.
    leading = (copy for copy in queue if copy.slow_copy_s and copy.remaining_bytes == min_bytes)
    fallback = next(leading, None) if source_count > 1 else None
    waiting = (copy for copy in queue[source_count:] if copy is not fallback)
    return [copy.name for copy in waiting if is_measuring or not copy.slow_copy_s]
