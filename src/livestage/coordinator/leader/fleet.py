"""The leader's picture of each worker: its stored member record, its last report and its liveness.

Handling a heartbeat or a vote takes constant time.
"""

import math
import operator
import statistics
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field

from livestage.coordinator.consensus.peers import MAX_REGISTRATION_COUNT
from livestage.coordinator.context import Context
from livestage.coordinator.leader.liveness import CommonDelay, Liveness, LivenessPhase
from livestage.coordinator.members import Member
from livestage.coordinator.schema import StoredState
from livestage.protocol.errors import check_invariant
from livestage.protocol.heartbeats import IDLE_HEARTBEAT_INTERVAL_S, compute_heartbeat_interval
from livestage.protocol.messages import NO_VERSION, Heartbeat, Role, Vote
from livestage.protocol.nodes import MAX_ZONE_LENGTH
from livestage.protocol.quorum import QUORUM_SIZE, Hosts, get_host, has_hosts_for_quorums, has_several_hosts
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage import log_format

MAX_ADDRESS_LENGTH = 260
MAX_REPLACED_INCARNATIONS = 8
BUSY_SAMPLE_COUNT = 5
MIN_COMPUTE_SHARE = 0.25
REPEAT_INTERVAL_S_PER_WORKER = 5e-4
REVIEW_INTERVAL_S_PER_WORKER = 2e-3

_get_urgent_fields = operator.attrgetter(
    "epoch",
    "refusal",
    "failure",
    "disk_error",
    "is_disk_stalled",
    "is_waiting_for_input",
    "is_starved",
    "has_reached_neighbors",
    "slow_step",
    "hung_step",
    "unavailable_step",
    "dial_results",
)
"""The leader acts on these fields of a heartbeat within a tick, and on others within a review interval."""


@dataclass(slots=True, eq=False)
class WorkerState:
    """Only `Fleet` writes these fields."""

    member: Member
    liveness: Liveness
    host: str = ""
    """Members of a stage with equal values count as one copy."""
    heartbeat: Heartbeat | None = None
    """The last one from `member.incarnation`."""
    report: Heartbeat | None = None
    """The last one that is also from `member.epoch`."""
    review_time: float = -math.inf
    """Until then, a repetition of `heartbeat` counts only for liveness."""
    role_version: int = 0
    """A membership version that has the worker's current role."""
    voted_version: int = NO_VERSION
    """The last step for which a vote matched the commit record."""
    was_vote_late: bool = False
    needed_version: int = NO_VERSION
    live_time: float = -math.inf
    """When the worker last registered, or stopped being silent."""
    replaced_incarnations: tuple[int, ...] = ()
    total_gap_s: float = 0.0
    """The sum of the unusually long intervals between its heartbeats as a holder."""
    recurring_problem: str = ""
    recurrence_time: float = -math.inf
    """When a heartbeat last showed `recurring_problem`."""
    busy_samples_s: tuple[float, ...] = (0.0,) * BUSY_SAMPLE_COUNT
    usual_busy_s: float = 0.0
    """The median `step_busy_s` of the last steps in this slot, or 0 until most of them are reported."""
    # Every tick reads these several times for each worker, so they are stored when their inputs change.
    is_live: bool = field(init=False)
    is_responsive: bool = field(init=False)
    is_member: bool = field(init=False)
    version: int = field(init=False)
    """The durable version, as far as this leader has evidence of it."""

    def __post_init__(self) -> None:
        self.update_derived_fields()

    def compute_derived_fields(self) -> tuple[bool, bool, bool, int]:
        return (
            self.liveness.phase is not LivenessPhase.SILENT,
            self.liveness.phase is LivenessPhase.RESPONSIVE,
            self.member.role in (Role.HOLDER, Role.LEARNER),
            max(self.voted_version, NO_VERSION if self.report is None else self.report.durable_version),
        )

    def update_derived_fields(self) -> None:
        self.is_live, self.is_responsive, self.is_member, self.version = self.compute_derived_fields()

    @property
    def step_busy_s(self) -> float:
        return 0.0 if self.report is None else self.report.step_busy_s

    @property
    def is_starved(self) -> bool:
        return self.heartbeat is not None and self.heartbeat.is_starved

    @property
    def has_lost_state(self) -> bool:
        """Whether the worker has reported, since it got its role, that it has no version."""
        report = self.report
        return (
            report is not None
            and report.durable_version == NO_VERSION
            and report.membership_version >= self.role_version
        )


