"""Bounded request parsing, and the mapping of errors to responses."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable
from contextvars import ContextVar
from functools import partial
from typing import TypeVar

import msgspec
from aiohttp import web

from livestage.coordinator import errors
from livestage.protocol import api
from livestage.protocol.api import ErrorCode, ErrorResponse
from livestage.protocol.config_files import convert_document, format_value, split_validation_error
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest

T = TypeVar("T")

BODY_IDLE_TIMEOUT_S = 10.0
OPERATION_TIMEOUT_S = 5.0
"""A request that waits longer for a quorum is answered as unavailable. The operation can still apply."""

authorization_check: ContextVar[Callable[[], object]] = ContextVar("authorization_check")
"""That of the current request."""


def repeat_authorization() -> None:
    """Raise if the certificate of the current request, if any, has been revoked since the request began."""
    authorization_check.get(lambda: None)()


class ApiError(LivestageError):
    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code


_ERROR_CODES: dict[type[LivestageError], ErrorCode] = {
    InvalidInputError: ErrorCode.INVALID_INPUT,
    errors.NotLeaderError: ErrorCode.NOT_LEADER,
    errors.BackpressureError: ErrorCode.BACKPRESSURE,
    errors.ConflictError: ErrorCode.CONFLICT,
    errors.ForbiddenError: ErrorCode.FORBIDDEN,
}
_HTTP_STATUSES = {
    ErrorCode.INVALID_INPUT: 400,
    ErrorCode.FORBIDDEN: 403,
    ErrorCode.NOT_FOUND: 404,
    ErrorCode.CONFLICT: 409,
    ErrorCode.TOO_LARGE: 413,
    ErrorCode.NOT_LEADER: 421,
    ErrorCode.BACKPRESSURE: 429,
    ErrorCode.UNAVAILABLE: 503,
}


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def create_msgpack_response(value: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(value), content_type=api.MSGPACK_CONTENT_TYPE)


def create_error_response(error: LivestageError, coordinator_set: CoordinatorSet) -> web.Response:
    codes = (code for error_type, code in _ERROR_CODES.items() if isinstance(error, error_type))
    code = error.code if isinstance(error, ApiError) else next(codes, ErrorCode.UNAVAILABLE)
    leader = error.leader if isinstance(error, errors.NotLeaderError) else None
    address = None if (endpoint := coordinator_set.find_endpoint(leader)) is None else endpoint.api_address
    response = create_json_response(ErrorResponse(code, str(error), leader, address), _HTTP_STATUSES[code])
    if code in (ErrorCode.BACKPRESSURE, ErrorCode.UNAVAILABLE):
        response.headers["Retry-After"] = "1"
    return response


def parse_query(request: web.Request, query_type: type[T]) -> T:
    try:
        return msgspec.convert(dict(request.query), query_type, strict=False)
    except msgspec.ValidationError as error:
        problem, components = split_validation_error(error)
        field = str(components[0]) if components else None
        location = f"{field} = {format_value(request.query.get(field))}: " if field else ""
        raise InvalidInputError(f"query: {location}{problem[:200]}") from None


def allows_peer_reads(request: web.Request) -> bool:
    """Without the header, only the local log is read, as `log verify` needs for each coordinator."""
    return request.headers.get(api.PEER_READS_HEADER) == "true"


def check_body_size(request: web.Request, max_bytes: int) -> None:
    if (request.content_length or 0) > max_bytes:
        message = f"Content-Length = {request.content_length}: the limit is {max_bytes} bytes"
        raise ApiError(ErrorCode.TOO_LARGE, message)


async def iterate_body(request: web.Request, max_bytes: int) -> AsyncIterator[bytes]:
    """Yield the body's blocks. A declared size past `max_bytes` is refused before any is read."""
    check_body_size(request, max_bytes)
    size = 0
    while True:
        try:
            async with asyncio.timeout(BODY_IDLE_TIMEOUT_S):
                block = await request.content.readany()
        except (OSError, web.RequestPayloadError) as error:
            raise errors.UnavailableError(f"the body stopped after {size} bytes: {error!r}") from None
        repeat_authorization()
        if not block:
            return
        size += len(block)
        if size > max_bytes:
            raise ApiError(ErrorCode.TOO_LARGE, f"the body exceeds the limit of {max_bytes} bytes")
        yield block


async def read_body(request: web.Request, max_bytes: int) -> bytes:
    return b"".join([block async for block in iterate_body(request, max_bytes)])


async def parse_json_body(request: web.Request, body_type: type[T]) -> T:
    body = await read_body(request, api.MAX_JSON_BODY_BYTES)
    try:
        document = msgspec.json.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"request: invalid JSON: {error}") from None
    parsed = convert_document(document, body_type, "request")
    _check_integers(parsed, "request")
    return parsed


def _check_integers(value: object, path: str) -> None:
    """Messages and the store have 64-bit integers. A manifest, with the user's `options`, stays JSON."""
    items: Iterable[tuple[object, object]] = ()
    match value:
        case int() if abs(value) > api.MAX_INTEGER:
            raise InvalidInputError(f"{path} = {format_value(value)}: the limit is {api.MAX_INTEGER}")
        case msgspec.Struct() if not isinstance(value, JobManifest):
            items = msgspec.structs.asdict(value).items()
        case dict():
            items = value.items()
        case list() | tuple():
            items = enumerate(value)
    for key, item in items:
        _check_integers(item, f"{path}.{key}")


async def await_callback(start: Callable[[errors.ResultCallback[T]], None]) -> T:
    """Run a coordinator method that takes a callback, and return its result or raise its error."""
    repeat_authorization()
    future: asyncio.Future[T | LivestageError] = asyncio.get_running_loop().create_future()
    start(partial(_set_first_result, future))
    try:
        async with asyncio.timeout(OPERATION_TIMEOUT_S):
            result = await future
    except TimeoutError:
        raise errors.UnavailableError(
            f"the coordinators and the metadata store gave no result within {OPERATION_TIMEOUT_S} s"
        ) from None
    if not isinstance(result, LivestageError):
        return result
    # The traceback's frames have the request's body. A reference cycle would keep it until a collection.
    try:
        raise result.with_traceback(None)
    finally:
        del result, future


def _set_first_result(future: "asyncio.Future[T]", result: T) -> None:
    if not future.done():
        future.set_result(result)
