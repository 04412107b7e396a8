"""Measures how long the tensors of each source take to arrive, for the status."""

from livestage.protocol.messages import StreamPayload
from livestage.protocol.records import REDUCTION_SIZE


class TransferMeter:
    def __init__(self) -> None:
        self.transfer_s: dict[str, float] = {}
        """`Heartbeat.transfer_s`."""
        self._step = 0
        self._samples: dict[str, list[float]] = {}

    def record_payload(self, sender: str, message: StreamPayload, now: float) -> None:
        if len(message.payload) == REDUCTION_SIZE:
            return
        if message.step > self._step:
            self.transfer_s = {name: sum(samples) / len(samples) for name, samples in self._samples.items()}
            self._step, self._samples = message.step, {}
        self._samples.setdefault(sender, []).append(now - message.send_time)
