"""The training loops under torchrun and torchft. The argument is a JSON request from fleet_changes.py.

Rank 0 of each pipeline appends the time and number of each finished step to its `steps-*.txt`.
"""

import io
import json
import os
import socket
import sys
import time
import urllib.request
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist

from benchmarks.peers.stock_pipeline import StockPipeline
from benchmarks.peers.workload import Workload

START_TIMEOUT = timedelta(seconds=120)
RETAINED_CHECKPOINT_COUNT = 3


def record_step(directory, pipeline_index, step):
    with (directory / f"steps-{pipeline_index}.txt").open("a") as file:
        file.write(f"{time.time()} {step}\n")


def get_state(pipeline):
    return {"modules": pipeline.modules.state_dict(), "optimizer": pipeline.optimizer.state_dict()}


def load_state(pipeline, state):
    pipeline.modules.load_state_dict(state["modules"])
    pipeline.optimizer.load_state_dict(state["optimizer"])


def train_under_torchrun(request, directory, workload):
    """Checkpoint every step at no network cost. Only a stage that another host wrote crosses the link."""
    rank = int(os.environ["RANK"])
    pipeline = StockPipeline(workload, rank)
    host = socket.gethostname()
    # A step is complete once all ranks have its checkpoint.
    dist.init_process_group("gloo", timeout=START_TIMEOUT)
    paths = {int(path.stem.split("-")[1]): path for path in directory.glob(f"{rank}-*.pt")}
    last_step = torch.tensor(max(paths, default=0))
    dist.all_reduce(last_step, dist.ReduceOp.MIN)
    if step := last_step.item():
        source = paths[step]
        if not source.stem.endswith(f"-{host}"):
            with urllib.request.urlopen(f"{request['checkpoint_url']}/{source.name}") as response:
                source = io.BytesIO(response.read())
        load_state(pipeline, torch.load(source))
    dist.barrier()
    group = dist.new_group(timeout=timedelta(seconds=request["timeout_s"]))
    pipeline.set_schedule("1f1b", request["microbatch_count"], group)
    while True:
        step += 1
        pipeline.compute_gradients(step)
        pipeline.optimizer.step()
        torch.save(get_state(pipeline), directory / f"{rank}.tmp")
        (directory / f"{rank}.tmp").rename(directory / f"{rank}-{step}-{host}.pt")
        for path in directory.glob(f"{rank}-{step - RETAINED_CHECKPOINT_COUNT}-*.pt"):
            path.unlink()
        if rank == 0:
            record_step(directory, 0, step)


def train_under_torchft(request, directory, workload):
    """Each replica group is a pipeline, and each stage averages its gradients over the groups."""
    import torchft

    rank, pipeline_index = request["rank"], request["pipeline_index"]
    pipeline = StockPipeline(workload, rank)
    store = dist.TCPStore(
        request["store_host"], request["store_port"], is_master=rank == 0, timeout=START_TIMEOUT
    )
    dist.init_process_group("gloo", store=store, rank=rank, world_size=workload.stage_count)
    pipeline.set_schedule("1f1b", request["microbatch_count"])
    pipeline.compute_gradients(0)
    (directory / f"ready-{pipeline_index}-{rank}").touch()
    while not (directory / f"start-{pipeline_index}").exists():
        time.sleep(0.01)
    timeout = timedelta(seconds=request["timeout_s"])
    manager = torchft.Manager(
        torchft.ProcessGroupGloo(timeout),
        lambda state: load_state(pipeline, state),
        lambda: get_state(pipeline),
        min_replica_size=2,
        timeout=timeout,
        rank=rank,
        world_size=workload.stage_count,
        store_addr=request["store_host"],
        store_port=request["store_port"],
        lighthouse_addr=request["lighthouse_url"],
        replica_id=f"pipeline_{pipeline_index}",
        init_sync=False,
    )
    parameters = list(pipeline.modules.parameters())
    # A planned leave happens between two steps, so that no collective fails.
    while True:
        is_leaving = torch.tensor((directory / f"leave-{pipeline_index}").exists())
        dist.broadcast(is_leaving, 0)
        if is_leaving:
            os._exit(0)
        manager.start_quorum()
        pipeline.compute_gradients(manager.current_step() + 1)
        gradients = torch.cat([parameter.grad.reshape(-1) for parameter in parameters])
        manager.allreduce(gradients).wait()
        if manager.should_commit():
            sizes = [parameter.numel() for parameter in parameters]
            for parameter, gradient in zip(parameters, gradients.split(sizes), strict=True):
                parameter.grad = gradient.view_as(parameter)
            pipeline.optimizer.step()
            if rank == 0:
                record_step(directory, pipeline_index, manager.current_step())


def main():
    request = json.loads(sys.argv[1])
    torch.set_num_threads(1)
    train = {"torchrun": train_under_torchrun, "torchft": train_under_torchft}[request["system"]]
    train(request, Path(request["directory"]), Workload(**request["workload"]))


if __name__ == "__main__":
    main()
