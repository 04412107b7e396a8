"""`log resubmit` and `history carry-over` on the data directories of random histories."""

import contextlib
import copy
import random
from collections import Counter
from unittest.mock import Mock

import pytest

from livestage.client import resubmission
from livestage.client.carry_over import carry_over_batches
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.records import ROLLBACK_PRODUCER
from livestage.storage import log_format
from livestage.storage.batch_index import BatchIndexWriter
from livestage.storage.files import LocalFileSystem
from livestage.storage.snapshot_check import SnapshotSummary
from tests.client.job_model import STATE_DIGEST, JobModel

SEED_COUNT = 150


@pytest.fixture(autouse=True)
def use_fast_files(monkeypatch):
    """A snapshot is represented by its step, and a batch by any bytes."""
    monkeypatch.setattr(log_format, "STEPS_PER_SEGMENT", 4)
    monkeypatch.setattr(LocalFileSystem, "sync_file", lambda *_: None)
    monkeypatch.setattr(LocalFileSystem, "sync_directory", lambda *_: None)
    monkeypatch.setattr(resubmission, "verify_snapshot", lambda step: SnapshotSummary(step, [STATE_DIGEST]))
    monkeypatch.setattr(resubmission, "validate_batch", lambda payload, schema: 1)


def add_batches(job, numbers, producer="a", should_commit=True):
    for number in numbers:
        job.append_batch(b"%d" % number, producer)
    if should_commit:
        job.commit_queue()
    return job


def list_numbers(job):
    job.commit_queue()
    return [int(payload) for payload in job.states[-1]]


def get_sequences(job):
    return {name: record.sequence for name, record in job.producers.items() if name != ROLLBACK_PRODUCER}


def list_ancestors(job):
    steps = [job.head]
    while steps[-1]:
        rollback = job.commits[steps[-1] - 1].spec.rollback
        steps.append(rollback.version if rollback else steps[-1] - 1)
    return steps


def resubmit_batches(successor, directories, step, is_loss_accepted=False):
    plan = resubmission.plan_resubmission(StoppedJob(directories, 1), step, is_loss_accepted)
    resubmission.submit_batches(successor, plan, lambda *_: None)
    return plan


def run_with_interruption(job, generator, command):
    job.request_limit = generator.randrange(12)
    with contextlib.suppress(InterruptedError):
        command()
    job.request_limit = None
    return command()


def flip_bit(path, pattern):
    data = bytearray(path.read_bytes())
    data[data.index(pattern)] ^= 1
    path.write_bytes(data)


def test_successor_reaches_the_state_that_its_predecessor_would_have(tmp_path):
    for seed in range(SEED_COUNT):
        generator, old, new = random.Random(seed), JobModel("old"), JobModel("new")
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
        assert len(new.records) == len(new.states[-1]), seed
        assert get_sequences(new) == get_sequences(old), seed
        assert new.predecessor_sequences == {name: (last,) for name, last in get_sequences(old).items()}, seed


def test_carry_over_adds_each_batch_that_only_abandoned_histories_trained_on(tmp_path):
    for seed in (*range(SEED_COUNT), 1582):
        generator, backup = random.Random(seed), JobModel("job")
        backup.run_random_operations(generator, generator.randrange(50))
        own, *others = (backup.fork_history(incarnation) for incarnation in range(2, generator.randint(4, 5)))
        for other in others:
            other.run_random_operations(generator, generator.randrange(50))
        directories = [other.write_directory(tmp_path / f"{seed}-{i}") for i, other in enumerate(others)]
        own.commit_queue()
        for _ in range(generator.randrange(4)):
            own.append_batch(generator.randbytes(8), generator.choice("abc"))
            own.commit_step(generator.choice(["applied", "spike"]))
        initial = copy.deepcopy(own)
        result = run_with_interruption(own, generator, lambda: carry_over_batches(own, directories))  # noqa: B023
        assert not result.losses and carry_over_batches(own, directories).batch_count == 0, seed
        expected = set(initial.states[-1])
        for other in others:
            other.commit_queue()
            # The running job's own decision to skip a batch stands.
            expected |= set(other.states[-1]) - set(initial.payloads[backup.head :])
            assert all(own.get_last_sequence(name) >= last for name, last in get_sequences(other).items()), (
                seed
            )
        assert sorted(own.states[-1]) == sorted(expected), seed


