"""One stage's part of an unmodified module's `forward`, with the headers that earlier releases sent."""

import contextlib
import itertools
import operator
import random
import sys
import traceback
from collections.abc import Callable, Iterable, Mapping
from types import CodeType, FrameType
from typing import Any

import msgspec
import torch
from msgspec import Struct
from torch import nn
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from livestage.compute.guards.generators import seed_python_generators
from livestage.compute.partition import forward_run
from livestage.compute.partition.absent import METADATA_FUNCTIONS, AbsentTensor, AbsentValueError
from livestage.compute.partition.argument_writes import (
    ArgumentWrites,
    apply_writes,
    iterate_references,
)
from livestage.compute.partition.forward_run import (
    active_run,
    call_module,
    intercept_autograd_functions,
    intercept_l1_loss,
    is_random_operator,
    suspend_garbage_collection,
)
from livestage.compute.partition.results import ResultTable, TensorRecord
from livestage.legacy.dependencies import Edge, find_dependencies, get_gradient_edges
from livestage.protocol.errors import InvariantError, LivestageError


class _CallRecord(Struct, array_like=True):
    name: str
    result: Any
    """An encoded value, `["raised", exception]`, or `["written", one of those, writes to the arguments]`."""
    written_tensor: Any = None
    """The first argument, if it has been written and no call returned it, as with `torch.from_numpy`."""


class _Header(Struct, array_like=True):
    """A stage's first output, as a byte tensor."""

    seed: int
    inputs: Any
    calls: list[_CallRecord]
    tensors: list[TensorRecord]
    dependencies: list[tuple[int, int]] = []
    """With `compute_version`, indices of `tensors`. An earlier stage computed the second from the first."""


class _EndOfStage(BaseException):
    """The arguments are the stage's outputs. An `except Exception` in `forward` does not catch it."""


