"""The slices of a sharded step. A piece is one shard's slice, and a sum adds the pieces in shard order.

A payload is a `Reduction`, the size of a `_Header`, that header, and the encoding of each present segment.
An infinite `squared_norm` marks a step that must be skipped. Otherwise a piece's `squared_norm` is 0.
"""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

import msgspec
import numpy as np
import torch
from msgspec import Struct
from torch import nn

from livestage.compute.numerics import compute_squared_norm
from livestage.compute.state.adam import Gradients
from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.stage_state import StageState
from livestage.compute.step.flat_gradient import Segment
from livestage.compute.step.gradient_codec import EncodedGradient, GradientCodec
from livestage.compute.step.gradients import StageGradients
from livestage.compute.step.passes import Phase, derive_seed
from livestage.compute.step.shard_limits import create_shard_dependence_error
from livestage.compute.step.shard_state import (
    ShardState,
    add_discarded_values,
    decode_shard_state,
    encode_shard_state,
    list_discarded_values,
    select_shard_state,
)
from livestage.compute.step.zero_masks import (
    ZeroMask,
    apply_mask,
    decode_mask,
    encode_mask,
    find_zeros,
    intersect_masks,
)
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import CorruptDataError, check_invariant
from livestage.protocol.job import JobConfig
from livestage.protocol.records import REDUCTION_SIZE, Reduction, StepSpec
from livestage.protocol.schedule import get_shard_microbatches
from livestage.storage.state_layout import TensorEntry

_HEADER_OFFSET = REDUCTION_SIZE + 4
_UPDATE_FRACTION = 0.25
"""Of the slices, in one early update. A larger one would delay the sums that other holders wait for."""


class _Header(Struct, array_like=True, forbid_unknown_fields=True):
    slice_index: int
    presence: list[bool]
    """By segment, whether its parameter has a gradient."""
    state: ShardState | None = None
    """In slice 0, unless a buffer has overflowed. A later shard needs a changed custom buffer."""
    attribute_digests: dict[str, bytes] = {}
    """In a piece of slice 0, `AttributeState.compute_input_digests`."""
    divergent_attribute: str | None = None
    """In the sum of slice 0, the path of an attribute whose digest differs between shards."""


class _MaskedHeader(_Header):
    """Written only if there is a mask."""

    zero_masks: dict[int, bytes] = {}
    """By the segment's index in the slice."""


class _Stage(Protocol):
    """A `BuiltStage`, also that of an earlier `compute_version`."""

    @property
    def config(self) -> JobConfig: ...
    @property
    def index(self) -> int: ...
    @property
    def state(self) -> StageState: ...
    @property
    def gradients(self) -> StageGradients: ...


class _Payload(NamedTuple):
    reduction: Reduction
    header: _Header
    segments: dict[Segment, memoryview]
    zero_masks: dict[Segment, ZeroMask]


