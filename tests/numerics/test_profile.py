"""Activation, the replaced functions' accuracy, the operator audit, the fingerprint and `run_parallel`."""

import json
import math
import os
import pickle
import subprocess
import sys
import threading
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn

from livestage.compute.numerics import (
    activate_profile,
    compute_fingerprint,
    find_unportable_operators,
    run_parallel,
)
from livestage.protocol.errors import InvalidInputError
from tests.numerics.workloads import WORKLOADS, run_workload

C_FUNCTIONS = "acos acosh asin asinh atan atanh cos cosh erf erfc exp exp2 expm1 lgamma log log10 log1p log2"
C_FUNCTIONS += " sin sinh sqrt tan tanh trunc"


def run_python(source: str, **variables: str) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([sys.executable, "-c", source], env=os.environ | variables, capture_output=True)


def test_profile_applies_after_importing_torch_and_in_new_threads() -> None:
    source = """
import concurrent.futures, sys, torch
from livestage.compute.numerics import activate_profile, compute_fingerprint, find_unportable_operators
activate_profile(4)
with find_unportable_operators():
    torch.ones(1).exp()
thread_count = concurrent.futures.ThreadPoolExecutor(1).submit(torch.get_num_threads).result()
print(thread_count, compute_fingerprint(), "torch._dynamo" in sys.modules)
"""
    result = run_python(source, ATEN_CPU_CAPABILITY="default", OMP_NUM_THREADS="4", MKL_NUM_THREADS="4")
    assert result.stdout.decode() == f"1 {compute_fingerprint()} False\n", result.stderr.decode()


def test_activation_fails_after_pytorch_selected_another_capability() -> None:
    source = "import torch; torch.ones(9).exp(); import livestage.compute.numerics as n; n.activate_profile()"
    result = run_python(source, ATEN_CPU_CAPABILITY="default")
    assert result.returncode == 1
    assert b"already selected CPU capability DEFAULT" in result.stderr


@pytest.mark.parametrize("core_count", [0, -1, 10**6])
def test_invalid_core_count_is_refused(core_count: int) -> None:
    with pytest.raises(InvalidInputError, match=f"core_count .* got {core_count}"):
        activate_profile(core_count)


def test_workloads_agree_with_stock_pytorch() -> None:
    source = """
import pickle, sys, torch
torch.ones(9).exp()
from tests.numerics.workloads import WORKLOADS, run_workload
pickle.dump({name: [t.numpy() for t in run_workload(name)] for name in WORKLOADS}, sys.stdout.buffer)
"""
    result = run_python(source, PYTHONPATH=os.pathsep.join(sys.path))
    assert result.returncode == 0, result.stderr.decode()
    for name, expected_arrays in pickle.loads(result.stdout).items():
        scale = max(abs(expected).max() for expected in expected_arrays)
        for actual, expected in zip(run_workload(name), expected_arrays, strict=True):
            tolerance = 1e-4 * abs(expected).max() + 1e-7 * scale
            np.testing.assert_allclose(actual, expected, rtol=0, atol=tolerance, err_msg=name)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
@pytest.mark.parametrize("name", C_FUNCTIONS.split())
def test_elementwise_functions_are_accurate(name: str, dtype: torch.dtype) -> None:
    low, high = {"acosh": (1, 9), "trunc": (-9, 9)}.get(name, (0.01, 0.99))
    values = torch.linspace(low, high, 206, dtype=dtype)[::2]
    expected = torch.tensor([getattr(math, name)(value) for value in values.tolist()], dtype=dtype)
    epsilon = torch.finfo(dtype).eps
    for inputs in (values, values.contiguous()):  # Strided inputs take PyTorch's scalar path.
        torch.testing.assert_close(getattr(torch, name)(inputs), expected, rtol=4 * epsilon, atol=8 * epsilon)


@pytest.mark.parametrize("name", ["pow", "atan2", "hypot"])
def test_binary_functions_are_accurate(name: str) -> None:
    expected = torch.tensor(getattr(math, name)(0.75, 2.5))
    torch.testing.assert_close(getattr(torch, name)(torch.tensor(0.75), torch.tensor(2.5)), expected)


def test_sqrt_is_correctly_rounded() -> None:
    values = torch.rand(100_001, generator=torch.Generator().manual_seed(0))
    assert np.array_equal(values.sqrt(), np.sqrt(values.numpy()))


