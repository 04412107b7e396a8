"""P4: commits resume within 30 s if holders of two stages compute wrong results."""

import pytest

from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.simulation import create_simulation
from tests.simulation.test_worker_outages import LONG_COPIES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stages get their learners in series")
def test_wrong_results_in_two_stages() -> None:
    with create_simulation(settings=LONG_COPIES) as simulation:
        simulation.warm_up()
        for stage in (0, 1):
            simulation.cluster.get_holders(stage)[0].has_faulty_processor = True
        assert_commits_resume(simulation)
