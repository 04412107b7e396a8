"""The cost model and the recommendations of `livestage check`."""

import json
import math

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from torch import nn
from transformers import LlamaConfig, LlamaForCausalLM

from livestage.cli.fleet_estimate import EXCHANGE_EFFICIENCY, Link, Workload, estimate_fleet, estimate_step_s
from livestage.cli.main import main
from livestage.cli.recommendation import MAX_UTILIZATION, SettingsSearch
from livestage.compute.check.profiles import (
    CodecProfile,
    JobScaling,
    MicrobatchSample,
    Split,
    StageCosts,
    StageScaling,
)
from livestage.compute.check.scaling import measure_scaling
from livestage.compute.manifest import build_manifest
from livestage.compute.model import ModuleModel
from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.job import JobConfig
from tests.compute import composed, sharded
from tests.compute.components import LAYERS, LENGTH, WIDTH

LINK = Link(1000, 0.01)
CONFIG = JobConfig(name="test", model="model:Model", stage_count=3)
STAGE = StageCosts(
    state_bytes=1_500_000_000,
    activation_bytes=12_500_000,
    gradient_bytes=12_500_000,
    forward_s=0.2,
    backward_s=0.2,
    update_s=0.4,
)
WORKLOAD = Workload(CONFIG, 4, 0, [STAGE] * 3)


def test_estimates_follow_link_rate_latency_and_utilization():
    estimate = estimate_fleet(WORKLOAD, LINK, step_period_s=2)
    record_share = LINK.estimate_transfer_s(25e6) / 2
    assert estimate.migration_s == pytest.approx(LINK.estimate_transfer_s(1.5e9) / (1 - record_share) / 0.6)
    assert estimate.disk_bytes_per_day > 25_000_000 * 43_200
    assert 0.8 < estimate.step_s < 2
    assert estimate_step_s(WORKLOAD, Link(1000, 0.11)) == pytest.approx(estimate.step_s + 0.2)
    assert estimate_fleet(WORKLOAD, Link(10, 0), step_period_s=2).period_s >= 20
    # A larger `max_lag_steps` shortens the checkpoint interval.
    lagging = replace(WORKLOAD, config=replace(CONFIG, max_lag_steps=16))
    assert estimate_fleet(lagging, LINK, 2).disk_bytes_per_day > estimate.disk_bytes_per_day


def test_sharded_estimates_follow_the_size_of_the_gradient():
    config = replace(CONFIG, data_parallel_size=4, microbatch_count=16)
    small, large = (
        estimate_fleet(Workload(config, 16, 0, [replace(STAGE, sum_bytes=size)] * 3), LINK, 10)
        for size in (50_000_000, 400_000_000)
    )
    assert large.step_s - small.step_s == pytest.approx(
        LINK.estimate_transfer_s(1.5 * 350e6) / EXCHANGE_EFFICIENCY
    )
    assert large.disk_bytes_per_day / 8640 < 400e6 + STAGE.state_bytes / 2
    assert 50e6 < small.disk_bytes_per_day / 8640 <= large.disk_bytes_per_day / 8640 - 350e6


def create_search(link, period_s, memory_bytes=math.inf, **settings):
    """Return a search with about the costs of the reference job."""
    samples = {
        precision: [
            MicrobatchSample(
                row_count=rows,
                activation_bytes=168_000 * rows,
                gradient_bytes=168_000 * rows,
                forward_s=row_s * (rows + 1),
                backward_s=row_s * (rows + 1),
                memory_bytes=3_000_000 * rows,
                weight_gradient_s=0.02 + 2 * rows * row_s,
            )
            for rows in (1, 4, 16)
        ]
        for precision, row_s in (("float32", 0.005), ("int8", 0.0015))
    }
    stage = StageScaling(state_bytes=10**9, parameter_count=83_000_000, apply_s=0.1, samples=samples)
    codecs = {bits: CodecProfile(size=bits / 8, encode_s=3e-10, add_s=3e-10) for bits in (32, 8, 4, 2)}
    config = replace(CONFIG, stage_count=24, **settings)
    splits = {24: Split([stage] * 24)}
    scaling = JobScaling(config=config, row_count=64, batch_bytes=6400, splits=splits, codecs=codecs)
    return SettingsSearch(scaling, link, period_s, memory_bytes), config


def test_largest_batch_fits_the_period_and_larger_microbatches_do_not():
    search, config = create_search(LINK, 2)
    workload = search.find_best_batch(config)
    count = workload.config.microbatch_count
    larger = search.predict_workload(config, workload.row_count // count + 1, count)
    assert estimate_step_s(workload, LINK) <= 2 * MAX_UTILIZATION < estimate_step_s(larger, LINK)
    assert create_search(LINK, 0.2)[0].find_best_batch(config) is None


def test_recommendation_follows_fleet_size_and_link_rate():
    search, _ = create_search(LINK, 3)
    quantized = search.recommend_settings(200, 240, allows_approximations=True)
    expected = {
        "data_parallel_size": "auto",
        "holders_per_stage": 10,
        "matmul_precision": "int8",
        "update_delay": 1,
    }
    assert quantized.settings.items() >= expected.items()
    exact = search.recommend_settings(200, 240, allows_approximations=False)
    assert (exact.settings["data_parallel_size"], exact.settings["matmul_precision"]) == (1, "float32")
    assert quantized.row_count > 4 * exact.row_count
    assert search.recommend_settings(48, 72, True).settings["data_parallel_size"] == 1
    fast_search, _ = create_search(Link(100_000, 0.001), 10)
    assert fast_search.recommend_settings(200, 240, False).settings["data_parallel_size"] == "auto"


def test_recommendation_is_not_slower_than_the_job_and_keeps_the_memory_limit():
    settings = {"data_parallel_size": 4, "matmul_precision": "int8", "gradient_bits": 2, "boundary_bits": 8}
    search, config = create_search(LINK, 2, holders_per_stage=10, **settings)
    unlimited = search.recommend_settings(200, 240, True)
    assert unlimited.row_count >= search.find_best_batch(config).row_count
    limit_bytes = unlimited.peak_memory_bytes - 100e6
    limited = create_search(LINK, 2, limit_bytes, **settings)[0].recommend_settings(200, 240, True)
    assert limited.peak_memory_bytes <= limit_bytes and limited.row_count < unlimited.row_count
    assert create_search(LINK, 2, 3e9)[0].recommend_settings(200, 240, True) is None


class RepeatedBlocks(ModuleModel):
    def build_module(self):
        sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 2, "vocab_size": 50}
        return LlamaForCausalLM(LlamaConfig(**sizes, num_hidden_layers=6, use_cache=False))

    def create_example_batch(self):
        return {"tokens": np.arange(32).reshape(4, 8)}

    def get_inputs(self, batch):
        return batch["tokens"]

    def compute_loss(self, output, batch):
        return output.logits.square().mean()


