"""The two sections of an image that hold predicted weights, and the form in which passes read one."""

import contextlib
import mmap
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple

import torch

from livestage.compute.numerics import _native
from livestage.compute.numerics.int8 import QuantizedWeight
from livestage.compute.state.images import ImageBuffer
from livestage.compute.state.stage_state import StageState
from livestage.storage.memory import call_libc
from livestage.storage.state_layout import TENSOR_ALIGNMENT, StateLayout, TensorEntry, TensorKind

SECTION_NAMES = ("next", "following")
"""In image n, the sections for the passes of steps n + 1 and n + 2."""


class SectionLayout:
    """The entries of one section, by the entry of their weight. An int8 weight has a scale for each row."""

    def __init__(
        self, name: str, weights: Iterable[TensorEntry], int8_weights: Collection[TensorEntry]
    ) -> None:
        self.values: dict[TensorEntry, TensorEntry] = {}
        self.scales: dict[TensorEntry, TensorEntry] = {}
        kind = TensorKind.PREDICTION
        for weight in weights:
            dtype = "U8" if weight in int8_weights else weight.dtype
            self.values[weight] = TensorEntry(kind, f"{name}/{weight.name}", dtype, weight.shape)
            if weight in int8_weights:
                self.scales[weight] = TensorEntry(
                    kind, f"{name}_scale/{weight.name}", "F32", weight.shape[:1]
                )

    @property
    def entries(self) -> list[TensorEntry]:
        return [*self.values.values(), *self.scales.values()]


class Section(NamedTuple):
    layout: SectionLayout
    buffer: ImageBuffer

    def get_values(self, weight: TensorEntry) -> torch.Tensor:
        return self.buffer.get_tensor(self.layout.values[weight])

    def get_scales(self, weight: TensorEntry) -> torch.Tensor:
        return self.buffer.get_tensor(self.layout.scales[weight])

    def get_padded_values(self, weight: TensorEntry) -> memoryview:
        span = self.buffer.layout.ranges[self.layout.values[weight]]
        return self.buffer.memory[span.start : span.stop + -span.stop % TENSOR_ALIGNMENT]


def list_int8_weights(state: StageState) -> list[TensorEntry]:
    entries = state.quantized_weights.entries
    return [entry for entry, parameter in state.module_state.parameters.items() if parameter in entries]


def create_section_layouts(state: StageState) -> list[SectionLayout]:
    """Call it after the build of an int8 job's stage has reserved the `quantized_weights`."""
    int8_weights = set(list_int8_weights(state))
    return [SectionLayout(name, state.list_updated_weights(), int8_weights) for name in SECTION_NAMES]


def count_section_bytes(state: StageState) -> int:
    """Return what the sections add to an image of `state`, without its trailer."""
    layouts = create_section_layouts(state)
    return StateLayout(entry for layout in layouts for entry in layout.entries).trailer_offset


def _allocate_tensors(entries: Iterable[TensorEntry]) -> ImageBuffer:
    """The memory has pages of its own."""
    layout = StateLayout(entries)
    region = mmap.mmap(-1, layout.trailer_offset + mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel has no transparent huge pages.
        region.madvise(mmap.MADV_HUGEPAGE)
    return ImageBuffer(layout, memoryview(region), layout.trailer_offset)


def create_section(layout: SectionLayout, image: ImageBuffer) -> Section:
    """Return a section outside any image, with the current weights of `image`."""
    section = Section(layout, _allocate_tensors(layout.entries))
    for weight in layout.values:
        source, values = image.get_tensor(weight), section.get_values(weight)
        if weight in layout.scales:
            shape, scales = (weight.shape[0], weight.shape[1]), section.get_scales(weight)
            _native.quantize_int8_weight(shape, source.numpy(), values.numpy(), scales.numpy())
        else:
            values.copy_(source)
    return section


class PassWeights:
    """The parameters and buffers that all shards of one step read. They refer to no image.

    So the image pool can reuse a version's memory while the step that began from it still runs.
    """

    def __init__(
        self, entries: Iterable[TensorEntry], int8_weights: Iterable[TensorEntry], needs_floats: bool
    ) -> None:
        """Without `needs_floats`, `tensors` has untouched pages in place of the predicted int8 weights."""
        self.tensors = _allocate_tensors(entries)
        self.quantized: Mapping[TensorEntry, QuantizedWeight] = {
            weight: QuantizedWeight(*weight.shape) for weight in int8_weights
        }
        self._needs_floats = needs_floats
        self._has_constants = self._has_predictions = False

    @contextlib.contextmanager
    def _allow_writes(self) -> Iterator[None]:
        """Afterwards, a write to `tensors` raises SIGSEGV, so that it reaches no other shard."""
        memory = self.tensors.floats.data_ptr(), self.tensors.capacity
        call_libc("mprotect", *memory, mmap.PROT_READ | mmap.PROT_WRITE)
        try:
            yield
        finally:
            call_libc("mprotect", *memory, mmap.PROT_READ)

    def prefault_memory(self) -> None:
        """Otherwise the first two steps after a copy would each wait for the pages of their weights."""
        with self._allow_writes():
            for entry in self.tensors.layout.entries:
                if entry in self.quantized:
                    self.quantized[entry].native_arguments[1].fill(0)
                if self._needs_floats or entry not in self.quantized:
                    self.tensors.get_tensor(entry).zero_()
        self.invalidate_all()

    def invalidate_all(self) -> None:
        self._has_constants = self._has_predictions = False
        for weight in self.quantized.values():
            weight.invalidate_rows()

    def invalidate_tensors(self) -> None:
        """An update has written its predictions to `quantized`."""
        self._has_predictions = False

    def load_stale(self, section: Section, image: ImageBuffer) -> None:
        """`image` supplies the buffers, and the parameters that no update changes."""
        with self._allow_writes():
            for entry in self.tensors.layout.entries:
                self._load_entry(entry, section, image)
        self._has_constants = self._has_predictions = True

    def _load_entry(self, entry: TensorEntry, section: Section, image: ImageBuffer) -> None:
        target, quantized = self.tensors.get_tensor(entry), self.quantized.get(entry)
        if entry not in section.layout.values:
            if not self._has_constants:
                target.copy_(image.get_tensor(entry))
            if quantized is not None:
                quantized.quantize_stale_rows(target)
        elif quantized is not None:
            integers, scales = section.get_values(entry), section.get_scales(entry)
            quantized.pack_stale_rows(integers, scales)
            if self._needs_floats and not self._has_predictions:
                shape = entry.shape[0], entry.shape[1]
                _native.dequantize_int8_weight(shape, target.numpy(), integers.numpy(), scales.numpy())
        elif not self._has_predictions:
            target.copy_(section.get_values(entry))
