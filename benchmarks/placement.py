"""Times placement for 1,000 servers and 96 stages. The target is 0.2 s."""

import random
import time
from collections.abc import Callable

from livestage.coordinator.members import DrainKind, Member
from livestage.coordinator.placement.reconciler import plan_assignments
from livestage.coordinator.placement.roster import Roster, Server
from livestage.protocol.messages import Role

SERVER_COUNT = 1000
STAGE_COUNT = 96
HOLDERS_PER_STAGE = 5
RECLAIMED_COUNT = 160
REPEAT_COUNT = 7
HEAD = 100


def create_empty_fleet(zone_count: int) -> Roster:
    members = (Member(name=f"server-{index}", zone=str(index % zone_count)) for index in range(SERVER_COUNT))
    return Roster(map(Server, members), STAGE_COUNT, HOLDERS_PER_STAGE, 0)


def create_reclaimed_fleet(zone_count: int, has_spares: bool) -> Roster:
    roster = create_empty_fleet(zone_count)
    assignments = plan_assignments(roster)
    roster.head = HEAD
    for name, server in list(roster.servers.items()):
        if name in assignments:
            roster.update_member(server, None, role=Role.HOLDER, stage=assignments[name])
            server.version = HEAD
        elif not has_spares:
            roster.remove_server(server)
    for name in random.Random(1).sample(sorted(assignments), RECLAIMED_COUNT):
        roster.update_member(roster.servers[name], None, drain=DrainKind.OPERATOR)
    return roster


def main() -> None:
    cases: dict[str, Callable[[int], Roster]] = {
        "start": create_empty_fleet,
        "reclaim": lambda zone_count: create_reclaimed_fleet(zone_count, has_spares=True),
        "reclaim without spares": lambda zone_count: create_reclaimed_fleet(zone_count, has_spares=False),
    }
    for label, create_roster in cases.items():
        for zone_count in (1, 125):
            roster, times_s = create_roster(zone_count), []
            for _ in range(REPEAT_COUNT):
                start_s = time.perf_counter()
                assignments = plan_assignments(roster)
                times_s.append(time.perf_counter() - start_s)
            print(
                f"{label}, {zone_count} zones: {len(assignments)} assignments in "
                f"{min(times_s) * 1e3:.1f} to {max(times_s) * 1e3:.1f} ms"
            )


if __name__ == "__main__":
    main()
