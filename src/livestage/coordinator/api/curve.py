"""Summarizes the log as a bounded number of points, which keep the extremes of their steps."""

import functools
import itertools
from array import array
from collections.abc import Awaitable, Callable, Sequence

from livestage.protocol.history import CurvePoint
from livestage.protocol.records import CommitRecord
from livestage.protocol.summaries import get_finite_loss
from livestage.storage.log_format import STEPS_PER_SEGMENT

MAX_CURVE_POINTS = 256
MAX_STEPS_PER_READ = 16
"""A request extends each point by this many steps, so its cost does not grow with the job."""
MAX_CACHED_POINTS = 16 * MAX_CURVE_POINTS
MAX_STEP_TIMES = 1 << 16


class Curve:
    def __init__(self, read_commits: Callable[[int, int], Awaitable[list[CommitRecord]]]) -> None:
        """`read_commits` returns a non-empty prefix of the records from a first to a last step."""
        self._read_commits = read_commits
        self._points: dict[tuple[int, int], CurvePoint] = {}
        """By first step and stride, the least recently used first."""
        self._timed_steps = array("q", [0]) * MAX_STEP_TIMES
        self._step_times_s = array("d", [0]) * MAX_STEP_TIMES
        """Two ring buffers. The log has only the commits' times, which the feed sets if the job keeps up."""

    def record_step_time(self, step: int, duration_s: float) -> None:
        index = step % MAX_STEP_TIMES
        self._timed_steps[index], self._step_times_s[index] = step, duration_s

    def _get_step_time(self, step: int) -> float | None:
        index = step % MAX_STEP_TIMES
        return self._step_times_s[index] if self._timed_steps[index] == step else None

    async def _read_steps(self, first_step: int, last_step: int) -> list[CurvePoint]:
        records = await self._read_commits(first_step, last_step)
        return [_create_point(record, self._get_step_time(record.step)) for record in records]

    async def read_points(
        self, first_step: int, head: int, trimmed: Sequence[CurvePoint] = ()
    ) -> list[CurvePoint]:
        """`trimmed` summarizes the steps from `first_step` on that the log no longer has."""
        stride = _compute_stride(first_step, head)
        start = _get_next_step(trimmed[-1]) if trimmed else _align_step(first_step, stride)
        points = list(trimmed)
        while start <= head:
            points.append(await self._extend_point(start, stride, head))
            start = _align_step(start + 1, stride)
        return _merge_to_stride(points, stride)

    async def extend_summary(
        self, stored: Sequence[CurvePoint], first_log_step: int, head: int
    ) -> list[CurvePoint]:
        """Return `stored`, unless a gap follows it, with up to `STEPS_PER_SEGMENT` further steps."""
        points = list(stored) if stored and _get_next_step(stored[-1]) >= first_log_step else []
        step = _get_next_step(points[-1]) if points else first_log_step
        if step > head:
            return points
        points += await self._read_steps(step, min(head, step + STEPS_PER_SEGMENT - 1))
        return _merge_to_stride(points, _compute_stride(points[0].step, points[-1].step))

    async def _extend_point(self, start: int, stride: int, head: int) -> CurvePoint:
        parts = self._list_cached_parts(start, stride)
        next_step = start + sum(part.step_count for part in parts)
        last_step = min(head, _align_step(start + 1, stride) - 1, next_step + MAX_STEPS_PER_READ - 1)
        if next_step <= last_step:
            parts += await self._read_steps(next_step, last_step)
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
        second = first and self._points.get((_get_next_step(first), stride // 2))
        return [point for point in (first, second) if point and point.step < _align_step(start + 1, stride)]


def select_trimmed_points(
    stored: Sequence[CurvePoint], first_step: int, first_log_step: int
) -> list[CurvePoint]:
    """Return the points from `first_step` up to the start of the log, or none if a gap follows them."""
    points = [point for point in stored if first_step <= point.step < first_log_step]
    return points if points and _get_next_step(points[-1]) >= first_log_step else []


def _compute_stride(first_step: int, last_step: int) -> int:
    """Points start at multiples of a power of two, so that they stay valid as the head advances."""
    return 1 << (max(0, last_step - first_step) // MAX_CURVE_POINTS).bit_length()


def _align_step(step: int, stride: int) -> int:
    return step + (1 - step) % stride


def _get_next_step(point: CurvePoint) -> int:
    return point.step + point.step_count


def _merge_to_stride(points: Sequence[CurvePoint], stride: int) -> list[CurvePoint]:
    groups = itertools.groupby(points, lambda point: (point.step - 1) // stride)
    return [functools.reduce(_merge_points, group) for _, group in groups]


def _create_point(record: CommitRecord, step_s: float | None) -> CurvePoint:
    loss = get_finite_loss(record)
    return CurvePoint(
        step=record.step,
        step_count=1,
        unix_time=record.committed_unix_s,
        last_unix_time=record.committed_unix_s,
        max_interval_s=0.0,
        max_step_s=step_s,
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
        max_step_s=max((point.max_step_s for point in points if point.max_step_s is not None), default=None),
        loss_count=loss_count,
        mean_loss=loss_sum / loss_count if loss_count else None,
        min_loss=min((point.min_loss for point in points if point.min_loss is not None), default=None),
        max_loss=max((point.max_loss for point in points if point.max_loss is not None), default=None),
    )
