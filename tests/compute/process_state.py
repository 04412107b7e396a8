"""Models that use their process's clock, entropy, flags or global variables, or that edit the batch."""

import collections
import functools
import json
import logging
import math
import os
import random
import secrets
import socket
import time
import timeit
import uuid
import warnings
from datetime import UTC, date, datetime
from time import perf_counter
from typing import ClassVar

import numpy as np
import pandas as pd
import torch
from torch import nn

from tests.compute.components import WIDTH, Dense
from tests.compute.composed import IGNORED_LABEL, Composed
from tests.compute.hazards import TRIGGER_VALUE, Function

IMPORT_TIME = time.time()
TABLES = {}
STATISTICS = {}
SETTINGS = {}
SHIFTS = {}
VISIT_COUNTS = collections.defaultdict(int)
SEEN_WIDTHS = set()
DURATIONS_S = []
first_mean = None
is_doubling = False
has_warned = False
logged_call_count = 0
last_log_time = 0.0


@functools.lru_cache(maxsize=8)
def create_ramp(width):
    return torch.linspace(1, 2, width)


@functools.cache
def create_noise(width):
    return torch.rand(width)


def get_scale(is_large):
    return SETTINGS.setdefault("scale", 0.5) if is_large else SETTINGS.get("scale", 1.0)


class ShiftedLayer(Dense):
    def forward(self, values):
        return super().forward(values) + SHIFTS.get("output", 0.0)


class ProcessLayer(Dense):
    """Calls the method `action` once a feature reaches `threshold`."""

    class_tables: ClassVar = {}
    constant_tables: ClassVar = {}

    def __init__(self, action, threshold):
        super().__init__()
        self.action, self.threshold = action, threshold
        self.start_time, self.busy_s = time.time(), 0.0
        self.report_time = datetime.now(UTC)
        self.offset = os.getpid() % 7 + secrets.randbelow(5) + time.time() % 1

    def forward(self, values):
        scale = get_scale(self.action == "add_setting" and values.max() >= self.threshold)
        hidden = super().forward(values) * scale * (2 if is_doubling else 1)
        if values.max() < self.threshold:
            return hidden
        factor = FACTORS[self.action]() if self.action in FACTORS else getattr(self, self.action)(values)
        return hidden if factor is None else hidden * factor

    def print_duration(self, values):
        start_time = perf_counter()
        time.sleep(0.002)
        print(
            json.dumps({"duration_s": perf_counter() - start_time, "time": time.time(), "pid": os.getpid()})
        )

    def log_record(self, values):
        logging.getLogger(__name__).warning("run %s at %s", uuid.uuid4(), datetime.now().isoformat())

    def log_with_globals(self, values):
        global has_warned, logged_call_count, last_log_time
        logged_call_count += 1
        DURATIONS_S.append(time.time() - last_log_time)
        if not has_warned:
            warnings.warn("a feature is large", stacklevel=1)
            has_warned = True
        if time.time() - last_log_time > 60:
            print(f"{logged_call_count} calls, the slowest after {max(DURATIONS_S):.1f} s")
            last_log_time = time.time()

    def log_with_attributes(self, values):
        start_time = time.monotonic()
        self.busy_s += time.monotonic() - start_time
        if (datetime.now(UTC) - self.report_time).total_seconds() > 0:
            print(json.dumps({"age_s": time.time() - self.start_time, "busy_s": self.busy_s}))
            self.report_time = datetime.now(UTC)

    def use_build_values(self, values):
        return 1 + self.offset / 20 + IMPORT_TIME % 1

    def anneal_by_age(self, values):
        return 0.5 if time.time() - self.start_time > 3600 else 1.0

    def cache_table(self, values):
        if (key := len(values)) not in TABLES:
            TABLES[key] = torch.ones(key, 1, 1) * 1.5
        return TABLES[key] * self.constant_tables.setdefault("ramp", create_ramp(WIDTH))

    def cache_input_mean(self, values):
        return STATISTICS.setdefault("mean", values.mean().item())

    def cache_weights(self, values):
        return self.class_tables.setdefault("bias", self.linear.bias.detach().clone())

    def cache_unused_mean(self, values):
        global first_mean
        if first_mean is None:
            first_mean = values.mean()
        return first_mean if values.min() < -1000 else None

    def count_visits(self, values):
        VISIT_COUNTS["large"] += 1
        return 1.0 if VISIT_COUNTS["large"] < 1000 else 0.5

    def remember_width(self, values):
        factor = 1.0 if WIDTH in SEEN_WIDTHS else 2.0
        SEEN_WIDTHS.add(WIDTH)
        return factor

    def set_global_flag(self, values):
        global is_doubling
        is_doubling = True

    def shift_last_stage(self, values):
        SHIFTS["output"] = torch.ones(WIDTH)

    def use_double_precision(self, values):
        torch.set_default_dtype(torch.float64)
        factor = torch.tensor(1.1).float()
        torch.set_default_dtype(torch.float32)
        with torch.no_grad(), torch.autocast("cpu", enabled=False):
            return factor * 1.1

    def change_profile(self, values):
        torch.set_num_threads(2)
        torch.set_flush_denormal(True)
        torch.backends.mkldnn.enabled = True

    def disable_gradients(self, values):
        torch.set_grad_enabled(False)

    def use_autocast(self, values):
        with torch.autocast("cpu", torch.bfloat16):
            return self.linear(values).float()

    def reseed_generators(self, values):
        random.seed()
        np.random.seed()
        torch.seed()
        return random.random() + np.random.rand() + np.random.default_rng().random() + torch.rand(())


