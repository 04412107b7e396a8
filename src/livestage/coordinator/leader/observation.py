"""Turns what the leader knows of each worker into the roster that the placement rules read."""

from msgspec.structs import replace

from livestage.coordinator.leader.assignments import Assignments
from livestage.coordinator.leader.committer import Committer
from livestage.coordinator.leader.diagnosis import Diagnosis
from livestage.coordinator.leader.fleet import WorkerState
from livestage.coordinator.leader.migrations import Migrations
from livestage.coordinator.members import DrainKind, Member
from livestage.coordinator.placement.roster import Roster, Server, count_hosts
from livestage.coordinator.readiness import has_disk_problem
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import NO_VERSION, Heartbeat, Role
from livestage.protocol.quorum import QUORUM_SIZE, get_host

LINK_SAMPLE_BYTES = 256 << 20
"""A copy of this size reaches the rate of its link."""
MIN_RATE_INCREASE_FACTOR = 1.5


def observe_worker(worker: WorkerState, migrations: Migrations, stage_count: int, now: float) -> Server:
    member, heartbeat, report = worker.member, worker.heartbeat, worker.report
    server = Server(member, worker.is_live, worker.liveness.get_silent_s(now))
    server.live_s = now - worker.live_time
    if (failure := migrations.failures.get(member.name)) is not None:
        server.failure, server.is_reliable = failure, now >= failure.retry_time
        server.is_cooling_down = migrations.is_cooling_down(member.name)
    if (migration := migrations.running.get(member.name)) is not None and heartbeat is not None:
        server.written_bytes, server.is_deferred = migration.progress.chunk_bytes, migration.is_deferred
        server.is_stalled, server.is_slow = (
            migration.is_stalled,
            migration.is_slow and not migration.is_stalled,
        )
    if heartbeat is None:
        server.is_refused = member.role is Role.SPARE  # Nothing is known of its disk or fingerprint yet.
    else:
        _observe_heartbeat(server, heartbeat, stage_count)
    if member.stage is not None:
        server.has_state = member.role is Role.HOLDER or worker.needed_version != NO_VERSION or not heartbeat
        server.has_lost_state = worker.has_lost_state
        server.membership_version = 0 if report is None else report.membership_version
        server.has_reached_neighbors = report is not None and report.has_reached_neighbors
    return server


def observe_learner(server: Server, report: Heartbeat, stage: int, committer: Committer, term: int) -> None:
    if report.progress is not None and report.progress.estimate.copy_s > 0:
        server.copy_sources = report.progress.sources
    server.is_state_obsolete = report.progress is not None and report.progress.is_state_obsolete
    if report.durable_version != NO_VERSION:
        server.version, server.base_version = report.durable_version, report.base_version
        # A new leader presumes workers live, also one that can send but not receive.
        is_reachable = report.term == term
        server.is_verified = is_reachable and report.durable_digest == committer.get_state_digest(
            stage, server.version
        )


def observe_diagnosis(server: Server, diagnosis: Diagnosis, now: float) -> None:
    name = server.member.name
    if name in diagnosis.excluded_names:
        server.is_starved, server.starved_s = True, now - diagnosis.starved_times[name]
    if diagnosis.is_unstable(name):
        server.is_unstable, server.is_reliable = True, False
        server.stable_s = diagnosis.get_stable_duration(name)


def observe_dial_failure(roster: Roster, server: Server) -> None:
    """Its link may be down, so a stage that is short of holders counts on it only once it has a chunk."""
    server.is_dialable = server.is_reliable = False
    server.is_effective &= server.member.role is not Role.HOLDER
    if server.is_stateless_learner and not (server.written_bytes or server.is_stalled):
        server.is_slow = count_hosts(roster.get_stage(server).get_staying_holders()) < QUORUM_SIZE


