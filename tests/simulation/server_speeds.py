"""Uneven servers: each has a lasting slowdown, noise, and slow episodes of a second to minutes.

The constants are fitted to three steps of the reference job on 240 machines. See journal/slow-servers.md.
"""

import csv
import itertools
import math
import random
import statistics
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from tests.simulation.node import Node

Slowdowns = Iterator[tuple[float, float]]
"""Yields a server's slowdown, and for how many seconds it lasts."""

_LASTING_MEDIAN, _LASTING_SIGMA, _NOISE_SIGMA = 0.96, 0.22, 0.08
_LOADED_SERVER_SHARE, _EPISODE_TIME_SHARE = 0.06, 0.07
_LOAD_SLOWDOWNS = (1.2, 3.2)
_MAX_EPISODE_S = 180.0
_RECORDED_STEP_S = 2.8


def draw_slowdowns(generator: random.Random, has_episodes: bool = True) -> Slowdowns:
    """Episodes of 1 to 2 s take as much of the time as those of 90 to 180 s."""

    def draw_load() -> float:
        return math.exp(generator.uniform(*map(math.log, _LOAD_SLOWDOWNS)))

    lasting = _LASTING_MEDIAN * generator.lognormvariate(0, _LASTING_SIGMA)
    lasting *= draw_load() if generator.random() < _LOADED_SERVER_SHARE else 1.0
    mean_gap_s = math.log(_MAX_EPISODE_S) * (1 - _EPISODE_TIME_SHARE) / _EPISODE_TIME_SHARE

    def add_noise(slowdown: float, duration_s: float) -> Slowdowns:
        for start_s in range(math.ceil(duration_s)):
            yield slowdown * generator.lognormvariate(0, _NOISE_SIGMA), min(1.0, duration_s - start_s)

    def draw_episode(duration_s: float) -> Slowdowns:
        return add_noise(lasting * draw_load() if has_episodes else lasting, duration_s)

    if generator.random() < _EPISODE_TIME_SHARE:
        yield from draw_episode(_MAX_EPISODE_S ** generator.random() * generator.random())
    while True:
        yield from add_noise(lasting, generator.expovariate(1 / mean_gap_s))
        yield from draw_episode(1 / generator.uniform(1 / _MAX_EPISODE_S, 1))


def read_slowdowns(path: Path) -> list[list[float]]:
    """Return each server's times for a shard, in medians, from a CSV file with a row per server and step."""
    times_ms = defaultdict(list)
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            times_ms[row["server"]].append(
                sum(float(row[column]) for column in ("forward_ms", "backward_ms", "piece_ms"))
            )
    median_ms = statistics.median(itertools.chain(*times_ms.values()))
    return [[time_ms / median_ms for time_ms in values] for values in times_ms.values()]


def repeat_slowdowns(recorded: list[float]) -> Slowdowns:
    return zip(itertools.cycle(recorded), itertools.repeat(_RECORDED_STEP_S))


def apply_slowdowns(node: Node, slowdowns: Slowdowns) -> None:
    node.compute_slowdown, duration_s = next(slowdowns)
    node.scheduler.call_later(duration_s, apply_slowdowns, node, slowdowns)
