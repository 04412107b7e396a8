"""Regenerates `portable_operators.txt`: `python -m tests.numerics.sweep_operators`. Needs qemu-user.

Runs PyTorch's own operator samples, forward and backward, and the workloads, natively and on each emulated
CPU. An operator is listed if every CPU called it on equal inputs, all such calls gave equal outputs, and it
does not belong to a library that selects code by CPU model.
"""

import contextlib
import json
import re
import subprocess
import sys
import warnings
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import torch
import xxhash
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from livestage.compute.numerics import activate_profile
from livestage.compute.numerics.audit import OPERATOR_LIST_PATH, find_unportable_variant, get_operator_name
from tests.numerics.emulation import EMULATED_CPUS, create_python_command
from tests.numerics.workloads import WORKLOADS, run_workload

SHARD_COUNT = 4
# These need CUDA or compressed sparse layouts, or crash qemu 7.2.
SKIPPED_SAMPLES = re.compile("jiterator|sparse|grid_sample$|grid_sampler_2d")
MAX_SAMPLE_COUNTS = {torch.float32: 8, torch.float64: 2, torch.bfloat16: 2, torch.int64: 1}

# Small samples can agree by chance, so operators that reach LAPACK, MKL's sparse BLAS, FBGEMM or
# oneDNN are excluded whatever the result.
LIBRARY_OPERATORS = re.compile(
    r"_?linalg_(?!(vector_norm|cross|qr)$).*|cholesky.*|geqrf|ormqr|triangular_solve"
    r"|.*(embedding_bag|mkldnn|fbgemm|quantize|sampled_addmm|sparse_mm|sparse_addmm|_int_mm|scaled_mm).*"
)

Calls = dict[str, dict[str, str]]
"""Operator name to input digest to output digest."""


def compute_digest(value: object) -> str:
    hasher = xxhash.xxh3_64()
    for leaf in tree_leaves(value):
        if isinstance(leaf, torch.Tensor) and not leaf._is_zerotensor():
            dense = (leaf._values() if leaf.is_sparse else leaf).detach()
            dense = dense.float() if dense.dtype == torch.bfloat16 else dense
            if dense.is_floating_point():  # qemu does not propagate NaN signs as hardware does.
                dense = dense.nan_to_num(12345.0)
            hasher.update(f"{leaf.dtype}{leaf.shape}".encode() + dense.numpy(force=True).tobytes())
        elif isinstance(leaf, int | float | str):
            hasher.update(repr(leaf).encode())
    return hasher.hexdigest()


class CallRecorder(TorchDispatchMode):
    def __init__(self) -> None:
        super().__init__()
        self.sample_name = ""
        self.calls: Calls = defaultdict(dict)

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, operator, types, args=(), kwargs=None):
        name = get_operator_name(operator)
        if operator.is_view:
            return operator(*args, **kwargs or {})
        input_digest = compute_digest((self.sample_name, args, kwargs))
        result = operator(*args, **kwargs or {})
        if "empty" in name:
            result.zero_()
        if not find_unportable_variant(name, (args, kwargs)):
            self.calls[name][input_digest] = compute_digest((result, args))
        return result


def run_samples(operator_info, dtype: torch.dtype, recorder: CallRecorder) -> None:
    requires_grad = operator_info.supports_autograd and dtype.is_floating_point
    torch.manual_seed(0)
    # `sample_inputs` would inspect the call stack for every sample, which is most of the run time.
    samples = operator_info.sample_inputs_func(operator_info, "cpu", dtype, requires_grad)
    for index, sample in enumerate(islice(samples, MAX_SAMPLE_COUNTS[dtype])):
        recorder.sample_name = f"{operator_info.full_name} {index}"
        with contextlib.suppress(RuntimeError, TypeError, ValueError), recorder:  # Some have no derivative.
            for output in tree_leaves(operator_info(sample.input, *sample.args, **sample.kwargs))[:1]:
                if isinstance(output, torch.Tensor) and output.requires_grad:
                    output.backward(torch.rand_like(output))


def record_shard(shard_index: int) -> Calls:
    from torch.testing._internal.common_methods_invocations import op_db

    warnings.simplefilter("ignore")
    with CallRecorder() as recorder:
        for recorder.sample_name in list(WORKLOADS)[shard_index::SHARD_COUNT]:
            run_workload(recorder.sample_name)
    for operator_info in op_db[shard_index::SHARD_COUNT]:
        for dtype in MAX_SAMPLE_COUNTS:
            if operator_info.supports_dtype(dtype, "cpu") and not SKIPPED_SAMPLES.search(operator_info.name):
                run_samples(operator_info, dtype, recorder)
    return recorder.calls


def run_shard(cpu: str | None, shard_index: int) -> Calls:
    command = create_python_command(cpu, "-m", __spec__.name, str(shard_index))
    return json.loads(subprocess.check_output(command).splitlines()[-1])


def write_operator_list() -> None:
    with ThreadPoolExecutor(SHARD_COUNT * (1 + len(EMULATED_CPUS))) as executor:
        shards = [
            [executor.submit(run_shard, cpu, i) for cpu in (None, *EMULATED_CPUS)] for i in range(SHARD_COUNT)
        ]
    matches: dict[str, list[bool]] = defaultdict(list)
    for futures in shards:
        native, *emulated = (future.result() for future in futures)
        for name, calls in native.items():
            for input_digest, output_digest in calls.items():
                other_digests = {other.get(name, {}).get(input_digest) for other in emulated}
                if None not in other_digests:
                    matches[name].append(other_digests == {output_digest})
    differing = {name: f"{v.count(False)} of {len(v)}" for name, v in matches.items() if not all(v)}
    portable = sorted(
        name for name in matches if name not in differing and not LIBRARY_OPERATORS.fullmatch(name)
    )
    OPERATOR_LIST_PATH.write_text("".join(f"{name}\n" for name in portable))
    print(f"Compared {sum(map(len, matches.values()))} calls of {len(matches)} operators.")
    print(f"Listed {len(portable)}. Calls that differ: {differing}")


if __name__ == "__main__":
    activate_profile()
    if len(sys.argv) > 1:
        print(json.dumps(record_shard(int(sys.argv[1]))))
    else:
        write_operator_list()
