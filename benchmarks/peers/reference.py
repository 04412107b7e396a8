"""Times the reference job's model in stock PyTorch: `torch.distributed.pipelining` over gloo.

Run the same command on every machine, each with its own --index:

    python -m benchmarks.peers.reference bfloat16/zero-bubble/2048/64 --index INDEX --hosts HOST...

A setting is PRECISION/SCHEDULE/TOKENS_PER_STEP/TOKENS_PER_MICROBATCH. With more hosts than --stages, the
pipelines share the step's tokens and all-reduce their gradients in bfloat16. The first host prints the
results. Without --index, all ranks run on this host. GLOO_SOCKET_IFNAME selects the network interface.
Use a private network: gloo has no authentication.
"""

import argparse
import contextlib
import ctypes
import dataclasses
import datetime
import gc
import os
import subprocess
import sys
import time

import torch
import torch.distributed as dist

from benchmarks.peers.precisions import PRECISIONS, PrecisionPipeline
from benchmarks.peers.stock_pipeline import SCHEDULES
from benchmarks.peers.workload import Workload

SCHEDULE_NAMES = [name for name, (_, stages_per_rank) in SCHEDULES.items() if stages_per_rank == 1]
COMMUNICATION_TIMEOUT = datetime.timedelta(seconds=120)
M_TRIM_THRESHOLD, M_MMAP_MAX = -1, -4


@dataclasses.dataclass(frozen=True)
class Setting:
    precision: str
    schedule: str
    token_count: int
    microbatch_token_count: int

    def __str__(self):
        return "/".join(map(str, dataclasses.astuple(self)))


def parse_setting(text):
    precision, schedule, *counts = text.split("/")
    setting = Setting(precision, schedule, *map(int, counts))
    if precision not in PRECISIONS or schedule not in SCHEDULE_NAMES:
        raise argparse.ArgumentTypeError(f"{text}: expected one of {list(PRECISIONS)}/{SCHEDULE_NAMES}")
    if any(int(count) < 1 or int(count) % Workload.tokens_per_row for count in counts):
        raise argparse.ArgumentTypeError(f"{text}: expected positive multiples of {Workload.tokens_per_row}")
    return setting


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {description}" for name, description in PRECISIONS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("settings", type=parse_setting, nargs="+", help=f"the schedules are {', '.join(SCHEDULE_NAMES)}")
    add("--hosts", nargs="+", help="one per rank, pipeline by pipeline (default: one pipeline on this host)")
    add("--index", type=int, help="this machine's index in --hosts")
    add("--port", type=int, default=29500, help="the rendezvous port on the first host")
    add("--cores", type=int, default=4, help="threads of each rank")
    add("--stages", type=int, default=24, help="the stage count, with one block each")
    add("--width", type=int, default=2624, help="the blocks' width")
    add("--steps", type=int, default=3, help="timed steps per setting, after one warm-up step")
    add("--rings", type=int, default=4, help="concurrent all-reduce operations")
    add("--time-limit", type=float, default=float("inf"), help="seconds after which no setting starts")
    add("--lighthouse", metavar="URL", help="all-reduce through torchft, with this torchft_lighthouse")
    options = parser.parse_args()
    if options.lighthouse and len(options.settings) > 1:
        parser.error(f"there are {len(options.settings)} settings, expected one with --lighthouse")
    options.hosts = options.hosts or ["127.0.0.1"] * options.stages
    options.pipeline_count, remainder = divmod(len(options.hosts), options.stages)
    if remainder:
        parser.error(f"--hosts has {len(options.hosts)} entries, expected a multiple of {options.stages}")
    if options.index is not None and not 0 <= options.index < len(options.hosts):
        parser.error(f"--index is {options.index}, expected an index of the {len(options.hosts)} --hosts")
    for setting in options.settings:
        if setting.token_count % (divisor := options.pipeline_count * setting.microbatch_token_count):
            parser.error(f"{setting}: expected a multiple of {divisor} tokens per step")
    return options


