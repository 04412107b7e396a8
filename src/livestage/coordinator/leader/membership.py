"""Proposes changes of the membership. Each pass applies every rule to one roster."""

import math
from collections.abc import Callable
from typing import NamedTuple

from livestage.coordinator.context import Context
from livestage.coordinator.leader import observation
from livestage.coordinator.leader.assignments import Assignments
from livestage.coordinator.leader.committer import Committer
from livestage.coordinator.leader.diagnosis import Diagnosis
from livestage.coordinator.leader.drain_probes import DrainProbes
from livestage.coordinator.leader.drains import (
    DrainForecast,
    cancel_drain,
    clear_signal_deadline,
    estimate_copy_time,
    find_link_rate,
    start_drain,
)
from livestage.coordinator.leader.effectiveness import Effectiveness
from livestage.coordinator.leader.fleet import Fleet
from livestage.coordinator.leader.migrations import Migrations
from livestage.coordinator.leader.reachability import Reachability
from livestage.coordinator.leader.replica_order import find_late_holders
from livestage.coordinator.leader.revisions import Revisions
from livestage.coordinator.leader.step_clock import StepClock
from livestage.coordinator.members import DrainKind, Member
from livestage.coordinator.placement import promotion, reconciler, retirement
from livestage.coordinator.placement.roster import Roster
from livestage.coordinator.placement.slots import arrange_slots
from livestage.coordinator.schema import StoredState
from livestage.coordinator.transactions import Draft
from livestage.protocol.messages import NO_VERSION, Role
from livestage.protocol.timeouts import TIMEOUTS

PASS_COST_PER_WORKER_S = 1e-4
"""Requested passes are this far apart for each worker, which bounds their share of the CPU."""
STEADY_INTERVAL_S_PER_WORKER = 0.01
MAX_PASS_INTERVAL_S = TIMEOUTS.trend_s / 2
"""While no worker is changing its role and steps commit, a pass can only find a lasting improvement."""


class MembershipChange(NamedTuple):
    members: tuple[Member, ...]
    changed: list[Member]
    removed: list[str]
    events: list[tuple[str, str]]
    edit_count: int
    has_registrations: bool


