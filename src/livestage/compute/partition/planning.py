"""Assigns an unmodified module's layers to stages. The manifest keeps the result, so it is computed once."""

import bisect
import contextlib
import difflib
import itertools
from collections import defaultdict
from collections.abc import Container, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn
from torch.overrides import TorchFunctionMode

from livestage.compute.check.overlaps import get_memory_range, iterate_overlaps
from livestage.compute.check.trial import report_model_errors
from livestage.compute.executor import construct_model
from livestage.compute.guards.generators import seed_generators
from livestage.compute.guards.global_flags import read_flags, use_flags
from livestage.compute.model import ModuleModel, PipelineModel, isolate_from_host
from livestage.compute.partition.building import build_partial_module
from livestage.compute.partition.forward_run import call_module
from livestage.compute.partition.stage import list_prefixes
from livestage.compute.partition.tracing import ModuleTrace
from livestage.compute.partition.verification import check_split_output
from livestage.compute.pretrained import find_untied_parameters
from livestage.compute.state.module_state import create_shared_memory_error
from livestage.compute.step.passes import MODEL_CODE_LOCK
from livestage.compute.training_mode import set_training_mode
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.storage.snapshots import SnapshotReader

_TRACE_COUNT = 2
"""The first run's times include imports and other one-time work."""
_MAX_RETRY_COUNT = 30
"""Further runs while a split point is not called. LayerDrop skips layers at random."""


class _LargeScalarDraws(TorchFunctionMode):
    """The usual LayerDrop, `torch.rand([]) < probability`, then skips no layer."""

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **kwargs or {})
        return result.fill_(0.999) if func is torch.rand and result.numel() == 1 else result


def resolve_stage_layers(config: JobConfig, model: PipelineModel | None = None) -> JobConfig:
    """Return `config` with `stage_layers`, if its model is a `ModuleModel`."""
    model = model or construct_model(config)
    if not isinstance(model, ModuleModel):
        if config.split_points is not UNSET or config.stage_layers is not UNSET:
            raise InvalidInputError(
                f"split_points and stage_layers need a ModuleModel, but model is {config.model!r}"
            )
        return config
    with MODEL_CODE_LOCK, seed_generators(0), isolate_from_host(config.model, 0), use_flags(read_flags()):
        with report_model_errors("the unsplit module"):
            if groups := _find_untied_parameters(model, config):
                config = model._job_config = replace(config, untied_parameters=groups)
            _check_no_overlaps(_create_trace(model, config))
            for _ in range(_TRACE_COUNT if config.stage_layers is UNSET else 0):
                trace = _record_trace(model, config)
            for retry_index in range(_MAX_RETRY_COUNT if config.stage_layers is UNSET else 0):
                if not _has_skipped_split_point(trace, config.split_points or ()):
                    break
                with _LargeScalarDraws() if retry_index == 0 else contextlib.nullcontext():
                    trace = _record_trace(model, config)
        stage_layers = _plan_layers(trace, config) if config.stage_layers is UNSET else config.stage_layers
        with report_model_errors("the split module"):
            check_split_output(
                lambda: _create_trace(model, config).root, lambda: _create_inputs(model), stage_layers
            )
    return replace(config, stage_layers=stage_layers)


def find_block_starts(model: PipelineModel, config: JobConfig, block_paths: Container[str]) -> list[str]:
    """Return the split points that give each of these submodules a stage of its own."""
    assert isinstance(model, ModuleModel)
    with MODEL_CODE_LOCK, seed_generators(0), isolate_from_host(config.model, 0), use_flags(read_flags()):
        trace = _record_trace(model, config)
    paths = {module: path for path, module in trace.root.named_modules()}
    starts: dict[int, str] = {}
    is_after_block = False
    for module, position in trace.call_positions.items():
        path = paths[module]
        is_block = path in block_paths
        if is_block or not any(prefix in block_paths for prefix in list_prefixes(path)):
            if (is_block or is_after_block) and 0 < position < len(trace.uses):
                starts[position] = path
            is_after_block = is_block
    return list(starts.values())


def _build_without_parameters(model: ModuleModel, config: JobConfig) -> nn.Module:
    with torch.random.fork_rng([]), seed_generators(0), isolate_from_host(config.model, 0):
        root = build_partial_module(
            model._build_untied_module, config.seed, lambda name: False, config.has_build_fixes
        )
        return set_training_mode(root, config.has_compute_fixes) if config.training_mode is True else root


def _create_trace(model: ModuleModel, config: JobConfig) -> ModuleTrace:
    return ModuleTrace(_build_without_parameters(model, config))


def _record_trace(model: ModuleModel, config: JobConfig) -> ModuleTrace:
    trace = _create_trace(model, config)  # A filled cache would hide the tensors that fill it.
    trace.record_forward(lambda root: call_module(root, _create_inputs(model)))
    return trace


def _has_skipped_split_point(trace: ModuleTrace, names: Sequence[str]) -> bool:
    modules = dict(trace.root.named_modules(remove_duplicate=False))
    return any(
        name in modules and trace.call_positions.keys().isdisjoint(modules[name].modules()) for name in names
    )


