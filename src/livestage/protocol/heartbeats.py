"""How often a member reports to the leader, most of whose CPU time that takes. See journal/leader-cpu.md."""

import math

from livestage.protocol.job import JobConfig
from livestage.protocol.timeouts import TIMEOUTS

IDLE_HEARTBEAT_INTERVAL_S = 3 * TIMEOUTS.tick_s
"""The interval at which an unchanged heartbeat is repeated while no step is pending."""
_MAX_HEARTBEATS_PER_TICK = 120


def compute_heartbeat_interval(job: JobConfig) -> float:
    """Return the interval during a step. It is one tick, or up to three in a job with many holders."""
    tick_count = math.ceil(job.stage_count * job.target_holder_count / _MAX_HEARTBEATS_PER_TICK)
    return min(tick_count * TIMEOUTS.tick_s, IDLE_HEARTBEAT_INTERVAL_S)
