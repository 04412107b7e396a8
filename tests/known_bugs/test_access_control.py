"""Open bugs: a certificate keeps or gets access that it should not have."""

import pytest

from tests.coordinator.calls import call_method, get_followers
from tests.simulation.simulation import create_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a coordinator's key cannot be revoked")
def test_coordinator_key_can_be_revoked():
    with create_simulation() as simulation:
        simulation.warm_up()
        simulation.cluster.kill_node(follower := get_followers(simulation)[0])
        assert call_method(simulation, "revoke_names", [follower.name]) is None