def count_hosts(workers: Iterable[WorkerState]) -> int:
    return len({worker.host for worker in workers})


@dataclass(slots=True)
class StageWorkers:
    holders: list[WorkerState] = field(default_factory=list)
    """In the order of their stored replica indexes."""
    learners: list[WorkerState] = field(default_factory=list)
    former_members: list[WorkerState] = field(default_factory=list)

    def get_live_holders(self) -> list[WorkerState]:
        return [worker for worker in self.holders if worker.is_live]

    def get_unstarved_holders(self) -> list[WorkerState]:
        return [worker for worker in self.holders if worker.is_live and not worker.is_starved]

    def get_hosts(self) -> Hosts:
        return {worker.member.name: worker.host for worker in self.holders}

    def is_short_of_holders(self) -> bool:
        return count_hosts(self.get_live_holders()) < QUORUM_SIZE


class Fleet:
    def __init__(self, context: Context, state: StoredState, heard_workers: Collection[str]) -> None:
        self.workers: dict[str, WorkerState] = {}
        self.stages: list[StageWorkers] = []
        self.registrations: dict[str, Heartbeat] = {}
        """Incarnations that wait to be stored."""
        self.change_count = 0
        """Counts the changes of the membership, of liveness, and of the urgent fields of heartbeats."""
        self.has_hosts_for_quorums = False
        """False only for a fleet on one machine, in which each worker counts as a server."""
        self._has_one_host_stage = False
        self._coordinator_set = context.coordinator_set
        self._own_ip_addresses = context.own_ip_addresses
        self._revoked = state.settings.revoked
        self._context = context
        self._state = state
        self._common_delay = CommonDelay()
        self._delay_s = 0.0
        """Added to each timeout. It includes the time for which this leader has left heartbeats unread."""
        self._rollback_evidence = ("", -math.inf)
        self._heartbeat_interval_s = IDLE_HEARTBEAT_INTERVAL_S
        # Workers report to the previous leader until they have this one's first view.
        heard_time = context.get_time() + TIMEOUTS.retry_s
        for member in state.members:
            is_heard = member.name in heard_workers and member.name not in state.settings.revoked
            self._add_worker(member, Liveness(heard_time, is_heard))
        self.apply_members((), ())

    def get_short_stages(self) -> list[int]:
        return [index for index, stage in enumerate(self.stages) if stage.is_short_of_holders()]

    def is_quorum(self, names: Iterable[str]) -> bool:
        """Return whether the members `names` of one stage are on `QUORUM_SIZE` servers."""
        return count_hosts(self.workers[name] for name in names) >= QUORUM_SIZE

    def is_compute_bound(self, step_time_s: float | None) -> bool:
        """Return whether holders' speeds matter more than their links. See journal/racing-replicas.md."""
        counters = (w.report.counters for stage in self.stages for w in stage.holders if w.report)
        compute_s = max(
            (item.compute_s / item.step_count for item in counters if item.step_count), default=0.0
        )
        return step_time_s is not None and compute_s > max(TIMEOUTS.lag_s, MIN_COMPUTE_SHARE * step_time_s)

    def compute_floor_limit(self) -> int:
        """Return the highest retention floor from which every possible survivor can continue."""
        versions = [self._state.head]
        for stage in self.stages:
            versions += map(self.get_durable_version, stage.holders)
            members = (worker.member for worker in stage.learners + stage.former_members)
            versions += (member.last_version for member in members if member.has_unconfirmed_exit)
        return min(versions)

    def iterate_awaited_floors(self) -> Iterator[int]:
        """Yield the base versions of the learners that cannot be promoted until the floor has risen.

        Also yield the version before a new revision, below which a restart needs the earlier code.
        """
        if self._state.progress.retention_floor < (version := self._state.settings.revision_step - 1):
            yield version
        for stage in self.stages:
            for worker in stage.learners:
                version = worker.report.base_version if worker.is_live and worker.report else NO_VERSION
                if self._state.progress.retention_floor < version <= self._state.head:
                    yield version

    def find_worker_needing_commits(self, first_step: int) -> WorkerState | None:
        """Return a copy of a stage whose restart may need a commit record before `first_step`.

        A checkpoint can be of any age, since a holder keeps voting while it fails to write the next one.
        A learner counts only near the head, since a dead one can remain a member indefinitely.
        """
        min_version = self._state.head - log_format.TRIM_MARGIN_STEPS
        for stage in self.stages:
            for worker in stage.holders + stage.learners + stage.former_members:
                member, report = worker.member, worker.report
                is_copy = member.role is Role.HOLDER or member.has_unconfirmed_exit
                base_version = NO_VERSION if report is None else report.base_version
                can_replay = worker.is_member and worker.version >= max(first_step, min_version)
                if (is_copy or can_replay) and max(1, base_version) < first_step:
                    return worker
        return None

    def get_durable_version(self, worker: WorkerState) -> int:
        """Return a lower bound of a holder's durable version, also before it has reported."""
        if worker.version != NO_VERSION:
            return worker.version
        return max(self._state.progress.retention_floor, worker.member.promotion_version)

    def find_voter(self, sender: str, vote: Vote) -> WorkerState | None:
        """Return the sender if the vote is from its current incarnation and epoch."""
        worker = self.workers.get(sender)
        return worker if worker is not None and self.is_vote_current(worker, vote) else None

    def is_vote_current(self, worker: WorkerState, vote: Vote) -> bool:
        member = worker.member
        return (
            worker.is_member
            and (vote.incarnation, vote.epoch) == (member.incarnation, member.epoch)
            and member.name not in self.registrations
        )

    def get_rollback_evidence(self) -> str | None:
        """Describe a live worker that is ahead of the store. Unless this leader is deposed, data was lost."""
        message, heard_time = self._rollback_evidence
        return message if self._context.get_time() - heard_time < TIMEOUTS.demotion_s else None

    def get_repeat_interval(self, min_interval_s: float) -> float:
        """Return the interval for work on all workers that no event requires. It grows with the fleet."""
        return max(min_interval_s, min(TIMEOUTS.retry_s, REPEAT_INTERVAL_S_PER_WORKER * len(self.workers)))

    def get_review_interval(self) -> float:
        """Return for how long the leader may ignore what shows no change. In a small fleet, under a tick."""
        return min(TIMEOUTS.retry_s, REVIEW_INTERVAL_S_PER_WORKER * len(self.workers))

    def count_live_workers(self) -> int:
        return sum(worker.is_live for worker in self.workers.values())

    def handle_repeated_heartbeat(self, sender: str, heartbeat: Heartbeat) -> bool:
        """Return whether a responsive holder has repeated a recent heartbeat, which has its last view."""
        worker, now = self.workers.get(sender), self._context.get_time()
        if worker is None or now >= worker.review_time or not worker.is_responsive:
            return False
        if is_repeated := heartbeat is worker.heartbeat or heartbeat == worker.heartbeat:
            self._record_liveness(worker, now, True, heartbeat.skipped_tick_count)
        return is_repeated

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat, has_last_view: bool) -> WorkerState | None:
        """Record the heartbeat. Return the worker, unless its incarnation is not the stored one."""
        worker = self.workers.get(sender)
        if self._is_ahead_of_store(heartbeat, worker):
            self._record_rollback_evidence(sender)
            return None
        if worker is None or worker.member.incarnation != heartbeat.incarnation:
            self._add_registration(sender, heartbeat, worker)
            return None
        previous, worker.heartbeat = worker.heartbeat, heartbeat
        self.change_count += previous is None or _get_urgent_fields(previous) != _get_urgent_fields(heartbeat)
        has_newer_view = heartbeat.term == self._state.term and (
            previous is None
            or (heartbeat.term, heartbeat.view_sequence) > (previous.term, previous.view_sequence)
        )
        now = self._context.get_time()
        self._record_liveness(worker, now, has_last_view or has_newer_view, heartbeat.skipped_tick_count)
        worker.review_time = now + 2 * self.get_review_interval() * (worker.member.role is Role.HOLDER)
        if heartbeat.epoch == worker.member.epoch:
            self._record_report(worker, heartbeat)
        if heartbeat.counters.corruption_count > (previous.counters.corruption_count if previous else 0):
            if previous is not None and heartbeat.last_corruption == previous.last_corruption:
                worker.recurring_problem, worker.recurrence_time = str(heartbeat.last_corruption), now
            self._context.report_incident("corruption", f"{sender}: {heartbeat.last_corruption}")
        if heartbeat.disk_error not in (None, previous and previous.disk_error):
            self._context.report_incident("disk_error", f"{sender}: {heartbeat.disk_error}")
        if not worker.is_responsive:
            self._update_liveness(worker, now)
        return worker

    def handle_duplicate(self, name: str, address: str) -> None:
        """Another process has sent a heartbeat. Soon after a registration, that can be a delayed one."""
        worker, now = self.workers.get(name), self._context.get_time()
        if worker is not None and now - worker.live_time > TIMEOUTS.demotion_s:
            addresses = f"{worker.member.address} and {address[:MAX_ADDRESS_LENGTH]}"
            worker.recurring_problem = f"two processes have the same name, at {addresses}; stop one"
            worker.recurrence_time = now

    def record_matching_vote(self, name: str, step: int, is_late: bool) -> None:
        worker = self.workers[name]
        if step > worker.voted_version:
            worker.voted_version, worker.was_vote_late = step, is_late
            worker.update_derived_fields()

    def update_liveness(self, is_idle: bool) -> bool:
        """Return whether a worker has fallen silent. If `is_idle`, members may know of no pending step."""
        is_set_changed = (
            self._coordinator_set is not self._context.coordinator_set
            or self._own_ip_addresses is not self._context.own_ip_addresses
        )
        if self._has_one_host_stage or is_set_changed or self._revoked != self._state.settings.revoked:
            self._update_hosts()
        self._heartbeat_interval_s = (
            IDLE_HEARTBEAT_INTERVAL_S if is_idle else compute_heartbeat_interval(self._context.job)
        )
        min_delay_s = 0.0
        if self._state.head == 0:  # No step has shown yet how long heartbeats queue behind the streams.
            self._heartbeat_interval_s = TIMEOUTS.silence_s
            min_delay_s = 0.0 if is_idle else TIMEOUTS.demotion_s - TIMEOUTS.silence_s
        now = self._context.get_time()
        self._common_delay.update_delay(now, sum(len(stage.holders) for stage in self.stages), min_delay_s)
        self._delay_s = self._common_delay.delay_s + self._context.environment.get_backlog_s()
        limit_time = now - self._delay_s - (TIMEOUTS.lag_s - TIMEOUTS.tick_s) - self._heartbeat_interval_s
        limit_time = max(limit_time, now - TIMEOUTS.silence_s)
        suspects = [
            worker
            for worker in self.workers.values()
            if worker.is_live
            and (worker.liveness.acknowledged_time <= limit_time or not worker.is_responsive)
        ]
        return any([self._update_liveness(worker, now) for worker in suspects])  # noqa: C419

    def apply_members(self, changed: Iterable[Member], removed: Iterable[str]) -> None:
        """Take over a membership change that the store has applied."""
        self.change_count += 1
        for name in removed:
            del self.workers[name]
        for member in changed:
            if member.name in self.workers:
                self._apply_member(self.workers[member.name], member)
            else:
                self._add_worker(member, Liveness(self._context.get_time(), is_live=True))
            heartbeat = self.registrations.get(member.name)
            if heartbeat is not None and heartbeat.incarnation == member.incarnation:
                del self.registrations[member.name]
                self.handle_heartbeat(member.name, heartbeat, has_last_view=True)
        self.stages = [StageWorkers() for _ in range(self._context.job.stage_count)]
        for worker in sorted(self.workers.values(), key=lambda w: (w.member.replica_index, w.member.name)):
            if worker.member.stage is not None:
                stage = self.stages[worker.member.stage]
                groups = {Role.HOLDER: stage.holders, Role.LEARNER: stage.learners}
                groups.get(worker.member.role, stage.former_members).append(worker)
        self._update_hosts()

    def check_invariants(self) -> None:
        members, floor = self._state.members, self._state.progress.retention_floor
        is_stored = len(members) == len(self.workers) and all(
            self.workers[m.name].member is m for m in members
        )
        check_invariant(is_stored, "the fleet has the stored membership")
        check_invariant(floor <= self._state.head, "the floor is a committed version")
        for member in members:
            has_stage = member.stage is not None or member.role in (Role.SPARE, Role.RELEASED)
            check_invariant(has_stage and member.epoch <= self._state.membership_version, "a member is valid")
        for worker in self.workers.values():
            fields = (worker.is_live, worker.is_responsive, worker.is_member, worker.version)
            check_invariant(fields == worker.compute_derived_fields(), "derived fields are current")

    def _update_hosts(self) -> None:
        """Commits need two hosts in every stage, unless all nodes are on one host.

        Until every stage has had two, absent workers outside `remote_workers` do not count, or a fleet on one
        machine would wait for its former address.
        """
        self._revoked, self._coordinator_set = self._state.settings.revoked, self._context.coordinator_set
        self._own_ip_addresses = self._context.own_ip_addresses
        self._has_one_host_stage = self._state.head > 0 and not all(
            map(self._has_had_two_hosts, range(len(self.stages)))
        )
        addresses = [
            worker.member.address
            for name, worker in self.workers.items()
            if name not in self._revoked and not (self._has_one_host_stage and self._is_absent(worker))
        ]
        # A worker that joins on this machine has its IP address, even if the coordinator has a DNS name.
        remote = [item for item in addresses if get_host(item).strip("[]") not in self._own_ip_addresses]
        self.has_hosts_for_quorums = (
            any(name not in self._revoked for name in self._context.config.remote_workers)
            or has_several_hosts([*remote, *(item.address for item in self._coordinator_set.endpoints)])
            or has_hosts_for_quorums(addresses, len(self.stages))
        )
        for stage in self.stages:
            for worker in stage.holders + stage.learners:
                member = worker.member
                worker.host = get_host(member.address) if self.has_hosts_for_quorums else member.name

    def _has_had_two_hosts(self, stage: int) -> bool:
        """Return whether the voters of the head, or the holders, of `stage` are on `QUORUM_SIZE` hosts."""
        head = self._state.head
        voter_hosts = {
            self.workers[name].member.get_voting_host(head) if name in self.workers else name
            for name in self._state.commits[head].voters[stage]
        }
        holder_hosts = {get_host(worker.member.address) for worker in self.stages[stage].holders}
        return max(len(voter_hosts), len(holder_hosts)) >= QUORUM_SIZE

    def _is_absent(self, worker: WorkerState) -> bool:
        """Return whether `worker` is released, silent, or a spare that cannot take a stage."""
        role, heartbeat = worker.member.role, worker.heartbeat
        if role is Role.SPARE and heartbeat is not None and (heartbeat.refusal or heartbeat.disk_error):
            return True
        silent_s = worker.liveness.get_silent_s(self._context.get_time())
        return role is Role.RELEASED or (not worker.is_live and silent_s >= TIMEOUTS.demotion_s)

    def _add_worker(self, member: Member, liveness: Liveness) -> None:
        self.workers[member.name] = WorkerState(
            member,
            liveness,
            role_version=self._state.membership_version,
            needed_version=member.last_version,
            live_time=self._context.get_time(),
        )

    def _apply_member(self, worker: WorkerState, member: Member) -> None:
        old, worker.member = worker.member, member
        if member.incarnation != old.incarnation:
            worker.replaced_incarnations = (old.incarnation, *worker.replaced_incarnations)[
                :MAX_REPLACED_INCARNATIONS
            ]
            worker.heartbeat, worker.live_time = None, self._context.get_time()
        if member.epoch != old.epoch:
            worker.report, worker.voted_version = None, NO_VERSION
        if member.stage != old.stage:
            worker.needed_version = NO_VERSION
        if (member.role, member.replica_index) != (old.role, old.replica_index):
            worker.busy_samples_s, worker.usual_busy_s = (0.0,) * BUSY_SAMPLE_COUNT, 0.0
        if member.role is not old.role:
            worker.role_version, worker.was_vote_late = self._state.membership_version, False
            if old.role is Role.HOLDER:
                worker.needed_version, worker.voted_version = member.last_version, NO_VERSION
            elif old.role is not Role.LEARNER:
                worker.liveness.allow_slow_heartbeat(self._context.get_time())
        worker.update_derived_fields()

    def _record_liveness(
        self, worker: WorkerState, now: float, is_acknowledgement: bool, skipped_count: int
    ) -> None:
        gap_s = worker.liveness.record_heartbeat(now, is_acknowledgement, skipped_count)
        if gap_s > TIMEOUTS.lag_s and worker.member.role is Role.HOLDER:
            interval_s = compute_heartbeat_interval(self._context.job)
            worker.total_gap_s += gap_s
            self._common_delay.record_gap(worker.member.name, gap_s, interval_s, now)

    def _record_report(self, worker: WorkerState, heartbeat: Heartbeat) -> None:
        is_new_step = worker.report is None or heartbeat.durable_version > worker.report.durable_version
        if is_new_step and worker.member.role is Role.HOLDER:
            worker.busy_samples_s = (*worker.busy_samples_s[1:], heartbeat.step_busy_s)
            worker.usual_busy_s = statistics.median(worker.busy_samples_s)
        worker.report = heartbeat
        if heartbeat.durable_version == NO_VERSION:
            worker.voted_version = NO_VERSION
        if heartbeat.durable_version != worker.version:
            worker.update_derived_fields()
        if heartbeat.progress is not None and heartbeat.progress.needed_version != NO_VERSION:
            worker.needed_version = heartbeat.progress.needed_version

    def _is_ahead_of_store(self, heartbeat: Heartbeat, worker: WorkerState | None) -> bool:
        has_unexplained_disk = worker is None and self._state.head == 0 and heartbeat.disk_stage is not None
        return has_unexplained_disk or heartbeat.durable_version > self._state.head

    def _record_rollback_evidence(self, sender: str) -> None:
        message = (
            f"{sender} has state that the metadata store, at head {self._state.head}, has no record of. "
            "It may be the last copy: restore the coordinators' newest disks. To continue without it, "
            "stop that worker and keep its data_directory"
        )
        if self.get_rollback_evidence() is None:
            self._context.environment.log_event("worker_ahead_of_store", worker=sender)
        self._rollback_evidence = (message, self._context.get_time())

    def _add_registration(self, sender: str, heartbeat: Heartbeat, worker: WorkerState | None) -> None:
        if worker is not None and worker.is_live and heartbeat.incarnation in worker.replaced_incarnations:
            self.handle_duplicate(sender, heartbeat.address)
            return  # A delayed message of an earlier process, unless that still runs.
        if (
            len(heartbeat.address.encode()) > MAX_ADDRESS_LENGTH
            or len(heartbeat.zone.encode()) > MAX_ZONE_LENGTH
        ):
            self._refuse_worker(
                f"{sender} has address {heartbeat.address[:80]!r} and zone {heartbeat.zone[:80]!r}; "
                f"the limits are {MAX_ADDRESS_LENGTH} and {MAX_ZONE_LENGTH} bytes"
            )
        elif worker is None and len(self.workers) + len(self.registrations) >= MAX_REGISTRATION_COUNT:
            self._refuse_worker(f"{sender} exceeds the limit of {MAX_REGISTRATION_COUNT} workers")
        else:
            self.registrations[sender] = heartbeat

    def _refuse_worker(self, message: str) -> None:
        if all(incident.message != message for incident in self._context.incidents):
            self._context.report_incident("worker_refused", message)

    def _update_liveness(self, worker: WorkerState, now: float) -> bool:
        old_phase = worker.liveness.phase
        worker.liveness.update_phase(now, worker.is_member, self._heartbeat_interval_s, self._delay_s)
        if worker.liveness.phase is not old_phase:
            self.change_count += 1
            if old_phase is LivenessPhase.SILENT:
                worker.live_time = now
            worker.update_derived_fields()
            event = f"worker_{worker.liveness.phase.name.lower()}"
            self._context.environment.log_event(event, worker=worker.member.name)
        return not worker.is_live
