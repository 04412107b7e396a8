"""Files pass through a directory: a cleaner deletes them, or moves them to an archive."""

import errno
import os
import random
import shutil

import pytest

from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import HEADER, JOB, FakeCluster, append_text, feed_source
from tests.feed.servers import feed_through_crashes
from tests.feed.source_drivers import create_records, encode_file
from tests.feed.trials import compress_file, wait_for_stable_signatures


@pytest.mark.parametrize("evidence", ["state", "cursor", "changed_key"])
@pytest.mark.parametrize(
    ("suffix", "other_suffix"), [(".csv", ".jsonl"), (".csv", ".parquet"), (".jsonl", ".csv")]
)
def test_empty_spool_keeps_its_format(trial, evidence, suffix, other_suffix):
    (path := trial.spool / f"a{suffix}").write_bytes(encode_file(create_records(0, 4), suffix))
    trial.run_feed()
    (trial.spool / f"transfers{other_suffix}").write_bytes(encode_file([{"size": 1}], other_suffix))
    path.unlink()
    for _ in range(2):
        if evidence == "cursor":
            trial.state_path.unlink()
        assert any("skipped, since" in n and "transfers" in n for n in trial.run_feed())
    (trial.spool / f"b{suffix}").write_bytes(encode_file(create_records(4, 8), suffix))
    trial.run_feed(**{"missing": ("none",)} if evidence == "changed_key" else {})
    assert trial.list_indices() == list(range(8))


def test_unfinished_csv_part_is_not_fed(trial):
    (trial.spool / "_temporary").mkdir()
    trial.write_rows("a.csv", 0, 4)
    trial.write_rows("_temporary/b.csv", 4, 8)
    assert "_temporary/b.csv" in trial.run_feed()[0] and trial.list_indices() == list(range(4))


def format_wide_rows(start, stop):
    return "".join(f"{1_700_000_000 + 300 * i},{i % 7},{i % 5}\n" for i in range(start, stop))


def copy_and_delete(path, target):
    shutil.copyfile(path, target)
    path.unlink()


@pytest.mark.parametrize(
    ("move_file", "name"),
    [
        (os.rename, "zold/traffic.csv"),
        (os.rename, "traffic_fed.csv"),
        (os.rename, "zold/june.csv"),
        (copy_and_delete, "zold/traffic.csv"),
    ],
)
def test_moved_file_continues_its_series(trial, move_file, name):
    def list_series():
        batcher, _ = feed_source(trial.spool, trial.cluster, trial.state_path.parent, job=JOB)
        series = batcher.dataset.iterate_series("spool")
        return batcher.get_cursor().row_count, [(item.name, len(item.values)) for item in series]

    (path := trial.spool / "traffic.csv").write_text("time,down,up\n" + format_wide_rows(0, 40))
    list_series()
    move_file(path, path := trial.spool / name)
    for count in (40, 48, 56):
        assert list_series() == (count, [("traffic/down", count), ("traffic/up", count)])
        append_text(path, format_wide_rows(count, count + 8))
    compress_file(path)
    assert list_series() == (64, [("traffic/down", 64), ("traffic/up", 64)])


def test_time_column_can_change_after_the_files_of_a_layout_were_deleted(trial):
    def write_file(name, header, start):
        rows = (f"{t},{t + 300},{t % 7}\n" for t in range(1_700_000_000 + start, 1_700_012_000 + start, 300))
        (path := trial.spool / name).write_text(header + "".join(rows))
        return path

    path = write_file("a.csv", "time,end_time,load\n", 0)
    trial.run_feed(job=JOB)
    path.unlink()
    write_file("b.csv", "load_time,end_time,drops\n", 0)
    trial.run_feed(job=JOB, time_column="end_time")
    batch_count = len(trial.cluster.batches)
    write_file("c.csv", "time,end_time,load\n", 12_000)
    trial.run_feed(job=JOB)
    assert len(trial.cluster.batches) > batch_count