def test_erfinv_inverts_erf() -> None:
    small = torch.logspace(-300, -0.3, 3000, dtype=torch.float64)
    torch.testing.assert_close(small.erfinv().erf(), small, rtol=1e-15, atol=0)
    large = 1 - torch.logspace(-15.9, -0.3, 3000, dtype=torch.float64)
    torch.testing.assert_close(large.erfinv().erfc(), 1 - large, rtol=3e-14, atol=0)
    actual = torch.tensor([0, 1, -1, 1.5, math.nan, -0.5]).erfinv()
    expected = torch.tensor([0, math.inf, -math.inf, math.nan, math.nan, -0.47693628])
    torch.testing.assert_close(actual, expected, equal_nan=True)


@pytest.mark.parametrize("mode", ["reduced", "complete"])
@pytest.mark.parametrize("dtype", [torch.float64, torch.complex128])
@pytest.mark.parametrize("shape", [(7, 4), (4, 7), (2, 5, 5), (1, 1)], ids=str)
def test_qr_agrees_with_lapack(shape: tuple[int, ...], dtype: torch.dtype, mode: str) -> None:
    matrix = torch.randn(shape, dtype=dtype, generator=torch.Generator().manual_seed(0))
    for actual, expected in zip(
        torch.linalg.qr(matrix, mode), np.linalg.qr(matrix.numpy(), mode), strict=True
    ):
        np.testing.assert_allclose(actual, expected, atol=1e-12)


@pytest.mark.parametrize("name", WORKLOADS)
def test_workloads_use_only_portable_operators(name: str) -> None:
    with find_unportable_operators() as names:
        run_workload(name)
    assert names == set()


def test_unportable_operators_are_named() -> None:
    matrix = torch.eye(4)
    with find_unportable_operators() as names:
        torch.linalg.svd(matrix)
        matrix.to_sparse() @ matrix
        with torch.autocast("cpu"):
            nn.Linear(4, 4)(matrix)
    assert names >= {"_linalg_svd", "addmm on torch.bfloat16", "mm on torch.sparse_coo"}


def test_audit_covers_the_backward_pass() -> None:
    matrix = torch.eye(4, requires_grad=True)
    matrix.register_hook(lambda gradient: torch.linalg.svd(gradient).U)
    loss = matrix.sum()
    with find_unportable_operators() as names:
        loss.backward()
    assert names == {"_linalg_svd"}


def test_audit_names_and_restores_changed_settings() -> None:
    with find_unportable_operators() as names:
        torch.set_num_threads(2)
        torch.set_flush_denormal(True)
        torch.backends.mkldnn.enabled = True
    assert names == {"torch.set_num_threads", "torch.set_flush_denormal", "torch.backends.mkldnn.enabled"}
    with find_unportable_operators() as names:
        assert torch.get_num_threads() == 1
    assert names == set()


def test_fingerprint_names_the_operator_that_differs() -> None:
    source = """
import json, torch
from livestage.compute.numerics import compute_fingerprint
sqrt, state = torch.sqrt, torch.get_rng_state()
torch.sqrt = lambda values: sqrt(values).nextafter(values)
print(json.dumps(compute_fingerprint()))
assert torch.equal(state, torch.get_rng_state())
"""
    result = run_python(source)
    assert result.returncode == 0, result.stderr.decode()
    other = json.loads(result.stdout)
    assert [name for name, value in compute_fingerprint().items() if other[name] != value] == ["sqrt"]


def test_run_parallel_is_concurrent_ordered_and_nestable() -> None:
    activate_profile(3)
    barrier = threading.Barrier(3, timeout=60)

    def run_nested(index: int) -> list[object]:
        barrier.wait()
        return run_parallel([lambda: index, torch.is_grad_enabled])

    with torch.no_grad():
        results = run_parallel([partial(run_nested, index) for index in range(3)])
    assert results == [[0, False], [1, False], [2, False]]


def test_run_parallel_raises_after_all_functions_finish() -> None:
    activate_profile(2)
    finished = threading.Event()
    with pytest.raises(ZeroDivisionError):
        run_parallel([lambda: 1 / 0, lambda: finished.wait(0.1) or finished.set()])
    assert finished.is_set()
