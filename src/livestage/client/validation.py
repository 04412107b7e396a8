"""Validates one committed step on the fleet. See journal/validation.md.

An attempt opens a session on one holder of each stage, pins a step until each has copied its weights, and
relays the microbatches from stage to stage. The loss of any session ends the attempt.
"""

import asyncio
import contextlib
import itertools
import math
import random
import re
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine, Iterable, Mapping
from typing import Any, cast

import msgspec

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError
from livestage.client.peer import Peer
from livestage.protocol.api import PRODUCER_PATTERN
from livestage.protocol.batches import encode_batch, validate_batch, view_payload
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import Message
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.protocol.schedule import limit_microbatch_count
from livestage.protocol.status import ClusterStatus
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff
from livestage.protocol.validation import (
    LOSS_NAME,
    MetricSums,
    ValidationCall,
    ValidationOutcome,
    ValidationRequest,
    ValidationResponse,
    ValidationResult,
)
from livestage.transfer.export import Exporter, ExportSink, rank_export_sources
from livestage.transport.environment import AsyncioEnvironment

DEFAULT_TIMEOUT_S = 300.0
MAX_RETRY_COUNT = 6

Batches = Iterable[Buffer | Mapping[str, Any]]


class _AttemptError(LivestageError):
    """Another attempt can succeed."""


class _UnreachableError(_AttemptError):
    def __init__(self, causes: Mapping[str, str]) -> None:
        super().__init__(
            "; ".join(f"the connection to {name} failed: {text}" for name, text in causes.items())
        )
        self.holders = list(causes)


class _BusyError(_AttemptError):
    pass


_ERROR_TYPES = {
    ValidationOutcome.BUSY: _BusyError,
    ValidationOutcome.INTERRUPTED: _AttemptError,
    ValidationOutcome.MODEL_ERROR: InvalidInputError,
}


def validate_model(
    client: ApiClient,
    batches: Batches | Callable[[JobManifest], Batches],
    name: str,
    *,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    on_retry: Callable[[str], None] = lambda cause: None,
) -> ValidationResult:
    """Evaluate `batches` at one committed step, which is at least the current head, and store the result.

    If `batches` is a function, each attempt calls it with the manifest of the revision that it evaluates.
    `timeout_s` limits each call on a holder, and the wait for other clients' validations.
    """
    if not re.fullmatch(PRODUCER_PATTERN, name):
        raise InvalidInputError(f"name = {name!r}: expected a match of {PRODUCER_PATTERN}")
    payloads = [] if callable(batches) else _encode_batches(batches)
    retry_count, busy_deadline = 0, time.monotonic() + timeout_s
    failure_counts = Counter[str]()
    while True:
        manifest = client.get_current_manifest()
        if callable(batches):
            payloads = _encode_batches(batches(manifest))
        try:
            result = _run_attempt(client, manifest, payloads, name, timeout_s, failure_counts)
            return client.store_validation(result)
        except _AttemptError as error:
            if isinstance(error, _UnreachableError):
                failure_counts.update(error.holders)
            is_busy = isinstance(error, _BusyError)
            if time.monotonic() >= busy_deadline if is_busy else retry_count == MAX_RETRY_COUNT:
                raise UnavailableError(f"validation failed: {error}") from None
            time.sleep(compute_backoff(TIMEOUTS.retry_s, retry_count) * random.uniform(1, 2))
            if not is_busy:
                retry_count += 1
                on_retry(str(error))


def _encode_batches(batches: Batches) -> list[bytes]:
    if isinstance(batches, Mapping | Buffer):
        raise InvalidInputError("batches is one batch; expected a list of batches")
    payloads = [_encode_payload(batch) for batch in batches]
    if not payloads:
        raise InvalidInputError("batches is empty; expected at least one batch")
    return payloads


def _encode_payload(batch: Buffer | Mapping[str, Any]) -> bytes:
    if isinstance(batch, Mapping):
        return encode_batch(batch)
    return batch if isinstance(batch, bytes) else view_payload(batch).tobytes()


