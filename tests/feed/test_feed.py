"""The feed submits every batch exactly once, whatever happens to it and however its source grows."""

import os
import random
import threading

import numpy as np
import pytest

from livestage.client.errors import BackpressureError, UnavailableError
from livestage.compute.model import PipelineModel
from livestage.feed.batchers import RowBatcher
from livestage.feed.csv_reader import sources
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.sources import (
    FileSource,
    SourceChangedError,
    StreamSource,
    read_all_extents,
)
from livestage.feed.read_log import ReadLog
from livestage.feed.submission import StreamFeed, Submitter, feed_steps
from livestage.forecasting.batcher import create_batcher
from livestage.forecasting.jobs import create_forecaster_job
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import CrashError, FakeCluster

HEADER = "time,value\n"
ROWS_PER_BATCH = 4
JOB = create_forecaster_job(patch_count=2, patch_length=4, batch_rows=4)


class ValueModel(PipelineModel):
    """Only its mapping from rows to batches is used."""

    build_stage = get_inputs = compute_loss = None

    def create_example_batch(self):
        return {"value": np.zeros(ROWS_PER_BATCH, np.int64)}


class ScriptedSource(FileSource):
    """Runs the next action whenever the followed files are exhausted, and crashes after the last."""

    def __init__(self, path, actions):
        super().__init__(path)
        self._actions = actions

    def read_extents(self, should_follow):
        for extent in super().read_extents(should_follow):
            yield extent
            if extent is None:
                if not self._actions:
                    raise CrashError
                self._actions.pop(0)()


@pytest.fixture(autouse=True)
def remove_delays(monkeypatch):
    monkeypatch.setattr(sources, "POLL_INTERVAL_S", 0)
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


def format_rows(start, stop):
    return "".join(f"{index},{1000 + index}\n" for index in range(start, stop))


def append_text(path, text):
    with path.open("a") as file:
        file.write(text)


def run_feed(tmp_path, source, cluster, is_forecaster=False, timeout_s=None):
    notices = []
    batcher = (
        create_batcher(JOB, CsvOptions(), None, 0)
        if is_forecaster
        else RowBatcher(ValueModel(), CsvOptions(), None)
    )
    with ReadLog(tmp_path / "state" / "log.jsonl") as read_log:
        submitter = Submitter(cluster, "test", notices.append, timeout_s=timeout_s)
        StreamFeed(source, batcher, submitter, read_log).run(isinstance(source, ScriptedSource))
    return notices


def follow_through_crashes(tmp_path, path, actions, cluster, is_forecaster=False):
    crash_count = 0
    while actions:
        with pytest.raises(CrashError):
            run_feed(tmp_path, ScriptedSource(path, actions), cluster, is_forecaster)
        crash_count += 1
    assert crash_count > 2
    cluster.crash_probability = 0
    run_feed(tmp_path, FileSource(path), cluster, is_forecaster)


@pytest.mark.parametrize("is_forecaster", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_growing_file_with_crashes_gives_the_batches_of_the_finished_file(tmp_path, seed, is_forecaster):
    path, text = tmp_path / "data.csv", HEADER + "".join(f"{index},{index**3 % 97}\n" for index in range(160))
    path.touch()
    cuts = [0, *sorted(random.Random(seed).sample(range(len(text)), 20)), len(text)]
    actions = [lambda i=i: append_text(path, text[cuts[i] : cuts[i + 1]]) for i in range(len(cuts) - 1)]
    cluster, expected = FakeCluster(0.1, seed), FakeCluster()
    follow_through_crashes(tmp_path, path, actions, cluster, is_forecaster)
    run_feed(tmp_path / "other", FileSource(path), expected, is_forecaster)
    assert cluster.batches == expected.batches
    assert len(set(cluster.batches)) == (35 if is_forecaster else 40)


@pytest.mark.parametrize("seed", range(3))
def test_directory_whose_files_appear_and_grow_feeds_each_row_once(tmp_path, seed):
    directory, generator = tmp_path / "data", random.Random(seed)
    directory.mkdir()
    pending = {f"{index}.csv": HEADER + format_rows(40 * index, 40 * index + 40) for index in range(4)}
    actions = []
    while pending:
        name, size = generator.choice(sorted(pending)), generator.randrange(1, 120)
        actions.append(lambda name=name, text=pending[name][:size]: append_text(directory / name, text))
        pending = {key: rest for key, text in pending.items() if (rest := text[size * (key == name) :])}
    cluster = FakeCluster(0.1, seed)
    follow_through_crashes(tmp_path, directory, actions, cluster)
    assert sorted(cluster.list_values()) == list(range(1000, 1160))
    assert cluster.list_values() != sorted(cluster.list_values())


@pytest.fixture
def fed_file(tmp_path):
    path, cluster = tmp_path / "data" / "a.csv", FakeCluster()
    path.parent.mkdir()
    path.write_text(HEADER + format_rows(0, 10))
    run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1008))
    return path, cluster