class Membership:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        fleet: Fleet,
        clock: StepClock,
        committer: Committer,
        migrations: Migrations,
        diagnosis: Diagnosis,
        effectiveness: Effectiveness,
        reachability: Reachability,
        assignments: Assignments,
        revisions: Revisions,
    ) -> None:
        self.registration_time = self.change_time = context.get_time()
        self._context = context
        self._state = state
        self._fleet = fleet
        self._clock = clock
        self._committer = committer
        self._migrations = migrations
        self._diagnosis = diagnosis
        self._effectiveness = effectiveness
        self._reachability = reachability
        self._assignments = assignments
        self._revisions = revisions
        self._edits: list[Callable[[Roster, Draft], None]] = []
        self._faulty_steps: dict[str, int] = {}
        self._forecast: DrainForecast | None = None
        self.drain_probes = DrainProbes(context, fleet)
        self._is_pass_requested = self._is_steady = False
        self._pass_head = state.head
        self._pass_time, self._placement_time = -math.inf, context.get_time()
        self._exchange_time = context.get_time()
        self._settled_time = context.get_time() + (TIMEOUTS.silence_s if state.members else 0.0)
        """A new leader removes and places no worker until they have had time to report."""

    def request_pass(self) -> None:
        self._is_pass_requested = True

    def request_edit(self, edit: Callable[[Roster, Draft], None]) -> None:
        """Run `edit` in each pass, until the draft of one has applied."""
        self._edits.append(edit)

    def request_quarantine(self, name: str, step: int) -> None:
        if self._fleet.workers[name].member.drain is not DrainKind.QUARANTINE:
            self._faulty_steps[name] = step

    def has_edits(self) -> bool:
        return bool(self._edits)

    def get_pass_delay(self) -> float:
        """Return the seconds until the next pass is due."""
        is_requested = (
            self._is_pass_requested or self._fleet.registrations or self._edits or self._faulty_steps
        )
        interval_s = self._fleet.get_repeat_interval(TIMEOUTS.lag_s)
        if self._is_steady and not (self._effectiveness.problems or self._effectiveness.is_step_blocked()):
            steady_s = min(MAX_PASS_INTERVAL_S, STEADY_INTERVAL_S_PER_WORKER * len(self._fleet.workers))
            interval_s = max(interval_s, steady_s)
        if is_requested:
            interval_s = PASS_COST_PER_WORKER_S * len(self._fleet.workers)
        interval_s = max(interval_s, min(TIMEOUTS.demotion_s, self._context.environment.get_backlog_s()))
        return max(0.0, self._pass_time + interval_s - self._context.get_time())

    def create_roster(self) -> Roster:
        now, job, state = self._context.get_time(), self._context.job, self._state
        roster = Roster(
            (
                observation.observe_worker(w, self._migrations, job.stage_count, now)
                for w in self._fleet.workers.values()
            ),
            job.stage_count,
            job.target_holder_count,
            state.head,
            retention_floor=state.progress.retention_floor,
            has_initial_snapshot=job.initial_snapshot is not None,
            has_revision=state.settings.revision is not None,
            has_proposal=self._revisions.proposal is not None,
            version=state.membership_version + 1,
            unix_time=self._context.environment.get_unix_time(),
            shard_count=job.max_shard_count,
            leading_count=job.leading_holder_count,
            step_time_s=self._clock.step_latency_s or 0.0,
            has_hosts_for_quorums=self._fleet.has_hosts_for_quorums,
        )
        roster.is_step_blocked = self._effectiveness.is_step_blocked()
        state_bytes = max(self._context.manifest.state_sizes)
        roster.copy_s = estimate_copy_time(state_bytes, find_link_rate(roster)[0])
        recent_head = self._clock.get_recent_head(now)
        for index, stage in enumerate(self._fleet.stages):
            late_holders = find_late_holders(stage, recent_head)
            for worker in stage.holders:
                server = roster.servers[worker.member.name]
                server.version = self._fleet.get_durable_version(worker)
                server.usual_busy_s = worker.usual_busy_s
                server.is_late = worker in late_holders
            if roster.is_sharded:
                observation.observe_shards(roster, index, stage.holders, self._assignments)
            for worker in stage.learners:
                if worker.report is not None:
                    server = roster.servers[worker.member.name]
                    observation.observe_learner(server, worker.report, index, self._committer, state.term)
        for name, server in roster.servers.items() if roster.is_sharded else ():
            server.lasting_slowdown = self._assignments.speeds.get_lasting_slowdown(name)
            server.has_changed_stage = self._assignments.speeds.has_changed_stage(name)
        for name in self._effectiveness.problems.keys() & roster.servers.keys():
            server, report = roster.servers[name], self._fleet.workers[name].report
            server.is_effective = False
            if report is not None and NO_VERSION < report.durable_version < server.version:
                server.version = report.durable_version  # It has returned to a checkpoint since its vote.
        for name in self._reachability.list_undialable_workers():
            observation.observe_dial_failure(roster, roster.servers[name])
        for server in roster.servers.values():
            observation.observe_diagnosis(server, self._diagnosis, now)
        return roster

    def create_forecast(self, roster: Roster) -> DrainForecast:
        self.drain_probes.observe_overdue_probes(roster)
        return DrainForecast(roster, self._migrations, self._clock.step_period_s, self._context.manifest)

    def get_forecast(self) -> DrainForecast:
        """Return a forecast that is as recent as the last pass, so that polling it costs little."""
        if self._forecast is None:
            self._forecast = self.create_forecast(self.create_roster())
        return self._forecast

    def propose_change(self, draft: Draft) -> MembershipChange | None:
        """Run a pass if one is due. An operator's edit adds its receipt to `draft`."""
        if self.get_pass_delay() > 0:
            return None
        self._pass_time, self._is_pass_requested, self._forecast = self._context.get_time(), False, None
        roster, workers = self.create_roster(), self._fleet.workers
        for name, heartbeat in self._fleet.registrations.items():
            if name in roster.servers:
                clear_signal_deadline(roster, roster.servers[name])
            observation.register_worker(roster, name, heartbeat)
        for edit in self._edits:
            edit(roster, draft)
        self._apply_reports(roster)
        self.drain_probes.probe_stages(roster)
        self._apply_rules(roster, self._pass_time)
        self._assignments.request_departures(roster.departure_requests)
        self._assignments.partly_reached_stages = self.drain_probes.find_partly_reached_stages()
        members = tuple(server.member for server in roster.servers.values())
        changed = [m for m in members if m.name not in workers or workers[m.name].member is not m]
        removed = [name for name in workers if name not in roster.servers]
        self._is_steady = self._is_roster_steady(roster) and not (changed or removed)
        if not (changed or removed or self._edits):
            return None
        return MembershipChange(
            members, changed, removed, roster.events, len(self._edits), bool(self._fleet.registrations)
        )

    def handle_change(self, change: MembershipChange) -> None:
        del self._edits[: change.edit_count]
        self.change_time, self._forecast, self._is_pass_requested = self._context.get_time(), None, True
        if change.has_registrations:
            self.registration_time = self.change_time
        for event, name in change.events:
            stage = self._fleet.workers[name].member.stage
            self._context.environment.log_event(event, worker=name, stage=stage, head=self._state.head)
            if event == "holder_replaced" and stage is not None:
                self._migrations.record_failure(self._fleet.workers[name].member, stage)
        for member in change.changed:
            if member.drain is DrainKind.QUARANTINE and (step := self._faulty_steps.pop(member.name, None)):
                self._context.report_incident(
                    "quarantine", f"{member.name} computed a wrong result for step {step}"
                )

    def _is_roster_steady(self, roster: Roster) -> bool:
        """Return whether no rule waits for a copy, a departure or a short timeout."""
        if not roster.head or roster.departure_requests or self._pass_time < self._settled_time:
            return False
        return all(
            all(worker.is_live and worker.member.drain is None for worker in stage.holders)
            and not any(worker.is_live for worker in stage.learners)
            and not any(worker.member.is_retiring for worker in stage.former_members)
            for stage in self._fleet.stages
        )

    def _apply_reports(self, roster: Roster) -> None:
        """Start the drains that SIGTERM or a faulty vote asks for, and end failed migrations."""
        for name, worker in self._fleet.workers.items():
            server, heartbeat = roster.servers[name], worker.heartbeat
            if server.member.role is Role.RELEASED and server.member.migration_time > roster.unix_time:
                roster.update_member(server, None, migration_time=roster.unix_time)  # A clock was set back.
            if name in self._faulty_steps:
                roster.update_member(server, None, drain=DrainKind.QUARANTINE)
            if heartbeat is None or name in self._fleet.registrations:
                continue
            if heartbeat.drain_remaining_s is not None:
                start_drain(roster, server, DrainKind.SIGNAL, heartbeat.drain_remaining_s)
            elif server.member.drain is DrainKind.SIGNAL:
                cancel_drain(roster, server)
            else:
                clear_signal_deadline(roster, server)
            if server.member.role is not Role.LEARNER:
                continue
            if server.is_refused and not roster.is_replaying_for_proposal(server):
                roster.retire_member(server, "learner_refused")
                continue
            if server.is_verified:
                observation.record_link_rate(roster, server, heartbeat, self._context.manifest)
            has_failed = name in self._migrations.running and self._migrations.running[name].has_failed
            is_stage_lost = roster.is_stage_lost(roster.get_stage(server))
            if has_failed and not (server.member.has_unconfirmed_exit or is_stage_lost):
                roster.update_member(server, None, failure_count=server.member.failure_count + 1)
                roster.make_spare(server, "learner_removed")
                server.is_cooling_down = True

    def _apply_rules(self, roster: Roster, now: float) -> None:
        # A busy leader can be late for the start of a step, so its first pass in each step counts as early.
        is_mid_step = (
            self._pass_head == roster.head and self._clock.is_mid_step(now) and not roster.is_sharded
        )
        limits, self._pass_head = self._compute_limits(now), roster.head
        promotion.promote_learners(roster, limits)
        if now >= self._settled_time:
            promotion.demote_holders(roster, limits)
            retirement.retire_surplus(roster, list(reconciler.list_surplus(roster)), is_mid_step)
        promotion.confirm_exits(roster)
        retirement.finish_retirements(roster)
        if self._can_place(now) or roster.recovering_stages:
            self._placement_time = now
            _place_servers(roster)
        else:
            roster.growing_stages = set(range(len(roster.stages)))
        retirement.retire_leavers(roster, is_mid_step)
        if roster.is_sharded or self._fleet.is_compute_bound(self._clock.step_time_s):
            can_exchange = now - self._exchange_time >= TIMEOUTS.trend_s
            self._exchange_time = now if can_exchange else self._exchange_time
            arrange_slots(roster, can_exchange and not self._context.job.has_auto_layout)

    def _can_place(self, now: float) -> bool:
        """Before the first commit, placement waits for more registrations, to have a choice of zones."""
        is_quiet = not self._fleet.registrations and now - self.registration_time >= TIMEOUTS.lag_s
        is_overdue = now - self._placement_time >= TIMEOUTS.demotion_s
        return now >= self._settled_time and (self._state.head > 0 or is_quiet or is_overdue)

    def _compute_limits(self, now: float) -> promotion.VersionLimits:
        head, old_head = self._state.head, self._clock.get_head_at(now - TIMEOUTS.demotion_s, 0)
        recent_version = min(head - 1, self._clock.get_head_at(now - TIMEOUTS.lag_s, head))
        return promotion.VersionLimits(
            running_s=self._clock.get_running_s(now) or 0.0,
            # No holder may precede a rollback's step, which it could not compute by itself.
            recent_version=max([recent_version, *(step for _, step in self._state.progress.rollbacks[-1:])]),
            # A learner is promoted one step behind the head, and the next commit must not demote it again.
            demotion_version=min(head - max(2, self._context.job.max_lag_steps), old_head),
            blocking_version=min(max(self._fleet.iterate_awaited_floors(), default=0), old_head),
        )


def _place_servers(roster: Roster) -> None:
    """Another stage deletes a server's files, so a member retires first."""
    for name, stage in reconciler.plan_assignments(roster).items():
        server = roster.servers[name]
        roster.growing_stages.add(stage)
        if not reconciler.can_start_learner(roster, stage):
            continue
        if (
            server.member.stage in (None, stage)
            or server.is_stateless_learner
            or not roster.has_state_to_keep(roster.get_stage(server))
        ):
            roster.assign_stage(server, stage, "learner_added")
        elif not server.member.is_retiring and roster.request_departure(server):
            roster.retire_member(server, "member_moving")
