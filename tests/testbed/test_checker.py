"""Each check accepts a correct history, and fails on one that is mutated in one way."""

import msgspec
import pytest
from msgspec.structs import replace

from livestage.protocol.records import (
    LossMode,
    StepPlan,
)
from livestage.testbed.checking.checker import check_history
from livestage.testbed.checking.history import (
    Fault,
    StoredMembership,
    WorkerDisk,
    load_history,
    save_history,
)
from livestage.testbed.checking.timeline import Timeline
from livestage.testbed.scenarios import figures
from tests.support.scenario_runs import (
    HOLDERS,
    SCENARIO,
    SERVICE_S,
    crash_and_delay,
    create_result,
    create_run,
    create_sample,
    delay_commits,
    digest,
)


def throttle_and_delay(history):
    history.faults.append(Fault(node="server-0", kind="slow", start_s=0.0, end_s=history.end_s))
    delay_commits(history, 14, 5.1)


def change_record(evidence, step, **fields):
    evidence.records[step - 1] = replace(evidence.records[step - 1], **fields)


def change_item(items, index, **fields):
    items[index] = replace(items[index], **fields)


def lose_stage(history, end_s, disk="keep"):
    history.faults += [
        Fault(node=name, kind="crash", start_s=2.7, end_s=end_s, disk=disk) for name in HOLDERS[1]
    ]


def halt_and_resume(history, resume_delay_s=1.0, is_reported=True):
    lose_stage(history, end_s=53.5)
    delay_commits(history, 14, 50 + resume_delay_s)
    if is_reported:
        history.samples += [create_sample(5.0, halted_stage=1), create_sample(54.0)]


def empty_final_disk(history, *stages_by_version):
    """`e` has replaced `a`, whose stage in each version of the membership is in `stages_by_version`."""
    history.final_disks[0] = replace(history.final_disks[0], node="e")
    history.final_disks.append(WorkerDisk(node="a", time_s=1000.0, checkpoints=[], records=[]))
    history.final_memberships = [
        StoredMembership(version=version, stages={} if stage is None else {"a": stage})
        for version, stage in enumerate(stages_by_version)
    ]


MUTATIONS = {
    "one voter": (
        "P1",
        "committed with voters",
        lambda h, e: change_record(e, 20, voters=(("a", "a"), HOLDERS[1])),
    ),
    "voter of two stages": (
        "P1",
        "for 2 stages",
        lambda h, e: change_record(e, 20, voters=(HOLDERS[0],) * 2),
    ),
    "stage without voters": ("P1", "voters for 1", lambda h, e: change_record(e, 20, voters=HOLDERS[:1])),
    "vote before the record": ("P1", "only version 12", lambda h, e: h.crash_disks[0].records.pop()),
    "gap in the records": ("P1", "only version 7", lambda h, e: h.crash_disks[0].records.pop(2)),
    "wrong record": (
        "P1",
        "only version 8",
        lambda h, e: change_item(h.crash_disks[0].records, 3, forward_digest=""),
    ),
    "wrong checkpoint": (
        "P1",
        "version -1",
        lambda h, e: change_item(h.crash_disks[0].checkpoints, 0, state_digest=""),
    ),
    "empty disk of a member": ("P1", "version -1", lambda h, e: empty_final_disk(h, None, 1, 0)),
    "empty disk without a membership": ("P1", "version -1", lambda h, e: empty_final_disk(h, None)),
    "crashed holder that left later": (
        "P1",
        "only version 12",
        lambda h, e: (empty_final_disk(h, None, 1), h.crash_disks[0].records.pop()),
    ),
    "one final copy": ("P1", "on 1 disks", lambda h, e: h.final_disks.pop()),
    "gap in the log": ("P2", "has step 8", lambda h, e: (e.records.pop(6), e.batch_digests.pop(6))),
    "broken chain": ("P2", "previous_hash of step 8", lambda h, e: change_record(e, 7, term=2)),
    "rewritten commit": ("P2", "not the one that a client", lambda h, e: change_record(e, 20, term=2)),
    "lost commit": ("P2", "not in the log", lambda h, e: (e.records.pop(), e.batch_digests.pop())),
    "commit seen twice": ("P2", "expected step 21", lambda h, e: h.commits.append(h.commits[-1])),
    "diverged coordinator": (
        "P2",
        "different record",
        lambda h, e: h.coordinator_logs["coordinator"].update({3: ""}),
    ),
    "different boundaries": (
        "P2",
        "boundary",
        lambda h, e: change_record(e, 20, results=(create_result(20, 0),) * 2),
    ),
    "unreadable log": ("P2", "cannot be read", lambda h, e: setattr(e, "log_error", "checksum")),
    "failed replay": ("P2", "replay failed", lambda h, e: setattr(e, "replay_error", "step 3")),
    "different final weights": ("P2", "final differs", lambda h, e: e.is_snapshot_equal.update(final=False)),
    "old final weights": ("P2", "not the last step", lambda h, e: setattr(h.final_export, "step", 19)),
    "mixed export": ("P3", "export differs", lambda h, e: e.is_snapshot_equal.update(export=False)),
    "uncommitted export": ("P3", "not committed", lambda h, e: setattr(h.exports[0], "step", 21)),
    "planned stall": ("P4", "step 14 stalled for 5.1", lambda h, e: delay_commits(h, 14, 5.1)),
    "stall behind a throttled server": ("P4", "step 14 stalled for 5.1", lambda h, e: throttle_and_delay(h)),
    "slow recovery": ("P4", "step 14 was committed 30.5", lambda h, e: crash_and_delay(h, 30)),
    "slow resume": ("P4", "committed 31.0", lambda h, e: halt_and_resume(h, resume_delay_s=31)),
    "no commit": ("P4", "step 20 stalled", lambda h, e: (h.commits.pop(), setattr(h, "end_s", 40.0))),
    "commit without a copy": ("P5", "step 14 committed", lambda h, e: lose_stage(h, end_s=None)),
    "commit from empty disks": (
        "P5",
        "step 20 committed",
        lambda h, e: lose_stage(h, end_s=2.8, disk="empty"),
    ),
    "silent halt": ("P5", "no status reported", lambda h, e: halt_and_resume(h, is_reported=False)),
    "batch in two steps": (
        "P6",
        "steps 19 and 20",
        lambda h, e: change_record(e, 20, batch=e.records[18].batch),
    ),
    "different batch bytes": ("P6", "the bytes", lambda h, e: e.batch_digests.reverse()),
    "unknown batch": ("P6", "never submitted", lambda h, e: h.submissions.pop(3)),
    "wrong acknowledgement": ("P6", "but logged as 20", lambda h, e: change_item(h.submissions, 19, step=21)),
    "shared step": ("P6", "2 batches", lambda h, e: change_item(h.submissions, 19, step=19)),
    "lost batch": (
        "P6",
        "tail is 20",
        lambda h, e: h.submissions.append(replace(h.submissions[-1], sequence=21, step=21)),
    ),
}
ALLOWED = {
    "undisturbed": lambda history: None,
    "planned stall within the limit": lambda history: delay_commits(history, 14, 4.9),
    "recovery within the limit": lambda history: crash_and_delay(history, 29),
    "new stage after the last sample": lambda history: empty_final_disk(history, None, 0, 1),
    "reported halt": halt_and_resume,
}


