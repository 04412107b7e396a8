"""A model with dropout, BatchNorm and a long warm-up, in which a test can stop a worker at an exact point.

While the file `<gate_directory>/<pid>.<phase>` exists, that worker blocks in that phase of its next step.
A worker's process id is also the process group of its template. While `<gate_directory>/slow` exists, every
forward pass takes `SLOW_PASS_S` longer.
"""

import json
import os
import time
from pathlib import Path

import numpy
import torch
from torch import nn

from livestage.compute.model import PipelineModel, map_gradient, split_sequential

WARM_UP_STEP_COUNT = 10_000
MICROBATCH_COUNT = 2
"""Of each shard."""
SLOW_PASS_S = 0.25
FEATURE_COUNT = 8
MAX_FEATURE = 1000.0
RANGE_ERROR = f"features exceed {MAX_FEATURE}"


def get_worker_pid():
    """An executor with idle priority has a session of its own, and `os.getppid` gives model code no id."""
    if os.sched_getscheduler(0) != os.SCHED_BATCH:
        return os.getpgrp()
    return os.getpgid(int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[1]))


def wait_at_gate(gate_directory, phase, step, weight=None):
    """On arrival, write `step`, the executor's process id and the address of `weight` to `<gate>.reached`."""
    gate = Path(gate_directory, f"{get_worker_pid()}.{phase}")
    if gate.exists():
        arrival = {"step": step, "pid": os.getpid(), "address": None if weight is None else weight.data_ptr()}
        Path(f"{gate}.new").write_text(json.dumps(arrival))
        Path(f"{gate}.new").replace(f"{gate}.reached")
        while gate.exists():
            time.sleep(0.005)


class Block(nn.Module):
    def __init__(self, input_width, width, hidden_width, output_width, gate_directory):
        super().__init__()
        self.first = nn.Linear(input_width, hidden_width)
        self.rest = nn.Sequential(
            nn.BatchNorm1d(hidden_width),
            nn.Tanh(),
            nn.Dropout(0.1),
            nn.Linear(hidden_width, width),
            nn.Linear(width, output_width),
        )
        self.gate_directory = gate_directory

    def forward(self, inputs):
        step = int(self.rest[0].num_batches_tracked) // MICROBATCH_COUNT + 1
        wait_at_gate(self.gate_directory, "forward", step, self.first.weight)
        if Path(self.gate_directory, "slow").exists():
            time.sleep(SLOW_PASS_S)
        hidden = map_gradient(
            self.first(inputs),
            lambda _: wait_at_gate(self.gate_directory, "backward", step, self.first.weight),
        )
        return self.rest(hidden)


class GatedModel(PipelineModel):
    source_modules = (__name__,)
    allows_microbatch_effects = True  # The gates and the range test change no result.

    def __init__(self, gate_directory, width, hidden_width):
        self.gate_directory, self.width, self.hidden_width = gate_directory, width, hidden_width

    def build_stage(self, stage, stage_count):
        def build_block():
            input_width = FEATURE_COUNT if stage == 0 else self.width
            output_width = 1 if stage == stage_count - 1 else self.width
            return Block(input_width, self.width, self.hidden_width, output_width, self.gate_directory)

        return split_sequential([build_block] * stage_count, stage, stage_count)

    def create_example_batch(self):
        return create_batch(0, 16)

    def get_inputs(self, batch):
        if batch["features"].max() > MAX_FEATURE:
            raise ValueError(RANGE_ERROR)
        return batch["features"]

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["targets"])

    def create_scheduler(self, optimizer):
        def get_factor(step):
            """It runs inside the update, which is the native one unless it refers to `optimizer`."""
            wait_at_gate(self.gate_directory, "update", step)
            if step > 0:  # The constructor calls it with 0.
                wait_at_gate(self.gate_directory, "step_end", step)
            return min(1.0, (step + 1) / WARM_UP_STEP_COUNT)

        return torch.optim.lr_scheduler.LambdaLR(optimizer, get_factor)


class ShardedGatedModel(GatedModel):
    def compute_loss_weight(self, batch):
        return len(batch["targets"])


def create_batch(seed, row_count):
    features = numpy.random.default_rng(seed).standard_normal((row_count, FEATURE_COUNT), numpy.float32)
    return {"features": features, "targets": features.sum(1, keepdims=True)}