class GradientSlices:
    def __init__(self, stage: _Stage, spec: StepSpec, custom_buffers: Sequence[TensorEntry]) -> None:
        self._stage = stage
        self._custom_buffer_names = {entry.name for entry in custom_buffers}
        self._spec = spec
        self._layout = stage.gradients.get_flat_gradient(spec.slice_count)
        seed = derive_seed(stage.config, Phase.GRADIENT_CODEC, stage.index, spec.step)
        self._codec = GradientCodec(spec.full_plan.gradient_bits, seed)
        self._keeps_zeros = stage.config.has_compute_fixes and self._codec.bits < 32
        self._zero_masks: dict[Segment, ZeroMask | None] = {}
        self._sum_headers: dict[int, _Header] = {}
        self._updated_count = 0
        self._summed_segments: set[Segment] = set()
        self._gradients: dict[nn.Parameter, EncodedGradient] = {}
        self._shard_state: tuple[dict[TensorEntry, torch.Tensor], StoredAttributes, bytes] | None = None

    def compute_piece(self, shard: int, slice_index: int, loss: float) -> Buffer:
        """Complete and encode the parameters' gradients in one slice."""
        segments, state = self._get_segments(slice_index), self._stage.state
        parameters = {segment.parameter for segment in segments}
        self._stage.gradients.compute_selected(parameters, state.find_gradient_storage, self._keeps_zeros)
        packed = self._stage.gradients.packed_gradients
        presence = [item.parameter in packed or item.parameter.grad is not None for item in segments]
        header = _Header(slice_index, presence)
        reduction = Reduction()
        if slice_index == 0 and state.has_overflowed_buffer():
            reduction = Reduction(loss, math.inf)
        elif slice_index == 0:
            if state.contract is not None:
                state.contract.reset_scratch_attributes()
            reduction, attributes = Reduction(loss), state.attributes.capture(has_canonical_nans=True)
            header.attribute_digests = state.attributes.compute_input_digests(state.stored_attributes)
            names = self._custom_buffer_names
            has_discarded = state.contract is not None and list_discarded_values(attributes.values)
            if (
                shard == 0
                or has_discarded
                or (names and any(entry.name in names for entry in state.find_changed_buffers()))
            ):
                header.state = encode_shard_state(state, attributes)
        values = {}
        for segment in segments:
            if segment.parameter not in packed and (gradient := segment.parameter.grad) is not None:
                gradient = segment.parameter.grad = gradient.detach().to_dense().contiguous()
                values[segment] = gradient.view(-1)[segment.start : segment.stop].float().numpy()
        masks = {segment: find_zeros(values[segment]) for segment in values if self._keeps_zeros}
        payload, outputs = self._allocate_payload(header, masks)
        for segment in segments:
            if (product := packed.get(segment.parameter)) is not None:
                elements = range(segment.start, segment.stop)
                self._codec.encode_product(product, elements, segment.offset, shard, outputs[segment])
            elif segment in values:
                self._codec.encode(values[segment], segment.offset, shard, outputs[segment])
        payload[:REDUCTION_SIZE] = reduction.encode()
        return payload.toreadonly()

    def sum_pieces(self, slice_index: int, payloads: Sequence[Buffer]) -> Buffer:
        shard_count = self._spec.shard_count
        check_invariant(len(payloads) == shard_count, f"got {len(payloads)} pieces of {shard_count} shards")
        pieces = [self._parse_payload(slice_index, payload) for payload in payloads]
        presence = list(map(any, zip(*(piece.header.presence for piece in pieces), strict=True)))
        header = _Header(slice_index, presence, pieces[0].header.state)
        if header.state is not None:
            others = [piece.header.state for piece in pieces[1:] if piece.header.state is not None]
            header.state = select_shard_state(header.state, others, self._custom_buffer_names)
            if others and self._stage.state.contract is not None:
                header.state = add_discarded_values(header.state, others)
        header.divergent_attribute = self._find_divergent_attribute(pieces)
        masks = {
            segment: intersect_masks(
                [item.zero_masks.get(segment) for item in pieces if segment in item.segments]
            )
            for segment in {segment for piece in pieces for segment in piece.zero_masks}
        }
        payload, outputs = self._allocate_payload(header, masks)
        total = functools.reduce(Reduction.add, (piece.reduction for piece in pieces))
        squared_norm = total.squared_norm
        for segment, output in outputs.items():
            terms = [piece.segments[segment] for piece in pieces if segment in piece.segments]
            squared_norm += self._add_segment(segment, terms, output, masks.get(segment))
        squared_norm = squared_norm if math.isfinite(squared_norm) else math.inf
        payload[:REDUCTION_SIZE] = Reduction(total.loss, squared_norm).encode()
        return payload.toreadonly()

    def _add_segment(
        self, segment: Segment, terms: Sequence[Buffer], output: memoryview, mask: ZeroMask | None
    ) -> float:
        """Return the squared norm, which is infinite if the sum overflows the parameter's dtype."""
        squared_norm = self._codec.add(terms, segment.offset, segment.element_count, output)
        may_overflow = math.sqrt(squared_norm) > torch.finfo(segment.parameter.dtype).max
        if may_overflow or mask is not None:
            values = np.empty(segment.element_count, np.float32)
            self._codec.decode(output, segment.offset, values)
            if mask is not None:
                apply_mask(mask, values)
                squared_norm = compute_squared_norm(torch.from_numpy(values))
            if may_overflow and not torch.from_numpy(values).to(segment.parameter.dtype).isfinite().all():
                return math.inf
        return squared_norm

    def _find_divergent_attribute(self, pieces: list[_Payload]) -> str | None:
        expected = pieces[0].header.attribute_digests.items()
        paths = (
            path
            for shard, piece in enumerate(pieces)
            if get_shard_microbatches(self._spec, shard)
            for path, _ in piece.header.attribute_digests.items() ^ expected
        )
        return min(paths, default=None)

    def load_sum(self, slice_index: int, payload: Buffer) -> Reduction:
        parsed = self._parse_payload(slice_index, payload)
        if slice_index == 0 and parsed.header.state is not None:
            self._shard_state = decode_shard_state(self._stage.state, parsed.header.state)
        elif slice_index == 0 and math.isfinite(parsed.reduction.squared_norm):
            raise CorruptDataError("the sum of slice 0 lacks the buffers and attributes of shard 0")
        if slice_index in self._sum_headers:
            self._stage.state.discard_early_update()
            self._summed_segments.difference_update(self._get_segments(slice_index))
        self._sum_headers[slice_index], codec = parsed.header, self._codec
        for segment, data in parsed.segments.items():
            if (gradient := self._gradients.get(segment.parameter)) is None:
                memory = np.empty(codec.get_encoded_size(segment.parameter.numel()), np.uint8).data
                gradient = EncodedGradient(codec.bits, codec.seed, segment.offset - segment.start, memory)
                self._gradients[segment.parameter] = gradient
            gradient.data[codec.get_encoded_size(segment.start) : codec.get_encoded_size(segment.stop)] = data
            self._summed_segments.add(segment)
            self._zero_masks[segment] = parsed.zero_masks.get(segment)
        return parsed.reduction

    def update_early(self) -> None:
        """Continue the update once enough new sums are loaded.

        The threads wait for each other after each call, which costs most with one slice. The last calls are
        small all the same, because the step waits for those.
        """
        loaded_count, slice_count = len(self._sum_headers), self._spec.slice_count
        if loaded_count - self._updated_count < min(
            slice_count - loaded_count, slice_count * _UPDATE_FRACTION
        ):
            return
        self._updated_count = loaded_count
        elements: dict[nn.Parameter, list[range]] = {}
        for segment in self._summed_segments:
            if self._zero_masks[segment] is None:
                elements.setdefault(segment.parameter, []).append(range(segment.start, segment.stop))
        self._stage.state.update_early(self._spec, self._gradients, elements)

    def check_complete(self) -> None:
        count, expected_count = len(self._sum_headers), self._spec.slice_count
        check_invariant(count == expected_count, f"apply was called with {count} of {expected_count} sums")

    def prepare_update(self) -> Gradients:
        """Adopt the selected shard's buffers and attributes. Return the summed gradients."""
        if (path := self._sum_headers[0].divergent_attribute) is not None:
            raise create_shard_dependence_error(f"attribute {path}")
        gradients = {item.parameter: self._gradients[item.parameter] for item in self._summed_segments}
        for parameter in gradients:
            if not self._summed_segments.issuperset(self._layout.segments[parameter]):
                name = self._stage.state.module_state.parameter_names[parameter]
                raise CorruptDataError(f"the sums have only a part of the gradient of {name!r}")
            gradients[parameter] = self._restore_zeros(parameter)
        if self._shard_state is not None:
            self._stage.state.adopt_pass_results(*self._shard_state)
        return gradients

    def _restore_zeros(self, parameter: nn.Parameter) -> EncodedGradient:
        gradient, segments = self._gradients[parameter], self._layout.segments[parameter]
        masks = {item: mask for item in segments if (mask := self._zero_masks[item]) is not None}
        if not masks:
            return gradient
        values = gradient.decode_values(parameter.numel())
        for segment, mask in masks.items():
            apply_mask(mask, values[segment.start : segment.stop])
        return EncodedGradient(32, 0, 0, values.data)

    def _get_segments(self, slice_index: int) -> list[Segment]:
        count = self._spec.slice_count
        check_invariant(0 <= slice_index < count, f"slice_index {slice_index} is not below {count}")
        return self._layout.slices[slice_index]

    def _locate_segments(self, header: _Header, offset: int) -> tuple[dict[Segment, slice], int]:
        """Return the byte range of each present segment, and the payload's size."""
        ranges = {}
        for segment, is_present in zip(self._layout.slices[header.slice_index], header.presence, strict=True):
            if is_present:
                ranges[segment] = slice(offset, offset + self._codec.get_encoded_size(segment.element_count))
                offset = ranges[segment].stop
        return ranges, offset

    def _allocate_payload(
        self, header: _Header, masks: Mapping[Segment, ZeroMask | None]
    ) -> tuple[memoryview, dict[Segment, memoryview]]:
        """The caller writes the `Reduction` and the returned segments."""
        segments = enumerate(self._layout.slices[header.slice_index])
        if encoded_masks := {
            index: encode_mask(mask) for index, item in segments if (mask := masks.get(item)) is not None
        }:
            header = _MaskedHeader(**msgspec.structs.asdict(header), zero_masks=encoded_masks)
        encoded = msgspec.msgpack.encode(header)
        data_offset = _HEADER_OFFSET + len(encoded)
        ranges, size = self._locate_segments(header, data_offset)
        payload = np.empty(size, np.uint8).data
        payload[REDUCTION_SIZE:data_offset] = len(encoded).to_bytes(4, "little") + encoded
        return payload, {segment: payload[span] for segment, span in ranges.items()}

    def _parse_payload(self, slice_index: int, payload: Buffer) -> _Payload:
        view, segment_count = memoryview(payload), len(self._get_segments(slice_index))
        description = f"the payload of gradient slice {slice_index}, of {len(view)} bytes,"
        data_offset = _HEADER_OFFSET + int.from_bytes(view[REDUCTION_SIZE:_HEADER_OFFSET], "little")
        try:
            header = msgspec.msgpack.decode(view[_HEADER_OFFSET:data_offset], type=_MaskedHeader)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CorruptDataError(f"{description} has a malformed header: {error}") from error
        if (header.slice_index, len(header.presence)) != (slice_index, segment_count):
            raise CorruptDataError(
                f"{description} has slice_index {header.slice_index} and {len(header.presence)} segments; "
                f"expected {segment_count} segments"
            )
        ranges, size = self._locate_segments(header, data_offset)
        if size != len(view):
            raise CorruptDataError(f"{description} has a header that describes {size} bytes")
        reduction = Reduction.decode(view[:REDUCTION_SIZE])
        if not reduction.squared_norm >= 0:
            raise CorruptDataError(f"{description} has squared_norm {reduction.squared_norm}")
        masks = {
            segment: decode_mask(header.zero_masks[index], segment.element_count)
            for index, segment in enumerate(self._get_segments(slice_index))
            if index in header.zero_masks and segment in ranges
        }
        return _Payload(reduction, header, {segment: view[span] for segment, span in ranges.items()}, masks)
