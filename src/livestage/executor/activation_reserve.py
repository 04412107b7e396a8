"""Keeps heap for a layout's largest shard, which any holder can get next. See journal/full-size-stalls.md.

On a virtual machine, a forward pass into untouched memory takes up to three times as long.
"""

import contextlib
from collections.abc import Iterator

from livestage.protocol.records import StepSpec
from livestage.protocol.schedule import get_microbatch_rows
from livestage.storage.heap_reserve import read_used_heap_bytes, reserve_heap

SAMPLE_COUNT = 4
"""The smallest growth in this many passes counts, since a pass can also fill a cache."""


class ActivationReserve:
    def __init__(self, open_step_count: int) -> None:
        self._open_step_count = open_step_count
        self._microbatch_count = self._row_count = 0
        """Of the largest shard so far."""
        self._idle_bytes: int | None = None
        """The used heap before the first pass."""
        self._samples_bytes: list[int] | None = None
        """Set while the reserve is too small."""

    def record_step(self, spec: StepSpec) -> None:
        """Without a layout, all shards are equal, so a holder's first steps fault in all that it needs."""
        if microbatch_count := max(spec.full_plan.shard_sizes, default=0):
            row_count = microbatch_count * len(get_microbatch_rows(spec, 0))
            if row_count > self._row_count:
                self._microbatch_count, self._row_count, self._samples_bytes = microbatch_count, row_count, []

    @contextlib.contextmanager
    def measure_forward_pass(self) -> Iterator[None]:
        if self._samples_bytes is None:
            yield
            return
        start_bytes = read_used_heap_bytes()
        if self._idle_bytes is None:
            self._idle_bytes = start_bytes
        yield
        used_bytes = read_used_heap_bytes()
        self._samples_bytes.append(used_bytes - start_bytes)
        if len(self._samples_bytes) == SAMPLE_COUNT:
            required_bytes = self._open_step_count * self._microbatch_count * min(self._samples_bytes)
            self._samples_bytes = None
            if (free_bytes := required_bytes - max(0, used_bytes - self._idle_bytes)) > 0:
                reserve_heap(free_bytes)
