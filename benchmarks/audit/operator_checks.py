"""One generator of violations for each promise to operators. journal/operator-audit.md lists them."""

import itertools
import math
from collections import Counter, defaultdict

from benchmarks.audit.history import Evidence, History, Operation, Violations, get_commit_times
from benchmarks.audit.revision_checks import find_rollback_skips

DETECTION_S = 4.0
"""The manual gives an etcd member 2.5 s to answer, and a holder 3 s. The rest is the sampling period."""
STUCK_DETECTION_S = 15.0 + DETECTION_S
"""The manual's limit for a leader that has measured no step, which is the longest for the audit's job."""
MAX_HALT_DELAY_S = 30.0
ETCD_SUFFIX = "-etcd"
CRASH_KINDS = ("kill", "pause", "drop_both", "drop_in", "drop_out", "partition")
HEALTHY_SEVERITIES = ("ok", "notice")
CONTROL_KINDS = {"scale": "scale_learning_rate", "pause": "pause", "resume": "resume"}


def get_given_times(operation: Operation) -> tuple[float, float]:
    """Return the interval in which a command was given. It is the same for all of its attempts."""
    start_time, end_time = operation.request.get("given_times", (operation.start_time, operation.end_time))
    return start_time, end_time


def is_given_before(first: Operation, second: Operation) -> bool:
    return get_given_times(first)[1] < get_given_times(second)[0]


def can_overtake(command: Operation, attempt: Operation) -> bool:
    """A request without a ticket can count as given when it arrives."""
    start_time, end_time = get_given_times(command)
    if "ticket" not in command.request:
        end_time = command.end_time
    return get_given_times(attempt)[0] < end_time and start_time < attempt.end_time


def group_attempts(history: History, kind: str) -> list[list[Operation]]:
    groups = defaultdict(list)
    for operation in history.list_operations(kind):
        groups[get_given_times(operation)].append(operation)
    return list(groups.values())


def list_down_nodes(history: History, start_time: float, end_time: float) -> set[str]:
    """Return the nodes that one fault kept down during the whole interval."""
    return {
        name
        for fault in history.faults
        if fault.kind in CRASH_KINDS and fault.start_time < start_time and end_time < fault.end_time
        for name in fault.nodes
    }


def check_command_replies(history: History, evidence: Evidence) -> Violations:
    """All answers to a command agree, and the log has exactly the commands that the answers imply."""
    first_step = min(get_commit_times(history), default=1)
    logged = [
        (k, entry.step, value) for entry in evidence.log[first_step - 1 :] for k, value in entry.controls
    ]
    faulty_steps = {batch.step for batch in history.faulty_batches}
    replaced_steps = {
        value: entry.step
        for entry in evidence.log
        if entry.step in faulty_steps
        for value in [value for kind, value in entry.controls if kind == CONTROL_KINDS["scale"]][:-1]
    }  # A command during a halt moves an older, pending scale to its own step.
    unanswered = []
    for kind, control_kind in CONTROL_KINDS.items():
        for attempts in group_attempts(history, kind):
            value = attempts[0].request.get("scale")
            steps = {attempt.result for attempt in attempts if attempt.error != "UnavailableError"}
            if len(steps) > 1:
                yield f"the attempts of {attempts[0]} got the steps {steps}, where None is a refusal"
            if not steps:
                unanswered.append((control_kind, value))
            for step in (min(item, replaced_steps.get(value, item)) for item in steps - {None}):
                if (control_kind, step, value) in logged:
                    logged.remove((control_kind, step, value))
                elif step <= len(evidence.log):
                    yield f"{attempts[0]} was acknowledged for step {step}, whose record lacks it"
    for kind, step, value in logged:
        if (kind, value) in unanswered:
            unanswered.remove((kind, value))
        elif kind in CONTROL_KINDS.values():
            yield f"step {step} has {kind} with value {value}, which was refused, not sent, or applied twice"


def check_command_order(history: History, evidence: Evidence) -> Violations:
    scales = {operation.request["scale"]: operation for operation in history.list_operations("scale")}
    applied = [scales[value] for entry in evidence.log for _, value in entry.controls if value in scales]
    for earlier, later in itertools.combinations(applied, 2):
        if is_given_before(later, earlier):
            yield f"{later} undid {earlier}, which was given later"
    for refusal in history.list_operations("scale"):
        others = (other for other in scales.values() if other.request != refusal.request)
        if refusal.error == "ConflictError" and not any(can_overtake(other, refusal) for other in others):
            yield f"{refusal} was refused, but no later command had been given"
    for kinds in (("pause", "resume"), ("resume", "pause"), ("drain", "uncordon"), ("uncordon", "drain")):
        for attempts, other in itertools.product(
            group_attempts(history, kinds[0]), history.list_successes(kinds[1])
        ):
            first = attempts[0]
            is_overtaken = is_given_before(first, other) and other.end_time < first.start_time
            has_same_target = first.request.get("workers") == other.request.get("workers")
            if is_overtaken and has_same_target and any(attempt.error is None for attempt in attempts):
                yield f"{first} was accepted after {other}, which was given later"


def check_removals(history: History, evidence: Evidence) -> Violations:
    for removal in history.removals:
        if len(removal.remaining_copies) < 2:
            yield f"fewer than two copies remained after {removal}"


def check_revocations(history: History, evidence: Evidence) -> Violations:
    for revocation in history.list_successes("revoke"):
        name, deadline = revocation.request["name"], revocation.end_time + DETECTION_S
        for status in history.list_successes("status"):
            if status.start_time > deadline and name in status.result["live_workers"]:
                yield f"{name} is live at {status.start_time}, after its revocation at {revocation.end_time}"


