"""P4: commits resume within 30 s after two overlapping faults."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no commit for 30 s; the cause is unknown")
def test_full_disk_beside_another_fault() -> None:
    assert run_seed(1981054).violation is None
