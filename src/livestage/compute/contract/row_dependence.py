"""Finds results that depend on the number of rows, on a row's index, or on a reshape across rows.

Such code combines no rows in any one operator, yet computes something else in each microbatch. A finding
marks a storage, follows the data flow, and counts once it reaches an output. See journal/model-contract.md.
"""

import functools
import math
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Set
from types import FrameType
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves

from livestage.compute.contract.errors import describe_frame

ScalarsBySite = Mapping[object, Set[str]]
_MAX_SCALAR_TENSOR_SIZE = 16
_OFFSET_ARGUMENTS = ("index", "start", "shifts", "diagonal")


class OperatorCall(NamedTuple):
    operator: Any
    name: str
    arguments: Any
    options: dict[str, Any]
    inputs: list[torch.Tensor]
    """Empty if the operator reads no element of its arguments."""
    outputs: list[torch.Tensor]
    frame: FrameType | None
    """`None` if the caller is trusted."""


class _Finding(NamedTuple):
    description: str
    is_row_count: bool = False
    elements: frozenset[int] | None = None
    """The affected offsets in the storage, if not all. `torch.tensor(x.shape)` has other sizes too."""

    def affects_tensor(self, tensor: torch.Tensor) -> bool:
        if self.elements is None:
            return True
        offsets = torch.arange(tensor.untyped_storage().nbytes())
        offsets = offsets.as_strided(tensor.shape, tensor.stride(), tensor.storage_offset())
        return not self.elements.isdisjoint(offsets.flatten().tolist())


def list_row_dimensions(tensor: torch.Tensor, row_count: int) -> list[int]:
    return [index for index, size in enumerate(tensor.shape) if size and size % row_count == 0]


@functools.cache
def _list_scalar_arguments(operator: Any) -> list[tuple[int, str, Any]]:
    """Omit sizes and dimensions. The `end` of `arange` is a size too."""
    return [
        (index, argument.name, argument.default_value)
        for index, argument in enumerate(operator._schema.arguments)
        if argument.name in _OFFSET_ARGUMENTS
        or ("int" not in str(argument.type).lower() and argument.name != "end")
    ]


def _list_scalars(call: OperatorCall) -> set[str]:
    if call.name == "lift_fresh" and call.outputs and call.outputs[0].numel() <= _MAX_SCALAR_TENSOR_SIZE:
        return set(map(repr, call.outputs[0].flatten().tolist()))  # `torch.tensor(len(x))`
    values = (
        call.arguments[index] if index < len(call.arguments) else call.options.get(name, default)
        for index, name, default in _list_scalar_arguments(call.operator)
    )
    return {repr(value) for value in tree_leaves(list(values)) if type(value) in (int, float, complex)}


def _can_determine_sizes(call: OperatorCall) -> bool:
    """Return whether later sizes may follow from a tensor's values, as those of a random crop do."""
    has_mask = any(item.dtype is torch.bool for item in call.inputs)
    if call.name == "_local_scalar_dense":
        return not has_mask
    return torch.Tag.dynamic_output_shape in call.operator.tags and (has_mask or call.name != "index")


