"""The operator's changes to the membership, and the forecast of a drain."""

from collections.abc import Mapping, Sequence

from livestage.coordinator.migrations import Migration
from livestage.coordinator.planner import plan_assignments
from livestage.coordinator.roster import Roster, Server
from livestage.coordinator.schema import DrainKind
from livestage.coordinator.votes import REQUIRED_VOTE_COUNT
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import Role
from livestage.protocol.status import DrainStatus

DEFAULT_LINK_MBPS = 1000.0
"""Assumed until a copy has measured a link."""
CATCH_UP_FACTOR = 1.5
"""The time to promotion, over the wire time of the state."""
DEADLINE_TOLERANCE_S = 1.0


def start_drain(roster: Roster, server: Server, kind: DrainKind, timeout_s: float | None) -> None:
    """Start a drain, or shorten a running one."""
    member = server.member
    if member.role is Role.RELEASED:
        return
    if member.drain is None or (member.drain is DrainKind.SIGNAL and kind is DrainKind.OPERATOR):
        roster.update_member(server, "drain_started", drain=kind)
    old_unix_s = member.drain_deadline_unix_s
    if timeout_s is not None and (
        old_unix_s is None or roster.unix_s + timeout_s < old_unix_s - DEADLINE_TOLERANCE_S
    ):
        roster.update_member(server, None, drain_deadline_unix_s=roster.unix_s + timeout_s)


def cancel_drain(roster: Roster, server: Server) -> None:
    if server.member.drain is not None:
        roster.update_member(server, "drain_cancelled", drain=None, drain_deadline_unix_s=None)
    if server.member.role is Role.RELEASED:
        roster.make_spare(server, "worker_uncordoned")


def start_recovery(roster: Roster, stage_index: int) -> None:
    """Make room for seeded learners in a stage of which no live holder has the head."""
    stage = roster.stages[stage_index]
    if all(holder.version < roster.head for holder in stage.get_live_holders()):
        for holder in list(stage.holders):
            roster.demote_holder(holder, "holder_demoted_for_recovery")
        roster.recovering_stages.add(stage_index)


def forecast_drains(
    roster: Roster, names: Sequence[str], migrations: Mapping[str, Migration], manifest: JobManifest
) -> list[DrainStatus]:
    """Estimate each release. This adds to `roster` the learners that placement would add."""
    for name, stage in plan_assignments(roster).items():
        roster.assign_stage(roster.servers[name], stage, "learner_added")
    has_spares = any(
        s.member.role is Role.SPARE and s.is_staying and not s.is_refused for s in roster.servers.values()
    )
    statuses = []
    for name in names:
        member = roster.servers[name].member
        expected_s, risk = 0.0, None
        if member.role in (Role.HOLDER, Role.LEARNER) and member.stage is not None and roster.head > 0:
            expected_s, risk = _forecast_stage(roster, member.stage, has_spares, migrations, manifest)
            if member.role is Role.LEARNER and roster.stages[member.stage].get_live_holders():
                expected_s, risk = 0.0, None
        deadline_unix_s = member.drain_deadline_unix_s
        if (
            risk is None
            and expected_s
            and deadline_unix_s is not None
            and roster.unix_s + expected_s > deadline_unix_s
        ):
            risk = (
                f"stage {member.stage} needs a copy of about {expected_s:.0f} s, but the deadline is in "
                f"{max(0.0, deadline_unix_s - roster.unix_s):.0f} s; commits will wait for the copy"
            )
        is_released = member.role is Role.RELEASED
        statuses.append(
            DrainStatus(worker=name, is_released=is_released, expected_release_s=expected_s, risk=risk)
        )
    return statuses


def _forecast_stage(
    roster: Roster, index: int, has_spares: bool, migrations: Mapping[str, Migration], manifest: JobManifest
) -> tuple[float, str | None]:
    stage = roster.stages[index]
    missing_count = REQUIRED_VOTE_COUNT - len(stage.get_staying_holders())
    if missing_count <= 0:
        return 0.0, None
    if not stage.get_live_holders():
        return 0.0, f"stage {index} has no live holder, and this server may have its only copy"
    state_bytes = manifest.stages[index].state_bytes
    rates_mbps = [s.member.link_mbps for s in roster.servers.values() if s.member.link_mbps]
    copy_s = CATCH_UP_FACTOR * state_bytes * 8e-6 / min(rates_mbps, default=DEFAULT_LINK_MBPS)
    times_s = []
    for learner in stage.learners:
        if learner.is_staying:
            migration = migrations.get(learner.member.name)
            rates = None if migration is None else migration.get_rates()
            times_s.append(
                migration.remaining_bytes / rates[0] if migration and rates and rates[0] > 0 else copy_s
            )
    if len(times_s) >= missing_count:
        return sorted(times_s)[missing_count - 1], None
    if times_s and has_spares:
        return max(times_s) + copy_s, None
    return copy_s, f"no server can take over stage {index}, which would have fewer than two holders"
