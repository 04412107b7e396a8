"""Changes the membership. Each pass applies every rule to a roster, and stores the result as one value."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.leader.committer import Committer
from livestage.coordinator.leader.drains import DrainForecast, start_drain
from livestage.coordinator.leader.fleet import MEMBER_TIMEOUT_S, Fleet, WorkerState
from livestage.coordinator.leader.head_history import HeadHistory
from livestage.coordinator.leader.migrations import Migrations
from livestage.coordinator.leader.release_timing import ReleaseTiming
from livestage.coordinator.members import DrainKind, Member
from livestage.coordinator.placement import promotion, retirement
from livestage.coordinator.placement.planner import can_start_learner, plan_assignments
from livestage.coordinator.placement.roster import Roster, Server
from livestage.coordinator.schema import StoredState, encode_value
from livestage.coordinator.transactions import Draft
from livestage.protocol.messages import NO_VERSION, Heartbeat, Role

PASS_INTERVAL_S = 0.25
PASS_COST_PER_WORKER_S = 1e-4
"""Requested passes are this far apart for each worker, which bounds their share of the CPU."""
TAKEOVER_SETTLE_S = 1.0
"""A new leader places nothing until the workers have had time to report."""
STARTUP_QUIET_S = 0.3
STARTUP_MAX_DELAY_S = 5.0
"""Before the first commit, placement waits for a gap between registrations, to have a choice of zones."""
REASSIGNMENT_DELAY_S = 1.5 * MEMBER_TIMEOUT_S
COOLDOWN_S = (20.0, 600.0)


class Membership:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        fleet: Fleet,
        history: HeadHistory,
        committer: Committer,
        migrations: Migrations,
    ) -> None:
        self._context = context
        self._state = state
        self._fleet = fleet
        self._history = history
        self._committer = committer
        self._migrations = migrations
        self._edits: list[Callable[[Roster, Draft], None]] = []
        self._faulty_workers: dict[str, int] = {}
        self._pass_s = -math.inf
        self._forecast: DrainForecast | None = None
        self.release_timing = ReleaseTiming(context)
        self.is_pass_requested = False
        self.extra_holders: dict[int, int] = {}
        self.registration_s = self.change_s = self._placement_s = context.get_time()
        self._settled_s = context.get_time() + (TAKEOVER_SETTLE_S if state.members else 0.0)

    def request_edit(self, edit: Callable[[Roster, Draft], None]) -> None:
        """Run `edit` in each pass, until the draft of one has applied."""
        self._edits.append(edit)

    def quarantine_worker(self, name: str, step: int) -> None:
        if self._fleet.workers[name].member.drain is not DrainKind.QUARANTINE:
            self._faulty_workers[name] = step
            self.is_pass_requested = True

    def get_pass_delay(self) -> float:
        """Return the seconds until the next pass is due."""
        is_requested = self.is_pass_requested or self._fleet.registrations or self._edits
        interval_s = PASS_COST_PER_WORKER_S * len(self._fleet.workers) if is_requested else PASS_INTERVAL_S
        return max(0.0, self._pass_s + interval_s - self._context.get_time())

    def create_roster(self) -> Roster:
        now_s, job = self._context.get_time(), self._context.job
        return Roster(
            (self._observe_worker(worker, now_s) for worker in self._fleet.workers.values()),
            job.stage_count,
            job.holders_per_stage,
            self._state.head,
            version=self._state.membership_version + 1,
            unix_s=self._context.environment.get_unix_time(),
            extra_holders=self.extra_holders,
        )

    def has_edits(self) -> bool:
        return bool(self._edits)

    def get_forecast(self) -> DrainForecast:
        """Return a forecast that is as recent as the last pass, so that polling it costs little."""
        if self._forecast is None:
            self._forecast = DrainForecast(
                self.create_roster(), self._migrations.running, self._context.manifest
            )
        return self._forecast

    def add_changes(self, draft: Draft) -> bool:
        """Run a pass if one is due, and add its result to `draft`. Return whether anything changed."""
        if self.get_pass_delay() > 0:
            return False
        now_s = self._pass_s = self._context.get_time()
        self.is_pass_requested, self._forecast = False, None
        self._fleet.acknowledge_base_versions()
        roster = self.create_roster()
        for name, heartbeat in self._fleet.registrations.items():
            self._register_worker(roster, name, heartbeat)
            self.registration_s = now_s
        for edit in self._edits:
            edit(roster, draft)
        self._apply_reports(roster, draft)
        limits = self._compute_limits(now_s)
        promotion.promote_learners(roster, limits)
        if now_s >= self._settled_s:
            promotion.demote_holders(roster, limits)
            retirement.trim_surplus(roster)
        if self._can_place(now_s) or roster.recovering_stages:
            self._placement_s = now_s
            for name, stage in plan_assignments(roster).items():
                if can_start_learner(roster, stage):
                    self._place_server(roster, roster.servers[name], stage)
        self.release_timing.release_servers(roster)
        has_changed = self._add_roster(draft, roster)
        if edit_count := len(self._edits):
            draft.on_applied.append(lambda: self._finish_edits(edit_count))
        return has_changed

    def _place_server(self, roster: Roster, server: Server, stage: int) -> None:
        """Another stage deletes a recent holder's copy, so it waits as a spare until a crash would show."""
        worker = self._fleet.workers.get(server.member.name)
        is_recent_holder = server.is_recent_holder or (
            worker is not None and worker.member.role is Role.HOLDER
        )
        if roster.head == 0 or not is_recent_holder or server.disk_stage in (None, stage):
            roster.assign_stage(server, stage, "learner_added")
        elif server.member.role is not Role.SPARE:
            roster.make_spare(server, "member_moving")

    def _can_place(self, now_s: float) -> bool:
        is_quiet = (
            now_s - self.registration_s >= STARTUP_QUIET_S or now_s - self._placement_s >= STARTUP_MAX_DELAY_S
        )
        return now_s >= self._settled_s and (self._state.head > 0 or is_quiet)

    def _compute_limits(self, now_s: float) -> promotion.VersionLimits:
        head, get_head_at = self._state.head, self._history.get_head_at
        return promotion.VersionLimits(
            retention_floor=self._state.progress.retention_floor,
            promotion_version=min(head - 1, get_head_at(now_s - promotion.PROMOTION_LAG_S, head)),
            demotion_version=min(
                head - max(promotion.MIN_DEMOTION_LAG_STEPS, self._context.job.max_lag_steps),
                get_head_at(now_s - promotion.DEMOTION_TIMEOUT_S, 0),
            ),
            blocking_version=get_head_at(now_s - promotion.BLOCKING_TIMEOUT_S, 0),
        )

    def _observe_worker(self, worker: WorkerState, now_s: float) -> Server:
        member, heartbeat, report = worker.member, worker.heartbeat, worker.report
        silent_s = now_s - (worker.heard_s if worker.is_live else min(worker.heard_s, worker.acknowledged_s))
        server = Server(member, worker.is_live, silent_s)
        server.is_cooling_down = now_s < worker.cooldown_end_s
        server.is_recent_holder = now_s - worker.holder_end_s < REASSIGNMENT_DELAY_S
        if heartbeat is None:
            # Nothing is known of its disk or fingerprint yet.
            server.is_refused = member.role is Role.SPARE
        else:
            self._observe_heartbeat(server, heartbeat)
        if member.role is Role.HOLDER:
            server.version, server.has_state = self._fleet.get_durable_version(worker), True
            server.has_lost_state = self._fleet.has_lost_state(worker)
            if member.stage is not None and (record := self._state.commits.get(self._state.head)):
                server.is_head_voter = member.name in record.voters[member.stage]
        elif member.stage is not None:
            server.has_state = worker.needed_version != NO_VERSION or heartbeat is None
            server.is_stalled = self._migrations.is_stalled(member.name)
            if report is not None and report.durable_version != NO_VERSION and member.role is Role.LEARNER:
                server.version = report.durable_version
                server.base_version = max(report.base_version, worker.acknowledged_base_version)
                committed_digest = self._committer.get_parent_digest(member.stage, report.durable_version + 1)
                # A new leader presumes workers live, also one that can send but not receive.
                is_reachable = report.term == self._state.term
                server.is_verified = is_reachable and report.durable_digest == committed_digest
                progress = report.progress
                server.is_copying = progress is not None and progress.needed_version != server.version
        return server

    def _observe_heartbeat(self, server: Server, heartbeat: Heartbeat) -> None:
        if heartbeat.disk_stage is not None and 0 <= heartbeat.disk_stage < self._context.job.stage_count:
            server.disk_stage = heartbeat.disk_stage
        server.has_disk_error = heartbeat.disk_error is not None
        server.is_refused = heartbeat.refusal is not None

    def _register_worker(self, roster: Roster, name: str, heartbeat: Heartbeat) -> None:
        previous = roster.servers.get(name)
        member = Member(name=name) if previous is None else previous.member
        if previous is not None:
            roster.remove_server(previous)
            if member.role is Role.HOLDER:
                member = replace(
                    member,
                    last_version=previous.version,
                    restart_head=roster.head,
                    failure_count=member.failure_count + 1,
                )
        deadline_unix_s = member.drain_deadline_unix_s
        is_drain_over = member.role is Role.RELEASED or (
            deadline_unix_s is not None and deadline_unix_s <= roster.unix_s
        )
        if is_drain_over or member.drain is DrainKind.SIGNAL:
            member = replace(member, drain=None, drain_deadline_unix_s=None)
        server = Server(
            replace(
                member,
                address=heartbeat.address,
                zone=heartbeat.zone,
                is_permanent=heartbeat.is_permanent,
                incarnation=heartbeat.incarnation,
            )
        )
        self._observe_heartbeat(server, heartbeat)
        roster.add_server(server)
        is_disk_needed_elsewhere = (
            server.disk_stage is not None
            and server.disk_stage != member.stage
            and roster.stages[server.disk_stage].is_short_of_holders()
        )
        if member.stage is None or server.is_refused or is_disk_needed_elsewhere:
            roster.make_spare(server, "worker_registered")
        else:
            roster.assign_stage(server, member.stage, "member_restarted")

    def _apply_reports(self, roster: Roster, draft: Draft) -> None:
        """Start the drains that SIGTERM or a faulty vote asks for, and end failed migrations."""
        for name, worker in self._fleet.workers.items():
            server, heartbeat = roster.servers[name], worker.heartbeat
            if heartbeat is None or name in self._fleet.registrations:
                continue
            if heartbeat.drain_remaining_s is not None and server.member.role is not Role.RELEASED:
                start_drain(roster, server, DrainKind.SIGNAL, heartbeat.drain_remaining_s)
            if server.member.role is not Role.LEARNER:
                continue
            if server.is_verified and (heartbeat.link_mbps or 0.0) > 1.5 * (server.member.link_mbps or 0.0):
                roster.update_member(server, None, link_mbps=heartbeat.link_mbps)
            if not roster.is_halted() and (failure := self._migrations.find_failure(name)):
                self._fail_migration(roster, draft, worker, failure)
        for name, step in self._faulty_workers.items():
            if name in roster.servers:
                self._start_quarantine(roster, draft, name, step)

    def _fail_migration(self, roster: Roster, draft: Draft, worker: WorkerState, failure: str) -> None:
        server = roster.servers[worker.member.name]
        roster.update_member(server, None, failure_count=server.member.failure_count + 1)
        roster.make_spare(server, "learner_removed")
        server.is_cooling_down = True

        def start_cooldown() -> None:
            cooldown_s = min(COOLDOWN_S[1], COOLDOWN_S[0] * 2 ** min(worker.failed_migration_count, 16))
            worker.failed_migration_count += 1
            worker.cooldown_end_s, worker.problem = self._context.get_time() + cooldown_s, failure
            message = f"{worker.member.name}: {failure}; it gets no stage for {cooldown_s:.0f} s"
            self._context.report_incident("migration_failed", message)

        draft.on_applied.append(start_cooldown)

    def _start_quarantine(self, roster: Roster, draft: Draft, name: str, step: int) -> None:
        roster.update_member(roster.servers[name], None, drain=DrainKind.QUARANTINE)

        def report_quarantine() -> None:
            del self._faulty_workers[name]
            self._context.report_incident("quarantine", f"{name} computed a wrong result for step {step}")

        draft.on_applied.append(report_quarantine)

    def _add_roster(self, draft: Draft, roster: Roster) -> bool:
        workers = self._fleet.workers
        members = tuple(server.member for server in roster.servers.values())
        changed = [m for m in members if m.name not in workers or workers[m.name].member is not m]
        removed = [name for name in workers if name not in roster.servers]
        if not changed and not removed:
            return False
        draft.counters[schema.MEMBERSHIP_VERSION_KEY] = roster.version
        draft.puts[schema.MEMBERSHIP_KEY] = encode_value(members)

        def apply_membership() -> None:
            self._state.members, self.change_s = members, self._context.get_time()
            self._fleet.apply_members(changed, removed)
            self._forecast = None
            for member in changed:
                self._migrations.handle_member(member)
                if member.role is Role.HOLDER:
                    workers[member.name].problem, workers[member.name].failed_migration_count = None, 0
            for event, name in roster.events:
                stage = roster.servers[name].member.stage
                self._context.environment.log_event(event, worker=name, stage=stage, head=roster.head)
            self.is_pass_requested = True

        draft.on_applied.append(apply_membership)
        return True

    def _finish_edits(self, count: int) -> None:
        del self._edits[:count]
