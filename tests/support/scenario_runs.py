"""The synthetic history of a scenario run."""

import blake3

from livestage.protocol.job import JobConfig, JobManifest, StageManifest
from livestage.protocol.records import BatchRecord, CommitRecord, Reduction, StageResult, StepSpec
from livestage.protocol.status import CommitSummary, Halt, HaltReason, JobState, StageStatus
from livestage.testbed.checking.evidence import Evidence
from livestage.testbed.checking.history import (
    Export,
    Fault,
    History,
    ObservedCommit,
    StatusSample,
    StoredCheckpoint,
    StoredRecord,
    Submission,
    WorkerDisk,
)
from livestage.testbed.scenarios.schema import Scenario, ScenarioFleet, ScenarioJob

STEP_COUNT = 20
WARMUP_STEP_COUNT = 10
SERVICE_S = 0.5
HOLDERS = (("a", "b"), ("c", "d"))
SCENARIO = Scenario(
    name="test",
    duration_s=10,
    job=ScenarioJob(stage_count=2, stage_state_mb=1, step_period_s=1),
    fleet=ScenarioFleet(server_count=4),
)


def digest(*parts):
    return blake3.blake3(repr(parts).encode()).digest()


def create_result(step, stage):
    forward, backward = (
        (digest(step, "forward", stage + i) for i in (0, 1)),
        (digest(step, "back", stage + i) for i in (1, 0)),
    )
    return StageResult(*forward, *backward, digest(step, "state", stage))


def create_disk(node, stage, time_s, last_step):
    results = {step: create_result(step, stage) for step in range(6, last_step + 1)}
    return WorkerDisk(
        node=node,
        time_s=time_s,
        checkpoints=[StoredCheckpoint(stage, 5, digest(5, "state", stage).hex())],
        records=[
            StoredRecord(stage, step, result.forward_input.hex(), result.backward_input.hex())
            for step, result in results.items()
        ],
    )


def create_sample(time_s, halted_stage=None):
    halt = Halt(
        reason=HaltReason.STAGE_LOST,
        stages=(halted_stage,),
        last_committed_step=13,
        last_holders=(),
        detail="",
    )
    return StatusSample(
        time_s=time_s,
        state=JobState.RUNNING if halted_stage is None else JobState.HALTED,
        halt=None if halted_stage is None else halt,
        leader="coordinator",
        term=1,
        stages=tuple(
            StageStatus(stage=stage, holders=() if stage == halted_stage else names, learners=(), offline=())
            for stage, names in enumerate(HOLDERS)
        ),
    )


def create_run():
    """Step 11 is due at time 0, and one more each second."""
    manifest = JobManifest(
        job_id="job",
        config=JobConfig(name="job", model="model:Model", stage_count=2),
        numerics_profile="",
        fingerprint={},
        batch_schema={},
        stages=tuple(StageManifest(digest(0, "state", stage), 1, 1) for stage in range(2)),
    )
    history = History(coordinators=["coordinator"], warmup_step_count=WARMUP_STEP_COUNT, end_s=10.0)
    evidence = Evidence(manifest, is_snapshot_equal={"final": True, "export": True})
    previous_hash = blake3.blake3(b"job").digest()
    for step in range(1, STEP_COUNT + 1):
        batch, due_s = digest(step, "batch"), step - WARMUP_STEP_COUNT - 1.0
        results = (create_result(step, 0), create_result(step, 1))
        batch_record, spec = BatchRecord(step, batch, 1, "feed", step), StepSpec(step, batch, 1, 1)
        record = CommitRecord(previous_hash, batch_record, spec, Reduction(), results, HOLDERS, (), 1, 0, 0.0)
        previous_hash = record.compute_hash()
        evidence.records.append(record)
        evidence.batch_digests.append(batch.hex())
        history.submissions.append(
            Submission(producer="feed", sequence=step, batch_digest=batch.hex(), due_s=due_s, step=step)
        )
        summary = CommitSummary(
            step=step,
            producer="feed",
            sequence=step,
            batch_digest=batch.hex(),
            record_hash=previous_hash.hex(),
            loss=1.0,
            is_update_applied=True,
            committed_unix_s=0.0,
            voters=HOLDERS,
            state_digests=(),
        )
        history.commits.append(ObservedCommit(observed_s=due_s + SERVICE_S, summary=summary))
    history.samples = [create_sample(-10.0)]
    history.final_tail = STEP_COUNT
    history.exports = [Export(path="export", requested_s=2.0, step=13)]
    history.final_export = Export(path="final", requested_s=10.0, step=STEP_COUNT)
    history.crash_disks = [create_disk("a", 0, 2.7, 13)]
    history.final_disks = [
        create_disk(name, stage, 1000.0, STEP_COUNT) for stage, names in enumerate(HOLDERS) for name in names
    ]
    history.coordinator_logs = {"coordinator": {STEP_COUNT: previous_hash.hex()}}
    return history, evidence


def delay_commits(history, first_step, delay_s):
    for commit in history.commits[first_step - 1 :]:
        commit.observed_s += delay_s
    history.end_s += delay_s


def crash_and_delay(history, delay_s):
    history.faults.append(Fault(node="a", kind="crash", start_s=2.7))
    delay_commits(history, 14, delay_s)
