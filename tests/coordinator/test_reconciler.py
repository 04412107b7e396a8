from collections import Counter

import pytest

from livestage.coordinator.leader.drains import start_recovery
from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.reconciler import (
    LEARNER_START_INTERVAL_S,
    can_start_learner,
    plan_assignments,
)
from livestage.coordinator.placement.roster import Roster
from livestage.protocol.messages import Role
from tests.coordinator.rosters import (
    HEAD,
    create_holder,
    create_holders,
    create_roster,
    create_server,
    create_spares,
)


def test_start_spreads_stages_over_zones_and_permanent_servers() -> None:
    servers = [create_server(f"s{i:03d}", zone=f"z{i % 30}", is_permanent=i >= 216) for i in range(240)]
    roster = create_roster(servers, 24, 5, head=0)
    assignments = plan_assignments(roster)
    for stage in range(24):
        members = [roster.servers[name].member for name in assignments if assignments[name] == stage]
        assert len({member.zone for member in members}) == len(members) == 5
        assert sum(member.is_permanent for member in members) == 1
    assert all(server.member.role is Role.SPARE for server in servers)


def test_stage_spreads_over_hosts_also_if_they_are_too_few_for_every_stage() -> None:
    leavers = [create_holder(f"h{index}", 0, address="large:1", drain=DrainKind.OPERATOR) for index in (0, 1)]
    spares = [
        create_server(f"s{i}", address=f"{host}:{i}") for i, host in enumerate(["small"] * 2 + ["large"])
    ]
    assert plan_assignments(create_roster(leavers + spares, target=2)) == {"s0": 0, "s2": 0}


def test_small_fleet_is_divided_evenly() -> None:
    assignments = plan_assignments(create_roster(create_spares(11), 4, 5, head=0))
    assert sorted(Counter(assignments.values()).values()) == [2, 3, 3, 3]


@pytest.mark.parametrize("source_count", [1, 2])
def test_each_source_serves_one_copy(source_count: int) -> None:
    roster = create_roster(create_holders(0, source_count) + create_spares(40), target=5)
    assert len(plan_assignments(roster)) == source_count


def test_stage_with_fewest_holders_goes_first() -> None:
    roster = create_roster(create_holders(0, 2) + create_holders(1, 1) + create_spares(1), 2)
    assert plan_assignments(roster) == {"s0": 1}


@pytest.mark.parametrize(
    ("live_count", "silent_s", "expected_count"),
    [(1, 1.0, 1), (2, 12.0, 0), (2, 30.0, 1), (4, 30.0, 0), (4, 70.0, 1)],
)
def test_offline_holder_is_awaited(live_count: int, silent_s: float, expected_count: int) -> None:
    offline = create_holder("offline", 0, is_live=False, silent_s=silent_s)
    roster = create_roster(
        [*create_holders(0, live_count), offline, *create_spares(3)], target=live_count + 1
    )
    assert len(plan_assignments(roster)) == expected_count


@pytest.mark.parametrize(("drain", "expected_count"), [(DrainKind.OPERATOR, 1), (DrainKind.SIGNAL, 0)])
def test_only_an_operator_drain_is_replaced_at_once(drain: DrainKind, expected_count: int) -> None:
    roster = create_roster(
        [*create_holders(0, 2), create_holder("leaver", 0, drain=drain), *create_spares(2)]
    )
    assert len(plan_assignments(roster)) == expected_count


def test_needed_disk_is_not_reassigned() -> None:
    spares = [create_server("a", disk_stage=1)]
    assert plan_assignments(create_roster(create_holders(0, 1) + create_holders(1, 1) + spares, 2)) == {
        "a": 1
    }


def test_lost_stage_gets_only_a_returning_copy_and_a_recovery() -> None:
    lost = create_holder("lost", 1, is_live=False, silent_s=100.0)
    servers = [*create_holders(0, 1), lost, *create_spares(3), create_server("returned", disk_stage=1)]
    roster = create_roster(servers, 2)
    assert plan_assignments(roster) == {"returned": 1, "s0": 0}
    start_recovery(roster, 1)
    assert plan_assignments(roster) == {"returned": 1, "s0": 1, "s1": 1, "s2": 0}
    assert roster.stages[1].holders == []


@pytest.mark.parametrize(("donor_count", "expected"), [(2, []), (3, [1])])
def test_richer_stage_gives_a_holder_but_keeps_two(donor_count: int, expected: list[int]) -> None:
    roster = create_roster(create_holders(0, donor_count) + create_holders(1, 1), 2)
    assert list(plan_assignments(roster).values()) == expected


def test_donor_keeps_its_only_two_copies_of_the_head() -> None:
    servers = [*create_holders(0, 2), create_holder("lagging", 0, version=98), *create_holders(1, 1)]
    assert plan_assignments(create_roster(servers, 2)) == {"lagging": 1}


@pytest.mark.parametrize(
    "fields",
    [
        {"failure_count": 3},
        {"has_disk_error": True},
        {"is_refused": True},
        {"is_cooling_down": True},
        {"is_live": False},
        {"silent_s": 0.9},
        {"drain": DrainKind.OPERATOR},
    ],
)
def test_better_spare_is_chosen(fields: dict[str, object]) -> None:
    servers = [*create_holders(0, 1), create_server("a", **fields), create_server("b")]
    assert plan_assignments(create_roster(servers)) == {"b": 0}


@pytest.mark.parametrize(
    ("holder_count", "learner_age_s", "expected"),
    [(3, 0.0, False), (3, LEARNER_START_INTERVAL_S, True), (3, -60.0, True), (2, 0.0, True)],
)
def test_learners_start_one_at_a_time_while_the_stage_has_a_holder_to_spare(
    holder_count: int, learner_age_s: float, expected: bool
) -> None:
    learner = create_server("learner", Role.LEARNER, 0, migration_time=-learner_age_s)
    assert can_start_learner(create_roster([*create_holders(0, holder_count), learner]), 0) is expected


@pytest.mark.parametrize(("second_address", "expected"), [("a:2", []), ("c:2", [1])])
def test_learner_moves_only_if_its_stage_can_confirm_the_retirement(
    second_address: str, expected: list[int]
) -> None:
    servers = [
        create_holder("h0", 0, address="a:1"),
        create_holder("h1", 0, address=second_address),
        create_holder("h2", 1, address="a:3"),
        create_holder("h3", 1, address="b:3"),
        *(
            create_server(f"l{index}", Role.LEARNER, 0, address=f"b:{index}", disk_stage=0)
            for index in (1, 2)
        ),
    ]
    assignments = plan_assignments(Roster(servers, 2, 3, HEAD, has_hosts_for_quorums=True))
    assert [assignments[name] for name in ("l1", "l2") if name in assignments] == expected
