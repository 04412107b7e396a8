"""`ProcessExecutor` against real template and executor processes."""

import contextlib
import gc
import os
import signal
import sys
import threading
import time
from functools import partial
from pathlib import Path

import msgspec
import pytest

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.manifest import build_manifest
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import CorruptDataError, InvariantError, LivestageError
from livestage.protocol.executors import ExecutorExitError, ModelError, TemplateRefusalError
from livestage.protocol.job import COMPUTE_VERSION
from livestage.protocol.records import LossMode, Reduction, StepPlan, StepSpec
from livestage.protocol.state import StateImage
from livestage.protocol.timeouts import Timeouts
from livestage.storage.shared_memory import SharedMemory, allocate_image_memory
from livestage.storage.snapshots import write_snapshot
from tests.compute import sharded
from tests.compute.composed import create_batch as create_composed_batch
from tests.compute.pipeline import LocalPipeline
from tests.executor.model import Fault, create_batch, create_job
from tests.executor.processes import has_exited, list_children, list_image_files, wait_until


@pytest.fixture(scope="module")
def manifest():
    return build_manifest(create_job())


@pytest.fixture(scope="module")
def module_template(manifest):
    with contextlib.closing(ExecutorTemplate(manifest, 1)) as template:
        assert template.wait_for_refusal() is None
        yield template


@pytest.fixture
def template(module_template):
    gc.collect()  # Frees the images that the tracebacks of earlier tests reference.
    wait_until(lambda: not list_children(module_template.pid))
    return module_template


@pytest.fixture
def stages(template):
    """The faulty stage in an executor process, and the last stage in this one."""
    with contextlib.closing(ProcessExecutor(partial(ExecutorProcess, template, 0))) as executor:
        yield initialize_stages([executor, TorchStageExecutor(create_job(), 1)])


def initialize_stages(stages):
    for stage in stages:
        stage.initialize()
    return stages


def create_local_stages(job):
    return initialize_stages([TorchStageExecutor(job, stage) for stage in range(2)])


def run_step(stages, step, fault=Fault.NONE, row_count=8):
    """Return everything that the stages computed."""
    first, last = stages
    spec = StepSpec(step, b"", row_count, StepPlan(1, LossMode.WHOLE_BATCH))
    for stage in stages:
        stage.begin_step(spec, memoryview(encode_batch(create_batch(step, fault, row_count))))
    last.forward(0, activation := first.forward(0, b""))
    first.backward(0, gradient := last.backward(0, b""))
    total = last.finish_backward().add(first.finish_backward())
    return activation, gradient, total, [stage.apply(total) for stage in stages]


def get_inode(image):
    return os.fstat(image.data.obj.descriptor).st_ino


def download_image(image):
    memory = allocate_image_memory(len(image.data) + 5000)[: len(image.data)]
    memory[:] = image.data
    return StateImage(image.descriptor, memory)


def assert_step_is_repeatable(stages, image):
    """`image` is version 1 of the first stage, whose step 2 failed."""
    assert image.find_corrupt_chunk() is None
    stages[0].load(image)
    stages[1].abort_step()
    expected = create_local_stages(create_job())
    run_step(expected, 1)
    assert run_step(stages, 2) == run_step(expected, 2)


def test_results_equal_those_in_one_process(template):
    stages = initialize_stages(
        [ProcessExecutor(partial(ExecutorProcess, template, stage)) for stage in range(2)]
    )
    expected = create_local_stages(create_job())
    steps = list(enumerate([8, 3000, 1, 5000], 1))
    results = [run_step(stages, step, row_count=row_count) for step, row_count in steps]
    assert results == [run_step(expected, step, row_count=row_count) for step, row_count in steps]
    assert [stage.capture().data for stage in stages] == [stage.capture().data for stage in expected]

    image = stages[0].capture()
    stages[0].begin_step(StepSpec(5, b"", 8, 0), b"")
    assert stages[0].apply(Reduction()) == image.descriptor.compute_state_digest()
    assert stages[0].capture() is image


