"""`history carry-over` on the data directories of random histories."""

import contextlib
import copy
import random
from functools import partial

import pytest

from livestage.client import batch_import
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.origins import is_import_producer
from livestage.storage import log_format
from livestage.storage.batch_index import BatchIndexWriter
from livestage.storage.files import LocalFileSystem
from tests.client.imports import (
    ALL_STEPS,
    NO_STEPS,
    PAYLOAD,
    SEED_COUNT,
    add_batches,
    check_refusal,
    flip_bit,
    get_sequences,
    list_numbers,
    run_carry_over,
    run_confirming_repeats,
    run_with_interruption,
    use_fast_files,
)
from tests.client.job_model import JobModel


@pytest.fixture(autouse=True)
def prepare_files(monkeypatch):
    use_fast_files(monkeypatch)


@pytest.mark.parametrize("has_old_releases", [False, True])
def test_carry_over_adds_each_batch_that_only_abandoned_histories_trained_on(tmp_path, has_old_releases):
    submitted_ranges = NO_STEPS if has_old_releases else None  # Equal random bytes are one batch.
    for seed in (*range(SEED_COUNT), 1582):
        generator, backup = random.Random(seed), JobModel("job")
        backup.has_old_releases = has_old_releases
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
        result = run_with_interruption(
            own, generator, partial(run_carry_over, own, directories, submitted_ranges=submitted_ranges)
        )
        assert (
            not result.losses
            and run_carry_over(own, directories, submitted_ranges=submitted_ranges).batch_count == 0
        ), seed
        expected = set(initial.states[-1])
        for other in others:
            other.commit_queue()
            # The running job's own decision to skip a batch stands.
            expected |= set(other.states[-1]) - set(initial.payloads[backup.head :])
            for name, last in get_sequences(other).items():
                assert is_import_producer(name) or own.get_last_sequence(name) >= last, seed
        assert sorted(own.states[-1]) == sorted(expected), seed


@pytest.mark.parametrize("is_own_log_trimmed", [False, True])
def test_carry_over_submits_the_rest_of_a_trimmed_log_and_reports_the_loss(tmp_path, is_own_log_trimmed):
    own = add_batches(JobModel("job"), range(1, 7))
    other = add_batches(own.fork_history(2), [*range(7, 15), 6])
    add_batches(other, [15], should_commit=False)
    own.first_step, other.first_step = 5 if is_own_log_trimmed else 1, 13
    directories = [other.write_directory(tmp_path / "other")]
    for expected_count in (4, 0):
        result = run_confirming_repeats(own, directories)
        assert result.batch_count == expected_count
        assert result.losses == ["the abandoned log is trimmed, and lacks the batches before step 13"]
    assert list_numbers(own) == [*range(1, 7), 13, 14, 6, 15] and own.get_last_sequence("a") == 16


def test_repeated_carry_over_submits_nothing_after_the_job_has_trimmed_its_batches(tmp_path):
    own = add_batches(JobModel("job"), range(1, 4))
    directories = [add_batches(own.fork_history(2), range(4, 8)).write_directory(tmp_path / "other")]
    assert run_carry_over(own, directories).batch_count == 4
    add_batches(own, range(8, 20)).first_step = 17
    with pytest.raises(InvalidInputError, match="7 steps from 1 to 7 may be among this job's trimmed steps"):
        run_carry_over(own, directories, is_loss_accepted=True)
    result = run_carry_over(own, directories, submitted_ranges=NO_STEPS)
    assert (result.batch_count, result.skipped_steps) == (0, [*range(1, 8)])


@pytest.mark.parametrize("pattern", [b"data/commit/", b"data/batch/000000000005", b"data/batch/000000000007"])
def test_damage_that_hides_queued_batches_is_refused(tmp_path, pattern):
    own = add_batches(JobModel("job"), range(1, 3))
    other = add_batches(add_batches(own.fork_history(2), range(3, 5)), range(5, 8), should_commit=False)
    directory = other.write_directory(tmp_path / "other")
    flip_bit(directory / "store-1.copy", pattern)
    assert StoppedJob([directory], 1).find_gap() is not None
    with pytest.raises(CorruptDataError, match="may lack queued batches"):
        run_carry_over(own, [directory])
    assert run_carry_over(own, [directory], is_loss_accepted=True).losses
    assert list_numbers(own)[:4] == [1, 2, 3, 4]