class RowDependence:
    def __init__(
        self,
        row_count: int,
        batch: Iterable[torch.Tensor],
        is_placeholder: Callable[[torch.Tensor], bool],
        expected_scalars: ScalarsBySite,
        has_unique_row_count: bool,
    ) -> None:
        """`expected_scalars` are the `scalars` of a pass with another `row_count`.

        Indices and reshapes are followed only if `row_count` is a prime that divides no other dimension.
        """
        self.scalars: dict[object, set[str]] = defaultdict(set)
        self._tensor_scalars: set[str] = set()
        """Values of tensors that PyTorch has converted to arguments, such as a random index."""
        self._has_dynamic_sizes = False
        self._row_count, self._is_placeholder = row_count, is_placeholder
        self._expected_scalars, self._has_unique_row_count = expected_scalars, has_unique_row_count
        self._findings: weakref.WeakKeyDictionary[torch.UntypedStorage, _Finding] = (
            weakref.WeakKeyDictionary()
        )
        self._row_strides: weakref.WeakKeyDictionary[torch.UntypedStorage, int | None] = (
            weakref.WeakKeyDictionary()
        )
        """Has each storage whose rows may differ, as the batch's or random ones do.

        The value is the distance in bytes between two rows, if that is known.
        """
        for tensor in batch:
            self._row_strides[tensor.untyped_storage()] = tensor.stride(0) * tensor.itemsize or None

    def list_findings(self, outputs: list[torch.Tensor], may_be_loss: bool = False) -> list[str]:
        """A microbatch's loss may be divided by its row count."""
        findings = []
        for tensor in outputs:
            if finding := self._get_finding(tensor):
                if not (may_be_loss and finding.is_row_count) or list_row_dimensions(tensor, self._row_count):
                    findings.append(finding.description)
            elif self._has_unique_row_count and (cause := self._find_cause(tensor, reads_values=True)):
                findings.append(f"a stage's output {cause}")
        return findings

    def record_call(self, call: OperatorCall) -> None:
        finding = self._compare_sizes(call)
        finding = self._compare_scalars(call) or finding
        if self._has_unique_row_count:
            finding = self._follow_rows(call) or finding
        if self._findings:
            finding = next(filter(None, map(self._get_finding, call.inputs)), finding)
        if finding is not None:
            for storage in (tensor.untyped_storage() for tensor in call.outputs):
                marked = self._findings.setdefault(storage, finding)
                if marked.elements is not None and not call.operator.is_view:
                    self._findings[storage] = finding

    def _get_finding(self, tensor: torch.Tensor) -> _Finding | None:
        finding = self._findings.get(tensor.untyped_storage())
        return finding._replace(elements=None) if finding and finding.affects_tensor(tensor) else None

    def _compare_sizes(self, call: OperatorCall) -> _Finding | None:
        """Find a selection whose size changes with the number of rows, such as `topk(len(x) // 2)`.

        Other sizes may change, because a function such as `cdist` selects its algorithm by that number.
        """
        self._has_dynamic_sizes |= _can_determine_sizes(call)
        is_selection = call.name in ("slice", "topk", "unfold") or "pool" in call.name
        if call.frame is None or not call.outputs or not is_selection:
            return None
        site, output = (call.frame.f_code, call.frame.f_lineno, call.name), call.outputs[0]
        self.scalars[site].update(map(repr, output.shape))
        if self._has_dynamic_sizes or not list_row_dimensions(output, self._row_count):
            return None
        sizes = {repr(size) for size in output.shape if size % self._row_count}
        if sizes <= self._expected_scalars.get(site, sizes):
            return None
        return _create_finding(call, "has a size that depends on the number of rows")

    def _compare_scalars(self, call: OperatorCall) -> _Finding | None:
        if call.name == "_local_scalar_dense" and call.inputs:
            self._tensor_scalars.add(repr(call.inputs[0].item()))
        if call.frame is None or not (scalars := _list_scalars(call)):
            return None
        site = call.frame.f_code, call.frame.f_lineno, call.operator
        self.scalars[site] |= scalars
        changed = scalars - self._expected_scalars.get(site, scalars) - self._tensor_scalars
        if not changed:
            return None
        description = f"{call.name} in {describe_frame(call.frame)} depends on the number of rows"
        if call.name == "lift_fresh":
            if list_row_dimensions(call.outputs[0], self._row_count):
                return None  # It may be a list of row indices.
            values = map(repr, call.outputs[0].flatten().tolist())
            elements = frozenset(index for index, value in enumerate(values) if value in changed)
            return _Finding(description, True, elements if call.outputs[0].is_contiguous() else None)
        if call.name in ("select", "slice"):
            source, dimension = call.arguments[:2]
            if dimension % source.ndim in list_row_dimensions(source, self._row_count):
                return None  # `RowAudit` decides whether that combines rows.
        return _Finding(description, True)

    def _follow_rows(self, call: OperatorCall) -> _Finding | None:
        if call.operator.is_view and call.inputs and call.outputs:
            source, view = call.inputs[0], call.outputs[0]
            if source.untyped_storage() is view.untyped_storage():
                is_sliced = self._is_placeholder(view) and self._has_stored_rows(view)
                is_indexed = is_sliced and not list_row_dimensions(source, self._row_count)
                return _create_finding(call, "depends on a row's index") if is_indexed else None
        varying = [item for item in call.inputs if item.untyped_storage() in self._row_strides]
        cause = self._find_input_cause(call, bool(varying)) if call.frame else None
        may_vary = (
            call.frame is None
            or "empty" in call.name
            or torch.Tag.nondeterministic_seeded in call.operator.tags
        )
        for tensor in call.outputs if varying or may_vary else ():
            if self._row_strides.get(tensor.untyped_storage()) is None:
                strides = self._infer_row_strides(call, varying, tensor)
                cause = "pairs the values of different rows" if len(strides) > 1 else cause
                self._row_strides[tensor.untyped_storage()] = strides.pop() if len(strides) == 1 else None
        return _create_finding(call, cause) if cause else None

    def _find_input_cause(self, call: OperatorCall, has_varying_input: bool) -> str | None:
        inputs = call.inputs
        if not inputs or (len(inputs) == 1 and self._keeps_layout(call)):
            return None
        if "index" in call.name and list_row_dimensions(inputs[0], self._row_count):
            inputs = [item for item in inputs if item is inputs[0] or item.is_floating_point()]
        # Row indices that meet neither data nor weights may yet become `x[arange(len(x)), columns]`.
        reads_values = has_varying_input or any(map(self._is_placeholder, call.inputs))
        return next(filter(None, (self._find_cause(item, reads_values) for item in inputs)), None)

    def _find_cause(self, tensor: torch.Tensor, reads_values: bool) -> str | None:
        if not self._has_stored_rows(tensor):
            return None
        if (storage := tensor.untyped_storage()) in self._row_strides:
            is_mixed = self._row_strides[storage] and not self._find_row_position(tensor)
            return "follows a reshape that moves values between rows" if is_mixed else None
        if not reads_values or self._is_placeholder(tensor) or self._has_equal_rows(tensor):
            return None
        return "depends on a row's index"

    def _has_stored_rows(self, tensor: torch.Tensor) -> bool:
        """Return whether the tensor has one dimension of rows, and that is no broadcast."""
        dimensions = list_row_dimensions(tensor, self._row_count)
        return len(dimensions) == 1 and tensor.stride(dimensions[0]) > 0 and tensor.numel() > 0

    def _has_equal_rows(self, tensor: torch.Tensor) -> bool:
        """The rows may have been flattened with other dimensions on either side."""
        if tensor.is_meta:
            return True
        (dimension,) = list_row_dimensions(tensor, self._row_count)
        factor = tensor.shape[dimension] // self._row_count
        for step in (item for item in range(factor, 0, -1) if factor % item == 0):
            rows = torch.unflatten(tensor, dimension, (-1, self._row_count, step)).movedim(dimension + 1, 0)
            if torch.equal(rows, first := rows[:1].expand_as(rows)) or first.isnan().any():
                return True
        return False

    def _find_row_position(self, tensor: torch.Tensor) -> tuple[int, int] | None:
        """Return the dimension of the rows, and the distance between two rows in that dimension."""
        row_stride = self._row_strides.get(tensor.untyped_storage())
        if not row_stride or not self._has_stored_rows(tensor):
            return None
        (dimension,) = list_row_dimensions(tensor, self._row_count)
        step, remainder = divmod(row_stride, tensor.stride(dimension) * tensor.itemsize)
        return None if remainder or tensor.shape[dimension] % (step * self._row_count) else (dimension, step)

    def _keeps_layout(self, call: OperatorCall) -> bool:
        """An elementwise operator may run between a reshape and its inverse."""
        if torch.Tag.pointwise not in call.operator.tags or len(call.inputs) != 1 or not call.outputs:
            return False
        source, result = call.inputs[0], call.outputs[0]
        return source.is_contiguous() and result.is_contiguous() and source.itemsize == result.itemsize

    def _infer_row_strides(
        self, call: OperatorCall, inputs: list[torch.Tensor], output: torch.Tensor
    ) -> set[int]:
        """Return the row stride that each of `inputs` gives `output`."""
        if not inputs or not self._has_stored_rows(output):
            return set()
        positions = [(item, *found) for item in inputs if (found := self._find_row_position(item))]
        if not positions:
            row_stride = self._row_strides[inputs[0].untyped_storage()]
            return {row_stride} if row_stride and self._keeps_layout(call) else set()
        if call.name in ("view", "_unsafe_view"):
            source, dimension, step = positions[0]
            row_stride = step * math.prod(source.shape[dimension + 1 :]) * output.itemsize
            return {row_stride} if output.is_contiguous() and source.itemsize == output.itemsize else set()
        (own,) = list_row_dimensions(output, self._row_count)
        steps = {
            step
            for source, dimension, step in positions
            if source.shape[dimension] == output.shape[own] or call.name == "repeat"
        }
        steps = {1} if output.shape[own] == self._row_count else steps
        return {step * output.stride(own) * output.itemsize for step in steps}


def _create_finding(call: OperatorCall, cause: str) -> _Finding | None:
    return _Finding(f"{call.name} in {describe_frame(call.frame)} {cause}") if call.frame else None
