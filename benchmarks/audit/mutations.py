"""Shows that each check can fail: one change to a real record must add a violation of the named check."""

import copy
import math
import pickle
from collections.abc import Callable, Iterator
from functools import partial

from benchmarks.audit.checker import CHECKS
from benchmarks.audit.history import (
    DiskCensus,
    Evidence,
    Fault,
    FaultyBatch,
    GradientComparison,
    History,
    LoggedStep,
    Operation,
    Removal,
    StageLoss,
    get_commit_times,
)
from benchmarks.audit.operator_checks import DETECTION_S, ETCD_SUFFIX, HEALTHY_SEVERITIES, STUCK_DETECTION_S
from livestage.protocol.records import ROLLBACK_PRODUCER

Mutation = Callable[[History, Evidence], object]


def _append_call(history: History, kind: str, result: object, **request: object) -> None:
    end_time = history.operations[-1].end_time
    history.operations.append(Operation(kind, request, end_time + 1, end_time + 2, result))


def _append_failed_export(history: History, _: Evidence) -> None:
    _append_call(history, "export", None, file="x")
    history.operations[-1].error = "LivestageError"


def _get_last_submission(history: History) -> Operation:
    return max(history.list_successes("submit"), key=lambda submission: submission.result)


def _insert_stall(history: History, _: Evidence) -> None:
    window = history.windows[-1]
    middle_time, stall_s = (window.start_time + window.end_time) / 2, window.max_stall_s + 0.01
    window.end_time += stall_s
    for operation in history.operations:
        if operation.end_time > middle_time:
            operation.end_time += stall_s


def _kill_voter(history: History, evidence: Evidence) -> None:
    step = max(get_commit_times(history))
    history.faults.append(Fault("kill", evidence.log[step - 1].voters[0][:1], 0.0, float("inf")))


def _add_wrong_halt(history: History, _: Evidence) -> None:
    halt = {"reason": "stage_lost", "last_committed_step": 0, "stages": [0], "last_holders": ["x"]}
    _append_call(history, "status", {"state": "halted", "head": 0, "halt": halt})


def _add_second_leader(history: History, _: Evidence) -> None:
    _append_call(history, "status", history.list_successes("status")[0].result | {"leader": "other"})


def _forget_acknowledgement(history: History, _: Evidence) -> None:
    _append_call(history, "last_sequence", 0, producer=_get_last_submission(history).request["producer"])


def _get_healthy_status(history: History) -> Operation:
    return next(
        status
        for status in history.list_successes("status")
        if status.result["severity"] in HEALTHY_SEVERITIES and status.result["state"] == "running"
    )


def _list_scaled_steps(evidence: Evidence) -> list[LoggedStep]:
    return [entry for entry in evidence.log if any(value is not None for _, value in entry.controls)]


def _repeat_scale(_: History, evidence: Evidence) -> None:
    evidence.log[-1].controls += _list_scaled_steps(evidence)[-1].controls


def _log_scale_early(history: History, evidence: Evidence) -> None:
    """A further scale replaces it in the same record, but that step was not halted."""
    entry = evidence.log[-1]
    history.faulty_batches = [batch for batch in history.faulty_batches if batch.step != entry.step]
    for scale, step in ((9.0, entry.step + 1), (8.0, entry.step)):
        entry.controls.append(("scale_learning_rate", scale))
        _append_call(history, "scale", step, scale=scale)


def _change_repeated_reply(history: History, _: Evidence) -> None:
    repeat = copy.copy(history.list_successes("scale")[0])
    repeat.result, repeat.error = None, "ConflictError"
    history.operations.append(repeat)


def _refuse_applied_scales(history: History, _: Evidence) -> None:
    for scale in history.list_successes("scale"):
        scale.result, scale.error = None, "ConflictError"


def _backdate_last_scale(history: History, evidence: Evidence) -> None:
    values = {value for _, value in _list_scaled_steps(evidence)[-1].controls}
    for scale in history.list_operations("scale"):
        if scale.request["scale"] in values:
            scale.request["given_times"] = [0.0, 1.0]


