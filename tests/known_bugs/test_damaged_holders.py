"""P4: commits resume while one holder of each stage has an intact state."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a holder that cannot replay starts no copy")
def test_holder_copies_the_state_if_no_peer_has_its_damaged_record() -> None:
    assert run_seed(5595175).violation is None
