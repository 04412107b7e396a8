"""The client side of `livestage recover`: it offers the reference's state to a stage's learners."""

from livestage.protocol.quorum import QUORUM_SIZE
from livestage.transfer.offers import OFFER_INTERVAL_S, OfferServer
from tests.simulation.simulation import Simulation


class RecoverySource:
    def __init__(self, simulation: Simulation, stage: int) -> None:
        self._simulation = simulation
        self._stage = stage
        self._version = simulation.history.head
        self._process = simulation.cluster.add_node("operator/recovery").create_process()
        image = simulation.cluster.reference.executors[stage].capture()
        self._server = self._process.machine = OfferServer(self._process, self._version, {stage: image})

    def send_offers(self) -> None:
        simulation = self._simulation
        if simulation.history.head > self._version:
            self._process.node.kill()
            return
        if status := simulation.cluster.get_status():
            stage = status.stages[self._stage]
            for name in stage.learners:
                self._process.set_address(name, f"{name}:1")
            if len(stage.holders) < QUORUM_SIZE:
                self._server.send_offers(status, [self._stage])
            if status.halt is not None and not stage.holders:
                simulation.api.call(
                    lambda machine, respond: machine.recover_stages([self._stage], respond),
                    lambda result: None,
                )
        self._process.call_later(OFFER_INTERVAL_S, self.send_offers)


def offer_recovered_state(simulation: Simulation, stage: int) -> None:
    simulation.scheduler.log_event("operator", "simulator.recover", stage=stage)
    RecoverySource(simulation, stage).send_offers()
