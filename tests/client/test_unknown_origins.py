"""`history carry-over` of batches whose origins an earlier release did not record."""

import struct

import pytest

from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import InvalidInputError
from livestage.storage import batch_index, log_format
from livestage.storage.batch_index import BatchIndexWriter
from livestage.storage.files import LocalFileSystem
from tests.client.imports import (
    ALL_STEPS,
    NO_STEPS,
    add_batches,
    check_refusal,
    list_numbers,
    run_carry_over,
    use_fast_files,
)
from tests.client.job_model import JobModel


@pytest.fixture(autouse=True)
def prepare_files(monkeypatch):
    use_fast_files(monkeypatch)


def check_decision(job, directory, is_present, step):
    """Assert that the batch of `step` is refused, and is then trained on once with the operator's answer."""
    check_refusal(job, [directory], f"step {step} have the bytes of batches of this job")
    for expected_count in (int(not is_present), 0):
        result = run_carry_over(job, [directory], submitted_ranges=NO_STEPS if is_present else ALL_STEPS)
        assert (result.batch_count, result.skipped_steps) == (expected_count, [step] * is_present)


def retrain_skipped_batch(job, payload):
    job.append_batch(payload, "a")
    job.commit_step("skipped")
    job.commit_rollback(job.head - 1, [job.head], is_old_release=True)
    job.commit_queue()
    return job


def trim_indexed_log(job, directory):
    add_batches(job, range(20, 28), "c").write_index(directory)
    job.first_step = log_format.get_segment_start(job.head)


def test_carry_over_submits_a_batch_that_equals_one_that_an_earlier_release_renumbered(tmp_path):
    own = add_batches(JobModel("job"), [1])
    directory = add_batches(own.fork_history(2), [100], "b").write_directory(tmp_path / "other")
    for number, producer in ((2, "a"), (3, "b"), (100, "carried-over")):  # The last was first that of `a`.
        add_batches(own, [number], producer)
    check_decision(own, directory, False, 2)


@pytest.mark.parametrize(("own_first_step", "other_first_step"), [(1, 9), (9, 1), (17, 1)])
def test_carry_over_repeats_no_batch_that_an_earlier_release_renumbered(
    tmp_path, own_first_step, other_first_step
):
    """Release 5548648 submitted the batches after a skipped one as `carried-over`."""
    own = add_batches(JobModel("job"), range(1, 4))
    other = add_batches(own.fork_history(2), [4], should_commit=False)
    other.commit_step("skipped")
    add_batches(other, range(5, 13))
    add_batches(add_batches(own, range(5, 13), "carried-over"), range(13, 23), "b")
    own.first_step, other.first_step = own_first_step, other_first_step
    check_refusal(own, directories := [other.write_directory(tmp_path / "other")])
    result = run_carry_over(own, directories, submitted_ranges=NO_STEPS)
    assert list_numbers(own) == [1, 2, 3, *range(5, 23)]
    assert result.skipped_steps and own.get_last_sequence("a") == 12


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
    check_decision(own, other.write_directory(tmp_path / "other"), True, len(other.records))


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
    check_decision(own, other.write_directory(tmp_path / "other"), True, len(other.records))


@pytest.mark.parametrize("is_carried", [False, True])
def test_trimmed_retraining_that_equals_an_earlier_step_matches_only_if_carried_over(tmp_path, is_carried):
    own = add_batches(JobModel("job"), [1, 100], "b")
    other = retrain_skipped_batch(own.fork_history(2), b"100")
    own.commit_rollback(*((2, []) if is_carried else (1, [2])), is_old_release=True)
    if is_carried:
        own.append_batch(b"100", other.records[-1].producer)
    trim_indexed_log(own, tmp_path / "index")
    check_decision(own, other.write_directory(tmp_path / "other"), is_carried, len(other.records))


@pytest.mark.parametrize("is_carried", [False, True])
def test_retraining_whose_own_rollback_discarded_no_equal_batch_was_carried_over(tmp_path, is_carried):
    own = add_batches(JobModel("job"), [1, 100], "b")
    other = retrain_skipped_batch(own.fork_history(2), b"100")
    add_batches(own, [50]).commit_rollback(*((2, []) if is_carried else (1, [2])), is_old_release=True)
    if is_carried:
        own.append_batch(b"100", other.records[-1].producer)
    assert own.records[-1].producer == other.records[-1].producer
    check_decision(own, other.write_directory(tmp_path / "other"), is_carried, len(other.records))


