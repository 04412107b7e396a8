from typing import Any

import pytest

from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.promotion import VersionLimits, demote_holders, promote_learners
from livestage.coordinator.placement.retirement import release_servers, trim_surplus
from livestage.coordinator.placement.roster import Server
from livestage.protocol.messages import Role
from tests.coordinator.rosters import HEAD, create_holder, create_holders, create_roster, create_server

LIMITS = VersionLimits(retention_floor=92, promotion_version=95, demotion_version=93, blocking_version=97)


def create_learner(stage: int = 0, **fields: Any) -> Server:
    defaults = {"version": HEAD, "base_version": 94, "is_verified": True}
    return create_server(f"learner{stage}", Role.LEARNER, stage, **(defaults | fields))


@pytest.mark.parametrize(
    ("learner_fields", "neighbor_fields", "expected"),
    [
        ({}, {}, Role.HOLDER),
        ({"is_verified": False}, {}, Role.LEARNER),
        ({"is_live": False}, {}, Role.LEARNER),
        ({"version": 94}, {}, Role.LEARNER),
        ({"version": 99}, {}, Role.HOLDER),
        ({"version": 99, "is_copying": True}, {}, Role.LEARNER),
        ({"is_copying": True}, {}, Role.HOLDER),
        ({"version": 99, "base_version": HEAD}, {}, Role.LEARNER),
        ({"version": 96}, {"promotion_base": 97}, Role.LEARNER),
        ({"base_version": 99}, {"version": 98}, Role.LEARNER),
    ],
)
def test_promotion_rules(
    learner_fields: dict[str, Any], neighbor_fields: dict[str, Any], expected: Role
) -> None:
    learner = create_learner(**learner_fields)
    neighbors = [*create_holders(1, 2), create_holder("neighbor", 1, **neighbor_fields)]
    promote_learners(create_roster([*create_holders(0, 2), learner, *neighbors], 2), LIMITS)
    assert learner.member.role is expected


def test_learner_below_the_retention_floor_is_not_promoted() -> None:
    learner = create_learner(version=96)
    promote_learners(create_roster([*create_holders(0, 2), learner]), VersionLimits(97, 95, 93, 97))
    assert learner.member.role is Role.LEARNER


@pytest.mark.parametrize(("version", "expected"), [(HEAD - 1, Role.LEARNER), (HEAD, Role.HOLDER)])
def test_lost_stage_needs_the_head(version: int, expected: Role) -> None:
    learner = create_learner(version=version)
    promote_learners(create_roster([learner]), LIMITS)
    assert learner.member.role is expected


def test_dead_holders_of_adjacent_stages_do_not_block_each_other() -> None:
    learners = [create_learner(stage, base_version=HEAD) for stage in (0, 1)]
    dead = [create_holder(f"dead{stage}", stage, is_live=False, version=92) for stage in (0, 1)]
    promote_learners(create_roster(learners + dead, 2), LIMITS)
    assert [server.member.role for server in learners + dead] == [Role.HOLDER] * 2 + [Role.LEARNER] * 2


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


@pytest.mark.parametrize(("deadline_unix_s", "expected"), [(30.0, Role.HOLDER), (4.0, Role.RELEASED)])
def test_leaver_stays_as_third_holder_while_its_deadline_allows(
    deadline_unix_s: float, expected: Role
) -> None:
    leaver = create_holder("leaver", 0, drain=DrainKind.OPERATOR, drain_deadline_unix_s=deadline_unix_s)
    release_servers(create_roster([*create_holders(0, 2), leaver, create_learner()], target=5))
    assert leaver.member.role is expected


@pytest.mark.parametrize(
    ("holder_count", "restart_head", "expected"),
    [
        (0, HEAD - 2, Role.HOLDER),
        (1, HEAD, Role.HOLDER),
        (1, HEAD - 1, Role.HOLDER),
        (1, HEAD - 2, Role.RELEASED),
    ],
)
def test_leaver_stays_while_a_restarted_neighbor_may_need_its_outputs(
    holder_count: int, restart_head: int, expected: Role
) -> None:
    leaver = create_holder("leaver", 0, drain=DrainKind.QUARANTINE)
    neighbors = [*create_holders(1, holder_count), create_learner(1, version=96, restart_head=restart_head)]
    release_servers(create_roster([*create_holders(0, 3), leaver, *neighbors], 2))
    assert leaver.member.role is expected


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
