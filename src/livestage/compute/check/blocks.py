"""Divides a model into blocks, the smallest parts that a stage can have, and finds those that repeat.

Only one block of a run of equal ones is timed. Equal blocks have the same layer types and tensor shapes.
"""

import bisect
import contextlib
import itertools
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.check.trial import report_model_errors, suppress_model_errors
from livestage.compute.executor import construct_model
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.model import ModuleModel, PipelineModel
from livestage.compute.partition.planning import balance_stages, find_block_starts, resolve_stage_layers
from livestage.protocol.job import MAX_STAGE_COUNT, JobConfig

_TRACED_ROW_COUNT = 2


@dataclass(frozen=True)
class BlockPlan:
    config: JobConfig
    """Splits the timed model. That of a `ModuleModel` lacks the repeated blocks."""
    create_model: Callable[[], PipelineModel]
    stages: list[int]
    """For each block, the stage of `config` that stands for it. Other stages pass their input on."""
    splits: dict[int, list[int]] = field(default_factory=dict)
    """By stage count, the first blocks of stages 1 and up, where the model or the job defines them."""
    start_names: list[str] = field(default_factory=list)
    """For a `ModuleModel`, the split points before blocks 1 and up. Any of them can start a stage."""

    def list_splits(self, costs: Sequence[tuple[float, float]]) -> dict[int, list[int]]:
        """`costs` has each block's size and time."""
        totals = np.array([(0, 0), *costs]).cumsum(0).T
        counts = range(1, min(MAX_STAGE_COUNT, len(costs)) + 1) if self.start_names else ()
        return {count: balance_stages(totals, count) for count in counts} | self.splits


def plan_blocks(config: JobConfig) -> BlockPlan:
    """A model that cannot be divided further has the job's stages as its blocks."""
    plan_model = _plan_module if isinstance(construct_model(config), ModuleModel) else _plan_pipeline
    with suppress_model_errors(), suppress_output():
        if (plan := plan_model(config)) is not None:
            return plan
    with report_model_errors("the split"):
        config = resolve_stage_layers(config)
    stages = list(range(config.stage_count))
    return BlockPlan(config, partial(construct_model, config), stages, {config.stage_count: stages[1:]})


def _describe_structure(root: nn.Module) -> list[object]:
    return [
        (type(module), [(item.shape, item.dtype, item.requires_grad) for item in module.parameters(False)])
        for module in root.modules()
    ]


def _plan_pipeline(config: JobConfig) -> BlockPlan | None:
    """Use the finest split that `build_stage` accepts, and that has the parameters of the job's own."""

    def build_stages(count: int) -> list[nn.Module]:
        with torch.device("meta"):
            return [model.build_stage(stage, count) for stage in range(count)]

    def list_offsets(stages: list[nn.Module]) -> list[int]:
        return list(itertools.accumulate(sum(map(torch.numel, stage.parameters())) for stage in stages))

    model = construct_model(config)
    finest = build_stages(config.stage_count)
    offsets = {config.stage_count: (own_offsets := list_offsets(finest))}
    for counts in (range(config.stage_count - 1, 0, -1), range(config.stage_count + 1, MAX_STAGE_COUNT + 1)):
        with suppress_model_errors():
            for count in counts:
                if (ends := list_offsets(stages := build_stages(count)))[-1] != own_offsets[-1]:
                    break
                offsets[count], finest = ends, max(finest, stages, key=len)
    structures, indices = list(map(_describe_structure, finest)), list(range(len(finest)))
    for index in range(2, len(finest) - 1):
        if structures[index] == structures[index - 1]:
            indices[index] = indices[index - 1]
    splits = {len(finest): list(range(1, len(finest)))}
    for count, ends in offsets.items():
        starts = [1 + bisect.bisect_left(offsets[len(finest)], end) for end in ends[:-1]]
        if len({0, *starts, len(finest)}) == count + 1:
            splits.setdefault(count, starts)
    config, is_aligned = replace(config, stage_count=len(finest)), config.stage_count in splits
    return BlockPlan(config, partial(construct_model, config), indices, splits) if is_aligned else None


def _iterate_block_lists(module: nn.Module, prefix: str = "") -> Iterator[tuple[str, nn.ModuleList]]:
    for name, child in module.named_children():
        if isinstance(child, nn.ModuleList):
            yield prefix + name, child
        else:
            yield from _iterate_block_lists(child, f"{prefix}{name}.")


def _create_reduced_model(config: JobConfig, names: dict[str, list[str]]) -> PipelineModel:
    """Its builds set `names`: for the path of each remaining block, the paths of those that it stands for."""
    model = construct_model(config)
    assert isinstance(model, ModuleModel)
    build_whole_module = model.build_module
    batch = {name: array[:_TRACED_ROW_COUNT] for name, array in model.create_example_batch().items()}

    def build_module() -> nn.Module:
        root = build_whole_module()
        for path, blocks in _iterate_block_lists(root):
            runs = itertools.groupby(enumerate(list(blocks)), lambda item: _describe_structure(item[1]))
            del blocks[:]
            for run in (list(items) for _, items in runs):
                names[f"{path}.{len(blocks)}"] = [f"{path}.{index}" for index, _ in run]
                blocks.append(run[0][1])
        return root

    model.build_module = build_module  # type: ignore[method-assign]
    model.create_example_batch = lambda: batch  # type: ignore[method-assign]
    return model


def _plan_module(job: JobConfig) -> BlockPlan | None:
    names: dict[str, list[str]] = {}
    config = replace(job, stage_layers=UNSET, split_points=UNSET)
    points = find_block_starts(_create_reduced_model(config, names), config, names)
    config = replace(config, stage_count=len(points) + 1, split_points=tuple(points))
    config = resolve_stage_layers(config, _create_reduced_model(config, names))
    # Blocks that start the module have no split point, so the first stage stands for them.
    first_names = next((names[path] for path in names if (path,) == (config.stage_layers or [()])[0]), [""])
    blocks = [(0, name) for name in first_names]
    blocks += [(stage, name) for stage, path in enumerate(points, 1) for name in names.get(path, [path])]
    stages, start_names = [stage for stage, _ in blocks], [name for _, name in blocks[1:]]
    has_all_blocks = {name for run in names.values() for name in run[1:]} <= set(start_names)
    splits = {}
    if job.split_points:
        with contextlib.suppress(ValueError):
            splits[job.stage_count] = [1 + start_names.index(name) for name in job.split_points]
    if not has_all_blocks or len(stages) < max(2, job.stage_count):
        return None
    return BlockPlan(config, partial(_create_reduced_model, config, names), stages, splits, start_names)
