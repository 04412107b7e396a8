"""The one definition of health: pure functions from facts to conditions."""

import bisect
import math
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise

from msgspec.structs import asdict

from livestage.coordinator.links import describe_missing_links
from livestage.protocol.health import Condition, Severity
from livestage.protocol.health import ConditionKind as Kind
from livestage.protocol.messages import Role
from livestage.protocol.quorum import QUORUM_SIZE, get_host, has_hosts_for_quorums
from livestage.protocol.status import (
    ClusterFacts,
    ClusterStatus,
    CoordinatorFacts,
    CoordinatorStatus,
    Halt,
    HaltReason,
    JobState,
    StageStatus,
    StoreMemberState,
)
from livestage.protocol.text import format_duration, format_names, format_size, format_stages

MIN_STUCK_S = 5.0
"""The longest stall that a planned change may cause."""
FIRST_STEP_STUCK_S = 15.0
"""Applies until the leader has measured a step."""
OVERDUE_FACTOR = 3.0
"""A step or a batch is overdue after this multiple of its usual time."""
FEED_IDLE_NOTICE_S = 30.0
FEED_IDLE_CRITICAL_S = 900.0
MIN_RECURRENCE_RATIO = 0.8
"""An interval between commits recurs if the next shorter one is at least this fraction of it."""
MIN_PERIOD_COUNT = 5
MIN_PERIOD_TIME_SHARE = 0.9
HIGH_BACKLOG_SHARE = 0.8
CERTIFICATE_WARNING_S = 90 * 86400.0
DISK_WARNING_DAYS = 7

CRITICAL, WARNING, NOTICE = Severity.CRITICAL, Severity.WARNING, Severity.NOTICE
_HEADLINE_NOTICES = (Kind.PAUSED, Kind.FEED_IDLE, Kind.WORKER_STARVED, Kind.SLOW_HOLDER)
_HALT_ADVICE = {
    HaltReason.STAGE_LOST: (
        "Restart or uncordon a server that held the stage, with its disk. If every copy is gone, run "
        "`livestage recover`."
    ),
    HaltReason.INSTALLATION_DIFFERS: (
        "Restore the job's installation on those servers and restart them, or adopt theirs with "
        "`livestage update`. Their disks are kept."
    ),
    HaltReason.MODEL_ERROR: (
        "Read the traceback. Run `livestage update` with a corrected model, or `livestage skip-step` to "
        "continue without this batch."
    ),
    HaltReason.UPGRADE_REFUSED: (
        "The job's data is intact. Correct the model, and run `livestage update`. The leader also retries."
    ),
    HaltReason.VOTES_DISAGREE: (
        "Add a server so that a majority can identify the faulty one, or run `livestage check` to test "
        "whether the model is deterministic."
    ),
    HaltReason.BATCH_UNAVAILABLE: "Restart the coordinators that stored the batch, or submit it again.",
}
_OTHER_HISTORY_ADVICE = (
    "Keep that data: it may have the only copy of acknowledged batches, which `livestage history carry-over` "
    "submits."
)
_ALARM_ADVICE = {
    "NOSPACE": "Its database is at its quota. Run `etcdctl compact`, `defrag --cluster` and `alarm disarm`.",
    "CORRUPT": (
        "If one member is named, replace it, then run `etcdctl alarm disarm`. Otherwise create a new etcd "
        "cluster, whose contents the coordinators rebuild."
    ),
}


def get_majority(count: int) -> int:
    return count // 2 + 1


def find_longest_recurring_interval(commit_times: Sequence[float]) -> float:
    """Return an upper bound of the feed's period. An interval that does not recur is an outage."""
    intervals_s = sorted((later - earlier for earlier, later in pairwise(commit_times)), reverse=True)
    for longer_s, shorter_s in pairwise(intervals_s):
        if shorter_s >= MIN_RECURRENCE_RATIO * longer_s:
            return longer_s
    return min(intervals_s, default=0.0)


