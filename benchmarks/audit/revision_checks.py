"""One generator of violations for each promise about changes. journal/revision-audit.md lists them."""

import itertools
import math
import signal
from collections import Counter

from benchmarks.audit.history import Evidence, History, Operation, Violations, get_commit_times
from livestage.protocol.records import ROLLBACK_PRODUCER


def list_rollback_steps(evidence: Evidence) -> list[range]:
    """Return each rollback's step, with the skipped steps that follow it."""
    ranges = []
    for entry in evidence.log:
        if entry.restored_version is not None:
            ranges.append(range(entry.step, entry.step + 1))
        elif entry.is_skipped and ranges and ranges[-1].stop == entry.step:
            ranges[-1] = range(ranges[-1].start, entry.step + 1)
    return ranges


def find_rollback_skips(evidence: Evidence) -> set[int]:
    return {step for steps in list_rollback_steps(evidence) for step in steps}


def check_exit_codes(history: History, evidence: Evidence) -> Violations:
    """A command succeeds despite crashes of nodes. An update that cannot work fails, and names the cause."""
    for call in (call for kind in ("update", "rollback", "recover") for call in history.list_successes(kind)):
        exit_code, errors = call.result["exit_code"], " ".join(call.result["errors"].split())
        if refusal := call.request.get("refusal"):
            if exit_code != 1 or refusal not in errors:
                yield f"{call.kind} returned {call.result}, expected a refusal with {refusal!r}"
        elif exit_code not in (0, -signal.SIGKILL):
            yield f"{call.kind} failed: {call.result}"
        elif call.kind == "recover" and call.request["stage"] not in call.result["reply"]["stages"]:
            yield f"recover returned {call.result} after the loss of stage {call.request['stage']}"


def check_revisions(history: History, evidence: Evidence) -> Violations:
    """Each revision is one whole job file that was not refused, and starts at the step that was returned."""
    updates = history.list_successes("update")
    possible = [call.request["job"] for call in updates if call.result["exit_code"] != 1]
    for number, job in evidence.revised_jobs.items():
        if job in possible:
            possible.remove(job)
        else:
            yield f"revision {number} has the job {job}, which was refused, not sent, or applied twice"
    for previous, entry in itertools.pairwise(evidence.log):
        if entry.revision < previous.revision:
            yield f"step {entry.step} has revision {entry.revision} after revision {previous.revision}"
    for call in updates:
        if reply := call.result["reply"]:
            step = next((entry.step for entry in evidence.log if entry.revision == reply["revision"]), None)
            if step != reply["step"] or evidence.revised_jobs.get(reply["revision"]) != call.request["job"]:
                yield f"update returned {reply}, but that revision starts at step {step}, or has another job"


def check_schedules(history: History, evidence: Evidence) -> Violations:
    """The revision's schedule continues at the number of updates, which a rollback also restores."""
    for step, actual, expected in evidence.learning_rates:
        if not math.isclose(actual, expected):
            yield f"step {step} has the learning rate {actual}, expected {expected}"


def check_rollbacks(history: History, evidence: Evidence) -> Violations:
    """A rollback restores all stages, skips only queued batches, and retrains exactly the chosen ones."""
    calls, log = history.list_successes("rollback"), evidence.log
    possible = Counter(call.request["version"] for call in calls if call.result["exit_code"] != 1)
    digests = [evidence.initial_digests, *(entry.state_digests for entry in log)]
    ranges, commit_times = list_rollback_steps(evidence), get_commit_times(history)
    send_times: dict[str, float] = {}
    for submission in history.list_operations("submit"):
        send_times.setdefault(submission.request["digest"], submission.start_time)

    def has_retrained_batches(call: Operation, step: int) -> bool:
        chosen = (log[chosen_step - 1] for chosen_step in call.request["retrained_steps"])
        expected = [entry.batch_digest for entry in chosen if entry.batch_digest in send_times]
        return [entry.batch_digest for entry in log if entry.producer == f"retrain-{step}"] == expected

    for entry in log:
        if entry.producer == ROLLBACK_PRODUCER and entry.restored_version is None:
            yield f"step {entry.step} has no rows, and restores no step"
    for steps in ranges:
        version = log[steps.start - 1].restored_version
        if not any(c.request["version"] == version and has_retrained_batches(c, steps.start) for c in calls):
            yield f"the rollback in step {steps.start} has the retrained batches of no command"
        possible[version] -= 1
        if possible[version] < 0:
            yield f"step {steps.start} restores step {version}, which was refused, not sent, or applied twice"
        if any(digests[step] != digests[version] for step in steps):
            yield f"the steps {steps} do not have the state of step {version} in all stages"
        if send_times.get(log[steps[-1] - 1].batch_digest, 0.0) > commit_times.get(steps.start, math.inf):
            yield f"step {steps[-1]} is skipped, but its batch was sent after the rollback"
    for call in calls:
        if reply := call.result["reply"]:
            steps = range(reply["step"], reply["last_skipped_step"] + 1)
            if steps not in ranges or log[steps.start - 1].restored_version != call.request["version"]:
                yield f"{call.request} returned {reply}, but the log's rollbacks have the steps {ranges}"
            if not has_retrained_batches(call, steps.start):
                yield f"the batches of {call.request} are not in the log once more, in order"


REVISION_CHECKS = {
    "exit codes": check_exit_codes,
    "revisions": check_revisions,
    "schedules": check_schedules,
    "rollbacks": check_rollbacks,
}
