"""Predicts a job's costs with other settings and batch sizes, and searches for the best ones for a fleet."""

import bisect
import functools
import math
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from livestage.cli.fleet_estimate import FleetEstimate, Link, Workload, estimate_fleet, estimate_step_s
from livestage.compute.check.profiles import SAMPLE_MICROBATCH_COUNT, JobScaling, StageCosts, StageScaling
from livestage.protocol.batches import MAX_BATCH_BYTES
from livestage.protocol.job import MAX_MICROBATCH_COUNT, MAX_SHARD_COUNT, JobConfig

MAX_UTILIZATION = 0.9
"""The step's share of the period. The remainder clears the backlog after a fault."""
MIN_GAIN = 1.05
"""The factor by which a shard, an approximation or twice the stages must raise the rows per second."""
MIN_RECOMMENDED_HOLDER_COUNT = 5
MAX_RECOMMENDED_STATE_BYTES = 1.6e9
"""A larger stage takes longer to copy than the guarantees assume."""
PROCESS_BYTES = 700_000_000
"""A worker, its template and an executor without a model."""
_APPROXIMATIONS: dict[str, tuple[Any, ...]] = {
    "matmul_precision": ("float32", "int8"),
    "gradient_bits": (32, 8, 4, 2),
    "boundary_bits": (32, 16, 8),
    "update_delay": (0, 1),
}
_RECOMMENDED_KEYS = (
    "stage_count",
    "data_parallel_size",
    "holders_per_stage",
    "microbatch_count",
    *_APPROXIMATIONS,
)


class Recommendation(Struct, frozen=True):
    settings: dict[str, Any]
    """Keys of the job file."""
    row_count: int
    estimate: FleetEstimate
    peak_memory_bytes: int


class Advice(Struct, frozen=True):
    """A recommendation is `None` if it was not requested, or if no batch fits the period and the memory."""

    largest_batch: Recommendation | None = None
    """With the job's own stages, shards and precisions."""
    exact: Recommendation | None = None
    quantized: Recommendation | None = None
    shard_refusal: str | None = None


class _Choice(NamedTuple):
    stage_count: int
    shard_count: int
    levels: tuple[int, ...]
    """Indices into the values of `_APPROXIMATIONS`."""