def test_successor_with_another_optimizer_on_two_cores(tmp_path):
    predecessor, path = create_local_stages(create_job("sgd")), tmp_path / "full.safetensors"
    run_step(predecessor, 1)
    write_snapshot(path, 1, [stage.capture() for stage in predecessor], True)
    job = create_job("sgd", initial_snapshot=str(path))
    expected = create_local_stages(job)
    with contextlib.closing(ExecutorTemplate(build_manifest(job), 2)) as template:
        stages = initialize_stages(
            [ProcessExecutor(partial(ExecutorProcess, template, stage)) for stage in range(2)]
        )
        initial_image = stages[0].capture()
        for step in range(1, 6):
            assert run_step(stages, step) == run_step(expected, step)
    assert initial_image.find_corrupt_chunk() is None


@pytest.mark.parametrize(
    ("fault", "error_type", "message"),
    [
        (Fault.EXCEPTION, ModelError, "(?s)Traceback.*inject_fault.*ValueError: injected exception"),
        (Fault.SYSTEM_EXIT, ModelError, "SystemExit: 3"),
        (Fault.INVARIANT, InvariantError, "injected inconsistency"),
        (Fault.KILL, ExecutorExitError, "SIGKILL.*out of memory"),
        (Fault.KILL_AFTER_FORK, ExecutorExitError, "SIGKILL.*out of memory"),
        (Fault.EXIT, ExecutorExitError, "status 7"),
        (Fault.PARAMETER_WRITE, ExecutorExitError, "(?s)SIGSEGV.*writes a parameter.*inject_fault"),
    ],
)
def test_failure_is_named_and_keeps_the_image(stages, fault, error_type, message):
    run_step(stages, 1)
    image, start_time = stages[0].capture(), time.monotonic()
    with pytest.raises(error_type, match=message):
        run_step(stages, 2, fault)
    assert time.monotonic() - start_time < 5
    assert_step_is_repeatable(stages, image)


@pytest.mark.parametrize("fault", [Fault.SLEEP, Fault.DEADLOCK_WITH_GIL, Fault.STOP])
def test_interrupt_ends_a_hung_call(template, stages, fault):
    run_step(stages, 1)
    image, (pid,) = stages[0].capture(), list_children(template.pid)
    threading.Timer(1, stages[0].interrupt).start()
    with pytest.raises(ExecutorExitError, match="interrupted") as error:
        run_step(stages, 2, fault)
    assert fault is Fault.STOP or "inject_fault" in str(error.value)
    wait_until(lambda: has_exited(pid))
    for method in (stages[0].abort_step, stages[0].prepare, stages[0].capture):
        with pytest.raises(ExecutorExitError, match="interrupted"):
            method()
    assert_step_is_repeatable(stages, image)


def test_malformed_payload_is_not_a_model_error(template):
    (executor,) = initialize_stages([ProcessExecutor(partial(ExecutorProcess, template, 1))])
    executor.begin_step(StepSpec(1, b"", 8, 1), encode_batch(create_batch(1)))
    with pytest.raises(CorruptDataError, match="malformed"):
        executor.forward(0, b"not a tensor")


@pytest.mark.parametrize("is_noticed_by_a_call", [False, True])
def test_idle_executor_is_replaced_after_a_kill(template, stages, is_noticed_by_a_call):
    run_step(stages, 1)
    image, (pid,) = stages[0].capture(), list_children(template.pid)
    assert Path(f"/proc/{pid}/oom_score_adj").read_text() == "1000\n"
    if is_noticed_by_a_call:  # The executor dies with the request unread.
        os.kill(pid, signal.SIGSTOP)
        threading.Timer(0.2, os.kill, (pid, signal.SIGKILL)).start()
        with pytest.raises(ExecutorExitError, match="out of memory"):
            stages[0].abort_step()
    else:
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not list_children(template.pid))
        ProcessExecutor(
            partial(ExecutorProcess, template, 1)
        ).prepare()  # The template has reported the exit by then.
    assert_step_is_repeatable(stages, image)


def test_killed_template_is_replaced(template, stages):
    run_step(stages, 1)
    image, (pid,) = stages[0].capture(), list_children(template.pid)
    os.kill(template.pid, signal.SIGKILL)
    wait_until(lambda: has_exited(pid))
    with pytest.raises(ExecutorExitError, match="template"):
        stages[0].abort_step()
    thread = threading.Thread(target=stages[0].load, args=(image,))  # The template must outlive the thread.
    thread.start()
    thread.join()
    new_pid = template.pid
    assert_step_is_repeatable(stages, image)
    assert template.pid == new_pid


