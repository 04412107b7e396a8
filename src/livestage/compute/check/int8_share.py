"""Counts which of a stage's multiplications run in int8."""

from collections import Counter
from typing import Any

import torch
from msgspec.structs import replace
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.flop_counter import flop_registry, sdpa_flop_count

from livestage.compute.check.trial import ExampleStep
from livestage.compute.executor import TorchStageExecutor
from livestage.protocol.digests import Buffer

_aten = torch.ops.aten


class _ProductCounter(TorchDispatchMode):
    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.counts: Counter[tuple[int, int] | None] = Counter()
        """Operations, by the address and element count of the second matrix of `mm` or `addmm`."""

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result, name = operator(*args, **kwargs or {}), operator.overloadpacket
        if name is _aten._scaled_dot_product_flash_attention_for_cpu:
            query, key, value = (item.shape for item in args[:3])
            self.counts[None] += sdpa_flop_count(query, query[:2] + key[2:], query[:2] + value[2:])  # type: ignore[no-untyped-call]
        elif name in flop_registry:
            matrix = (args[-1].data_ptr(), args[-1].numel()) if name in (_aten.mm, _aten.addmm) else None
            self.counts[matrix] += flop_registry[name](*args, **kwargs or {}, out_val=result)
        return result


def count_operations(
    executor: TorchStageExecutor, example: ExampleStep, activation: Buffer
) -> tuple[int, int]:
    """Return those in the int8 products of the first microbatch's forward pass, and those in all products.

    A dispatch mode sees no int8 product. So an int8 pass finds the weights, and a float32 one is counted.
    """
    weights, counter = [], _ProductCounter()
    for precision in "int8", "float32":
        spec = replace(example.spec, plan=replace(example.spec.full_plan, matmul_precision=precision))
        executor.begin_step(spec, b"" if spec.is_sharded else example.batch)
        if spec.is_sharded:
            executor.begin_shard(0, example.batch)
        if precision == "int8":
            executor.forward(0, activation)
            cache = executor.built.state.quantized_weights
            weights = [*cache.entries, *cache.transposed_entries]
        else:
            with counter:
                executor.forward(0, activation)
        matrices = {(weight.data_ptr(), weight.numel()) for weight in weights}
        executor.abort_step()
    return sum(counter.counts[matrix] for matrix in matrices), counter.counts.total()
