"""Jobs of two stages for `split_models`, and their batches. Only `BATCHES[1]` has a feature above 5."""

from msgspec.structs import replace

from livestage.compute.model import ModuleModel
from tests.compute import composed
from tests.compute import split_models as models
from tests.compute.composed import create_batch

BATCHES = [create_batch(seed, 12) for seed in range(6)]
BATCHES[1]["features"][:, 0, 0] = 6
UNEVEN_BATCHES = [create_batch(seed, row_count) for seed, row_count in enumerate([12, 7, 20])]


def create_job(model=models.Split, microbatch_count=1, shard_count=1, split_point="second", **options):
    job = replace(composed.create_job(model, 2, microbatch_count, **options), data_parallel_size=shard_count)
    return replace(job, split_points=(split_point,)) if issubclass(model, ModuleModel) else job
