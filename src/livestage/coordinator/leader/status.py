"""Builds the status that operators see."""

import math

from livestage.coordinator.leader.committer import MAX_UNARCHIVED_STEPS
from livestage.coordinator.leader.controls import get_learning_rate_scale
from livestage.coordinator.leader.fleet import WorkerState
from livestage.coordinator.leader.term import Leader
from livestage.coordinator.members import DrainKind
from livestage.coordinator.votes import REQUIRED_VOTE_COUNT
from livestage.protocol.messages import Role, WorkerCounters
from livestage.protocol.status import ClusterStatus, Halt, HaltReason, JobState, StageStatus, WorkerStatus

MAX_LISTED_ITEMS = 8
_HALT_ADVICE = {
    HaltReason.STAGE_LOST: (
        "Restart or uncordon a server that held the stage, with its disk. If every copy is gone, run "
        "`livestage recover`."
    ),
    HaltReason.MODEL_ERROR: "Read the traceback. Run `livestage skip-step` to continue without this batch.",
    HaltReason.VOTES_DISAGREE: (
        "Add a server so that a majority can identify the faulty one, or run `livestage check` to test "
        "whether the model is deterministic."
    ),
    HaltReason.BATCH_UNAVAILABLE: "Restart the coordinators that stored the batch, or submit it again.",
}


def create_status(leader: Leader, live_coordinators: tuple[str, ...]) -> ClusterStatus:
    context, state, fleet = leader.context, leader.state, leader.fleet
    halt = leader.health.find_halt()
    job_state = leader.health.get_job_state(halt)
    summary, advice = _describe_job(leader, job_state, halt)
    head_record = state.commits.get(state.head)
    loss = None if head_record is None or head_record.spec.is_skipped else head_record.reduction.loss
    workers = tuple(_create_worker_status(fleet.workers[name], state.term) for name in sorted(fleet.workers))
    usable_count = sum(w.is_live and not w.is_draining and w.role is not Role.RELEASED for w in workers)
    return ClusterStatus(
        job_name=context.job.name,
        job_id=context.manifest.job_id,
        state=job_state,
        summary=summary,
        advice=advice,
        halt=halt,
        leader=context.name,
        live_coordinators=live_coordinators,
        term=state.term,
        membership_version=state.membership_version,
        generation=state.generation,
        head=state.head,
        tail=state.tail,
        loss=loss if loss is not None and math.isfinite(loss) else None,
        step_time_s=leader.history.step_time_s,
        throttle_s=leader.throttle.delay_s,
        learning_rate_scale=get_learning_rate_scale(state, state.head + 1),
        non_finite_step_count=state.progress.non_finite_step_count,
        last_non_finite_step=state.progress.last_non_finite_step,
        holders_per_stage=max(
            REQUIRED_VOTE_COUNT, min(context.job.holders_per_stage, usable_count // context.job.stage_count)
        ),
        stages=tuple(
            StageStatus(
                stage=index,
                holders=tuple(worker.member.name for worker in stage.get_live_holders()),
                learners=tuple(worker.member.name for worker in stage.learners if worker.is_live),
                offline=tuple(w.member.name for w in stage.holders + stage.learners if not w.is_live),
            )
            for index, stage in enumerate(fleet.stages)
        ),
        workers=workers,
        migrations=leader.migrations.get_statuses(),
        incidents=tuple(context.incidents),
    )


def _create_worker_status(worker: WorkerState, term: int) -> WorkerStatus:
    member, heartbeat = worker.member, worker.heartbeat
    problem = worker.problem
    if heartbeat is not None:
        problem = heartbeat.refusal or heartbeat.disk_error or problem
        if heartbeat.term > term:
            problem = f"it has seen term {heartbeat.term}, but the metadata store has term {term}"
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
        counters=WorkerCounters() if heartbeat is None else heartbeat.counters,
    )


def _format_stages(stages: list[int] | tuple[int, ...]) -> str:
    listed = ", ".join(map(str, stages[:MAX_LISTED_ITEMS]))
    if len(stages) > MAX_LISTED_ITEMS:
        return f"stages {listed} and {len(stages) - MAX_LISTED_ITEMS} more"
    return f"stage {listed}" if len(stages) == 1 else f"stages {listed}"


def _describe_halt(halt: Halt) -> str:
    prefix = f"Halted after step {halt.last_committed_step}:"
    if halt.reason is HaltReason.STAGE_LOST:
        return f"{prefix} no live server has an up-to-date copy of {_format_stages(halt.stages)}."
    if halt.reason is HaltReason.MODEL_ERROR:
        return f"{prefix} model code raised an exception in {_format_stages(halt.stages)}."
    return f"{prefix} {halt.detail}."


def _describe_job(leader: Leader, job_state: JobState, halt: Halt | None) -> tuple[str, str | None]:
    state, fleet = leader.state, leader.fleet
    if halt is not None:
        return _describe_halt(halt), _HALT_ADVICE[halt.reason]
    short_stages = leader.health.get_short_stages()
    if job_state is JobState.STARTING:
        needed_count, live_count = REQUIRED_VOTE_COUNT * len(fleet.stages), fleet.count_live_workers()
        advice = f"Start more workers: {live_count} are live, and the job needs {needed_count}."
        summary = f"Starting: waiting for two holders of {_format_stages(short_stages)}."
        if live_count < needed_count:
            return summary, advice
        if leader.context.job.initial_snapshot is not None:
            return summary, "Run `livestage recover` to send the job's initial_snapshot to the workers."
        return summary, None
    if job_state is JobState.DEGRADED:
        is_copying = all(any(w.is_live for w in fleet.stages[index].learners) for index in short_stages)
        summary = f"Degraded: commits wait for a second holder of {_format_stages(short_stages)}."
        return summary, None if is_copying else "Start or uncordon a server."
    if job_state is JobState.PAUSED:
        return f"Paused after step {state.head}.", "Run `livestage resume` to continue."
    if state.head - state.archived_step >= MAX_UNARCHIVED_STEPS:
        summary = f"Commits wait: no majority of coordinators has the log after step {state.archived_step}."
        return summary, "Check the coordinators' disks."
    if (stuck_s := leader.health.get_stuck_time()) is not None:
        summary = f"Step {state.head + 1} has not committed for {stuck_s:.0f} s."
        return summary, "Check the links between adjacent stages, and the incidents."
    if state.head > 0 and state.progress.last_non_finite_step == state.head:
        return f"Step {state.head} was not applied: its loss or gradient is not finite.", "Check the feed."
    if state.head == state.tail:
        return f"Healthy at step {state.head}, waiting for the next batch.", None
    return f"Healthy at step {state.head}.", None