def find_feed_period(commit_times: Sequence[float]) -> float:
    """Return the longest recurring interval that is typical, as the gaps between a feed's bursts are.

    The intervals of half to all of its length must be frequent, or take nearly all of the time outside
    longer ones. A few similar outages of a steady feed do neither.
    """
    max_s = find_longest_recurring_interval(commit_times)
    intervals_s = sorted(later - earlier for earlier, later in pairwise(commit_times))
    totals_s = list(accumulate(intervals_s, initial=0.0))
    for end in range(bisect.bisect_right(intervals_s, max_s), 0, -1):
        start = bisect.bisect_left(intervals_s, intervals_s[end - 1] / 2)
        similar_s = totals_s[end] - totals_s[start]
        if end - start >= MIN_PERIOD_COUNT or similar_s >= MIN_PERIOD_TIME_SHARE * totals_s[end]:
            return intervals_s[end - 1]
    return 0.0


def list_conditions(facts: CoordinatorFacts) -> tuple[Condition, ...]:
    """Return the conditions, the most severe first, and among equals a cause before its effects.

    Only the leader has `ClusterFacts`. Another coordinator reports the store and the coordinators.
    """
    conditions = [*_check_store(facts), *_check_coordinators(facts), *_check_storage(facts)]
    if isinstance(facts, ClusterFacts):
        conditions += [*_check_progress(facts), *_check_starvation(facts)]
        conditions += [*_check_speeds(facts), *_check_feed(facts)]
        conditions += [*_check_workers(facts), *_check_links(facts), *_check_backup(facts)]
    return tuple(sorted(conditions, key=lambda condition: list(Severity).index(condition.severity)))


def assess_cluster(facts: ClusterFacts) -> ClusterStatus:
    conditions = list_conditions(facts)
    severity = conditions[0].severity if conditions else Severity.OK
    waiting = ", waiting for the next batch" if facts.head == facts.tail else ""
    summary, advice = f"Healthy at step {facts.head}{waiting}.", None
    if is_idle := (idle_s := _get_idle_time(facts)) > FEED_IDLE_NOTICE_S:
        summary = (
            f"Idle at step {facts.head}: no batch has arrived for {format_duration(idle_s)}. "
            f"The feed's usual gaps are {format_duration(_get_feed_period(facts))}."
        )
    if conditions and (not severity.is_healthy or conditions[0].kind in _HEADLINE_NOTICES):
        summary, advice = conditions[0].message, conditions[0].advice
    return ClusterStatus(
        **asdict(facts),
        severity=severity,
        summary=summary,
        advice=advice,
        conditions=conditions,
        is_idle=is_idle,
    )


def _check_store(facts: CoordinatorFacts) -> Iterator[Condition]:
    members = facts.store_members
    for alarm in sorted({alarm for member in members for alarm in member.alarms}):
        names = format_names([member.name for member in members if alarm in member.alarms])
        message = f"etcd refuses writes: alarm {alarm} on {names}."
        yield Condition(Kind.STORE_ALARM, CRITICAL, message, _ALARM_ADVICE.get(alarm))
    healthy_names = {member.name for member in members if member.state is StoreMemberState.HEALTHY}
    healthy_count = len(healthy_names)
    if members and healthy_count == 0:  # A healthy member has served a read, which takes a majority.
        cause = "its members do not reach each other"
        if down := [member for member in members if member.state is StoreMemberState.DOWN]:
            problems = "; ".join(dict.fromkeys(str(member.problem) for member in down))
            cause = f"requests to {format_names([member.name for member in down])} fail ({problems})"
        advice = (
            "Start the etcd members, or restore the network between them; etcd also dials its peers through "
            "an HTTPS_PROXY in its environment, so unset that. But stop and replace a member that was down "
            "while the others ran from old images. If most members have lost their disks, empty all of "
            "them, and create a new cluster."
        )
        if all(member.state is StoreMemberState.DIVERGED for member in members):
            cause = "the contents of its members differ"
            advice = "Empty all members, and create a new cluster. The coordinators rebuild its contents."
        yield Condition(Kind.STORE_MAJORITY_LOST, CRITICAL, f"etcd has no majority: {cause}.", advice)
    for member in members if healthy_count else ():
        share = f"{healthy_count} of {len(members)} members are healthy"
        if member.state is StoreMemberState.DOWN:
            message = f"etcd member {member.name} is down ({member.problem}): {share}."
            advice = (
                "If it lost its disk, or the others were restored from old images, replace it. Otherwise "
                "start it. Do so before you stop another coordinator's host."
            )
            yield Condition(Kind.STORE_MEMBER_DOWN, WARNING, message, advice)
        elif member.state is StoreMemberState.LAGGING:
            message = f"etcd member {member.name} lags ({member.problem}): {share}."
            advice = "Check its disk, and its links to the other members."
            yield Condition(Kind.STORE_MEMBER_LAGGING, WARNING, message, advice)
        elif member.state is StoreMemberState.DIVERGED:
            message = f"etcd member {member.name} has diverged ({member.problem}): {share}."
            advice = "Replace it, as if it had lost its disk, before you stop another coordinator's host."
            yield Condition(Kind.STORE_MEMBER_DIVERGED, WARNING, message, advice)
    links = {
        " and ".join(sorted((member.name, name)))
        for member in members
        for name in healthy_names.intersection(member.unreachable_members)
    }
    if links:
        message = f"etcd has no peer connection between {', or between '.join(sorted(links))}."
        advice = "Restore the network to their peer ports before you stop a coordinator's host."
        yield Condition(Kind.STORE_LINK_DOWN, WARNING, message, advice)
    if facts.store_problem is not None:
        yield Condition(
            Kind.STORE_BEHIND, CRITICAL, f"The history is not confirmed: {facts.store_problem}.", None
        )


