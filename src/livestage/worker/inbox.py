"""The inputs of the steps that a worker has not finished, from streams, the leader or step records."""

import math
from dataclasses import dataclass, field

from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.job import MAX_MICROBATCH_COUNT
from livestage.protocol.messages import VERIFIED_GENERATION, BatchRequest, BatchResponse, StreamPayload
from livestage.protocol.records import StageCommit, StepSpec
from livestage.protocol.streams import PayloadStream
from livestage.storage.step_records import StepRecord
from livestage.worker.context import StageContext
from livestage.worker.scope import ignore_result

_MAX_STREAM_STEPS = 2
_MAX_BATCH_STEPS = 8
_BATCH_PUSH_TIMEOUT_S = 0.1
_BATCH_RETRY_INTERVAL_S = 0.8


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
        self._batch_request = (0, math.inf)
        """The step whose batch is missing, and the time of the next request for it."""
        self._batch_request_count = 0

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
        if digest == spec.batch_digest:
            return payload
        context = self._context
        now_s = context.environment.get_time()
        if self._batch_request[0] != spec.step:
            delay_s = _BATCH_PUSH_TIMEOUT_S if spec.step > context.view.head else 0.0
            self._batch_request = (spec.step, now_s + delay_s * 0.9)
            self._batch_request_count = 0
            context.environment.call_later(delay_s, ignore_result)
        if now_s >= self._batch_request[1]:
            self._batch_request = (spec.step, now_s + _BATCH_RETRY_INTERVAL_S)
            sources = [context.leader]
            if spec.step <= context.view.head:  # The leader may still be copying its log.
                sources += [peer.name for peer in context.config.coordinators if peer.name != context.leader]
            source = sources[self._batch_request_count % len(sources)]
            self._batch_request_count += 1
            context.environment.send(source, BatchRequest(spec.step, spec.batch_digest))
        return None

    def _needs_batch(self, spec: StepSpec) -> bool:
        return (self._context.is_first_stage or self._context.is_last_stage) and not spec.is_skipped
