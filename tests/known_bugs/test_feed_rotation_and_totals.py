"""Totals of a report, and rotations that the feed scans while they are in progress."""

import contextlib
import gzip
import os
from unittest import mock

import pytest

from livestage.feed import sources
from livestage.feed.sources import FileSource, SourceChangedError
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import format_time, write_table
from tests.feed.receivers import HEADER, JOB, CrashError, FakeCluster, append_text, feed_source, format_rows
from tests.feed.test_feed import run_feed
from tests.known_bugs.triggers import parametrize_trigger

GRAND_TOTAL = 9999


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


@pytest.fixture
def source_directory(tmp_path):
    (path := tmp_path / "data").mkdir()
    return path


def follow_directory(directory, actions):
    """Run one of `actions` after each scan, and return the submitted values."""
    cluster = FakeCluster()
    with pytest.raises(CrashError):
        run_feed(directory.parent, FileSource(directory), cluster, actions=actions)
    return cluster.list_values()


def write_report(path, has_timed_totals):
    """Write four sites for each time, optionally their total, and a last total without a time."""
    sites = ["A", "B", "C", "D", *["LEEDS Total"] * has_timed_totals]
    rows = [(site, format_time(index), 100 + index * 7 % 13) for index in range(40) for site in sites]
    return write_table(path, "site,time,value", [*rows, ("LEEDS Total", "", GRAND_TOTAL)])


@parametrize_trigger("a total with a time makes its label a category")
def test_grand_total_after_timed_totals_is_not_fed(tmp_path, has_trigger):
    path, cluster = write_report(tmp_path / "a.csv", has_trigger), FakeCluster()
    with contextlib.suppress(InvalidInputError):  # A refusal of the ambiguous row is correct too.
        feed_source(FileSource(path), cluster, [], rows_per_batch=1)
    assert GRAND_TOTAL not in cluster.list_values()


@parametrize_trigger("a total with a time makes its label a category", raises=InvalidInputError)
def test_forecaster_skips_a_grand_total_after_timed_totals(tmp_path, has_trigger):
    path, cluster = write_report(tmp_path / "a.csv", has_trigger), FakeCluster()
    feed_source(FileSource(path), cluster, [], job=JOB)
    assert cluster.batches


@parametrize_trigger("the scan opens each new file if a fed one has moved", raises=PermissionError)
def test_follow_waits_for_the_unreadable_copy_of_a_renamed_file(source_directory, has_trigger):
    path, rotated, compressed = (source_directory / f"a.csv{suffix}" for suffix in ("", ".1", ".1.gz"))
    path.write_text(HEADER + format_rows(0, 20))
    unreadable_paths = {str(compressed)}

    def open_file(file_path, *arguments, **options):
        if file_path in unreadable_paths:
            raise PermissionError(13, "Permission denied", file_path)
        return open(file_path, *arguments, **options)

    def rename_file():
        path.rename(rotated)

    def start_compression():
        compressed.write_bytes(gzip.compress(rotated.read_bytes()))

    def finish_rotation():
        unreadable_paths.clear()
        rotated.unlink()
        path.write_text(HEADER + format_rows(20, 40))

    actions = (
        [lambda: (rename_file(), start_compression())] if has_trigger else [rename_file, start_compression]
    )
    with mock.patch.object(sources, "open", open_file, create=True):
        assert follow_directory(source_directory, [*actions, finish_rotation]) == list(range(1000, 1040))


@parametrize_trigger("a single row counts as a repeated line", raises=SourceChangedError)
def test_follow_waits_for_the_truncation_of_an_unread_file_with_one_row(source_directory, has_trigger):
    path, row_count = source_directory / "a.csv", 1 if has_trigger else 2
    path.write_text(HEADER + format_rows(0, row_count))
    os.utime(path, (1, 1))
    path.with_name("a.csv.1").write_bytes(path.read_bytes())
    actions = [lambda: os.truncate(path, 0), lambda: append_text(path, HEADER + format_rows(row_count, 20))]
    assert follow_directory(source_directory, actions) == list(range(1000, 1020))
