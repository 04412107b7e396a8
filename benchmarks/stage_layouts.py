"""Models what shard sizes for each stage would gain over one layout. See journal/shard-layouts.md.

Each rule sizes the shards from a server's first two steps, and is scored on the mean of three. A shard's
streams go on from its faster holder, and its slower one must keep up.
"""

import heapq
import random
import statistics
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, NamedTuple

import typer

from tests.simulation import server_speeds

STAGE_COUNT, MICROBATCH_COUNT, BASE_SHARD_COUNT = 24, 128, 4
PASS_S, HOP_S = 0.0155, 0.005
"""Of 64 tokens on the median server. The weight gradients take as long as one pass."""

Schedule = list[int]
"""One stage's shard of each microbatch."""


class Pair(NamedTuple):
    """The slowdowns of a shard's two holders."""

    expected: float
    fastest: float
    slowest: float


def create_stages(servers: Sequence[Sequence[float]], is_mixed: bool) -> list[list[Pair]]:
    """With `is_mixed`, the servers are dealt to the stages by speed, back and forth."""
    times = [(statistics.fmean(steps[:2]), statistics.fmean(steps[:3])) for steps in servers]
    stages: list[list[tuple[float, float]]] = [[] for _ in range(STAGE_COUNT)]
    for index, server in enumerate(sorted(times) if is_mixed else times):
        turn, position = divmod(index, STAGE_COUNT)
        stages[-1 - position if turn % 2 else position].append(server)
    return [
        [
            Pair(second[0], *sorted((first[1], second[1])))
            for first, second in zip(sorted(stage)[::2], sorted(stage)[1::2], strict=False)
        ]
        for stage in stages
    ]


def interleave_microbatches(slowdowns: Sequence[float]) -> Schedule:
    """Give each microbatch to the shard that would end it first."""
    queue, schedule = sorted((slowdown, shard) for shard, slowdown in enumerate(slowdowns)), []
    for _ in range(MICROBATCH_COUNT):
        end, shard = queue[0]
        heapq.heapreplace(queue, (end + slowdowns[shard], shard))
        schedule.append(shard)
    return schedule


def list_slowest(stages: list[list[Pair]]) -> list[float]:
    return [max(pair.expected for pair in pairs) for pairs in zip(*stages, strict=True)]


RULES: dict[str, Callable[[list[list[Pair]]], list[Schedule]]] = {
    "equal shards": lambda stages: [interleave_microbatches([1.0] * len(stages[0]))] * STAGE_COUNT,
    "one layout": lambda stages: [interleave_microbatches(list_slowest(stages))] * STAGE_COUNT,
    "ranges for each stage": lambda stages: [
        sorted(interleave_microbatches([pair.expected for pair in stage])) for stage in stages
    ],
    "interleaved for each stage": lambda stages: [
        interleave_microbatches([pair.expected for pair in stage]) for stage in stages
    ],
}


def measure_schedules(stages: list[list[Pair]], schedules: list[Schedule]) -> tuple[float, float, float]:
    """Return the period with overlap, a step's latency, and the slowest holder's time."""
    arrivals_s, free_times_s = [0.0] * MICROBATCH_COUNT, [[0.0] * len(stage) for stage in stages]
    for index in (*range(STAGE_COUNT), *reversed(range(STAGE_COUNT))):
        free_s = free_times_s[index]
        for microbatch, shard in enumerate(schedules[index]):
            free_s[shard] = max(free_s[shard], arrivals_s[microbatch]) + PASS_S * stages[index][shard].fastest
            arrivals_s[microbatch] = free_s[shard] + HOP_S
    busy_s = latency_s = 0.0
    for stage, schedule, free_s in zip(stages, schedules, free_times_s, strict=True):
        for shard, pair in enumerate(stage):
            passes_s = PASS_S * schedule.count(shard)
            busy_s = max(busy_s, 3 * passes_s * pair.slowest)
            latency_s = max(latency_s, free_s[shard] + passes_s * pair.slowest)
    return max(busy_s, latency_s / 2), latency_s, busy_s


def main(
    speeds: Annotated[Path, typer.Argument(help="A CSV file, as for benchmarks.slow_servers.")],
    trials: int = 50,
) -> None:
    """Each figure is the median of the trials, with the shard count that is best for it."""
    servers = [steps for steps in server_speeds.read_slowdowns(speeds) if len(steps) >= 3]
    generator, shard_s = random.Random(0), 3 * PASS_S * MICROBATCH_COUNT / BASE_SHARD_COUNT
    print(f"{'':50} period s  latency s  slowest holder, in median shards")
    for holder_count, is_mixed in ((10, False), (10, True), (8, False), (8, True)):
        fleets = [
            create_stages(generator.choices(servers, k=STAGE_COUNT * holder_count), is_mixed)
            for _ in range(trials)
        ]
        for name, create_schedules in RULES.items():
            runs = []
            for fleet in fleets:
                choices = ([stage[:count] for stage in fleet] for count in range(2, holder_count // 2 + 1))
                results = [measure_schedules(stages, create_schedules(stages)) for stages in choices]
                runs.append(list(map(min, zip(*results, strict=True))))
            period_s, latency_s, busy_s = map(statistics.median, zip(*runs, strict=True))
            label = f"{holder_count} holders, {'mixed' if is_mixed else 'random'}, {name}"
            print(f"{label:50} {period_s:8.2f} {latency_s:10.2f} {busy_s / shard_s:8.2f}")


if __name__ == "__main__":
    typer.run(main)
