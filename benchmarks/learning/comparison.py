"""Compare each approximation's validation loss with that of float32, from the same weights and batches.

python -m benchmarks.learning --data cesnet-hourly --value-column n_bytes --results learning.jsonl

Each run trains on one core with the workers' executor. Runs that are already in --results are not repeated.
The command fails if an approximation raises the mean loss by more than 1%, or if `update_delay` loses at
equal wall time.
"""

import argparse
import itertools
import json
import multiprocessing
import statistics
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

import torch
from msgspec.structs import replace

from benchmarks.learning.tasks import load_text_batches, load_traffic_batches
from livestage.compute.model import load_model
from livestage.compute.numerics import activate_profile
from livestage.forecasting.jobs import create_dense_job
from livestage.protocol.job import COMPUTE_VERSION
from tests.compute.pipeline import LocalPipeline

MAX_LOSS_INCREASE = 0.01
STAGE_COUNT = 7
MICROBATCH_COUNT = 4
LEARNING_RATES = {"text": 1e-3, "traffic": 3e-4}

BASELINE = "float32"
CONTROL = "half-batch"
"""Float32 on half of each batch's rows. It shows how sensitive a task's loss is."""
DELAY, EQUAL_TIME = "delay", "no-delay-equal-time"
EQUAL_TIME_STEP_FRACTION = 0.73
"""The steps that the reference job completes without `update_delay`, for each one with it."""
INT8, BOUNDARY_16, BOUNDARY_8 = {"matmul_precision": "int8"}, {"boundary_bits": 16}, {"boundary_bits": 8}
GRADIENTS = {bits: {"data_parallel_size": 4, "gradient_bits": bits} for bits in (2, 4, 8)}
VARIANTS = {
    BASELINE: {},
    **{f"all-{bits}": INT8 | BOUNDARY_16 | GRADIENTS[bits] for bits in (2, 4)},
    "int8": INT8,
    "boundary-16": BOUNDARY_16,
    "boundary-8": BOUNDARY_8,
    "all-2-boundary-8": INT8 | BOUNDARY_8 | GRADIENTS[2],
    **{f"gradient-{bits}": fields for bits, fields in GRADIENTS.items()},
    CONTROL: {},
    DELAY: INT8 | BOUNDARY_8 | GRADIENTS[2] | {"update_delay": 1},
    EQUAL_TIME: INT8 | BOUNDARY_8 | GRADIENTS[2],
}


class Run(NamedTuple):
    variant: str
    task: str
    seed: int
    learning_rate: float
    width: int
    token_count: int
    step_count: int


def create_job(run):
    job = create_dense_job(STAGE_COUNT, run.width, run.token_count, MICROBATCH_COUNT, seed=run.seed)
    options = {"learning_rate": run.learning_rate, "decay_steps": run.step_count, "log_scale": True}
    model = "benchmarks.learning.text_model:TextModel" if run.task == "text" else job.model
    return replace(job, model=model, options=job.options | options, **VARIANTS[run.variant])


def train_model(run, arguments):
    activate_profile(1)
    job = create_job(run)
    model, pipeline = load_model(job), LocalPipeline(replace(job, compute_version=COMPUTE_VERSION))
    selection = (model.options, run.seed, run.step_count)
    if run.task == "text":
        training, validation = load_text_batches(*selection)
    else:
        training, validation = load_traffic_batches(arguments.data, arguments.value_column, *selection)
    if run.variant == CONTROL:
        training = [{name: array[: len(array) // 2] for name, array in batch.items()} for batch in training]
    training_losses = [pipeline.run_step(batch).loss for batch in training]
    module = model.build_stage(0, 1)
    with tempfile.TemporaryDirectory() as directory, torch.no_grad():
        module.load_state_dict(pipeline.load_weights(Path(directory)))
        batches = [{name: torch.from_numpy(array) for name, array in batch.items()} for batch in validation]
        losses = [model.compute_loss(module(model.get_inputs(batch)), batch).item() for batch in batches]
    return {
        "run": run._asdict(),
        "parameter_count": sum(parameter.numel() for parameter in module.parameters()),
        "validation_loss": statistics.fmean(losses),
        "training_losses": training_losses,
    }


def load_losses(path):
    results = map(json.loads, path.read_text().splitlines())
    return {Run(**result["run"]): result["validation_loss"] for result in results}


def train_missing_runs(runs, arguments):
    context = multiprocessing.get_context("spawn")
    with (
        arguments.results.open("a") as file,
        ProcessPoolExecutor(arguments.processes, context, max_tasks_per_child=1) as executor,
    ):
        losses = load_losses(arguments.results)
        futures = [executor.submit(train_model, run, arguments) for run in runs if run not in losses]
        for index, future in enumerate(as_completed(futures), 1):
            file.write(json.dumps(future.result()) + "\n")
            file.flush()
            print(f"Finished run {index} of {len(futures)}", file=sys.stderr)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True, help="a JSON Lines file")
    parser.add_argument("--data", type=Path, help="the traffic task's CSV file or directory")
    parser.add_argument("--value-column", action="append", default=[])
    parser.add_argument("--tasks", nargs="+", choices=LEARNING_RATES, default=list(LEARNING_RATES))
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--baseline", choices=VARIANTS, default=BASELINE)
    parser.add_argument("--seeds", nargs="+", type=int, default=[0, 1, 2])
    parser.add_argument("--learning-rate", type=float, help=f"default: {LEARNING_RATES}")
    parser.add_argument("--width", type=int, default=512)
    parser.add_argument("--tokens", type=int, default=512, help="per step")
    parser.add_argument("--steps", type=int, default=400)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    if "traffic" in arguments.tasks and arguments.data is None:
        parser.error("the traffic task needs --data")
    return arguments


def compare_variants(arguments):
    def list_runs(variant, task):
        learning_rate = arguments.learning_rate or LEARNING_RATES[task]
        step_count = round(arguments.steps * (EQUAL_TIME_STEP_FRACTION if variant == EQUAL_TIME else 1))
        sizes = (arguments.width, arguments.tokens, step_count)
        return [Run(variant, task, seed, learning_rate, *sizes) for seed in arguments.seeds]

    cases = list(itertools.product(dict.fromkeys([arguments.baseline, *arguments.variants]), arguments.tasks))
    train_missing_runs([run for case in cases for run in list_runs(*case)], arguments)
    all_losses, failures = load_losses(arguments.results), []
    for variant, task in cases:
        losses, baseline = (
            [all_losses[run] for run in list_runs(name, task)] for name in (variant, arguments.baseline)
        )
        increase = sum(losses) / sum(baseline) - 1
        by_seed = " ".join(f"{loss / exact - 1:+.2%}" for loss, exact in zip(losses, baseline, strict=True))
        print(f"{variant:20}{task:8}{statistics.fmean(losses):.4f} {increase:+.2%}, by seed {by_seed}")
        if variant not in (CONTROL, EQUAL_TIME) and not increase <= MAX_LOSS_INCREASE:
            failures.append(f"{variant} on {task} raises the loss by more than {MAX_LOSS_INCREASE:.0%}")
    for task in arguments.tasks if {DELAY, EQUAL_TIME} <= set(arguments.variants) else ():
        delayed, undelayed = (
            sum(all_losses[run] for run in list_runs(name, task)) for name in (DELAY, EQUAL_TIME)
        )
        if not delayed < undelayed:
            failures.append(f"{DELAY} on {task} does not beat {EQUAL_TIME}")
    if failures:
        sys.exit("; ".join(failures))
