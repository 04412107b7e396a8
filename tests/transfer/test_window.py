"""The delay-based window against a model of a FIFO link."""

import heapq
import random
import statistics

import pytest

from livestage.transfer.window import MIN_REQUEST_SIZE, MIN_SHARE, TARGET_DELAY_S, DelayWindow

DURATION_S = 6.0
SETTLING_S = 2.0


def run_copy(bytes_per_s, round_trip_s, get_extra_delay=lambda now_s: 0.0):
    """Return the share of the link used and the median queueing delay, after settling."""
    window, responses = DelayWindow(), []
    now_s = idle_s = received_bytes = 0.0
    delays_s = []
    while now_s < DURATION_S:
        while size := window.get_request_size():
            window.record_request(size)
            queued_s = max(0.0, idle_s - now_s)
            idle_s = now_s + queued_s + size / bytes_per_s
            heapq.heappush(responses, (idle_s + round_trip_s + get_extra_delay(now_s), now_s, size, queued_s))
        now_s, sent_s, size, queued_s = heapq.heappop(responses)
        window.in_flight_bytes -= size
        window.record_response(sent_s, now_s, size, is_urgent=False)
        if now_s > SETTLING_S:
            received_bytes += size
            delays_s.append(queued_s)
    return received_bytes / bytes_per_s / (now_s - SETTLING_S), statistics.median(delays_s)


@pytest.mark.parametrize("round_trip_s", [0.0002, 0.02])
@pytest.mark.parametrize("link_mbps", [10, 1000, 10_000])
def test_window_fills_an_idle_link_with_a_short_queue(link_mbps, round_trip_s):
    share, delay_s = run_copy(link_mbps * 1e6 / 8, round_trip_s)
    assert share > 0.9
    assert delay_s < 2 * TARGET_DELAY_S


def test_jitter_does_not_shrink_the_window():
    generator = random.Random(1)
    share, _ = run_copy(125e6, 0.01, lambda now_s: generator.uniform(0, 0.01))
    assert share > 0.85


def test_window_yields_to_a_standing_queue_but_keeps_a_minimum_share():
    share, _ = run_copy(125e6, 0.001, lambda now_s: 0.05 if now_s > 1 else 0.0)
    assert 0.7 * MIN_SHARE < share < 2 * MIN_SHARE


def test_timeout_leaves_one_small_request_and_backs_off():
    window = DelayWindow()
    window.size = 1e6
    timeout_s = window.timeout_s
    window.record_timeout()
    assert window.get_request_size() == MIN_REQUEST_SIZE
    assert window.timeout_s == 2 * timeout_s