def _format_start_advice(absent: Sequence[CoordinatorStatus], suffix: str) -> str:
    """A revoked coordinator cannot rejoin, so it gets other advice."""
    sentences = []
    if names := [coordinator.name for coordinator in absent if not coordinator.is_revoked]:
        sentences.append(f"Start {format_names(names)}{suffix}.")
    if names := [coordinator.name for coordinator in absent if coordinator.is_revoked]:
        sentences.append(
            f"Remove the revoked {format_names(names)} with `livestage change-coordinators`. "
            "A replacement needs a new name."
        )
    return " ".join(sentences)


def _check_coordinators(facts: CoordinatorFacts) -> Iterator[Condition]:
    for name in (coordinator.name for coordinator in facts.coordinators if not coordinator.is_voter):
        advice = "Repeat `livestage change-coordinators` if it no longer runs."
        yield Condition(Kind.COORDINATOR_CHANGING, WARNING, f"{name} is being added or removed.", advice)
    count = len(facts.voters)
    live = [coordinator for coordinator in facts.voters if coordinator.is_live]
    absent = [coordinator for coordinator in facts.voters if not coordinator.is_live]
    down = format_names([coordinator.name for coordinator in absent])
    # A coordinator is silent until it has registered, which an alarm prevents.
    if down and not any(member.alarms for member in facts.store_members):
        if len(live) < get_majority(count):
            message = f"No batch is accepted: {len(live)} of {count} coordinators is no majority."
            advice = _format_start_advice(absent, ", or restore the network between the coordinators")
            yield Condition(Kind.COORDINATOR_MAJORITY_LOST, CRITICAL, message, advice)
        else:
            message = f"Only {len(live)} of {count} coordinators are live: no answer from {down}."
            advice = _format_start_advice(absent, " before you stop another")
            yield Condition(Kind.COORDINATOR_DOWN, WARNING, message, advice)
    unwritable = [coordinator for coordinator in live if not coordinator.is_writable]
    if len(live) - len(unwritable) < get_majority(count) <= len(live):
        names = format_names([coordinator.name for coordinator in unwritable])
        message = f"No majority of coordinators can write: on {names}, {unwritable[0].disk_problem}."
        has_other_history = any(coordinator.has_other_history for coordinator in unwritable)
        advice = _OTHER_HISTORY_ADVICE if has_other_history else "Free space, or repair the disks."
        yield Condition(Kind.COORDINATOR_MAJORITY_LOST, CRITICAL, message, advice)
    if facts.unavailable_step is not None:
        message = f"No live coordinator has step {facts.unavailable_step} in its log."
        advice = "Start the coordinators with their disks, or restore a log from a `livestage log copy`."
        yield Condition(Kind.LOG_UNAVAILABLE, CRITICAL, message, advice)
    for coordinator in live:
        name = coordinator.name
        if coordinator.disk_problem is not None:
            message = f"The disk of {name} has a problem: {coordinator.disk_problem}."
            advice = (
                _OTHER_HISTORY_ADVICE if coordinator.has_other_history else "Free space, or replace the disk."
            )
            yield Condition(Kind.COORDINATOR_DISK_PROBLEM, WARNING, message, advice)
        if coordinator.damaged_step_count:
            message = f"The log of {name} is damaged in {coordinator.damaged_step_count} of its steps."
            advice = "It repairs them from its peers. If this persists, run `livestage log verify`."
            yield Condition(Kind.LOG_DAMAGED, WARNING, message, advice)
        if coordinator.is_refilling and not coordinator.has_other_history:
            message = f"{name} is refilling its log and queue, and is at step {coordinator.last_log_step}."
            advice = "Do not stop another coordinator or replace its disk until this ends."
            yield Condition(Kind.COORDINATOR_REFILLING, WARNING, message, advice)
    remaining_s = (facts.certificate_expiry_time or math.inf) - facts.unix_time
    if remaining_s < CERTIFICATE_WARNING_S:
        message = f"The fleet's certificates expire in {format_duration(max(0.0, remaining_s))}."
        yield Condition(Kind.CERTIFICATES_EXPIRING, WARNING, message, "Run `livestage renew`.")


