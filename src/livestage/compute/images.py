"""The memory of state images: tensor views of an image, and a pool that reuses unreferenced images.

The first write to a page costs several times as much as copying it, so a step allocates no image.
"""

import functools
import weakref

import numpy as np
import torch

from livestage.compute.numerics import get_core_count, run_parallel
from livestage.compute.tensors import TORCH_DTYPES
from livestage.protocol.digests import compute_digest
from livestage.protocol.state import StateDescriptor, StateImage, choose_chunk_size
from livestage.storage.files import allocate_buffer
from livestage.storage.memory import DownloadBuffer, PrefaultedBuffer, take_donated_memory
from livestage.storage.state_layout import TENSOR_ALIGNMENT, StateLayout, TensorEntry

MAX_POOLED_IMAGE_COUNT = 3
"""The current version, the next one, and one that a transfer or a checkpoint has pinned."""


class ImageBuffer:
    """The memory of one image, as bytes and as tensors."""

    def __init__(self, layout: StateLayout, memory: memoryview) -> None:
        self.layout = layout
        self.memory = memory
        self.chunk_size = choose_chunk_size(len(memory))
        self.bytes = np.frombuffer(memory, np.uint8)
        # Unlike from_numpy, DLPack accepts read-only memory. A published image is never written.
        self._storage = torch.utils.dlpack.from_dlpack(self.bytes)
        self.floats = self._storage.view(torch.float32)
        self._tensors: dict[TensorEntry, torch.Tensor] = {}
        self._export: weakref.ref[object] | None = None
        self._prefaulted: PrefaultedBuffer | None = None

    @classmethod
    def allocate(cls, layout: StateLayout, size: int, should_prefault: bool = False) -> "ImageBuffer":
        prefaulted = PrefaultedBuffer(size + TENSOR_ALIGNMENT) if should_prefault else None
        memory = allocate_buffer(size + TENSOR_ALIGNMENT) if prefaulted is None else prefaulted.data
        start = -_get_address(memory) % TENSOR_ALIGNMENT
        buffer = cls(layout, memory[start : start + size])
        buffer._prefaulted = prefaulted
        return buffer

    @classmethod
    def take_over(cls, layout: StateLayout, data: memoryview) -> "ImageBuffer | None":
        """Own the memory of an existing image, if it was donated. It is referenced while `data` is."""
        memory = take_donated_memory(data)
        if memory is None or _get_address(memory) % TENSOR_ALIGNMENT:
            return None
        buffer = cls(layout, memory)
        buffer._export = weakref.ref(data.obj)
        return buffer

    @classmethod
    def wrap(cls, layout: StateLayout, data: memoryview) -> "ImageBuffer":
        """View an existing image. It is copied only if unaligned, because alignment can select kernels."""
        if _get_address(data) % TENSOR_ALIGNMENT == 0:
            return cls(layout, data)
        buffer = cls.allocate(layout, len(data))
        buffer.memory[:] = data
        return buffer

    @property
    def is_referenced(self) -> bool:
        return self._export is not None and self._export() is not None

    def finish_prefault(self) -> None:
        if self._prefaulted is not None:
            self._prefaulted.finish_prefault()
            self._prefaulted = None

    def get_tensor(self, entry: TensorEntry) -> torch.Tensor:
        tensor = self._tensors.get(entry)
        if tensor is None:
            tensor = self._storage[self.layout.ranges[entry]].view(TORCH_DTYPES[entry.dtype])
            tensor = self._tensors[entry] = tensor.view(entry.shape)
        return tensor

    def contains(self, tensor: torch.Tensor) -> bool:
        return 0 <= tensor.data_ptr() - self.floats.data_ptr() < len(self.memory)

    def hash_chunk(self, index: int) -> bytes:
        return compute_digest(self.memory[index * self.chunk_size : (index + 1) * self.chunk_size])

    def publish(self, known_digests: dict[int, bytes]) -> StateImage:
        """Hash the chunks that `known_digests` lacks. The buffer is immutable until the image is released."""
        size = len(self.bytes)
        indices = range(-(-size // self.chunk_size))
        missing = [index for index in indices if index not in known_digests]
        digests = dict(known_digests)

        def hash_chunks(part: list[int]) -> None:
            digests.update({index: self.hash_chunk(index) for index in part})

        core_count = get_core_count()
        run_parallel([functools.partial(hash_chunks, missing[at::core_count]) for at in range(core_count)])
        # Every memoryview and slice of `export` references it, so it dies with the last of them.
        export = self.bytes.view()
        self._export = weakref.ref(export)
        descriptor = StateDescriptor(size, b"".join(digests[index] for index in indices))
        return StateImage(descriptor, export.data.toreadonly())


def _get_address(memory: memoryview) -> int:
    return int(np.frombuffer(memory, np.uint8).ctypes.data)


class ImagePool:
    """Buffers of one layout and size. The padding between tensors is never written, so it stays zero."""

    def __init__(self) -> None:
        self._buffers: list[ImageBuffer] = []
        self._foreign_images: weakref.WeakSet[StateImage] = weakref.WeakSet()

    def acquire(self, layout: StateLayout, size: int) -> ImageBuffer:
        """Return an unreferenced buffer. It counts as unreferenced until it is published."""
        self._buffers = [
            buffer for buffer in self._buffers if buffer.layout is layout and len(buffer.bytes) == size
        ]
        self.trim(MAX_POOLED_IMAGE_COUNT)
        buffer = next((buffer for buffer in self._buffers if not buffer.is_referenced), None)
        if buffer is None:
            buffer = ImageBuffer.allocate(layout, size)
            self._buffers.append(buffer)
        buffer.finish_prefault()
        return buffer

    def adopt_image(self, layout: StateLayout, image: StateImage) -> ImageBuffer:
        """Return the buffer of a loaded image. It joins the pool if it can, and else counts against it."""
        if (buffer := ImageBuffer.take_over(layout, image.data)) is not None:
            self._buffers.insert(0, buffer)  # The others may not be faulted in yet.
            self.trim(MAX_POOLED_IMAGE_COUNT)
            return buffer
        self._foreign_images.add(image)
        self.trim(MAX_POOLED_IMAGE_COUNT - 1)
        return ImageBuffer.wrap(layout, image.data)

    def can_acquire(self, max_count: int) -> bool:
        """Return whether `acquire` would reuse a buffer, or leave the pool with at most `max_count`."""
        return len(self._buffers) < max_count or not all(buffer.is_referenced for buffer in self._buffers)

    def reserve(self, layout: StateLayout, size: int, count: int) -> None:
        """Grow the pool to `count` buffers, and fault in the new ones in the background."""
        while len(self._buffers) < count:
            self._buffers.append(ImageBuffer.allocate(layout, size, should_prefault=True))

    def reserve_all(self, layout: StateLayout, size: int) -> None:
        """Grow the pool to its limit, unless an image outside it occupies that memory."""
        if not self._foreign_images and not DownloadBuffer.instances:
            self.reserve(layout, size, MAX_POOLED_IMAGE_COUNT)

    def trim(self, max_count: int, min_spare_count: int = 1) -> None:
        """Free unreferenced buffers, except `min_spare_count`, while the pool has more than `max_count`."""
        spares = [buffer for buffer in self._buffers if not buffer.is_referenced]
        while len(spares) > min_spare_count and len(self._buffers) > max_count:
            self._buffers.remove(spares.pop())
