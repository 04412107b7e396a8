"""Seeds that have missed a time limit on saturated links. Other seeds can still miss it."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.parametrize("seed", [1_003_758_000, 1_004_762_544])
def test_saturated_stage_regains_all_eight_holders(seed: int) -> None:
    assert run_seed(seed).violation is None