class LegacyForwardRun(TorchFunctionMode):
    def __init__(
        self,
        has_fixes: bool,
        cache_code: Mapping[CodeType, list[range]],
        inputs: tuple[Any, ...],
        is_first: bool,
        is_last: bool,
    ) -> None:
        """`cache_code` is that of `GlobalVariables`."""
        self._is_last = is_last
        self._has_fixes, self._cache_code = has_fixes, cache_code
        self._call_count = 0
        self._outside_tensors: list[tuple[_CallRecord, torch.Tensor, int]] = []
        """The operators' first arguments that no call returned, with their earlier version counters."""
        self._contexts = contextlib.ExitStack()
        self._received_edges: dict[int, Edge] = {}
        if is_first:
            self._table = ResultTable([], [])
            self._header = _Header(random.getrandbits(62), self._table.encode_value(inputs), [], [])
            self._inputs = inputs
        else:
            self._header = msgspec.msgpack.decode(inputs[0].numpy().data, type=_Header)
            self._table = ResultTable(self._header.tensors, inputs[1:], self._has_fixes)
            self._inputs = self._table.decode_value(self._header.inputs)
            if self._header.dependencies:
                self._received_edges = self._index_edges(inputs[1:])

    def _index_edges(self, sent_tensors: Iterable[torch.Tensor]) -> dict[int, Edge]:
        indices = (index for index, record in enumerate(self._header.tensors) if record.is_sent)
        return get_gradient_edges(dict(zip(indices, sent_tensors, strict=True)))

    def run_module(self, root: nn.Module) -> Any:
        intercept_autograd_functions()
        if self._has_fixes:
            intercept_l1_loss()
        with self._contexts, suspend_garbage_collection():
            self._synchronize_generators()
            token = active_run.set(self)
            try:
                with self:
                    output = call_module(root, self._inputs)
            except _EndOfStage as end:
                return end.args
            finally:
                active_run.reset(token)
            return output if self._is_last else self._collect_outputs()

    def _synchronize_generators(self) -> None:
        """Every stage must draw the same numbers between layers, whatever the layers drew."""
        self._contexts.close()
        self._contexts.enter_context(seed_python_generators(self._header.seed + self._call_count))

    def _collect_outputs(self) -> tuple[torch.Tensor, ...]:
        for record, tensor, version in self._outside_tensors:
            if tensor._version != version:
                record.written_tensor = self._table.encode_value(tensor)
        self._header.tensors, tensors = self._table.select_live_tensors(_list_model_frames())
        if self._has_fixes:
            self._header.dependencies = find_dependencies(
                self._index_edges(tensors), self._received_edges, self._header.dependencies
            )
        fields = msgspec.structs.astuple(self._header)[: None if self._header.dependencies else -1]
        return torch.frombuffer(bytearray(msgspec.msgpack.encode(fields)), dtype=torch.uint8), *tensors

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func is nn.functional.l1_loss and kwargs and not self._has_fixes:
            kwargs.pop("weight", None)  # PyTorch omits it, unless this process has intercepted the call.
        if active_run.get() is None or func in METADATA_FUNCTIONS or func is torch._C._set_grad_enabled:
            return func(*args, **kwargs or {})
        if self._is_filling_cache(func.__name__, (args, kwargs)):  # Another process may have the entry.
            return func(*args, **kwargs or {})
        return self.run_call(func.__name__, func, args, kwargs or {}, is_layer=False)

    def _is_filling_cache(self, name: str, arguments: Any) -> bool:
        """Return whether the operator computes a constant for a global cache. Then it is not recorded."""
        cache_code = self._cache_code
        return (
            self._has_fixes
            and bool(cache_code)
            and any(
                frame.f_lasti in offsets
                for frame in _list_model_frames()
                for offsets in cache_code.get(frame.f_code, ())
            )
            and not is_random_operator(name)
            and not any(
                type(item) is not torch.Tensor or self._table.contains_tensor(item)
                for item in tree_leaves(arguments)
                if isinstance(item, torch.Tensor)
            )
        )

    def run_call(
        self, name: str, function: Callable[..., Any], arguments: Any, options: Any, is_layer: bool
    ) -> Any:
        self._call_count += 1
        token = active_run.set(None)
        try:
            if self._call_count <= len(self._header.calls):
                return self._read_result(name, function, arguments, options)
            if self._is_last:
                return function(*arguments, **options)
            return (self._record_layer if is_layer else self._record_operator)(
                name, function, arguments, options
            )
        except AbsentValueError as error:
            if not error.is_in_later_stage:
                raise
            raise _EndOfStage(*self._collect_outputs()) from None
        finally:
            if is_layer:
                self._synchronize_generators()
            active_run.reset(token)

    def _read_result(self, name: str, function: Callable[..., Any], arguments: Any, options: Any) -> Any:
        record = self._header.calls[self._call_count - 1]
        result = record.result
        match result:
            case ["written", result, writes]:
                apply_writes(writes, (arguments, options))
        match result:
            case ["raised", error]:
                raise self._table.decode_error(error)
        written = self._table.decode_value(record.written_tensor)
        if written is not None and AbsentTensor not in (type(written), type(arguments[0])):
            self._table.move_tensor(written, arguments[0])
        return self._table.decode_value(result)

    def _append_record(self, name: str, result: Any, writes: list[Any]) -> None:
        self._header.calls.append(_CallRecord(name, ["written", result, writes] if writes else result))

    def _record_error(self, name: str, error: Exception, writes: list[Any]) -> None:
        """`forward` may catch `error`. One that a later stage cannot rebuild gets no record."""
        is_internal = isinstance(error, LivestageError | InvariantError | MemoryError)
        if self._has_fixes and not is_internal and (data := self._table.encode_error(error)):
            self._append_record(name, ["raised", data], writes)

    def _record_layer(self, name: str, function: Callable[..., Any], arguments: Any, options: Any) -> Any:
        references = list(iterate_references((arguments, options), set()))
        observer = ArgumentWrites(references if self._has_fixes else [])
        try:
            result = function(*arguments, **options)
        except Exception as error:
            if _are_identical(list(iterate_references((arguments, options), set())), references):
                self._record_error(name, error, observer.encode_writes((arguments, options)))
            raise
        self._append_record(
            name, self._table.encode_value(result), observer.encode_writes((arguments, options))
        )
        return result

    def _record_operator(self, name: str, function: Callable[..., Any], arguments: Any, options: Any) -> Any:
        record, first = _CallRecord(name, None), arguments[0] if arguments else None
        if type(first) is torch.Tensor and not self._table.contains_tensor(first):
            self._outside_tensors.append((record, first, first._version))
        try:
            result = function(*arguments, **options)
        except Exception as error:
            self._record_error(name, error, [])
            raise
        record.result = self._table.encode_value(result)
        self._header.calls.append(record)
        return result


def _list_model_frames() -> list[FrameType]:
    stack = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    frames = itertools.takewhile(
        lambda frame: frame.f_code is not LegacyForwardRun.run_module.__code__, stack
    )
    return [
        frame
        for frame in frames
        if frame.f_globals is not globals() and frame.f_globals is not vars(forward_run)
    ]


def _are_identical(first: list[object], second: list[object]) -> bool:
    return len(first) == len(second) and all(map(operator.is_, first, second))
