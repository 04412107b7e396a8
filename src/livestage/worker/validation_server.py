"""Runs one client's validation calls in an executor process of their own.

It only reads the worker's machine, and holds an image only while a pin keeps that image in memory.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from livestage.protocol.digests import Buffer
from livestage.protocol.environment import Environment, Lane
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.executors import Installations, ModelError, SupervisedExecutor
from livestage.protocol.messages import MAX_TRACEBACK_LENGTH
from livestage.protocol.revisions import get_revision_number
from livestage.protocol.state import StateImage
from livestage.protocol.validation import (
    ValidationCall,
    ValidationOutcome,
    ValidationRequest,
    ValidationResponse,
)
from livestage.transfer.pins import PIN_LEASE_S
from livestage.worker.actions import ImageCorrupted
from livestage.worker.machine import WorkerMachine

_NO_SESSION_ERROR = "it has restarted, changed its stage or revision, or needed the memory of the pin"


@dataclass(eq=False)
class _Session:
    peer: str
    stage: int
    revision_number: int
    executor: SupervisedExecutor
    expiry_time: float = 0.0
    running_request: ValidationRequest | None = None


def _load_image(executor: SupervisedExecutor, image: StateImage) -> None:
    image.check_chunks()
    executor.load(image)


class ValidationServer:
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

    def handle_request(self, peer: str, request: ValidationRequest) -> None:
        if request.call is ValidationCall.OPEN and self._session is None:
            self._open_session(peer, request)
        session, send_response = self._session, partial(self._send_response, peer, request)
        if session is not None and session.peer != peer:
            send_response(ValidationOutcome.BUSY, f"it runs the validation of {session.peer}")
        elif session is None:
            send_response(ValidationOutcome.INTERRUPTED, _NO_SESSION_ERROR)
        elif request.call is ValidationCall.CLOSE:
            self._close_session()
            send_response(ValidationOutcome.SUCCESS)
        else:
            session.expiry_time = self._environment.get_time() + PIN_LEASE_S
            if session.running_request is None:
                self._start_call(session, request)

    def handle_tick(self) -> None:
        if (session := self._session) is None:
            return
        view, request = self._machine.view, session.running_request
        has_lost_pin = (
            request and request.call is ValidationCall.LOAD and not self._find_image(request.version)
        )
        has_left_stage = view is None or view.stage != session.stage
        if has_lost_pin or has_left_stage or self._environment.get_time() >= session.expiry_time:
            self._close_session()

    def _has_revision(self, stage: int, revision_number: int) -> bool:
        view = self._machine.view
        return view is not None and (view.stage, get_revision_number(view.revision)) == (
            stage,
            revision_number,
        )

    def _open_session(self, peer: str, request: ValidationRequest) -> None:
        view, expected = self._machine.view, (request.stage, request.revision_number)
        if view is not None and self._has_revision(*expected):
            executor = self._installations.create_validation_executor(view.revision, request.stage)
            self._session = _Session(peer, *expected, executor)
            self._environment.log_event("validation_started", peer=peer)

    def _close_session(self) -> None:
        if self._session is not None:
            self._environment.log_event("validation_ended", peer=self._session.peer)
            self._session.executor.close()
            self._session = None

    def _find_image(self, version: int) -> StateImage | None:
        return None if self._machine.session is None else self._machine.session.find_pinned_image(version)

    def _start_call(self, session: _Session, request: ValidationRequest) -> None:
        executor, send_response = session.executor, partial(self._send_response, session.peer, request)
        run_call: Callable[[], Buffer | None]
        match request.call:
            case ValidationCall.OPEN:
                run_call = executor.prepare
            case ValidationCall.LOAD if not self._has_revision(session.stage, session.revision_number):
                # The pinned step can be one of the new revision, which this executor's code does not compute.
                send_response(ValidationOutcome.INTERRUPTED, "the job was updated")
                return
            case ValidationCall.LOAD:
                if (image := self._find_image(request.version)) is None:
                    send_response(ValidationOutcome.INTERRUPTED, f"step {request.version} is not in memory")
                    return
                run_call = partial(_load_image, executor, image)
            case ValidationCall.BEGIN_BATCH if request.spec is not None:
                run_call = partial(executor.begin_step, request.spec, request.payload)
            case ValidationCall.FORWARD:
                run_call = partial(executor.forward, request.microbatch, request.payload)
            case _:
                send_response(ValidationOutcome.INTERRUPTED, "a request or its response was lost")
                return

        def handle_result(payload: Buffer | None) -> None:
            session.running_request = None
            send_response(ValidationOutcome.SUCCESS, payload=payload or b"")

        def handle_error(error: Exception) -> None:
            session.running_request = None
            if request.call is ValidationCall.LOAD and isinstance(error, CorruptDataError):
                self._on_corruption(ImageCorrupted(request.version, f"version {request.version}: {error}"))
            outcome = (
                ValidationOutcome.MODEL_ERROR if type(error) is ModelError else ValidationOutcome.INTERRUPTED
            )
            send_response(outcome, str(error) if session is self._session else _NO_SESSION_ERROR)
            error.__traceback__ = error.__context__ = None  # The frames can refer to an image.

        session.running_request = request
        self._environment.submit(Lane.VALIDATION, run_call, handle_result, handle_error)

    def _send_response(
        self,
        peer: str,
        request: ValidationRequest,
        outcome: ValidationOutcome,
        error: str = "",
        payload: Buffer = b"",
    ) -> None:
        response = ValidationResponse(
            request.request_id, outcome, error[-MAX_TRACEBACK_LENGTH:], memoryview(payload)
        )
        self._environment.send(peer, response)
