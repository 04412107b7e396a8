"""Keeps the tensors of a model that does not fit in memory in a temporary file, until an operator uses them.

The file omits each block that repeats the one before it, so a tensor after `repeat_values` needs no space.
"""

import contextlib
import ctypes
import gc
import mmap
import os
import tempfile
import weakref
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import IO, Any

import numpy as np
import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from livestage.compute.state.images import ImageBuffer, ImagePool
from livestage.protocol.errors import InvalidInputError
from livestage.storage.memory import call_libc, release_freed_memory
from livestage.storage.state_layout import StateLayout

BLOCK_BYTES = 8 * 4093
"""A multiple of every element size. 4093 is prime, so the rows of a repeating matrix differ."""
MAX_RESIDENT_BYTES = 256 << 20
"""Besides the active stage, and the operands of the current operator."""
_LIST_OPERATORS = ("aten::_foreach_", "aten::_fused_")
_PUNCH_HOLE = 3
"""`FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE`."""
_compare_memory = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_size_t)(
    ("memcmp", ctypes.CDLL(None))
)


def repeat_values(tensor: torch.Tensor) -> None:
    """Overwrite a dense `tensor` with repetitions of its first `BLOCK_BYTES` in memory."""
    if tensor.nbytes > BLOCK_BYTES and tensor.layout is torch.strided and tensor.is_contiguous():
        values, period = tensor.detach().view(-1), BLOCK_BYTES // tensor.itemsize
        count, remainder = divmod(len(values), period)
        pattern = values[:period].clone()
        values[: count * period].view(count, period).copy_(pattern)
        values[count * period :].copy_(pattern[:remainder])


@dataclass(eq=False)
class _Region:
    storage: weakref.ref[torch.UntypedStorage]
    owner: int | None
    """The stage that allocated it."""
    size: int
    is_pinned: bool = False
    runs: list[tuple[int, int, int]] | None = None
    """While it is evicted, ranges of blocks: the start, the end of the distinct ones, and the end."""
    extent: range = range(0)
    """While it is evicted, its offsets in the file."""


