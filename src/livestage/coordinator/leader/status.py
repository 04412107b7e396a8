"""Reads the facts for the status from the leader's parts. `coordinator.health` judges them."""

import math
from collections.abc import Sequence

from msgspec.structs import asdict, replace

from livestage.coordinator.health import find_feed_period, find_longest_recurring_interval
from livestage.coordinator.leader import bottlenecks
from livestage.coordinator.leader.committer import MAX_UNARCHIVED_STEPS
from livestage.coordinator.leader.controls import get_learning_rate_scale
from livestage.coordinator.leader.fleet import WorkerState, count_hosts
from livestage.coordinator.leader.term import Leader
from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.desired_state import find_replacement_delays
from livestage.coordinator.readiness import STALLED_DISK_PROBLEM
from livestage.protocol.messages import Role, WorkerCounters
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.status import (
    ClusterFacts,
    CoordinatorFacts,
    DrainStatus,
    Halt,
    HaltReason,
    JobState,
    MigrationStatus,
    StageStatus,
    WorkerStatus,
)
from livestage.protocol.timeouts import TIMEOUTS


def collect_facts(
    leader: Leader, common: CoordinatorFacts, step_wait_s: float, commit_times: Sequence[float]
) -> ClusterFacts:
    context, state, fleet = leader.context, leader.state, leader.fleet
    halt, backup = _find_halt(leader), state.settings.backup
    head_record = state.commits.get(state.head)
    loss = None if head_record is None or head_record.spec.is_skipped else head_record.reduction.loss
    stages = tuple(_create_stage_status(leader, index) for index in range(len(fleet.stages)))
    delays_s = _find_replacement_delays(leader) if any(stage.offline for stage in stages) else {}
    workers = tuple(
        _create_worker_status(
            leader, fleet.workers[name], leader.migrations.get_problem(name), delays_s.get(name)
        )
        for name in sorted(fleet.workers)
    )
    usable_count = sum(w.is_live and not w.is_draining and w.role is not Role.RELEASED for w in workers)
    assignments = [leader.assignments.get_next_assignment(index) for index in range(len(stages))]
    interval_s = leader.clock.compute_mean_period(context.get_time())
    shard_count = leader.assignments.count_shards(state.head + 1)
    is_stage_missing = halt is None and state.head > 0 and not all(stage.holders for stage in stages)
    return ClusterFacts(
        **asdict(common),
        job_name=context.job.name,
        job_id=context.manifest.job_id,
        has_initial_snapshot=context.job.initial_snapshot is not None,
        state=JobState.UNRESPONSIVE if is_stage_missing else leader.health.get_job_state(halt),
        halt=halt,
        leader=context.name,
        live_coordinators=tuple(item.name for item in common.coordinators if item.is_live),
        term=state.term,
        membership_version=state.membership_version,
        generation=state.generation,
        head=state.head,
        tail=state.tail,
        loss=loss if loss is not None and math.isfinite(loss) else None,
        step_time_s=leader.clock.step_time_s,
        step_wait_s=step_wait_s,
        last_commit_time=_find_last_commit_time(leader, common.unix_time),
        longest_commit_interval_s=find_longest_recurring_interval(commit_times),
        feed_period_s=find_feed_period(commit_times),
        ready_time=_find_ready_time(leader, common.unix_time),
        backlog_limit=context.config.max_pending_batches,
        backlog_byte_share=leader.sequencer.compute_byte_share(),
        slow_holder=leader.effectiveness.commit_delays.get_slow_holder(),
        slow_stages=leader.list_slow_stages(),
        is_waiting_for_logs=state.head - state.archived_step >= MAX_UNARCHIVED_STEPS,
        throttle_s=leader.throttle.get_step_delay(),
        learning_rate_scale=get_learning_rate_scale(state, state.head + 1),
        non_finite_step_count=state.progress.non_finite_step_count,
        last_non_finite_step=state.progress.last_non_finite_step,
        configured_holders=context.job.target_holder_count,
        holders_per_stage=max(
            QUORUM_SIZE, min(context.job.target_holder_count, usable_count // context.job.stage_count)
        ),
        data_parallel_size=shard_count,
        useful_compute_share=_compute_useful_share(stages, workers, shard_count),
        stages=stages,
        revision=context.manifest.revision or 0,
        spike_count=state.progress.spike_count,
        last_spike_step=state.progress.last_spike_step,
        rollbacks=state.progress.rollbacks,
        pending_rollback_version=pending.target.version if (pending := state.get_active_rollback()) else None,
        retrain_batch_count=sum(map(len, state.list_retrained_ranges())),
        last_rollback_id=state.settings.rollback.attempt_id if state.settings.rollback else 0,
        backup_step=None if backup is None else backup.step,
        backup_time=None if backup is None else backup.unix_s,
        backup_due_time=None if backup is None else backup.compute_due_time(context.manifest.state_bytes),
        needs_upgrade=context.job.needs_upgrade,
        revision_step=state.settings.revision_step,
        split_step=state.settings.split_step,
        is_split_pending=leader.splits.is_holding,
        is_earlier_revision_needed=any(
            (worker.report.base_version if worker.report else 0) < state.settings.revision_step - 1
            for stage in fleet.stages
            for worker in stage.holders
        ),
        rows_per_s=bottlenecks.compute_row_rate(state.commits.values(), interval_s),
        busy_share=bottlenecks.compute_busy_share(fleet, interval_s),
        slowest_stage=bottlenecks.find_slowest_stage(fleet, assignments),
        slowest_link=bottlenecks.find_slowest_link(fleet, assignments, leader.clock.step_time_s or 0.0),
        workers=workers,
        migrations=tuple(_end_offline_migration(leader, item) for item in leader.migrations.get_statuses()),
        drains_at_risk=_list_drains_at_risk(leader, workers),
        incidents=tuple(context.incidents),
    )


def _find_last_commit_time(leader: Leader, unix_time: float) -> float | None:
    """The monotonic clock gives the age of this term's commit, and a lower bound for an earlier term's."""
    if (record := leader.state.commits.get(leader.state.head)) is None:
        return None
    measured_time = unix_time - (leader.context.get_time() - leader.clock.last_commit_time)
    return measured_time if record.term == leader.state.term else min(measured_time, record.committed_unix_s)


def _find_ready_time(leader: Leader, unix_time: float) -> float | None:
    """The stored times of the assignments outlive a change of the leader."""
    if leader.state.head or leader.fleet.get_short_stages():
        return None
    stored_time = max(
        sorted(worker.member.migration_time for worker in stage.holders)[QUORUM_SIZE - 1]
        for stage in leader.fleet.stages
    )
    return min(stored_time, unix_time - (leader.context.get_time() - leader.membership.change_time))


def _create_stage_status(leader: Leader, index: int) -> StageStatus:
    stage, assignment = leader.fleet.stages[index], leader.assignments.get_next_assignment(index)
    # A holder that has abandoned its state keeps its role until it has a view, and the leader has settled.
    stateless_names = leader.context.stateless_workers if leader.state.head else ()
    holders = tuple(w.member.name for w in stage.get_live_holders() if w.member.name not in stateless_names)
    return StageStatus(
        stage=index,
        holders=holders,
        learners=tuple(worker.member.name for worker in stage.learners if worker.is_live),
        offline=tuple(w.member.name for w in stage.holders + stage.learners if not w.is_live),
        shards=tuple(tuple(filter(holders.__contains__, names)) for names in assignment.list_shard_holders()),
        is_starved=index in leader.diagnosis.delayed_stages,
        needs_two_hosts=leader.fleet.has_hosts_for_quorums,
    )


def _find_replacement_delays(leader: Leader) -> dict[str, float]:
    roster = leader.membership.create_roster()
    return dict(item for stage in roster.stages for item in find_replacement_delays(roster, stage).items())


def _compute_useful_share(
    stages: tuple[StageStatus, ...], workers: tuple[WorkerStatus, ...], shard_count: int
) -> float:
    if any(len(stage.holders) < QUORUM_SIZE for stage in stages):
        return 0.0
    worker_count = sum(worker.is_live and worker.role is not Role.RELEASED for worker in workers)
    return shard_count * len(stages) / max(map(StageStatus.count_serial_shards, stages)) / worker_count


def _find_halt(leader: Leader) -> Halt | None:
    halt = leader.health.find_halt()
    if halt is None or halt.reason is not HaltReason.STAGE_LOST:
        return halt
    refusals = {
        name: heartbeat.refusal
        for name, worker in leader.fleet.workers.items()
        if worker.is_live
        and (heartbeat := worker.heartbeat)
        and heartbeat.refusal
        and heartbeat.disk_stage in halt.stages
    }
    if not refusals:
        stages, is_loading = leader.fleet.stages, leader.migrations.is_loading
        loading = tuple(index for index in halt.stages if any(map(is_loading, stages[index].learners)))
        return replace(halt, loading_stages=loading)
    names = tuple(sorted(refusals))
    detail = f"the servers with the state refuse the job ({names[0]}: {refusals[names[0]]})"
    return replace(halt, reason=HaltReason.INSTALLATION_DIFFERS, last_holders=names, detail=detail)


def _create_worker_status(
    leader: Leader, worker: WorkerState, problem: str | None, replacement_delay_s: float | None
) -> WorkerStatus:
    member, heartbeat, term = worker.member, worker.heartbeat, leader.state.term
    if leader.reachability.is_undialable(member.name):
        cause = f"its peers cannot dial {member.address}: check its address, firewall and port forwarding"
        problem = cause if problem is None else f"{problem}, and {cause}"
    if leader.context.get_time() - worker.recurrence_time < TIMEOUTS.trend_s:
        problem = worker.recurring_problem
    if heartbeat is not None:
        problem = STALLED_DISK_PROBLEM if heartbeat.is_disk_stalled else problem
        problem = heartbeat.refusal or heartbeat.disk_error or problem
        if heartbeat.term > term:
            problem = f"it has seen term {heartbeat.term}, but the metadata store has term {term}"
    # A removed name can be added again, with another key.
    is_in_service = worker.is_member or (worker.is_live and member.role is not Role.RELEASED)
    is_joined = member.name in leader.state.settings.joined_keys
    is_removed = member.name in leader.context.removed_names and not (is_in_service or is_joined)
    return WorkerStatus(
        name=member.name,
        address=member.address,
        zone=member.zone,
        role=member.role,
        stage=member.stage if worker.is_member else None,
        is_live=worker.is_live,
        is_draining=member.drain is not None and member.role is not Role.RELEASED,
        is_quarantined=member.drain is DrainKind.QUARANTINE,
        is_permanent=member.is_permanent,
        durable_version=worker.version,
        problem=problem,
        software_version="" if heartbeat is None else heartbeat.software_version,
        counters=WorkerCounters() if heartbeat is None else heartbeat.counters,
        drain_deadline=None if member.role is Role.RELEASED else member.drain_deadline,
        replacement_delay_s=None if worker.is_live else replacement_delay_s,
        is_revoked=member.name in leader.state.settings.revoked or is_removed,
        is_joined=is_joined,
        is_starved=leader.diagnosis.is_starvation_lasting(member.name),
    )


def is_step_due(leader: Leader) -> bool:
    """Return whether the next step should commit once it has a batch: the job is not starting or paused."""
    state = leader.state
    is_paused = state.settings.pause_step is not None and state.settings.pause_step <= state.head + 1
    return not (
        is_paused or leader.splits.is_holding or (state.head == 0 and leader.fleet.get_short_stages())
    )


def _end_offline_migration(leader: Leader, migration: MigrationStatus) -> MigrationStatus:
    """An offline learner keeps its stage in case it returns, but nothing is being copied."""
    worker, context = leader.fleet.workers.get(migration.learner), leader.context
    if migration.ended_unix_s is not None or worker is None or worker.is_live:
        return migration
    heard_time = context.environment.get_unix_time() - worker.liveness.get_silent_s(context.get_time())
    return replace(migration, ended_unix_s=max(migration.started_unix_s, heard_time))


def _list_drains_at_risk(leader: Leader, workers: tuple[WorkerStatus, ...]) -> tuple[DrainStatus, ...]:
    """The forecast costs a placement, so it is made only while some stage would lack its quorum or links."""
    staying = ((w for w in stage.get_live_holders() if not w.member.drain) for stage in leader.fleet.stages)
    names = [worker.name for worker in workers if worker.is_draining and not worker.is_quarantined]
    has_quorums = all(count_hosts(holders) >= QUORUM_SIZE for holders in staying)
    if not names or (has_quorums and not leader.membership.drain_probes.has_blocking_stage()):
        return ()
    return tuple(status for status in leader.membership.get_forecast().get_statuses(names) if status.risk)
