"""The leader refuses a revision whose optimizer cannot run with the learning-rate scale of a future step."""

import pytest
from msgspec.structs import replace

from livestage.coordinator.errors import ConflictError
from livestage.protocol.api import RevisionProgress, RevisionRequest
from livestage.protocol.records import ControlKind
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.simulation import create_simulation


def scale_learning_rate(simulation, scale):
    results, machine = [], simulation.cluster.get_leader().process.machine
    machine.apply_control(ControlKind.SCALE_LEARNING_RATE, scale, results.append)
    wait_for_setup(simulation, lambda: results, "the scale")


def propose_custom_update(simulation):
    """Return the refusal, or the progress that has the revision's step."""
    manifest, results = replace(simulation.cluster.manifest, has_custom_update=True, revision=1), []
    request = RevisionRequest(manifest, 1, should_apply=True)

    def has_ended():
        simulation.cluster.get_leader().process.machine.propose_revision(request, results.append)
        return bool(results) and (not isinstance(results[-1], RevisionProgress) or results[-1].step)

    wait_for_setup(simulation, has_ended, "the update")
    return results[-1]


@pytest.mark.parametrize("wait_s", [0, 10], ids=["pending", "in_effect"])
def test_custom_update_is_refused_until_the_scale_is_1(wait_s):
    with create_simulation() as simulation:
        simulation.warm_up()
        scale_learning_rate(simulation, 0.5)
        simulation.scheduler.run_for(wait_s)
        refusal = propose_custom_update(simulation)
        assert isinstance(refusal, ConflictError) and "scale is 0.5" in str(refusal)
        scale_learning_rate(simulation, 1.0)
        simulation.scheduler.run_for(10)
        assert propose_custom_update(simulation).step