@pytest.mark.parametrize("is_own_log_trimmed", [False, True])
def test_carry_over_submits_the_rest_of_a_trimmed_log_and_reports_the_loss(tmp_path, is_own_log_trimmed):
    own = add_batches(JobModel("job"), range(1, 7))
    other = add_batches(own.fork_history(2), [*range(7, 15), 6])
    add_batches(other, [15], should_commit=False)
    own.first_step, other.first_step = 5 if is_own_log_trimmed else 1, 13
    directories = [other.write_directory(tmp_path / "other")]
    for expected_count in (4, 0):
        result = carry_over_batches(own, directories)
        assert result.batch_count == expected_count
        assert result.losses == ["the abandoned log is trimmed, and lacks the batches before step 13"]
    assert list_numbers(own) == [*range(1, 7), 13, 14, 6, 15] and own.get_last_sequence("a") == 16


def test_repeated_carry_over_submits_nothing_after_the_job_has_trimmed_its_batches(tmp_path):
    own = add_batches(JobModel("job"), range(1, 4))
    directories = [add_batches(own.fork_history(2), range(4, 8)).write_directory(tmp_path / "other")]
    assert carry_over_batches(own, directories).batch_count == 4
    add_batches(own, range(8, 20)).first_step = 17
    result = carry_over_batches(own, directories)
    assert result.batch_count == 0 and "does not show whether" in result.losses[0]


@pytest.mark.parametrize("pattern", [b"data/commit/", b"data/batch/000000000005", b"data/batch/000000000007"])
def test_damage_that_hides_queued_batches_is_refused(tmp_path, pattern):
    own = add_batches(JobModel("job"), range(1, 3))
    other = add_batches(add_batches(own.fork_history(2), range(3, 5)), range(5, 8), should_commit=False)
    directory = other.write_directory(tmp_path / "other")
    flip_bit(directory / "store-1.copy", pattern)
    assert StoppedJob([directory], 1).find_gap() is not None
    with pytest.raises(CorruptDataError, match="may lack queued batches"):
        carry_over_batches(own, [directory])
    assert carry_over_batches(own, [directory], is_loss_accepted=True).losses
    assert list_numbers(own)[:4] == [1, 2, 3, 4]


def test_carry_over_reads_the_log_of_a_directory_with_a_damaged_copy(tmp_path):
    own = add_batches(JobModel("job"), range(1, 3))
    directory = add_batches(own.fork_history(2), range(3, 6)).write_directory(tmp_path / "other")
    flip_bit(directory / "store-1.copy", b"data/commit/")
    assert not carry_over_batches(own, [directory]).losses
    assert list_numbers(own) == [1, 2, 3, 4, 5]


def test_accepted_loss_passes_on_the_batches_around_a_damaged_one(tmp_path):
    old, new = add_batches(JobModel("old"), range(1, 4), should_commit=False), JobModel("new")
    directory = old.write_directory(tmp_path / "old")
    next(directory.glob("pending/000000000002-*")).write_bytes(b"torn")
    with pytest.raises(CorruptDataError, match="--accept-loss"):
        resubmit_batches(new, [directory], 0)
    assert len(resubmit_batches(new, [directory], 0, is_loss_accepted=True).losses) == 1
    assert list_numbers(new) == [1, 3] and new.get_last_sequence("a") == 3


@pytest.mark.parametrize("invalid_number", [1, 2, 3])
def test_batch_that_the_successors_schema_rejects_is_omitted_only_as_an_accepted_loss(
    tmp_path, monkeypatch, invalid_number
):
    def validate_batch(payload, schema):
        if int(bytes(payload)) == invalid_number:
            raise InvalidInputError("batch: tensor names differ")

    monkeypatch.setattr(resubmission, "validate_batch", validate_batch)
    old, new = add_batches(JobModel("old"), range(1, 4), should_commit=False), JobModel("new")
    directories = [old.write_directory(tmp_path / "old")]
    with pytest.raises(InvalidInputError, match=f"step {invalid_number} .*tensor names.*--accept-loss"):
        resubmit_batches(new, directories, 0)
    assert (new.producers, new.predecessor_job_ids) == ({}, ())
    for _ in range(2):
        plan = resubmit_batches(new, directories, 0, is_loss_accepted=True)
        assert (len(plan.losses), len(plan.list_submitted_records())) == (1, 2)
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


