import errno
import json
import subprocess
import sys

import numpy as np
import pytest
import safetensors
import safetensors.numpy

from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.files import LocalFileSystem
from livestage.storage.snapshot_check import verify_snapshot
from livestage.storage.snapshots import SnapshotReader, write_snapshot
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind, read_trailer
from tests.support.snapshot_images import IMAGES


def test_weights_snapshot_has_exactly_the_state_dict(tmp_path):
    write_snapshot(tmp_path / "out", 42, IMAGES)
    tensors = safetensors.numpy.load_file(tmp_path / "out")
    assert set(tensors) == {
        f"{stage}.{name}" for stage in "01" for name in ("mask", "weight", "tied", "empty")
    }
    assert tensors["1.weight"].tolist() == tensors["1.tied"].tolist() == [[1, 2, 3]]
    with safetensors.safe_open(tmp_path / "out", "numpy") as file:
        assert file.metadata()["step"] == "42"


def test_full_state_snapshot_rebuilds_identical_images_and_bytes(tmp_path):
    write_snapshot(tmp_path / "first", 42, IMAGES, full_state=True)
    with SnapshotReader(tmp_path / "first") as reader:
        images = [reader.read_image(stage) for stage in range(reader.stage_count)]
    assert [image.data for image in images] == [image.data for image in IMAGES]
    write_snapshot(tmp_path / "second", reader.step, images, full_state=True)
    assert (tmp_path / "first").read_bytes() == (tmp_path / "second").read_bytes()


def test_damaged_snapshots_are_refused(tmp_path):
    path = tmp_path / "out"
    write_snapshot(path, 1, IMAGES, full_state=True)
    data = path.read_bytes()
    path.write_bytes(data[:-1] + b"\0")
    with SnapshotReader(path) as reader, pytest.raises(CorruptDataError, match="stage 1 has state digest"):
        reader.read_image(1)
    for damaged in (b"", data[:-1], data.replace(b'_version":"1"', b'_version":"2"')):
        path.write_bytes(damaged)
        with pytest.raises(InvalidInputError, match="cannot be read"):
            SnapshotReader(path)


@pytest.mark.parametrize("name", ["0.tied", "1.tied"])
@pytest.mark.parametrize("is_in_header", [False, True])
def test_damage_to_the_second_name_of_a_tied_weight_is_refused(tmp_path, name, is_in_header):
    """No state digest covers that tensor, which `load_state_dict` reads."""
    write_snapshot(path := tmp_path / "out", 1, IMAGES, full_state=True)
    assert verify_snapshot(path).step == 1
    data = bytearray(path.read_bytes())
    data_offset = 8 + int.from_bytes(data[:8], "little")
    tensor_offset = data_offset + json.loads(data[8:data_offset])[name]["data_offsets"][0]
    data[data.index(f'"{name}":'.encode()) + 3 if is_in_header else tensor_offset] ^= 1
    path.write_bytes(data)
    with pytest.raises(CorruptDataError, match=f"the tied tensors .*{name}"):
        verify_snapshot(path)


def test_full_disk_keeps_the_older_snapshot(tmp_path, monkeypatch):
    def fail_sync(self, path):
        raise OSError(errno.ENOSPC, "No space left on device")

    write_snapshot(tmp_path / "out", 1, IMAGES)
    monkeypatch.setattr(LocalFileSystem, "sync_file", fail_sync)
    with pytest.raises(OSError, match="No space"):
        write_snapshot(tmp_path / "out", 2, IMAGES)
    assert [path.name for path in tmp_path.iterdir()] == ["out"]
    with SnapshotReader(tmp_path / "out") as reader:
        assert reader.step == 1


def test_damaged_trailers_are_refused():
    data = bytes(IMAGES[0].data)
    for damaged in (b"", data[:-1], data[64:], data.replace(b"I64", b"X64"), data[:-12] + b"\2" + data[-11:]):
        with pytest.raises(CorruptDataError):
            read_trailer(damaged)


def test_snapshots_need_no_pytorch(tmp_path):
    write_snapshot(tmp_path / "out", 1, IMAGES, full_state=True)
    script = (
        "import pathlib, sys; from livestage.storage.snapshots import SnapshotReader;"
        "SnapshotReader(pathlib.Path(sys.argv[1])).read_image(0); sys.exit('torch' in sys.modules)"
    )
    assert subprocess.run([sys.executable, "-c", script, tmp_path / "out"]).returncode == 0


def test_header_that_safetensors_cannot_read_is_not_written(tmp_path, monkeypatch):
    monkeypatch.setattr("livestage.storage.snapshots.MAX_HEADER_BYTES", 100)
    with pytest.raises(InvalidInputError, match="at most 100"):
        write_snapshot(tmp_path / "out", 42, IMAGES)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("sizes", [(16_384, 16_384), (1, 16_383, 0, 100_001), (9_000_001, 5)])
def test_check_covers_tensors_that_span_chunks(tmp_path, sizes):
    layout = StateLayout(
        TensorEntry(TensorKind.WEIGHT, str(i), "U8", (size,)) for i, size in enumerate(sizes)
    )
    data = bytearray(layout.trailer_offset) + layout.encode_trailer("{}")
    for entry, byte_range in layout.ranges.items():
        data[byte_range] = np.random.default_rng(0).bytes(entry.size)
    write_snapshot(path := tmp_path / "out", 1, [StateImage(describe_state(data), memoryview(data))], True)
    with SnapshotReader(path) as reader:
        reader.check_image(0)
    damaged = bytearray(path.read_bytes())
    damaged[-20_000] ^= 1
    path.write_bytes(damaged)
    with SnapshotReader(path) as reader, pytest.raises(CorruptDataError, match="state digest"):
        reader.check_image(0)
