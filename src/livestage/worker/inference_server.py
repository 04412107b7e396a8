"""Runs one client's forward passes in an executor process of their own.

It only reads the worker's machine, and holds an image only while a pin keeps that image in memory.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

from livestage.protocol.digests import Buffer, compute_digest
from livestage.protocol.environment import Environment, Lane, is_operator
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.executors import Installations, ModelError, SupervisedExecutor
from livestage.protocol.inference import (
    ActivationRequest,
    ActivationResponse,
    InferenceCall,
    InferenceOutcome,
    InferenceRequest,
    InferenceResponse,
    join_payloads,
    split_payloads,
)
from livestage.protocol.messages import MAX_TRACEBACK_LENGTH, Message
from livestage.protocol.records import StepSpec
from livestage.protocol.revisions import get_revision_number
from livestage.protocol.state import StateImage
from livestage.transfer.pins import PIN_LEASE_S
from livestage.worker.actions import ImageCorrupted
from livestage.worker.machine import WorkerMachine

INFERENCE_MESSAGE_TYPES = frozenset({InferenceRequest, ActivationRequest, ActivationResponse})
MAX_BATCH_COUNT = 64
"""Of a session's calls and retained activations. A client stays far below it."""

_NO_SESSION_ERROR = "it has restarted, changed its stage or revision, or needed the memory of the pin"


@dataclass(eq=False)
class _Call:
    request: InferenceRequest
    activations: Buffer | None
    """`None` until they have arrived from `request.source`."""


@dataclass(eq=False)
class _Session:
    peer: str
    stage: int
    revision_number: int
    executor: SupervisedExecutor
    expiry_time: float = 0.0
    last_request_id: int = -1
    version: int | None = None
    """That of the loaded weights."""
    is_last_stage: bool = False
    """In the split of the loaded weights. A new split changes the machine's."""
    running_request: InferenceRequest | None = None
    waiting_calls: dict[int, _Call] = field(default_factory=dict)
    outputs: dict[int, Buffer] = field(default_factory=dict)
    """Like `waiting_calls`, by request id."""
    batch_count: int = 0

    def list_active_ids(self) -> tuple[int, ...]:
        running = () if self.running_request is None else (self.running_request.request_id,)
        return (*running, *(key for key, call in self.waiting_calls.items() if call.activations is not None))


class _BatchResult(NamedTuple):
    input_digest: bytes
    output_digest: bytes = b""
    output: bytes = b""
    model_error: str | None = None
    """The client compares it like an output, so the session continues."""


def _load_image(executor: SupervisedExecutor, image: StateImage) -> None:
    image.check_chunks()
    executor.load(image)


def _run_batch(
    executor: SupervisedExecutor, spec: StepSpec, batch: Buffer, activations: Buffer
) -> _BatchResult:
    input_digest = compute_digest(activations) if activations else b""
    inputs = split_payloads(activations) if activations else None
    indices = range(spec.microbatch_count)
    try:
        executor.begin_step(spec, batch)
        output = join_payloads(
            [executor.forward(index, inputs[index] if inputs else b"") for index in indices]
        )
    except ModelError as error:
        return _BatchResult(input_digest, model_error=str(error))
    return _BatchResult(input_digest, compute_digest(output), output)