def test_carry_over_refuses_a_missing_directory_and_does_not_create_it(tmp_path):
    with pytest.raises(InvalidInputError, match="has no manifest"):
        carry_over_batches(JobModel("job"), [tmp_path / "missing"])
    assert not (tmp_path / "missing").exists()


def test_repeated_resubmission_reports_a_batch_that_an_earlier_one_omitted(tmp_path):
    old, new = add_batches(JobModel("old"), range(1, 4), should_commit=False), JobModel("new")
    damaged, intact = old.write_directory(tmp_path / "damaged"), old.write_directory(tmp_path / "intact")
    next(damaged.glob("pending/000000000002-*")).write_bytes(b"torn")
    for _ in range(2):
        assert len(resubmit_batches(new, [damaged], 0, is_loss_accepted=True).losses) == 1
    with pytest.raises(InvalidInputError, match="omitted the batches of the old job's step 2"):
        resubmit_batches(new, [intact], 0)
    plan = resubmit_batches(new, [intact], 0, is_loss_accepted=True)
    assert "step 2" in plan.losses[0]
    assert [record.step for record in plan.list_submitted_records()] == [1, 3]
    assert list_numbers(new) == [1, 3]


@pytest.mark.parametrize(("own_first_step", "other_first_step"), [(1, 9), (9, 1), (17, 1)])
def test_carry_over_repeats_no_batch_that_an_earlier_release_renumbered(
    tmp_path, own_first_step, other_first_step
):
    """Release 5548648 submitted the batches after a skipped one as `carried-over`."""
    own = add_batches(JobModel("job"), range(1, 4))
    other = add_batches(own.fork_history(2), [4], should_commit=False)
    other.commit_step("skipped")
    own.time_offset_s = add_batches(other, range(5, 13)).head
    add_batches(add_batches(own, range(5, 13), "carried-over"), range(13, 23), "b")
    own.first_step, other.first_step = own_first_step, other_first_step
    result = carry_over_batches(own, [other.write_directory(tmp_path / "other")])
    assert list_numbers(own) == [1, 2, 3, *range(5, 23)]
    assert result.losses and own.get_last_sequence("a") == 12


@pytest.mark.parametrize("is_trimmed", [False, True])
@pytest.mark.parametrize("is_retrained", [False, True])
def test_carry_over_submits_batches_whose_bytes_another_producer_has_submitted(
    tmp_path, is_retrained, is_trimmed
):
    own = add_batches(JobModel("job"), [1, 2], "epoch-1")
    other = add_batches(own.fork_history(2), [1, 2], "epoch-2")
    if is_retrained:
        other.commit_rollback(2, [3, 4], is_old_release=False)
    directories = [other.write_directory(tmp_path / "other")]
    add_batches(own, range(1, 9), "epoch-3")
    if is_trimmed:
        own.write_index(tmp_path / "own")
        own.first_step = 9
    assert [carry_over_batches(own, directories).batch_count for _ in range(2)] == [2, 0]
    assert list_numbers(own) == [1, 2, *range(1, 9), 1, 2]


def test_carry_over_names_the_submitted_steps_that_equal_batches_of_another_producer(tmp_path):
    own = add_batches(JobModel("job"), [1])
    directories = [add_batches(own.fork_history(2), [2, 2, 3, 4]).write_directory(tmp_path / "other")]
    add_batches(add_batches(own, [2]), [3], "b")
    results = [carry_over_batches(own, directories) for _ in range(2)]
    assert [(result.batch_count, result.duplicate_steps) for result in results] == [(3, [4]), (0, [])]


@pytest.mark.parametrize("own_numbers", [[], [100]])
@pytest.mark.parametrize("retrained_indexes", [[0], [1], [0, 1]])
def test_carry_over_submits_a_retrained_batch_of_two_histories_once(tmp_path, retrained_indexes, own_numbers):
    own = add_batches(JobModel("job"), [1])
    others = [add_batches(own.fork_history(incarnation), [2, 3]) for incarnation in (2, 3)]
    for index in retrained_indexes:
        others[index].commit_rollback(1, [2, 3], is_old_release=False)
    directories = [other.write_directory(tmp_path / str(index)) for index, other in enumerate(others)]
    add_batches(own, own_numbers)
    assert [carry_over_batches(own, [path]).batch_count for path in directories * 2] == [2, 0, 0, 0]
    assert list_numbers(own) == [1, *own_numbers, 2, 3]


