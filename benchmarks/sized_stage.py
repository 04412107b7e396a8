"""Time one middle stage of a sized forecaster on one core, and count the chunks that a step changes.

python benchmarks/sized_stage.py --state-mb 15 --activation-mb 0.16
python benchmarks/sized_stage.py --state-mb 1500 --activation-mb 16 --steps 4
"""

import argparse
import itertools
import json
import resource
import statistics
import time

import torch

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.numerics import activate_profile
from livestage.compute.tensors import encode_payload
from livestage.forecasting import sizing
from livestage.forecasting.jobs import create_sized_job
from livestage.forecasting.options import get_forecaster_options
from livestage.protocol.records import LossMode, StepPlan, StepSpec

WARM_UP_STEPS = 2


def create_payloads(options, microbatch_count):
    """Return each microbatch's activation and output gradient."""
    payloads = []
    for rows in torch.arange(options.batch_rows).tensor_split(microbatch_count):
        hidden = torch.randn(len(rows), options.patch_count, options.width)
        routing = [rows % options.expert_count] if options.expert_count > 1 else []
        gradient = encode_payload([hidden * 1e-4, *[None for _ in routing]])
        payloads.append((encode_payload([hidden.requires_grad_(), *routing]), gradient))
    return payloads


def measure_steps(job, step_count):
    options = get_forecaster_options(job)
    stage = TorchStageExecutor(job, 1)
    stage.prepare()
    stage.initialize()
    microbatch_count = min(job.microbatch_count, options.batch_rows)
    payloads = create_payloads(options, microbatch_count)
    plan, durations = StepPlan(microbatch_count, LossMode.WHOLE_BATCH), []
    for step in range(1, WARM_UP_STEPS + step_count + 1):
        parent = stage.capture()
        times = [time.thread_time()]
        stage.begin_step(StepSpec(step, b"", options.batch_rows, plan), b"")
        for index, (activation, _) in enumerate(payloads):
            stage.forward(index, activation)
        times.append(time.thread_time())
        for index, (_, gradient) in enumerate(payloads):
            stage.backward(index, gradient)
        times.append(time.thread_time())
        total = stage.finish_backward()
        times.append(time.thread_time())
        stage.apply(total)
        times.append(time.thread_time())
        durations.append([end - start for start, end in itertools.pairwise(times)])
    phases = dict(
        zip(
            ("forward", "backward", "finish", "apply"),
            zip(*durations[WARM_UP_STEPS:], strict=True),
            strict=True,
        )
    )
    image = stage.capture()
    is_changed = [
        parent.descriptor.get_chunk_digest(index) != image.descriptor.get_chunk_digest(index)
        for index in range(image.descriptor.chunk_count)
    ]
    return {
        **{f"{name}_ms": round(statistics.median(values) * 1000, 1) for name, values in phases.items()},
        "step_ms": round(statistics.median(map(sum, durations[WARM_UP_STEPS:])) * 1000, 1),
        "state_mb": round(len(image.data) / 1e6, 2),
        "activation_mb": round(sum(len(activation) for activation, _ in payloads) / 1e6, 4),
        "changed_chunk_share": round(statistics.mean(is_changed), 3),
        "peak_memory_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--state-mb", type=float, default=15)
    parser.add_argument("--activation-mb", type=float, default=0.16)
    parser.add_argument("--step-period-s", type=float, default=2)
    parser.add_argument("--expert-utilization", type=float, default=sizing.EXPERT_UTILIZATION)
    parser.add_argument("--mostly-frozen", action="store_true")
    parser.add_argument("--steps", type=int, default=20)
    arguments = parser.parse_args()
    activate_profile()
    sizing.EXPERT_UTILIZATION = arguments.expert_utilization
    job = create_sized_job(
        3,
        int(arguments.state_mb * 1e6),
        int(arguments.activation_mb * 1e6),
        arguments.step_period_s,
        is_mostly_frozen=arguments.mostly_frozen,
    )
    print(json.dumps({**measure_steps(job, arguments.steps), "options": job.options}))


if __name__ == "__main__":
    main()
