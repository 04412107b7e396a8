"""The fixed seeds that CI runs. `python -m tests.simulation replay SEED` shows a failing one."""

import pytest

from tests.simulation.profiles import (
    AUTO_LAYOUT_OFFSETS,
    DELAY_SEED_OFFSET,
    FIRST_HALTED_RECLAIM_OFFSET,
    FIRST_REVISED_SEED,
    FIRST_ROLLBACK_SEED,
    FIRST_SHARDED_SEED,
    FIRST_SHARED_HOST_OFFSET,
    FIRST_SINGLE_COMPUTATION_SEED,
    run_seed,
)

SEED_COUNTS = {0: 400, FIRST_SHARDED_SEED: 200, FIRST_SINGLE_COMPUTATION_SEED: 40}
SEED_COUNTS |= {FIRST_HALTED_RECLAIM_OFFSET: 10, FIRST_SHARED_HOST_OFFSET: 20}
SEED_COUNTS |= {
    first_seed + AUTO_LAYOUT_OFFSETS.start: 10
    for first_seed in (
        FIRST_SHARDED_SEED,
        FIRST_SINGLE_COMPUTATION_SEED,
        DELAY_SEED_OFFSET + FIRST_ROLLBACK_SEED,
    )
}
SEED_COUNTS |= {DELAY_SEED_OFFSET + seed: 10 for seed in (FIRST_SHARDED_SEED, FIRST_ROLLBACK_SEED)}
SEEDS_PER_TEST = 10
SEEDS = [first_seed + offset for first_seed, count in SEED_COUNTS.items() for offset in range(count)]


@pytest.mark.parametrize("first_seed", SEEDS[::SEEDS_PER_TEST])
def test_small_fleets_keep_every_promise(first_seed: int) -> None:
    results = [run_seed(seed) for seed in range(first_seed, first_seed + SEEDS_PER_TEST)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert all(result.commit_count >= 3 for result in results)


@pytest.mark.parametrize("offset", [0, 10, 20])
@pytest.mark.parametrize(
    ("first_seed", "event"), [(FIRST_REVISED_SEED, "update"), (FIRST_ROLLBACK_SEED, "rollback")]
)
def test_updates_and_rollbacks_keep_every_promise(first_seed: int, event: str, offset: int) -> None:
    """Any protocol change alters which seeds have `event`, so further ones run until one has."""
    has_event = False
    for index in range(2 * SEEDS_PER_TEST):
        if has_event and index >= SEEDS_PER_TEST:
            break
        result = run_seed(first_seed + offset + index)
        assert result.violation is None, result.seed
        has_event |= f"simulator.{event}" in result.coverage
    assert has_event


@pytest.mark.parametrize("profile", ["chaos", "planned"])
def test_fleet_of_240_servers_keeps_every_promise(profile: str) -> None:
    assert run_seed(0, 240, profile).violation is None


@pytest.mark.parametrize(
    ("profile", "seed"),
    [
        ("stage_loss", FIRST_REVISED_SEED + 27),
        ("stage_loss", FIRST_ROLLBACK_SEED + 11),
        ("failed_migration", FIRST_REVISED_SEED + 11),
    ],
)
def test_updates_during_a_stage_loss_or_a_failed_migration(profile: str, seed: int) -> None:
    result = run_seed(seed, profile=profile)
    assert result.violation is None and "simulator.update" in result.coverage