def _find_untied_parameters(model: ModuleModel, config: JobConfig) -> tuple[tuple[str, ...], ...]:
    if config.initial_snapshot is None or config.untied_parameters is not UNSET:
        return ()
    with SnapshotReader(Path(config.initial_snapshot)) as reader:
        return find_untied_parameters(_build_without_parameters(model, config), reader)


def _check_no_overlaps(trace: ModuleTrace) -> None:
    ranges = {name: get_memory_range(trace.tensors[name]) for name in trace.first_names.values()}
    if names := next(iterate_overlaps(ranges), None):
        raise create_shared_memory_error(*names)


def _create_inputs(model: ModuleModel) -> tuple[Any, ...]:
    inputs = model.get_inputs(
        {name: torch.tensor(array) for name, array in model.create_example_batch().items()}
    )
    return inputs if isinstance(inputs, tuple) else (inputs,)


def _plan_layers(trace: ModuleTrace, config: JobConfig) -> tuple[tuple[str, ...], ...]:
    if config.split_points is not UNSET:
        stages = _assign_used_tensors(
            trace, _locate_split_points(trace, config.split_points, config.stage_count)
        )
    else:
        stages = _repeat_snapshot_split(trace, config) or _assign_used_tensors(
            trace, _choose_boundaries(trace, config.stage_count)
        )
    return _group_layers(trace, stages, config.stage_count)


def _repeat_snapshot_split(trace: ModuleTrace, config: JobConfig) -> dict[str, set[int]]:
    """Return each tensor's stages, or nothing unless each stage stores a used tensor in the snapshot.

    A snapshot has a tied parameter only in its owner's stage, so the call order gives the other stages.
    """
    stages, calls = _read_snapshot_stages(config), list(trace.call_positions.values())
    starts: dict[int, int] = {}
    for name, (position, _) in _find_spans(trace).items():
        for stage in stages.get(name, ()):
            starts.setdefault(stage, max((start for start in calls if start <= position), default=0))
    if list(starts) != list(range(config.stage_count)):
        return {}
    used_stages: dict[str, set[int]] = {}
    for position, use in enumerate(trace.uses):
        stage = bisect.bisect_right(list(starts.values())[1:], position)
        for name in use.attribute_names if trace.is_parameter(use.name) else ():
            used_stages.setdefault(name, set()).add(stage)
    return stages | used_stages


def _read_snapshot_stages(config: JobConfig) -> dict[str, set[int]]:
    stages: dict[str, set[int]] = {}
    if config.initial_snapshot is not None:
        with SnapshotReader(Path(config.initial_snapshot)) as reader:
            for stage in range(config.stage_count if reader.stage_count == config.stage_count else 0):
                for name in reader.list_module_tensors(stage):
                    stages.setdefault(name, set()).add(stage)
    return stages


def _locate_split_points(trace: ModuleTrace, names: Sequence[str], stage_count: int) -> list[int]:
    if len(names) != stage_count - 1:
        raise InvalidInputError(
            f"split_points has {len(names)} names, but stage_count = {stage_count} needs {stage_count - 1}"
        )
    positions: dict[str, int] = {}
    for path, module in trace.root.named_modules(remove_duplicate=False):
        if (position := trace.call_positions.get(module)) is not None:
            for prefix in list_prefixes(path):  # A `ModuleList` starts with its first call.
                positions[prefix] = min(position, positions.get(prefix, position))
    for name in names:
        if name not in positions:
            raise InvalidInputError(
                f"split_points has {name!r}, which is not a layer that the example batch reaches; "
                f"the closest are {difflib.get_close_matches(name, positions, cutoff=0)}"
            )
    boundaries = [positions[name] for name in names]
    if any(start >= stop for start, stop in itertools.pairwise([0, *boundaries, len(trace.uses)])):
        raise InvalidInputError(
            f"split_points is {list(names)}; expected layers in call order that leave weights in every stage"
        )
    return boundaries


def _find_spans(trace: ModuleTrace) -> dict[str, tuple[int, int]]:
    """Return the first and last position of each used tensor that only one stage can store."""
    constants = trace.list_constant_buffers()
    spans: dict[str, tuple[int, int]] = {}
    for position, use in enumerate(trace.uses):
        if use.name not in constants:
            spans[use.name] = (spans[use.name][0] if use.name in spans else position, position)
    return spans


def _describe_tensor(trace: ModuleTrace, name: str) -> str:
    return " = ".join(repr(alias) for alias, first_name in trace.first_names.items() if first_name == name)


