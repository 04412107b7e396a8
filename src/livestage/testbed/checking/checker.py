"""Checks promises P1 to P6 on a history and its log. `docs/scenarios.md` lists the checks."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

import blake3
import msgspec
from msgspec import Struct

from livestage.protocol.records import LEADER_PRODUCERS, CommitRecord
from livestage.testbed.checking.evidence import Evidence
from livestage.testbed.checking.history import History, WorkerDisk
from livestage.testbed.checking.timeline import Interval, Timeline, subtract_intervals

PLANNED_STALL_LIMIT_S = 5.0
RECOVERY_LIMIT_S = 30.0
MAX_VIOLATIONS_PER_CHECK = 20
_MAX_STEPS_IN_FLIGHT = 2
"""When a stage's last member fails, one step can have its votes and another be committed but unobserved."""


class Violation(Struct, frozen=True):
    promise: str
    """`P1` to `P6`, or `run` for a process or client that failed."""
    message: str


def check_history(history: History, evidence: Evidence) -> list[Violation]:
    timeline = Timeline(history)
    checks = [
        ("P1", _check_voters(evidence)),
        ("P1", _check_disks(timeline, evidence)),
        ("P2", _check_log_order(evidence)),
        ("P2", _check_log_agreement(history, evidence)),
        ("P2", _check_replay(history, evidence)),
        ("P3", _check_exports(history, evidence)),
        ("P4", _check_stalls(timeline)),
        ("P5", _check_halts(timeline)),
        ("P6", _check_batches(history, evidence)),
    ]
    violations = []
    for promise, check in checks:
        messages = list(check)
        if (omitted_count := len(messages) - MAX_VIOLATIONS_PER_CHECK) > 0:
            messages[MAX_VIOLATIONS_PER_CHECK:] = [f"{omitted_count} more violations of the same check"]
        violations += [Violation(promise, message) for message in messages]
    return violations


def _hash_record(record: CommitRecord) -> bytes:
    return blake3.blake3(msgspec.msgpack.encode(record)).digest()


def _check_voters(evidence: Evidence) -> Iterator[str]:
    for record in evidence.records:
        if evidence.manifest is not None and len(record.voters) != len(evidence.manifest.stages):
            yield f"step {record.step} has voters for {len(record.voters)} stages"
        for stage, voters in enumerate(record.voters):
            if len(set(voters)) < 2:
                yield f"step {record.step}, stage {stage} was committed with voters {list(voters)}"
        for name, count in Counter(name for voters in record.voters for name in set(voters)).items():
            if count > 1:
                yield f"{name} voted for {count} stages of step {record.step}"


def _find_rebuildable_version(disk: WorkerDisk, stage: int, evidence: Evidence) -> int:
    """Return the newest committed version that the checkpoints and step records give, or -1."""
    results = {record.step: record.results[stage] for record in evidence.records}
    state_digests = {step: result.state_digest.hex() for step, result in results.items()}
    if evidence.manifest is not None:
        state_digests[0] = evidence.manifest.stages[stage].initial_digest.hex()
    # The record of a sharded step has the gradient's sums, and no backward stream.
    sharded_steps = {record.step for record in evidence.records if record.spec.is_sharded}
    replayable_steps = {
        record.step
        for record in disk.records
        if record.stage == stage
        and (result := results.get(record.step)) is not None
        and record.forward_digest == result.forward_input.hex()
        and (record.step in sharded_steps or record.backward_digest == result.backward_input.hex())
    }
    newest_version = -1
    for checkpoint in disk.checkpoints:
        version = checkpoint.version
        if checkpoint.stage == stage and checkpoint.state_digest == state_digests.get(version):
            while version + 1 in replayable_steps:
                version += 1
            newest_version = max(newest_version, version)
    return newest_version


def _has_left_stage(history: History, node: str, stage: int) -> bool:
    """Return whether the leader's last stored membership lets `node` delete its state of `stage`."""
    newest = max(history.final_memberships, key=lambda membership: membership.version, default=None)
    return newest is not None and newest.version > 0 and newest.stages.get(node) != stage


