"""After a crash of many holders, the leading pipeline replicas keep their own sources and links."""

from dataclasses import replace

from livestage.protocol.messages import Direction, StreamPayload, View
from tests.simulation.executor import ModelShape
from tests.simulation.settings import SLOW_COPIES
from tests.simulation.simulation import create_simulation

SETTINGS = replace(SLOW_COPIES, shape=ModelShape(2, 3, False, 64, 0.05, 0), step_period_s=0.25)


def record_transfers(crashed: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """Crash holders, given as (stage, replica index), and observe steps until just before their demotion.

    Return the replica indexes of the sender and the receiver of each first activation of the last step.
    """
    with create_simulation(settings=replace(SETTINGS, microbatch_count=1)) as simulation:
        cluster, views, transfers = simulation.cluster, {}, []
        cluster.network.observers[View] = lambda sender, peer, view: views.update({view.stage: view})
        cluster.network.observers[StreamPayload] = lambda *transfer: transfers.append(transfer)
        simulation.warm_up()
        simulation.scheduler.run_for(3)
        names = [[peer.name for peer in views[stage].members] for stage in (0, 1)]
        for stage, index in crashed:
            cluster.kill_node(cluster.get_node(names[stage][index]))
        simulation.scheduler.run_for(2.5)
        expected_position = (Direction.FORWARD, simulation.history.head, 0)
        return [
            (names[0].index(sender.name), names[1].index(peer))
            for sender, peer, payload in transfers
            if (payload.direction, payload.step, payload.index) == expected_position
        ]


def test_replicas_shift_before_silent_holders_are_demoted() -> None:
    assert sorted(record_transfers([(0, 0), (1, 1)])) == [(1, 0), (2, 2), (3, 3), (4, 4)]


def test_shared_source_sends_to_the_leading_replica_first() -> None:
    transfers = record_transfers([(0, 0), (0, 1), (0, 2)])
    first_receivers = dict(reversed(transfers))
    assert first_receivers == {3: 0, 4: 1}