def _check_storage(facts: CoordinatorFacts) -> Iterator[Condition]:
    for name, storage in ((item.name, item.storage) for item in facts.coordinators if item.is_live):
        free_bytes, time_to_full_s = storage.free_bytes or 0, storage.time_to_full_s
        if time_to_full_s is not None and free_bytes < DISK_WARNING_DAYS * storage.daily_log_bytes:
            message = (
                f"The log will fill the disk of {name} in {format_duration(time_to_full_s)}: "
                f"{format_size(free_bytes)} are free."
            )
            advice = (
                "Add space, set `log_retention_steps` with `livestage update`, or run `livestage log trim`."
            )
            yield Condition(Kind.COORDINATOR_DISK_FILLING, WARNING, message, advice)
        if storage.snapshot_problem is not None:
            message = f"{name} cannot take a snapshot: {storage.snapshot_problem}."
            advice = "Check its disk and its links to the workers. Without snapshots, `recover` takes longer."
            yield Condition(Kind.SNAPSHOT_FAILED, WARNING, message, advice)


def _check_backup(facts: ClusterFacts) -> Iterator[Condition]:
    if facts.backup_time is not None and facts.unix_time > (facts.backup_due_time or math.inf):
        age_s = facts.unix_time - facts.backup_time
        message = f"The newest backup, of step {facts.backup_step}, is {format_duration(age_s)} old."
        advice = "Run `livestage backup URL`, for which trims wait, or else `livestage backup --forget`."
        yield Condition(Kind.BACKUP_OVERDUE, WARNING, message, advice, elapsed_s=age_s)


def _check_links(facts: ClusterFacts) -> Iterator[Condition]:
    live = [coordinator for coordinator in facts.coordinators if coordinator.is_live]
    problems: list[str] = []
    for coordinator in live:
        peers = [peer for peer in live if peer is not coordinator]
        problems += describe_missing_links(facts, coordinator, peers, len(peers))
    if problems:
        message = f"A failover is at risk: {'; '.join(problems)}."
        advice = "Restore the network before you stop a coordinator."
        yield Condition(Kind.COORDINATOR_LINK_DOWN, WARNING, message, advice)


