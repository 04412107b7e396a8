"""P4 at the reference job's size and load, when a crash leaves a stage one slow holder that lags."""

import pytest

from livestage.worker import copy_relay
from livestage.worker.state_copy import StateCopy
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation
from tests.simulation.simulation import RESUME_LIMIT_S
from tests.simulation.survivor import measure_survivor_stall

FLEET = ReferenceFleet(stage_count=2, token_count=8192, microbatch_count=32)


def measure_stall(slowdown: float, lag: int, update_delay: int = 1) -> float:
    with create_reference_simulation(0, FLEET, update_delay=update_delay) as simulation:
        return measure_survivor_stall(simulation, slowdown, lag)


@pytest.mark.parametrize(("slowdown", "lag"), [(2.0, 1), (1.5, 2), (8.0, 0)])
def test_commits_resume_in_time(slowdown: float, lag: int) -> None:
    assert measure_stall(slowdown, lag) < RESUME_LIMIT_S


def test_survivor_at_half_speed_that_lacks_two_steps_resumes_in_time() -> None:
    assert measure_stall(2.0, 2) < RESUME_LIMIT_S


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="most of three steps remain after the copy")
def test_survivor_at_a_third_of_the_speed_that_lacks_two_steps_resumes_in_time() -> None:
    assert measure_stall(3.0, 2, update_delay=0) < RESUME_LIMIT_S


def test_commits_resume_too_late_if_only_one_learner_copies() -> None:
    with mutate(Substitution(copy_relay.list_relays, "view.copy_relays", "()")):
        assert measure_stall(8.0, 0) > RESUME_LIMIT_S


def test_commits_resume_later_if_the_copy_waits_for_the_head() -> None:
    usual_s = measure_stall(2.0, 2)
    with mutate(Substitution(StateCopy._request_pins, "if view.is_urgent else", "if False else")):
        assert measure_stall(2.0, 2) > usual_s + 2
