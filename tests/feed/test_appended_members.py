"""A writer appends a member to a compressed file that was fed."""

import bz2
import gzip
import lzma

import pytest
from msgspec import structs

from livestage.feed import read_log, sources
from livestage.feed.sources import FileSource, SourceChangedError
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import HEADER, CrashError, FakeCluster, format_rows
from tests.feed.test_feed import run_feed

COMPRESSORS = {"gz": gzip.compress, "bz2": bz2.compress, "xz": lzma.compress}

pytestmark = pytest.mark.parametrize("suffix", COMPRESSORS)


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


@pytest.fixture
def path(tmp_path, suffix):
    (path := tmp_path / "data" / f"a.csv.{suffix}").parent.mkdir()
    path.write_bytes(COMPRESSORS[suffix]((HEADER + format_rows(0, 22)).encode()))
    return path


@pytest.fixture
def member(suffix):
    return COMPRESSORS[suffix](format_rows(22, 40).encode())


def append_bytes(path, data):
    with path.open("ab") as file:
        file.write(data)


def follow_directory(directory, cluster, actions, **options):
    """Run one of `actions` after each scan."""
    with pytest.raises(CrashError):
        run_feed(directory.parent, FileSource(directory), cluster, actions=actions, **options)


@pytest.mark.parametrize("max_extent_bytes", [50, 1 << 20])
@pytest.mark.parametrize("should_restart", [False, True])
def test_follow_waits_for_a_member_that_is_being_appended(
    path, member, monkeypatch, should_restart, max_extent_bytes
):
    monkeypatch.setattr(sources, "MAX_EXTENT_BYTES", max_extent_bytes)
    cluster, parts = FakeCluster(), [member[start : start + 7] for start in range(0, len(member), 7)]
    actions = [lambda part=part: append_bytes(path, part) for part in parts]
    for run_actions in [[action] for action in actions] if should_restart else [actions]:
        follow_directory(path.parent, cluster, run_actions)
    assert cluster.list_values() == list(range(1000, 1040))


@pytest.mark.parametrize("truncated_member_index", [0, 1])
def test_continued_file_that_is_incomplete_repeats_no_row(path, member, suffix, truncated_member_index):
    follow_directory(path.parent, cluster := FakeCluster(), [])
    edited = COMPRESSORS[suffix]((HEADER + format_rows(0, 22).replace("1010", "2010")).encode())
    path.write_bytes(
        [edited[: len(edited) // 2], edited + member[: len(member) // 2]][truncated_member_index]
    )
    with pytest.raises(InvalidInputError, match="once the file is complete"):
        follow_directory(path.parent, cluster, [], continued_files=[path.name])
    path.write_bytes(edited + member)
    follow_directory(path.parent, cluster, [], continued_files=[path.name])
    assert cluster.list_values() == list(range(1000, 1040))


def test_continued_file_that_is_complete_may_have_fewer_rows(path, member, suffix):
    follow_directory(path.parent, cluster := FakeCluster(), [])
    path.write_bytes(COMPRESSORS[suffix]((HEADER + format_rows(0, 15)).encode()))
    follow_directory(path.parent, cluster, [lambda: append_bytes(path, member)], continued_files=[path.name])
    assert cluster.list_values() == list(range(1000, 1040))


def test_member_that_stays_incomplete_is_named(path, member, monkeypatch):
    cluster, reports = FakeCluster(), []
    follow_directory(path.parent, cluster, [])
    append_bytes(path, member[: len(member) // 2])
    with pytest.raises(InvalidInputError, match=f"{path.name} cannot be decompressed"):
        run_feed(path.parent.parent, FileSource(path.parent), cluster)
    monkeypatch.setattr(sources.Notices, "report_names", lambda _, *report: reports.append(report))
    follow_directory(path.parent, cluster, [])
    assert ("waiting for the rest of", [path.name]) in reports
    follow_directory(path.parent, cluster, [lambda: append_bytes(path, member[len(member) // 2 :])])
    assert cluster.list_values() == list(range(1000, 1040))


def test_changed_rows_before_an_incomplete_member_are_refused(path, member, suffix):
    cluster = FakeCluster()
    follow_directory(path.parent, cluster, [])
    text = HEADER + format_rows(0, 22).replace("1010", "2010")
    path.write_bytes(COMPRESSORS[suffix](text.encode()) + member[: len(member) // 2])
    with pytest.raises(SourceChangedError, match=f"{path.name} has changed"):
        run_feed(path.parent.parent, FileSource(path.parent), cluster, actions=[])


@pytest.mark.parametrize("is_incomplete", [False, True])
def test_upgraded_feed_waits_for_an_incomplete_member(path, suffix, monkeypatch, is_incomplete):
    path.write_bytes(COMPRESSORS[suffix]((HEADER + format_rows(0, 20)).encode()))
    member = COMPRESSORS[suffix](format_rows(20, 40).encode())
    create_update, cluster = read_log.Update.from_entries, FakeCluster()

    def create_legacy_update(positions, entries):
        return create_update({i: structs.replace(p, content=None) for i, p in positions.items()}, entries)

    with monkeypatch.context() as patch:
        patch.setattr(read_log, "READ_LOG_FORMAT_VERSION", 3)
        patch.setattr(read_log.Update, "from_entries", create_legacy_update)
        follow_directory(path.parent, cluster, [])
    size = len(member) // 2 if is_incomplete else len(member)
    append_bytes(path, member[:size])
    follow_directory(path.parent, cluster, [lambda: append_bytes(path, member[size:])])
    assert cluster.list_values() == list(range(1000, 1040))
