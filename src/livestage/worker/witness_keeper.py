"""Keeps the highest witness that a coordinator has sent on the worker's disk, in every role."""

from dataclasses import dataclass

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.replication import DiscardWitness
from livestage.protocol.witness import NO_WITNESS, Position, Witness
from livestage.storage.witness_file import write_witness
from livestage.storage.worker_disk import move_stage_files
from livestage.worker.actions import DiskTask, Outbox


@dataclass(eq=False)
class WriteWitness(DiskTask):
    lane = Lane.DISK
    is_cancellable = False
    witness: Witness
    waiting_coordinator: str | None
    abandoned_directory: str | None = None

    def run(self, file_system: FileSystem) -> None:
        if self.abandoned_directory is not None:
            move_stage_files(file_system, self.abandoned_directory)
        write_witness(file_system, self.witness)


class WitnessKeeper:
    def __init__(self, outbox: Outbox) -> None:
        self.durable_witness = NO_WITNESS
        self.failed_position = Position()
        self._discard: WriteWitness | None = None
        self._outbox = outbox
        self._newest_write: WriteWitness | None = None
        """The write that runs, or a higher one that waits for it."""

    @property
    def is_discarding(self) -> bool:
        return self._discard is not None

    @property
    def pending_position(self) -> Position:
        return Position() if self._newest_write is None else self._newest_write.witness.position

    def request_discard(self, request: DiscardWitness, coordinator: str) -> bool:
        """Return whether the request applies. The caller then ends its session."""
        if request.witness != self.durable_witness or self._newest_write or self._discard:
            return False
        position = request.witness.position
        directory = f"abandoned-{position.term}-{position.incarnation:x}"
        self._discard = WriteWitness(
            NO_WITNESS, coordinator, directory if request.is_state_abandoned else None
        )
        return True

    def continue_discard(self) -> None:
        """Start the write once the ended session's last checkpoint is no longer being written."""
        if self._discard and not self._newest_write and not self._outbox.get_running_task(Lane.BULK_DISK):
            self._newest_write = self._discard
            self._outbox.start_task(self._discard)

    def set_durable_witness(self, witness: Witness) -> None:
        self.durable_witness = witness

    def store_witness(self, witness: Witness, waiting_coordinator: str | None) -> None:
        running = self._newest_write
        if not self._discard and witness > (self.durable_witness if running is None else running.witness):
            self._newest_write = WriteWitness(witness, waiting_coordinator)
            if running is None:
                self._outbox.start_task(self._newest_write)

    def finish_write(self, task: WriteWitness, error: Exception | None) -> None:
        """The coordinator repeats a witness whose write failed."""
        self.failed_position = Position() if error is None else task.witness.position
        if error is None:
            self.durable_witness = task.witness
        if self._discard is task:
            self._discard = None
        if self._newest_write is task:
            self._newest_write = None
        elif self._newest_write is not None:
            self._outbox.start_task(self._newest_write)