def _check_disks(timeline: Timeline, evidence: Evidence) -> Iterator[str]:
    """A stopped holder's disk must rebuild the last step that counted its vote."""
    history = timeline.history
    if evidence.log_error is not None or not history.samples:
        return
    for index, disk in enumerate((*history.crash_disks, *history.final_disks)):
        own_faults = [fault for fault in history.faults if fault.node == disk.node]
        restarts = [fault.get_end_s() for fault in own_faults if fault.disk != "keep"]
        damaged_s = max((time_s for time_s in restarts if time_s <= disk.time_s), default=None)
        votes = [
            (commit.summary.step, stage)
            for commit in history.commits
            if commit.observed_s <= disk.time_s and (damaged_s is None or commit.observed_s > damaged_s)
            for stage, voters in enumerate(commit.summary.voters)
            if disk.node in voters
        ]
        if not votes:
            continue
        step, stage = votes[-1]
        is_holder = disk.node in timeline.get_sample(disk.time_s).stages[stage].holders
        if index >= len(history.crash_disks) and _has_left_stage(history, disk.node, stage):
            continue
        if is_holder and (version := _find_rebuildable_version(disk, stage, evidence)) < step:
            yield (
                f"{disk.node} voted for step {step} of stage {stage}, but at {disk.time_s:.1f} s its disk "
                f"rebuilds only version {version}"
            )
    if not (history.final_disks and evidence.records and history.commits):
        return
    last_record, last_commit_s = evidence.records[-1], history.commits[-1].observed_s
    damaged = {f.node for f in history.faults if f.disk != "keep" and f.get_end_s() >= last_commit_s}
    for stage, voters in enumerate(last_record.voters):
        copy_count = len(damaged & set(voters)) + sum(
            _find_rebuildable_version(disk, stage, evidence) >= last_record.step
            for disk in history.final_disks
            if any(checkpoint.stage == stage for checkpoint in disk.checkpoints)
        )
        if copy_count < 2:
            yield f"the last step, {last_record.step}, of stage {stage} is on {copy_count} disks"


def _check_log_order(evidence: Evidence) -> Iterator[str]:
    if evidence.log_error is not None:
        yield f"the log cannot be read: {evidence.log_error}"
    if evidence.manifest is None:
        return
    previous_hash = blake3.blake3(evidence.manifest.job_id.encode()).digest()
    for step, record in enumerate(evidence.records, start=1):
        if record.step != step:
            yield f"entry {step} of the log has step {record.step}"
        if record.previous_hash != previous_hash:
            yield f"previous_hash of step {record.step} is not the hash of the entry before it"
        previous_hash = _hash_record(record)
        for stage, (result, following) in enumerate(pairwise(record.results)):
            # A sharded step logs only the output digests of its tensors, which the replay verifies.
            if result.backward_input != following.backward_output or (
                not record.spec.is_sharded and result.forward_output != following.forward_input
            ):
                yield f"stages {stage} and {stage + 1} used different boundary tensors in step {record.step}"


def _check_log_agreement(history: History, evidence: Evidence) -> Iterator[str]:
    hashes = {record.step: _hash_record(record).hex() for record in evidence.records}
    for expected_step, commit in enumerate(history.commits, start=1):
        step = commit.summary.step
        if step != expected_step:
            yield f"a client observed step {step} where it expected step {expected_step}"
        if step not in hashes:
            yield f"step {step} was observed as committed, but is not in the log"
        elif hashes[step] != commit.summary.record_hash:
            yield f"the log's record of step {step} is not the one that a client observed"
    for name, own_hashes in history.coordinator_logs.items():
        for step, record_hash in own_hashes.items():
            if hashes.get(step, record_hash) != record_hash:
                yield f"the disk of {name} has a different record of step {step}"


def _check_replay(history: History, evidence: Evidence) -> Iterator[str]:
    if evidence.replay_error is not None:
        yield f"the replay failed: {evidence.replay_error}"
    elif (export := history.final_export) is not None and export.step is not None:
        if not evidence.records or export.step != evidence.records[-1].step:
            yield f"the final weights are those of step {export.step}, which is not the last step of the log"
        elif not evidence.is_snapshot_equal.get(export.path):
            yield f"{export.path} differs from the replay of step {export.step}"


def _check_exports(history: History, evidence: Evidence) -> Iterator[str]:
    committed_steps = {0, *(record.step for record in evidence.records)}
    for export in history.exports:
        if export.step is None:
            continue
        if export.step not in committed_steps:
            yield f"{export.path} has step {export.step}, which is not committed"
        elif evidence.is_snapshot_equal.get(export.path) is False:
            yield f"{export.path} differs from the replay of step {export.step}"