def create_advice(search: "SettingsSearch", server_range: tuple[int, int] | None) -> Advice:
    """`server_range` is the smallest and the usual number of workers."""
    own_workload = search.find_best_batch(search.scaling.config) if search.period_s else None
    if server_range is None:
        return Advice(search.describe_workload(own_workload))
    exact, quantized = (search.recommend_settings(*server_range, is_allowed) for is_allowed in (False, True))
    return Advice(search.describe_workload(own_workload), exact, quantized, search.scaling.shard_refusal)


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

    def __init__(
        self, scaling: JobScaling, link: Link, period_s: float, memory_bytes: float = math.inf
    ) -> None:
        self.scaling = scaling
        self.period_s = period_s
        self._link = link
        self._memory_bytes = memory_bytes

    def predict_workload(
        self, config: JobConfig, microbatch_rows: int, shard_microbatch_count: int
    ) -> Workload:
        config = replace(config, microbatch_count=shard_microbatch_count * config.max_shard_count)
        row_count, scaling = microbatch_rows * config.microbatch_count, self.scaling
        stages: list[StageCosts] = []
        previous = None
        for stage in scaling.splits[config.stage_count].stages:
            stages.append(
                stages[-1] if stage == previous else self._predict_costs(config, stage, microbatch_rows)
            )
            previous = stage
        return Workload(config, row_count, scaling.batch_bytes * row_count // scaling.row_count, stages)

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
            state_bytes=stage.state_bytes
            + config.update_delay * stage.get_section_bytes(config.matmul_precision),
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
        codec = self.scaling.codecs[config.gradient_bits]
        return replace(
            costs,
            update_s=stage.apply_s,
            pieces_s=weight_gradient_s + codec.encode_s * stage.parameter_count,
            sums_s=codec.add_s * stage.parameter_count,
            sum_bytes=round(codec.size * stage.parameter_count),
        )

    def predict_memory(self, workload: Workload) -> int:
        """Return the peak of the largest holder, which keeps three images of its state.

        With "auto", one shard can be nearly the whole batch. With `update_delay`, a holder that has lost its
        peers keeps all shards of two steps open.
        """
        config, sizes = workload.config, []
        is_whole_batch = config.update_delay or self._uses_auto_layout(config)
        open_rows = workload.row_count / (1 if is_whole_batch else config.max_shard_count)
        for stage, costs in zip(self.scaling.splits[config.stage_count].stages, workload.stages, strict=True):
            sample, weight_bytes = stage.samples[config.matmul_precision][-1], 4 * stage.parameter_count
            # At each boundary, tied weights and their gradients are tensors and payloads of both processes.
            step_bytes = weight_bytes + 6 * (sample.tied_weight_bytes + sample.tied_gradient_bytes)
            row_bytes = sample.memory_bytes + 2 * (sample.activation_bytes + sample.gradient_bytes)
            step_bytes += round(open_rows * row_bytes / sample.row_count) + 3 * costs.sum_bytes
            sizes.append(
                3 * costs.state_bytes + step_bytes + config.update_delay * (step_bytes + 2 * weight_bytes)
            )
        return PROCESS_BYTES + max(sizes)

    def _uses_auto_layout(self, config: JobConfig) -> bool:
        return config.is_sharded and not self.scaling.is_microbatch_count_fixed

    def _fits_limits(self, workload: Workload) -> bool:
        return (
            workload.batch_bytes <= MAX_BATCH_BYTES
            and estimate_step_s(workload, self._link) <= MAX_UTILIZATION * (self.period_s or math.inf)
            and (self._memory_bytes == math.inf or self.predict_memory(workload) <= self._memory_bytes)
        )

    def _compute_rows_per_s(self, workload: Workload) -> float:
        if self.period_s:
            return workload.row_count / self.period_s
        return self.scaling.row_count / estimate_step_s(workload, self._link)

    def _list_microbatch_counts(self, shard_count: int) -> list[int]:
        """Return the counts for one shard. The job's total stays if it affects the model's result."""
        if self.scaling.is_microbatch_count_fixed:
            count, remainder = divmod(self.scaling.config.microbatch_count, shard_count)
            return [] if remainder else [count]
        counts = {round(2 ** (exponent / 3)) for exponent in range(3 * MAX_MICROBATCH_COUNT.bit_length())}
        return sorted(count for count in counts if count * shard_count <= MAX_MICROBATCH_COUNT)

    def _size_batch(self, config: JobConfig, count: int, min_row_count: int) -> Workload | None:
        """Choose the rows of a batch that has `count` microbatches in each shard."""

        def is_too_large(rows: int) -> bool:
            return not self._fits_limits(self.predict_workload(config, rows, count))

        total_count, example_count = count * config.max_shard_count, self.scaling.row_count
        rows = -(-(min_row_count if self.period_s else example_count) // total_count)
        if is_too_large(rows) or (not self.period_s and total_count > example_count):
            return None
        if self.period_s:
            while not is_too_large(2 * rows):
                rows *= 2
            rows = bisect.bisect_left(range(2 * rows), True, rows + 1, key=is_too_large) - 1
        return self.predict_workload(config, rows, count)

    def find_best_batch(self, config: JobConfig) -> Workload | None:
        """Choose the rows and the microbatch count. Return `None` if no batch fits the limits."""
        if any(
            config.matmul_precision not in s.samples for s in self.scaling.splits[config.stage_count].stages
        ):
            return None
        workloads: list[Workload] = []
        for count in self._list_microbatch_counts(config.max_shard_count):
            if workload := self._size_batch(config, count, workloads[-1].row_count + 1 if workloads else 1):
                workloads.append(workload)
        return max(workloads, key=self._compute_rows_per_s, default=None)

    def _list_stage_counts(self, min_server_count: int) -> list[int]:
        """Beside the job's own, a count must leave the default redundancy, and stages that copy in time."""
        sizes = {
            count: max(stage.state_bytes for stage in split.stages)
            for count, split in self.scaling.splits.items()
            if count * MIN_RECOMMENDED_HOLDER_COUNT <= min_server_count
        }
        max_bytes = max(MAX_RECOMMENDED_STATE_BYTES, min(sizes.values(), default=0))
        return sorted({self.scaling.config.stage_count, *(n for n in sizes if sizes[n] <= max_bytes)})

    def recommend_settings(
        self, min_server_count: int, server_count: int, allows_approximations: bool
    ) -> Recommendation | None:
        """Climb from the best of a coarse grid, one setting at a time.

        With `min_server_count` servers, each holder still computes only one shard. What the job already
        has needs no gain, so no recommendation is slower than its own settings, if the fleet can run those.
        """
        job, stage_counts = self.scaling.config, self._list_stage_counts(min_server_count)
        own_levels = tuple(values.index(getattr(job, key)) for key, values in _APPROXIMATIONS.items())
        max_levels = tuple(allows_approximations * (len(values) - 1) for values in _APPROXIMATIONS.values())

        def get_max_shard_count(stage_count: int) -> int:
            count = min(MAX_SHARD_COUNT, min_server_count // stage_count // job.computations_per_shard)
            return 1 if self.scaling.shard_refusal else max(1, count)

        def create_choice(stage_count: int, shard_count: int, levels: Sequence[int]) -> _Choice:
            shard_count = min(shard_count, get_max_shard_count(stage_count))
            precision, gradient, boundary, delay = map(min, levels, max_levels)
            is_sharded = shard_count > 1
            delay *= is_sharded and self.scaling.allows_update_delay
            return _Choice(stage_count, shard_count, (precision, gradient * is_sharded, boundary, delay))

        @functools.cache
        def find_workload(choice: _Choice) -> Workload | None:
            # With one more holder for each shard, a crash costs only a change of the source.
            holder_count = max(
                MIN_RECOMMENDED_HOLDER_COUNT, (job.computations_per_shard + 1) * choice.shard_count
            )
            pairs = zip(_APPROXIMATIONS.items(), choice.levels, strict=True)
            config = replace(
                job,
                stage_count=choice.stage_count,
                data_parallel_size=choice.shard_count,
                holders_per_stage=min(holder_count, server_count // choice.stage_count),
                **{key: values[level] for (key, values), level in pairs},
            )
            return self.find_best_batch(config)

        def compute_score(choice: _Choice) -> float:
            cost = max(0, choice.shard_count - job.max_shard_count)
            cost += sum(max(0, level - own) for level, own in zip(choice.levels, own_levels, strict=True))
            factor = MIN_GAIN ** (cost + abs(math.log2(choice.stage_count / job.stage_count)))
            return self._compute_rows_per_s(workload) / factor if (workload := find_workload(choice)) else 0.0

        def iterate_neighbors(choice: _Choice) -> Iterator[_Choice]:
            yield choice
            stage_count, shard_count, levels = choice
            for other_count in stage_counts:
                if stage_count / 1.5 <= other_count <= 1.5 * stage_count + 1:
                    yield create_choice(other_count, shard_count, levels)
            for other_count in range(max(1, shard_count - 4), shard_count + 5):
                yield create_choice(stage_count, other_count, levels)
            for index, max_level in enumerate(max_levels):
                for level in range(max_level + 1):
                    yield create_choice(
                        stage_count, shard_count, (*levels[:index], level, *levels[index + 1 :])
                    )

        grid = [create_choice(job.stage_count, job.max_shard_count, own_levels)]
        grid += [
            create_choice(stage_count, shard_count, levels)
            for stage_count in {
                *stage_counts[:: -(-len(stage_counts) // 8)],
                stage_counts[-1],
                job.stage_count,
            }
            for shard_count in (1, 4, MAX_SHARD_COUNT)
            for levels in (max_levels, (*max_levels[:-1], 0), own_levels)
        ]
        best = max(grid, key=compute_score)
        while (neighbor := max(iterate_neighbors(best), key=compute_score)) != best:
            best = neighbor
        if (recommendation := self.describe_workload(workload := find_workload(best))) and workload:
            if self._uses_auto_layout(workload.config):
                recommendation.settings["data_parallel_size"] = "auto"
            if split_points := self.scaling.splits[best.stage_count].split_points:
                recommendation.settings["split_points"] = list(split_points)
        return recommendation

    def describe_workload(self, workload: Workload | None) -> Recommendation | None:
        if workload is None:
            return None
        settings = {key: getattr(workload.config, key) for key in _RECOMMENDED_KEYS}
        estimate = estimate_fleet(workload, self._link, self.period_s)
        return Recommendation(settings, workload.row_count, estimate, self.predict_memory(workload))
