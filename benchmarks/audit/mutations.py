"""Shows that each check can fail: one change to a real record must add a violation of the named check."""

import copy
from collections.abc import Callable, Iterator

from benchmarks.audit.checker import CHECKS, get_commit_times
from benchmarks.audit.history import DiskCensus, Evidence, Fault, History, Operation, StageLoss

Mutation = Callable[[History, Evidence], object]


def _append_call(history: History, kind: str, result: object, **request: object) -> None:
    end_s = history.operations[-1].end_s
    history.operations.append(Operation(kind, request, end_s + 1, end_s + 2, result))


def _get_last_submission(history: History) -> Operation:
    return max(history.list_successes("submit"), key=lambda submission: submission.result)


def _insert_stall(history: History, _: Evidence) -> None:
    window = history.windows[-1]
    middle_s, stall_s = (window.start_s + window.end_s) / 2, window.max_stall_s + 0.01
    window.end_s += stall_s
    for operation in history.operations:
        if operation.end_s > middle_s:
            operation.end_s += stall_s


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


MUTATIONS: list[tuple[str, str, Mutation]] = [
    ("P1 two copies", "one voter", lambda h, e: setattr(e.log[-1], "voters", [["a"], ["b", "c"]])),
    ("P1 two copies", "a dead voter", _kill_voter),
    ("P1 two copies", "one disk", lambda h, e: h.censuses.append(DiskCensus(1, [["a"]]))),
    ("P1 commits are final", "a lost commit", lambda h, e: e.log.pop(max(get_commit_times(h)) - 1)),
    ("P1 commits are final", "a forked record", lambda h, e: _append_call(h, "record", "00", step=1)),
    ("P2 log", "a gap", lambda h, e: e.log.pop(1)),
    ("P2 log", "a short replica", lambda h, e: next(iter(e.coordinator_hashes.values())).pop()),
    ("P2 replay", "a wrong state", lambda h, e: e.log[-1].state_digests.reverse()),
    ("P3 snapshots", "a wrong tensor", lambda h, e: e.snapshot_differences.update(file=["weight"])),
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
    ("commands", "an ignored scale", lambda h, e: _append_call(h, "scale", 1, scale=9.0)),
    ("commands", "an ignored pause", lambda h, e: _append_call(h, "pause", 1)),
    ("commands", "an ignored skip", lambda h, e: _append_call(h, "skip", 0, step=0)),
    ("read recency", "an old export", lambda h, e: _append_call(h, "export", 0, file="x")),
    ("read recency", "a missing record", lambda h, e: _append_call(h, "record", None, step=1)),
    ("read recency", "an old status", lambda h, e: _append_call(h, "status", {"head": 0, "tail": 0})),
    ("leadership", "two leaders", _add_second_leader),
    ("errors", "a wrong error", lambda h, e: setattr(_get_last_submission(h), "error", "InvalidInputError")),
]


def find_undetected_mutations(history: History, evidence: Evidence) -> Iterator[str]:
    for check_name, description, mutate in MUTATIONS:
        check = CHECKS[check_name]
        mutant = copy.deepcopy((history, evidence))
        mutate(*mutant)
        if not set(check(*mutant)) - set(check(history, evidence)):
            yield f"{check_name} does not detect {description}"
