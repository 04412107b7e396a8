"""Gives a stage's fastest holders its first slots (see `shard_layout.py`). See journal/slow-servers.md.

Each step's assignment applies the rule to the stored replica indexes. The result is stored from time to time,
so that a new leader derives the same assignment.
"""

import math
from collections.abc import Callable, Mapping, Sequence

from livestage.coordinator.placement.roster import Roster
from livestage.coordinator.placement.shard_layout import fill_slots
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS

MIN_SPEED_RATIO = 1.15
MIN_GAIN_S = 0.01


def is_faster(time_s: float, other_s: float, min_gain_s: float = MIN_GAIN_S) -> bool:
    """Return whether the difference exceeds the noise of the estimates."""
    return max(time_s * MIN_SPEED_RATIO, time_s + min_gain_s) < other_s


def rank_slots(slots: Sequence[str], times_s: Mapping[str, float], fast_counts: Sequence[int]) -> list[str]:
    """Exchange holders until the first `count` slots have the fastest, for each of `fast_counts` in turn.

    A holder without a time keeps its slot.
    """
    names = list(slots)
    for count in fast_counts:
        indexes = sorted(
            (i for i, name in enumerate(names) if name in times_s), key=lambda i: times_s[names[i]]
        )
        leading = (index for index in reversed(indexes) if index < count)
        for old, new in zip(leading, (index for index in indexes if index >= count), strict=False):
            if is_faster(times_s[names[new]], times_s[names[old]]):
                names[old], names[new] = names[new], names[old]
    return names


def find_slow_holders(
    names: Sequence[str], leading_count: int, estimate_times_s: Callable[[float], Mapping[str, float]]
) -> list[str]:
    """Return those of the leading holders `names` without which a step ends earlier.

    The others then compute several shards. `estimate_times_s` has their times for a number of shards.
    """
    times_s = estimate_times_s(1)
    if not times_s.keys() >= set(names):
        return []
    ranked = sorted(names, key=times_s.__getitem__)

    def estimate_stage_s(holder_count: int) -> float:
        """Holders take turns with a few further shards, which then delay every second step."""
        return estimate_times_s(math.ceil(2 * leading_count / holder_count) / 2)[ranked[holder_count - 1]]

    count = len(names)
    for lower_count in range(count - 1, QUORUM_SIZE - 1, -1):
        if is_faster(estimate_stage_s(lower_count), estimate_stage_s(count), TIMEOUTS.tick_s):
            count = lower_count
    return ranked[count:]


def arrange_slots(roster: Roster, can_exchange: bool) -> None:
    """Close the gaps that other holders have left. With `can_exchange`, faster holders take leading slots."""
    for stage in roster.stages:
        holders = sorted(stage.holders, key=lambda s: (s.member.replica_index, s.member.name))
        indexes = {s.member.name: s.member.replica_index for s in holders if not s.is_departing}
        names = fill_slots(indexes, roster.leading_count, roster.shard_count)
        if can_exchange:
            times_s = {
                s.member.name: s.usual_busy_s
                for s in holders
                if s.usual_busy_s
                and (
                    s.member.name in names[: roster.leading_count]
                    or (s.is_staying and s.version >= roster.head - 1)
                )
            }
            old_leading = names[: roster.leading_count]
            names = rank_slots(names, times_s, (roster.leading_count, roster.shard_count))
            roster.events += (
                ("slow_holder_replaced", n) for n in old_leading if n not in names[: roster.leading_count]
            )
        slots = [roster.servers[name] for name in names] + [
            server for server in holders if server.is_departing
        ]
        for index, server in enumerate(slots):
            if server.member.replica_index != index:
                roster.update_member(server, None, replica_index=index)
