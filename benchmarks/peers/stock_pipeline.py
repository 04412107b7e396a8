"""One rank of `torch.distributed.pipelining` over gloo, in stock PyTorch.

As a program, it times the settings in its JSON argument, and the last rank prints one result per line.
"""

import json
import os
import sys
import time

import torch
import torch.distributed as dist
from torch.distributed import pipelining

from benchmarks.peers.workload import Workload, build_stage, compute_loss, create_batch, create_optimizer

SCHEDULES = {
    # Name: the class, and the stages per rank.
    "gpipe": (pipelining.ScheduleGPipe, 1),
    "1f1b": (pipelining.Schedule1F1B, 1),
    "zero-bubble": (pipelining.ScheduleInterleavedZeroBubble, 1),
    "interleaved-1f1b": (pipelining.ScheduleInterleaved1F1B, 2),
    "interleaved-zero-bubble": (pipelining.ScheduleInterleavedZeroBubble, 2),
    "zero-bubble-v": (pipelining.ScheduleZBVZeroBubble, 2),
}


class StockPipeline:
    """The modules, optimizer and schedule of one rank."""

    def __init__(self, workload, rank, schedule_name="gpipe"):
        self.workload = workload
        stages_per_rank = SCHEDULES[schedule_name][1]
        self._stage_count = workload.stage_count * stages_per_rank
        self._indices = list(range(rank, self._stage_count, workload.stage_count))
        if schedule_name == "zero-bubble-v":
            self._indices = [rank, self._stage_count - 1 - rank]
        self.modules = torch.nn.ModuleList(
            build_stage(workload, index, self._stage_count) for index in self._indices
        )
        self.optimizer = create_optimizer(workload, self.modules.parameters())

    def set_schedule(self, schedule_name, microbatch_count, group=None, boundary_dtype=torch.float32):
        """Raise `ValueError` if the schedule does not accept `microbatch_count`."""
        workload = self.workload
        row_count = workload.row_count // microbatch_count
        batch = {
            name: torch.from_numpy(array[:row_count]) for name, array in create_batch(workload, 0).items()
        }
        shape = (row_count, workload.tokens_per_row, workload.width)
        hidden = torch.zeros(shape, dtype=boundary_dtype, requires_grad=True)
        stages = [
            pipelining.PipelineStage(
                module,
                index,
                self._stage_count,
                torch.device("cpu"),
                input_args=batch["history"] if index == 0 else hidden,
                output_args=batch["target"].requires_grad_() if index == self._stage_count - 1 else hidden,
                group=group,
            )
            for index, module in zip(self._indices, self.modules, strict=True)
        ]
        argument = stages[0] if schedule_name in ("gpipe", "1f1b") else stages
        self._schedule = SCHEDULES[schedule_name][0](argument, microbatch_count, loss_fn=compute_loss)

    def compute_gradients(self, step):
        """Return the loss, or 0 on a rank without the last stage."""
        batch = {name: torch.from_numpy(array) for name, array in create_batch(self.workload, step).items()}
        self.optimizer.zero_grad()
        losses = []
        inputs = [batch["history"]] if 0 in self._indices else []
        target = batch["target"] if self._stage_count - 1 in self._indices else None
        self._schedule.step(*inputs, target=target, losses=losses, return_outputs=False)
        return sum(loss.item() for loss in losses) / max(1, len(losses))


def time_steps(pipeline, warm_up_step_count, step_count):
    """Return the mean step time and the losses. No barrier separates the timed steps."""
    losses = []
    for step in range(1, warm_up_step_count + step_count + 1):
        if step == warm_up_step_count + 1:
            dist.barrier()
            start_s = time.monotonic()
        losses.append(pipeline.compute_gradients(step))
        pipeline.optimizer.step()
    dist.barrier()
    step_s = (time.monotonic() - start_s) / step_count
    losses = torch.tensor(losses)
    dist.all_reduce(losses)
    return step_s, losses.tolist()


def main():
    request = json.loads(sys.argv[1])
    workload, rank = Workload(**request["workload"]), request["rank"]
    torch.set_num_threads(request["core_count"])
    dist.init_process_group("gloo", request["init_method"], rank=rank, world_size=workload.stage_count)
    pipelines = {}
    for schedule_name, microbatch_count in request["settings"]:
        layout = (SCHEDULES[schedule_name][1], schedule_name == "zero-bubble-v")
        if layout not in pipelines:
            pipelines = {layout: StockPipeline(workload, rank, schedule_name)}
        try:
            pipelines[layout].set_schedule(schedule_name, microbatch_count)
        except ValueError:
            continue
        step_s, losses = time_steps(pipelines[layout], request["warm_up_step_count"], request["step_count"])
        if rank == workload.stage_count - 1:
            result = {"schedule": schedule_name, "microbatch_count": microbatch_count}
            print(json.dumps(result | {"step_s": step_s, "losses": losses}), flush=True)
    dist.barrier()
    os._exit(0)


if __name__ == "__main__":
    main()