def record_link_rate(roster: Roster, learner: Server, heartbeat: Heartbeat, manifest: JobManifest) -> None:
    """Store the rate of the learner's last copy, unless that was too small to predict a copy of any stage."""
    min_bytes = min(LINK_SAMPLE_BYTES, max(manifest.state_sizes) / 2)
    member, rate_mbps = learner.member, heartbeat.link_mbps
    if rate_mbps is None or heartbeat.progress is None or heartbeat.progress.chunk_bytes < min_bytes:
        return
    stored_mbps = (member.link_mbps or 0.0) if member.is_link_measured else 0.0
    if not stored_mbps <= rate_mbps <= MIN_RATE_INCREASE_FACTOR * stored_mbps:
        roster.update_member(learner, None, link_mbps=rate_mbps, is_link_measured=True)


def observe_shards(roster: Roster, stage: int, holders: list[WorkerState], assignments: Assignments) -> None:
    needed_holders = assignments.find_needed_holders(stage)
    roster.departure_s = assignments.estimate_departure_s()
    times_s = assignments.speeds.estimate_step_times(holders)
    for worker in holders:
        name = worker.member.name
        server = roster.servers[name]
        server.usual_busy_s = times_s.get(name, 0.0)
        server.has_shard, server.is_departing = name in needed_holders, assignments.is_departing(name)
        server.is_late |= assignments.is_avoided(name)


def register_worker(roster: Roster, name: str, heartbeat: Heartbeat) -> None:
    """Add a new incarnation. A member becomes a learner, since its disk may have been replaced."""
    member = Member(name=name)
    if (previous := roster.servers.get(name)) is not None:
        if previous.member.role is Role.HOLDER:
            roster.demote_holder(previous, None)
        if _has_restart_ended_drain(previous.member, roster.unix_time - heartbeat.uptime_s):
            roster.update_member(previous, None, drain=None, drain_deadline=None)
        roster.remove_server(previous)
        member = previous.member
        if (host := member.get_voting_host(roster.head)) != get_host(heartbeat.address):
            member = replace(member, previous_host=host, move_head=roster.head)
    server = Server(
        replace(
            member,
            address=heartbeat.address,
            zone=heartbeat.zone,
            is_permanent=heartbeat.is_permanent,
            incarnation=heartbeat.incarnation,
        ),
        live_s=0.0,
    )
    _observe_heartbeat(server, heartbeat, len(roster.stages))
    roster.add_server(server)
    has_other_disk = server.disk_stage is not None and server.disk_stage != member.stage
    if member.role is Role.RELEASED and member.drain is not None:
        roster.events.append(("worker_registered", name))
    elif member.stage is None or (
        has_other_disk and roster.stages[server.disk_stage or 0].is_short_of_holders()
    ):
        roster.make_spare(server, "worker_registered")
    elif server.is_refused:
        roster.retire_member(server, "worker_registered")
    else:
        roster.assign_stage(server, member.stage, "member_restarted")


def _has_restart_ended_drain(member: Member, start_unix_time: float) -> bool:
    """A process that started before the release and the deadline is drained, however late it registers."""
    if member.drain is DrainKind.QUARANTINE:
        return False
    release_unix_time = member.migration_time if member.role is Role.RELEASED else None
    return member.drain is DrainKind.SIGNAL or any(
        end_unix_time is not None and start_unix_time >= end_unix_time
        for end_unix_time in (release_unix_time, member.drain_deadline)
    )


def _observe_heartbeat(server: Server, heartbeat: Heartbeat, stage_count: int) -> None:
    if heartbeat.disk_stage is not None and 0 <= heartbeat.disk_stage < stage_count:
        server.disk_stage = heartbeat.disk_stage
    is_holder = server.member.role is Role.HOLDER  # With a stalled disk, it is replaced because it lags.
    server.has_disk_error = heartbeat.disk_error is not None if is_holder else has_disk_problem(heartbeat)
    server.is_drain_lasting = heartbeat.is_drain_lasting
    server.is_refused, server.dial_results = heartbeat.refusal is not None, heartbeat.dial_results
