"""The operator's changes to the membership, and the forecast of a drain."""

import math
from collections.abc import Mapping, Sequence

from livestage.coordinator.leader.deadlines import MAX_PLANNED_DELAY_S, compute_handoff_time
from livestage.coordinator.leader.migrations import Migrations
from livestage.coordinator.members import DrainKind, Member
from livestage.coordinator.placement.reconciler import plan_assignments
from livestage.coordinator.placement.roster import Roster, Server, StageServers, count_hosts
from livestage.protocol.catch_up import ASSUMED_LINK_BYTES_PER_S
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import NO_VERSION, Role
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.status import DrainStatus
from livestage.protocol.timeouts import TIMEOUTS

CATCH_UP_FACTOR = 1.5
"""The time to promotion over the wire time of the state, for a learner that has no estimate yet."""


def start_drain(roster: Roster, server: Server, kind: DrainKind, timeout_s: float | None) -> None:
    """Start a drain, or shorten a running one. A command replaces a deadline that has passed."""
    if is_command := kind is not DrainKind.SIGNAL:
        _clear_passed_deadline(roster, server)
    member = server.member
    drain = max(kind, member.drain or kind, key=list(DrainKind).index)
    if member.role is Role.RELEASED:
        if is_command:  # The worker may have restarted without having registered.
            roster.update_member(server, None, drain=drain, migration_time=roster.unix_time)
        return
    if drain is not member.drain:
        roster.update_member(server, "drain_started", drain=drain)
    if timeout_s is None:
        return
    deadline = roster.unix_time + timeout_s
    if _is_earlier(deadline, member.drain_deadline):
        roster.update_member(server, None, drain_deadline=deadline)
        if kind is DrainKind.SIGNAL and not member.has_signal_deadline:
            roster.update_member(
                server, None, has_signal_deadline=True, operator_deadline=member.drain_deadline
            )
    is_hidden_by_signal = is_command and member.has_signal_deadline
    if is_hidden_by_signal and _is_earlier(deadline, member.operator_deadline):
        roster.update_member(server, None, operator_deadline=deadline)


def _clear_passed_deadline(roster: Roster, server: Server) -> None:
    """A restart after the deadline ends a drain, so an earlier command's must not apply to a new one."""
    field = "operator_deadline" if server.member.has_signal_deadline else "drain_deadline"
    if (deadline := getattr(server.member, field)) is not None and deadline < roster.unix_time:
        roster.update_member(server, None, **{field: None})


def _is_earlier(deadline: float, old_deadline: float | None) -> bool:
    return old_deadline is None or deadline < old_deadline - TIMEOUTS.silence_s


def clear_signal_deadline(roster: Roster, server: Server) -> None:
    if server.member.has_signal_deadline:
        deadline = server.member.operator_deadline
        roster.update_member(
            server, None, drain_deadline=deadline, has_signal_deadline=False, operator_deadline=None
        )


def cancel_drain(roster: Roster, server: Server) -> None:
    clear_signal_deadline(roster, server)
    if server.member.drain is not None:
        roster.update_member(server, "drain_cancelled", drain=None, drain_deadline=None)
    if server.member.role is Role.RELEASED:
        roster.make_spare(server, "worker_uncordoned")


def start_recovery(roster: Roster, stage_index: int) -> None:
    """Make room for seeded learners in a stage of which no live holder has the head."""
    stage = roster.stages[stage_index]
    if all(holder.version < roster.head for holder in stage.get_live_holders()):
        for holder in list(stage.holders):
            roster.demote_holder(holder, "holder_demoted_for_recovery")
        for server in stage.learners + stage.former_members:
            if server.member.has_unconfirmed_exit:
                roster.update_member(server, None, exit_head=NO_VERSION)
        roster.recovering_stages.add(stage_index)


def find_link_rate(roster: Roster) -> tuple[float, bool]:
    """Return the lowest rate of a copy in Mbps, and whether it was measured."""
    members = (server.member for server in roster.servers.values())
    measured_mbps = [member.link_mbps for member in members if member.link_mbps and member.is_link_measured]
    return min(measured_mbps, default=ASSUMED_LINK_BYTES_PER_S * 8e-6), bool(measured_mbps)


def estimate_copy_time(state_bytes: int, link_mbps: float) -> float:
    return CATCH_UP_FACTOR * state_bytes * 8e-6 / link_mbps


def _list_ready_holders(stage: StageServers) -> list[Server]:
    return [holder for holder in stage.get_staying_holders() if holder.is_ready]


