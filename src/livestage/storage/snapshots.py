"""Conversion between state images and safetensors snapshots. Imports no PyTorch.

A snapshot holds the unsplit model's `state_dict`. A full-state snapshot also holds each stage's other
tensors under `livestage/KIND/NAME` and its trailer in the metadata, and rebuilds the identical images.

The safetensors library cannot write a file piece by piece, and orders the metadata randomly, so this
module writes the header itself. The library validates every file that is read.
"""

import io
import json
import mmap
import os
import secrets
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Annotated, Any, Self

import msgspec
import safetensors
from msgspec import Meta, Struct

from livestage.protocol.digests import Buffer, compute_digest, compute_stream_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError, check_invariant
from livestage.protocol.state import StateDescriptor, StateImage, choose_chunk_size, describe_state
from livestage.storage.files import TEMPORARY_SUFFIX, LocalFileSystem, allocate_buffer, publish_file
from livestage.storage.state_layout import (
    BUILD_VERSION_KEY,
    DTYPE_SIZES,
    IMPORT_SEEDS_KEY,
    UNTRAINED_TENSORS_KEY,
    StateLayout,
    StateTrailer,
    TensorEntry,
    TensorKind,
    read_trailer,
)

SNAPSHOT_FORMAT_VERSION = 1
INITIAL_SNAPSHOT_FILE = "initial.safetensors"
"""The name, in a log directory, of the copy of a job's `initial_snapshot`."""
MAX_HEADER_BYTES = 100_000_000
"""The limit of the safetensors library."""
_VERSION_KEY = "livestage_format_version"
_STAGES_KEY = "livestage_stages"
_ASSIGNED_KEY = "livestage_assigned_buffers"
_HASH_SEED_KEY = "livestage_hash_seed"
_LENGTH_SIZE = 8
_MAX_HEADER_BYTES = 100_000_000
_CHECKSUM_BLOCK_BYTES = 1 << 20


class _StageMetadata(Struct, frozen=True):
    tensors: tuple[TensorEntry, ...]
    values: str
    state_digest: Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]


def _get_tensor_names(entry: TensorEntry) -> tuple[str, ...]:
    if entry.kind is TensorKind.WEIGHT:
        return (entry.name, *entry.aliases)
    return (f"livestage/{entry.kind.value}/{entry.name}",)


def _get_stage_tensor_name(entry: TensorEntry, stage: int) -> str:
    """Return the name of a tensor outside the `state_dict` whose usual name another stage has taken."""
    return f"livestage/stage-{stage}/{entry.kind.value}/{entry.name}"


def write_snapshot(
    path: Path,
    step: int,
    images: Sequence[StateImage],
    full_state: bool = False,
    hash_seed: str | None = None,
) -> None:
    """Durably replace `path` with a snapshot of `images`, which has one image per stage.

    Equal arguments give equal bytes. Tensors go from the images to the file without a copy, so the
    images can be memory-mapped files that exceed the memory. After a failure `path` is unchanged.
    """
    trailers = [read_trailer(image.data) for image in images]
    digests = [image.descriptor.compute_state_digest() for image in images]
    header, ranges = plan_snapshot(step, trailers, digests, full_state, hash_seed)
    _write_file(path, [header, *(images[stage].data[byte_range] for stage, byte_range in ranges)])


