"""Stage outputs that share memory still share it in the next stage, where one may be written in place.

Each group of overlapping outputs crosses the boundary as one tensor, of which the receiver takes views.
"""

from collections.abc import Sequence
from typing import NotRequired, TypedDict

import torch


class TensorView(TypedDict):
    """One argument of the next stage. Without `shape`, it is the source itself."""

    source: int
    shape: NotRequired[list[int]]
    strides: NotRequired[list[int]]
    offset: NotRequired[int]
    is_detached: NotRequired[bool]
    base: NotRequired[int]
    """Detached views of one source with an equal `base` share the history that a write gives one of them."""


def _get_base(tensor: torch.Tensor) -> torch.Tensor:
    return tensor if tensor._base is None else tensor._base


def _get_span(tensor: torch.Tensor) -> range:
    """Return the offsets in the storage from the first element of `tensor` to its last."""
    start = int(tensor.storage_offset())
    extent = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return range(start, start + extent + 1)


def _has_overlap(tensors: Sequence[torch.Tensor], span: range) -> bool:
    """Column slices of one matrix have overlapping spans, but no element in common."""
    is_used = torch.zeros(len(span), dtype=torch.bool)
    for tensor in tensors:
        elements = is_used.as_strided(tensor.shape, tensor.stride(), tensor.storage_offset() - span.start)
        if elements.any():
            return True
        elements.fill_(True)
    return False


def _merge_group(
    tensors: Sequence[torch.Tensor], source: int, names_bases: bool
) -> tuple[torch.Tensor, list[TensorView]] | None:
    if all(tensor is tensors[0] for tensor in tensors):
        return tensors[0], [TensorView(source=source)] * len(tensors)
    spans = [_get_span(tensor) for tensor in tensors]
    span = range(min(item.start for item in spans), max(item.stop for item in spans))
    differentiable = [tensor for tensor in tensors if tensor.requires_grad]
    bases = list(map(_get_base, differentiable))
    # Tensors that share memory but not their autograd history need separate gradients.
    if any(base is not bases[0] or not base.requires_grad for base in bases) or not _has_overlap(
        tensors, span
    ):
        return None
    if any(tensor._base is not None and not _is_plain_view(tensor) for tensor in differentiable):
        return None
    views = [
        TensorView(
            source=source,
            shape=list(tensor.shape),
            strides=list(tensor.stride()),
            offset=own_span.start - span.start,
            is_detached=not tensor.requires_grad,
        )
        for tensor, own_span in zip(tensors, spans, strict=True)
    ]
    if names_bases:
        identities = [id(_get_base(tensor)) for tensor in tensors]
        for view, identity in zip(views, identities, strict=True):
            view["base"] = identities.index(identity)
    return (bases or tensors)[0].as_strided([len(span)], [1], span.start), views


def _is_plain_view(tensor: torch.Tensor) -> bool:
    """Return false if a hook or an autograd function, such as a gradient reversal, precedes the base."""
    node, base = tensor.grad_fn, tensor._base
    while node is not None and base is not None and node is not base.grad_fn and node.next_functions:
        if isinstance(node, torch.autograd.function.BackwardCFunction):
            return False
        node = node.next_functions[0][0]
    return not tensor._backward_hooks


def merge_aliases(
    outputs: Sequence[torch.Tensor | None], names_bases: bool
) -> tuple[list[torch.Tensor | None], list[TensorView] | None]:
    """Return the tensors to send, and the views that give `outputs`, or `None` if nothing overlaps."""
    groups: dict[object, dict[int, torch.Tensor]] = {}
    for index, output in enumerate(outputs if len(outputs) > 1 else ()):
        if isinstance(output, torch.Tensor) and output.layout is torch.strided and output.numel():
            groups.setdefault((output.untyped_storage().data_ptr(), output.dtype), {})[index] = output
    sources = list(outputs)
    views = [TensorView(source=index) for index in range(len(outputs))]
    is_merged = False
    for group in groups.values():
        if len(group) > 1 and (merged := _merge_group(list(group.values()), min(group), names_bases)):
            is_merged = True
            for index, view in zip(group, merged[1], strict=True):
                sources[index], views[index] = None, view
            sources[min(group)] = merged[0]
    return sources, views if is_merged else None


def create_views(
    sources: Sequence[torch.Tensor | None], views: Sequence[TensorView]
) -> list[torch.Tensor | None]:
    results: list[torch.Tensor | None] = []
    bases: dict[tuple[int, int], torch.Tensor] = {}
    for index, view in enumerate(views):
        if (tensor := sources[view["source"]]) is not None and "shape" in view:
            if view["is_detached"]:
                tensor = bases.setdefault((view["source"], view.get("base", index)), tensor.detach())
            tensor = tensor.as_strided(view["shape"], view["strides"], view["offset"])
        results.append(tensor)
    return results
