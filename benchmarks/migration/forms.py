"""The alternatives to the product's migration policy. Each one patches the process that applies it."""

import math
import socket
import time
from collections.abc import Callable
from functools import partial

from livestage.protocol.messages import View
from livestage.transfer import reader, window
from livestage.transport import sockets
from livestage.worker import state_copy

PATCHES_VARIABLE = "LIVESTAGE_BENCHMARK_PATCHES"
FIXED_RATE_BYTES_PER_S = 5e6 / 8
"""Half of the fleet's slowest link, at scale 1:100."""
_TOKEN_INTERVAL_S = 0.005
_TOKEN_BURST_S = 0.02
_UNPACED_TIMEOUT_S = 120.0


class UnpacedWindow(window.DelayWindow):
    """Requests everything at once, and leaves the rate to TCP."""

    def __init__(self) -> None:
        super().__init__()
        self.size, self.timeout_s = float(window.MAX_WINDOW_SIZE), _UNPACED_TIMEOUT_S

    def record_response(self, *_: object) -> None:
        pass


class FixedRateWindow(UnpacedWindow):
    """One token bucket for all sources of the process."""

    empty_s = -math.inf

    def get_request_size(self) -> int:
        return window.MIN_REQUEST_SIZE if FixedRateWindow.empty_s <= time.monotonic() else 0

    def record_request(self, length: int) -> None:
        super().record_request(length)
        start_s = max(FixedRateWindow.empty_s, time.monotonic() - _TOKEN_BURST_S)
        FixedRateWindow.empty_s = start_s + length / FIXED_RATE_BYTES_PER_S


def use_unpaced_transfer() -> None:
    reader.DelayWindow = UnpacedWindow


def use_fixed_rate() -> None:
    reader.DelayWindow = FixedRateWindow
    initialize_reader = reader.RangeReader.__init__

    def initialize_with_timer(self: reader.RangeReader, environment, stage: int) -> None:
        def spend_tokens() -> None:
            self.send_requests()
            environment.call_later(_TOKEN_INTERVAL_S if self._reads else _TOKEN_BURST_S, spend_tokens)

        initialize_reader(self, environment, stage)
        spend_tokens()

    reader.RangeReader.__init__ = initialize_with_timer


def use_target_delay(target_delay_s: float) -> None:
    window.TARGET_DELAYS_S = dict.fromkeys(window.ReadPriority, target_delay_s)


def use_dirty_chunks_only() -> None:
    """Repeat rounds until one ends within two steps of the head, as a virtual machine's pre-copy does."""
    state_copy.is_chunk_round_faster = lambda *_: True
    state_copy.MAX_ROUND_COUNT = math.inf


def use_step_records_only() -> None:
    state_copy.MAX_ROUND_COUNT = 1


def use_one_source() -> None:
    get_copy_sources = View.get_copy_sources
    View.get_copy_sources = lambda view: get_copy_sources(view)[-1:]


def use_all_sources() -> None:
    reader.RangeReader.reserved_sources = property(lambda _: (), lambda *_: None)


def use_reno() -> None:
    """A loss-based congestion control, which the product gets on a kernel without BBR."""
    for channel, options in sockets.OPTIONAL_TCP_OPTIONS.items():
        sockets.OPTIONAL_TCP_OPTIONS[channel] = (*options, (socket.TCP_CONGESTION, b"reno"))


PATCHES: dict[str, Callable[[], None]] = {
    "reno": use_reno,
    "dirty-chunks": use_dirty_chunks_only,
    "step-records": use_step_records_only,
    "unpaced": use_unpaced_transfer,
    "fixed-rate": use_fixed_rate,
    "one-source": use_one_source,
    "all-sources": use_all_sources,
    **{f"delay-{ms}ms": partial(use_target_delay, ms / 1000) for ms in (3, 12, 35, 70)},
}
"""`product`, `stop-and-copy` and `undisturbed` run unchanged workers."""
