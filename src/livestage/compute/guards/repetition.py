"""Repeats a step that used something outside the state, to test that its result does not depend on that."""

import contextlib
import logging
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Self

import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.compute.tensors import decode_arguments, encode_payload
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import StepSpec
from livestage.protocol.schedule import get_microbatch_rows, get_shard_microbatches

_PERTURBATION = 2**-7
"""Changes a bfloat16 value, and is small enough that most inputs still take the same branches."""
_MAX_REPORTED_CAUSES = 4
_TensorMap = Callable[[torch.Tensor], torch.Tensor]


@dataclass
class StepTranscript:
    """What an executor has received and returned in one step."""

    spec: StepSpec
    batch: bytes
    inputs: list[bytes] = field(default_factory=list)
    outputs: list[Buffer] = field(default_factory=list)
    """One for each pass, and then the encoded reduction."""

    def create_variant(self) -> Self:
        """Return the inputs of a step with the same shapes, but other seeds and values."""
        spec = replace(self.spec, step=self.spec.step + 1)
        return self._map_inputs(spec, lambda tensor: _perturb_tensor(tensor).roll(1, 0), _perturb_tensor)

    def scale_inputs(self, scale: int) -> Self:
        """Multiply the floating-point inputs."""

        def scale_tensor(tensor: torch.Tensor) -> torch.Tensor:
            return tensor * scale if tensor.is_floating_point() else tensor

        return self if scale == 1 else self._map_inputs(self.spec, scale_tensor, scale_tensor)

    def repeat_rows(self, shard: int, copy_count: int) -> Self:
        """Return the forward passes' inputs, with `copy_count` further copies of each microbatch's rows.

        Each copy is padded to the largest microbatch's row count, so that no row changes its microbatch.
        """
        spec = self.spec
        ranges = [get_microbatch_rows(spec, index) for index in range(spec.microbatch_count)]
        indices = [
            [index % len(rows) for index in [*range(len(rows)), *list(range(len(ranges[0]))) * copy_count]]
            for rows in ranges
        ]
        batch_rows = [rows[index] for rows, items in zip(ranges, indices, strict=True) for index in items]
        batch = _map_batch(self.batch, lambda tensor: tensor[batch_rows])

        def extend_payload(microbatch: int, payload: bytes) -> bytes:
            shape = (len(ranges[microbatch]),)
            return payload and _map_payload(
                payload,
                lambda item: item[indices[microbatch]] if item.shape[:1] == shape else item,
                maps_tied=False,
            )

        inputs = list(map(extend_payload, get_shard_microbatches(spec, shard), self.inputs))
        return type(self)(replace(spec, row_count=len(batch_rows)), batch, inputs)

    def _map_inputs(self, spec: StepSpec, map_batch: _TensorMap, map_payload: _TensorMap) -> Self:
        batch = _map_batch(self.batch, map_batch)
        inputs = [_map_payload(payload, map_payload) if payload else payload for payload in self.inputs]
        return type(self)(spec, batch, inputs)


def _perturb_tensor(tensor: torch.Tensor) -> torch.Tensor:
    return tensor * (1 + _PERTURBATION) + _PERTURBATION**2 if tensor.is_floating_point() else tensor


def _map_batch(batch: bytes, map_tensor: _TensorMap) -> bytes:
    return batch and safetensors.torch.save(
        {name: map_tensor(item) for name, item in safetensors.torch.load(batch).items()}
    )


def _map_payload(payload: Buffer, map_tensor: _TensorMap, maps_tied: bool = True) -> bytes:
    tensors, layout = decode_arguments(payload)
    if maps_tied and "tied" in layout:
        layout["tied"] = {
            name: memoryview(_map_payload(item, map_tensor)) for name, item in layout["tied"].items()
        }
    return encode_payload([None if tensor is None else map_tensor(tensor) for tensor in tensors], layout)


@contextlib.contextmanager
def suppress_output() -> Iterator[None]:
    """The step's first run has already printed and logged its messages."""
    with contextlib.ExitStack() as stack:
        stack.callback(logging.disable, logging.root.manager.disable)
        logging.disable()
        for stream in {sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__} - {None}:
            vars(stream)["write"] = len  # A redirection would miss a logger that has bound the stream.
            stack.callback(vars(stream).pop, "write", None)
        yield


def create_host_input_error(reads: list[str]) -> InvalidInputError:
    return InvalidInputError(
        f"the step's result depends on {' or '.join(reads[:_MAX_REPORTED_CAUSES])}, whose value differs on "
        "another holder and in replay; put the value in the batch, or draw it from a random generator"
    )


def create_cache_error(paths: list[str]) -> InvalidInputError:
    return InvalidInputError(
        f"the global variable or class attribute {' or '.join(paths[:_MAX_REPORTED_CAUSES])} keeps a value "
        "that depends on earlier steps, which another holder could not restore; make it an attribute of a "
        "module"
    )