def _refuse_latest_scale(history: History, _: Evidence) -> None:
    _append_call(history, "scale", None, scale=9.0)
    history.operations[-1].error = "ConflictError"


def _accept_overtaken_command(kind: str, later_kind: str, history: History, _: Evidence) -> None:
    _append_call(history, later_kind, 1)
    _append_call(history, kind, 1, given_times=[0.0, 1.0])


def _revoke_live_worker(history: History, _: Evidence) -> None:
    name = _get_healthy_status(history).result["live_workers"][0]
    history.operations.append(Operation("revoke", {"name": name}, 0.0, 1.0))


def _add_faulty_batch(omitted: str, history: History, evidence: Evidence) -> None:
    """Record a faulty batch with its halt, its export and its skip, except for the one that is `omitted`."""
    evidence.log.append(entry := copy.copy(evidence.log[-1]))
    entry.step, entry.is_skipped = entry.step + 2, omitted != "skip"
    history.faulty_batches.append(FaultyBatch("raise", 0, entry.step))
    _append_call(history, "submit", entry.step)
    if omitted != "halt":
        halt = {"reason": "model_error", "stages": [0]}
        _append_call(history, "status", {"head": entry.step - 1, "halt": halt})
    if omitted != "export":
        _append_call(history, "export", entry.step - 1)


def _add_false_halt(reason: str, history: History, _: Evidence) -> None:
    status = _get_healthy_status(history)
    status.result["halt"] = {"reason": reason, "last_committed_step": 0}
    if reason == "stage_lost":
        history.faults.append(Fault("cut_leader", [], status.start_time, status.end_time + 1))


def _hide_outage(role: str, history: History, _: Evidence) -> None:
    status = _get_healthy_status(history)
    leader, holder = status.result["leader"], status.result["stages"][0]["holders"][0]
    name = {"coordinator": leader, "etcd": leader + ETCD_SUFFIX, "holder": holder}[role]
    history.faults.append(
        Fault("kill", [name], status.start_time - DETECTION_S - 0.01, status.end_time + 0.01)
    )


def _hide_stuck_step(history: History, _: Evidence) -> None:
    for delay_s in (0, STUCK_DETECTION_S):
        _append_call(history, "status", _get_healthy_status(history).result | {"term": 0, "tail": 10**9})
        history.operations[-1].start_time += delay_s


def _allow_unsafe_stop(history: History, evidence: Evidence) -> None:
    names = list(evidence.coordinator_hashes)
    history.faults.append(Fault("kill", [names[0] + ETCD_SUFFIX], history.operations[-1].end_time, math.inf))
    _append_call(history, "safe_to_stop", {"is_safe": True}, nodes=names[-1:])


def _hide_hung_batch(history: History, evidence: Evidence) -> None:
    _add_faulty_batch("halt", history, evidence)
    history.faulty_batches[-1].kind = "hang"
    _append_call(history, "status", {"head": evidence.log[-1].step - 1, "slow_stages": [1]})


def _replace_comparisons(values: tuple[float, float, float], _: History, evidence: Evidence) -> None:
    evidence.gradient_comparisons = [GradientComparison(1, 0, *values)]


def _append_command(history: History, kind: str, exit_code: int, reply: object, **request: object) -> None:
    _append_call(history, kind, {"exit_code": exit_code, "reply": reply, "errors": ""}, **request)


def _add_rollback(error: str, history: History, evidence: Evidence) -> None:
    """Record an acknowledged rollback to step 1 that is correct except for `error`."""
    evidence.log.append(entry := copy.deepcopy(evidence.log[0]))
    entry.step, entry.is_skipped, entry.restored_version = len(evidence.log), True, 1
    if error == "stage":
        entry.state_digests[-1] = "00"
    reply = {"step": entry.step, "last_skipped_step": entry.step + (error == "skip")}
    steps = [_get_last_submission(history).result] if error == "retrain" else []
    if error != "request":
        _append_command(history, "rollback", 0, reply, version=1, retrained_steps=steps)


