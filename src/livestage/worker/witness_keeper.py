"""Keeps the highest witness that a coordinator has sent on the worker's disk, in every role."""

from dataclasses import dataclass

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.witness import Witness
from livestage.storage.witness_file import write_witness
from livestage.worker.actions import DiskTask, Outbox


@dataclass(eq=False)
class WriteWitness(DiskTask):
    lane = Lane.DISK
    is_cancellable = False
    witness: Witness
    coordinator: str

    def run(self, file_system: FileSystem) -> None:
        write_witness(file_system, self.witness)


class WitnessKeeper:
    def __init__(self, outbox: Outbox) -> None:
        self.durable_witness = Witness()
        self._outbox = outbox
        self._newest_write: WriteWitness | None = None
        """The write that runs, or a higher one that waits for it."""

    def set_durable_witness(self, witness: Witness) -> None:
        self.durable_witness = witness

    def store_witness(self, witness: Witness, coordinator: str) -> None:
        running = self._newest_write
        if witness > (self.durable_witness if running is None else running.witness):
            self._newest_write = WriteWitness(witness, coordinator)
            if running is None:
                self._outbox.start_task(self._newest_write)

    def finish_write(self, task: WriteWitness, error: Exception | None) -> None:
        """The coordinator repeats a witness whose write failed."""
        if error is None:
            self.durable_witness = task.witness
        if self._newest_write is task:
            self._newest_write = None
        elif self._newest_write is not None:
            self._outbox.start_task(self._newest_write)