def retain_freed_memory():
    """By default, glibc unmaps each large tensor, and every microbatch's gradients incur page faults."""
    libc = ctypes.CDLL(None)
    libc.mallopt(M_MMAP_MAX, 0)
    libc.mallopt(M_TRIM_THRESHOLD, -1)


def create_groups(options):
    """Return this rank's pipeline group, and its groups for the all-reduce."""
    ranks = torch.arange(len(options.hosts)).view(options.pipeline_count, options.stages)
    ring_count = options.rings if options.pipeline_count > 1 else 0
    pipeline_group, *replica_groups = (
        dist.new_subgroups_by_enumeration(table.tolist(), COMMUNICATION_TIMEOUT)[0]
        for table in [ranks] + [ranks.T] * ring_count
    )
    return pipeline_group, replica_groups


def time_setting(options, setting, pipeline):
    """Print the time between the updates of rank 0. No barrier separates the steps."""
    step_times_s, losses = [], []
    for step in range(options.steps + 1):
        start_s = time.monotonic()
        batch_index = step * options.pipeline_count + options.index // options.stages
        losses.append(pipeline.compute_gradients(batch_index) / options.pipeline_count)
        pipeline.update_weights()
        step_times_s.append(time.monotonic() - start_s)
    losses, all_reduce_s = torch.tensor(losses), torch.tensor(pipeline.all_reduce_s)
    dist.all_reduce(losses)
    dist.all_reduce(all_reduce_s, dist.ReduceOp.MIN)
    if options.index == 0:
        step_s = sum(step_times_s[1:]) / options.steps
        print(
            f"{setting}: {step_s:.3f} s, {setting.token_count / step_s:.0f} tokens/s;",
            "warm-up and steps", *(f"{value:.2f}" for value in step_times_s),
            f"s; shortest all-reduce {all_reduce_s:.2f} s;",
            "losses", *(f"{value:.4f}" for value in losses),
            flush=True,
        )  # fmt: skip


def run_rank(options):
    deadline_s = time.monotonic() + options.time_limit
    retain_freed_memory()
    torch.set_num_threads(options.cores)
    address = f"tcp://{options.hosts[0]}:{options.port}"
    dist.init_process_group("gloo", address, COMMUNICATION_TIMEOUT, len(options.hosts), options.index)
    pipeline_group, replica_groups = create_groups(options)
    for setting in options.settings:
        is_overdue = torch.tensor(int(time.monotonic() > deadline_s))
        dist.broadcast(is_overdue, 0)
        if is_overdue:
            break
        workload = Workload(
            "dense", options.width, setting.token_count // options.pipeline_count, options.stages
        )
        stage = options.index % options.stages
        if options.lighthouse:
            from benchmarks.peers.torchft_pipeline import TorchftPipeline

            pipeline = TorchftPipeline(workload, stage, setting.precision, replica_groups)
            pipeline.start_manager(options, COMMUNICATION_TIMEOUT)
        else:
            pipeline = PrecisionPipeline(workload, stage, setting.precision, replica_groups)
        microbatch_count = workload.token_count // setting.microbatch_token_count
        try:
            pipeline.set_schedule(setting.schedule, microbatch_count, pipeline_group, pipeline.boundary_dtype)
        except ValueError as error:
            if options.index == 0:
                print(f"{setting}: {error}", flush=True)
        else:
            time_setting(options, setting, pipeline)
        del pipeline
        gc.collect()
    dist.barrier()


def run_local_ranks(options):
    """Return the exit code."""
    with contextlib.ExitStack() as resources:
        processes = []
        for index in range(len(options.hosts)):
            command = [sys.executable, "-m", "benchmarks.peers.reference", *sys.argv[1:], f"--index={index}"]
            processes.append(subprocess.Popen(command, env=os.environ | {"GLOO_SOCKET_IFNAME": "lo"}))
            resources.callback(processes[-1].kill)
        return int(any(process.wait() for process in processes))


if __name__ == "__main__":
    options = parse_options()
    sys.exit(run_local_ranks(options) if options.index is None else run_rank(options))
