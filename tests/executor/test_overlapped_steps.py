"""Executor processes run two steps and several shards at once, with the bits of a serial execution."""

import contextlib
from functools import partial

import pytest

from livestage.compute.manifest import build_manifest
from livestage.compute.state.images import MAX_POOLED_IMAGE_COUNT
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate
from livestage.protocol.batches import encode_batch
from livestage.protocol.executors import ExecutorExitError
from tests.compute.delayed import OverlappedRun, create_batch, create_delayed_job, run_serial_steps
from tests.compute.pipeline import LocalPipeline
from tests.executor.processes import list_children, list_image_files


def test_processes_equal_serial_execution_also_after_restart():
    manifest = build_manifest(create_delayed_job("int8", bits=2))
    specs, batches, expected = run_serial_steps(LocalPipeline(manifest.config))
    with contextlib.ExitStack() as stack:
        template = stack.enter_context(contextlib.closing(ExecutorTemplate(manifest, 1)))
        executors = [ProcessExecutor(partial(ExecutorProcess, template, stage)) for stage in range(3)]
        for executor in executors:
            stack.callback(executor.close)
            executor.initialize()
        run = OverlappedRun(executors, seed=0)
        run.run_steps(specs[:5], batches[:5])
        assert (
            max(len(list_image_files(pid)) for pid in list_children(template.pid)) <= MAX_POOLED_IMAGE_COUNT
        )
        image = executors[1].capture()
        executors[1].interrupt()
        executors[1].load(image)
        run.run_steps(specs[5:], batches[5:])
    assert run.digests == expected


def test_hidden_write_to_weights_ends_the_process_before_another_shard_reads_it():
    manifest = build_manifest(create_delayed_job(kind="hidden_write"))
    batch = create_batch(0)
    batch["features"] *= 1e6
    with (
        contextlib.closing(ExecutorTemplate(manifest, 1)) as template,
        contextlib.closing(ProcessExecutor(partial(ExecutorProcess, template, 0))) as executor,
    ):
        executor.initialize()
        executor.begin_step(LocalPipeline(manifest.config).create_spec(batch), b"")
        executor.begin_shard(0, encode_batch(batch))
        with pytest.raises(ExecutorExitError, match="SIGSEGV"):
            executor.forward(0, b"")