def _check_stalls(timeline: Timeline) -> Iterator[str]:
    """The longer limit applies from a fault until `RECOVERY_LIMIT_S` after it.

    A restart is planned, and a slow server or link is no fault that P4 excuses.
    """
    fault_windows = {
        Interval(
            fault.start_s, (fault.start_s if fault.kind == "crash" else fault.get_end_s()) + RECOVERY_LIMIT_S
        )
        for fault in timeline.history.faults
        if fault.kind != "slow"
    }
    impossible = timeline.no_copy_intervals + timeline.find_quorum_losses()
    fault_windows |= {Interval(item.start_s, item.end_s + RECOVERY_LIMIT_S) for item in impossible}
    for timing in timeline.measured_steps:
        service = Interval(timing.start_s, timing.end_s)
        outcome = "committed" if timing.is_committed else "still uncommitted"
        for part in subtract_intervals(service, fault_windows):
            if (
                part.start_s == timing.start_s
                and part.duration_s - timeline.baseline_s > PLANNED_STALL_LIMIT_S
            ):
                yield (
                    f"step {timing.step} stalled for {part.duration_s - timeline.baseline_s:.1f} s from "
                    f"{part.start_s:.1f} s with no fault; the limit is {PLANNED_STALL_LIMIT_S:g} s"
                )
        fault_starts = [window.start_s for window in fault_windows if window.end_s > timing.start_s]
        affected = Interval(max(timing.start_s, min(fault_starts, default=timing.end_s)), timing.end_s)
        for part in subtract_intervals(affected, impossible):
            if part.duration_s > RECOVERY_LIMIT_S:
                yield (
                    f"step {timing.step} was {outcome} {part.duration_s:.1f} s after a fault or return at "
                    f"{part.start_s:.1f} s; the limit is {RECOVERY_LIMIT_S:g} s"
                )


def _check_halts(timeline: Timeline) -> Iterator[str]:
    history, quorum_losses = timeline.history, timeline.find_quorum_losses()
    for stage, interval in timeline.find_outages(has_all_members=True):
        inside = [t for t in timeline.steps if t.is_committed and interval.start_s < t.end_s < interval.end_s]
        for index, timing in enumerate(inside):
            if index >= _MAX_STEPS_IN_FLIGHT or timing.due_s > interval.start_s:
                yield f"step {timing.step} committed at {timing.end_s:.1f} s, while stage {stage} had no copy"
        samples = [sample for sample in history.samples if interval.start_s < sample.time_s < interval.end_s]
        samples.append(timeline.get_sample(interval.start_s))
        is_reported = any(sample.halt is not None and stage in sample.halt.stages for sample in samples)
        parts = subtract_intervals(interval, quorum_losses)
        if not is_reported and any(part.duration_s > RECOVERY_LIMIT_S for part in parts):
            yield f"stage {stage} had no copy from {interval.start_s:.1f} s, and no status reported its halt"


def _check_batches(history: History, evidence: Evidence) -> Iterator[str]:
    submissions = {(item.producer, item.sequence): item for item in history.submissions}
    logged_steps: dict[tuple[str, int], int] = {}
    for record, digest in zip(evidence.records, evidence.batch_digests, strict=True):
        key = (record.batch.producer, record.batch.sequence)
        if key in logged_steps:
            yield f"batch {key} is in steps {logged_steps[key]} and {record.step}"
        logged_steps[key] = record.step
        if (
            record.batch.producer in LEADER_PRODUCERS
            and record.spec.is_skipped
            and not record.batch.row_count
        ):
            continue
        if key not in submissions:
            yield f"step {record.step} has batch {key}, which was never submitted"
        elif {digest, record.spec.batch_digest.hex()} != {submissions[key].batch_digest}:
            yield f"step {record.step} does not have the bytes that were submitted as batch {key}"
    acknowledged = {key: item.step for key, item in submissions.items() if item.step is not None}
    for step, count in Counter(acknowledged.values()).items():
        if count > 1:
            yield f"{count} batches were acknowledged as step {step}"
    last_step = evidence.records[-1].step if evidence.records else 0
    for key, step in acknowledged.items():
        if (step <= last_step or key in logged_steps) and logged_steps.get(key) != step:
            yield f"batch {key} was acknowledged as step {step}, but logged as {logged_steps.get(key)}"
        elif history.final_tail is not None and step > history.final_tail:
            yield f"batch {key} was acknowledged as step {step}, but the tail is {history.final_tail}"
