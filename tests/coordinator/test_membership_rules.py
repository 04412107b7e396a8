from typing import Any

import pytest

from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.promotion import (
    VersionLimits,
    confirm_exits,
    demote_holders,
    promote_learners,
)
from livestage.coordinator.placement.reconciler import list_surplus
from livestage.coordinator.placement.retirement import finish_retirements, retire_leavers, retire_surplus
from livestage.coordinator.placement.roster import Roster, Server
from livestage.protocol.messages import Role
from tests.coordinator.rosters import FLOOR, HEAD, create_holder, create_holders, create_roster, create_server

LIMITS = VersionLimits(recent_version=95, demotion_version=93, blocking_version=0)


def confirm_roster(roster: Roster, servers: list[Server]) -> None:
    """Let `servers` report the roster's changes, and run the rules that wait for that."""
    for server in servers:
        server.membership_version = roster.version
    confirm_exits(roster)
    finish_retirements(roster)


def release_servers(roster: Roster, is_step_running: bool = False) -> None:
    retire_leavers(roster, is_step_running)
    confirm_roster(roster, list(roster.servers.values()))


def trim_surplus(roster: Roster) -> None:
    retire_surplus(roster, list(list_surplus(roster)))


def create_learner(stage: int = 0, **fields: Any) -> Server:
    defaults = {"version": HEAD, "base_version": 94, "is_verified": True}
    return create_server(f"learner{stage}", Role.LEARNER, stage, **(defaults | fields))


@pytest.mark.parametrize(
    ("learner_fields", "retention_floor", "expected"),
    [
        ({}, FLOOR, Role.HOLDER),
        ({"is_verified": False}, FLOOR, Role.LEARNER),
        ({"is_live": False}, FLOOR, Role.LEARNER),
        ({"version": 94}, FLOOR, Role.LEARNER),
        ({"version": 99}, FLOOR, Role.HOLDER),
        ({"version": 96}, 96, Role.HOLDER),
        ({"version": 96}, 97, Role.LEARNER),
        ({"base_version": 99}, 98, Role.LEARNER),
        ({"base_version": 99}, 99, Role.HOLDER),
        ({"version": 99, "base_version": HEAD}, 99, Role.LEARNER),
        ({"version": 99, "base_version": HEAD}, HEAD, Role.LEARNER),
    ],
)
def test_promotion_rules(learner_fields: dict[str, Any], retention_floor: int, expected: Role) -> None:
    learner = create_learner(**learner_fields)
    promote_learners(create_roster([*create_holders(0, 2), learner], retention_floor=retention_floor), LIMITS)
    assert learner.member.role is expected


@pytest.mark.parametrize(("version", "expected"), [(HEAD - 1, Role.LEARNER), (HEAD, Role.HOLDER)])
def test_lost_stage_needs_the_head(version: int, expected: Role) -> None:
    learner = create_learner(version=version)
    promote_learners(create_roster([learner]), LIMITS)
    assert learner.member.role is expected


@pytest.mark.parametrize(("learner_version", "expected"), [(HEAD, Role.LEARNER), (HEAD - 1, Role.HOLDER)])
def test_dead_holders_of_lost_stages_stop_blocking_learners_that_have_the_head(
    learner_version: int, expected: Role
) -> None:
    learners = [
        create_learner(stage, version=learner_version, base_version=learner_version) for stage in (0, 1)
    ]
    dead = [create_holder(f"dead{stage}", stage, is_live=False, version=FLOOR) for stage in (0, 1)]
    roster = create_roster(learners + dead, 2)
    demote_holders(roster, VersionLimits(95, 93, blocking_version=97))
    confirm_roster(roster, learners)
    assert [(server.member.role, server.member.has_unconfirmed_exit) for server in dead] == [
        (expected, False)
    ] * 2


def test_exit_is_confirmed_only_by_a_report_that_follows_it() -> None:
    holders = create_holders(0, 3)
    roster = create_roster(holders)
    roster.demote_holder(holders[0], None)
    confirm_roster(roster, [])
    assert holders[0].member.has_unconfirmed_exit
    confirm_roster(roster, holders[1:2])
    assert not holders[0].member.has_unconfirmed_exit


@pytest.mark.parametrize(
    ("other_count", "fields", "expected"),
    [
        (0, {"is_live": False, "silent_s": 99.0}, Role.HOLDER),
        (1, {"is_live": False, "silent_s": 2.0}, Role.HOLDER),
        (1, {"is_live": False, "silent_s": 4.0}, Role.LEARNER),
        (1, {"version": 92}, Role.HOLDER),
        (2, {"version": 92}, Role.LEARNER),
        (2, {"version": 93}, Role.HOLDER),
    ],
)
def test_demotion_rules(other_count: int, fields: dict[str, Any], expected: Role) -> None:
    holder = create_holder("holder", 0, **fields)
    demote_holders(create_roster([*create_holders(0, other_count), holder]), LIMITS)
    assert holder.member.role is expected


