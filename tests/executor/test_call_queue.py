"""`CallQueue` sends calls ahead of their tasks, and finishes every task in order with its own result."""

import asyncio
import contextlib
import time
from functools import partial

import pytest

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.manifest import build_manifest
from livestage.executor import call_queue
from livestage.executor.channel import SLOT_COUNT
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate
from livestage.protocol.batches import encode_batch
from livestage.protocol.executors import ExecutorExitError, ModelError, QueuedTask
from livestage.protocol.messages import MAIN_STREAM, Direction
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.transport.environment import run_event_loop
from livestage.worker.step_tasks import BeginStep, FinishBackward, RunPass
from tests.executor.model import Fault, create_batch, create_job
from tests.transport.nodes import Fleet, wait_until

MICROBATCH_COUNT = 8


@pytest.fixture(scope="module")
def template():
    with contextlib.closing(ExecutorTemplate(build_manifest(create_job()), 1)) as template:
        yield template


@pytest.fixture
def executor(template):
    with contextlib.closing(ProcessExecutor(partial(ExecutorProcess, template, 0))) as executor:
        executor.initialize()
        yield executor


def create_forward_tasks(fault=Fault.NONE):
    """The microbatches have two sizes, and `fault` is in the third."""
    batch = create_batch(1, row_count=MICROBATCH_COUNT + 4)
    batch["fault"][4] = fault
    spec = StepSpec(1, b"", MICROBATCH_COUNT + 4, StepPlan(MICROBATCH_COUNT, LossMode.WHOLE_BATCH))
    passes = [RunPass(MAIN_STREAM, Direction.FORWARD, index, b"") for index in range(MICROBATCH_COUNT)]
    return [BeginStep(spec, encode_batch(batch)), *passes]


def create_step():
    """Return the tasks of a step, and their results in this process."""
    local, tasks = TorchStageExecutor(create_job(), 0), create_forward_tasks()
    local.initialize()
    results = [task.run(local) for task in tasks]
    later = [RunPass(MAIN_STREAM, Direction.BACKWARD, *item) for item in enumerate(results[1:])]
    later.append(FinishBackward())
    return tasks + later, results + [task.run(local) for task in later]


def run_tasks(directory, executor, tasks, on_result=lambda count: None):
    """Return each task's result or error, and the times of its call. `on_result` can return more tasks."""
    results, call_times, submitted = [], {}, []

    def submit_task(queue, task):
        index = len(submitted)
        submitted.append(task)

        def run_task(times):
            call_times[index] = times
            return None if task.is_cancelled else task.run(executor)

        def record_result(result):
            assert len(results) == index
            results.append(result)
            for new_task in on_result(len(results)) or ():
                submit_task(queue, new_task)

        flags = (lambda: task.is_cancelled, lambda: task.is_preempted)
        queue.submit(
            QueuedTask(executor, task.describe_call(), *flags, run_task, record_result, record_result)
        )

    async def run_queue():
        with contextlib.closing(Fleet(directory)) as fleet:
            node = fleet.add_node("worker", host=None)
            queue = call_queue.CallQueue(node)
            for task in tasks:
                submit_task(queue, task)
            assert not queue.executor_idle.is_set()
            await wait_until(lambda: node.failures or len(results) == len(submitted))
            assert node.failures == [] and queue.executor_idle.is_set()

    directory.mkdir()
    run_event_loop(run_queue())
    return results, call_times


@pytest.mark.parametrize("max_payload_bytes", [call_queue.MAX_PAYLOAD_BYTES, 3000])
def test_results_equal_those_in_one_process(tmp_path, monkeypatch, executor, max_payload_bytes):
    monkeypatch.setattr(call_queue, "MAX_PAYLOAD_BYTES", max_payload_bytes)
    tasks, expected = create_step()
    results, call_times = run_tasks(tmp_path / "run", executor, tasks)
    assert results == expected
    assert list(call_times.values()).count(None) == (5 if max_payload_bytes == 3000 else 1)


def test_executor_continues_while_the_event_loop_is_busy(tmp_path, executor):
    resume_times = []

    def block_loop(count):
        if count == 2:
            time.sleep(1)
            resume_times.append(time.monotonic())

    _, call_times = run_tasks(tmp_path / "run", executor, create_forward_tasks(), block_loop)
    assert call_times[SLOT_COUNT].end_time < resume_times[0] < call_times[SLOT_COUNT + 1].end_time


def test_preempted_calls_are_skipped_unless_they_have_started(tmp_path, executor):
    """The fourth call is running, the fifth was sent, and the others wait for a slot."""
    tasks, expected = create_forward_tasks(Fault.BUSY_SECOND), create_step()[1][: 1 + MICROBATCH_COUNT]

    def preempt_calls(count):
        if count != 3:
            return []
        time.sleep(0.3)
        for task in tasks[3:]:
            task.is_preempted = True
        return create_forward_tasks()[4:]

    results, _ = run_tasks(tmp_path / "run", executor, tasks, preempt_calls)
    assert results == expected[:4] + [None] * len(expected[4:]) + expected[4:]


@pytest.mark.parametrize(
    ("fault", "error_type", "text"),
    [
        (Fault.EXCEPTION, ModelError, "injected exception"),
        (Fault.EXIT, ExecutorExitError, "7"),
        (Fault.KILL, ExecutorExitError, "out of memory"),
        (Fault.SLEEP, ExecutorExitError, "was interrupted"),
    ],
)
@pytest.mark.parametrize("should_cancel", [False, True])
def test_fault_reaches_its_own_task_and_leaves_no_reply(
    tmp_path, executor, fault, error_type, text, should_cancel
):
    image, faulty_tasks, (tasks, expected) = executor.capture(), create_forward_tasks(fault), create_step()

    def handle_result(count):
        if count == 3 and fault is Fault.SLEEP:
            asyncio.get_running_loop().call_later(0.1, executor.interrupt)
        for task in faulty_tasks if count == 4 else ():
            task.is_cancelled = should_cancel

    results, _ = run_tasks(tmp_path / "first", executor, faulty_tasks, handle_result)
    assert results[:3] == expected[:3]
    assert (
        type(results[3]) is error_type
        and text in str(results[3]).splitlines()[-1 if error_type is ModelError else 0]
    )
    assert all(isinstance(result, Exception) or (should_cancel and result is None) for result in results[4:])
    executor.load(image)
    assert run_tasks(tmp_path / "second", executor, tasks)[0] == expected


def test_close_ends_the_calls_that_were_sent(tmp_path, executor):
    def close_executor(count):
        if count == 3:
            executor.close()

    results, _ = run_tasks(tmp_path / "run", executor, create_forward_tasks(Fault.SLEEP), close_executor)
    assert {type(result) for result in results[3:]} == {ExecutorExitError}