@pytest.mark.parametrize("case", MUTATIONS)
def test_mutated_history_is_a_violation(case):
    promise, text, apply_mutation = MUTATIONS[case]
    history, evidence = create_run()
    apply_mutation(history, evidence)
    violations = check_history(history, evidence)
    assert any(item.promise == promise and text in item.message for item in violations), violations


@pytest.mark.parametrize("case", ALLOWED)
def test_correct_history_passes_after_a_round_trip_through_its_file(case, tmp_path):
    history, evidence = create_run()
    ALLOWED[case](history)
    save_history(tmp_path, history)
    assert check_history(load_history(tmp_path), evidence) == []


def test_figures_follow_their_definitions():
    history, _ = create_run()
    crash_and_delay(history, 3)
    report = figures.compute_step_figures(SCENARIO, Timeline(history))
    assert report["baseline_step_s"] == pytest.approx(SERVICE_S)
    assert report["max_stall_s"] == report["p99_stall_s"] == pytest.approx(3)
    assert report["max_commit_latency_s"] == pytest.approx(3.5)
    assert report["max_backlog_steps"] == 4
    assert report["goodput"] == pytest.approx(0.7)
    assert report["seconds_below_two_holders"] == pytest.approx(13 - 2.7)
    assert figures.determine_outcome(Timeline(history)) == "completes"


def test_time_without_a_copy_is_reported_apart_from_the_stall():
    history, _ = create_run()
    halt_and_resume(history, resume_delay_s=2)
    report = figures.compute_step_figures(SCENARIO, Timeline(history))
    assert report["max_stall_s"] == pytest.approx(2 - SERVICE_S)
    assert report["seconds_without_live_copy"] == pytest.approx(53.5 - 2.7)
    assert msgspec.to_builtins(report["halts"]) == [
        {"stages": [1], "step": 13, "reason": "stage_lost", "start_s": 5.0, "end_s": 54.0}
    ]
    assert figures.determine_outcome(Timeline(history)) == "halts_then_resumes"


def test_a_step_that_never_commits_counts_until_the_end():
    history, _ = create_run()
    del history.commits[18:]
    history.end_s = 40.0
    assert figures.compute_step_figures(SCENARIO, Timeline(history))["max_stall_s"] == pytest.approx(31.5)
    assert figures.determine_outcome(Timeline(history)) == "incomplete"
    history.samples.append(create_sample(9.0, halted_stage=0))
    assert figures.determine_outcome(Timeline(history)) == "halts"


def test_sharded_steps_are_checked_by_their_sums_and_partial_reductions():
    history, evidence = create_run()
    record = evidence.records[-1]
    results = tuple(replace(result, forward_output=digest("shards")) for result in record.results)
    spec = replace(record.spec, plan=StepPlan(1, LossMode.WHOLE_BATCH, shard_count=2, slice_count=4))
    for disk in history.final_disks:
        disk.records[-1] = replace(disk.records[-1], backward_digest=digest("empty").hex())

    def list_violated_promises(results):
        evidence.records[-1] = replace(record, spec=spec, results=results)
        record_hash = evidence.records[-1].compute_hash().hex()
        history.commits[-1].summary = replace(history.commits[-1].summary, record_hash=record_hash)
        history.coordinator_logs = {}
        return [violation.promise for violation in check_history(history, evidence)]

    assert list_violated_promises(results) == []
    assert set(list_violated_promises((results[0], replace(results[1], forward_input=b"")))) == {"P1"}
    assert list_violated_promises((results[0], replace(results[1], backward_output=b""))) == ["P2"]
