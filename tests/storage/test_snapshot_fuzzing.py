"""Snapshot files and state trailers are parsed before any checksum protects them."""

import contextlib

from hypothesis import given, settings
from hypothesis import strategies as st

from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.storage.snapshots import SnapshotReader, write_snapshot
from livestage.storage.state_layout import read_trailer
from tests.support.snapshot_images import IMAGES

seeded = settings(derandomize=True, database=None, deadline=None, max_examples=1000)
# JSON characters are likelier than other bytes to leave a header that parses.
replacement_bytes = st.sampled_from(b'0129-ez"\\[],') | st.integers(0, 255)


def count_intact_stages(path, check_stage):
    count = 0
    with contextlib.suppress(CorruptDataError, InvalidInputError), SnapshotReader(path) as reader:
        for stage in range(reader.stage_count):
            check_stage(reader, stage)
            count += 1
    return count


def draw_mutation(data, original, offsets):
    mutated = bytearray(original)
    for _ in range(data.draw(st.integers(1, 2))):
        mutated[data.draw(st.sampled_from(offsets))] = data.draw(replacement_bytes)
    return bytes(mutated)


@seeded
@given(data=st.data())
def test_mutated_snapshot_is_refused_or_gives_the_original_images(tmp_path_factory, data):
    path = tmp_path_factory.getbasetemp() / "mutated.safetensors"
    original_path = path.with_name("original.safetensors")
    if not original_path.exists():
        write_snapshot(original_path, 42, IMAGES, full_state=True)
    original = original_path.read_bytes()
    path.write_bytes(draw_mutation(data, original, range(len(original))))
    with contextlib.suppress(CorruptDataError, InvalidInputError), SnapshotReader(path) as reader:
        digests = reader.get_state_digests()
        for stage, digest in enumerate(digests):
            assert reader.read_image(stage).data == IMAGES[stage].data
            assert digest == IMAGES[stage].descriptor.compute_state_digest()
    assert count_intact_stages(path, SnapshotReader.check_image) == count_intact_stages(
        path, SnapshotReader.read_image
    )


@seeded
@given(data=st.data())
def test_mutated_trailer_is_refused_or_describes_its_own_bytes(data):
    original = bytes(IMAGES[0].data)
    footer_offsets = range(len(original) - 36, len(original))
    offsets = [offset for offset, byte in enumerate(original) if byte or offset in footer_offsets]
    mutated = draw_mutation(data, original, offsets)
    with contextlib.suppress(CorruptDataError):
        trailer = read_trailer(mutated)
        assert trailer.layout.encode_trailer(trailer.values) == mutated[trailer.layout.trailer_offset :]