def _check_progress(facts: ClusterFacts) -> Iterator[Condition]:
    hosts = facts.get_worker_hosts()
    short_stages = [s for s in facts.stages if s.count_copies(s.holders, hosts) < QUORUM_SIZE]
    indexes = tuple(stage.stage for stage in short_stages)
    short_names = format_stages(indexes)
    host_advice = _get_host_advice(facts) if short_stages else None
    has_shared_host = any(len(stage.holders) >= QUORUM_SIZE for stage in short_stages)
    host_note = " on separate hosts" if host_advice or has_shared_host else ""
    if facts.halt is not None:
        yield _describe_halt(facts.halt)
    elif facts.state is JobState.STARTING:
        message = f"Starting: waiting for two holders of {short_names}{host_note}."
        yield Condition(Kind.STARTING, WARNING, message, host_advice or _get_starting_advice(facts))
    elif facts.state is JobState.UNRESPONSIVE:
        indexes = tuple(stage.stage for stage in short_stages if not stage.holders)
        message = f"Commits wait: {facts.leader} hears no holder of {format_stages(indexes)}."
        advice = "The job halts unless one returns, or another coordinator reaches one. Stop no other server."
        yield Condition(Kind.STAGE_UNRESPONSIVE, CRITICAL, message, advice, indexes)
    elif facts.state is JobState.DEGRADED:
        message = f"Degraded: commits wait for a second holder of {short_names}{host_note}."
        advice = host_advice or _get_replacement_advice(facts, short_stages)
        yield Condition(Kind.DEGRADED, CRITICAL, message, advice, indexes)
    elif facts.is_split_pending:
        message = f"Paused after step {facts.head}, while `livestage update` stores a new split."
        yield Condition(Kind.PAUSED, NOTICE, message, None)
    elif facts.state is JobState.PAUSED:
        message = f"Paused after step {facts.head}."
        yield Condition(Kind.PAUSED, NOTICE, message, "Run `livestage resume` to continue.")
    elif facts.step_wait_s > _get_stuck_timeout(facts):
        message = f"Step {facts.head + 1} has not committed for {format_duration(facts.step_wait_s)}."
        advice = "Check the links between adjacent stages, and `livestage events`."
        if facts.pending_rollback_version is not None:
            advice = (
                f"The holders load and store step {facts.pending_rollback_version} for a rollback. "
                "Wait, or check their disks."
            )
        if facts.slow_stages:
            advice = (
                f"Model code still runs on every holder of {format_stages(facts.slow_stages)}. "
                "Wait, or run `livestage skip-step` if it hangs."
            )
        if starved_names := _list_starved_members(facts, [s for s in facts.stages if s.is_starved]):
            message += (
                f" It was delayed by {format_names(starved_names)}, where other processes use all CPU time."
            )
            advice = _get_starvation_advice(facts)
        if facts.is_waiting_for_logs:
            advice = "No majority of coordinators has the recent steps in its log. Check their disks."
        yield Condition(Kind.STEP_STUCK, CRITICAL, message, advice, elapsed_s=facts.step_wait_s)


def _get_stuck_timeout(facts: ClusterFacts) -> float:
    if facts.step_time_s is None:
        return FIRST_STEP_STUCK_S
    return facts.throttle_s + max(MIN_STUCK_S + facts.step_time_s, OVERDUE_FACTOR * facts.step_time_s)


def _describe_halt(halt: Halt) -> Condition:
    step, stages = halt.last_committed_step, tuple(s for s in halt.stages if s not in halt.loading_stages)
    if halt.loading_stages and not stages:
        message = f"Loading step {step}: restarted servers read {format_stages(halt.stages)} from disk."
        return Condition(
            Kind.HALTED,
            CRITICAL,
            message,
            "Training resumes by itself if their disks are current. Otherwise it needs `livestage recover`.",
        )
    cause = {
        HaltReason.STAGE_LOST: f"no live server has an up-to-date copy of {format_stages(stages)}",
        HaltReason.UPGRADE_REFUSED: f"this release cannot continue the model: {halt.detail}",
        HaltReason.MODEL_ERROR: f"model code failed in {format_stages(stages)}",
    }.get(halt.reason, halt.detail)
    message = f"Halted after step {step}: {cause}."
    return Condition(Kind.HALTED, CRITICAL, message, _HALT_ADVICE[halt.reason], stages)


def _count_spares(facts: ClusterFacts) -> int:
    spares = (worker for worker in facts.workers if worker.role is Role.SPARE and worker.is_live)
    return sum(not (worker.is_draining or worker.problem or worker.is_starved) for worker in spares)


def _get_replacement_advice(facts: ClusterFacts, stages: list[StageStatus]) -> str:
    if _count_spares(facts) < sum(not stage.learners for stage in stages):
        return "Start or uncordon servers."
    offline = {name for stage in stages for name in stage.offline}
    delays_s = {
        w.name: w.replacement_delay_s for w in facts.workers if w.replacement_delay_s and w.name in offline
    }
    plan = "Other servers take over by themselves."
    if delays_s:
        plan = (
            f"Waiting another {format_duration(math.ceil(max(delays_s.values())))} for "
            f"{format_names(list(delays_s))}, whose return needs no copy. Then a spare takes over."
        )
    return f"{plan} Do not stop the remaining holders."