def plan_snapshot(
    step: int,
    trailers: Sequence[StateTrailer],
    state_digests: Sequence[bytes],
    full_state: bool,
    hash_seed: str | None,
) -> tuple[bytes, list[tuple[int, slice]]]:
    """Return the start of the file, and each following tensor as its stage and its range in that image."""
    metadata = {"format": "pt", "step": str(step), _VERSION_KEY: str(SNAPSHOT_FORMAT_VERSION)}
    for key in (BUILD_VERSION_KEY, IMPORT_SEEDS_KEY):
        if trailers and (value := trailers[0].find_integer(key)):
            metadata[key] = value
    if any(trailer.find_integer(UNTRAINED_TENSORS_KEY) for trailer in trailers):
        metadata[UNTRAINED_TENSORS_KEY] = "1"
    if hash_seed is not None:
        metadata[_HASH_SEED_KEY] = hash_seed
    if full_state:
        stages = [
            _StageMetadata(trailer.layout.entries, trailer.values, digest.hex())
            for trailer, digest in zip(trailers, state_digests, strict=True)
        ]
        metadata[_STAGES_KEY] = msgspec.json.encode(stages).decode()
    tensors = [
        (stage, entry, name)
        for stage, trailer in enumerate(trailers)
        for entry in trailer.layout.entries
        if full_state or entry.kind is TensorKind.WEIGHT
        for name in _get_tensor_names(entry)
    ]
    # Every stage runs a module's code outside its layers, but only the last runs all of it.
    assigned = {
        name: (stage, entry, name)
        for stage, trailer in enumerate(trailers)
        for entry in trailer.layout.entries
        if entry.kind is TensorKind.ATTRIBUTE
        for name in entry.aliases
    }
    if assigned:
        metadata[_ASSIGNED_KEY] = msgspec.json.encode(list(assigned)).decode()
        tensors += assigned.values()
    # Descending element size aligns every tensor, because safetensors allows no padding.
    tensors.sort(key=lambda tensor: -DTYPE_SIZES[tensor[1].dtype])
    header: dict[str, Any] = {"__metadata__": metadata}
    offset = 0
    for stage, entry, name in tensors:
        if name in header and entry.kind is not TensorKind.WEIGHT:
            name = _get_stage_tensor_name(entry, stage)
        check_invariant(name not in header, f"tensor name {name!r} occurs in two stages")
        header[name] = {
            "dtype": entry.dtype,
            "shape": entry.shape,
            "data_offsets": [offset, offset + entry.size],
        }
        offset += entry.size
    ranges = [(stage, trailers[stage].layout.ranges[entry]) for stage, entry, _ in tensors]
    return _encode_header(header), ranges


def _encode_header(header: dict[str, Any]) -> bytes:
    encoded = msgspec.json.encode(header)
    encoded += b" " * (-len(encoded) % _LENGTH_SIZE)
    if len(encoded) > MAX_HEADER_BYTES:
        raise InvalidInputError(
            f"the snapshot's header has {len(encoded)} bytes for {len(header)} entries, "
            f"but safetensors reads at most {MAX_HEADER_BYTES}"
        )
    return len(encoded).to_bytes(_LENGTH_SIZE, "little") + encoded


def _write_file(path: Path, parts: Sequence[Buffer]) -> None:
    file_system = LocalFileSystem(path.absolute().parent)
    # A random name keeps two concurrent exports to one path from writing into the same file.
    temporary_name = f".{path.name}.{secrets.token_hex(4)}{TEMPORARY_SUFFIX}"
    try:
        file_system.write(temporary_name, 0, parts)
        publish_file(file_system, temporary_name, path.name)
    finally:
        file_system.delete(temporary_name)


class _ShardIndex(Struct):
    weight_map: Annotated[dict[str, str], Meta(min_length=1)]


def _list_tensor_files(path: Path) -> list[Path]:
    """A directory has the layout of `save_pretrained`."""
    if not path.is_dir():
        return [path]
    single_path, index_path = path / "model.safetensors", path / "model.safetensors.index.json"
    if single_path.exists():
        return [single_path]
    if not index_path.exists():
        raise ValueError(f"it lacks {single_path.name} and {index_path.name}; write it with save_pretrained")
    names = msgspec.json.decode(index_path.read_bytes(), type=_ShardIndex).weight_map.values()
    return [path / name for name in sorted(set(names))]


def _read_header(file: io.BufferedReader) -> bytes:
    """Call it before `safetensors.safe_open`, which maps the file. There, a bad sector raises SIGBUS."""
    size = int.from_bytes(file.read(_LENGTH_SIZE), "little")
    if size > _MAX_HEADER_BYTES:
        raise ValueError(f"its header length is {size}, and the limit of safetensors is {_MAX_HEADER_BYTES}")
    return file.read(size)