class InferenceServer:
    def __init__(
        self,
        environment: Environment,
        machine: WorkerMachine,
        installations: Installations,
        on_corruption: Callable[[ImageCorrupted], None],
    ) -> None:
        self._environment = environment
        self._machine = machine
        self._installations = installations
        self._on_corruption = on_corruption
        self._session: _Session | None = None

    def handle_message(self, sender: str, message: Message) -> None:
        session = self._session
        match message:
            case InferenceRequest() if is_operator(sender):
                self._handle_request(sender, message)
            case ActivationRequest(client, request_id, source_id) if session and session.peer == client:
                view, output = self._machine.view, session.outputs.get(source_id)
                if output is not None and view and any(peer.name == sender for peer in view.downstream):
                    self._environment.send(sender, ActivationResponse(client, request_id, memoryview(output)))
            case ActivationResponse(client, request_id, payload) if session and session.peer == client:
                call = session.waiting_calls.get(request_id)
                if call is not None and call.request.source and call.request.source.holder == sender:
                    call.activations = payload
                    self._start_next_call(session)

    def handle_tick(self) -> None:
        if (session := self._session) is None:
            return
        view, request = self._machine.view, session.running_request
        has_lost_pin = (
            request and request.call is InferenceCall.LOAD and not self._find_image(request.version)
        )
        has_left_stage = view is None or view.stage != session.stage
        if has_lost_pin or has_left_stage or self._environment.get_time() >= session.expiry_time:
            self._close_session()

    def _handle_request(self, peer: str, request: InferenceRequest) -> None:
        if request.call is InferenceCall.OPEN and self._session is None:
            self._open_session(peer, request)
        session, send_response = self._session, partial(self._send_response, peer, request)
        if session is not None and session.peer != peer:
            send_response(InferenceOutcome.BUSY, f"it runs the forward passes of {session.peer}")
        elif session is None:
            send_response(InferenceOutcome.INTERRUPTED, _NO_SESSION_ERROR)
        elif request.call is InferenceCall.CLOSE:
            self._close_session()
            send_response(InferenceOutcome.SUCCESS)
        elif request.request_id > session.last_request_id:  # The client treats an overtaken one as lost.
            session.last_request_id = request.request_id
            session.expiry_time = self._environment.get_time() + PIN_LEASE_S
            needed_ids = set(request.needed_ids)
            session.waiting_calls = {key: x for key, x in session.waiting_calls.items() if key in needed_ids}
            session.outputs = {key: x for key, x in session.outputs.items() if key in needed_ids}
            if request.call is InferenceCall.POLL:
                send_response(InferenceOutcome.SUCCESS, active_ids=session.list_active_ids())
            elif len(session.waiting_calls) + len(session.outputs) < MAX_BATCH_COUNT:
                self._queue_call(session, request)

    def _has_revision(self, stage: int, revision_number: int) -> bool:
        view = self._machine.view
        return view is not None and (view.stage, get_revision_number(view.revision)) == (
            stage,
            revision_number,
        )

    def _open_session(self, peer: str, request: InferenceRequest) -> None:
        view, expected = self._machine.view, (request.stage, request.revision_number)
        if view is not None and self._has_revision(*expected):
            executor = self._installations.create_inference_executor(
                view.revision, request.stage, request.options
            )
            self._session = _Session(peer, *expected, executor)
            self._environment.log_event("inference_started", peer=peer)

    def _close_session(self) -> None:
        if (session := self._session) is not None:
            self._environment.log_event("inference_ended", peer=session.peer, batch_count=session.batch_count)
            session.executor.close()
            self._session = None

    def _find_image(self, version: int) -> StateImage | None:
        return None if self._machine.session is None else self._machine.session.find_pinned_image(version)

    def _queue_call(self, session: _Session, request: InferenceRequest) -> None:
        source = request.source
        session.waiting_calls[request.request_id] = _Call(request, b"" if source is None else None)
        if source is not None:
            fetch = ActivationRequest(session.peer, request.request_id, source.request_id)
            self._environment.send(source.holder, fetch)
        self._start_next_call(session)

    def _start_next_call(self, session: _Session) -> None:
        while session is self._session and session.running_request is None:
            if not (ready_ids := session.list_active_ids()):
                return
            self._start_call(session, session.waiting_calls.pop(ready_ids[0]))

    def _start_call(self, session: _Session, call: _Call) -> None:
        request, executor = call.request, session.executor
        send_response = partial(self._send_response, session.peer, request)
        run_call: Callable[[], _BatchResult | None]
        match request.call:
            case InferenceCall.OPEN:
                run_call = executor.prepare
            case InferenceCall.LOAD if not self._has_revision(session.stage, session.revision_number):
                # The pinned step can be one of the new revision, which this executor's code does not compute.
                send_response(InferenceOutcome.INTERRUPTED, "the job was updated")
                return
            case InferenceCall.LOAD:
                if (image := self._find_image(request.version)) is None:
                    send_response(InferenceOutcome.INTERRUPTED, f"step {request.version} is not in memory")
                    return
                session.is_last_stage = self._machine.is_last_stage
                run_call = partial(_load_image, executor, image)
            case InferenceCall.FORWARD if request.spec is not None and request.version == session.version:
                run_call = partial(
                    _run_batch, executor, request.spec, request.payload, call.activations or b""
                )
            case _:
                send_response(InferenceOutcome.INTERRUPTED, f"step {request.version} is not loaded")
                return

        def handle_result(result: _BatchResult | None) -> None:
            if request.call is InferenceCall.LOAD:
                session.version = request.version
            session.batch_count += request.call is InferenceCall.FORWARD
            input_digest, output_digest, payload, error = result or _BatchResult(b"")
            if output_digest and not session.is_last_stage:
                session.outputs[request.request_id], payload = payload, output_digest
            session.running_request = None
            outcome = InferenceOutcome.SUCCESS if error is None else InferenceOutcome.MODEL_ERROR
            send_response(outcome, error or "", payload, input_digest=input_digest)
            self._start_next_call(session)

        def handle_error(error: Exception) -> None:
            if request.call is InferenceCall.LOAD and isinstance(error, CorruptDataError):
                self._on_corruption(ImageCorrupted(request.version, f"version {request.version}: {error}"))
            outcome = (
                InferenceOutcome.MODEL_ERROR if type(error) is ModelError else InferenceOutcome.INTERRUPTED
            )
            send_response(outcome, str(error) if session is self._session else _NO_SESSION_ERROR)
            error.__traceback__ = error.__context__ = None  # The frames can refer to an image.
            if session is self._session:
                self._close_session()

        session.running_request = request
        self._environment.submit(Lane.INFERENCE, run_call, handle_result, handle_error)

    def _send_response(
        self,
        peer: str,
        request: InferenceRequest,
        outcome: InferenceOutcome,
        error: str = "",
        payload: Buffer = b"",
        **fields: Any,
    ) -> None:
        response = InferenceResponse(
            request.request_id, outcome, error[-MAX_TRACEBACK_LENGTH:], memoryview(payload), **fields
        )
        self._environment.send(peer, response)
