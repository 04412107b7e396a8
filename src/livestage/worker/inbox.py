"""The inputs of the steps that a worker has not finished, from streams, the leader or step records."""

from dataclasses import dataclass, field

from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.job import MAX_MICROBATCH_COUNT
from livestage.protocol.messages import VERIFIED_GENERATION, BatchResponse, ReadResponse, StreamPayload
from livestage.protocol.records import StageCommit, StepSpec
from livestage.protocol.streams import PayloadStream
from livestage.storage.step_records import StepRecord
from livestage.transfer.batch_fetcher import BatchFetcher
from livestage.worker.context import StageContext

_MAX_STREAM_STEPS = 2
_MAX_BATCH_STEPS = 8


@dataclass(eq=False)
class StepInputs:
    streams: tuple[PayloadStream, PayloadStream] = field(
        default_factory=lambda: (PayloadStream(), PayloadStream())
    )
    """Indexed by `Direction`."""
    record: StepRecord | None = None
    """Set if the inputs come from a step record that matches the commit record."""
    is_on_disk: bool = False


class Inbox:
    def __init__(self, context: StageContext) -> None:
        self.next_step = 0
        self._context = context
        self._inputs: dict[int, StepInputs] = {}
        self._batches: dict[int, tuple[bytes, memoryview]] = {}
        self._fetcher = BatchFetcher(context.environment, [peer.name for peer in context.config.coordinators])
        self._awaited_specs: tuple[StepSpec, ...] = ()

    def set_next_step(self, step: int) -> None:
        """Discard everything that is too old or too new for a worker whose next step is `step`."""
        if step < self.next_step:
            self._inputs.clear()
        self.next_step = step
        self._inputs = {key: value for key, value in self._inputs.items() if key >= step}
        # A rollback needs the previous batch again.
        self._batches = {key: value for key, value in self._batches.items() if key >= step - 1}

    def discard_unverified_inputs(self) -> None:
        self._inputs = {step: inputs for step, inputs in self._inputs.items() if inputs.record is not None}

    def get_inputs(self, step: int) -> StepInputs:
        if step not in self._inputs:
            self._inputs[step] = StepInputs()
        return self._inputs[step]

    def has_record(self, step: int) -> bool:
        return step in self._inputs and self._inputs[step].record is not None

    def add_record(self, record: StepRecord, commit: StageCommit, is_on_disk: bool) -> bool:
        """Use `record` as its step's inputs if it matches `commit`, and return whether it does."""
        spec = commit.spec
        if record.stage != self._context.stage or not record.matches_commit(commit):
            return False
        if self._needs_batch(spec) and compute_secure_digest(record.batch) != spec.batch_digest:
            return False
        if spec.step >= self.next_step:
            self._inputs[spec.step] = StepInputs((record.forward, record.backward), record, is_on_disk)
        return True

    def handle_payload(self, message: StreamPayload) -> None:
        is_current = message.generation in (self._context.view.generation, VERIFIED_GENERATION)
        is_in_range = 0 <= message.step - self.next_step < _MAX_STREAM_STEPS
        if (
            is_current
            and is_in_range
            and message.index <= MAX_MICROBATCH_COUNT
            and not self.has_record(message.step)
        ):
            self.get_inputs(message.step).streams[message.direction].insert(message.index, message.payload)

    def handle_batch(self, message: BatchResponse) -> None:
        if 0 <= message.step - self.next_step < _MAX_BATCH_STEPS:
            self._batches[message.step] = (compute_secure_digest(message.payload), message.payload)

    def get_batch(self, spec: StepSpec) -> Buffer | None:
        """Return this stage's batch for `spec`. If it is missing, request it and return `None`."""
        if not self._needs_batch(spec):
            return b""
        if (record := self.get_inputs(spec.step).record) is not None:
            return record.batch
        digest, payload = self._batches.get(spec.step, (b"", None))
        self._awaited_specs = (spec,)
        self.fetch_missing_batches()
        return payload if digest == spec.batch_digest else None

    def handle_response(self, sender: str, response: ReadResponse) -> None:
        for (step, batch_digest), payload in self._fetcher.handle_response(sender, response).items():
            self._batches[step] = (batch_digest, payload)

    def fetch_missing_batches(self) -> None:
        self._fetcher.set_missing_batches(
            [
                (spec.step, spec.batch_digest)
                for spec in (*self._awaited_specs, *self._context.view.pending)
                if 0 <= spec.step - self.next_step < _MAX_STREAM_STEPS
                and self._needs_batch(spec)
                and not self.has_record(spec.step)
                and self._batches.get(spec.step, (b"",))[0] != spec.batch_digest
            ]
        )

    def _needs_batch(self, spec: StepSpec) -> bool:
        return (self._context.is_first_stage or self._context.is_last_stage) and not spec.is_skipped