def test_own_retraining_with_the_same_name_does_not_match_another_producers_batch(tmp_path):
    own = add_batches(JobModel("job"), [1])
    other = own.fork_history(2)
    for job, producer in ((own, "a"), (other, "b")):
        add_batches(job, [100], producer).commit_rollback(1, [2], is_old_release=True)
    check_decision(own, other.write_directory(tmp_path / "other"), False, len(other.records))


def test_carry_over_names_the_steps_that_match_a_batch_without_a_first_producer(tmp_path):
    own = add_batches(JobModel("job"), [1])
    directory = add_batches(own.fork_history(2), [3, 100, 101], "b").write_directory(tmp_path / "other")
    add_batches(add_batches(own, [3], "b"), [100], "carried-over")
    check_refusal(own, [directory], "step 3 have the bytes")
    results = [run_carry_over(own, [directory], submitted_ranges=NO_STEPS) for _ in range(2)]
    assert [(result.batch_count, result.skipped_steps) for result in results] == [(1, [3]), (0, [3])]


def write_version_1_index(job, path):
    blocks = []
    for start in range(0, job.head - job.head % 4, 4):
        body = struct.pack("<IQ16s", 1, start + 1, job.commits[start].previous_hash)
        for commit in job.commits[start : start + 4]:
            producer_key = batch_index.compute_producer_key(commit.batch.producer)
            body += struct.pack("16s16s8s", commit.compute_hash(), commit.batch.batch_digest, producer_key)
        blocks += [body, compute_digest(body)]
    path.write_bytes(b"".join(blocks))


@pytest.mark.parametrize("is_converted", [False, True])
def test_index_of_version_1_is_converted_or_decides_only_about_other_bytes(tmp_path, is_converted):
    own = add_batches(JobModel("job"), [1])
    directory = add_batches(own.fork_history(2), [2, 100]).write_directory(tmp_path / "other")
    path = add_batches(own, range(2, 10)).write_index(tmp_path / "own")
    write_version_1_index(own, path)
    if is_converted:
        writer = BatchIndexWriter(LocalFileSystem(path.parent))
        assert list(filter(writer.index_segment, writer.list_pending_segments(1, own.head))) == [1, 5]
    own.first_step = 9
    if not is_converted:
        check_refusal(own, [directory], "of step 2 have the bytes")
    run_carry_over(own, [directory], submitted_ranges=None if is_converted else NO_STEPS)
    assert list_numbers(own) == [*range(1, 10), 100]


@pytest.mark.parametrize("is_committed", [False, True])
def test_equal_retrainings_of_two_abandoned_histories_are_not_taken_for_one_batch(tmp_path, is_committed):
    own, directories = add_batches(JobModel("job"), [1]), []
    for incarnation, producer in ((2, "a"), (3, "b")):
        other = add_batches(own.fork_history(incarnation), [100], producer)
        other.commit_rollback(1, [2], is_old_release=True)
        directories.append(
            add_batches(other, [], should_commit=is_committed).write_directory(tmp_path / producer)
        )
    assert [run_carry_over(own, directories[:1]).batch_count for _ in range(2)] == [1, 0]
    with pytest.raises(InvalidInputError, match="one history at a time"):
        run_carry_over(own, directories, submitted_ranges=ALL_STEPS)
    check_decision(own, directories[1], False, 4)
    assert run_carry_over(own, directories).batch_count == 0
    assert list_numbers(own) == [1, 100, 100]


def test_retraining_of_an_earlier_release_that_two_histories_share_is_submitted_once(tmp_path):
    own = add_batches(JobModel("job"), [1])
    parent = retrain_skipped_batch(own.fork_history(2), b"100")
    others = [add_batches(parent.fork_history(number), [number], "b") for number in (3, 4)]
    run_carry_over(own, [other.write_directory(tmp_path / str(i)) for i, other in enumerate(others)])
    assert sorted(list_numbers(own)) == [1, 3, 4, 100]