class Pager(TorchDispatchMode):
    """Native kernels bypass the dispatcher, so all memory of a stage is resident during `activate_stage`."""

    def __init__(self, file: IO[bytes]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._descriptor = file.fileno()
        self._file_size = 0
        self._regions: dict[int, _Region] = {}
        """By the `id` of the storage."""
        self._resident: OrderedDict[_Region, None] = OrderedDict()
        """Outside the active stage, the least recently used first."""
        self._resident_bytes = 0
        self._freed: list[tuple[int, _Region]] = []
        self._stage: int | None = None
        self._owner: int | None = None
        """Of new storages."""

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name = operator._schema.name
        if name.startswith(_LIST_OPERATORS) and isinstance(args[0], list) and len(args[0]) > 1:
            return self._run_by_item(operator, args, kwargs)
        self._remove_freed_regions()
        operands = _list_storages((args, kwargs))
        regions = [self._regions[key] for key in operands if key in self._regions]
        for region in regions:
            self._load_region(region)
        while (
            self._resident_bytes > MAX_RESIDENT_BYTES
            and (oldest := next(iter(self._resident))) not in regions
        ):
            self._evict_region(oldest)
        result = operator(*args, **kwargs or {})
        for key, storage in _list_storages(result).items():
            if key not in operands:
                self.add_storage(storage)
        if isinstance(result, torch.Tensor) and not _is_dense(result):  # It may contain its operands.
            for region in regions:
                region.is_pinned = True
        return result

    def _run_by_item(self, operator: Any, arguments: Any, options: Any) -> Any:
        """An optimizer's lists have the tensors of all stages."""
        results: list[Any] = []
        for index in range(len(arguments[0])):
            items = [
                value[index : index + 1] if isinstance(value, list) or schema.name == "scalars" else value
                for value, schema in zip(arguments, operator._schema.arguments, strict=False)
            ]
            results += self.__torch_dispatch__(operator, (), items, options) or []
        return results or None

    def add_storage(self, storage: torch.UntypedStorage) -> None:
        self._remove_freed_regions()
        if (key := id(storage)) not in self._regions:
            # A collection can call this at any time, so it only takes a note.
            reference = weakref.ref(storage, lambda _: self._freed.append((key, self._regions.pop(key))))
            self._regions[key] = region = _Region(reference, self._owner, storage.nbytes())
            self._load_region(region)

    @contextlib.contextmanager
    def activate_stage(self, stage: int) -> Iterator[None]:
        self._stage = self._owner = stage
        try:
            for region in self._list_regions(stage):
                self._load_region(region)
            yield
        finally:
            self._stage = self._owner = None
        for region in self._list_regions(stage):
            self._evict_region(region)
        release_freed_memory()

    @contextlib.contextmanager
    def allocate_outside_stage(self) -> Iterator[None]:
        self._owner = None
        yield
        self._owner = self._stage

    def load_regions(self) -> None:
        for region in self._regions.copy().values():
            self._load_region(region)

    def _list_regions(self, stage: int) -> list[_Region]:
        return [region for region in self._regions.copy().values() if region.owner == stage]

    def _remove_freed_regions(self) -> None:
        while self._freed:
            region = self._freed.pop()[1]
            self._set_resident(region, False)
            self._free_extent(region)

    def _set_resident(self, region: _Region, is_resident: bool) -> None:
        if region in self._resident:
            del self._resident[region]
            self._resident_bytes -= region.size
        if is_resident:
            self._resident[region] = None
            self._resident_bytes += region.size

    def _free_extent(self, region: _Region) -> None:
        if region.extent:
            with contextlib.suppress(OSError):  # The file system cannot punch holes.
                call_libc("fallocate", self._descriptor, _PUNCH_HOLE, region.extent.start, len(region.extent))
        region.runs, region.extent = None, range(0)

    def _evict_region(self, region: _Region) -> None:
        self._set_resident(region, False)
        if region.runs is not None or region.is_pinned or (storage := region.storage()) is None:
            return
        if region.owner is None and not storage.resizable():  # A NumPy array shares its memory.
            return
        blocks, start = _view_blocks(storage), self._file_size
        runs = _find_runs(blocks)
        try:
            for first, distinct_end, _ in runs:
                data = blocks[first:distinct_end].data.cast("B")
                while data:
                    size = os.pwrite(self._descriptor, data, self._file_size)
                    data, self._file_size = data[size:], self._file_size + size
        except OSError as error:
            raise PagingError(error) from error
        region.runs, region.extent = runs, range(start, self._file_size)
        self._file_size += -self._file_size % mmap.PAGESIZE
        _advise_pages(blocks, mmap.MADV_DONTNEED)

    def _load_region(self, region: _Region) -> None:
        if region.runs is not None and (storage := region.storage()) is not None:
            blocks, offset = _view_blocks(storage), region.extent.start
            with contextlib.suppress(OSError):  # The kernel has no transparent huge pages.
                _advise_pages(blocks, mmap.MADV_HUGEPAGE)
            for first, distinct_end, end in region.runs:
                data = blocks[first:distinct_end].data.cast("B")
                while data:
                    size = os.preadv(self._descriptor, [data], offset)
                    data, offset = data[size:], offset + size
                blocks[distinct_end:end] = blocks[distinct_end - 1]
            self._free_extent(region)
        self._set_resident(region, region.owner is None or region.owner != self._stage)


class PagedImagePool(ImagePool):
    def __init__(self, pager: Pager) -> None:
        super().__init__()
        self._pager = pager

    def acquire(self, layout: StateLayout, size: int) -> ImageBuffer:
        buffer = super().acquire(layout, size)
        self._pager.add_storage(buffer.floats.untyped_storage())
        return buffer


class PagingError(BaseException):
    """Handlers of the model's errors do not catch it."""


@contextlib.contextmanager
def page_tensors() -> Iterator[Pager]:
    """A tensor that outlives the block, such as one in a global cache, is resident afterwards."""
    with tempfile.TemporaryFile(buffering=0) as file:
        pager = Pager(file)
        try:
            with pager:
                yield pager
        except PagingError as error:
            failure = str(error)
        else:
            return
        finally:
            gc.collect()
            pager.load_regions()
    raise InvalidInputError(
        f"the acceptance test cannot write to {tempfile.gettempdir()}: {failure}; set TMPDIR to a directory "
        "with space for the model's weights and for the activations of two rows"
    )


def _is_dense(tensor: torch.Tensor) -> bool:
    return tensor.layout is torch.strided and not tensor.is_nested


def _list_storages(values: Any) -> dict[int, torch.UntypedStorage]:
    """Return the large ones, by `id`."""
    storages = (
        value.untyped_storage()
        for value in tree_leaves(values)
        if isinstance(value, torch.Tensor) and _is_dense(value) and value.is_cpu
    )
    return {id(storage): storage for storage in storages if storage.nbytes() >= 2 * BLOCK_BYTES}


def _view_blocks(storage: torch.UntypedStorage) -> np.ndarray:
    """The remainder after the last block stays resident."""
    count = storage.nbytes() // BLOCK_BYTES
    memory = (ctypes.c_char * (count * BLOCK_BYTES)).from_address(storage.data_ptr())
    return np.frombuffer(memoryview(memory), np.uint64).reshape(count, BLOCK_BYTES // 8)


def _advise_pages(blocks: np.ndarray, advice: int) -> None:
    padding = -blocks.ctypes.data % mmap.PAGESIZE
    size = max(0, blocks.nbytes - padding) // mmap.PAGESIZE * mmap.PAGESIZE
    call_libc("madvise", blocks.ctypes.data + padding, size, advice)


def _find_runs(blocks: np.ndarray) -> list[tuple[int, int, int]]:
    runs: list[tuple[int, int, int]] = []
    start = blocks.ctypes.data
    for index, address in enumerate(range(start, start + blocks.nbytes, BLOCK_BYTES)):
        if index and not _compare_memory(address, address - BLOCK_BYTES, BLOCK_BYTES):
            runs[-1] = (*runs[-1][:2], index + 1)
        elif runs and runs[-1][1] == index:
            runs[-1] = (runs[-1][0], index + 1, index + 1)
        else:
            runs.append((index, index + 1, index + 1))
    return runs