def _list_candidates(trace: ModuleTrace, stage_count: int) -> list[int]:
    """Return the positions at which a stage can start.

    Those inside a repeated block, and then those between two uses of a parameter, are added only if needed.
    """
    all_spans = _find_spans(trace)
    buffer_spans = {name: span for name, span in all_spans.items() if not trace.is_parameter(name)}
    inner_modules = {
        module
        for container in trace.root.modules()
        if isinstance(container, nn.ModuleList)
        for block in container.children()
        for module in block.modules()
        if module is not block
    }
    for spans in (all_spans, buffer_spans):
        excluded = {0, len(trace.uses)}.union(*(range(first + 1, last + 1) for first, last in spans.values()))
        for modules in (trace.call_positions.keys() - inner_modules, trace.call_positions.keys()):
            candidates = sorted({trace.call_positions[module] for module in modules} - excluded)
            if len(candidates) >= stage_count - 1:
                return candidates
    message = f"stage_count is {stage_count}, but the module can have at most {len(candidates) + 1} stages"
    if reused := {name: last - first for name, (first, last) in buffer_spans.items() if last > first}:
        name = max(reused, key=reused.__getitem__)
        message += f"; all uses of {_describe_tensor(trace, name)} must be in one stage"
    raise InvalidInputError(message)


def _choose_boundaries(trace: ModuleTrace, stage_count: int) -> list[int]:
    positions = [0, *_list_candidates(trace, stage_count), len(trace.uses)]
    sizes = np.zeros(len(trace.uses) + 1)
    for name, (first, _) in _find_spans(trace).items():
        sizes[first + 1] = trace.tensors[name].nbytes
    times_s = np.array([0, *(use.elapsed_s for use in trace.uses[1:]), trace.total_s])
    totals = np.stack([sizes.cumsum()[positions], times_s[positions]])
    return [positions[index] for index in balance_stages(totals, stage_count)]


def balance_stages(totals: np.ndarray, stage_count: int) -> list[int]:
    """Return the columns at which stages 1 and up start. Each row of `totals` is a cumulative cost.

    A stage's load is its largest share of any cost. The sum of the squared loads is minimized.
    """
    shares = totals / np.maximum(totals[:, -1:], np.finfo(float).tiny)
    costs = (shares[:, None, :] - shares[:, :, None]).max(0) ** 2
    costs[np.tril_indices_from(costs)] = np.inf
    best, starts = costs[0], []
    for _ in range(stage_count - 1):
        sums = best[:, None] + costs
        best = sums.min(0)
        starts.append(sums.argmin(0))
    columns = [len(costs) - 1]
    for start in reversed(starts):
        columns.insert(0, int(start[columns[0]]))
    return columns[:-1]


def _assign_used_tensors(trace: ModuleTrace, boundaries: list[int]) -> dict[str, set[int]]:
    """A name that `forward` does not use joins the first stage that uses its tensor."""
    tensor_stages: dict[str, set[int]] = {}
    attribute_stages: dict[str, set[int]] = {}
    for position, use in enumerate(trace.uses):
        stage = bisect.bisect_right(boundaries, position)
        tensor_stages.setdefault(use.name, set()).add(stage)
        for name in use.attribute_names:
            attribute_stages.setdefault(name, set()).add(stage)
    for name in _find_spans(trace):
        if len(tensor_stages[name]) > 1 and not trace.is_parameter(name):
            raise InvalidInputError(
                f"stages {sorted(tensor_stages[name])} would all use buffer {_describe_tensor(trace, name)}; "
                "choose split_points that keep its uses in one stage, or register a constant with "
                "persistent=False"
            )
    return {
        name: attribute_stages.get(name, {min(tensor_stages[first_name])})
        for name, first_name in trace.first_names.items()
        if first_name in tensor_stages
    }


def _group_layers(
    trace: ModuleTrace, used_stages: Mapping[str, set[int]], stage_count: int
) -> tuple[tuple[str, ...], ...]:
    """Name each tensor by the outermost called module that is wholly in one stage, if there is one."""
    names, constants = list(trace.tensors), trace.list_constant_buffers()
    used_indices: dict[str, list[int]] = defaultdict(list)
    for index, name in enumerate(names):
        for prefix in ["", *list_prefixes(name)] if name in used_stages else ():
            used_indices[prefix].append(index)
    stages: dict[str, set[int]] = defaultdict(set)
    for index, name in enumerate(names):
        own_stages = used_stages.get(name) or stages.get(trace.first_names[name])
        if not own_stages:  # An unused tensor joins the nearest used one in the innermost module.
            prefixes = reversed(["", *list_prefixes(name)])
            neighbors = next((used_indices[prefix] for prefix in prefixes if used_indices[prefix]), [index])
            nearest = min((abs(neighbor - index), neighbor) for neighbor in neighbors)[1]
            # An unused module stays in one stage, since another batch may call it.
            unused_module = next(prefix for prefix in list_prefixes(name) if not used_indices[prefix])
            own_stages = {min(stages[unused_module] or used_stages.get(names[nearest], {0}))}
            if unused_module == name and name in constants:  # A longer sequence may rebuild a cache from it.
                own_stages = own_stages.union(*(used_stages.get(names[item], ()) for item in neighbors))
        for prefix in list_prefixes(name):
            stages[prefix] |= own_stages
    modules = trace.root.named_modules(remove_duplicate=False)
    whole = {path for path, module in modules if module in trace.call_positions and len(stages[path]) == 1}
    layers = dict.fromkeys(
        next((item for item in list_prefixes(name) if item in whole), name) for name in names
    )
    return tuple(tuple(name for name in layers if stage in stages[name]) for stage in range(stage_count))
