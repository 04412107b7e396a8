"""Rotations that the feed scans while they are in progress."""

import gzip
import os
from unittest import mock

import pytest

from livestage.feed import sources
from livestage.feed.sources import FileSource, SourceChangedError
from tests.feed.receivers import HEADER, CrashError, FakeCluster, append_text, format_rows
from tests.feed.test_feed import run_feed
from tests.known_bugs.triggers import parametrize_trigger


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