def check_faulty_batches(history: History, evidence: Evidence) -> Violations:
    """Exactly the faulty batches are reported and skipped. The job can be exported meanwhile."""
    commit_times = get_commit_times(history)
    faulty_steps = {batch.step for batch in history.faulty_batches}
    for batch in history.faulty_batches:
        reports = [
            status
            for status in history.list_successes("status")
            if status.result["head"] == batch.step - 1
            and (
                status.result["slow_stages"] == [batch.stage]
                if batch.kind == "hang"
                else (halt := status.result["halt"])
                and (halt["reason"], halt["stages"]) == ("model_error", [batch.stage])
            )
        ]
        due_time = max(
            [commit_times.get(batch.step - 1, 0.0)]
            + [call.end_time for call in history.list_successes("submit") if call.result == batch.step]
        )
        delay_s = min((status.end_time for status in reports), default=math.inf) - due_time
        if delay_s > MAX_HALT_DELAY_S:
            yield f"{batch} was reported for its stage after {delay_s:.1f} s"
        if not any(export.result == batch.step - 1 for export in history.list_successes("export")):
            yield f"no export succeeded during the halt at {batch}"
    skipped_steps = faulty_steps | find_rollback_skips(evidence)
    for entry in evidence.log[min(commit_times, default=1) - 1 :]:
        if entry.is_skipped != (entry.step in skipped_steps):
            yield f"step {entry.step} has is_skipped={entry.is_skipped}; the faulty steps are {faulty_steps}"


def check_false_halts(history: History, evidence: Evidence) -> Violations:
    cuts = [fault for fault in history.faults if fault.kind == "cut_leader"]
    faulty_steps = {batch.step for batch in history.faulty_batches if batch.kind != "hang"}
    for status in history.list_successes("status"):
        if (halt := status.result["halt"]) is None:
            continue
        is_faulty = halt["last_committed_step"] + 1 in faulty_steps
        if halt["reason"] == "votes_disagree" or is_faulty != (halt["reason"] == "model_error"):
            yield f"no fault explains {halt}"
        if any(cut.start_time < status.end_time < cut.end_time for cut in cuts):
            yield f"{status.result['leader']} reported {halt} while only a leader was cut off"


def check_health(history: History, evidence: Evidence) -> Violations:
    """A healthy status has no coordinator, etcd member or holder that is down, and no stuck step."""
    for digests in history.store_digests:
        if len(set(digests.values())) > 1:
            yield f"the status was healthy, but the etcd members have different contents: {digests}"
    due_times: dict[tuple[int, int], float] = {}
    for operation in history.list_successes("status"):
        status, start_time = operation.result, operation.start_time
        key = status["term"], status["head"]
        if status["tail"] == status["head"] or status["state"] == "paused":
            due_times.pop(key, None)
        else:
            due_times.setdefault(key, operation.end_time)
        if status["severity"] not in HEALTHY_SEVERITIES:
            continue
        needed = {name for stage in status["stages"] for name in stage["holders"]}
        needed |= {name + suffix for name in evidence.coordinator_hashes for suffix in ("", ETCD_SUFFIX)}
        if down := needed & list_down_nodes(history, start_time - DETECTION_S, operation.end_time):
            yield f"{status['summary']!r} at {start_time}, with {sorted(down)} down for over {DETECTION_S} s"
        if status["halt"] or start_time - due_times.get(key, math.inf) > STUCK_DETECTION_S:
            yield f"{status['summary']!r} at {start_time}, although the next step is halted or stuck"


def check_stop_assessments(history: History, evidence: Evidence) -> Violations:
    """`safe-to-stop` counts only nodes that answer after the request, so it gets no detection time."""
    hosts = set(evidence.coordinator_hashes)
    for call in history.list_successes("safe_to_stop"):
        down = list_down_nodes(history, call.start_time, call.end_time)
        remaining = hosts - set(call.request["nodes"]) - {name.removesuffix(ETCD_SUFFIX) for name in down}
        if call.result["is_safe"] and len(remaining) <= len(hosts) // 2:
            yield f"{call} leaves only {sorted(remaining)}, since {sorted(down)} were down"


def check_boots(history: History, evidence: Evidence) -> Violations:
    """Coordinators that have heard no holder since their start acknowledge nothing before `start`."""
    calls = [call for kind in ("submit", *CONTROL_KINDS) for call in history.list_successes(kind)]
    for boot in (fault for fault in history.faults if fault.kind == "boot_without_workers"):
        for call in calls:
            if boot.start_time < call.start_time and call.end_time < boot.end_time:
                yield f"{call} was acknowledged during {boot}"


def check_forked_batches(history: History, evidence: Evidence) -> Violations:
    """After `history carry-over`, each batch of the abandoned history is in exactly one step."""
    step_counts = Counter(entry.batch_digest for entry in evidence.log)
    for call in history.list_successes("forked_submit"):
        if (step_count := step_counts[call.request["digest"]]) != 1:
            yield f"the batch of {call} is in {step_count} steps"


OPERATOR_CHECKS = {
    "boots": check_boots,
    "forked batches": check_forked_batches,
    "command replies": check_command_replies,
    "command order": check_command_order,
    "removals": check_removals,
    "revocations": check_revocations,
    "faulty batches": check_faulty_batches,
    "false halts": check_false_halts,
    "health": check_health,
    "safe to stop": check_stop_assessments,
}
