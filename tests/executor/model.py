"""A model whose first stage misbehaves as the `fault` tensor of the batch says."""

import ctypes
import enum
import os
import signal
import sys
import time

import numpy
import torch
from torch import nn

from livestage.compute.model import PipelineModel, split_sequential
from livestage.protocol.errors import check_invariant
from livestage.protocol.job import BUILD_VERSION, COMPUTE_VERSION, JobConfig

WIDTH = 512


class Fault(enum.IntEnum):
    NONE = 0
    EXCEPTION = enum.auto()
    SYSTEM_EXIT = enum.auto()
    INVARIANT = enum.auto()
    KILL = enum.auto()
    KILL_AFTER_FORK = enum.auto()
    EXIT = enum.auto()
    PARAMETER_WRITE = enum.auto()
    SLEEP = enum.auto()
    DEADLOCK_WITH_GIL = enum.auto()
    STOP = enum.auto()
    BUSY_SECOND = enum.auto()
    TERMINATE_CHILD = enum.auto()


def inject_fault(fault, weight):
    check_invariant(fault is not Fault.INVARIANT, "injected inconsistency")
    if fault is Fault.EXCEPTION:
        raise ValueError("injected exception \udcff")
    if fault is Fault.SYSTEM_EXIT:
        sys.exit(3)
    if fault is Fault.KILL_AFTER_FORK and os.fork() == 0:
        time.sleep(20)
        os._exit(0)
    if fault in (Fault.KILL, Fault.KILL_AFTER_FORK):
        os.kill(os.getpid(), signal.SIGKILL)
    if fault is Fault.TERMINATE_CHILD:
        if (pid := os.fork()) == 0:
            signal.raise_signal(signal.SIGTERM)
            os._exit(0)
        assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == -signal.SIGTERM
    if fault is Fault.EXIT:
        os._exit(7)
    if fault is Fault.PARAMETER_WRITE:
        ctypes.memset(weight.data_ptr(), 1, 4)
    if fault is Fault.SLEEP:
        time.sleep(3600)
    while fault is Fault.DEADLOCK_WITH_GIL:
        ctypes.PyDLL(None).pause()
    if fault is Fault.STOP:
        os.kill(os.getpid(), signal.SIGSTOP)
    while fault is Fault.BUSY_SECOND and time.process_time() < 1.1:
        pass


class FaultyLinear(nn.Linear):
    def forward(self, features, fault):
        inject_fault(Fault(int(fault[0])), self.weight)
        return super().forward(features)


class FaultyModel(PipelineModel):
    source_modules = (__name__,)
    allows_microbatch_effects = True  # It reads only the fault.

    def __init__(self, optimizer):
        self.optimizer = optimizer

    def build_stage(self, stage, stage_count):
        if stage == 0:
            return FaultyLinear(WIDTH, WIDTH)
        return split_sequential([lambda: nn.Dropout(0.1), lambda: nn.Linear(WIDTH, 1)], 0, 1)

    def create_example_batch(self):
        return create_batch(0)

    def get_inputs(self, batch):
        return batch["features"], batch["fault"]

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["features"][:, :1])

    def create_optimizer(self, module):
        if self.optimizer == "sgd":
            return torch.optim.SGD(module.parameters(), 0.01, momentum=0.9)
        return torch.optim.AdamW(module.parameters())


def create_job(optimizer="adamw", **fields):
    model, options = f"{__name__}:FaultyModel", {"optimizer": optimizer}
    return JobConfig(
        name="executor",
        model=model,
        stage_count=2,
        holders_per_stage=2,
        compute_version=COMPUTE_VERSION,
        build_version=BUILD_VERSION,
        options=options,
        **fields,
    )


def create_batch(seed, fault=Fault.NONE, row_count=8):
    features = numpy.random.default_rng(seed).standard_normal((row_count, WIDTH), numpy.float32)
    return {"features": features, "fault": numpy.full(row_count, fault, numpy.int64)}