def _get_host_advice(facts: ClusterFacts) -> str | None:
    """Return `None` unless the live workers are enough in number, and are on too few hosts."""
    addresses = [w.address for w in facts.workers if w.is_live and w.role is not Role.RELEASED]
    stage_count = len(facts.stages)
    if (
        not facts.stages[0].needs_two_hosts
        or len(addresses) < QUORUM_SIZE * stage_count
        or has_hosts_for_quorums(addresses, stage_count)
    ):
        return None
    return (
        "Start or uncordon workers on other hosts: each stage needs two hosts, and the live workers are on "
        f"{format_names(sorted(set(map(get_host, addresses))))}. Only a fleet whose coordinators and workers "
        "all have the same `host` commits on one."
    )


def _get_starting_advice(facts: ClusterFacts) -> str | None:
    needed_count = QUORUM_SIZE * len(facts.stages)
    live_count = sum(worker.is_live for worker in facts.workers)
    if live_count < needed_count:
        return f"Start more workers: {live_count} are live, and the job needs {needed_count}."
    if facts.has_initial_snapshot:
        return "Run `livestage recover` to send the job's initial_snapshot to the workers."
    return None


def _check_feed(facts: ClusterFacts) -> Iterator[Condition]:
    backlog = facts.tail - facts.head
    if facts.last_non_finite_step == facts.head:
        message = f"Step {facts.head} was not applied: its loss or gradient is not finite."
        yield Condition(Kind.NON_FINITE_STEP, WARNING, message, "Check the feed.")
    share, limit = max(
        (backlog / facts.backlog_limit, "max_pending_batches"),
        (facts.backlog_byte_share, "the queue's bytes"),
    )
    if share > HIGH_BACKLOG_SHARE:
        message = f"{backlog} batches wait, {share:.0%} of {limit}. At 100%, producers get backpressure."
        yield Condition(Kind.BACKLOG_HIGH, WARNING, message, "If this persists, feed fewer batches.")
    if (idle_s := _get_idle_time(facts)) > max(FEED_IDLE_NOTICE_S, OVERDUE_FACTOR * _get_feed_period(facts)):
        # A feed with long bursts has few gaps among the recent steps, so a similar gap is only a notice.
        critical_s = max(FEED_IDLE_CRITICAL_S, facts.longest_commit_interval_s / MIN_RECURRENCE_RATIO)
        message = f"No batch has arrived for {format_duration(idle_s)}."
        advice = "Check that the feed runs and has new data."
        yield Condition(
            Kind.FEED_IDLE, CRITICAL if idle_s > critical_s else NOTICE, message, advice, elapsed_s=idle_s
        )


def _get_idle_time(facts: ClusterFacts) -> float:
    start_time = facts.ready_time if facts.last_commit_time is None else facts.last_commit_time
    is_waiting = facts.head == facts.tail and facts.state is JobState.RUNNING
    return facts.unix_time - start_time if is_waiting and start_time is not None else 0.0


def _get_feed_period(facts: ClusterFacts) -> float:
    return facts.longest_commit_interval_s if facts.feed_period_s is None else facts.feed_period_s


def _list_starved_members(facts: ClusterFacts, stages: Sequence[StageStatus]) -> list[str]:
    names = {name for stage in stages for name in stage.holders + stage.learners}
    return [worker.name for worker in facts.workers if worker.is_starved and worker.name in names]


def _get_starvation_advice(facts: ClusterFacts) -> str:
    workers = (w for w in facts.workers if w.is_live and w.role is not Role.RELEASED and not w.is_draining)
    if sum(not (worker.is_starved or worker.problem) for worker in workers) >= QUORUM_SIZE * len(
        facts.stages
    ):
        return "Other servers take over by themselves. Starved servers resume work when their load ends."
    return (
        "Too few servers have idle CPU time. Start or uncordon others, wait until the load ends, or set "
        'priority = "normal" if the other processes may be slowed.'
    )


def _check_starvation(facts: ClusterFacts) -> Iterator[Condition]:
    if names := _list_starved_members(facts, facts.stages):
        message = f"Other processes leave no CPU time on {format_names(names)}."
        if indexes := [stage.stage for stage in facts.stages if stage.is_starved]:
            message += f" That delays the commits of {format_stages(indexes)}."
        yield Condition(Kind.WORKER_STARVED, NOTICE, message, _get_starvation_advice(facts))


