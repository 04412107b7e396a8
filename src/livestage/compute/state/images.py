"""The memory of state images: tensor views of an image, and a pool that reuses unreferenced images.

The first write to a page costs several times as much as copying it, so a step allocates no image.
"""

import functools
import warnings
import weakref
from collections.abc import Mapping

import numpy as np
import torch

from livestage.compute.numerics import get_core_count, run_parallel
from livestage.compute.tensors import TORCH_DTYPES
from livestage.protocol.digests import Buffer, compute_digest
from livestage.protocol.state import StateDescriptor, StateImage, choose_chunk_size, describe_state
from livestage.storage.files import allocate_buffer
from livestage.storage.memory import get_address
from livestage.storage.shared_memory import SharedMemory, compute_image_capacity
from livestage.storage.state_layout import TENSOR_ALIGNMENT, StateLayout, TensorEntry

MAX_POOLED_IMAGE_COUNT = 3
"""The current version, the next one, and one that a transfer or a checkpoint has pinned."""
_MIN_HASHED_BYTES_PER_THREAD = 2 << 20


class ImageBuffer:
    """The memory of one image, as bytes and as tensors."""

    def __init__(self, layout: StateLayout, region: memoryview, size: int) -> None:
        """The image is the first `size` bytes of `region`."""
        self.layout = layout
        self.capacity = len(region) // torch.float32.itemsize * torch.float32.itemsize
        self._region = region
        # A published image is read-only, and never written. DLPack would need NumPy 2.1 for that.
        with warnings.catch_warnings(action="ignore", category=UserWarning):
            self._storage = torch.from_numpy(np.frombuffer(region, np.uint8, self.capacity))
        self.floats = self._storage.view(torch.float32)
        self._tensors: dict[TensorEntry, torch.Tensor] = {}
        self._export: weakref.ref[object] | None = None
        self._shared_memory = find_shared_memory(region)
        self._is_padding_zero = True
        self.is_being_written = False
        self.resize(layout, size)

    @classmethod
    def allocate(cls, layout: StateLayout, size: int, is_shared: bool = False) -> "ImageBuffer":
        capacity = compute_image_capacity(size)
        if is_shared:
            return cls(layout, SharedMemory.allocate(capacity).create_view(), size)
        memory = allocate_buffer(capacity + TENSOR_ALIGNMENT)
        start = -get_address(memory) % TENSOR_ALIGNMENT
        return cls(layout, memory[start : start + capacity], size)

    @classmethod
    def take_over(cls, layout: StateLayout, data: memoryview, memory: SharedMemory) -> "ImageBuffer":
        """Own the `memory` of an existing image. The buffer is referenced while `data` is."""
        buffer = cls(layout, memory.create_view(), len(data))
        buffer._export = weakref.ref(data.obj)
        return buffer

    @classmethod
    def wrap(cls, layout: StateLayout, data: memoryview) -> "ImageBuffer":
        """View an existing image. It is copied only if unaligned, because alignment can select kernels."""
        if get_address(data) % TENSOR_ALIGNMENT == 0:
            return cls(layout, data, len(data))
        buffer = cls.allocate(layout, len(data))
        buffer.memory[:] = data
        return buffer

    @property
    def is_referenced(self) -> bool:
        return self._export is not None and self._export() is not None

    def resize(self, layout: StateLayout, size: int) -> None:
        """Reuse the memory for another image of at most `capacity` bytes. No byte changes."""
        if layout is not self.layout:
            self.layout, self._tensors, self._is_padding_zero = layout, {}, False
        self.memory = self._region[:size]
        self.bytes = np.frombuffer(self.memory, np.uint8)
        self.chunk_size = choose_chunk_size(size)

    def write_trailer(self, trailer: bytes) -> None:
        """Write all bytes outside the tensors."""
        end = self.layout.trailer_offset
        self.memory[end:] = trailer
        for span in () if self._is_padding_zero else reversed(self.layout.ranges.values()):
            self.bytes[span.stop : end] = 0
            end = span.start
        self._is_padding_zero = True

    def prepare_for_writing(self) -> None:
        self.is_being_written = True
        if self._shared_memory is not None:
            self._shared_memory.finish_prefault()
            self._shared_memory.set_writable(True)

    def get_tensor(self, entry: TensorEntry) -> torch.Tensor:
        tensor = self._tensors.get(entry)
        if tensor is None:
            tensor = self._storage[self.layout.ranges[entry]].view(TORCH_DTYPES[entry.dtype])
            tensor = self._tensors[entry] = tensor.view(entry.shape)
        return tensor

    def contains(self, tensor: torch.Tensor) -> bool:
        return 0 <= tensor.data_ptr() - self.floats.data_ptr() < self.capacity

    def publish(self, known_digests: dict[int, bytes]) -> StateImage:
        """Hash the chunks that `known_digests` lacks. The buffer is immutable until the image is released."""
        size, chunk_size = len(self.bytes), self.chunk_size
        indices = range(-(-size // chunk_size))
        missing = [index for index in indices if index not in known_digests]
        digests = dict(known_digests)

        def hash_chunks(part: list[int]) -> None:
            for index in part:
                digests[index] = compute_digest(self.memory[index * chunk_size : (index + 1) * chunk_size])

        part_count = min(get_core_count(), -(-len(missing) * chunk_size // _MIN_HASHED_BYTES_PER_THREAD))
        run_parallel([functools.partial(hash_chunks, missing[at::part_count]) for at in range(part_count)])
        if self._shared_memory is not None:
            self._shared_memory.set_writable(False)
        data, self.is_being_written = export_memory(self.memory), False
        self._export = weakref.ref(data.obj)
        return StateImage(StateDescriptor(size, b"".join(digests[index] for index in indices)), data)


def export_memory(memory: memoryview) -> memoryview:
    """Return a read-only view with an `obj` of its own, which dies with the last slice of that view."""
    return np.frombuffer(memory, np.uint8).data.toreadonly()


def find_shared_memory(data: memoryview) -> SharedMemory | None:
    owner: object = data
    while isinstance(owner, memoryview | np.ndarray):
        owner = owner.obj if isinstance(owner, memoryview) else owner.base
    return owner if isinstance(owner, SharedMemory) else None


class ImagePool:
    """A buffer serves every image that fits, since the length of a trailer or an attribute varies by step."""

    def __init__(self, is_shared: bool = False) -> None:
        """With `is_shared`, the buffers are prefaulted shared memory, and read-only while published."""
        self.external_image_count = 0
        """The worker's images outside the pool, such as a copy in progress."""
        self._is_shared = is_shared
        self._buffers: list[ImageBuffer] = []

    def acquire(self, layout: StateLayout, size: int) -> ImageBuffer:
        """Return an unreferenced buffer. Until it is published, later calls return it again if it fits."""
        self._buffers = [item for item in self._buffers if item.capacity >= size or item.is_referenced]
        self.trim(MAX_POOLED_IMAGE_COUNT)
        spares = (item for item in self._buffers if item.capacity >= size and not item.is_referenced)
        buffer = max(spares, key=lambda item: item.is_being_written, default=None)
        if buffer is None:
            buffer = ImageBuffer.allocate(layout, size, self._is_shared)
            self._buffers.append(buffer)
        buffer.resize(layout, size)
        buffer.prepare_for_writing()
        return buffer

    def adopt_image(self, layout: StateLayout, image: StateImage) -> ImageBuffer:
        """Return the buffer of a loaded image. It joins the pool if it can, and else counts against it."""
        address = get_address(image.data)
        buffer = next((buffer for buffer in self._buffers if buffer.floats.data_ptr() == address), None)
        if buffer is not None and buffer.layout is layout:
            return buffer
        memory = find_shared_memory(image.data)
        if buffer is not None or memory is None or not memory.is_pooled:
            self.trim(MAX_POOLED_IMAGE_COUNT - 1)
            return ImageBuffer.wrap(layout, image.data)
        buffer = ImageBuffer.take_over(layout, image.data, memory)
        self._buffers.insert(0, buffer)  # The others may not be faulted in yet.
        self.trim(MAX_POOLED_IMAGE_COUNT)
        return buffer

    def can_acquire(self, max_count: int) -> bool:
        """Return whether `acquire` would reuse a buffer, or leave the pool with at most `max_count`."""
        return len(self._buffers) < max_count or not all(buffer.is_referenced for buffer in self._buffers)

    def reserve(self, layout: StateLayout, size: int, count: int) -> None:
        """Grow the pool to `count` buffers, and fault in the new ones in the background."""
        while len(self._buffers) < count:
            self._buffers.append(ImageBuffer.allocate(layout, size, self._is_shared))

    def reserve_all(self, layout: StateLayout, size: int) -> None:
        """Grow the pool to its limit, less the images outside it."""
        self.reserve(layout, size, MAX_POOLED_IMAGE_COUNT - self.external_image_count)

    def trim(self, max_count: int, min_spare_count: int = 1) -> None:
        """Free unreferenced buffers, except `min_spare_count`, while the pool has more than `max_count`."""
        spares = [buffer for buffer in self._buffers if not buffer.is_referenced]
        while len(spares) > min_spare_count and len(self._buffers) > max_count:
            self._buffers.remove(spares.pop())


def assemble_image(contents: Mapping[TensorEntry, Buffer], values: str) -> StateImage:
    """`values` are encoded."""
    layout = StateLayout(list(contents))
    trailer = layout.encode_trailer(values)
    data = allocate_buffer(layout.trailer_offset + len(trailer))
    data[layout.trailer_offset :] = trailer
    for entry, content in contents.items():
        data[layout.ranges[entry]] = content
    return StateImage(describe_state(data), data)
