"""P4: a planned change stalls training for at most 5 s, and its copy ends."""

import pytest

from tests.known_bugs.stalls import assert_no_stall
from tests.simulation.executor import ModelShape
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="holders keep switching sources on saturated links"
)
def test_streams_that_saturate_the_links() -> None:
    """A stream takes 1.5 s, so a step needs about 4 s. There is no fault."""
    settings = Settings(
        shape=ModelShape(3, 3, False, 192_000, 0.3, 0),
        server_count=9,
        microbatch_count=8,
        step_period_s=2.0,
        max_pending_batches=4,
    )
    with create_simulation(settings=settings) as simulation:
        simulation.start()
        simulation.scheduler.run_for(30)
        simulation.service_times_s.clear()
        simulation.scheduler.run_for(90)
        assert_no_stall(simulation, normal_step_s=4.0)
