"""Seeded synthetic traffic: uneven volumes, daily and weekly cycles, level shifts, bursts and outages."""

import numpy as np

from livestage.forecasting.series import FloatArray, Series

INTERVAL_S = 600
SLOTS_PER_DAY = 86_400 // INTERVAL_S
DAY_COUNT = 42
NOISE_MEMORY_SLOTS = 64


def generate_traffic(seed: int, series_count: int = 24) -> list[Series]:
    """Return `series_count` series whose mean volumes span several orders of magnitude."""
    return [
        _generate_series(f"cell{index}", np.random.default_rng([seed, index]), DAY_COUNT * SLOTS_PER_DAY)
        for index in range(series_count)
    ]


def _generate_series(name: str, generator: np.random.Generator, slot_count: int) -> Series:
    slots = np.arange(slot_count)
    days = slots / SLOTS_PER_DAY
    peak_time = generator.choice([0.55, 0.85]) + generator.normal(0, 0.03)  # Business or residential.
    angle = 2 * np.pi * (days - peak_time)
    cycle = generator.uniform(0.4, 1.0) * np.cos(angle) + generator.uniform(0, 0.3) * np.cos(2 * angle + 1)
    weekend = generator.uniform(-0.6, 0.2) * (days % 7 >= 5)
    level_shifts = np.cumsum((generator.random(slot_count) < 2e-4) * generator.normal(0, 0.4, slot_count))
    noise = _smooth_impulses(generator.normal(0, generator.uniform(0.01, 0.05), slot_count), decay=0.9)
    burst_starts = (generator.random(slot_count) < 2e-3) * generator.pareto(2.0, slot_count)
    volume = generator.lognormal(14, 2) * np.exp(cycle + weekend + level_shifts + noise)
    values = (
        volume * (1 + _smooth_impulses(burst_starts, decay=0.7)) * generator.lognormal(0, 0.04, slot_count)
    )

    is_observed = np.ones(slot_count, bool)
    for start in generator.integers(1, slot_count, generator.poisson(slot_count / 2000)):
        is_observed[start : start + generator.geometric(0.1)] = False
    return Series(name, slots[is_observed], values[is_observed], INTERVAL_S)


def _smooth_impulses(impulses: FloatArray, decay: float) -> FloatArray:
    response = decay ** np.arange(NOISE_MEMORY_SLOTS)
    return np.convolve(impulses, response)[: len(impulses)].astype(np.float64)
