"""Handlers for batches, commits, status and operator commands."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import replace

from livestage.coordinator.api.http import (
    ApiError,
    allows_peer_reads,
    await_callback,
    check_body_size,
    create_json_response,
    create_msgpack_response,
    parse_json_body,
    parse_query,
    read_body,
)
from livestage.coordinator.api.metrics import format_metrics
from livestage.coordinator.api.observers import ChangeNotifier, StatusSampler
from livestage.coordinator.api.probes import PROBE_INTERVAL_S, Probes
from livestage.coordinator.api.trimmed_batches import find_trimmed_step
from livestage.coordinator.consensus.peers import WORKER_TIMEOUT_S
from livestage.coordinator.context import TICK_INTERVAL_S
from livestage.coordinator.errors import (
    BackpressureError,
    NotLeaderError,
    SequenceConflictError,
    TrimmedBatchError,
    UnavailableError,
)
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.members import DrainKind
from livestage.coordinator.readiness import MAX_EVIDENCE_WAIT_S, PROBE_OVERDUE_S
from livestage.coordinator.stop_safety import StopApprovals, assess_stop
from livestage.coordinator.stores.etcd_gateway import validate_endpoints
from livestage.coordinator.stores.etcd_members import MAX_PROBE_DURATION_S
from livestage.coordinator.stores.event_history import ValidationHistory
from livestage.protocol import api
from livestage.protocol.batches import MAX_BATCH_BYTES, check_cursor, read_cursor, validate_batch
from livestage.protocol.commands import CommandOrder
from livestage.protocol.coordinator_set import CoordinatorChangeRequest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.health import Severity
from livestage.protocol.inheritance import Inheritance
from livestage.protocol.nodes import CoordinatorConfig
from livestage.protocol.origins import Origin
from livestage.protocol.records import CommitRecord, ControlKind, ControlRecord, Rollback
from livestage.protocol.status import DrainStatus
from livestage.protocol.summaries import summarize_commit
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.validation import ValidationResult
from livestage.transport.identity import CertificateRole

MAX_UPLOAD_BYTES = 4 * MAX_BATCH_BYTES
"""The total size of the batches that are being received or stored."""
MAX_INLINE_VALIDATION_BYTES = 1 << 20
FAILURE_DETECTION_S = 2 * TIMEOUTS.silence_s
"""After this long, the status shows a holder or a coordinator that has died."""
LINK_DETECTION_S = max(WORKER_TIMEOUT_S, PROBE_INTERVAL_S + MAX_PROBE_DURATION_S) + 3 * TICK_INTERVAL_S
"""After this long, it shows that a follower has lost its link to a worker or to etcd."""

_WaitSeconds = Annotated[float, Meta(ge=0, le=api.MAX_WAIT_S)]


class _LeaderQuery(Struct, forbid_unknown_fields=True):
    known_term: api.Count = 0
    wait_s: _WaitSeconds = 0.0


class _ProducerQuery(Struct, forbid_unknown_fields=True):
    producer: api.Producer


class _BatchQuery(_ProducerQuery):
    sequence: api.PositiveCount

    def get_origin(self) -> Origin | None:
        return None


class _ImportQuery(_BatchQuery):
    origin_producer: Annotated[str, Meta(pattern=rf"^({api.PRODUCER_PATTERN})?\Z")]
    origin_sequence: api.Count

    def get_origin(self) -> Origin:
        return Origin(self.origin_producer, self.origin_sequence)


class _CommitsQuery(Struct, forbid_unknown_fields=True):
    first_step: api.PositiveCount
    limit: api.PositiveCount = api.MAX_COMMITS_PER_RESPONSE
    wait_s: _WaitSeconds = 0.0


class _UncordonQuery(Struct, forbid_unknown_fields=True):
    keep_quarantines: bool = False


class _RecordQuery(Struct, forbid_unknown_fields=True):
    step: api.PositiveCount


class ClusterRoutes:
    def __init__(
        self,
        coordinator: Coordinator,
        config: CoordinatorConfig,
        notifier: ChangeNotifier,
        probes: Probes,
        validations: ValidationHistory,
    ) -> None:
        self._coordinator = coordinator
        self._config = config
        self._notifier = notifier
        self._probes = probes
        self._validations = validations
        self._sampler = StatusSampler(coordinator.get_status)
        self._stop_approvals = StopApprovals()
        self._upload_bytes = 0

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/leader", self._get_leader),
            web.post("/v1/leader/unreachable", self._report_unreachable_leader),
            web.get("/v1/manifest", self._get_manifest),
            web.get("/v1/revision", self._get_current_manifest),
            web.post("/v1/revision", self._propose_revision),
            web.post("/v1/rollback", self._request_rollback),
            web.get("/v1/status", self._get_status),
            web.get("/v1/producer", self._get_producer),
            web.get("/v1/commits", self._get_commits),
            web.get("/v1/record", self._get_record),
            web.get("/metrics", self._get_metrics),
            web.post("/v1/batches", partial(self._submit_batch, _BatchQuery)),
            web.post("/v1/batches/import", partial(self._submit_batch, _ImportQuery)),
            web.post("/v1/safe-to-stop", self._assess_stop),
            web.post("/v1/tickets", self._issue_ticket),
            web.get("/v1/predecessors", self._get_predecessors),
            web.post("/v1/predecessors", self._inherit_producers),
            web.post("/v1/drain", self._drain_workers),
            web.post("/v1/drain/status", self._get_drain_statuses),
            web.post("/v1/uncordon", self._uncordon_workers),
            web.post("/v1/controls", self._apply_control),
            web.post("/v1/recover", self._recover_stages),
            web.post("/v1/revoke", self._revoke_name),
            web.post("/v1/coordinators", self._change_coordinators),
        ]

    def _check_leadership(self) -> None:
        if not self._coordinator.is_leader:
            raise NotLeaderError(self._coordinator.get_leader())

    async def _get_leader(self, request: web.Request) -> web.Response:
        query = parse_query(request, _LeaderQuery)
        await self._notifier.wait_for_leadership_change(query.known_term, query.wait_s)
        term, node = self._notifier.get_leading_term(), self._coordinator.node
        critical = [c for c in self._coordinator.list_own_conditions() if c.severity is Severity.CRITICAL]
        sentences = [text for condition in critical for text in (condition.message, condition.advice) if text]
        problem = "opening its log" if node is None else " ".join(sentences) or None
        leader, coordinators = self._coordinator.get_leader(), self._coordinator.coordinator_set
        response = create_json_response(
            api.LeaderResponse(self._config.name, term, leader, problem, coordinators)
        )
        response.headers.update(api.PADDING_HEADERS)
        return response

    async def _report_unreachable_leader(self, request: web.Request) -> web.Response:
        body = await parse_json_body(request, api.UnreachableLeaderRequest)
        self._coordinator.get_node().handover.record_unreachable_leader(request["operator"], body.leader)
        return create_json_response({})

    async def _change_coordinators(self, request: web.Request) -> web.Response:
        body = await parse_json_body(request, CoordinatorChangeRequest)
        if body.store_endpoints:
            validate_endpoints(replace(self._config.store, endpoints=body.store_endpoints))
            current = self._coordinator.coordinator_set.store_endpoints or self._config.store.endpoints
            if self._coordinator.is_leader and 2 * len(set(current) & set(body.store_endpoints)) < len(
                body.store_endpoints
            ):
                raise InvalidInputError(
                    f"store_endpoints = {list(body.store_endpoints)}: expected at least half of them in "
                    f"{list(current)}"
                )
        return create_json_response(
            await await_callback(partial(self._coordinator.change_coordinators, body))
        )

    async def _get_manifest(self, request: web.Request) -> web.Response:
        return create_json_response(self._coordinator.initial_manifest)

    async def _get_current_manifest(self, request: web.Request) -> web.Response:
        await await_callback(self._coordinator.confirm_leadership)
        return create_json_response(self._coordinator.manifest)

    async def _propose_revision(self, request: web.Request) -> web.Response:
        body = await parse_json_body(request, api.RevisionRequest)
        return create_json_response(await await_callback(partial(self._coordinator.propose_revision, body)))

    async def _request_rollback(self, request: web.Request) -> web.Response:
        body, coordinator = await parse_json_body(request, api.RollbackRequest), self._coordinator
        self._check_leadership()
        if body.version == 0:
            digests = tuple(stage.initial_digest for stage in coordinator.manifest.stages)
        elif records := await self._read_commits(body.version, 1):
            digests = tuple(result.state_digest for result in records[0].results)
        else:
            raise InvalidInputError(f"version = {body.version}: that step is not committed")
        target = Rollback(body.version, digests)
        return create_msgpack_response(
            await await_callback(partial(coordinator.request_rollback, body, target))
        )

    async def _get_status(self, request: web.Request) -> web.Response:
        await self._probes.prepare_status()
        await await_callback(self._coordinator.confirm_leadership)
        return web.Response(body=(await self._sampler.get_sample()).json, content_type="application/json")

    async def _assess_stop(self, request: web.Request) -> web.Response:
        """The answer counts only on nodes that passed a readiness probe after the request arrived."""
        nodes = (await parse_json_body(request, api.NodesRequest)).nodes
        self._check_leadership()
        term, request_time = self._coordinator.get_term(), time.monotonic()
        evidence, deadline = self._coordinator.request_evidence(nodes), time.monotonic() + MAX_EVIDENCE_WAIT_S
        unheard: dict[str, tuple[str, ...]] = {}
        if evidence.has_only_workers:
            await self._probes.run_full_probes(FAILURE_DETECTION_S)
        else:
            _, unheard = await asyncio.gather(
                self._probes.run_full_probes(LINK_DETECTION_S), self._probes.find_unheard_members()
            )
        while True:
            await await_callback(self._coordinator.confirm_leadership)
            status = (await self._sampler.get_sample()).status
            if status.term != term:
                raise UnavailableError(f"term {term} ended while the nodes were checked")
            members = tuple(
                replace(item, unreachable_members=item.unreachable_members + unheard.get(item.name, ()))
                for item in status.store_members
            )
            facts = replace(status, store_members=members)
            stopped = [*nodes, *(approved := self._stop_approvals.list_nodes(request_time))]
            assessment = assess_stop(facts, stopped, evidence.find_problems())
            if assessment.is_safe == assess_stop(facts, stopped).is_safe or time.monotonic() > deadline:
                break
            await asyncio.sleep(TIMEOUTS.lag_s)
        if assessment.is_safe:
            self._stop_approvals.record_approval(nodes, time.monotonic())
            await await_callback(self._coordinator.confirm_with_majority)
        elif approved:
            reason = f"Another caller has just been allowed to stop {', '.join(approved)}."
            assessment = replace(assessment, reasons=(reason, *assessment.reasons))
        return create_json_response(assessment)

    async def _get_metrics(self, request: web.Request) -> web.Response:
        try:
            self._check_leadership()
            status = (await self._sampler.get_sample()).status
        except (NotLeaderError, UnavailableError):
            status = None
        conditions = self._coordinator.list_own_conditions() if status is None else status.conditions
        config = replace(self._config, coordinators=self._coordinator.coordinator_set.endpoints)
        validations: list[ValidationResult] = []
        if status is not None:
            with contextlib.suppress(TimeoutError):  # The other metrics must report a store that is down.
                async with asyncio.timeout(TIMEOUTS.retry_s):
                    validations = (await self._validations.read_head()).observation
        body = await asyncio.to_thread(
            format_metrics, status, conditions, config, self._coordinator.manifest.config, validations
        )
        return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"})

    async def _get_producer(self, request: web.Request) -> web.Response:
        producer = parse_query(request, _ProducerQuery).producer
        return create_json_response(await await_callback(partial(self._coordinator.get_producer, producer)))

    async def _get_predecessors(self, request: web.Request) -> web.Response:
        return create_json_response(await await_callback(self._coordinator.get_predecessor_job_ids))

    async def _inherit_producers(self, request: web.Request) -> web.Response:
        body = await parse_json_body(request, Inheritance)
        for cursor in body.cursors.values():
            check_cursor(cursor)
        await await_callback(partial(self._coordinator.inherit_producers, body))
        return create_json_response({})

    async def _submit_batch(self, query_type: type[_BatchQuery], request: web.Request) -> web.Response:
        query = parse_query(request, query_type)
        check_body_size(request, MAX_BATCH_BYTES)
        self._coordinator.record_submission(query.producer, query.sequence)
        self._check_leadership()
        sender = request["operator"] if request["role"] is CertificateRole.PRODUCER else None
        size = MAX_BATCH_BYTES if request.content_length is None else request.content_length
        if self._upload_bytes + size > MAX_UPLOAD_BYTES:
            raise BackpressureError(
                f"concurrent batch uploads would exceed the limit of {MAX_UPLOAD_BYTES} bytes"
            )
        self._upload_bytes += size
        try:
            payload = await read_body(request, MAX_BATCH_BYTES)
            try:
                row_count = await self._validate_batch(payload)
            except InvalidInputError:
                if (step := await self._find_repeated_step(query, sender, payload)) is None:
                    raise
            else:
                step = await self._store_batch(query, sender, payload, row_count, read_cursor(payload))
        finally:
            self._upload_bytes -= size
        return create_json_response(api.SubmitResponse(step))

    async def _validate_batch(self, payload: bytes) -> int:
        """Return the row count."""
        schema = self._coordinator.manifest.batch_schema
        if len(payload) <= MAX_INLINE_VALIDATION_BYTES:
            return validate_batch(payload, schema)
        row_count = await asyncio.to_thread(validate_batch, payload, schema)
        if schema != self._coordinator.manifest.batch_schema:
            raise BackpressureError("an update has changed the batch schema during the validation")
        return row_count

    async def _store_batch(
        self,
        query: _BatchQuery,
        sender: str | None,
        payload: bytes,
        row_count: int,
        cursor: str | None = None,
    ) -> int:
        submit = partial(
            self._coordinator.submit_batch, cursor=cursor, origin=query.get_origin(), sender=sender
        )
        try:
            return await await_callback(partial(submit, query.producer, query.sequence, payload, row_count))
        except TrimmedBatchError as error:
            return await find_trimmed_step(self._coordinator, Path(self._config.data_directory), error)

    async def _find_repeated_step(self, query: _BatchQuery, sender: str | None, payload: bytes) -> int | None:
        """Return the step of an invalid batch that was accepted with the schema of an earlier revision."""
        last_sequence: int = await await_callback(
            partial(self._coordinator.get_producer_sequence, query.producer)
        )
        if query.sequence <= last_sequence:  # A repeat stores nothing, and its row count is not used.
            with contextlib.suppress(SequenceConflictError):
                # Step 0 is the answer for an inherited number, whose digest can be unknown.
                return await self._store_batch(query, sender, payload, row_count=1) or None
        return None

    async def _read_commits(
        self, first_step: int, count: int, can_read_peers: bool = True
    ) -> list[CommitRecord]:
        if first_step > self._coordinator.get_head():
            # The head of a follower, or of a leader that does not know that it is deposed, can be stale.
            await await_callback(self._coordinator.confirm_leadership)
        if first_step > self._coordinator.get_head():
            return []
        read = self._coordinator.read_commits if can_read_peers else self._coordinator.read_local_commits
        return await await_callback(partial(read, first_step, first_step + count - 1))

    async def _get_commits(self, request: web.Request) -> web.Response:
        query = parse_query(request, _CommitsQuery)
        await self._notifier.wait_for_commit(query.first_step, query.wait_s)
        count = min(query.limit, api.MAX_COMMITS_PER_RESPONSE)
        records = await self._read_commits(query.first_step, count, allows_peer_reads(request))
        return create_json_response([summarize_commit(record) for record in records])

    async def _get_record(self, request: web.Request) -> web.Response:
        records = await self._read_commits(
            parse_query(request, _RecordQuery).step, 1, allows_peer_reads(request)
        )
        return create_msgpack_response(api.RecordResponse(records[0] if records else None))

    async def _issue_ticket(self, request: web.Request) -> web.Response:
        return create_json_response(api.TicketResponse(await await_callback(self._coordinator.issue_ticket)))

    async def _drain_workers(self, request: web.Request) -> web.Response:
        body = await parse_json_body(request, api.DrainRequest)
        _check_own_name(request, body.workers)
        if body.is_dry_run:
            evidence = self._coordinator.request_evidence(body.workers)
            deadline = time.monotonic() + PROBE_OVERDUE_S + TIMEOUTS.lag_s
            while evidence.find_problems() and time.monotonic() < deadline:
                await asyncio.sleep(TICK_INTERVAL_S)
        kind = DrainKind.SELF if _is_worker(request) else DrainKind.OPERATOR
        statuses: list[DrainStatus] = await await_callback(
            lambda done: self._coordinator.drain_workers(
                body.workers, body.deadline_s, body.is_dry_run, done, _get_order(request, body), kind
            )
        )
        return await self._create_drain_response(statuses)

    async def _get_drain_statuses(self, request: web.Request) -> web.Response:
        body = await parse_json_body(request, api.WorkersRequest)
        _check_own_name(request, body.workers)
        return await self._create_drain_response(self._coordinator.get_drain_status(body.workers))

    async def _create_drain_response(self, statuses: list[DrainStatus]) -> web.Response:
        if any(status.is_released for status in statuses):
            # A successor can have uncordoned a worker that a deposed leader has released.
            await await_callback(self._coordinator.confirm_with_majority)
        return create_json_response(statuses)

    async def _uncordon_workers(self, request: web.Request) -> web.Response:
        body = await parse_json_body(request, api.UncordonRequest)
        _check_own_name(request, body.workers)
        keep_quarantines = parse_query(request, _UncordonQuery).keep_quarantines
        quarantined_names: tuple[str, ...] = await await_callback(
            lambda done: self._coordinator.uncordon_workers(
                body.workers, done, _get_order(request, body), keep_quarantines, _is_worker(request)
            )
        )
        return create_json_response(api.UncordonResponse(quarantined_names))

    async def _recover_stages(self, request: web.Request) -> web.Response:
        body = await parse_json_body(request, api.RecoverRequest)
        await await_callback(
            partial(self._coordinator.recover_stages, body.stages, order=_get_order(request, body))
        )
        return create_json_response({})

    async def _revoke_name(self, request: web.Request) -> web.Response:
        name = (await parse_json_body(request, api.RevokeRequest)).name
        if name == request["operator"]:
            raise InvalidInputError(
                f"name = {name!r}: a certificate cannot revoke itself; use another operator's"
            )
        await await_callback(partial(self._coordinator.revoke_names, [name]))
        return create_json_response({})

    async def _apply_control(self, request: web.Request) -> web.Response:
        body = await parse_json_body(request, api.ControlRequest)
        for field, kind in (("step", ControlKind.SKIP_STEP), ("value", ControlKind.SCALE_LEARNING_RATE)):
            if ((value := getattr(body, field)) is None) == (body.kind is kind):
                raise InvalidInputError(
                    f"request: {field} = {value}: only kind {kind.value!r} has it, and requires it"
                )
        self._check_leadership()
        if body.step is not None and body.step <= self._coordinator.get_head():
            records = await self._read_commits(body.step, 1)
            if not (records and records[0].spec.is_skipped):
                raise ApiError(api.ErrorCode.CONFLICT, f"step = {body.step}: it is already committed")
            return create_json_response(api.ControlResponse(body.step))
        record: ControlRecord = await await_callback(
            lambda done: self._coordinator.apply_control(
                body.kind, body.value, done, body.step, _get_order(request, body)
            )
        )
        return create_json_response(api.ControlResponse(record.step))


def _is_worker(request: web.Request) -> bool:
    return request["role"] is CertificateRole.WORKER


def _check_own_name(request: web.Request, workers: Sequence[str]) -> None:
    if _is_worker(request) and set(workers) != {name := request["operator"]}:
        raise ApiError(
            api.ErrorCode.FORBIDDEN, f"certificate {name!r} has role worker, and may name only itself"
        )


def _get_order(request: web.Request, body: api.OrderedRequest) -> CommandOrder:
    return CommandOrder(ticket=body.ticket, sent_after=request["sent_after"])
