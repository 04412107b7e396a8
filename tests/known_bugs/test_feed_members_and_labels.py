"""Incomplete members of a fed compressed file, and labels that mark either a summary or a category."""

import contextlib
import gzip

import pytest
from msgspec import structs

from livestage.feed import read_log, sources
from livestage.feed.sources import FileSource
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic, format_time, write_table
from tests.feed.receivers import HEADER, JOB, CrashError, FakeCluster, feed_source, format_rows
from tests.feed.test_appended_members import append_bytes
from tests.feed.test_feed import run_feed
from tests.known_bugs.triggers import parametrize_trigger

MEMBER = gzip.compress(format_rows(20, 40).encode())
EXPECTED_VALUES = list(range(1000, 1040))
GRAND_TOTAL = 9999


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


@pytest.fixture
def path(tmp_path):
    (path := tmp_path / "data" / "a.csv.gz").parent.mkdir()
    path.write_bytes(gzip.compress((HEADER + format_rows(0, 20)).encode()))
    return path


def follow_file(path, cluster, remaining_bytes=b"", **options):
    """Follow the directory of `path`, and append `remaining_bytes` after the first scan."""
    actions = [lambda: append_bytes(path, remaining_bytes)]
    with contextlib.suppress(CrashError):
        run_feed(path.parent.parent, FileSource(path.parent), cluster, actions=actions, **options)


@parametrize_trigger("an upgrade parses queued rows again from the file's start", raises=InvalidInputError)
def test_upgraded_feed_with_queued_rows_waits_for_a_member(path, monkeypatch, has_trigger):
    create_update, cluster = read_log.Update.from_entries, FakeCluster()
    append_bytes(path, gzip.compress(format_rows(20, 22).encode()))
    member = gzip.compress(format_rows(22, 40).encode())

    def create_legacy_update(positions, entries):
        return create_update({i: structs.replace(p, content=None) for i, p in positions.items()}, entries)

    with monkeypatch.context() as patch:
        patch.setattr(read_log, "READ_LOG_FORMAT_VERSION", 3)
        patch.setattr(read_log.Update, "from_entries", create_legacy_update)
        follow_file(path, cluster)
    size = len(member) // 2 if has_trigger else len(member)
    append_bytes(path, member[:size])
    follow_file(path, cluster, member[size:])
    assert cluster.list_values() == EXPECTED_VALUES


@parametrize_trigger("a parse from the start does not wait for a member", raises=InvalidInputError)
def test_feed_with_changed_options_waits_for_an_incomplete_member(path, has_trigger):
    follow_file(path, cluster := FakeCluster())
    append_bytes(path, MEMBER[:30])
    follow_file(path, cluster, MEMBER[30:], **({"decimal_mark": "point"} if has_trigger else {}))
    assert cluster.list_values() == EXPECTED_VALUES


@parametrize_trigger("gzip reports a member of one byte as another format", raises=InvalidInputError)
def test_follow_waits_for_a_member_of_one_byte(path, has_trigger):
    follow_file(path, cluster := FakeCluster())
    size = 1 if has_trigger else 2
    append_bytes(path, MEMBER[:size])
    follow_file(path, cluster, MEMBER[size:])
    assert cluster.list_values() == EXPECTED_VALUES


@pytest.mark.parametrize("label_index", [0, 2])
@parametrize_trigger("a label in the first three rows makes its column one of categories")
def test_grand_total_after_an_early_timed_total_is_not_fed(tmp_path, label_index, has_trigger):
    label_index += 0 if has_trigger else 3
    rows = [("LEEDS Total" if i == label_index else "LEEDS", format_time(i), i) for i in range(8)]
    path = write_table(tmp_path / "a.csv", "site,time,value", [*rows, ("LEEDS Total", "", GRAND_TOTAL)])
    cluster = FakeCluster()
    with contextlib.suppress(InvalidInputError):  # A refusal of the ambiguous row is correct too.
        feed_source(FileSource(path), cluster, [], rows_per_batch=1)
    assert GRAND_TOTAL not in cluster.list_values()


@parametrize_trigger("the search for summaries ignores --time-column")
def test_forecaster_keeps_a_labelled_row_that_has_its_stated_time(tmp_path, has_trigger):
    sites = ["North", "Average" if has_trigger else "Middle"]
    rows = [(site, i, 20 if i < 40 else "", compute_traffic(i)) for i in range(60) for site in sites]
    path = write_table(tmp_path / "a.csv", "site,poll,t,traffic", rows)
    options = {"time_column": "poll", "id_columns": ("site",), "value_columns": ("traffic",)}
    batcher, _ = feed_source(FileSource(path), FakeCluster(), [], job=JOB, **options)
    assert batcher.row_count == len(rows)


@parametrize_trigger("the error does not quote an empty column name")
def test_option_for_an_ambiguous_row_has_an_argument(tmp_path, has_trigger):
    rows = [("Average" if i > 4 else "Good", format_time(i) if i < 7 else "", i) for i in range(8)]
    path = write_table(tmp_path / "a.csv", ",time,value" if has_trigger else "rating,time,value", rows)
    with pytest.raises(InvalidInputError) as error:
        feed_source(FileSource(path), FakeCluster(), [])
    assert not str(error.value).rstrip().endswith("--text-column")
