"""Passes boundary tensors between replay processes, without threads.

A microbatch has one payload in flight at any time. So it has one slot in a shared memory file, and a
process's pipe never holds more than `MAX_MICROBATCH_COUNT` headers, which fit the smallest pipe buffer.
"""

import contextlib
import heapq
import os
import select
import struct
from dataclasses import dataclass
from typing import NamedTuple, Self

from livestage.protocol.digests import Buffer
from livestage.protocol.errors import check_invariant
from livestage.protocol.job import MAX_MICROBATCH_COUNT
from livestage.storage.memory import create_memory_file

_HEADER = struct.Struct("<H?HI")  # Stage, is_forward, microbatch, payload size.
_SLOT_SIZE = 1 << 32


class Transfer(NamedTuple):
    stage: int
    is_forward: bool
    microbatch: int
    payload: Buffer


@dataclass(frozen=True)
class Channels:
    """File descriptors that the replay processes inherit."""

    slots: int
    pipes: list[tuple[int, int]]
    """Each process's read end and write end."""

    @classmethod
    def open(cls, stack: contextlib.ExitStack, process_count: int) -> Self:
        channels = cls(create_memory_file("payloads"), [os.pipe() for _ in range(process_count)])
        for descriptor in (channels.slots, *(end for pipe in channels.pipes for end in pipe)):
            stack.callback(os.close, descriptor)
        return channels


class Mailbox:
    """Orders a process's work: forward passes from its lowest stage, then backward passes from its highest.

    A stage thus runs its microbatches back to back, while its weights are in the cache.
    """

    def __init__(self, channels: Channels, process_index: int) -> None:
        self._channels = channels
        self._process_index = process_index
        self._pipe = channels.pipes[process_index][0]
        self._poller = select.poll()
        self._poller.register(self._pipe, select.POLLIN)
        self._heap: list[tuple[bool, int, int, Transfer]] = []

    def send(self, transfer: Transfer) -> None:
        receiver = transfer.stage % len(self._channels.pipes)
        if receiver == self._process_index:
            self._push(transfer)
            return
        size = os.pwrite(self._channels.slots, transfer.payload, transfer.microbatch * _SLOT_SIZE)
        check_invariant(
            size == len(transfer.payload), f"wrote {size} of {len(transfer.payload)} payload bytes"
        )
        header = _HEADER.pack(transfer.stage, transfer.is_forward, transfer.microbatch, size)
        os.write(self._channels.pipes[receiver][1], header)

    def receive(self, timeout_s: float) -> Transfer | None:
        """Return the most urgent transfer, or `None` if none arrives within `timeout_s`."""
        if self._poller.poll(0 if self._heap else timeout_s * 1000):
            headers = os.read(self._pipe, _HEADER.size * MAX_MICROBATCH_COUNT)
            for stage, is_forward, microbatch, size in _HEADER.iter_unpack(headers):
                payload = os.pread(self._channels.slots, size, microbatch * _SLOT_SIZE)
                self._push(Transfer(stage, is_forward, microbatch, payload))
        return heapq.heappop(self._heap)[-1] if self._heap else None

    def _push(self, transfer: Transfer) -> None:
        rank = transfer.stage if transfer.is_forward else -transfer.stage
        heapq.heappush(self._heap, (not transfer.is_forward, rank, transfer.microbatch, transfer))