def plan_batch(manifest: JobManifest, index: int, batch: bytes) -> StepSpec:
    """The seeds derive from `index`, so a model that draws random numbers gets the same at every step."""
    row_count = validate_batch(batch, manifest.batch_schema)
    count = manifest.validation_microbatch_count or manifest.microbatch_count or 1
    plan = StepPlan(
        limit_microbatch_count(count, row_count, manifest.min_microbatch_rows), LossMode.WHOLE_BATCH
    )
    return StepSpec(index, b"", row_count, plan)


def _run_attempt(
    client: ApiClient,
    manifest: JobManifest,
    batches: list[bytes],
    name: str,
    timeout_s: float,
    failure_counts: Counter[str],
) -> ValidationResult:
    """`failure_counts` has the number of attempts that could not reach each holder."""
    specs = [plan_batch(manifest, index, batch) for index, batch in enumerate(batches)]
    status = client.get_status()
    if lost_stages := [stage.stage for stage in status.stages if not stage.holders]:
        raise _AttemptError(f"stages {lost_stages} have no live holder. Status: {status.summary}")
    with Peer(client.config.tls, manifest.job_id) as peer:
        peer.update_addresses(status)
        holders = [
            min(reversed(names), key=failure_counts.__getitem__) for names in rank_export_sources(status)
        ]
        attempt = _Attempt(client, peer.environment, status, holders, timeout_s)
        try:
            peer.run_coroutine(
                attempt.run_batches(manifest.revision or 0, list(zip(specs, batches, strict=True)))
            )
        except ExceptionGroup as group:
            raise _find_first_error(group) from None
        finally:
            peer.run_coroutine(attempt.close_sessions())
    means = {key: _compute_mean(fractions) for key, fractions in attempt.fractions.items()}
    return ValidationResult(
        name=name,
        step=attempt.step,
        loss=means.pop(LOSS_NAME),
        metrics=means,
        row_count=sum(spec.row_count for spec in specs),
        unix_time=time.time(),
    )


def _find_first_error(error: Exception) -> Exception:
    return _find_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error


def _compute_mean(fractions: list[tuple[float, float]]) -> float | None:
    numerator, denominator = (float(sum(column)) for column in zip(*fractions, strict=True))
    return numerator / denominator if denominator and math.isfinite(numerator / denominator) else None


