"""When a leaver is released relative to the running step, and which holder gets its pipeline replica."""

from types import SimpleNamespace

import pytest

from livestage.coordinator.leader.release_timing import MAX_DEFERRAL_S, STEP_BOUNDARY_S, ReleaseTiming
from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.retirement import release_servers
from livestage.protocol.messages import Role
from tests.coordinator.rosters import HEAD, create_holder, create_holders, create_roster


class Handoff:
    """A drain that starts at time 0, when only one other holder is at the head."""

    def __init__(self, **leaver_fields) -> None:
        self._time_s = 0.0
        self._timing = ReleaseTiming(SimpleNamespace(get_time=lambda: self._time_s))
        self._leaver = create_holder("leaver", 0, **{"drain": DrainKind.OPERATOR, **leaver_fields})
        successor = create_holder("successor", 0, version=HEAD - 1)
        self._roster = create_roster([self._leaver, *create_holders(0, 1), successor])
        assert self.run_pass(0.0, None) is Role.HOLDER
        successor.version = HEAD

    def run_pass(self, time_s: float, step_start_s: float | None) -> Role:
        self._time_s, self._timing.step_start_s = time_s, step_start_s
        self._timing.release_servers(self._roster)
        return self._leaver.member.role


@pytest.mark.parametrize("step_start_s", [None, 31.0 - STEP_BOUNDARY_S / 2])
def test_replaced_holder_is_released_between_steps(step_start_s: float | None) -> None:
    handoff = Handoff()
    assert handoff.run_pass(30.0, 29.6) is Role.HOLDER
    assert handoff.run_pass(31.0, step_start_s) is Role.RELEASED


@pytest.mark.parametrize(("waited_s", "deferral_s"), [(2.0, 2.0), (60.0, MAX_DEFERRAL_S)])
def test_deferral_ends_although_the_step_does_not_commit(waited_s: float, deferral_s: float) -> None:
    handoff = Handoff()
    assert handoff.run_pass(waited_s, 0.0) is Role.HOLDER
    assert handoff.run_pass(waited_s + deferral_s - 0.1, 0.0) is Role.HOLDER
    assert handoff.run_pass(waited_s + deferral_s, 0.0) is Role.RELEASED


@pytest.mark.parametrize(
    "leaver_fields", [{"drain_deadline_unix_s": 4.0}, {"drain": DrainKind.QUARANTINE}, {"is_live": False}]
)
def test_leaver_that_cannot_stay_is_released_during_a_step(leaver_fields: dict) -> None:
    assert Handoff(**leaver_fields).run_pass(30.0, 29.6) is Role.RELEASED


def test_drain_that_waited_for_nothing_is_released_during_a_step() -> None:
    assert Handoff().run_pass(0.0, -0.4) is Role.RELEASED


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
