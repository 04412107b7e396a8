"""`log resubmit` on the data directories of random histories."""

import random

import pytest

from livestage.cli.import_options import create_policy
from livestage.client import batch_import, resubmission
from livestage.client.batch_import import ImportPolicy
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.records import EMPTY_BATCH, ROLLBACK_PRODUCER, SPLIT_PRODUCER
from tests.client.imports import (
    ALL_STEPS,
    NO_STEPS,
    PAYLOAD,
    SEED_COUNT,
    add_batches,
    get_sequences,
    list_numbers,
    run_with_interruption,
    use_fast_files,
)
from tests.client.job_model import JobModel


@pytest.fixture(autouse=True)
def prepare_files(monkeypatch):
    use_fast_files(monkeypatch)


def list_ancestors(job):
    steps = [job.head]
    while steps[-1]:
        rollback = job.commits[steps[-1] - 1].spec.rollback
        steps.append(rollback.version if rollback else steps[-1] - 1)
    return steps


def resubmit_batches(successor, directories, step, is_loss_accepted=False, submitted_ranges=None):
    plan = resubmission.plan_resubmission(
        StoppedJob(directories, 1), step, ImportPolicy(is_loss_accepted, submitted_ranges)
    )
    resubmission.submit_batches(successor, plan, lambda *_: None)
    return plan


def test_successor_reaches_the_state_that_its_predecessor_would_have(tmp_path):
    for seed in range(SEED_COUNT):
        generator, old, new = random.Random(seed), JobModel("old"), JobModel("new")
        old.has_old_releases = True
        old.run_random_operations(generator, generator.randrange(80))
        if generator.random() < 0.2 and old.head >= old.settings.last_skipped_step:
            old.begin_rollback(0)
        directories, step = [old.write_directory(tmp_path / str(seed))], generator.randint(0, old.head)
        assert StoppedJob(directories, 1).find_gap() is None
        if step not in list_ancestors(old):
            with pytest.raises(InvalidInputError, match="which a rollback discarded"):
                resubmit_batches(new, directories, step)
            step = generator.choice(list_ancestors(old))
        run_with_interruption(new, generator, lambda: resubmit_batches(new, directories, step))  # noqa: B023
        old.commit_queue()
        new.commit_queue()
        assert old.states[step] + new.states[-1] == old.states[-1], seed
        origins = {(record.batch_digest, record.origin) for record in old.records}
        assert all((record.batch_digest, record.origin) in origins for record in new.records), seed
        assert len(new.records) == len(new.states[-1]), seed
        assert get_sequences(new) == get_sequences(old), seed
        assert new.predecessor_sequences == {name: (last,) for name, last in get_sequences(old).items()}, seed


@pytest.mark.parametrize("producer", [ROLLBACK_PRODUCER, SPLIT_PRODUCER])
@pytest.mark.parametrize("position", ["before_snapshot", "after_snapshot", "queued"])
def test_successor_gets_no_batch_that_a_leader_created(tmp_path, producer, position):
    old, new = add_batches(JobModel("old"), [1]), JobModel("new")
    old.append_batch(EMPTY_BATCH, producer)
    add_batches(old, [2, 3], should_commit=position != "queued")
    step = 3 if position == "before_snapshot" else 1
    resubmit_batches(new, [old.write_directory(tmp_path / "old")], step)
    assert list_numbers(new) == ([3] if position == "before_snapshot" else [2, 3])
    assert {*new.producers} == {*new.predecessor_sequences} == {"a"}


def test_accepted_loss_passes_on_the_batches_around_a_damaged_one(tmp_path):
    old, new = add_batches(JobModel("old"), range(1, 4), should_commit=False), JobModel("new")
    directory = old.write_directory(tmp_path / "old")
    next(directory.glob("pending/000000000002-*")).write_bytes(b"torn")
    with pytest.raises(CorruptDataError, match="--accept-loss"):
        resubmit_batches(new, [directory], 0)
    assert len(resubmit_batches(new, [directory], 0, is_loss_accepted=True).policy.losses) == 1
    assert list_numbers(new) == [1, 3] and new.get_last_sequence("a") == 3