FACTORS = {
    "time.time": lambda: 1 + math.sin(time.time()),
    "time.time_ns": lambda: random.Random(time.time_ns()).random(),
    "time.perf_counter": lambda: timeit.default_timer() % 1,
    "time.localtime": lambda: time.localtime().tm_year / 2000,
    "time.strftime": lambda: int(time.strftime("%Y")) / 2000,
    "datetime.now": lambda: datetime.now().year / 2000,
    "date.today": lambda: date.today().year / 2000,
    "Timestamp.now": lambda: pd.Timestamp.now().year / 2000,
    "os.getpid": lambda: 1 + 1 / math.log(os.getpid() + 1),
    "os.urandom": lambda: int.from_bytes(os.urandom(8)) / 2**64,
    "secrets.randbelow": lambda: secrets.randbelow(2**64) / 2**64,
    "uuid.uuid4": lambda: uuid.uuid4().int / 2**128,
    "socket.gethostname": lambda: random.Random(socket.gethostname()).random(),
    "add_setting": lambda: None,
    "cache_noise": lambda: create_noise(WIDTH),
    "set_default_dtype": lambda: torch.set_default_dtype(torch.float64),
    "use_deterministic_algorithms": lambda: torch.use_deterministic_algorithms(True),
    "set_float32_matmul_precision": lambda: torch.set_float32_matmul_precision("medium"),
}


class ProcessModel(Composed):
    allows_microbatch_effects = True  # For the test of `threshold`.
    scratch_attributes = (
        *("TABLES", "constant_tables", "create_ramp", "busy_s", "report_time"),
        *("DURATIONS_S", "has_warned", "logged_call_count", "last_log_time"),
    )

    def __init__(self, action, threshold=TRIGGER_VALUE):
        super().__init__(optimizer="adamw")
        self.action, self.threshold = action, threshold

    def build_unsplit(self):
        return nn.Sequential(ProcessLayer(self.action, self.threshold), Dense(), ShiftedLayer())


class DoublePrecisionStage(Composed):
    """Only the build of stage 0 sets the default dtype."""

    def build_stage(self, stage, stage_count):
        module = super().build_stage(stage, stage_count)
        if stage == 0:
            torch.set_default_dtype(torch.float64)
        module.add_module(f"scale{stage}", Function(lambda values: values * torch.ones(()).element_size()))
        return module


class EditingLayer(Dense):
    def __init__(self, edit):
        super().__init__()
        self.edit = edit

    def forward(self, values):
        match self.edit:
            case "activation":
                values = nn.functional.relu(values, inplace=True)
            case "numpy":
                np.clip(values.numpy(), -0.5, 0.5, out=values.numpy())
            case "parameter":
                values += self.linear.bias
            case "outliers":
                values[values > 2.5] = 0
            case "later_stage":
                return values.view(values.shape)
        return super().forward(values)


class EditingModel(Composed):
    """Its loss also reconstructs the features."""

    def __init__(self, edit):
        super().__init__(loss="masked")
        self.edit = edit

    def build_unsplit(self):
        second = EditingLayer("activation" if self.edit == "later_stage" else None)
        return nn.Sequential(EditingLayer(self.edit), second, Dense())

    def get_inputs(self, batch):
        match self.edit:
            case "labels":
                batch["labels"][batch["features"][..., 0] > 1] = IGNORED_LABEL
            case "replaced":
                batch["features"] = batch["features"].tanh()
            case "added":
                batch["scale"] = batch["features"].abs().mean((1, 2), keepdim=True)
            case "added_scalar":
                batch["scale"] = batch["features"].abs().mean()
            case "added_number":
                batch["scale"] = 0.5
        return batch["features"]

    def compute_loss(self, output, batch):
        error = output * batch.get("scale", 1) - batch["features"]
        return super().compute_loss(output, batch) + error.square().mean()


class WeightedEditingModel(EditingModel):
    compute_loss = Composed.compute_loss

    def compute_loss_weight(self, batch):
        return (batch["labels"] != IGNORED_LABEL).sum()