def test_carry_over_reads_the_log_of_a_directory_with_a_damaged_copy(tmp_path):
    own = add_batches(JobModel("job"), range(1, 3))
    directory = add_batches(own.fork_history(2), range(3, 6)).write_directory(tmp_path / "other")
    flip_bit(directory / "store-1.copy", b"data/commit/")
    assert not run_carry_over(own, [directory]).losses
    assert list_numbers(own) == [1, 2, 3, 4, 5]


def test_carry_over_refuses_a_missing_directory_and_does_not_create_it(tmp_path):
    with pytest.raises(InvalidInputError, match="has no manifest"):
        run_carry_over(JobModel("job"), [tmp_path / "missing"])
    assert not (tmp_path / "missing").exists()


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
    assert [run_confirming_repeats(own, directories).batch_count for _ in range(2)] == [2, 0]
    assert list_numbers(own) == [1, 2, *range(1, 9), 1, 2]


@pytest.mark.parametrize("producer", ["a", "b"])
def test_carry_over_refuses_data_that_was_fed_again_under_another_origin(tmp_path, producer):
    own = add_batches(JobModel("job"), [1])
    directories = [add_batches(own.fork_history(2), [2, 2, 3, 4]).write_directory(tmp_path / "other")]
    add_batches(add_batches(own, [2]), [3], producer)
    check_refusal(own, directories, "of step 4 have the bytes")
    counts = [run_carry_over(own, directories, submitted_ranges=NO_STEPS).batch_count for _ in range(2)]
    assert counts == [2, 0] and list_numbers(own) == [1, 2, 3, 2, 4]


@pytest.mark.parametrize("own_numbers", [[], [100]])
@pytest.mark.parametrize("retrained_indexes", [[0], [1], [0, 1]])
def test_carry_over_submits_a_retrained_batch_of_two_histories_once(tmp_path, retrained_indexes, own_numbers):
    own = add_batches(JobModel("job"), [1])
    others = [add_batches(own.fork_history(incarnation), [2, 3]) for incarnation in (2, 3)]
    for index in retrained_indexes:
        others[index].commit_rollback(1, [2, 3], is_old_release=False)
    directories = [other.write_directory(tmp_path / str(index)) for index, other in enumerate(others)]
    add_batches(own, own_numbers)
    assert [run_carry_over(own, [path]).batch_count for path in directories * 2] == [2, 0, 0, 0]
    assert list_numbers(own) == [1, *own_numbers, 2, 3]