@pytest.mark.parametrize(
    ("versions", "expected"),
    [
        ((100,), Role.HOLDER),
        ((100, 99), Role.HOLDER),
        ((100, 100), Role.RELEASED),
        ((99, 99, 100), Role.HOLDER),
        ((99, 100, 100), Role.RELEASED),
    ],
)
def test_release_rules(versions: tuple[int, ...], expected: Role) -> None:
    leavers = [create_holder(f"leaver{index}", 0, drain=DrainKind.OPERATOR) for index in range(2)]
    others = [create_holder(f"h{index}", 0, version=version) for index, version in enumerate(versions)]
    release_servers(create_roster(leavers + others))
    assert [leaver.member.role for leaver in leavers] == [expected] * 2


@pytest.mark.parametrize(("deadline", "expected"), [(30.0, Role.HOLDER), (4.0, Role.RELEASED)])
def test_leaver_stays_as_third_holder_while_its_deadline_allows(deadline: float, expected: Role) -> None:
    leaver = create_holder("leaver", 0, drain=DrainKind.OPERATOR, drain_deadline=deadline)
    release_servers(create_roster([*create_holders(0, 2), leaver, create_learner()], target=5))
    assert leaver.member.role is expected


@pytest.mark.parametrize(("report_count", "expected"), [(0, Role.SPARE), (1, Role.SPARE), (2, Role.RELEASED)])
def test_release_needs_two_reports_that_follow_the_retirement(report_count: int, expected: Role) -> None:
    leaver, others = create_holder("leaver", 0, drain=DrainKind.OPERATOR), create_holders(0, 3)
    roster = create_roster([leaver, *others])
    retire_leavers(roster)
    confirm_roster(roster, others[:report_count])
    assert leaver.member.role is expected


@pytest.mark.parametrize(
    ("leaver_fields", "is_successor_late", "expected"),
    [
        ({}, False, Role.HOLDER),
        ({}, True, Role.HOLDER),
        ({"drain_deadline": 1.0}, False, Role.HOLDER),
        ({"drain_deadline": 4.0}, True, Role.RELEASED),
        ({"drain_deadline": 0.2}, False, Role.RELEASED),
        ({"drain": DrainKind.QUARANTINE}, False, Role.RELEASED),
        ({"is_live": False}, False, Role.RELEASED),
    ],
)
def test_leaver_waits_for_the_end_of_a_step_if_it_can(
    leaver_fields: dict[str, Any], is_successor_late: bool, expected: Role
) -> None:
    leaver = create_holder("leaver", 0, **{"drain": DrainKind.OPERATOR, **leaver_fields})
    roster = create_roster(
        [leaver, *create_holders(0, 1), create_holder("successor", 0, is_late=is_successor_late)]
    )
    release_servers(roster, is_step_running=True)
    assert leaver.member.role is expected
    release_servers(roster, is_step_running=False)
    assert leaver.member.role is Role.RELEASED


@pytest.mark.parametrize(
    ("copy_sources", "deadline", "expected"),
    [
        (("leaver",), 30.0, Role.HOLDER),
        (("leaver",), 4.0, Role.RELEASED),
        (("leaver", "h0-0"), 30.0, Role.RELEASED),
    ],
)
def test_leaver_stays_as_the_last_source_of_a_copy(
    copy_sources: tuple[str, ...], deadline: float, expected: Role
) -> None:
    leaver = create_holder("leaver", 0, drain=DrainKind.OPERATOR, drain_deadline=deadline)
    release_servers(create_roster([*create_holders(0, 3), leaver, create_learner(copy_sources=copy_sources)]))
    assert leaver.member.role is expected


@pytest.mark.parametrize(("leaver_index", "expected"), [(0, [2, 1, 3]), (1, [0, 2, 3]), (2, [0, 1, 3])])
def test_release_leaves_the_other_leading_holders_in_their_replicas(
    leaver_index: int, expected: list[int]
) -> None:
    holders = create_holders(0, 4)
    roster = create_roster(holders)
    roster.update_member(holders[leaver_index], None, drain=DrainKind.OPERATOR)
    release_servers(roster)
    ordered = sorted(roster.stages[0].holders, key=lambda server: server.member.replica_index)
    assert [holders.index(server) for server in ordered] == expected


def test_surplus_is_trimmed_except_during_a_halt() -> None:
    servers = [*create_holders(0, 4), create_learner()]
    trim_surplus(create_roster(servers, 2))
    assert all(server.member.stage == 0 for server in servers)
    trim_surplus(create_roster(servers))
    assert [server.member.role for server in servers] == [Role.HOLDER] * 3 + [Role.SPARE] * 2


def test_faster_link_takes_the_lower_replica_index() -> None:
    unmeasured = create_holder("unmeasured", 0, replica_index=1)
    slow, fast = create_holder("slow", 0, link_mbps=1000.0), create_learner(link_mbps=10_000.0)
    promote_learners(create_roster([slow, unmeasured, fast]), LIMITS)
    assert [server.member.replica_index for server in (fast, unmeasured, slow)] == [0, 1, 2]