@pytest.mark.parametrize(
    ("model", "options", "max_stage_count"),
    [
        (f"{__name__}:RepeatedBlocks", {}, 8),
        ("livestage.forecasting.model:TrafficForecaster", {"block_count": 6}, 6),
    ],
)
def test_three_timed_blocks_give_the_sizes_of_every_split(model, options, max_stage_count):
    job, totals = JobConfig(name="blocks", model=model, stage_count=2, options=options), set()
    splits = measure_scaling(job, lambda _, total: totals.add(total)).splits
    assert (totals, sorted(splits)) == ({3}, list(range(1, max_stage_count + 1)))
    job = replace(job, stage_count=4, split_points=splits[4].split_points or msgspec.UNSET)
    expected = [stage.state_bytes for stage in build_manifest(job).stages]
    assert [stage.state_bytes for stage in splits[4].stages] == pytest.approx(expected, rel=0.1)


def run_check(directory, capsys, job, *options, status=0):
    save_config(directory / "job.toml", job)
    with pytest.raises(SystemExit, match=str(status)):
        main(["check", str(directory / "job.toml"), *options])
    output = capsys.readouterr()
    return output.err if status else output.out


def test_recommended_settings_form_a_job_that_passes_the_check(tmp_path, capsys):
    job = sharded.create_job(shard_count=1)
    output = run_check(
        tmp_path,
        capsys,
        job,
        "--servers",
        "30",
        "--step-period-s",
        "0.2",
        "--output",
        str(path := tmp_path / "sized.toml"),
    )
    assert "rows fit a period of 0.2 s" in output
    recommended = load_config(path, JobConfig)
    assert recommended.has_auto_layout and 24 <= recommended.stage_count * recommended.holders_per_stage <= 30
    assert "a new file" in run_check(tmp_path, capsys, job, "--servers", "30", "-o", str(path), status=1)
    assert json.loads(run_check(tmp_path, capsys, recommended, "--json"))["stages"][0]["sum_bytes"] > 0


@pytest.mark.parametrize(("layer", "microbatch_count"), [("BatchNorm", 1), ("BatchNorm", 4), ("Counter", 1)])
def test_recommendation_keeps_a_microbatch_count_that_affects_the_result(
    tmp_path, capsys, layer, microbatch_count
):
    job = composed.create_job(layers=[layer], microbatch_count=microbatch_count)
    report = json.loads(run_check(tmp_path, capsys, job, "--servers", "30", "--step-period-s", "1", "--json"))
    assert "define compute_loss_weight" in report["shard_refusal"]
    for name in ("largest_batch", "exact", "quantized"):
        assert report[name]["settings"].items() >= {
            ("data_parallel_size", 1),
            ("microbatch_count", microbatch_count),
        }


def test_later_block_that_rejects_one_row_keeps_the_microbatch_count(tmp_path, capsys, monkeypatch):
    def create_layer():
        return nn.Sequential(nn.Flatten(), nn.BatchNorm1d(LENGTH * WIDTH), nn.Unflatten(1, (LENGTH, WIDTH)))

    monkeypatch.setitem(LAYERS, "FlatBatchNorm", create_layer)
    job = composed.create_job(layers=["FlatBatchNorm"], optimizer="adamw", scheduler="warmup")
    report = json.loads(run_check(tmp_path, capsys, job, "--servers", "30", "--json"))
    assert report["exact"]["settings"]["microbatch_count"] == job.microbatch_count


def test_failing_model_gets_its_own_error_and_no_job_file(tmp_path, capsys, monkeypatch):
    monkeypatch.setattr(composed.Composed, "compute_loss", lambda _, output, batch: batch["missing"])
    options = ("--servers", "30", "--output", str(path := tmp_path / "sized.toml"))
    assert "KeyError: 'missing'" in run_check(tmp_path, capsys, composed.create_job(), *options, status=1)
    assert not path.exists()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--servers", "5"], "--servers is 5, but 3 stages need 6"),
        (["--servers", "9", "--min-servers", "10"], "--min-servers is 10; expected 6 to 9"),
        (["--min-servers", "9"], "--min-servers needs --servers"),
    ],
)
def test_impossible_fleet_sizes_are_refused(tmp_path, capsys, options, message):
    assert message in run_check(tmp_path, capsys, composed.create_job(), *options, status=1)