CHANGES = {
    "edited": lambda path: path.write_text(HEADER + format_rows(0, 20).replace("1001", "9001")),
    "row_inserted": lambda path: path.write_text(HEADER + format_rows(-1, 20)),
    "truncated": lambda path: path.write_text(HEADER + format_rows(0, 5)),
    "renamed": lambda path: path.rename(path.with_name("b.csv")),
}


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_changed_source_is_refused(tmp_path, fed_file, change, is_running):
    path, cluster = fed_file
    source = ScriptedSource(path.parent, [lambda: CHANGES[change](path)] if is_running else [])
    if not is_running:
        CHANGES[change](path)
    with pytest.raises(SourceChangedError, match=r"a\.csv"):
        run_feed(tmp_path, source, cluster)
    assert len(cluster.batches) == 2


def test_without_the_read_log_the_cluster_confirms_the_alignment(tmp_path, fed_file):
    path, cluster = fed_file
    for change, message in [("row_inserted", "batch 2 is not the one"), ("truncated", "yields 1 batches")]:
        CHANGES[change](path)
        with pytest.raises(SourceChangedError, match=message):
            run_feed(tmp_path / "new_host", FileSource(path), cluster)
    path.write_text(HEADER + format_rows(0, 20))
    run_feed(tmp_path / "new_host", FileSource(path), cluster)
    assert cluster.list_values() == list(range(1000, 1020))


def test_torn_read_log_entry_is_discarded(tmp_path, fed_file):
    path, cluster = fed_file
    append_text(tmp_path / "state" / "log.jsonl", '[3,[["a.csv",12')
    for start in (10, 20):
        append_text(path, format_rows(start, start + 10))
        run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1028))


@pytest.mark.parametrize("partial_line", ["10", "10,10"])
def test_partial_last_line_is_read_again_by_the_next_run(tmp_path, fed_file, partial_line):
    path, cluster = fed_file
    append_text(path, partial_line)
    run_feed(tmp_path, FileSource(path.parent), cluster)
    append_text(path, format_rows(10, 16).removeprefix(partial_line))
    run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1016))


def test_unterminated_line_that_was_submitted_may_be_terminated_but_not_extended(tmp_path, fed_file):
    path, cluster = fed_file
    text = HEADER + format_rows(0, 12).rstrip()
    path.write_text(text)
    run_feed(tmp_path, FileSource(path.parent), cluster)
    path.write_text(text + "5\n" + format_rows(12, 16))
    with pytest.raises(InvalidInputError, match="to 13 differ from those fed earlier"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    path.write_text(text + "\n" + format_rows(12, 16))
    run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1016))


@pytest.mark.parametrize(
    ("cell", "message"),
    [("x", "line 15, column 'value': 'x'"), ("", "rows from line 14: build_batch raised")],
)
def test_invalid_row_can_be_corrected_and_nothing_is_lost(tmp_path, fed_file, cell, message):
    path, cluster = fed_file
    path.write_text(HEADER + format_rows(0, 20).replace("1013", cell))
    with pytest.raises(InvalidInputError, match=message):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    path.write_text(HEADER + format_rows(0, 20))
    run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1020))


def test_rows_of_a_batch_that_the_cluster_refused_can_be_corrected(tmp_path, fed_file):
    path, cluster = fed_file
    path.write_text(HEADER + format_rows(0, 20).replace("1009", "7"))
    submit_batch = cluster.submit_batch

    def refuse_third_batch(batch, producer, sequence, timeout_s):
        if sequence == 3:
            raise InvalidInputError("refused")
        return submit_batch(batch, producer, sequence, timeout_s)

    cluster.submit_batch = refuse_third_batch
    with pytest.raises(InvalidInputError, match="refused"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    cluster.submit_batch = submit_batch
    for row_count in (20, 24):
        path.write_text(HEADER + format_rows(0, row_count))
        run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1024))


