"""Promises of `init`, `cluster up`, `events` and the placement of shard holders."""

from livestage.coordinator.placement.slots import arrange_slots
from tests.coordinator.rosters import create_holders
from tests.coordinator.test_shard_layout import create_roster
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger("an exchange needs a ratio of 1.25, and the manual promises one at 15%")
def test_slow_leading_holder_is_exchanged(has_trigger):
    holders = create_holders(0, 10)
    for index, server in enumerate(holders):
        server.usual_busy_s = (0.82 if has_trigger else 0.5) if index >= 8 else 1.0
    arrange_slots(create_roster(holders), can_exchange=True)
    assert min(server.member.replica_index for server in holders[8:]) < 8
