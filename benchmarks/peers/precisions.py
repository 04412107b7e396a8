"""The stock pipeline in PyTorch's faster precisions, with optional data parallelism."""

import time
import types

import torch
import torch.distributed as dist
from torch.nn import functional

from benchmarks.peers.stock_pipeline import StockPipeline
from benchmarks.peers.workload import create_optimizer

PRECISIONS = {
    "mkl": "float32, PyTorch's default",
    "onednn": "float32, with linear layers in oneDNN",
    "autocast": "bfloat16 autocast, with each weight cast once per step",
    "bfloat16": "bfloat16 modules, gradients and boundary tensors, with float32 weights in the optimizer",
}


def apply_onednn_linear(layer, inputs):
    outputs = functional.linear(inputs.flatten(0, -2).to_mkldnn(), layer.weight, layer.bias)
    return outputs.to_dense().unflatten(0, inputs.shape[:-1])


def split_like(flat, tensors):
    parts = flat.split([tensor.numel() for tensor in tensors])
    return [part.view_as(tensor) for part, tensor in zip(parts, tensors, strict=True)]


class PrecisionPipeline(StockPipeline):
    """One stage of one pipeline. Each of `replica_groups` has this stage's ranks in all pipelines."""

    def __init__(self, workload, stage, precision, replica_groups=()):
        super().__init__(workload, stage)
        self.precision, self._replica_groups = precision, replica_groups
        self.boundary_dtype = torch.bfloat16 if precision == "bfloat16" else torch.float32
        self.all_reduce_s = 0.0
        (module,) = self.modules
        self._parameters = self._master_parameters = list(module.parameters())
        if precision == "onednn":
            for layer in module.modules():
                if isinstance(layer, torch.nn.Linear):
                    layer.forward = types.MethodType(apply_onednn_linear, layer)
        elif precision == "bfloat16":
            self._master_parameters = [parameter.detach().clone() for parameter in self._parameters]
            self.optimizer = create_optimizer(workload, self._master_parameters)
            module.bfloat16()
            module.register_forward_pre_hook(lambda _, inputs: inputs[0].bfloat16())
        if stage == workload.stage_count - 1:
            module.register_forward_hook(lambda _, inputs, outputs: outputs.float())
        element_count = sum(parameter.numel() for parameter in self._parameters)
        self._reduced_gradients = torch.empty(element_count, dtype=torch.bfloat16)
        self._master_gradients = split_like(torch.empty(element_count), self._parameters)

    def compute_gradients(self, step):
        with torch.autocast("cpu", torch.bfloat16, enabled=self.precision == "autocast"):
            return super().compute_gradients(step)

    @torch.no_grad()
    def update_weights(self):
        gradients = [parameter.grad for parameter in self._parameters]
        self.modules.zero_grad()
        if self._replica_groups:
            gradients = self._average_gradients(gradients)
        for master, gradient, buffer in zip(
            self._master_parameters, gradients, self._master_gradients, strict=True
        ):
            master.grad = gradient if gradient.dtype == master.dtype else buffer.copy_(gradient)
        self.optimizer.step()
        if self.precision == "bfloat16":
            for parameter, master in zip(self._parameters, self._master_parameters, strict=True):
                parameter.copy_(master)

    def _average_gradients(self, gradients):
        views = split_like(self._reduced_gradients, gradients)
        for view, gradient in zip(views, gradients, strict=True):
            view.copy_(gradient)
        self._reduce_gradients()
        return views

    def _reduce_gradients(self):
        """Reduce one slice per group concurrently, because one gloo ring waits for each round trip."""
        start_s = time.monotonic()
        slices = self._reduced_gradients.chunk(len(self._replica_groups))
        operations = [
            dist.all_reduce(part, group=group, async_op=True)
            for part, group in zip(slices, self._replica_groups, strict=True)
        ]
        for operation in operations:
            operation.wait()
        self.all_reduce_s = time.monotonic() - start_s
        self._reduced_gradients /= self._replica_groups[0].size()