def test_carry_over_submits_the_common_batches_of_abandoned_histories_once(tmp_path):
    for seed in range(SEED_COUNT // 2):
        generator, backup = random.Random(seed), JobModel("job")
        backup.run_random_operations(generator, generator.randrange(20))
        own, parent = backup.fork_history(2), backup.fork_history(3)
        parent.run_random_operations(generator, generator.randrange(30))
        others = [parent.fork_history(incarnation) for incarnation in (4, 5)]
        for other in others:
            other.run_random_operations(generator, generator.randrange(30))
        directories = [other.write_directory(tmp_path / f"{seed}-{i}") for i, other in enumerate(others)]
        initial = copy.deepcopy(add_batches(own, range(generator.randrange(3))))
        run_with_interruption(own, generator, lambda: carry_over_batches(own, directories))  # noqa: B023
        assert carry_over_batches(own, directories).batch_count == 0, seed
        expected = set(initial.states[-1])
        for other in others:
            other.commit_queue()
            expected |= set(other.states[-1]) - set(initial.payloads[backup.head :])
        assert sorted(own.states[-1]) == sorted(expected), seed


def test_interruption_and_repeat_do_not_change_a_carry_over_of_equal_batches(tmp_path):
    for seed in (*range(SEED_COUNT), 702):
        generator, backup = random.Random(seed), JobModel("job")
        generator.randbytes = lambda _: generator.choice([b"1", b"2", b"3"])  # noqa: B023
        backup.run_random_operations(generator, generator.randrange(30))
        own, other = backup.fork_history(2), backup.fork_history(3)
        for job in (own, other):
            job.run_random_operations(generator, generator.randrange(40))
        directories = [other.write_directory(tmp_path / str(seed))]
        carry_over_batches(expected := copy.deepcopy(own), directories)
        run_with_interruption(own, generator, lambda: carry_over_batches(own, directories))  # noqa: B023
        assert carry_over_batches(own, directories).batch_count == 0, seed
        assert sorted(own.payloads) == sorted(expected.payloads), seed


@pytest.mark.parametrize("is_trimmed", [False, True])
@pytest.mark.parametrize("is_retrained", [False, True])
@pytest.mark.parametrize("own_producers", ["a", "ab"])
def test_carry_over_submits_a_batch_that_equals_a_renumbered_one_of_another_history(
    tmp_path, own_producers, is_retrained, is_trimmed
):
    own, directories = add_batches(JobModel("job"), [1]), []
    for number, producer in ((2, "a"), (3, "b")):
        other = add_batches(own.fork_history(number), [100], producer)
        if is_retrained:
            other.commit_rollback(1, [2], is_old_release=False)
        directories.append(other.write_directory(tmp_path / producer))
    for producer in own_producers:
        add_batches(own, [2], producer)
    for index, directory in enumerate(directories * 2):
        result = carry_over_batches(own, [directory])
        assert (result.batch_count, result.losses) == (int(index < 2), [])
        if is_trimmed:
            add_batches(own, range(8), "c").write_index(tmp_path / str(index))
            own.first_step = log_format.get_segment_start(own.head)


@pytest.mark.parametrize(("own_producer", "expected_count"), [("a", 0), ("b", 1)])
def test_batch_keeps_its_first_producer_through_two_carry_overs(tmp_path, own_producer, expected_count):
    own = add_batches(JobModel("job"), [1])
    first, second = add_batches(own.fork_history(2), [100]), add_batches(own.fork_history(3), [2])
    directories = [first.write_directory(tmp_path / "first")]
    assert carry_over_batches(second, directories).batch_count == 1
    directories.insert(0, second.write_directory(tmp_path / "second"))
    add_batches(add_batches(own, [2]), [100], own_producer)
    counts = [carry_over_batches(own, [directory]).batch_count for directory in directories * 2]
    assert counts == [expected_count, 0, 0, 0]


def test_carry_over_of_many_histories_has_the_maximum_count_of_each_batch_of_each_producer(tmp_path):
    for seed in range(SEED_COUNT // 2):
        generator, backup = random.Random(seed), add_batches(JobModel("job"), [0])
        jobs, expected = [backup.fork_history(number) for number in range(2, 6)], Counter()
        for job in jobs:
            batches = [
                (generator.randint(1, 2), generator.choice("abc")) for _ in range(generator.randrange(6))
            ]
            expected |= Counter(batches)
            for number, producer in batches:
                add_batches(job, [number], producer)
            if generator.random() < 0.5:
                job.commit_rollback(1, range(2, job.head + 1), is_old_release=False)
        own, *others = jobs
        directories = [other.write_directory(tmp_path / f"{seed}-{i}") for i, other in enumerate(others)]
        run_with_interruption(own, generator, lambda: carry_over_batches(own, directories))  # noqa: B023
        assert carry_over_batches(own, directories).batch_count == 0, seed
        assert sorted(list_numbers(own)[1:]) == sorted(number for number, _ in expected.elements()), seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 5548648 stored no first producer")
def test_carry_over_submits_a_batch_that_equals_one_that_an_earlier_release_renumbered(tmp_path):
    own = add_batches(JobModel("job"), [1])
    directory = add_batches(own.fork_history(2), [100], "b").write_directory(tmp_path / "other")
    for number, producer in ((2, "a"), (3, "b"), (100, "carried-over")):  # The last was first that of `a`.
        add_batches(own, [number], producer)
    assert carry_over_batches(own, [directory]).batch_count == 1


NO_DIGESTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no digests are left to compare with"
)


@pytest.mark.parametrize("has_index", [True, pytest.param(False, marks=NO_DIGESTS)])
def test_first_carry_over_after_a_trim_submits_the_batches_of_taken_sequence_numbers(tmp_path, has_index):
    own = add_batches(JobModel("job"), range(1, 4))
    directory = add_batches(own.fork_history(2), [100]).write_directory(tmp_path / "other")
    add_batches(own, range(4, 12))
    if has_index:
        own.write_index(tmp_path / "own")
    own.first_step = 9
    carry_over_batches(own, [directory])
    assert 100 in list_numbers(own)


def test_trim_of_an_indexed_log_does_not_change_a_carry_over_or_its_repeat(tmp_path):
    for seed in range(SEED_COUNT // 2):
        generator, backup = random.Random(seed), JobModel("job")
        backup.run_random_operations(generator, generator.randrange(40))
        own, other = backup.fork_history(2), backup.fork_history(3)
        other.run_random_operations(generator, generator.randrange(50))
        directories = [other.write_directory(tmp_path / f"{seed}-other")]
        own.commit_queue()
        for payload in other.payloads[len(backup.payloads) :]:
            own.append_batch(generator.choice([payload, generator.randbytes(8)]), generator.choice("abc"))
        untrimmed = copy.deepcopy(own)
        for index in range(2):
            for job in (own, untrimmed):
                add_batches(job, range(5 * index, 5 * index + 5))
            own.write_index(tmp_path / f"{seed}-{index}")
            own.first_step = log_format.get_segment_start(own.head)
            assert carry_over_batches(own, directories) == carry_over_batches(untrimmed, directories), seed
            assert own.records == untrimmed.records, seed


@pytest.mark.parametrize("fault", ["damaged", "other_history"])
def test_carry_over_uses_only_intact_index_blocks_of_its_own_history(tmp_path, fault):
    own = add_batches(JobModel("job"), range(1, 3))
    other = add_batches(own.fork_history(2), [3, 100])
    directories = [other.write_directory(tmp_path / "other")]
    add_batches(own, range(3, 12))
    if fault == "damaged":
        flip_bit(own.write_index(tmp_path / "first"), own.records[2].batch_digest[:8])
    else:
        own.index_directories = (add_batches(other, range(20, 30)).write_index(tmp_path / "first").parent,)
    without_intact_index = copy.deepcopy(own)
    own.write_index(tmp_path / "second")
    own.first_step = without_intact_index.first_step = 9
    result = carry_over_batches(without_intact_index, directories)
    assert result.batch_count == 0 and "does not show whether" in result.losses[0]
    assert not carry_over_batches(own, directories).losses
    assert list_numbers(own) == [*range(1, 12), 100]


def test_restarted_index_writer_rewrites_only_a_damaged_block(tmp_path):
    job = add_batches(JobModel("job"), range(1, 14))
    path = job.write_index(tmp_path / "job")
    expected = path.read_bytes()
    flip_bit(path, job.records[5].batch_digest[:8])
    writer = BatchIndexWriter(LocalFileSystem(path.parent))
    assert list(filter(writer.index_segment, writer.list_pending_segments(1, job.head))) == [5]
    assert path.read_bytes() == expected and not writer.list_pending_segments(1, job.head)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="version 0.1 stored no producer with a batch")
def test_successor_continues_the_producers_of_a_queue_of_version_1(tmp_path):
    old, new = add_batches(JobModel("old"), range(1, 3)), JobModel("new")
    directory = add_batches(old, [3], should_commit=False).write_directory(tmp_path / "old")
    (directory / "store-1.copy").unlink()
    resubmit_batches(new, [directory], 0)
    assert new.get_last_sequence("a") == 3


@pytest.mark.parametrize("own_numbers", [[], [50, 51, 52]])
@pytest.mark.parametrize("method", ["get_status", "get_log_info"])
def test_overlapping_carry_overs_submit_each_batch_once(tmp_path, method, own_numbers):
    own = add_batches(JobModel("job"), [1])
    directories = [add_batches(own.fork_history(2), [2, 2, 2, 3]).write_directory(tmp_path / "other")]
    add_batches(own, own_numbers)

    def run_other_command():
        delattr(own, method)
        own.request_limit = 2
        with pytest.raises(InterruptedError):
            carry_over_batches(own, directories)
        return getattr(own, method)()

    setattr(own, method, run_other_command)
    carry_over_batches(own, directories)
    assert list_numbers(own) == [1, *own_numbers, 2, 2, 2, 3]


def test_carry_over_fails_if_an_overlapping_one_passes_over_its_sequence_number(tmp_path):
    own = add_batches(JobModel("job"), [1])
    directory = add_batches(own.fork_history(2), [2]).write_directory(tmp_path / "first")
    second = add_batches(own.fork_history(3), [3, 4])
    second.commit_rollback(1, [], is_old_release=False)

    def submit_after_other_command(*_):
        """The leader answers the repeat of an inherited number with step 0."""
        del own.submit_batch
        carry_over_batches(own, [second.write_directory(tmp_path / "second")])
        return 0

    own.submit_batch = submit_after_other_command
    with pytest.raises(LivestageError, match="Repeat this command"):
        carry_over_batches(own, [directory])
    carry_over_batches(own, [directory])
    assert list_numbers(own) == [1, 2]


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("retrained_steps", [[], [3, 5]])
def test_carry_over_names_the_rolled_back_steps_that_the_job_has(tmp_path, is_committed, retrained_steps):
    own = add_batches(add_batches(JobModel("job"), [1]), range(2, 6), should_commit=is_committed)
    other = add_batches(own.fork_history(2), [])
    other.commit_rollback(1, retrained_steps, is_old_release=False)
    directories = [other.write_directory(tmp_path / "other")]
    expected = [step for step in range(2, 6) if step not in retrained_steps]
    assert carry_over_batches(add_batches(own, [2], "b"), directories).rolled_back_steps == expected
    own.commit_rollback(1, [*retrained_steps, 6], is_old_release=False)
    assert carry_over_batches(own, directories).rolled_back_steps == []
    assert list_numbers(own) == [1, *retrained_steps, 2]


def retrain_skipped_batch(job, payload):
    job.append_batch(payload, "a")
    job.commit_step("skipped")
    job.commit_rollback(job.head - 1, [job.head], is_old_release=True)
    job.commit_queue()
    return job


def trim_indexed_log(job, directory):
    add_batches(job, range(20, 28), "c").write_index(directory)
    job.first_step = log_format.get_segment_start(job.head)


@pytest.mark.parametrize("is_trimmed", [False, True])
@pytest.mark.parametrize("own_batch_count", [0, 3])
def test_retrained_batch_that_an_earlier_release_carried_over_is_not_repeated(
    tmp_path, own_batch_count, is_trimmed
):
    own = add_batches(JobModel("job"), [1])
    other = retrain_skipped_batch(own.fork_history(2), b"retrained")
    add_batches(own, range(own_batch_count), "b")
    own.append_batch(b"retrained", other.records[-1].producer)  # Release 5548648 kept a free producer.
    if is_trimmed:
        trim_indexed_log(own, tmp_path / "index")
    assert carry_over_batches(own, [other.write_directory(tmp_path / "other")]).batch_count == 0


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_carried_retraining_is_not_repeated_beside_an_own_rollback_of_that_step(tmp_path, is_trimmed):
    own = add_batches(JobModel("job"), range(1, 10))
    other = retrain_skipped_batch(own.fork_history(2), b"100")
    add_batches(own, [50]).commit_rollback(9, [], is_old_release=True)
    own.append_batch(b"100", other.records[-1].producer)
    add_batches(own, [100], "b")  # A later batch is no original.
    if is_trimmed:
        trim_indexed_log(own, tmp_path / "index")
        other.first_step = 9
    result = carry_over_batches(own, [other.write_directory(tmp_path / "other")])
    assert (result.batch_count, result.assumed_steps) == (0, [other.head])


COMMON_ORIGINAL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the batch index has one producer key for all retrainings"
)


