"""A writer appends a member to a compressed file that was fed."""

import bz2
import gzip
import lzma

import pytest

from livestage.feed.files import scanner
from livestage.feed.source import SourceChangedError
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import (
    HEADER,
    CrashError,
    FakeCluster,
    feed_source,
    format_rows,
)
from tests.feed.trials import (
    append_bytes,
    run_between_scans,
)

COMPRESSORS = {"gz": gzip.compress, "bz2": bz2.compress, "xz": lzma.compress}

pytestmark = pytest.mark.parametrize("suffix", COMPRESSORS)


@pytest.fixture
def path(tmp_path, suffix):
    (path := tmp_path / "data" / f"a.csv.{suffix}").parent.mkdir()
    path.write_bytes(COMPRESSORS[suffix]((HEADER + format_rows(0, 22)).encode()))
    return path


@pytest.fixture
def member(suffix):
    return COMPRESSORS[suffix](format_rows(22, 40).encode())


def follow_directory(directory, cluster, actions, **options):
    """Run one of `actions` after each scan, and return the notices."""
    with run_between_scans(actions, options.pop("scan_time_s", 0)), pytest.raises(CrashError):
        feed_source(directory, cluster, directory.parent / "state", True, notices=(notices := []), **options)
    return notices


@pytest.mark.parametrize("max_extent_bytes", [50, 1 << 20])
@pytest.mark.parametrize("should_restart", [False, True])
def test_follow_waits_for_a_member_that_is_being_appended(
    path, member, monkeypatch, should_restart, max_extent_bytes
):
    monkeypatch.setattr(scanner, "MAX_BLOCK_BYTES", max_extent_bytes)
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
    notices = follow_directory(path.parent, cluster, [], continued_files=[path.name])
    assert any("cannot be decompressed" in notice for notice in notices)
    path.write_bytes(edited + member)
    follow_directory(path.parent, cluster, [], continued_files=[path.name])
    assert cluster.list_values() == list(range(1000, 1040))


def test_continued_file_that_is_complete_may_have_fewer_rows(path, member, suffix):
    follow_directory(path.parent, cluster := FakeCluster(), [])
    path.write_bytes(COMPRESSORS[suffix]((HEADER + format_rows(0, 15)).encode()))
    follow_directory(path.parent, cluster, [lambda: append_bytes(path, member)], continued_files=[path.name])
    assert cluster.list_values() == list(range(1000, 1040))


def test_member_that_stays_incomplete_is_named(path, member):
    follow_directory(path.parent, cluster := FakeCluster(), [])
    append_bytes(path, member[: len(member) // 2])
    with pytest.raises(InvalidInputError, match=f"{path.name} cannot be decompressed"):
        feed_source(path.parent, cluster, path.parent.parent / "state")
    assert f"waiting for {path.name}" in follow_directory(path.parent, cluster, [])[-1]
    follow_directory(path.parent, cluster, [lambda: append_bytes(path, member[len(member) // 2 :])])
    assert cluster.list_values() == list(range(1000, 1040))


def test_changed_rows_before_an_incomplete_member_are_refused(path, member, suffix):
    cluster = FakeCluster()
    follow_directory(path.parent, cluster, [])
    text = HEADER + format_rows(0, 22).replace("1010", "2010")
    path.write_bytes(COMPRESSORS[suffix](text.encode()) + member[: len(member) // 2])
    with pytest.raises(SourceChangedError, match=f"{path.name} starts like, but differs"):
        follow_directory(path.parent, cluster, [lambda: None] * 2, scan_time_s=60)


@pytest.mark.parametrize(
    ("size", "options"), [(1, {}), (30, {"decimal": "."})], ids=["one_byte", "other_options"]
)
def test_restarted_feed_waits_for_an_incomplete_member(path, member, size, options):
    follow_directory(path.parent, cluster := FakeCluster(), [])
    append_bytes(path, member[:size])
    follow_directory(path.parent, cluster, [lambda: append_bytes(path, member[size:])], **options)
    assert cluster.list_values() == list(range(1000, 1040))