def test_template_with_another_fingerprint_computes_nothing(manifest):
    other = msgspec.structs.replace(manifest, fingerprint=manifest.fingerprint | {"model_code": "other"})
    with contextlib.closing(ExecutorTemplate(other, 1)) as template:
        with pytest.raises(ModelError, match="model_code"):
            ProcessExecutor(partial(ExecutorProcess, template, 0)).initialize()
        assert "model_code" in template.wait_for_refusal()


def test_template_that_hangs_or_dies_while_loading(manifest):
    with contextlib.closing(ExecutorTemplate(manifest, 1)) as template:
        os.kill(template.pid, signal.SIGSTOP)
        executor = ProcessExecutor(partial(ExecutorProcess, template, 0))
        threading.Timer(0.5, executor.close).start()
        with pytest.raises(ExecutorExitError):
            executor.prepare()
        os.kill(template.pid, signal.SIGKILL)
        with pytest.raises(LivestageError, match=r"FaultyModel.*SIGKILL"):
            template.wait_for_refusal()
        assert template.wait_for_refusal() is None


@pytest.mark.parametrize("phase", ["worker_start", "loading", "loaded"])
def test_hung_template_is_replaced(manifest, monkeypatch, phase):
    monkeypatch.setattr("livestage.executor.template.TIMEOUTS", Timeouts(trend_s=0.1))
    with contextlib.closing(ExecutorTemplate(manifest, 1)) as template:
        executor, pid = ProcessExecutor(partial(ExecutorProcess, template, 0)), template.pid
        if phase == "loaded":
            template.wait_for_refusal()
        os.kill(pid, signal.SIGSTOP)
        if phase == "worker_start":
            assert template.wait_for_refusal(timeout_s=3) is None
        elif phase == "loading":
            threading.Timer(0.5, executor.interrupt).start()
            with pytest.raises(ExecutorExitError, match="interrupted"):
                executor.initialize()
        assert executor.initialize() == manifest.stages[0].initial_digest
        assert has_exited(pid)


def test_refusal_ends_with_its_cause(manifest, monkeypatch, tmp_path):
    (tmp_path / "tests.py").touch()  # Hides the model's package.
    with monkeypatch.context() as patch:
        patch.syspath_prepend(tmp_path)
        template = ExecutorTemplate(manifest, 1)
    with contextlib.closing(template):
        executor = ProcessExecutor(partial(ExecutorProcess, template, 0))
        with pytest.raises(TemplateRefusalError, match=r"tests\.executor"):
            executor.initialize()
        assert executor.initialize() == manifest.stages[0].initial_digest


def test_model_can_terminate_a_process_that_it_forks(stages):
    expected = run_step(create_local_stages(create_job()), 1)
    assert run_step(stages, 1, Fault.TERMINATE_CHILD) == expected


def test_close_frees_everything_but_referenced_images(template):
    descriptor_count, files = len(os.listdir("/proc/self/fd")), list_image_files("self")
    executor = ProcessExecutor(partial(ExecutorProcess, template, 0))
    executor.initialize()
    image = executor.capture()
    for _ in range(3):
        executor.interrupt()
        executor.load(image)
    executor.close()
    wait_until(lambda: not list_children(template.pid))
    assert image.find_corrupt_chunk() is None
    with pytest.raises(ExecutorExitError, match="closed"):
        executor.initialize()
    del image
    assert (len(os.listdir("/proc/self/fd")), list_image_files("self")) == (descriptor_count, files)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_downloaded_image_is_not_copied_and_is_reused_only_after_its_last_slice(
    template, stages, is_replaced
):
    executor = stages[0]
    executor.load(image := download_image(executor.capture()))
    if is_replaced:
        executor.interrupt()
        executor.load(image)
        wait_until(lambda: len(list_children(template.pid)) == 1)
    inode, pinned, contents = get_inode(image), image.data[:600], bytes(image.data[:600])
    del image
    assert inode in list_image_files(*list_children(template.pid))

    def list_used_inodes(steps):
        return {get_inode(executor.capture()) for step in steps if run_step(stages, step)}

    assert inode not in list_used_inodes(range(1, 5))
    assert pinned == contents
    del pinned
    assert inode in list_used_inodes(range(5, 8))