class _Attempt:
    """Its methods run on the event loop of `environment`."""

    def __init__(
        self,
        client: ApiClient,
        environment: AsyncioEnvironment,
        status: ClusterStatus,
        holders: list[str],
        timeout_s: float,
    ) -> None:
        self.step = status.head
        self.fractions: dict[str, list[tuple[float, float]]] = defaultdict(list)
        self._client = client
        self._environment = environment
        self._status = status
        self._timeout_s = timeout_s
        self._holders = holders
        self._request_ids = itertools.count(1)
        self._pending_calls: dict[str, tuple[int, asyncio.Future[ValidationResponse]]] = {}
        self._exporter: Exporter | None = None
        self._task: asyncio.Task[None] | None = None

    async def run_batches(self, revision_number: int, batches: list[tuple[StepSpec, bytes]]) -> None:
        self._task = asyncio.current_task()
        self._environment.set_message_handler(self._handle_message)
        queues: list[asyncio.Queue[Buffer]] = [asyncio.Queue(1) for _ in self._holders]
        async with asyncio.TaskGroup() as group:
            monitors = [group.create_task(self._poll_holders()), group.create_task(self._poll_status())]
            await self._run_on_stages(self._call_holder, ValidationCall.OPEN, revision_number=revision_number)
            await self._load_step()
            await self._run_on_stages(self._run_stage, batches, queues)
            for monitor in monitors:
                monitor.cancel()

    async def close_sessions(self) -> None:
        """A session that this does not reach expires."""
        if self._task is not None and self._task.cancel():  # The caller's thread was interrupted.
            await asyncio.wait([self._task])
        calls = [self._call_holder(stage, ValidationCall.CLOSE) for stage in range(len(self._holders))]
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*calls, return_exceptions=True), TIMEOUTS.silence_s)

    async def _run_on_stages(
        self, function: Callable[..., Coroutine[Any, Any, object]], *arguments: Any, **options: Any
    ) -> None:
        async with asyncio.TaskGroup() as group:
            for stage in range(len(self._holders)):
                group.create_task(function(stage, *arguments, **options))

    async def _load_step(self) -> None:
        """An exporter that gets no state digests only pins, and never uses its sink."""
        exporter = self._exporter = Exporter(
            self._environment, len(self._holders), cast(ExportSink, None), lambda: None, self._timeout_s
        )
        try:
            while exporter.unverified_step is None:
                if exporter.error is not None:
                    raise UnavailableError(f"validation failed: {exporter.error}")
                await self._refresh_status()
                exporter.update_cluster(self._status.head, [[name] for name in self._holders])
                await asyncio.sleep(TIMEOUTS.tick_s)
            self.step = exporter.step
            await self._run_on_stages(self._call_holder, ValidationCall.LOAD, version=self.step)
        finally:
            exporter.fail(LivestageError("the pins are no longer needed"))

    async def _run_stage(
        self, stage: int, batches: list[tuple[StepSpec, bytes]], queues: list[asyncio.Queue[Buffer]]
    ) -> None:
        is_first, is_last = stage == 0, stage == len(queues) - 1
        for spec, batch in batches:
            await self._call_holder(
                stage, ValidationCall.BEGIN_BATCH, batch if is_first or is_last else b"", spec=spec
            )
            for index in range(spec.microbatch_count):
                activation = b"" if is_first else await queues[stage].get()
                output = await self._call_holder(stage, ValidationCall.FORWARD, activation, microbatch=index)
                if not is_last:
                    await queues[stage + 1].put(output)
                    continue
                for name, fraction in msgspec.msgpack.decode(output, type=MetricSums).items():
                    self.fractions[name].append(fraction)

    async def _call_holder(
        self, stage: int, call: ValidationCall, payload: Buffer = b"", **fields: Any
    ) -> Buffer:
        holder, request_id = self._holders[stage], next(self._request_ids)
        future: asyncio.Future[ValidationResponse] = asyncio.Future()
        self._pending_calls[holder] = request_id, future
        self._environment.send(
            holder, ValidationRequest(request_id, call, memoryview(payload), stage, **fields)
        )
        description = f"the {call.value} call of stage {stage} on {holder}"
        try:
            async with asyncio.timeout(self._timeout_s):
                response = await future
        except TimeoutError:
            raise UnavailableError(f"{description} did not return within {self._timeout_s:g} s") from None
        if response.outcome is not ValidationOutcome.SUCCESS:
            raise _ERROR_TYPES[response.outcome](f"{description} failed: {response.error}")
        return response.payload

    def _handle_message(self, sender: str, message: Message) -> None:
        if isinstance(message, ValidationResponse) and sender in self._pending_calls:
            request_id, future = self._pending_calls[sender]
            if request_id == message.request_id and not future.done():
                future.set_result(message)
        elif self._exporter is not None:
            self._exporter.handle_message(sender, message)

    async def _poll_holders(self) -> None:
        """A poll follows its call on one connection, so its answer matters only if a message was lost."""
        while True:
            await asyncio.sleep(TIMEOUTS.silence_s)
            errors = {holder: self._environment.get_peer_error(holder) for holder in self._pending_calls}
            if causes := {holder: error for holder, error in errors.items() if error is not None}:
                raise _UnreachableError(causes)
            for holder, (request_id, _) in self._pending_calls.items():
                self._environment.send(
                    holder, ValidationRequest(request_id, ValidationCall.POLL, memoryview(b""))
                )

    async def _poll_status(self) -> None:
        while True:
            await asyncio.sleep(TIMEOUTS.demotion_s)
            await self._refresh_status()

    async def _refresh_status(self) -> None:
        """The passes continue while no coordinator leads."""
        with contextlib.suppress(UnavailableError):
            self._status = await asyncio.to_thread(self._client.get_status, TIMEOUTS.silence_s)
        for holder, stage in zip(self._holders, self._status.stages, strict=True):
            if holder not in stage.holders + stage.learners:
                raise _AttemptError(f"{holder} is no longer a live member of stage {stage.stage}")
