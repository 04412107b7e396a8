"""Summarizes the log as a bounded number of points, which keep the extremes of their steps."""

import functools
from collections.abc import Awaitable, Callable

from livestage.protocol.history import CurvePoint
from livestage.protocol.records import CommitRecord
from livestage.protocol.summaries import get_finite_loss

MAX_CURVE_POINTS = 256
MAX_STEPS_PER_READ = 16
"""A request extends each point by this many steps, so its cost does not grow with the job."""
MAX_CACHED_POINTS = 16 * MAX_CURVE_POINTS


class Curve:
    def __init__(self, read_commits: Callable[[int, int], Awaitable[list[CommitRecord]]]) -> None:
        """`read_commits` returns a non-empty prefix of the records from a first to a last step."""
        self._read_commits = read_commits
        self._points: dict[tuple[int, int], CurvePoint] = {}
        """By first step and stride, the least recently used first."""

    async def read_points(self, first_step: int, head: int) -> list[CurvePoint]:
        # Points start at multiples of a power of two, so that they stay valid as the head advances.
        stride = 1 << (max(0, head - first_step) // MAX_CURVE_POINTS).bit_length()
        starts = range(first_step + (1 - first_step) % stride, head + 1, stride)
        return [await self._extend_point(start, stride, head) for start in starts]

    async def _extend_point(self, start: int, stride: int, head: int) -> CurvePoint:
        parts = self._list_cached_parts(start, stride)
        next_step = start + sum(part.step_count for part in parts)
        last_step = min(head, start + stride - 1, next_step + MAX_STEPS_PER_READ - 1)
        if next_step <= last_step:
            parts += map(_create_point, await self._read_commits(next_step, last_step))
        self._points.pop((start, stride), None)
        point = self._points[start, stride] = functools.reduce(_merge_points, parts)
        if len(self._points) > MAX_CACHED_POINTS:
            del self._points[next(iter(self._points))]
        return point

    def _list_cached_parts(self, start: int, stride: int) -> list[CurvePoint]:
        """Return adjacent points from `start` on. After `stride` has doubled, these are the two halves."""
        if point := self._points.get((start, stride)):
            return [point]
        first = self._points.get((start, stride // 2))
        second = first and self._points.get((start + first.step_count, stride // 2))
        return [point for point in (first, second) if point]


def _create_point(record: CommitRecord) -> CurvePoint:
    loss = get_finite_loss(record)
    return CurvePoint(
        step=record.step,
        step_count=1,
        unix_time=record.committed_unix_s,
        last_unix_time=record.committed_unix_s,
        max_interval_s=0.0,
        loss_count=int(loss is not None),
        mean_loss=loss,
        min_loss=loss,
        max_loss=loss,
    )


def _merge_points(first: CurvePoint, second: CurvePoint) -> CurvePoint:
    points, loss_count = (first, second), first.loss_count + second.loss_count
    loss_sum = sum((point.mean_loss or 0.0) * point.loss_count for point in points)
    interval_s = second.unix_time - first.last_unix_time
    return CurvePoint(
        step=first.step,
        step_count=first.step_count + second.step_count,
        unix_time=first.unix_time,
        last_unix_time=second.last_unix_time,
        max_interval_s=max(first.max_interval_s, interval_s, second.max_interval_s),
        loss_count=loss_count,
        mean_loss=loss_sum / loss_count if loss_count else None,
        min_loss=min((point.min_loss for point in points if point.min_loss is not None), default=None),
        max_loss=max((point.max_loss for point in points if point.max_loss is not None), default=None),
    )