@pytest.mark.parametrize("invalid_number", [1, 2, 3])
def test_batch_that_the_successors_schema_rejects_is_omitted_only_as_an_accepted_loss(
    tmp_path, monkeypatch, invalid_number
):
    def validate_batch(payload, schema):
        if int(bytes(payload)) == invalid_number:
            raise InvalidInputError("batch: tensor names differ")

    monkeypatch.setattr(batch_import, "validate_batch", validate_batch)
    old, new = add_batches(JobModel("old"), range(1, 4), should_commit=False), JobModel("new")
    directories = [old.write_directory(tmp_path / "old")]
    with pytest.raises(InvalidInputError, match=f"step {invalid_number} .*tensor names.*--accept-loss"):
        resubmit_batches(new, directories, 0)
    assert (new.producers, new.predecessor_job_ids) == ({}, ())
    for _ in range(2):
        plan = resubmit_batches(new, directories, 0, is_loss_accepted=True)
        assert (len(plan.policy.losses), len(plan.list_submitted_records())) == (1, 2)
    assert list_numbers(new) == sorted({1, 2, 3} - {invalid_number}) and new.get_last_sequence("a") == 3


@pytest.mark.parametrize("has_copy", [True, False])
def test_resubmission_refuses_directories_of_two_histories(tmp_path, has_copy):
    backup = add_batches(JobModel("old"), range(1, 3))
    first, second = (
        add_batches(backup.fork_history(n), range(10 * n, 11 * n)).write_directory(tmp_path / str(n))
        for n in (2, 3)
    )
    if not has_copy:
        (first / "store-1.copy").unlink()
    assert StoppedJob([backup.write_directory(tmp_path / "backup"), second], 1).head == 5
    with pytest.raises(InvalidInputError, match="have different histories"):
        StoppedJob([first, second], 1)


@pytest.mark.parametrize(("early_producer", "has_gap"), [("a", False), ("early", True)])
def test_trimmed_log_without_a_copy_must_account_for_every_step(tmp_path, early_producer, has_gap):
    old = add_batches(add_batches(JobModel("old"), range(1, 3), early_producer), range(3, 10))
    old.first_step = 5
    directory = old.write_directory(tmp_path / "old")
    (directory / "store-1.copy").unlink()
    assert ("last sequence number is unknown" in (StoppedJob([directory], 1).find_gap() or "")) == has_gap


def test_repeated_resubmission_reports_a_batch_that_an_earlier_one_omitted(tmp_path):
    old, new = add_batches(JobModel("old"), range(1, 4), should_commit=False), JobModel("new")
    damaged, intact = old.write_directory(tmp_path / "damaged"), old.write_directory(tmp_path / "intact")
    next(damaged.glob("pending/000000000002-*")).write_bytes(b"torn")
    for _ in range(2):
        assert len(resubmit_batches(new, [damaged], 0, is_loss_accepted=True).policy.losses) == 1
    with pytest.raises(InvalidInputError, match="omitted the batches of the old job's step 2"):
        resubmit_batches(new, [intact], 0)
    plan = resubmit_batches(new, [intact], 0, is_loss_accepted=True)
    assert "step 2" in plan.policy.losses[0]
    assert [record.step for record in plan.list_submitted_records()] == [1, 3]
    assert list_numbers(new) == [1, 3]


@pytest.mark.parametrize("submitted_ranges", [NO_STEPS, ALL_STEPS])
def test_queue_of_version_1_is_refused_until_the_operator_decides(tmp_path, submitted_ranges):
    old, new = add_batches(JobModel("old"), range(1, 3)), JobModel("new")
    directory = add_batches(old, [3], should_commit=False).write_directory(tmp_path / "old")
    (directory / "store-1.copy").unlink()
    with pytest.raises(InvalidInputError, match=r"step 3 were queued by version 0\.1.*Start the old job"):
        resubmit_batches(new, [directory], 0, is_loss_accepted=True)
    assert not new.producers
    for _ in range(2):
        resubmit_batches(new, [directory], 0, submitted_ranges=submitted_ranges)
    assert new.get_last_sequence("a") == 2
    if not submitted_ranges:
        add_batches(new, [3])
    assert list_numbers(new) == [1, 2, 3]


@pytest.mark.parametrize("snapshot_step", [0, 2, 3])
def test_successor_inherits_the_cursor_of_the_last_batch(tmp_path, snapshot_step):
    old, new = JobModel("old"), JobModel("new")
    for cursor, outcome in (("1", "applied"), ("2", "applied"), ("3", "skipped")):
        old.append_batch(PAYLOAD, "a", cursor=cursor)
        old.commit_step(outcome)
    resubmit_batches(new, [old.write_directory(tmp_path / "old")], snapshot_step)
    assert (new.get_last_sequence("a"), new.get_producer("a").cursor) == (3, "3")


def test_submit_unknown_takes_ranges_or_none():
    assert create_policy(False, None).submitted_ranges is None
    assert create_policy(False, ["none"]).submitted_ranges == []
    assert create_policy(False, ["3", "5-7"]).submitted_ranges == [range(3, 4), range(5, 8)]
    with pytest.raises(InvalidInputError, match="--submit-unknown 'none': expected STEP"):
        create_policy(False, ["3", "none"])
