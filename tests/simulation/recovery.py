"""The client side of `livestage recover`: it offers the reference's state to a stage's learners."""

from livestage.protocol.messages import Message, ReadRequest
from livestage.transfer.pins import PinServer
from tests.simulation.simulation import Simulation

OFFER_INTERVAL_S = 0.5


class RecoverySource:
    def __init__(self, simulation: Simulation, stage: int) -> None:
        self._simulation = simulation
        self._stage = stage
        self._version = simulation.history.head
        self._process = simulation.cluster.add_node("recovery").create_process()
        self._process.machine = self
        self._pins = PinServer(self._process, stage, lambda version, index: None)
        self._pins.first_record_step = self._version + 1
        self._pins.set_current(self._version, simulation.cluster.reference.executors[stage].capture())

    def handle_message(self, sender: str, message: Message) -> None:
        if isinstance(message, ReadRequest):
            self._pins.handle_message(sender, message)

    def send_offers(self) -> None:
        simulation = self._simulation
        if simulation.history.head > self._version:
            self._process.node.kill()
            return
        if status := simulation.cluster.get_status():
            stage = status.stages[self._stage]
            for name in stage.learners[: max(0, 2 - len(stage.holders))]:
                self._process.set_address(name, f"{name}:1")
                self._pins.send_offer(name, self._version)
            if status.halt is not None and not stage.holders:
                simulation.api.call(
                    lambda machine, respond: machine.recover_stages([self._stage], respond),
                    lambda result: None,
                )
        self._process.call_later(OFFER_INTERVAL_S, self.send_offers)


def offer_recovered_state(simulation: Simulation, stage: int) -> None:
    simulation.scheduler.log_event("operator", "simulator.recover", stage=stage)
    RecoverySource(simulation, stage).send_offers()