class SnapshotReader:
    """Reads a snapshot, or any other safetensors file or directory, one tensor or one stage at a time."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._files: list[io.BufferedReader] = []
        self._tensors: dict[str, Any] = {}
        self._sources: dict[str, tuple[io.BufferedReader, int]] = {}
        """Each tensor's file, and the offset of that file's data."""
        try:
            self.paths = _list_tensor_files(path)
            for file_path in self.paths:
                self._files.append(file := file_path.open("rb"))
                header_bytes = _read_header(file)
                with safetensors.safe_open(file_path, framework="numpy"):
                    header = json.loads(header_bytes)
                metadata: dict[str, str] = header.pop("__metadata__", None) or {}
                self._tensors |= header
                self._sources |= dict.fromkeys(header, (file, file.tell()))
            self.step = int(metadata["step"]) if _VERSION_KEY in metadata else None
            """`None` for a file that another program wrote."""
            self.has_legacy_build = self.step is not None and BUILD_VERSION_KEY not in metadata
            """Whether it is an export of a job without `build_version`."""
            self.uses_import_seeds = IMPORT_SEEDS_KEY in metadata
            self.has_untrained_tensors = UNTRAINED_TENSORS_KEY in metadata
            self.hash_seed = metadata.get(_HASH_SEED_KEY)
            """The `PYTHONHASHSEED` of the exported job, if its manifest has one."""
            version = metadata.get(_VERSION_KEY, str(SNAPSHOT_FORMAT_VERSION))
            if version != str(SNAPSHOT_FORMAT_VERSION):
                raise ValueError(f"format version is {version}, expected {SNAPSHOT_FORMAT_VERSION}")
            self.assigned_names = msgspec.json.decode(metadata.get(_ASSIGNED_KEY, "[]"), type=list[str])
            """The keys of the buffers that steps have created."""
            self._stages_text = metadata.get(_STAGES_KEY, "[]")
            self._stages = msgspec.json.decode(self._stages_text, type=list[_StageMetadata])
        except (OSError, safetensors.SafetensorError, KeyError, ValueError, msgspec.DecodeError) as error:
            self.__exit__()
            raise InvalidInputError(f"snapshot {str(path)!r} cannot be read: {error}") from error

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        for file in self._files:
            file.close()

    def copy_to_file(self, path: Path) -> None:
        """Write one file with the tensors of all of `paths`."""
        if len(self.paths) == 1:
            shutil.copyfile(self.paths[0], path)
            return
        maps = {file: memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)) for file in self._files}
        header, parts, offset = {}, [], 0
        for name, stored in self._tensors.items():
            (file, data_offset), (start, stop) = self._sources[name], stored["data_offsets"]
            header[name] = stored | {"data_offsets": [offset, offset + stop - start]}
            parts.append(maps[file][data_offset + start : data_offset + stop])
            offset += stop - start
        _write_file(path, [_encode_header(header), *parts])

    @property
    def is_full_state(self) -> bool:
        return bool(self._stages)

    @property
    def stage_count(self) -> int:
        """0 unless the snapshot is full-state."""
        return len(self._stages)

    @property
    def tensor_names(self) -> list[str]:
        return list(self._tensors)

    def list_weight_names(self) -> list[str]:
        """Return the keys of the stored `state_dict` that a newly built model has."""
        names = (name for name in self._tensors if name not in self.assigned_names)
        return [name for name in names if not (self.is_full_state and name.startswith("livestage/"))]

    def get_state_digests(self) -> list[bytes]:
        """Return the state digest that the metadata records for each stage. `read_image` checks it."""
        return [bytes.fromhex(stage.state_digest) for stage in self._stages]

    def list_module_tensors(self, stage: int) -> list[str]:
        """Return the names of one stage's parameters and buffers in a full-state snapshot."""
        kinds = (TensorKind.WEIGHT, TensorKind.BUFFER)
        entries = [entry for entry in self._stages[stage].tensors if entry.kind in kinds]
        return [name for entry in entries for name in (entry.name, *entry.aliases)]

    def compute_checksum(self) -> bytes:
        """Return a digest of the step, the stages and every tensor. `copy_to_file` preserves it."""
        tensors = [
            (name, stored["dtype"], stored["shape"], self._compute_tensor_digest(name).hex())
            for name, stored in sorted(self._tensors.items())
        ]
        return compute_digest(json.dumps([self.step, self._stages_text, tensors]).encode())

    def _compute_tensor_digest(self, name: str) -> bytes:
        (file, data_offset), (start, stop) = self._sources[name], self._tensors[name]["data_offsets"]
        file.seek(data_offset + start)
        offsets = range(start, stop, _CHECKSUM_BLOCK_BYTES)
        return compute_stream_digest(file.read(min(_CHECKSUM_BLOCK_BYTES, stop - item)) for item in offsets)

    def check_aliases(self) -> None:
        """Raise unless all names of each tied weight have equal tensors. An image has only the first."""
        for entry in (entry for stage in self._stages for entry in stage.tensors):
            if len(names := _get_tensor_names(entry)) > 1 and not (
                all(name in self._tensors for name in names)
                and len(set(map(self._compute_tensor_digest, names))) == 1
            ):
                raise CorruptDataError(f"snapshot {str(self.path)!r}: the tied tensors {names} differ")

    def _find_name(self, entry: TensorEntry, stage: int) -> str:
        names = _get_tensor_names(entry)
        candidates = (_get_stage_tensor_name(entry, stage), *names)
        name = next((name for name in candidates if name in self._tensors), None)
        if name is None:
            raise InvalidInputError(f"snapshot {str(self.path)!r} has no tensor {names[0]!r}")
        return name

    def get_dtype(self, entry: TensorEntry) -> str:
        """Return the dtype in which the file stores the tensor that `entry` names."""
        return str(self._tensors[self._find_name(entry, 0)]["dtype"])

    def read_tensor(self, entry: TensorEntry, target: memoryview, stage: int = 0) -> None:
        """Fill `target` with the tensor that `entry` describes."""
        self._seek_tensor(entry, stage)
        self._read_exactly(entry, target)

    def _seek_tensor(self, entry: TensorEntry, stage: int) -> None:
        name = self._find_name(entry, stage)
        stored = self._tensors[name]
        if (stored["dtype"], tuple(stored["shape"])) != (entry.dtype, entry.shape):
            raise InvalidInputError(
                f"snapshot {str(self.path)!r}: tensor {name!r} is {stored['dtype']} {stored['shape']}, "
                f"expected {entry.dtype} {list(entry.shape)}; build the model with the stored sizes"
            )
        self._file, data_offset = self._sources[name]
        self._file.seek(data_offset + stored["data_offsets"][0], os.SEEK_SET)

    def _read_exactly(self, entry: TensorEntry, target: memoryview) -> None:
        if self._file.readinto(target) != len(target):
            raise CorruptDataError(f"snapshot {str(self.path)!r} ends inside tensor {entry.name!r}")

    def read_image(self, stage: int) -> StateImage:
        """Rebuild one stage's image from a full-state snapshot, and check its digest."""
        layout, trailer = self._create_layout(stage)
        data = allocate_buffer(layout.trailer_offset + len(trailer))
        for entry, byte_range in layout.ranges.items():
            self.read_tensor(entry, data[byte_range], stage)
        data[layout.trailer_offset :] = trailer
        self._check_descriptor(stage, descriptor := describe_state(data))
        return StateImage(descriptor, data)

    def check_image(self, stage: int) -> None:
        """Raise if `read_image` would. Only a few chunks are in memory."""
        layout, trailer = self._create_layout(stage)
        chunk_size = choose_chunk_size(size := layout.trailer_offset + len(trailer))

        def iterate_parts() -> Iterator[Buffer]:
            offset, buffer = 0, memoryview(bytearray(chunk_size))
            for entry, byte_range in layout.ranges.items():
                yield bytes(max(0, byte_range.start - offset))
                self._seek_tensor(entry, stage)
                for start in range(0, entry.size, chunk_size):
                    self._read_exactly(entry, part := buffer[: entry.size - start])
                    yield part
                offset = byte_range.stop
            yield bytes(layout.trailer_offset - offset) + trailer

        pending, digests = bytearray(), []
        for part in iterate_parts():
            pending += part
            while len(pending) > chunk_size:
                digests.append(compute_digest(memoryview(pending)[:chunk_size]))
                del pending[:chunk_size]
        self._check_descriptor(stage, StateDescriptor(size, b"".join([*digests, compute_digest(pending)])))

    def _create_layout(self, stage: int) -> tuple[StateLayout, bytes]:
        """Return the layout of a stage's image, and its trailer."""
        trailer = self.get_trailer(stage)
        return trailer.layout, trailer.layout.encode_trailer(trailer.values)

    def get_trailer(self, stage: int) -> StateTrailer:
        """Return the trailer of one stage's image in a full-state snapshot."""
        if stage >= self.stage_count:
            raise InvalidInputError(
                f"snapshot {str(self.path)!r} has optimizer state for {self.stage_count} stages, so none for "
                f"stage {stage}; a full-state export of the same job is required"
            )
        metadata = self._stages[stage]
        if any(entry.dtype not in DTYPE_SIZES for entry in metadata.tensors):
            raise CorruptDataError(f"snapshot {str(self.path)!r}: stage {stage} lists an unknown dtype")
        layout = StateLayout(metadata.tensors)
        if sum(entry.size for entry in layout.entries) > os.fstat(self._files[0].fileno()).st_size:
            raise CorruptDataError(f"snapshot {str(self.path)!r}: stage {stage} is larger than the file")
        return StateTrailer(layout, metadata.values)

    def _check_descriptor(self, stage: int, descriptor: StateDescriptor) -> None:
        metadata = self._stages[stage]
        if (digest := descriptor.compute_state_digest().hex()) != metadata.state_digest:
            raise CorruptDataError(
                f"snapshot {str(self.path)!r}: stage {stage} has state digest {digest}, "
                f"but the metadata records {metadata.state_digest}"
            )