class DrainForecast:
    """Estimates releases. It adds to `roster` the learners that placement would add."""

    def __init__(
        self, roster: Roster, migrations: Migrations, step_period_s: float, manifest: JobManifest
    ) -> None:
        for name, stage in plan_assignments(roster).items():
            roster.assign_stage(roster.servers[name], stage, "learner_added")
        servers = roster.servers.values()
        self._roster = roster
        self._times_to_head_s = migrations.estimate_times_to_head(step_period_s)
        self._throttled_times_s = migrations.estimate_times_to_head(max(step_period_s, MAX_PLANNED_DELAY_S))
        self._manifest = manifest
        self._spare_hosts = {
            s.host for s in servers if s.member.role is Role.SPARE and s.is_staying and not s.is_refused
        }
        self._link_mbps, self._has_measured_link = find_link_rate(roster)

    def get_statuses(self, names: Sequence[str]) -> list[DrainStatus]:
        return [
            self._get_status(self._roster.servers[name].member)
            for name in names
            if name in self._roster.servers
        ]

    def _get_status(self, member: Member) -> DrainStatus:
        roster = self._roster
        expected_s, risk = 0.0, None
        is_member = member.role is not Role.RELEASED
        if is_member and member.stage is not None and roster.has_state_to_keep(roster.stages[member.stage]):
            if not roster.stages[member.stage].get_live_holders():
                risk = f"stage {member.stage} has no live holder, and this server may have its only copy"
            elif member.role is Role.HOLDER or roster.stages[member.stage].is_short_of_holders():
                time_left_s = roster.get_time_left(roster.servers[member.name])
                expected_s, risk = self._forecast_stage(member.stage, time_left_s)
        is_released = member.role is Role.RELEASED
        return DrainStatus(
            worker=member.name,
            is_released=is_released,
            expected_release_s=expected_s,
            risk=risk,
            assumed_link_mbps=self._link_mbps if expected_s and self._is_rate_assumed(member) else None,
        )

    def _is_rate_assumed(self, member: Member) -> bool:
        learners = [] if member.stage is None else self._roster.stages[member.stage].learners
        return not (self._has_measured_link or any(s.member.name in self._times_to_head_s for s in learners))

    def _forecast_stage(self, index: int, time_left_s: float) -> tuple[float, str | None]:
        stage, state_bytes = self._roster.stages[index], self._manifest.state_sizes[index]
        staying, leading_count = _list_ready_holders(stage), self._roster.leading_count
        has_quorum = count_hosts(staying) >= QUORUM_SIZE
        if has_quorum and stage.dependent_stage is not None:
            return 0.0, (
                f"too few holders of stage {stage.dependent_stage} reach a staying holder of stage {index}"
            )
        if has_quorum and len(staying) >= leading_count:
            return 0.0, None
        copy_s = estimate_copy_time(state_bytes, self._link_mbps)
        if has_quorum:  # The server stays only to keep the steps at full speed.
            expected_s = self._estimate_replacement(stage, self._times_to_head_s, copy_s, leading_count)
            return 0.0 if expected_s == math.inf else max(0.0, min(expected_s, time_left_s)), None
        expected_s = self._estimate_replacement(stage, self._times_to_head_s, copy_s)
        if expected_s == math.inf:
            return copy_s, f"no server can take over stage {index}, which would have fewer than two holders"
        # The learner then needs a second copy, and a replay.
        backfill_s = TIMEOUTS.backfill_s + copy_s + TIMEOUTS.trend_s if self._is_floor_blocked() else 0.0
        expected_s += backfill_s
        throttled_s = self._estimate_replacement(stage, self._throttled_times_s, copy_s) + backfill_s
        needed_s = throttled_s + compute_handoff_time(state_bytes)
        if needed_s <= time_left_s:
            return min(expected_s, time_left_s), None
        consequence = (
            "commits will wait for the copy"
            if stage.get_staying_holders()
            else "training may stop for more than 5 s to keep the stage, "
            "which is lost if all its holders stop before a copy ends"
        )
        return throttled_s, (
            f"the notice is too short: stage {index} needs about {needed_s:.1f} s, but the deadline is in "
            f"{max(0.0, time_left_s):.1f} s; {consequence}"
        )

    def _is_floor_blocked(self) -> bool:
        """Return whether a holder of a lost stage keeps the retention floor below the head."""
        roster = self._roster
        holders = (
            holder for stage in roster.stages if roster.is_stage_lost(stage) for holder in stage.holders
        )
        return any(holder.version < roster.head for holder in holders)

    def _estimate_replacement(
        self,
        stage: StageServers,
        times_to_head_s: Mapping[str, float],
        copy_s: float,
        holder_count: int = QUORUM_SIZE,
    ) -> float:
        """Return the time until `stage` has `holder_count` staying holders, which can be infinite."""
        staying = _list_ready_holders(stage)
        missing_count = max(holder_count - len(staying), QUORUM_SIZE - count_hosts(staying))
        slow = [
            s for s in stage.learners if s.is_slow and s.written_bytes and s.is_live and not s.member.drain
        ]
        if len(members := stage.list_staying_members() + slow) > count_hosts(members) == 1:
            return math.inf
        # A server that is tried in place of a slow learner counts as faster only once it is measured.
        copy_s = max(copy_s, min((times_to_head_s.get(s.member.name, copy_s) for s in slow), default=0.0))
        times_s = [times_to_head_s.get(s.member.name, copy_s) for s in stage.learners if s in members]
        if len(times_s) >= missing_count:
            return sorted(times_s)[missing_count - 1]
        has_spare = count_hosts(members) >= QUORUM_SIZE and bool(self._spare_hosts)
        has_spare |= not self._spare_hosts <= {server.host for server in members}
        return max(times_s) + copy_s if times_s and has_spare else math.inf
