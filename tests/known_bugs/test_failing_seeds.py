"""Seeds that miss a time limit. A change of the protocol can change their runs without fixing the cause."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="holders fall behind on saturated links")
@pytest.mark.parametrize("seed", [1_003_758_000, 1_004_762_544])
def test_saturated_stage_regains_all_eight_holders(seed: int) -> None:
    assert run_seed(seed).violation is None
