"""Predicts a job's costs with other settings and batch sizes, and searches for the best ones for a fleet."""

import bisect
import itertools
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from livestage.cli.fleet_estimate import FleetEstimate, Link, Workload, estimate_fleet, estimate_step_s
from livestage.compute.check.profiles import (
    SAMPLE_MICROBATCH_COUNT,
    JobProfile,
    JobScaling,
    StageCosts,
    StageScaling,
)
from livestage.compute.check.scaling import find_shard_refusal, measure_scaling
from livestage.protocol.batches import MAX_BATCH_BYTES
from livestage.protocol.job import MAX_MICROBATCH_COUNT, MAX_SHARD_COUNT, JobConfig

MAX_UTILIZATION = 0.9
"""The step's share of the period. The remainder clears the backlog after a fault."""
MIN_GAIN = 1.05
"""The factor by which one more shard or approximation must raise the rows per second."""
MIN_RECOMMENDED_HOLDER_COUNT = 5
_APPROXIMATIONS: dict[str, tuple[Any, ...]] = {
    "matmul_precision": ("float32", "int8"),
    "gradient_bits": (32, 8, 4),
    "boundary_bits": (32, 16),
}
_RECOMMENDED_KEYS = ("data_parallel_size", "holders_per_stage", "microbatch_count", *_APPROXIMATIONS)


class Recommendation(Struct, frozen=True):
    settings: dict[str, Any]
    """Keys of the job file."""
    row_count: int
    estimate: FleetEstimate


class Advice(Struct, frozen=True):
    """A recommendation is `None` if it was not requested, or if no batch fits the period."""

    largest_batch: Recommendation | None = None
    """With the job's own shards and precisions."""
    exact: Recommendation | None = None
    quantized: Recommendation | None = None
    shard_refusal: str | None = None


def create_advice(
    profile: JobProfile,
    link: Link,
    period_s: float,
    server_range: tuple[int, int] | None,
    on_progress: Callable[[], None],
) -> Advice:
    """`server_range` is the smallest and the usual number of workers. One progress call per stage."""
    search = SettingsSearch(profile, measure_scaling(profile, on_progress), link, period_s)
    largest_batch = (
        search.describe_workload(search.find_best_batch(profile.manifest.config)) if period_s else None
    )
    if server_range is None:
        return Advice(largest_batch)
    refusal = find_shard_refusal(profile)
    exact, quantized = (
        search.recommend_settings(
            *server_range, allows_shards=refusal is None, allows_approximations=is_allowed
        )
        for is_allowed in (False, True)
    )
    return Advice(largest_batch, exact, quantized, refusal)


def _interpolate(points: Sequence[tuple[int, float]], row_count: float) -> float:
    """Return the cost of `row_count` rows. `points` has increasing row counts, each with its cost."""
    if len(points) == 1 or row_count <= points[0][0]:
        return points[0][1] * max(1, row_count / points[0][0])
    index = min(bisect.bisect_left(points, row_count, key=lambda point: point[0]), len(points) - 1)
    (lower_count, lower_cost), (upper_count, upper_cost) = points[index - 1 : index + 1]
    slope = max(0, upper_cost - lower_cost) / (upper_count - lower_count)
    return upper_cost + slope * (row_count - upper_count)


