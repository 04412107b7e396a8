"""Queries a simulated follower that missed a revocation."""

import contextlib

from livestage.coordinator.api.server import _RequestGuard
from livestage.coordinator.errors import UnavailableError
from tests.coordinator.calls import call_method, get_followers
from tests.simulation.network import LinkFault
from tests.simulation.simulation import create_simulation


def cut_off_node(simulation, node, peers):
    groups = frozenset([node.name]), frozenset(peer.name for peer in peers)
    for senders, receivers in (groups, groups[::-1]):
        simulation.cluster.network.add_fault(LinkFault(senders, receivers, loss_probability=1.0))
    simulation.cluster.store.unreachable_from.append(node.name)


def check_follower_after_revocation(holder_count, delay_s):
    """Cut off a follower with `holder_count` holders per stage. Query it `delay_s` after a revocation."""
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        follower = get_followers(simulation)[0]
        guard = _RequestGuard(follower.process.machine, None, None)
        guard._check_revocations_known()
        stages = range(follower.process.machine.manifest.config.stage_count)
        isolated = [
            follower,
            *(node for stage in stages for node in cluster.get_holders(stage)[:holder_count]),
        ]
        peers = [node for node in cluster.coordinators + cluster.workers if node not in isolated]
        for node in isolated:
            cut_off_node(simulation, node, peers)
        simulation.scheduler.run_for(8)
        if error := call_method(simulation, "revoke_names", ["feed"]):
            raise error
        simulation.scheduler.run_for(delay_s)
        with contextlib.suppress(UnavailableError):
            guard._check_revocations_known()
            assert "feed" in follower.process.revoked