def test_equal_file_of_another_cabinet_is_another_series(trial):
    for name in ("north", "south"):
        (trial.spool / name).mkdir()
        (trial.spool / name / "traffic.csv").write_text("time,down,up\n" + format_wide_rows(0, 40))
        batcher, _ = feed_source(trial.spool, trial.cluster, trial.state_path.parent, job=JOB)
        shutil.rmtree(trial.spool / name)
    assert batcher.get_cursor().row_count == 80


@pytest.mark.parametrize("number", [errno.ESTALE, errno.EACCES])
def test_failed_listing_is_no_empty_directory(trial, monkeypatch, number):
    def fail_listing(_):
        raise OSError(number, os.strerror(number))

    trial.write_rows("a.csv", 0, 4)
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", fail_listing)
        with pytest.raises(InvalidInputError, match="cannot be listed"):
            trial.run_feed()
        assert "waiting for the source" in trial.follow_spool(patch.undo)[0]
    assert trial.list_indices() == list(range(4))


@pytest.mark.parametrize("prefix", ["", "cells/"])
@pytest.mark.parametrize("log_name", ["_delta_log/00.json", "metadata/v1.metadata.json", ".hoodie/1.commit"])
def test_table_with_a_log_is_refused(trial, prefix, log_name):
    for name in (f"{prefix}data/a.parquet", prefix + log_name):
        (path := trial.spool / name).parent.mkdir(parents=True)
        path.write_bytes(encode_file(create_records(0, 4), ".parquet"))
    with pytest.raises(InvalidInputError, match=r"Delta Lake, Iceberg or Hudi.*Export"):
        trial.run_feed()
    assert not trial.cluster.batches


def test_lost_state_file_is_reported_with_what_it_loses(trial):
    path = trial.write_rows("a.csv", 0, 6)
    assert not any(
        "are lost" in notice for notice in trial.run_feed(rows_per_batch=4) + trial.run_feed(rows_per_batch=4)
    )
    path.unlink()
    trial.state_path.unlink()
    assert any("read and not submitted are lost" in notice for notice in trial.run_feed())


@pytest.mark.parametrize("seed", range(6))
def test_rows_that_the_model_refuses_are_skipped_through_crashes_and_deletions(trial, seed):
    generator, expected = random.Random(seed), []
    trial.cluster = FakeCluster(0.2, seed)
    for start in range(0, 60, 10):
        cells = {
            i: 1000 + i if i % 10 == 3 or generator.random() < 0.6 else "" for i in range(start, start + 10)
        }
        expected += filter(None, cells.values())
        path = trial.spool / f"{start}.csv"
        for count in (5, 10):
            path.write_text(HEADER + "".join(f"{i},{cells[i]}\n" for i in range(start, start + count)))
            feed_through_crashes(
                trial.spool, trial.cluster, trial.state_path.parent, on_invalid="skip", rows_per_batch=8
            )
        path.unlink()
    feed_through_crashes(trial.spool, trial.cluster, trial.state_path.parent, rows_per_batch=1)
    assert trial.cluster.list_values() == expected


def test_model_that_refuses_every_row_skips_none(trial):
    (trial.spool / "a.csv").write_text("time,load,note\n1,2,\n2,,\n")
    with pytest.raises(InvalidInputError, match="build_batch raised"):
        trial.run_feed(on_invalid="skip")


@pytest.mark.parametrize("has_earlier_file", [False, True])
def test_notice_names_the_key_for_a_file_whose_only_row_is_unterminated(trial, has_earlier_file):
    if has_earlier_file:
        trial.write_rows("a.csv", 0, 4)
    (trial.spool / "b.csv").write_text("time,value\n4,1004")
    wait_for_stable_signatures()
    notices = "\n".join(trial.follow_spool())
    assert "has_final_terminator = false" in notices and "waiting for the rest of: b.csv" in notices
