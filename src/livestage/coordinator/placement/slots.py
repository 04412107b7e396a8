"""Stores each holder's slot (see `shard_layout.py`) as its replica index, with the slowest holders last.

A new leader derives the same assignment from the stored indexes.
"""

import statistics

from livestage.coordinator.placement.promotion import LINK_CLASS_RATIO
from livestage.coordinator.placement.roster import Roster, Server
from livestage.coordinator.placement.shard_layout import fill_slots

MIN_SPEED_RATIO = 1.15
MIN_GAIN_S = 0.01
"""Two holders exchange their slots only if their times for a shard differ by both of these."""


def arrange_slots(roster: Roster, can_exchange: bool) -> None:
    """Close the gaps that other holders have left. With `can_exchange`, faster holders take leading slots."""
    rates_mbps = [s.member.link_mbps for s in roster.servers.values() if can_exchange and s.member.link_mbps]
    min_rate_mbps = statistics.median(rates_mbps or [0.0]) / LINK_CLASS_RATIO
    shard_sizes = _estimate_shard_sizes(roster) if can_exchange else []
    for stage in roster.stages:
        holders = sorted(stage.holders, key=lambda s: (s.member.replica_index, s.member.name))
        indexes = {s.member.name: s.member.replica_index for s in holders if not s.is_departing}
        slots = [
            roster.servers[name] for name in fill_slots(indexes, roster.leading_count, roster.shard_count)
        ]
        for fast_count in (roster.leading_count, roster.shard_count) if can_exchange else ():
            _exchange_slow_holders(slots, fast_count, roster, min_rate_mbps, shard_sizes)
        for index, server in enumerate(slots + [server for server in holders if server.is_departing]):
            if server.member.replica_index != index:
                roster.update_member(server, None, replica_index=index)


def _estimate_shard_sizes(roster: Roster) -> list[float]:
    """Return each shard's time relative to the others. The first shards can have more rows."""
    ratios: list[list[float]] = [[] for _ in range(roster.shard_count)]
    for stage in roster.stages:
        if measured := [server for server in stage.holders if server.usual_busy_s]:
            mean_s = statistics.fmean(server.usual_busy_s for server in measured)
            for server in measured:
                ratios[server.member.replica_index % roster.shard_count].append(server.usual_busy_s / mean_s)
    return [statistics.fmean(values or [1.0]) for values in ratios]


def _exchange_slow_holders(
    slots: list[Server], fast_count: int, roster: Roster, min_rate_mbps: float, shard_sizes: list[float]
) -> None:
    """Move the fastest holders into the first `fast_count` slots."""

    def get_cost(index: int) -> tuple[bool, float]:
        server = slots[index]
        busy_s = server.usual_busy_s / shard_sizes[server.member.replica_index % roster.shard_count]
        return (server.member.link_mbps or min_rate_mbps) < min_rate_mbps, busy_s

    indexes = range(len(slots))
    candidates = [
        index
        for index in indexes[fast_count:]
        if slots[index].is_staying and slots[index].usual_busy_s and slots[index].version >= roster.head - 1
    ]
    leading = sorted(indexes[:fast_count], key=get_cost, reverse=True)
    for old, new in zip(leading, sorted(candidates, key=get_cost), strict=False):
        has_slow_link, busy_s = get_cost(new)
        if (has_slow_link, max(busy_s * MIN_SPEED_RATIO, busy_s + MIN_GAIN_S)) < get_cost(old):
            roster.events.append(("slow_holder_replaced", slots[old].member.name))
            slots[old], slots[new] = slots[new], slots[old]
