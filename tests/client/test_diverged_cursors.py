"""`history carry-over` for a producer that reads numbered rows, and resumes at its cursor."""

import random
from functools import partial

import numpy
import pytest

from livestage.protocol.batches import decode_batch, encode_batch
from livestage.protocol.errors import InvalidInputError
from tests.client.imports import (
    NO_STEPS,
    SEED_COUNT,
    check_refusal,
    run_carry_over,
    run_with_interruption,
    use_fast_files,
)
from tests.client.job_model import JobModel

ROW_COUNT = 60


@pytest.fixture(autouse=True)
def prepare_files(monkeypatch):
    use_fast_files(monkeypatch)


def feed_rows(job, batch_sizes):
    for size in batch_sizes:
        start = int(job.get_producer("feed").cursor or 0)
        job.append_batch(
            encode_batch({"x": numpy.arange(start, start + size)}), "feed", cursor=str(start + size)
        )
    job.commit_queue()
    return job


def finish_feed(job):
    """Return the rows that the job has trained on once the producer has read all."""
    feed_rows(job, [1] * (ROW_COUNT - int(job.get_producer("feed").cursor or 0)))
    return sorted(row for payload in job.states[-1] for row in decode_batch(payload)["x"].tolist())


@pytest.mark.parametrize(
    ("own_sizes", "other_sizes", "steps"),
    [
        ([3], [2, 2, 2], "3 steps from 2 to 4"),
        ([3, 3, 3], [2, 2], "2 steps from 2 to 3"),
        ([1, 3], [2, 2, 2], "2 steps from 2 to 3"),
    ],
    ids=["job_behind", "job_ahead", "equal_cursors_after_different_batches"],
)
def test_different_batches_of_one_source_are_refused(tmp_path, own_sizes, other_sizes, steps):
    own = feed_rows(JobModel("job"), [2])
    directories = [feed_rows(own.fork_history(2), other_sizes).write_directory(tmp_path / "other")]
    check_refusal(feed_rows(own, own_sizes), directories, f"of {steps} may repeat data")
    run_carry_over(own, directories, submitted_ranges=NO_STEPS)
    assert finish_feed(own) == list(range(ROW_COUNT))


def test_batches_without_cursors_are_refused_if_the_job_has_them_with_cursors(tmp_path):
    own = JobModel("job")
    other = own.fork_history(2)
    other.append_batch(encode_batch({"x": numpy.arange(2)}), "feed")
    check_refusal(feed_rows(own, [2, 2]), [other.write_directory(tmp_path / "other")], "may repeat data")


def test_retraining_of_a_common_skipped_batch_is_submitted_beside_later_batches(tmp_path):
    own = JobModel("job")
    own.append_batch(encode_batch({"x": numpy.arange(2)}), "feed", cursor="2")
    own.commit_step("skipped")
    other = own.fork_history(2)
    other.commit_rollback(0, [1], is_old_release=False)
    assert (
        run_carry_over(feed_rows(own, [3, 3]), [other.write_directory(tmp_path / "other")]).batch_count == 1
    )
    assert finish_feed(own) == list(range(ROW_COUNT))


@pytest.mark.parametrize("sizes", [[2], [1, 2, 3]], ids=["equal_batches", "different_batches"])
def test_job_trains_on_each_row_once_after_random_histories(tmp_path, sizes):
    for seed in range(SEED_COUNT // 2):
        generator = random.Random(seed)
        backup = feed_rows(JobModel("job"), [2] * generator.randrange(3))
        own, *others = jobs = [backup.fork_history(number) for number in range(2, generator.randint(4, 5))]
        for job in jobs:
            feed_rows(job, generator.choices(sizes, k=generator.randrange(6)))
            if generator.random() < 0.4:
                version = generator.randint(backup.head, job.head)
                job.commit_rollback(version, range(version + 1, job.head + 1), is_old_release=False)
                feed_rows(job, generator.choices(sizes, k=generator.randrange(3)))
        for index, other in enumerate(others):
            command = partial(run_carry_over, own, [other.write_directory(tmp_path / f"{seed}-{index}")])
            try:
                run_with_interruption(own, generator, command)
            except InvalidInputError:
                assert len(sizes) > 1, seed
                own.request_limit = None
                command(submitted_ranges=NO_STEPS)
        assert finish_feed(own) == list(range(ROW_COUNT)), seed


@pytest.mark.parametrize("size", [2, 3])
def test_trimmed_steps_of_the_job_decide_whether_the_cursor_is_adopted(tmp_path, size):
    own = feed_rows(JobModel("job"), [2])
    directories = [feed_rows(own.fork_history(2), [2] * 12).write_directory(tmp_path / "other")]
    feed_rows(own, [size] * 9).write_index(tmp_path / "own")
    own.first_step = 9
    if size != 2:
        check_refusal(own, directories, "12 steps from 2 to 13 may repeat data")
    run_carry_over(own, directories, submitted_ranges=None if size == 2 else NO_STEPS)
    assert own.get_producer("feed").cursor == ("26" if size == 2 else "29")
    assert finish_feed(own) == list(range(ROW_COUNT))


def test_trimmed_abandoned_log_is_refused_if_it_lacks_the_cursor_to_compare(tmp_path):
    own = feed_rows(JobModel("job"), [2])
    other = feed_rows(own.fork_history(2), [2] * 12)
    other.first_step = 9
    check_refusal(feed_rows(own, [20]), [other.write_directory(tmp_path / "other")], "may repeat data")
