import itertools
import math
import random

import pytest

from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.reconciler import plan_assignments
from livestage.coordinator.placement.retirement import retire_leavers
from livestage.coordinator.placement.roster import Roster, Server
from livestage.coordinator.placement.shard_layout import (
    create_assignment,
    fill_slots,
    repair_assignment,
    retain_holders,
)
from livestage.coordinator.placement.slots import arrange_slots
from livestage.protocol.messages import Role
from livestage.protocol.shards import StageAssignment
from tests.coordinator.rosters import HEAD, create_holders, create_server

NAMES = [f"w{index}" for index in range(20)]


def create_roster(servers: list[Server], stage_count: int = 1) -> Roster:
    return Roster(servers, stage_count, 10, HEAD, shard_count=4, leading_count=8, step_time_s=2.0)


def assert_complete(assignment: StageAssignment, holders: list[str], count: int) -> None:
    for sources, checkers, reducers in zip(
        assignment.sources, assignment.checkers, assignment.reducers, strict=True
    ):
        assert set(sources) & set(holders)
        for names in (sources + checkers, reducers):
            assert len(names) == len(set(names)) and len(set(names) & set(holders)) >= min(
                count, len(holders)
            )


@pytest.mark.parametrize("count", [1, 2])
def test_assignment_is_complete_and_even(count: int) -> None:
    for shard_count, holder_count, step in itertools.product(range(2, 7), range(1, 20), range(2)):
        holders = NAMES[:holder_count]
        assignment = create_assignment(holders, [], shard_count, count, step)
        assert_complete(assignment, holders, count)
        expected = math.ceil(shard_count * min(count, holder_count) / holder_count)
        assert max(len(assignment.list_shards(name)) for name in holders) == expected


def test_replicas_take_turns_in_checking_a_shard() -> None:
    checkers = [create_assignment(NAMES[:7], [], 4, 2, step).checkers[3][0] for step in range(2)]
    assert checkers[0] in NAMES[:4] and checkers[1] in NAMES[4:]


def test_repairs_are_complete_and_leave_leading_holders_their_shards() -> None:
    generator = random.Random(0)
    for _ in range(300):
        shard_count, count = generator.randint(2, 5), generator.randint(1, 2)
        holders = NAMES[: generator.randint(2, 16)]
        assignment = planned = create_assignment(holders, [], shard_count, count, 0)
        while len(holders) > 1:
            holders.remove(generator.choice(holders))
            assignment = repair_assignment(assignment, holders, [count] * shard_count)
            assert_complete(assignment, holders, count)
            assert repair_assignment(assignment, holders, [count] * shard_count) == assignment
            for old, new in zip(planned.sources, assignment.sources, strict=True):
                assert new[: min(count, len(old))] == old[:count]


def test_third_source_of_another_shard_takes_over_at_once() -> None:
    holders = [name for name in NAMES[:10] if name != "w3"]
    assignment = repair_assignment(create_assignment(NAMES[:10], [], 4, 2, 0), holders, [2] * 4)
    assert assignment.list_shards("w8") == [3] and "w8" in assignment.reducers[3]


def test_other_holders_keep_their_slots_and_positions() -> None:
    indexes = {name: index for index, name in enumerate(NAMES[:6]) if name != "w0"}
    assert fill_slots(indexes, 4, 2) == ["w2", "w1", "w4", "w3", "w5"]
    assert retain_holders(create_assignment(NAMES[:6], [], 2, 2, 0), indexes).sources[0] == ("w4", "w2")


def test_only_a_slow_server_loses_its_leading_slot() -> None:
    holders = create_holders(0, 10)
    roster = create_roster(holders)
    for index, server in enumerate(holders):
        server.usual_busy_s = 1.5 if index == 2 else 1.0 + index / 100
    arrange_slots(roster, can_exchange=True)
    moved = [index for index, server in enumerate(holders) if server.member.replica_index != index]
    assert (moved[:1], len(moved)) == ([2], 2)


@pytest.mark.parametrize(
    ("time_left_s", "has_shard", "is_departing", "is_retiring"),
    [
        (60.0, False, False, False),
        (4.0, True, True, False),
        (4.0, False, False, True),
        (0.2, True, True, True),
    ],
)
def test_leaver_waits_for_its_replacement_and_then_for_its_last_step(
    time_left_s: float, has_shard: bool, is_departing: bool, is_retiring: bool
) -> None:
    leaver, *others = create_holders(0, 8)
    roster = create_roster([leaver, *others, create_server("learner", Role.LEARNER, 0)])
    roster.update_member(leaver, None, drain=DrainKind.OPERATOR, drain_deadline=time_left_s)
    leaver.has_shard = has_shard
    retire_leavers(roster)
    assert (leaver.is_departing, leaver.member.is_retiring) == (is_departing, is_retiring)


@pytest.mark.parametrize("seed", range(10))
def test_one_plan_leaves_every_stage_eight_holders_after_a_reclaim_of_forty(seed: int) -> None:
    servers = [server for stage in range(24) for server in create_holders(stage, 10)]
    roster = create_roster(servers, 24)
    for server in random.Random(seed).sample(servers, 40):
        roster.update_member(server, None, drain=DrainKind.OPERATOR)
    moves = plan_assignments(roster)
    stages = [moves.get(server.member.name, server.member.stage) for server in servers if server.is_staying]
    assert {stages.count(stage) for stage in range(24)} == {8, 9}


@pytest.mark.parametrize(("busy_s", "is_exchanged"), [(0.85, True), (0.9, False)])
def test_leading_holder_is_exchanged_with_one_that_is_15_percent_faster(busy_s, is_exchanged):
    holders = create_holders(0, 10)
    for index, server in enumerate(holders):
        server.usual_busy_s = busy_s if index >= 8 else 1.0
    arrange_slots(create_roster(holders), can_exchange=True)
    assert (min(server.member.replica_index for server in holders[8:]) < 8) == is_exchanged