MUTATIONS: list[tuple[str, str, Mutation]] = [
    ("P1 two copies", "one voter", lambda h, e: setattr(e.log[-1], "voters", [["a"], ["b", "c"]])),
    ("P1 two copies", "a dead voter", _kill_voter),
    ("P1 two copies", "one disk", lambda h, e: h.censuses.append(DiskCensus(1, [["a"]]))),
    ("P1 commits are final", "a lost commit", lambda h, e: e.log.pop(max(get_commit_times(h)) - 1)),
    ("P1 commits are final", "a forked record", lambda h, e: _append_call(h, "record", "00", step=1)),
    ("P2 log", "a gap", lambda h, e: e.log.pop(1)),
    ("P2 log", "a short replica", lambda h, e: next(iter(e.coordinator_hashes.values())).pop()),
    ("P2 replay", "a wrong state", lambda h, e: e.log[-1].state_digests.reverse()),
    ("P2 replay", "a wrong sum", lambda h, e: e.log[-1].sum_digests.append("00")),
    ("step plans", "another shard count", lambda h, e: e.log[0].plan.update(shard_count=0)),
    ("gradients", "one shard's loss", partial(_replace_comparisons, (0.5, 1.0, 0.0))),
    ("gradients", "an omitted shard of 16", partial(_replace_comparisons, (1.0, 15 / 16, 0.0))),
    ("gradients", "noise as large as the gradient", partial(_replace_comparisons, (1.0, 1.0, 1.0))),
    ("quarantines", "a false one", lambda h, e: _append_call(h, "status", {"quarantined_workers": ["a"]})),
    (
        "boots",
        "an early answer",
        lambda h, e: h.faults.append(Fault("boot_without_workers", [], 0, math.inf)),
    ),
    ("forked batches", "a lost batch", lambda h, e: _append_call(h, "forked_submit", 1, digest="00")),
    ("faulty batches", "a hang reported for another stage", _hide_hung_batch),
    ("P3 snapshots", "a wrong tensor", lambda h, e: e.snapshot_differences.update(file=["weight"])),
    ("P3 snapshots", "a failed export", _append_failed_export),
    ("P3 snapshots", "an uncommitted step", lambda h, e: _append_call(h, "export", 10**9, file="x")),
    ("P4 stalls", "a stall just over the limit", _insert_stall),
    ("P5 halts", "an unreported loss", lambda h, e: h.stage_losses.append(StageLoss(0, 0.0, 1.0))),
    ("P5 halts", "a wrong last step", _add_wrong_halt),
    ("P6 batches", "a lost batch", lambda h, e: e.log.pop(_get_last_submission(h).result - 1)),
    ("P6 batches", "a batch in two steps", lambda h, e: e.log.append(e.log[-1])),
    ("P6 batches", "other bytes", lambda h, e: _get_last_submission(h).request.update(digest="00")),
    ("P6 batches", "another step", lambda h, e: setattr(_get_last_submission(h), "result", 1)),
    ("P6 updates", "an applied non-finite step", lambda h, e: e.non_finite_steps.append(0)),
    ("P6 last sequence", "a forgotten batch", _forget_acknowledgement),
    ("commands", "a wrong scale", lambda h, e: setattr(e.log[-1], "learning_rate_scale", 9.0)),
    ("commands", "an ignored pause", lambda h, e: _append_call(h, "pause", 1)),
    ("commands", "an ignored skip", lambda h, e: _append_call(h, "skip", 0, step=0)),
    ("command replies", "an ignored scale", lambda h, e: _append_call(h, "scale", 1, scale=9.0)),
    ("command replies", "a scale applied twice", _repeat_scale),
    ("command replies", "an early scale without a halt", _log_scale_early),
    ("command replies", "two answers to one command", _change_repeated_reply),
    ("command replies", "an applied scale that was refused", _refuse_applied_scales),
    ("command replies", "a pause without a request", lambda h, e: e.log[-1].controls.append(("pause", None))),
    ("command order", "a scale that undoes a later one", _backdate_last_scale),
    ("command order", "a refusal of the latest scale", _refuse_latest_scale),
    ("command order", "a late pause", partial(_accept_overtaken_command, "pause", "resume")),
    ("command order", "a late uncordon", partial(_accept_overtaken_command, "uncordon", "drain")),
    ("removals", "one remaining copy", lambda h, e: h.removals.append(Removal("a", "drain", 1, ["b"]))),
    ("revocations", "a revoked worker that is live", _revoke_live_worker),
    ("faulty batches", "no halt", partial(_add_faulty_batch, "halt")),
    ("faulty batches", "no export", partial(_add_faulty_batch, "export")),
    ("faulty batches", "no skip", partial(_add_faulty_batch, "skip")),
    ("faulty batches", "a skipped good batch", lambda h, e: setattr(e.log[-1], "is_skipped", True)),
    ("false halts", "a halt by a cut-off leader", partial(_add_false_halt, "stage_lost")),
    ("false halts", "a model error on a good batch", partial(_add_false_halt, "model_error")),
    ("health", "a dead coordinator", partial(_hide_outage, "coordinator")),
    ("health", "a dead etcd member", partial(_hide_outage, "etcd")),
    ("health", "a dead holder", partial(_hide_outage, "holder")),
    ("health", "a diverged etcd member", lambda h, e: h.store_digests.append({"a": "00", "b": "01"})),
    ("health", "a stuck step", _hide_stuck_step),
    ("safe to stop", "the loss of etcd's majority", _allow_unsafe_stop),
    ("read recency", "an old export", lambda h, e: _append_call(h, "export", 0, file="x")),
    ("read recency", "a missing record", lambda h, e: _append_call(h, "record", None, step=1)),
    ("read recency", "an old status", lambda h, e: _append_call(h, "status", {"head": 0, "tail": 0})),
    ("exit codes", "a failed rollback", lambda h, e: _append_command(h, "rollback", 1, None)),
    (
        "exit codes",
        "a refusal without a cause",
        lambda h, e: _append_command(h, "update", 1, None, refusal="x"),
    ),
    ("revisions", "a job that was not sent", lambda h, e: e.revised_jobs.update({99: {}})),
    ("revisions", "a return to the old revision", lambda h, e: setattr(e.log[0], "revision", 99)),
    (
        "revisions",
        "a lost update",
        lambda h, e: _append_command(h, "update", 0, {"revision": 99, "step": 1}, job={}),
    ),
    ("schedules", "the old learning rate", lambda h, e: e.learning_rates.append((1, 0.1, 0.2))),
    ("rollbacks", "a stage that is not restored", partial(_add_rollback, "stage")),
    ("rollbacks", "a queued batch that is trained on", partial(_add_rollback, "skip")),
    ("rollbacks", "a batch that is not retrained", partial(_add_rollback, "retrain")),
    ("rollbacks", "an empty step", lambda h, e: setattr(e.log[-1], "producer", ROLLBACK_PRODUCER)),
    ("rollbacks", "a rollback without a request", partial(_add_rollback, "request")),
    ("leadership", "two leaders", _add_second_leader),
    ("errors", "a wrong error", lambda h, e: setattr(_get_last_submission(h), "error", "InvalidInputError")),
]


def find_undetected_mutations(history: History, evidence: Evidence) -> Iterator[str]:
    record = pickle.dumps((history, evidence))
    baseline = {name: set(check(history, evidence)) for name, check in CHECKS.items()}
    for check_name, description, mutate in MUTATIONS:
        check = CHECKS[check_name]
        mutant = pickle.loads(record)
        mutate(*mutant)
        if not set(check(*mutant)) - baseline[check_name]:
            yield f"{check_name} does not detect {description}"
