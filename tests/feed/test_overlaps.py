"""A new file starts within the rows of a fed one."""

import contextlib
import random

import pytest

from livestage.feed.files import overlaps
from livestage.feed.source import SourceChangedError
from tests.feed.receivers import HEADER, append_text, format_rows


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize(("start", "stop", "count"), [(8, 15, 2), (1, 10, 9), (3, 7, 4)])
def test_file_with_later_rows_of_a_fed_file_is_refused(trial, is_deleted, start, stop, count):
    path = trial.write_rows("monday.csv", 0, 5)
    trial.run_feed()
    append_text(path, format_rows(5, 10))
    trial.run_feed()
    if is_deleted:
        path.unlink()
    trial.write_rows("tuesday.csv", start, stop)
    with pytest.raises(SourceChangedError, match=f"tuesday.csv starts with {count} rows .* from monday.csv"):
        trial.run_feed()
    trial.run_feed(continued_files=["tuesday.csv"])
    trial.run_feed()
    assert trial.list_indices() == list(range(max(10, stop)))


def test_sliding_exports_are_fed_once_if_they_are_declared(trial):
    for index in range(6):
        trial.write_rows(f"{index}.csv", 3 * index, 3 * index + 10)
    trial.run_feed(continued_files=["*"])
    assert trial.list_indices() == list(range(25))


@pytest.mark.parametrize("options", [{"new_files": ["b.csv"]}, {"identity": "path"}])
def test_overlap_that_is_declared_new_is_fed(trial, options):
    trial.write_rows("a.csv", 0, 6)
    trial.write_rows("b.csv", 3, 8)
    trial.run_feed(**options)
    assert trial.list_indices() == [*range(6), *range(3, 8)]


def test_rows_that_a_restore_has_undone_are_no_overlap(trial):
    path = trial.write_rows("a.csv", 0, 10)
    trial.run_feed()
    del trial.cluster.batches[5:]
    path.unlink()
    trial.write_rows("b.csv", 5, 12)
    trial.run_feed()
    assert trial.list_indices() == list(range(12))


def test_devices_that_are_idle_at_once_are_no_overlap(trial):
    for name, start, value in (("a.csv", 0, 5), ("b.csv", 2, 6)):
        (trial.spool / name).write_text(
            HEADER + "".join(f"{i},{value * (i > 6)}\n" for i in range(start, 10))
        )
    trial.run_feed()
    assert len(trial.cluster.batches) == 18


def test_rows_that_repeat_by_chance_are_no_overlap(trial):
    generator = random.Random(0)
    for index in range(20):
        rows = [f"0,{generator.randrange(3)}\n" for _ in range(20)]
        (trial.spool / f"{index}.csv").write_text(HEADER + "".join([f"{index},9\n", *rows, "0,1\n0,2\n"]))
    (trial.spool / "last.csv").write_text(HEADER + "0,1\n0,2\n0,0\n")
    trial.run_feed(rows_per_batch=463)
    assert len(trial.cluster.batches) == 1


def test_only_the_latest_digests_are_retained(trial, monkeypatch):
    monkeypatch.setattr(overlaps, "MAX_ROW_COUNT", 20)
    for index in range(5):
        trial.write_rows(f"{index}.csv", 10 * index, 10 * index + 10)
        trial.run_feed(rows_per_batch=10)
    trial.write_rows("old.csv", 25, 30)
    trial.run_feed()
    trial.write_rows("recent.csv", 45, 50)
    with pytest.raises(SourceChangedError, match=r"recent\.csv starts with 5 rows"):
        trial.run_feed()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one equal row can be a coincidence")
def test_overlap_of_one_row_is_not_fed_again(trial):
    trial.write_rows("monday.csv", 0, 5)
    trial.write_rows("tuesday.csv", 4, 9)
    with contextlib.suppress(SourceChangedError):
        trial.run_feed()
    assert trial.list_indices().count(4) == 1
