import json
from pathlib import Path

import msgspec
import pytest

from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.storage import log_format
from livestage.storage.log import LogDamageError, LogEntry, LogReader
from livestage.storage.log_format import correct_header
from livestage.storage.log_growth import WINDOW_S, estimate_growth
from tests.support.bit_flips import flip_byte
from tests.support.log_files import MANIFEST, create_entries, open_writer, read_entries


@pytest.fixture(autouse=True)
def use_short_segments(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(log_format, "STEPS_PER_SEGMENT", 4)


def write_base_snapshot(directory: Path, step: int) -> None:
    header = json.dumps({"__metadata__": {"step": str(step)}}).encode()
    (directory / "base.safetensors").write_bytes(len(header).to_bytes(8, "little") + header)


@pytest.mark.parametrize("count", [0, 1, 4, 5, 9])
def test_entries_survive_reopening(tmp_path: Path, count: int) -> None:
    entries = create_entries(count + 3)
    open_writer(tmp_path).append_entries(entries[:count])
    assert read_entries(tmp_path) == entries[:count]
    writer = open_writer(tmp_path)
    assert (writer.last_step, writer.problems) == (count, [])
    writer.append_entries(entries)
    assert read_entries(tmp_path) == entries


def test_append_refuses_gap_fork_and_wrong_batch(tmp_path: Path) -> None:
    entries, writer = create_entries(3), open_writer(tmp_path)
    writer.append_entries(entries[:1])
    forked = msgspec.structs.replace(entries[1].record, previous_hash=bytes(32))
    for entry in (entries[2], LogEntry(forked, entries[1].batch), LogEntry(entries[1].record, b"other")):
        with pytest.raises(LogDamageError):
            writer.append_entries([entry])
    assert read_entries(tmp_path) == entries[:1]


def test_every_torn_tail_is_dropped_and_reported(tmp_path: Path) -> None:
    entries, path = create_entries(6), tmp_path / "000000000005.segment"
    writer = open_writer(tmp_path)
    writer.append_entries(entries[:5])
    intact_size = path.stat().st_size
    writer.append_entries(entries)
    data = path.read_bytes()
    for size in range(intact_size + 1, len(data), 13):
        path.write_bytes(data[:size])
        assert read_entries(tmp_path) == entries[:5]
        writer = open_writer(tmp_path)
        assert (writer.last_step, len(writer.problems)) == (5, 1)
        assert path.stat().st_size == intact_size


def test_every_flipped_byte_is_detected(tmp_path: Path) -> None:
    open_writer(tmp_path).append_entries(create_entries(2))
    path = tmp_path / "000000000001.segment"
    for offset in range(path.stat().st_size):
        flip_byte(path, offset)
        with pytest.raises(LogDamageError):
            read_entries(tmp_path)
        flip_byte(path, offset)


@pytest.mark.parametrize("offset", [5, 80])
def test_entries_after_a_damaged_one_return_with_it(tmp_path: Path, offset: int) -> None:
    entries = create_entries(7)
    open_writer(tmp_path).append_entries(entries)
    flip_byte(tmp_path / "000000000005.segment", offset)
    writer = open_writer(tmp_path)
    assert writer.last_step == 4
    writer.append_entries(entries[:5])
    assert writer.last_step == 7
    assert read_entries(tmp_path) == entries


def test_repair_restores_a_deleted_segment(tmp_path: Path) -> None:
    entries = create_entries(10)
    open_writer(tmp_path).append_entries(entries)
    (tmp_path / "000000000005.segment").unlink()
    with pytest.raises(LogDamageError) as failure:
        read_entries(tmp_path)
    assert failure.value.step == 5
    open_writer(tmp_path).repair_entries(entries[4:8])
    assert read_entries(tmp_path) == entries


def test_trim_needs_a_snapshot_and_keeps_its_step(tmp_path: Path) -> None:
    entries, writer = create_entries(10), open_writer(tmp_path)
    writer.append_entries(entries)
    with pytest.raises(InvalidInputError, match=r"base\.safetensors"):
        writer.trim_segments()
    write_base_snapshot(tmp_path, 11)
    with pytest.raises(InvalidInputError, match="step 11"):
        writer.trim_segments()
    write_base_snapshot(tmp_path, 8)
    assert writer.trim_segments() == 5
    assert read_entries(tmp_path) == entries[4:]
    assert not (tmp_path / "000000000001.segment").exists()


def test_damaged_manifest_and_trim_marker_are_rewritten(tmp_path: Path) -> None:
    entries, writer = create_entries(10), open_writer(tmp_path)
    writer.append_entries(entries)
    write_base_snapshot(tmp_path, 8)
    writer.trim_segments()
    marker = tmp_path / "trim.json"
    marker.write_text(marker.read_text().replace('"first_step":5', '"first_step":9'))
    with pytest.raises(LivestageError, match="checksum"):
        read_entries(tmp_path)
    flip_byte(tmp_path / "manifest.json", 0)
    assert len(open_writer(tmp_path).problems) == 2
    assert read_entries(tmp_path) == entries[4:]


def test_log_of_another_job_is_refused(tmp_path: Path) -> None:
    open_writer(tmp_path).append_entries(create_entries(1))
    with pytest.raises(InvalidInputError, match="'job', expected 'other'"):
        open_writer(tmp_path, msgspec.structs.replace(MANIFEST, job_id="other"))
    assert LogReader.open_directory(tmp_path).manifest == MANIFEST


def test_damaged_last_entry_keeps_its_batch(tmp_path: Path) -> None:
    entries, path = create_entries(1), tmp_path / "000000000001.segment"
    open_writer(tmp_path).append_entries(entries)
    flip_byte(path, log_format.HEADER_SIZE + 1)
    writer = open_writer(tmp_path)
    assert writer.last_step == 0
    assert path.read_bytes().endswith(entries[0].batch)
    writer.append_entries(entries)
    assert read_entries(tmp_path) == entries


def test_one_flipped_bit_in_a_header_is_corrected():
    fields = bytes(range(44))
    header = fields + compute_digest(fields)
    value = int.from_bytes(header, "little")
    for bit in range(8 * len(header)):
        assert correct_header((value ^ (1 << bit)).to_bytes(len(header), "little")) == header
    for data in (header, header[:-1], b"", (value ^ 3).to_bytes(len(header), "little")):
        assert correct_header(data) is None


@pytest.mark.parametrize("first_step", range(1, 11))
def test_temporary_log_starts_at_any_step(tmp_path: Path, first_step: int) -> None:
    writer, entries = open_writer(tmp_path), create_entries(10)
    writer.skip_prefix(first_step)
    writer.append_entries(entries)
    assert read_entries(tmp_path) == entries[first_step - 1 :]


def test_growth_counts_the_segments_of_the_last_day(tmp_path: Path) -> None:
    """Step n was committed at time 100 + n."""
    writer = open_writer(tmp_path)
    assert estimate_growth(writer.segments, 1, 0, 0) == (0, 0)
    writer.append_entries(create_entries(10))
    sizes = [path.stat().st_size for path in sorted(tmp_path.glob("*.segment"))]
    assert estimate_growth(writer.segments, 1, 10, 301) == (sum(sizes) / 200, sum(sizes))
    assert estimate_growth(writer.segments, 1, 10, 105 + WINDOW_S).daily_bytes == sum(sizes[1:])
    assert estimate_growth(writer.segments, 1, 10, 109 + 4 * WINDOW_S).daily_bytes == round(sizes[2] / 4)
