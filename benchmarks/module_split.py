"""The cost of splitting an unmodified Llama: `python -m benchmarks.module_split`. Needs `transformers`."""

import argparse
import gc
import resource
import statistics
import time

import numpy as np
import torch
from transformers import LlamaConfig, LlamaForCausalLM

from livestage.compute.model import ModuleModel, load_model
from livestage.compute.numerics import activate_profile
from livestage.compute.partition.planning import resolve_stage_layers
from livestage.protocol.job import JobConfig
from livestage.storage.memory import release_freed_memory


class Llama(ModuleModel):
    def __init__(self, width, layer_count):
        self.sizes = {"hidden_size": width, "intermediate_size": 3 * width, "num_hidden_layers": layer_count}

    def build_module(self):
        return LlamaForCausalLM(
            LlamaConfig(**self.sizes, vocab_size=1024, num_attention_heads=8, use_cache=False)
        )

    def create_example_batch(self):
        return {"tokens": np.zeros((4, 16), np.int64)}

    def get_inputs(self, batch):
        return batch["tokens"]

    def compute_loss(self, output, batch):
        return torch.nn.functional.cross_entropy(output.logits[:, :-1].mT, batch["tokens"][:, 1:])


def measure_forward(module, inputs):
    """Return the outputs, and the median times inside and outside the stage's decoder layers."""
    times = []
    for layer in module.model.layers.children():
        layer.register_forward_pre_hook(lambda *_: times.append(-time.thread_time()))
        layer.register_forward_hook(lambda *_: times.append(time.thread_time()))
    durations_s = []
    for _ in range(9):
        times.clear()
        start_time = time.thread_time()
        outputs = module(*inputs)
        durations_s.append((sum(times), time.thread_time() - start_time - sum(times)))
    return outputs, *map(statistics.median, zip(*durations_s, strict=True))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--stages", type=int, default=24)
    arguments = parser.parse_args()
    activate_profile()
    options = {"width": arguments.width, "layer_count": arguments.stages}
    job = JobConfig(
        name="llama", model=f"{__spec__.name}:Llama", stage_count=arguments.stages, options=options
    )
    initial_kib, start_time = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss, time.thread_time()
    job = resolve_stage_layers(job)
    counts = [sum(".layers." in name for name in names) for names in job.stage_layers]
    print(f"planned in {time.thread_time() - start_time:.1f} s; decoder layers per stage: {counts}")
    model = load_model(job)
    inputs = (torch.tensor(model.create_example_batch()["tokens"]),)
    for stage in range(job.stage_count):
        start_time = time.thread_time()
        module = model.build_stage(stage, job.stage_count)
        build_s = time.thread_time() - start_time
        outputs, inside_s, outside_s = measure_forward(module, inputs)
        growth_mib = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - initial_kib) >> 10
        print(
            f"stage {stage}: build {build_s:.2f} s, layers {inside_s * 1000:.1f} ms, other "
            f"{outside_s * 1000:.1f} ms, input {sum(tensor.nbytes for tensor in inputs)} bytes, "
            f"peak memory growth {growth_mib} MiB"
        )
        if stage < job.stage_count - 1:
            inputs = [tensor.detach().requires_grad_(tensor.requires_grad) for tensor in outputs]
        del module, outputs
        gc.collect()
        release_freed_memory()


if __name__ == "__main__":
    main()
