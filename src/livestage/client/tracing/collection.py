"""Reads the recorded events and the clock of every live member of a stage."""

import asyncio
import itertools
import os
import time
from collections.abc import Sequence

import msgspec

from livestage.client.tracing.timeline import WorkerTrace
from livestage.protocol.messages import Message
from livestage.protocol.nodes import TlsConfig
from livestage.protocol.status import WorkerStatus
from livestage.protocol.trace import TraceEvent, TraceRequest, TraceResponse
from livestage.transport.environment import AsyncioEnvironment, run_event_loop

_CLOCK_SAMPLE_COUNT = 8
_CONCURRENT_WORKER_COUNT = 16
"""More would queue in this process, which biases the clock samples."""
_WORKER_TIMEOUT_S = 10.0


def collect_traces(
    tls: TlsConfig, job_id: str, workers: Sequence[WorkerStatus], steps: range
) -> tuple[list[WorkerTrace], dict[str, str]]:
    """Return the traces, and the error of each worker that supplied none."""
    return run_event_loop(_collect_traces(tls, job_id, workers, steps))


async def _collect_traces(
    tls: TlsConfig, job_id: str, workers: Sequence[WorkerStatus], steps: range
) -> tuple[list[WorkerTrace], dict[str, str]]:
    traces: list[WorkerTrace] = []
    errors: dict[str, str] = {}
    responses: dict[tuple[str, int], asyncio.Future[tuple[TraceResponse, float]]] = {}
    request_ids = itertools.count()
    semaphore = asyncio.Semaphore(_CONCURRENT_WORKER_COUNT)

    def handle_message(sender: str, message: Message) -> None:
        if isinstance(message, TraceResponse):
            future = responses.pop((sender, message.request_id), None)
            if future is not None and not future.done():
                future.set_result((message, time.monotonic()))

    async def send_request(name: str, requested_steps: range) -> tuple[TraceResponse, float]:
        request = TraceRequest(next(request_ids), requested_steps.start, requested_steps.stop - 1)
        future = responses[name, request.request_id] = asyncio.Future()
        environment.send(name, request)
        return await future

    async def sample_clock(name: str) -> tuple[float, float]:
        """Return the round-trip time, and by how much the worker's clock is ahead."""
        send_time = time.monotonic()
        response, receive_time = await send_request(name, range(0))
        return receive_time - send_time, response.time - (send_time + receive_time) / 2

    async def read_worker(name: str, stage: int) -> None:
        try:
            async with semaphore, asyncio.timeout(_WORKER_TIMEOUT_S):
                _, clock_offset_s = min([await sample_clock(name) for _ in range(_CLOCK_SAMPLE_COUNT)])
                response, _ = await send_request(name, steps)
            events = msgspec.msgpack.decode(response.payload, type=list[TraceEvent])
            traces.append(WorkerTrace(name, stage, clock_offset_s, events))
        except TimeoutError:
            errors[name] = environment.get_peer_error(name) or f"no answer within {_WORKER_TIMEOUT_S:g} s"
        except msgspec.DecodeError as error:
            errors[name] = f"malformed trace: {error}"

    with open(os.devnull, "w") as log_stream:
        environment = AsyncioEnvironment("client", tls, job_id, log_stream=log_stream)
        try:
            environment.set_message_handler(handle_message)
            async with asyncio.TaskGroup() as group:
                for worker in workers:
                    if worker.is_live and worker.stage is not None:
                        environment.set_address(worker.name, worker.address)
                        group.create_task(read_worker(worker.name, worker.stage))
        finally:
            environment.close()
    return sorted(traces, key=lambda trace: (trace.stage, trace.name)), errors