@pytest.mark.parametrize("is_carried", [False, pytest.param(True, marks=COMMON_ORIGINAL)])
def test_trimmed_retraining_that_equals_an_earlier_step_matches_only_if_carried_over(tmp_path, is_carried):
    own = add_batches(JobModel("job"), [1, 100], "b")
    other = retrain_skipped_batch(own.fork_history(2), b"100")
    own.commit_rollback(*((2, []) if is_carried else (1, [2])), is_old_release=True)
    if is_carried:
        own.append_batch(b"100", other.records[-1].producer)
    trim_indexed_log(own, tmp_path / "index")
    result = carry_over_batches(own, [other.write_directory(tmp_path / "other")])
    assert (result.batch_count, result.duplicate_steps) == ((0, []) if is_carried else (1, [other.head]))


@pytest.mark.parametrize("is_carried", [False, True])
def test_retraining_whose_own_rollback_discarded_no_equal_batch_was_carried_over(tmp_path, is_carried):
    own = add_batches(JobModel("job"), [1, 100], "b")
    other = retrain_skipped_batch(own.fork_history(2), b"100")
    add_batches(own, [50]).commit_rollback(*((2, []) if is_carried else (1, [2])), is_old_release=True)
    if is_carried:
        own.append_batch(b"100", other.records[-1].producer)
    assert own.records[-1].producer == other.records[-1].producer
    directories = [other.write_directory(tmp_path / "other")]
    assert [carry_over_batches(own, directories).batch_count for _ in range(2)] == [int(not is_carried), 0]