def run_feed_from_pipe(tmp_path, text, cluster):
    read_end, write_end = os.pipe()

    def write_bytes():
        for byte in text.encode():
            os.write(write_end, bytes([byte]))
        os.close(write_end)

    writer = threading.Thread(target=write_bytes)
    writer.start()
    try:
        run_feed(tmp_path, StreamSource("stdin", read_end), cluster)
    finally:
        writer.join()
        os.close(read_end)


def test_stream_resumes_only_if_it_repeats_from_its_start(tmp_path):
    cluster = FakeCluster()
    run_feed_from_pipe(tmp_path, HEADER + format_rows(0, 10), cluster)
    with pytest.raises(SourceChangedError, match=r"stdin: lines 2 to \d differ"):
        run_feed_from_pipe(tmp_path, HEADER + format_rows(10, 30), cluster)
    run_feed_from_pipe(tmp_path, HEADER + format_rows(0, 20), cluster)
    assert cluster.list_values() == list(range(1000, 1020))


def test_backpressure_is_reported_once_and_awaited(tmp_path, fed_file):
    path, cluster = fed_file
    append_text(path, format_rows(10, 16))
    cluster.errors = [BackpressureError("queue full")]
    with pytest.raises(BackpressureError):
        run_feed(tmp_path, FileSource(path.parent), cluster, timeout_s=0)
    cluster.errors = [UnavailableError("no leader"), *[BackpressureError("queue full")] * 3]
    notices = run_feed(tmp_path, FileSource(path.parent), cluster)
    assert [notice.partition(": ")[2] for notice in notices] == ["queue full", "no leader"]
    assert cluster.list_values() == list(range(1000, 1016))


def test_second_feed_of_one_producer_is_refused(tmp_path):
    with ReadLog(tmp_path / "log.jsonl"), pytest.raises(InvalidInputError, match="another feed"):
        ReadLog(tmp_path / "log.jsonl")


@pytest.mark.parametrize("is_forecaster", [False, True])
def test_fixed_step_count_resumes_and_never_reads_past_the_train_fraction(tmp_path, is_forecaster):
    def run_steps(text, cluster, step_count):
        (path := tmp_path / "data.csv").write_text(text)
        options = CsvOptions()
        batcher = (
            create_batcher(JOB, options, None, 0)
            if is_forecaster
            else RowBatcher(ValueModel(), options, None)
        )
        builders = batcher.iterate_fixed_batches("data.csv", read_all_extents(path), 0.8)
        feed_steps(builders, Submitter(cluster, "test", print), step_count)
        return cluster.batches

    cluster, text = FakeCluster(), HEADER + format_rows(0, 100)
    run_steps(text, cluster, 7)
    assert len(run_steps(text, cluster, 60)) == 60
    other_future = HEADER + format_rows(0, 80) + "".join(f"{index},-5\n" for index in range(80, 100))
    assert run_steps(other_future, FakeCluster(), 60) == cluster.batches
    assert run_steps(text.replace("1079", "5"), FakeCluster(), 60) != cluster.batches


def test_lost_read_log_is_refused_if_only_earlier_batches_of_a_directory_differ(tmp_path):
    spool, cluster = tmp_path / "spool", FakeCluster()
    spool.mkdir()

    def feed_file(name, values, read_log_name):
        (spool / name).write_text(HEADER + "".join(f"{value},{value}\n" for value in values))
        batcher = RowBatcher(ValueModel(), CsvOptions(), ROWS_PER_BATCH)
        with ReadLog(tmp_path / read_log_name) as read_log:
            StreamFeed(FileSource(spool), batcher, Submitter(cluster, "test", print), read_log).run(False)

    for name, values in (("a.csv", range(4)), ("c.csv", range(20, 24)), ("b.csv", range(10, 14))):
        feed_file(name, values, "lost.jsonl")
    with pytest.raises(SourceChangedError, match="batch 2"):
        feed_file("a.csv", range(8), "new.jsonl")
    assert len(cluster.batches) == 3
