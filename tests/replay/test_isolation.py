"""Replay gives each stage and revision its own process, as workers do."""

import contextlib
import subprocess
import sys
from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from livestage.compute.manifest import build_manifest
from livestage.executor.handle import ExecutorProcess, ProcessExecutor
from livestage.executor.template import ExecutorTemplate
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.revisions import apply_revision, create_revision
from livestage.replay import executors, replay_states
from tests.compute import composed
from tests.compute.composed import create_job
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import create_configured_job
from tests.replay.global_models import GlobalSettings, create_batch
from tests.replay.logs import create_entry, write_log


class WorkerPipeline(LocalPipeline):
    revision = None

    def start_executors(self, stack, initial_manifest, revision):
        images = [executor.capture() for executor in self.executors]
        template = ExecutorTemplate(apply_revision(initial_manifest, revision), 1)
        stack.callback(template.close)
        self.revision = revision
        self.executors = [
            ProcessExecutor(partial(ExecutorProcess, template, stage, is_replaying=True))
            for stage in range(len(images))
        ]
        for executor, image in zip(self.executors, images, strict=True):
            executor.load(image)

    def create_spec(self, batch):
        spec = super().create_spec(batch)
        return replace(spec, plan=replace(spec.plan, revision=self.revision))


def test_new_job_may_not_count_layers_in_a_class_attribute():
    with pytest.raises(
        InvalidInputError, match=r"changes the .* class attribute .*CountedBlock\.block_count"
    ):
        build_manifest(create_job(GlobalSettings, stage_count=2, counts_blocks=True))


def test_global_variables_reach_no_other_stage_or_revision(tmp_path):
    manifest = build_manifest(create_job(GlobalSettings, stage_count=2, activation="GELU"))
    pipeline, entries = WorkerPipeline(manifest.config), []
    options = {"counts_blocks": True}
    revised = replace(manifest, config=replace(manifest.config, options=options), revision=1)
    with contextlib.ExitStack() as stack:
        entries.append(create_entry(pipeline, create_batch(1)))
        pipeline.start_executors(stack, manifest, create_revision(manifest, revised))
        entries.append(create_entry(pipeline, create_batch(2)))
        expected = pipeline.export(tmp_path / "expected").read_bytes()
    write_log(tmp_path / "log", manifest, entries)
    # This process has already constructed the model.
    script = "import sys, livestage.replay; livestage.replay.replay_log(*sys.argv[1:], core_count=1)"
    subprocess.run([sys.executable, "-c", script, tmp_path / "log", tmp_path / "actual"], check=True)
    assert (tmp_path / "actual").read_bytes() == expected


def test_stages_that_end_one_after_another_share_a_template(monkeypatch):
    monkeypatch.setattr(executors, "ExecutorTemplate", create_template := Mock())
    manifest, pool = build_manifest(create_configured_job()), executors.ReplayExecutors()
    for stage in range(2):
        pool.open_executor(manifest, stage)
        pool.close_executor(stage)
    assert create_template.call_count == 1


def test_replay_loads_version_0_as_workers_do(tmp_path):
    """Without `compute_version`, a load reorders this scheduler's dict."""
    job = create_configured_job(is_legacy=True, scheduler="piecewise")
    pipeline, manifest = LocalPipeline(job), build_manifest(job)
    stages = zip(manifest.stages, pipeline.digests, strict=True)
    manifest = replace(
        manifest, config=job, stages=tuple(replace(item, initial_digest=digest) for item, digest in stages)
    )
    for executor in pipeline.executors:
        executor.load(executor.capture())
    entries = [create_entry(pipeline, composed.create_batch(seed)) for seed in range(5)]
    write_log(tmp_path / "log", manifest, entries)
    assert replay_states(tmp_path / "log").step == 5
