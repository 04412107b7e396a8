"""P4: the replacement of learners that start no copy ends with a second holder."""

import pytest

from tests.simulation.profiles import run_seed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two learners keep replacing each other")
def test_learners_of_one_host_do_not_replace_each_other() -> None:
    assert run_seed(5950063).violation is None
