"""Equal bits on CPUs of other vendors and vector widths, emulated by qemu-user, and on other core counts."""

import itertools
import json
import math
import os
import subprocess
from pathlib import Path

import pytest
import safetensors.numpy
from msgspec.structs import replace

from livestage.compute.manifest import build_manifest
from livestage.compute.numerics import activate_profile, compute_fingerprint
from livestage.forecasting.jobs import create_forecaster_job, iterate_batches
from livestage.protocol.job import JobConfig
from tests.compute.pipeline import LocalPipeline
from tests.numerics import models
from tests.numerics.emulation import EMULATED_CPUS, create_python_command
from tests.numerics.workloads import compute_digests
from tests.replay.logs import create_entry, write_log

STEP_COUNT = 3
REPOSITORY = Path(__file__).parents[2]
HOSTS = [(None, 3), *zip(EMULATED_CPUS, (1, 2), strict=True)]


def run_python(cpu: str | None, *arguments: object) -> str:
    command = create_python_command(cpu, *map(str, arguments))
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


def create_forecaster_run() -> tuple[JobConfig, list]:
    job = create_forecaster_job(stage_count=2, batch_rows=6)
    return job, list(map(safetensors.numpy.load, itertools.islice(iterate_batches(job, None, 0), STEP_COUNT)))


def create_user_run() -> tuple[JobConfig, list]:
    model = f"{models.__name__}:ConvolutionalLstm"
    job = JobConfig(name="user", model=model, stage_count=3, microbatch_count=2, max_gradient_norm=1)
    batches = [models.create_batch(seed) for seed in range(STEP_COUNT + 1)]
    batches[1]["history"][[0, 7], 0, 9] = (
        math.nan,
        math.inf,
    )  # The step is skipped, but its tensors are hashed.
    return job, batches


def create_int8_run() -> tuple[JobConfig, list]:
    job, batches = create_user_run()
    return replace(job, matmul_precision="int8"), batches


@pytest.mark.parametrize(("cpu", "core_count"), HOSTS)
def test_workloads_and_fingerprint_give_equal_bits(cpu: str | None, core_count: int) -> None:
    other = json.loads(run_python(cpu, "-m", "tests.numerics.workloads", core_count))
    assert other == {"fingerprint": compute_fingerprint(), "workloads": compute_digests()}


def test_emulated_cpus_give_different_bits_without_the_profile() -> None:
    source = "import torch; torch.manual_seed(0); x = torch.rand(70, 70); print((x @ x).sqrt().tolist())"
    assert len({run_python(cpu, "-c", source) for cpu in EMULATED_CPUS}) == len(EMULATED_CPUS)


@pytest.mark.parametrize(("cpu", "core_count"), HOSTS)
@pytest.mark.parametrize("create_run", [create_forecaster_run, create_user_run, create_int8_run])
def test_log_replays_to_equal_bits(tmp_path: Path, create_run, cpu: str | None, core_count: int) -> None:
    job, batches = create_run()
    manifest = build_manifest(job)
    activate_profile(4)
    pipeline = LocalPipeline(manifest.config)
    write_log(tmp_path / "log", manifest, [create_entry(pipeline, batch) for batch in batches])
    pipeline.export(tmp_path / "trained", full_state=True)

    source = "import sys; from livestage.cli.main import main; sys.exit(main())"
    options = ("--output", tmp_path / "replayed", "--full-state", "--cores", core_count)
    run_python(cpu, "-c", source, "replay", tmp_path / "log", *options)

    assert (tmp_path / "replayed").read_bytes() == (tmp_path / "trained").read_bytes()
