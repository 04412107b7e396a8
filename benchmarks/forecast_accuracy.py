"""Train the forecaster on the first 80% of a data set, and score it on the last 20%.

python benchmarks/forecast_accuracy.py milan-10min
python benchmarks/forecast_accuracy.py cesnet-hourly --value-column n_bytes --option log_scale=true

By default a real cluster trains it, through `livestage feed`, `export` and `evaluate`. To choose options, use
--validation: a plain PyTorch loop then trains on the first 64% and scores the next 16%.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import safetensors.torch
import torch

from livestage.compute.model import load_model
from livestage.feed.column_names import normalize_name
from livestage.feed.schema import Schema
from livestage.forecasting.dataset import load_series
from livestage.forecasting.evaluation import Forecaster
from livestage.forecasting.jobs import create_forecaster_job, iterate_series_batches
from livestage.forecasting.scoring import evaluate_forecaster
from livestage.testbed.cluster import LocalCluster

TRAIN_FRACTION = 0.8
REQUIRED_IMPROVEMENT = 0.1


def run_command(*arguments):
    command = [sys.executable, "-m", "livestage", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, check=True, text=True).stdout


def measure_on_cluster(job, arguments):
    shared = [
        f"--train-fraction={TRAIN_FRACTION}",
        *(f"--value-column={name}" for name in arguments.value_column),
    ]
    with tempfile.TemporaryDirectory() as directory:
        snapshot = Path(directory) / "forecaster.safetensors"
        with LocalCluster(
            Path(directory) / "cluster", job, job.stage_count * job.holders_per_stage
        ) as cluster:
            config = f"--config={cluster.client_config_path}"
            steps, seed = f"--steps={arguments.steps}", f"--seed={job.seed}"
            run_command("feed", arguments.data, config, steps, seed, "--wait", *shared)
            if (step := cluster.client.export_snapshot(snapshot)) != arguments.steps:
                sys.exit(f"exported step {step}, expected {arguments.steps}")
        return json.loads(run_command("evaluate", snapshot, "--data", arguments.data, "--json", *shared))


def measure_validation(job, arguments):
    all_series = load_series(
        arguments.data, Schema(value_columns=tuple(map(normalize_name, arguments.value_column)) or None)
    )
    all_series = [series.select_prefix(TRAIN_FRACTION) for series in all_series]
    torch.set_num_threads(1)
    torch.manual_seed(job.seed)
    model = load_model(job)
    module = model.build_stage(0, 1)
    optimizer = model.create_optimizer(module)
    scheduler = model.create_scheduler(optimizer)
    for payload in itertools.islice(
        iterate_series_batches(job, all_series, job.seed, TRAIN_FRACTION), arguments.steps
    ):
        batch = safetensors.torch.load(payload)
        optimizer.zero_grad()
        inputs = model.get_inputs(batch)
        output = module(*inputs) if isinstance(inputs, tuple) else module(inputs)
        model.compute_loss(output, batch).backward()
        torch.nn.utils.clip_grad_norm_(module.parameters(), job.max_gradient_norm)
        optimizer.step()
        scheduler.step()
    return msgspec.to_builtins(evaluate_forecaster(Forecaster(model, module), all_series, TRAIN_FRACTION))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("--value-column", action="append", default=[])
    parser.add_argument("--option", action="append", default=[], metavar="NAME=JSON")
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--validation", action="store_true")
    arguments = parser.parse_args()
    options = {name: json.loads(value) for name, value in (option.split("=") for option in arguments.option)}
    job = create_forecaster_job(3, 2, arguments.seed, **{"decay_steps": arguments.steps, **options})
    start_s = time.monotonic()
    evaluation = (measure_validation if arguments.validation else measure_on_cluster)(job, arguments)
    summary = {name: evaluation[name] for name in ("mean", "improvement")}
    summary["series_better_than_naive"] = sum(
        score["model"] < min(score["last_value"], score["day_before"] or score["last_value"])
        for score in evaluation["series"]
    )
    summary["series_count"] = len(evaluation["series"])
    print(json.dumps({**summary, "duration_s": round(time.monotonic() - start_s)}))
    if evaluation["improvement"] < REQUIRED_IMPROVEMENT:
        sys.exit(
            f"improvement is {evaluation['improvement']:.1%}, expected at least {REQUIRED_IMPROVEMENT:.0%}"
        )


if __name__ == "__main__":
    main()