@pytest.mark.parametrize("has_old_releases", [False, True])
def test_carry_over_submits_the_common_batches_of_abandoned_histories_once(tmp_path, has_old_releases):
    submitted_ranges = NO_STEPS if has_old_releases else None  # Equal random bytes are one batch.
    for seed in range(SEED_COUNT // 2):
        generator, backup = random.Random(seed), JobModel("job")
        backup.has_old_releases = has_old_releases
        backup.run_random_operations(generator, generator.randrange(20))
        own, parent = backup.fork_history(2), backup.fork_history(3)
        parent.run_random_operations(generator, generator.randrange(30))
        others = [parent.fork_history(incarnation) for incarnation in (4, 5)]
        for other in others:
            other.run_random_operations(generator, generator.randrange(30))
        directories = [other.write_directory(tmp_path / f"{seed}-{i}") for i, other in enumerate(others)]
        initial = copy.deepcopy(add_batches(own, range(generator.randrange(3))))
        run_with_interruption(
            own, generator, partial(run_carry_over, own, directories, submitted_ranges=submitted_ranges)
        )
        assert run_carry_over(own, directories, submitted_ranges=submitted_ranges).batch_count == 0, seed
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
        run_confirming_repeats(expected := copy.deepcopy(own), directories)
        run_with_interruption(own, generator, partial(run_confirming_repeats, own, directories))
        assert run_carry_over(own, directories).batch_count == 0, seed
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
        result = run_confirming_repeats(own, [directory])
        assert (result.batch_count, result.losses) == (int(index < 2), [])
        if is_trimmed:
            add_batches(own, range(8), "c").write_index(tmp_path / str(index))
            own.first_step = log_format.get_segment_start(own.head)


@pytest.mark.parametrize(("own_producer", "expected_count"), [("a", 0), ("b", 1)])
def test_batch_keeps_its_first_producer_through_two_carry_overs(tmp_path, own_producer, expected_count):
    own = add_batches(JobModel("job"), [1])
    first, second = add_batches(own.fork_history(2), [100]), add_batches(own.fork_history(3), [2])
    directories = [first.write_directory(tmp_path / "first")]
    assert run_carry_over(second, directories).batch_count == 1
    directories.insert(0, second.write_directory(tmp_path / "second"))
    add_batches(add_batches(own, [100], own_producer), [2], "c")
    counts = [run_confirming_repeats(own, [directory]).batch_count for directory in directories * 2]
    assert counts == [1 + expected_count, 0, 0, 0]


def test_carry_over_of_many_histories_has_each_origin_once(tmp_path):
    for seed in range(SEED_COUNT // 2):
        generator, backup = random.Random(seed), add_batches(JobModel("job"), [0])
        jobs, expected = [backup.fork_history(number) for number in range(2, 6)], set()
        for job in jobs:
            batches = [
                (generator.randint(1, 2), generator.choice("abc")) for _ in range(generator.randrange(6))
            ]
            for number, producer in batches:
                add_batches(job, [number], producer)
                expected.add((number, producer, job.get_last_sequence(producer)))
            if generator.random() < 0.5:
                job.commit_rollback(1, range(2, job.head + 1), is_old_release=False)
        own, *others = jobs
        directories = [other.write_directory(tmp_path / f"{seed}-{i}") for i, other in enumerate(others)]
        run_with_interruption(own, generator, partial(run_confirming_repeats, own, directories))
        assert run_carry_over(own, directories).batch_count == 0, seed
        assert sorted(list_numbers(own)[1:]) == sorted(number for number, _, _ in expected), seed


@pytest.mark.parametrize("has_index", [True, False])
def test_first_carry_over_after_a_trim_submits_the_batches_of_taken_sequence_numbers(tmp_path, has_index):
    own = add_batches(JobModel("job"), range(1, 4))
    directory = add_batches(own.fork_history(2), [100]).write_directory(tmp_path / "other")
    add_batches(own, range(4, 12))
    if has_index:
        own.write_index(tmp_path / "own")
    own.first_step = 9
    if not has_index:
        check_refusal(own, [directory], "steps from 1 to 4 may be among this job's trimmed steps")
    assert (
        run_carry_over(own, [directory], submitted_ranges=None if has_index else [range(4, 5)]).batch_count
        == 1
    )
    assert run_carry_over(own, [directory], submitted_ranges=[range(4, 5)]).batch_count == 0
    assert list_numbers(own) == [*range(1, 12), 100]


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
            assert run_confirming_repeats(own, directories) == run_confirming_repeats(
                untrimmed, directories
            ), seed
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
    check_refusal(without_intact_index, directories, "may be among this job's trimmed steps")
    assert not run_carry_over(own, directories).losses
    assert list_numbers(own) == [*range(1, 12), 100]


def test_restarted_index_writer_rewrites_only_a_damaged_block(tmp_path):
    job = add_batches(JobModel("job"), range(1, 14))
    path = job.write_index(tmp_path / "job")
    expected = path.read_bytes()
    flip_bit(path, job.records[5].batch_digest[:8])
    writer = BatchIndexWriter(LocalFileSystem(path.parent))
    assert list(filter(writer.index_segment, writer.list_pending_segments(1, job.head))) == [5]
    assert path.read_bytes() == expected and not writer.list_pending_segments(1, job.head)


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
            run_carry_over(own, directories)
        return getattr(own, method)()

    setattr(own, method, run_other_command)
    run_carry_over(own, directories)
    assert list_numbers(own) == [1, *own_numbers, 2, 2, 2, 3]


def test_carry_over_fails_if_an_overlapping_one_passes_over_its_sequence_number(tmp_path):
    own = add_batches(JobModel("job"), [1])
    directory = add_batches(own.fork_history(2), [2]).write_directory(tmp_path / "first")
    second = add_batches(own.fork_history(3), [3, 4])
    second.commit_rollback(1, [], is_old_release=False)

    def submit_after_other_command(*_):
        """The leader answers the repeat of an inherited number with step 0."""
        del own.import_batch
        run_carry_over(own, [second.write_directory(tmp_path / "second")])
        return 0

    own.import_batch = submit_after_other_command
    with pytest.raises(LivestageError, match="Repeat this command"):
        run_carry_over(own, [directory])
    run_carry_over(own, [directory])
    assert list_numbers(own) == [1, 2]


@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("retrained_steps", [[], [3, 5]])
def test_carry_over_names_the_rolled_back_steps_that_the_job_has(tmp_path, is_committed, retrained_steps):
    own = add_batches(add_batches(JobModel("job"), [1]), range(2, 6), should_commit=is_committed)
    other = add_batches(own.fork_history(2), [])
    other.commit_rollback(1, retrained_steps, is_old_release=False)
    directories = [other.write_directory(tmp_path / "other")]
    expected = [step for step in range(2, 6) if step not in retrained_steps]
    assert run_carry_over(add_batches(own, [2], "b"), directories).rolled_back_steps == expected
    own.commit_rollback(1, [*retrained_steps, 6], is_old_release=False)
    assert run_carry_over(own, directories).rolled_back_steps == []
    assert list_numbers(own) == [1, *retrained_steps, 2]


@pytest.mark.parametrize("last_outcome", ["applied", "skipped"])
@pytest.mark.parametrize(("own_cursor", "expected"), [(None, (4, "4")), ("2", (4, "4")), ("own", (2, "own"))])
def test_cursor_is_adopted_only_if_it_continues_the_producer(tmp_path, own_cursor, expected, last_outcome):
    for request_limit in range(3):
        own = JobModel("job")
        own.append_batch(PAYLOAD, "a", cursor="1")
        other = own.fork_history(2)
        for cursor in "234":
            other.commit_queue()
            other.append_batch(PAYLOAD, "a", cursor=cursor)
        other.commit_step(last_outcome)
        if own_cursor is not None:
            own.append_batch(PAYLOAD, "a", cursor=own_cursor)
        initial, own.request_limit = list(own.payloads), request_limit
        directories = [other.write_directory(tmp_path / str(request_limit))]
        if submitted_ranges := ALL_STEPS if own_cursor == "own" else None:
            check_refusal(own, directories, "from 2 to . may repeat data.* from a")
        with contextlib.suppress(InterruptedError):
            run_carry_over(own, directories, submitted_ranges=submitted_ranges)
        own.request_limit = None
        run_carry_over(own, directories, submitted_ranges=submitted_ranges)
        assert (own.get_last_sequence("a"), own.get_producer("a").cursor) == expected
        assert own.get_producer("carried-over").cursor is None
        assert sorted(own.payloads) == sorted({*initial, *other.states[-1]})


def test_carry_over_submits_nothing_if_the_schema_rejects_a_batch(tmp_path, monkeypatch):
    def validate_batch(payload, schema):
        if bytes(payload) == b"3":
            raise InvalidInputError("batch: tensor names differ")

    monkeypatch.setattr(batch_import, "validate_batch", validate_batch)
    own = add_batches(JobModel("job"), [1])
    directories = [add_batches(own.fork_history(2), [2, 3, 4]).write_directory(tmp_path / "other")]
    with pytest.raises(InvalidInputError, match=r"step 3 .*tensor names.*--accept-loss"):
        run_carry_over(own, directories)
    assert list_numbers(own) == [1]
    assert len(run_carry_over(own, directories, is_loss_accepted=True).losses) == 1
    assert list_numbers(own) == [1, 2, 4]
