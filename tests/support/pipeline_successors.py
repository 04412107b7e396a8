"""Continues the state of one local pipeline in another."""

from msgspec import UNSET
from msgspec.structs import replace

from tests.compute.composed import create_batch

BATCHES = [create_batch(seed) for seed in range(6)]


def load_version(pipeline, source):
    pipeline.step = source.step
    for executor, source_executor in zip(pipeline.executors, source.executors, strict=True):
        executor.load(source_executor.capture())
    return pipeline


def export_successor(pipeline, path, stage_count, split_points=UNSET):
    pipeline.export(path, full_state=True)
    job = replace(pipeline.job, stage_count=stage_count, split_points=split_points, stage_layers=UNSET)
    return replace(job, initial_snapshot=str(path))
