"""Runs a worker's compute tasks in order, and keeps the executor supplied with the next calls.

A task that names its call needs no thread: the event loop sends the call while earlier ones still run, and
runs the task once the reply has arrived. Any other task blocks, and so runs on the compute lane, between two
such sequences. journal/critical-path.md has the measurements.
"""

import asyncio
import contextlib
import select
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from livestage.executor.channel import SLOT_COUNT
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.protocol.environment import Lane
from livestage.protocol.executors import CallTimes, QueuedTask, SupervisedExecutor
from livestage.transport.environment import AsyncioEnvironment

MAX_PAYLOAD_BYTES = 8 << 20
"""Copying more would delay the event loop for milliseconds."""


class _SentTask(NamedTuple):
    task: QueuedTask
    send_time: float
    slot: int


class CallQueue:
    """Create and use it on the event loop's thread."""

    def __init__(self, environment: AsyncioEnvironment) -> None:
        self.executor_idle = threading.Event()
        self.executor_idle.set()
        self._environment = environment
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[QueuedTask] = deque()
        self._sent: deque[_SentTask] = deque()
        self._process: ExecutorProcess | None = None
        """The process whose channel the event loop reads. It is `None` while the lane has a task."""
        self._last_executor: SupervisedExecutor | None = None
        self._lane_task_count = 0
        self._last_end_time = 0.0
        # A socket wakes its reader on the writer's core, where the event loop would preempt the executor's
        # next call. A nested epoll drops that hint. See journal/hop-cost.md.
        self._poller = select.epoll()

    def submit(self, task: QueuedTask) -> None:
        self.executor_idle.clear()
        self._last_executor = task.executor
        self._waiting.append(task)
        self._preempt_calls()
        self._start_tasks()

    def get_executor_pid(self) -> int:
        """Return the id of the executor's process, or 0."""
        executor = self._last_executor
        process = executor.get_running_process() if isinstance(executor, ProcessExecutor) else None
        return 0 if process is None else process.pid

    def _preempt_calls(self) -> None:
        if self._process is not None:
            self._process.set_preempted_slots(item.slot for item in self._sent if item.task.is_preempted())

    def _start_tasks(self) -> None:
        if not (self._waiting or self._sent or self._lane_task_count):
            self.executor_idle.set()
        while self._waiting and len(self._sent) < SLOT_COUNT:
            task = self._waiting[0]
            call, executor = task.call, task.executor
            if call is not None and sum(map(len, call.payloads)) <= MAX_PAYLOAD_BYTES:
                if self._lane_task_count:
                    return
                process = executor.get_running_process() if isinstance(executor, ProcessExecutor) else None
                if process is not None and not (task.is_cancelled() or task.is_preempted()):
                    self._set_process(process)
                    send_time = time.monotonic()
                    with contextlib.suppress(OSError):  # No memory for the slot. The task reports that.
                        slot = process.send_request(
                            call.method, call.payloads, index=call.argument, step=call.step, shard=call.shard
                        )
                        self._sent.append(_SentTask(self._waiting.popleft(), send_time, slot))
                        continue
            if self._sent:
                return
            self._submit_to_lane(self._waiting.popleft(), task.is_preempted())

    def _submit_to_lane(self, task: QueuedTask, is_skipped: bool = False) -> None:
        self._set_process(None)
        self._lane_task_count += 1
        on_success, on_error = (
            partial(self._finish_lane_task, item) for item in (task.on_success, task.on_error)
        )
        self._environment.submit(
            Lane.COMPUTE, lambda: None if is_skipped else task.run(None), on_success, on_error
        )

    def _finish_lane_task(self, callback: Callable[[Any], None], result: object) -> None:
        self._lane_task_count -= 1
        callback(result)
        self._start_tasks()

    def _set_process(self, process: ExecutorProcess | None) -> None:
        if process is not self._process:
            if self._process is not None:
                self._loop.remove_reader(self._poller)
                self._poller.unregister(self._process.descriptor)
            if process is not None:
                self._poller.register(process.descriptor, select.EPOLLIN)
                self._loop.add_reader(self._poller, self._environment.run_callback, self._read_reply, process)
            self._process = process

    def _read_reply(self, process: ExecutorProcess) -> None:
        if (reply := process.receive_early_reply()) is None:
            self._set_process(None)
            while self._sent:  # Describing the exit blocks.
                self._submit_to_lane(self._sent.popleft().task)
        else:
            task, send_time, _ = self._sent.popleft()
            self._preempt_calls()
            start_time, self._last_end_time = max(send_time, self._last_end_time), reply.end_time
            completion: tuple[Callable[[Any], None], object]
            try:
                times = CallTimes(start_time, reply.end_time, reply.start_time - start_time)
                completion = task.on_success, None if reply.is_preempted else task.run(times)
            except Exception as error:
                completion = task.on_error, error
            process.discard_early_reply()
            completion[0](completion[1])
        self._start_tasks()
