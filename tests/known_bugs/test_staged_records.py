"""A worker keeps no temporary file after a cancelled rollback."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a staged record outlasts its failed write")
def test_cancelled_rollback_leaves_no_record_after_a_failed_write() -> None:
    assert run_seed(4992521).violation is None