class SettingsSearch:
    """With a `period_s` of 0, the batch keeps the example's rows, and the search minimizes the step time."""

    def __init__(self, profile: JobProfile, scaling: JobScaling, link: Link, period_s: float) -> None:
        self._profile = profile
        self._scaling = scaling
        self._link = link
        self._period_s = period_s

    def predict_workload(
        self, config: JobConfig, microbatch_rows: int, shard_microbatch_count: int
    ) -> Workload:
        config = replace(config, microbatch_count=shard_microbatch_count * config.max_shard_count)
        row_count = microbatch_rows * config.microbatch_count
        stages = [self._predict_costs(config, stage, microbatch_rows) for stage in self._scaling.stages]
        return Workload(
            config, row_count, self._profile.batch_bytes * row_count // self._profile.row_count, stages
        )

    def _predict_costs(self, config: JobConfig, stage: StageScaling, microbatch_rows: int) -> StageCosts:
        count, samples = (
            config.microbatch_count // config.max_shard_count,
            stage.samples[config.matmul_precision],
        )
        shard_rows, largest = count * microbatch_rows, samples[-1]
        bits_factor = config.boundary_bits / 32
        size_factor = shard_rows / largest.row_count * bits_factor
        # Beyond the largest sample, a pass takes time in proportion to its rows.
        sampled_rows = min(microbatch_rows, largest.row_count)
        pass_factor = shard_rows / sampled_rows
        weight_gradient_s = _interpolate(
            [(item.row_count * SAMPLE_MICROBATCH_COUNT, item.weight_gradient_s) for item in samples],
            shard_rows,
        )
        costs = StageCosts(
            state_bytes=stage.state_bytes,
            activation_bytes=round(
                largest.activation_bytes * size_factor + largest.tied_weight_bytes * bits_factor
            ),
            gradient_bytes=round(
                largest.gradient_bytes * size_factor + largest.tied_gradient_bytes * bits_factor
            ),
            forward_s=pass_factor
            * _interpolate([(item.row_count, item.forward_s) for item in samples], sampled_rows),
            backward_s=pass_factor
            * _interpolate([(item.row_count, item.backward_s) for item in samples], sampled_rows),
            update_s=stage.apply_s + weight_gradient_s,
        )
        if not config.is_sharded:
            return costs
        codec = self._scaling.codecs[config.gradient_bits]
        return replace(
            costs,
            update_s=stage.apply_s,
            pieces_s=weight_gradient_s + codec.encode_s * stage.parameter_count,
            sums_s=codec.add_s * stage.parameter_count,
            sum_bytes=round(codec.size * stage.parameter_count),
        )

    def _fits_period(self, workload: Workload) -> bool:
        return (
            workload.batch_bytes <= MAX_BATCH_BYTES
            and estimate_step_s(workload, self._link) <= MAX_UTILIZATION * self._period_s
        )

    def _compute_rows_per_s(self, workload: Workload) -> float:
        if self._period_s:
            return workload.row_count / self._period_s
        return self._profile.row_count / estimate_step_s(workload, self._link)

    def _list_microbatch_counts(self, shard_count: int) -> list[int]:
        """Return the counts for one shard. The job's total stays if it affects the model's result."""
        profile = self._profile
        if self._scaling.is_microbatch_count_fixed:
            return [] if profile.microbatch_count % shard_count else [profile.microbatch_count // shard_count]
        counts = {round(2 ** (exponent / 3)) for exponent in range(3 * MAX_MICROBATCH_COUNT.bit_length())}
        return sorted(count for count in counts if count * shard_count <= MAX_MICROBATCH_COUNT)

    def _size_batch(self, config: JobConfig, count: int) -> Workload | None:
        """Choose the rows of a batch that has `count` microbatches in each shard."""
        total_count = count * config.max_shard_count
        if not self._period_s:
            rows = -(-self._profile.row_count // total_count) if total_count <= self._profile.row_count else 0
        else:
            limit = 1
            while self._fits_period(self.predict_workload(config, limit, count)):
                limit *= 2
            rows = bisect.bisect_left(
                range(1, limit),
                True,
                limit // 2,
                key=lambda rows: not self._fits_period(self.predict_workload(config, rows, count)),
            )
        return self.predict_workload(config, rows, count) if rows else None

    def find_best_batch(self, config: JobConfig) -> Workload | None:
        """Choose the rows and the microbatch count. Return `None` if no batch fits the period."""
        counts = self._list_microbatch_counts(config.max_shard_count)
        workloads = filter(None, (self._size_batch(config, count) for count in counts))
        return max(workloads, key=self._compute_rows_per_s, default=None)

    def recommend_settings(
        self, min_server_count: int, server_count: int, allows_shards: bool, allows_approximations: bool
    ) -> Recommendation | None:
        """With `min_server_count` servers, each holder still computes only one shard."""
        config = self._profile.manifest.config
        max_shard_count = min_server_count // config.stage_count // config.computations_per_shard
        scored = []
        for shard_count in range(
            1, 1 + (max(1, min(MAX_SHARD_COUNT, max_shard_count)) if allows_shards else 1)
        ):
            # With one more holder for each shard, a crash costs only a change of the source.
            holder_count = max(
                MIN_RECOMMENDED_HOLDER_COUNT, (config.computations_per_shard + 1) * shard_count
            )
            sharded = replace(
                config,
                data_parallel_size=shard_count,
                holders_per_stage=min(holder_count, server_count // config.stage_count),
            )
            for level, candidate in _iterate_approximations(sharded):
                if (allows_approximations or level == 0) and (workload := self.find_best_batch(candidate)):
                    scored.append(
                        (self._compute_rows_per_s(workload) / MIN_GAIN ** (shard_count + level), workload)
                    )
        return self.describe_workload(max(scored, key=lambda item: item[0])[1] if scored else None)

    def describe_workload(self, workload: Workload | None) -> Recommendation | None:
        if workload is None:
            return None
        settings = {key: getattr(workload.config, key) for key in _RECOMMENDED_KEYS}
        return Recommendation(
            settings, workload.row_count, estimate_fleet(workload, self._link, self._period_s)
        )


def _iterate_approximations(config: JobConfig) -> Iterator[tuple[int, JobConfig]]:
    """Yield each combination of precisions, with its distance from the exact one."""
    for choices in itertools.product(*map(enumerate, _APPROXIMATIONS.values())):
        levels, values = zip(*choices, strict=True)
        yield sum(levels), replace(config, **dict(zip(_APPROXIMATIONS, values, strict=True)))