def test_carry_over_names_the_steps_that_match_a_batch_without_a_first_producer(tmp_path):
    own = add_batches(JobModel("job"), [1])
    directory = add_batches(own.fork_history(2), [3, 100, 101], "b").write_directory(tmp_path / "other")
    add_batches(add_batches(own, [3], "b"), [100], "carried-over")
    results = [carry_over_batches(own, [directory]) for _ in range(2)]
    assert [(result.batch_count, result.assumed_steps) for result in results] == [(1, [3]), (0, [3])]


def test_own_retraining_with_the_same_name_does_not_match_another_producers_batch(tmp_path):
    own = add_batches(JobModel("job"), [1])
    other = own.fork_history(2)
    for job, producer in ((own, "a"), (other, "b")):
        add_batches(job, [100], producer).commit_rollback(1, [2], is_old_release=True)
    assert carry_over_batches(own, [other.write_directory(tmp_path / "other")]).batch_count == 1


def test_carry_over_submits_nothing_if_an_earlier_leader_would_refuse_a_part(tmp_path):
    own = add_batches(JobModel("job"), [1])
    other = add_batches(add_batches(own.fork_history(2), [2]), [3], should_commit=False)
    other.commit_step("skipped")
    own.inherit_producers = Mock(side_effect=InvalidInputError("predecessor_job_ids = []"))
    with pytest.raises(LivestageError, match="Upgrade the coordinators"):
        carry_over_batches(own, [other.write_directory(tmp_path / "other")])
    assert list_numbers(own) == [1]