def test_pins_rollbacks_and_restarts_stay_within_three_images(template, stages):
    executor, other_files = stages[0], list_image_files("self") - {get_inode(stages[0].capture())}
    for step in range(1, 25):
        if step % 6 == 1:
            pinned = executor.capture()
        if step % 8 == 0:
            executor.interrupt()
        if step % 4 == 0:
            executor.load(executor.capture())
        run_step(stages, step)
        assert pinned.find_corrupt_chunk() is None
        files = list_image_files(*list_children(template.pid)) | list_image_files("self")
        assert len(files - other_files) == 3


def test_download_replaces_a_pooled_image(template, stages):
    (pid,) = list_children(template.pid)
    run_step(stages, 1)
    assert len(list_image_files(pid)) == 3
    stages[0].prepare()
    download = SharedMemory.allocate(4096)
    run_step(stages, 2)
    wait_until(lambda: len(list_image_files(pid)) == 2)
    del download
    run_step(stages, 3)
    assert len(list_image_files(pid)) == 3


def test_second_executor_shares_an_image_and_does_not_reuse_it(template, stages):
    expected, second = create_local_stages(create_job()), create_local_stages(create_job())
    second[0] = ProcessExecutor(partial(ExecutorProcess, template, 0))
    second[0].load(stages[0].capture())
    shared_inode = get_inode(stages[0].capture())
    assert get_inode(second[0].capture()) == shared_inode
    results = [run_step(expected, step) for step in range(1, 6)]
    for pipeline in (stages, second):
        assert [run_step(pipeline, step) for step in range(1, 5)] == results[:4]
    for step in range(5, 8):
        run_step(second, step)
        assert get_inode(second[0].capture()) != shared_inode
    assert run_step(stages, 5) == results[4]


def test_sharded_steps_have_the_bits_of_an_executor_in_this_process():
    job = sharded.create_job(gradient_bits=4, optimizer="adamw")
    expected, actual = LocalPipeline(job), LocalPipeline(job)
    with (
        contextlib.closing(ExecutorTemplate(build_manifest(job), 1)) as template,
        contextlib.closing(ProcessExecutor(partial(ExecutorProcess, template, 0))) as executor,
    ):
        assert template.wait_for_refusal() is None
        executor.initialize()
        actual.executors[0] = executor
        for seed in range(2):
            for pipeline in (expected, actual):
                pipeline.run_step(create_composed_batch(seed))
            assert (actual.pieces, actual.results) == (expected.pieces, expected.results)
        executor.begin_step(actual.spec, b"")
        with pytest.raises(CorruptDataError, match="gradient slice 0"):
            executor.load_sum(0, actual.sums[0][0][:-1])


def test_ping_changes_no_result(stages, monkeypatch):
    executor, methods, send_request = stages[0], [], ExecutorProcess.send_request

    def record_request(process, method, *arguments, **keywords):
        methods.append(method)
        send_request(process, method, *arguments, **keywords)

    def run_backward(index, gradient):
        executor.ping_process()
        return ProcessExecutor.backward(executor, index, gradient)

    monkeypatch.setattr(ExecutorProcess, "send_request", record_request)
    monkeypatch.setattr(executor, "backward", run_backward)
    assert run_step(stages, 1) == run_step(create_local_stages(create_job()), 1)
    assert methods[methods.index("backward") - 1] == "ping"


@pytest.mark.parametrize(
    ("job_source", "expected"),
    [
        ("", ", which has another release of livestage: install"),
        ("import absent_package", ", which cannot import livestage .*absent_package"),
        (f"COMPUTE_VERSION = {COMPUTE_VERSION}", "$"),
    ],
)
def test_exit_under_another_interpreter_names_the_cause(manifest, tmp_path, job_source, expected):
    (tmp_path / "livestage/protocol").mkdir(parents=True)
    (tmp_path / "livestage/protocol/job.py").write_text(job_source)
    interpreter = tmp_path / "python"
    interpreter.write_text(f'#!/bin/sh\nPYTHONPATH="{tmp_path}" exec "{sys.executable}" -S "$@"\n')
    interpreter.chmod(0o700)
    config = msgspec.structs.replace(manifest.config, python=str(interpreter))
    with (
        contextlib.closing(ExecutorTemplate(msgspec.structs.replace(manifest, config=config), 1)) as template,
        pytest.raises(LivestageError, match=f"under python = '.*/python'{expected}"),
    ):
        template.wait_for_refusal()