def _check_speeds(facts: ClusterFacts) -> Iterator[Condition]:
    if (slow := facts.slow_holder) is not None and _get_idle_time(facts) <= FEED_IDLE_NOTICE_S:
        message = (
            f"{slow.worker} slows the job: commits wait {slow.delay_s:.2f} s for its vote in stage "
            f"{slow.stage}, and a step takes {facts.step_time_s or 0.0:.2f} s."
        )
        advice = "Check its CPU, disk and link. If it is not replaced by itself, drain it."
        if not (facts.stages[slow.stage].learners or _count_spares(facts)):
            advice = "Check its CPU, disk and link. No server is free to replace it: start or uncordon one."
        yield Condition(Kind.SLOW_HOLDER, NOTICE, message, advice)


def _check_workers(facts: ClusterFacts) -> Iterator[Condition]:
    for drain in facts.drains_at_risk:
        deadline = next(worker.drain_deadline for worker in facts.workers if worker.name == drain.worker)
        message = f"The drain of {drain.worker} is at risk: {drain.risk}."
        if deadline is not None:
            remaining = format_duration(abs(deadline - facts.unix_time))
            is_ahead = deadline > facts.unix_time
            message += (
                f" Its deadline is in {remaining}." if is_ahead else f" Its deadline was {remaining} ago."
            )
        advice = "Start or uncordon another server, or cancel the drain."
        yield Condition(Kind.DRAIN_AT_RISK, WARNING, message, advice)
    configured_count = facts.configured_holders
    registered_count = sum(not worker.is_revoked for worker in facts.workers)
    possible_count = min(configured_count, registered_count // len(facts.stages))
    reduced = [stage for stage in facts.stages if QUORUM_SIZE <= len(stage.holders) < possible_count]
    if reduced:
        names = format_stages([stage.stage for stage in reduced])
        message = f"Fewer than the configured {configured_count} holders are live in {names}."
        yield Condition(Kind.LOW_REDUNDANCY, WARNING, message, _get_replacement_advice(facts, reduced))
    yield from _check_hosts(facts)
    yield from _check_zones(facts)
    if faulty := [worker for worker in facts.workers if worker.is_live and worker.problem]:
        others = f" {len(faulty) - 1} more have a problem." if len(faulty) > 1 else ""
        message = f"{faulty[0].name} has a problem: {faulty[0].problem}.{others}"
        yield Condition(Kind.WORKER_PROBLEM, WARNING, message, "See `livestage status --workers`.")
    if quarantined := [worker.name for worker in facts.workers if worker.is_live and worker.is_quarantined]:
        message = f"Quarantined for a wrong result: {format_names(quarantined)}."
        advice = "Test the memory and CPU, then run `livestage uncordon`."
        yield Condition(Kind.WORKER_QUARANTINED, WARNING, message, advice)
    if possible_count < configured_count:
        message = (
            f"Registered workers: {registered_count}. {configured_count} holders for each stage "
            f"need {configured_count * len(facts.stages)}."
        )
        yield Condition(Kind.FLEET_TOO_SMALL, NOTICE, message, "Start or add workers.")


def _check_hosts(facts: ClusterFacts) -> Iterator[Condition]:
    """Report the stages that commit on one host, unless the fleet has no other."""
    hosts = facts.get_worker_hosts()
    indexes = [
        stage.stage
        for stage in facts.stages
        if not stage.needs_two_hosts and len(stage.holders) > len(set(map(hosts.get, stage.holders))) == 1
    ]
    if indexes and len({hosts[w.name] for w in facts.workers if w.role is not Role.RELEASED}) > 1:
        message = f"All holders of {format_stages(indexes)} are on one host."
        yield Condition(Kind.LOW_REDUNDANCY, WARNING, message, "Start or add workers on other hosts.")


def _check_zones(facts: ClusterFacts) -> Iterator[Condition]:
    """Report the stages whose holders share a zone, while another zone has a server for them."""
    zones = {worker.name: worker.zone for worker in facts.workers}
    spare_zones = {w.zone for w in facts.workers if w.role is Role.SPARE and w.is_live and not w.is_draining}
    indexes = [
        stage.stage
        for stage in facts.stages
        if len(stage.holders) > len(set(map(zones.get, stage.holders))) == 1
        and len(spare_zones.union(zones[name] for name in stage.holders + stage.learners)) > 1
    ]
    if indexes:
        message = f"All holders of {format_stages(indexes)} are in one zone."
        yield Condition(
            Kind.LOW_REDUNDANCY, WARNING, message, "Servers of another zone take over by themselves."
        )
