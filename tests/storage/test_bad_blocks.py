"""A repair replaces an unreadable block at the end of a file too, and changes no other stored byte."""

import contextlib
import errno
from unittest.mock import Mock

import pytest

from livestage.storage import log_mirror
from livestage.storage.files import BLOCK_SIZE, LocalFileSystem, write_over_bad_sector
from livestage.storage.log import LogDamageError, LogWriter
from livestage.storage.log_format import decode_intact_entries, get_segment_path
from livestage.storage.log_mirror import MIRROR_DIRECTORY, LogMirror
from tests.storage.bad_block import BadBlock
from tests.support.log_files import MANIFEST, create_entries

ENTRIES = create_entries(50)
SEGMENT = get_segment_path("log", 1)


def create_log(directory):
    writer = LogWriter(file_system := LocalFileSystem(directory), MANIFEST)
    writer.append_entries(ENTRIES)
    return file_system, writer, (directory / SEGMENT).read_bytes()


@pytest.mark.parametrize("offset", [BLOCK_SIZE, -1], ids=["middle", "end"])
@pytest.mark.parametrize("size_limit", [1, 1 << 20])
@pytest.mark.parametrize("is_mirror", [False, True], ids=["peer", "mirror"])
def test_unreadable_block_is_rewritten_after_a_start(tmp_path, monkeypatch, offset, size_limit, is_mirror):
    """With the lowest `size_limit`, one entry fills a download."""
    monkeypatch.setattr(log_mirror, "MAX_TRANSFER_BYTES", size_limit)
    file_system, writer, expected = create_log(tmp_path)
    (mirror := LogMirror(file_system)).store_entries(writer, ENTRIES)
    (tmp_path / "peer").mkdir()
    _, peer, _ = create_log(tmp_path / "peer")
    block = BadBlock(file_system, SEGMENT, offset % len(expected))
    writer = LogWriter(file_system, MANIFEST)
    assert writer.last_step < len(ENTRIES)
    while (step := writer.last_step + 1) <= len(ENTRIES):
        extent = peer.segments.locate_entries(step, len(ENTRIES), size_limit)
        download = decode_intact_entries(memoryview(expected[extent.start : extent.stop]), step)
        writer.append_entries(mirror.read_lost_entries(writer, step, len(ENTRIES)) if is_mirror else download)
        data, end = (tmp_path / SEGMENT).read_bytes(), block.start + BLOCK_SIZE
        assert (data[: block.start], data[end:]) == (expected[: block.start], expected[end:])
    assert block.is_repaired and (tmp_path / SEGMENT).read_bytes() == expected


def test_append_inside_an_unreadable_block_names_the_entry_to_repair(tmp_path):
    file_system, writer, expected = create_log(tmp_path)
    block, entries = BadBlock(file_system, SEGMENT, len(expected) - 1), create_entries(len(ENTRIES) + 1)
    with pytest.raises(LogDamageError) as info:
        writer.append_entries(entries)
    assert (tmp_path / SEGMENT).read_bytes() == expected
    writer.repair_entries(entries[info.value.step - 1 :])
    assert block.is_repaired and (tmp_path / SEGMENT).read_bytes() == expected
    writer.append_entries(entries)


def test_unreadable_block_of_the_mirror_is_rewritten(tmp_path):
    file_system, writer, expected = create_log(tmp_path)
    (mirror := LogMirror(file_system)).store_entries(writer, ENTRIES)
    block = BadBlock(file_system, path := get_segment_path(MIRROR_DIRECTORY, 1), BLOCK_SIZE)
    mirror.store_entries(writer, ENTRIES)
    assert block.is_repaired and (tmp_path / path).read_bytes() == expected


def test_failed_write_to_a_readable_block_is_not_padded(tmp_path):
    (tmp_path / "file").write_bytes(b"intact")
    file_system = LocalFileSystem(tmp_path)
    file_system.write = Mock(side_effect=[OSError(errno.EIO, "Input/output error"), None])
    with pytest.raises(OSError, match="Input/output"):
        write_over_bad_sector(file_system, "file", 0, [b"in"])


def test_repair_from_a_shorter_source_keeps_the_entries_that_a_transient_error_hides(tmp_path):
    _, _, expected = create_log(tmp_path)
    BadBlock(file_system := LocalFileSystem(tmp_path), SEGMENT, BLOCK_SIZE)
    with pytest.raises(OSError, match="Input/output"):
        write_over_bad_sector(file_system, SEGMENT, 0, [expected[: BLOCK_SIZE + 1]])
    assert (tmp_path / SEGMENT).read_bytes() == expected


def test_unreadable_block_of_the_mirror_is_rewritten_in_two_ranges(tmp_path):
    file_system, writer, expected = create_log(tmp_path)
    (mirror := LogMirror(file_system)).store_entries(writer, ENTRIES)
    block = BadBlock(
        file_system, path := get_segment_path(MIRROR_DIRECTORY, 1), writer.segments.find_offset(26)
    )
    for entries in (ENTRIES[:25], ENTRIES[25:]):
        with contextlib.suppress(OSError):
            mirror.store_entries(writer, entries)
    assert block.is_repaired and (tmp_path / path).read_bytes() == expected


@pytest.mark.parametrize("range_size", [1, 2, 7])
def test_each_unreadable_block_of_the_mirror_is_rewritten_in_one_pass(tmp_path, range_size):
    _, writer, expected = create_log(tmp_path)
    LogMirror(LocalFileSystem(tmp_path)).store_entries(writer, ENTRIES)
    for offset in range(0, len(expected), BLOCK_SIZE):
        file_system = LocalFileSystem(tmp_path)
        block = BadBlock(file_system, path := get_segment_path(MIRROR_DIRECTORY, 1), offset)
        for start in range(0, len(ENTRIES), range_size):
            LogMirror(file_system).store_entries(writer, ENTRIES[start : start + range_size])
        assert block.is_repaired and (tmp_path / path).read_bytes() == expected


def test_damaged_entry_after_the_range_does_not_replace_its_copy_in_the_mirror(tmp_path):
    file_system, writer, expected = create_log(tmp_path)
    (mirror := LogMirror(file_system)).store_entries(writer, ENTRIES)
    file_system.write(SEGMENT, offset := writer.segments.find_offset(26), [bytes(8)])
    BadBlock(file_system, path := get_segment_path(MIRROR_DIRECTORY, 1), offset)
    with pytest.raises(OSError, match="Input/output"):
        mirror.store_entries(writer, ENTRIES[:25])
    assert (tmp_path / path).read_bytes() == expected
