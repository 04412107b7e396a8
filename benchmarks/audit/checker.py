"""One generator of violations for each promise. journal/promise-audit.md lists the promises."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable

from benchmarks.audit.history import (
    Evidence,
    History,
    Operation,
    ProgressWindow,
    Violations,
    get_commit_times,
)
from benchmarks.audit.operator_checks import OPERATOR_CHECKS, is_given_before
from benchmarks.audit.revision_checks import REVISION_CHECKS, find_rollback_skips
from benchmarks.audit.shard_checks import SHARD_CHECKS

EXPECTED_ERRORS = {
    "submit": {"BackpressureError", "ConflictError"},
    "skip": {"ConflictError", "InvalidInputError"},
    "scale": {"ConflictError"},
    "pause": {"ConflictError"},
    "resume": {"ConflictError"},
    "uncordon": {"ConflictError"},
    "export": {"LivestageError"},
    "release": {"WaitTimeoutError"},
}
"""Besides `UnavailableError`."""
MAX_SURVIVED_STALL_S = 30.0
"""An export survives a crash (P3), so it may fail only during a longer stall than a crash causes (P4)."""


class RunningMaximum:
    """The highest of the values that were reported before a given time."""

    def __init__(self, reports: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(reports)
        self._times = [unix_time for unix_time, _ in ordered]
        self._maxima = list(itertools.accumulate((value for _, value in ordered), max, initial=0))

    def get_maximum(self, unix_time: float) -> int:
        return self._maxima[bisect.bisect_left(self._times, unix_time)]


def create_head_tracker(history: History) -> RunningMaximum:
    return RunningMaximum((unix_time, step) for step, unix_time in get_commit_times(history).items())


def group_submissions(history: History) -> dict[tuple[str, int], list[Operation]]:
    groups = defaultdict(list)
    for submission in history.list_operations("submit"):
        groups[submission.request["producer"], submission.request["sequence"]].append(submission)
    return dict(groups)


def compute_longest_stall(history: History, window: ProgressWindow) -> float:
    times = sorted(t for t in get_commit_times(history).values() if window.start_time < t < window.end_time)
    return max(b - a for a, b in itertools.pairwise([window.start_time, *times, window.end_time]))


def check_two_copies(history: History, evidence: Evidence) -> Violations:
    submissions, commit_times = group_submissions(history), get_commit_times(history)
    kills = [fault for fault in history.faults if fault.kind == "kill"]
    for entry in evidence.log:
        names = [name for voters in entry.voters for name in voters]
        if min(map(len, entry.voters)) < 2 or len(set(names)) != len(names):
            yield f"step {entry.step} has voters {entry.voters}"
        if attempts := submissions.get((entry.producer, entry.sequence)):
            start_time = min(attempt.start_time for attempt in attempts)
            for kill in kills:
                is_within = (
                    kill.start_time < start_time and commit_times.get(entry.step, math.inf) < kill.end_time
                )
                if is_within and (dead := set(kill.nodes) & set(names)):
                    yield f"step {entry.step} has voters {dead} that were dead since before its batch"
    for census in history.censuses:
        if min(map(len, census.workers_by_stage)) < 2:
            yield f"only the disks of {census.workers_by_stage} rebuild step {census.step}"


def check_commits_are_final(history: History, evidence: Evidence) -> Violations:
    log = {entry.step: entry for entry in evidence.log}
    for read in history.list_successes("commits"):
        for step, commit in enumerate(read.result, read.request["first_step"]):
            fields = ("step", "producer", "sequence", "batch_digest", "record_hash", "state_digests")
            if step not in log or any(commit[field] != getattr(log[step], field) for field in fields):
                yield f"a client read {commit} as step {step}, but the log has {log.get(step)}"
    for read in history.list_successes("record"):
        step = read.request["step"]
        if read.result is not None and (step not in log or log[step].record_hash != read.result):
            yield f"{read.request} returned hash {read.result}, which is not in the log"


def check_log(history: History, evidence: Evidence) -> Violations:
    previous_hash = evidence.genesis_hash
    for step, entry in enumerate(evidence.log, 1):
        if entry.step != step or entry.previous_hash != previous_hash:
            yield f"entry {step} has step {entry.step}, and previous_hash {entry.previous_hash}"
        previous_hash = entry.record_hash
    for name, hashes in evidence.coordinator_hashes.items():
        if hashes != [entry.record_hash for entry in evidence.log]:
            yield f"the log of {name}, with {len(hashes)} steps, differs from the copied log"


def check_replay(history: History, evidence: Evidence) -> Violations:
    for entry, digests in zip(evidence.log, evidence.replayed_digests, strict=False):
        if entry.state_digests != digests:
            yield f"step {entry.step} replays to {digests}, but the log has {entry.state_digests}"
            return
    for entry, digests in zip(evidence.log, evidence.replayed_sum_digests, strict=False):
        if entry.sum_digests != digests:
            yield f"step {entry.step} replays to the sums {digests}, but the log has {entry.sum_digests}"


def check_snapshots(history: History, evidence: Evidence) -> Violations:
    for export in history.list_successes("export"):
        if export.request["file"] not in evidence.snapshot_differences:
            yield f"{export.request['file']} has step {export.result}, which is not committed"
    for export in history.list_operations("export"):
        if export.error not in (None, "UnavailableError"):
            window = ProgressWindow("export", MAX_SURVIVED_STALL_S, export.start_time, export.end_time)
            if compute_longest_stall(history, window) <= window.max_stall_s:
                yield f"{export} failed without an outage"
    for name, differences in evidence.snapshot_differences.items():
        if differences:
            yield f"{name} differs from the replay: {differences[:4]}"


def check_stalls(history: History, evidence: Evidence) -> Violations:
    for window in history.windows:
        if (stall_s := compute_longest_stall(history, window)) > window.max_stall_s:
            yield f"{window} has a stall of {stall_s:.1f} s"


def check_halts(history: History, evidence: Evidence) -> Violations:
    """A stage may also continue on an old copy that rolls forward, which the replay checks."""
    heads = create_head_tracker(history)
    halted = [status for status in history.list_successes("status") if status.result["state"] == "halted"]
    for status in halted:
        halt = status.result["halt"]
        if not heads.get_maximum(status.start_time) <= halt["last_committed_step"] == status.result["head"]:
            yield f"{halt} does not name the last committed step"
    for loss in history.stage_losses:
        has_halt = any(
            loss.start_time < status.end_time < loss.end_time
            and status.result["halt"]["reason"] == "stage_lost"
            and loss.stage in status.result["halt"]["stages"]
            and status.result["halt"]["last_holders"]
            for status in halted
        )
        if not has_halt and heads.get_maximum(loss.end_time) - heads.get_maximum(loss.start_time) <= 3:
            yield f"training stopped during {loss}, but no status reported that stage as lost"


def check_batches(history: History, evidence: Evidence) -> Violations:
    submissions = group_submissions(history)
    producers = {producer for producer, _ in submissions}
    last_sequences: dict[str, int] = defaultdict(int)
    logged = {}
    for entry in evidence.log:
        if entry.sequence != last_sequences[entry.producer] + 1:
            yield f"step {entry.step} has sequence {entry.sequence} after {last_sequences[entry.producer]}"
        last_sequences[entry.producer] = entry.sequence
        logged[key := (entry.producer, entry.sequence)] = entry
        digests = {s.request["digest"] for s in submissions.get(key, ()) if s.error != "ConflictError"}
        if entry.producer in producers and entry.batch_digest not in digests:
            yield f"step {entry.step} has a batch that was refused or never submitted as {key}"
    acknowledged = RunningMaximum((s.end_time, s.result) for s in history.list_successes("submit"))
    for key, attempts in submissions.items():
        entry = logged.get(key)
        for attempt in attempts:
            is_logged = entry is not None and entry.batch_digest == attempt.request["digest"]
            if attempt.error is None and not (is_logged and entry.step == attempt.result):
                yield f"{key} was acknowledged as step {attempt.result}, but the log has {entry}"
            if attempt.error == "ConflictError" and (entry is None or is_logged):
                yield f"{key} was refused without a conflict: {attempt.error_message}"
        earlier_step = acknowledged.get_maximum(min(attempt.start_time for attempt in attempts))
        if entry is not None and entry.step <= earlier_step:
            yield f"{key} has step {entry.step}, but step {earlier_step} was acknowledged before it was sent"


def check_updates(history: History, evidence: Evidence) -> Violations:
    """The parameters stay the same in exactly those steps that were skipped or had no finite loss."""
    expected = {entry.step for entry in evidence.log if entry.is_skipped} | set(evidence.non_finite_steps)
    for step in sorted(expected ^ set(evidence.unchanged_steps)):
        yield f"step {step} applied {'an' if step in expected else 'no'} update"


def check_last_sequences(history: History, evidence: Evidence) -> Violations:
    submissions, reads = history.list_operations("submit"), history.list_successes("last_sequence")
    for producer in {read.request["producer"] for read in reads}:
        own = [submission for submission in submissions if submission.request["producer"] == producer]
        lower = RunningMaximum((s.end_time, s.request["sequence"]) for s in own if s.error is None)
        upper = RunningMaximum((s.start_time, s.request["sequence"]) for s in own)
        logged_count = sum(entry.producer == producer for entry in evidence.log)
        for read in (read for read in reads if read.request["producer"] == producer):
            low, high = (
                lower.get_maximum(read.start_time),
                min(logged_count, upper.get_maximum(read.end_time)),
            )
            if not low <= read.result <= high:
                yield f"get_last_sequence({producer!r}) returned {read.result}, expected {low} to {high}"


def check_commands(history: History, evidence: Evidence) -> Violations:
    for previous, entry in itertools.pairwise(evidence.log):
        scales = [value for kind, value in entry.controls if kind == "scale_learning_rate"]
        if entry.learning_rate_scale != (expected := [previous.learning_rate_scale, *scales][-1]):
            yield f"step {entry.step} has the scale {entry.learning_rate_scale}, expected {expected}"
    skips = history.list_operations("skip")
    first_step = min(get_commit_times(history), default=1)
    possible = {skip.request["step"] for skip in skips if skip.error in (None, "UnavailableError")}
    skipped = {entry.step for entry in evidence.log[first_step - 1 :] if entry.is_skipped}
    rollback_steps = find_rollback_skips(evidence)
    for step in skipped - possible - rollback_steps:
        yield f"step {step} was skipped without a request, or after a refusal"
    for step in {skip.result for skip in skips if skip.error is None} - skipped:
        yield f"the skip of step {step} was acknowledged, but the step was applied"
    heads, resumes = create_head_tracker(history), history.list_operations("resume")
    for pause in history.list_successes("pause"):
        end_time = min(
            (resume.start_time for resume in resumes if is_given_before(pause, resume)), default=math.inf
        )
        if steps := set(range(pause.result, heads.get_maximum(end_time) + 1)) - rollback_steps:
            yield f"step {min(steps)} committed although training was paused before it"


def check_read_recency(history: History, evidence: Evidence) -> Violations:
    """A read from the leader reflects every commit that a client saw before the read began."""
    heads = create_head_tracker(history)
    for read in (*history.list_successes("export"), *history.list_successes("copy_log")):
        if read.result < (head := heads.get_maximum(read.start_time)):
            yield f"{read.kind} returned step {read.result} after step {head} had committed"
    tails = RunningMaximum((s.end_time, s.result) for s in history.list_successes("submit"))
    for read in history.list_successes("status"):
        for field, tracker in (("head", heads), ("tail", tails)):
            if read.result[field] < (expected := tracker.get_maximum(read.start_time)):
                yield f"a status has {field} {read.result[field]} after a client saw {expected}"
    for read in history.list_successes("commits"):
        if not read.result and read.request["first_step"] <= heads.get_maximum(read.start_time):
            yield f"{read.request} returned nothing for a committed step"
    for read in history.list_successes("record"):
        if read.result is None and read.request["step"] <= heads.get_maximum(read.start_time):
            yield f"{read.request} returned no record for a committed step"


def check_leadership(history: History, evidence: Evidence) -> Violations:
    leaders: dict[int, str] = {}
    for status in (operation.result for operation in history.list_successes("status")):
        if leaders.setdefault(status["term"], status["leader"]) != status["leader"]:
            yield f"term {status['term']} has two leaders"
        if not status["head"] <= status["tail"] <= len(evidence.log):
            yield f"a status has head {status['head']} and tail {status['tail']} beyond the final log"


def check_errors(history: History, evidence: Evidence) -> Violations:
    yield from history.failures
    replacements = [fault for fault in history.faults if fault.kind == "replacement"]
    for operation in history.operations:
        name = operation.request.get("coordinator")
        is_unknown_name = operation.error_message.startswith(f"coordinator = {name!r}: expected one of")
        if is_unknown_name and any(
            name in fault.nodes and fault.start_time < operation.end_time < fault.end_time
            for fault in replacements
        ):
            continue  # The client has learned that this coordinator was removed.
        if operation.error not in {None, "UnavailableError", *EXPECTED_ERRORS.get(operation.kind, ())}:
            yield f"unexpected error: {operation}"
    for kind in ("submit", "commits", "status", "export", "copy_log", "read_log"):
        if not history.list_successes(kind):
            yield f"no {kind} call succeeded, so the run shows nothing about it"


CHECKS: dict[str, Callable[[History, Evidence], Violations]] = {
    "P1 two copies": check_two_copies,
    "P1 commits are final": check_commits_are_final,
    "P2 log": check_log,
    "P2 replay": check_replay,
    "P3 snapshots": check_snapshots,
    "P4 stalls": check_stalls,
    "P5 halts": check_halts,
    "P6 batches": check_batches,
    "P6 updates": check_updates,
    "P6 last sequence": check_last_sequences,
    "commands": check_commands,
    **OPERATOR_CHECKS,
    **SHARD_CHECKS,
    **REVISION_CHECKS,
    "read recency": check_read_recency,
    "leadership": check_leadership,
    "errors": check_errors,
}
