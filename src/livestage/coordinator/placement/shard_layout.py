"""Pure functions that divide one stage's shards and sums among its holders. See journal/shard-placement.md.

With K shards, *slot* i is position i // K among the sources of shard i % K. Commits wait for the first
`computations_per_shard` x K slots, the *leading* ones.
"""

import itertools
from collections.abc import Collection, Mapping, Sequence

from livestage.protocol.quorum import SEPARATE_HOSTS, Hosts, get_servers
from livestage.protocol.shards import StageAssignment, WorkerGroups


def fill_slots(replica_indexes: Mapping[str, int], leading_count: int, shard_count: int) -> list[str]:
    """Return the holders in slot order. A replica index is the slot where possible, so that few holders move.

    `replica_indexes` is in ascending order. Slots are filled without gaps, so that stages with equally many
    holders lack, or have further, sources of the same shards. A gap in the first replica is filled from
    the second, which is faster than the further sources.
    """
    slots: list[str | None] = [None] * min(leading_count, len(replica_indexes))
    others = []
    for name, index in replica_indexes.items():
        if index < len(slots) and slots[index] is None:
            slots[index] = name
        else:
            others.append(name)
    for index in range(len(slots) - shard_count):
        if slots[index] is None:
            slots[index], slots[index + shard_count] = slots[index + shard_count], None
    leading = [name or others.pop(0) for name in slots]
    return leading + others


def create_assignment(
    slots: Sequence[str],
    trailing_holders: Sequence[str],
    shard_count: int,
    computation_count: int,
    step: int,
    hosts: Hosts = SEPARATE_HOSTS,
) -> StageAssignment:
    """Each of `trailing_holders` checks a shard for which nobody waits, so its speed is still measured."""
    if computation_count > 1:
        slots = _separate_servers(slots, shard_count, hosts)
    holder_count, leading_count = len(slots), min(computation_count, len(slots)) * shard_count
    sources = [list(slots[shard::shard_count]) for shard in range(shard_count)]
    checkers: list[list[str]] = [[] for _ in range(shard_count)]
    for slot in range(holder_count, leading_count):
        if holder_count > shard_count:
            # A second shard delays its holder's replica. If the replicas take turns, two such delays overlap.
            offset = -leading_count * (step % 2)
        else:
            offset = slot // shard_count if shard_count % holder_count == 0 else 0  # Not the shard's source.
        groups = sources if slot < shard_count else checkers
        groups[slot % shard_count].append(slots[(slot + offset) % holder_count])
    reducers = [(first + second)[:computation_count] for first, second in zip(sources, checkers, strict=True)]
    for index, name in enumerate(trailing_holders):
        checkers[-1 - index % shard_count].append(name)
    assignment = _freeze_assignment(sources, checkers, reducers)
    return _complete_assignment(assignment, slots, [computation_count] * shard_count, hosts)


def _separate_servers(slots: Sequence[str], shard_count: int, hosts: Hosts) -> list[str]:
    """Exchange holders behind the first replica, so that a shard's first two sources are on two servers."""
    names = list(slots)

    def is_separate(name: str, slot: int) -> bool:
        return slot >= 2 * shard_count or len(get_servers((name, names[slot - shard_count]), hosts)) > 1

    for slot, other in itertools.permutations(range(shard_count, len(names)), 2):
        if (
            not is_separate(names[slot], slot)
            and is_separate(names[other], slot)
            and is_separate(names[slot], other)
        ):
            names[slot], names[other] = names[other], names[slot]
    return names


def _freeze_assignment(*fields: list[list[str]]) -> StageAssignment:
    return StageAssignment(*(tuple(map(tuple, groups)) for groups in fields))


def _complete_assignment(
    assignment: StageAssignment, holders: Sequence[str], required_counts: Sequence[int], hosts: Hosts
) -> StageAssignment:
    """Add work until `required_counts[j]` of `holders` compute shard j and the sums of reducer group j.

    They are on as many servers, as far as `holders` allow.
    """
    sources, checkers, reducers = (
        [list(names) for names in groups]
        for groups in (assignment.sources, assignment.checkers, assignment.reducers)
    )
    available = set(holders)

    def get_load(name: str) -> tuple[int, int]:
        return sum(name in names for names in sources + checkers), sum(name in names for names in reducers)

    def list_additions(group: Collection[str], candidates: Sequence[str], count: int) -> list[str]:
        """Return the `candidates` that add a server, or else a holder, of which `group` has too few."""
        members = available.intersection(group)
        servers = get_servers(members, hosts)
        if len(servers) >= count:
            return []
        remote = [name for name in candidates if not get_servers([name], hosts) <= servers]
        return remote or [name for name in candidates if name not in members and len(members) < count]

    for shard_sources, shard_checkers in zip(sources, checkers, strict=True):
        if holders and available.isdisjoint(shard_sources):
            name = next((name for name in shard_checkers if name in available), None) or min(
                holders, key=get_load
            )
            shard_checkers[:] = [other for other in shard_checkers if other != name]
            shard_sources.append(name)
    for shard, required_count in enumerate(required_counts):
        while additions := list_additions(sources[shard] + checkers[shard], holders, required_count):
            checkers[shard].append(min(additions, key=get_load))
        candidates = [name for name in sources[shard] + checkers[shard] if name in available]
        while additions := list_additions(reducers[shard], candidates, required_count):
            reducers[shard].append(additions[0])
    return _freeze_assignment(sources, checkers, reducers)


def repair_assignment(
    assignment: StageAssignment,
    holders: Sequence[str],
    required_counts: Sequence[int],
    hosts: Hosts = SEPARATE_HOSTS,
) -> StageAssignment:
    """Like `_complete_assignment`, but a source that its shard does not need starts its new shard at once."""
    repaired = _complete_assignment(assignment, holders, required_counts, hosts)
    sources = list(repaired.sources)
    for shard, names in enumerate(assignment.sources):
        for name in reversed(names[required_counts[shard] :]):
            has_new_shard = len(repaired.list_shards(name)) > len(assignment.list_shards(name))
            is_surplus = sum(other in holders for other in sources[shard]) > required_counts[shard]
            if has_new_shard and is_surplus and name not in repaired.reducers[shard]:
                sources[shard] = tuple(other for other in sources[shard] if other != name)
    return StageAssignment(tuple(sources), repaired.checkers, repaired.reducers)


def promote_checkers(assignment: StageAssignment) -> StageAssignment:
    """Make all checkers sources, so that every holder computes its shards in ascending order.

    Otherwise a step can deadlock if a shard's only source is unreachable, since its checker starts it last.
    """
    sources = tuple(assignment.list_shard_holders())
    return StageAssignment(sources, ((),) * len(sources), assignment.reducers)


def retain_holders(assignment: StageAssignment, holders: Collection[str]) -> StageAssignment:
    """Remove all others. A group's last holder takes a free position, so that the others keep theirs."""

    def filter_groups(groups: WorkerGroups) -> WorkerGroups:
        filtered = []
        for names in groups:
            count = sum(name in holders for name in names)
            moved = [name for name in names[count:] if name in holders]
            filtered.append(tuple(name if name in holders else moved.pop() for name in names[:count]))
        return tuple(filtered)

    return StageAssignment(
        *map(filter_groups, (assignment.sources, assignment.checkers, assignment.reducers))
    )
