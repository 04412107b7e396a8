"""The native product: its summation order, and equal bits for every form, layout and thread count."""

import itertools
import multiprocessing
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch
from torch import Tensor

from livestage.compute.numerics import _native, activate_profile, multiply_matrices

FORMS = _native.list_kernel_forms()
# Rows, depth and columns that cross the limits of tiles, unpacked operands, packed blocks and staged outputs.
SHAPES = [
    *((1, 1, 1), (1, 300, 1), (5, 1, 70), (8, 320, 320), (16, 1100, 530), (33, 70, 129)),
    *((130, 800, 450), (700, 40, 17), (20, 9000, 20), (1300, 3, 1100)),
]


def create_matrix(row_count: int, column_count: int, layout: str = "rows", dtype=torch.float32) -> Tensor:
    values = torch.randn(row_count, column_count, dtype=dtype)
    return copy_with_layout(values, layout)


def copy_with_layout(values: Tensor, layout: str) -> Tensor:
    row_count, column_count = values.shape
    strides = {
        "rows": (column_count, 1),
        "columns": (1, row_count),
        "padded rows": (column_count + 3, 1),
        "padded columns": (1, row_count + 5),
        "strided": (2 * column_count, 2),
    }[layout]
    return torch.empty_strided(values.shape, strides, dtype=values.dtype).copy_(values)


def compute_fma_chains(a: Tensor, b: Tensor, start: Tensor) -> Tensor:
    """Emulate float32 FMAs: an exact float64 product, and a sum rounded to odd, so it rounds only once."""
    sums = start.numpy()
    for column, row in zip(a.double().numpy().T, b.double().numpy(), strict=True):
        product, addend = np.outer(column, row), sums.astype(np.float64)
        total = product + addend
        addend_part = total - product
        error = (product - (total - addend_part)) + (addend - addend_part)
        needs_odd = (error != 0) & (total.view(np.int64) % 2 == 0)
        sums = np.where(needs_odd, np.nextafter(total, np.copysign(np.inf, error)), total).astype(np.float32)
    return torch.from_numpy(sums)


def get_bits(values: Tensor) -> bytes:
    return values.numpy().tobytes()


@pytest.fixture(autouse=True)
def seed_generator() -> None:
    torch.manual_seed(0)


@pytest.mark.parametrize("form", FORMS)
def test_each_output_is_one_fma_chain(form: str) -> None:
    _native.select_kernel_form(form)
    a, b, start = create_matrix(19, 450), create_matrix(450, 77), create_matrix(19, 77)
    bias = torch.randn(77)
    from_zero = compute_fma_chains(a, b, torch.zeros_like(start))

    assert torch.equal(multiply_matrices(a, b), from_zero)
    assert torch.equal(torch.bmm(a.expand(3, -1, -1).contiguous(), b.repeat(3, 1, 1))[2], from_zero)
    assert torch.equal(torch.mv(a, b[:, 4]), from_zero[:, 4])
    assert torch.equal(torch.mv(b.T, a[4]), from_zero[4])
    assert torch.equal(multiply_matrices(a, b, start.clone(), True), compute_fma_chains(a, b, start))
    assert torch.equal(
        torch.nn.functional.linear(a, b.T, bias), compute_fma_chains(a, b, bias.expand(19, -1))
    )
    assert torch.equal(torch.addmm(start, a, b, beta=0.3), compute_fma_chains(a, b, start * 0.3))
    assert torch.equal(torch.addmm(start, a, b, beta=0.3, alpha=1.7), from_zero * 1.7 + start * 0.3)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_layouts_forms_and_core_counts_give_equal_bits(shape: tuple[int, int, int], dtype) -> None:
    row_count, depth, column_count = shape
    a, b = create_matrix(row_count, depth, dtype=dtype), create_matrix(depth, column_count, dtype=dtype)
    start = create_matrix(row_count, column_count, dtype=dtype)
    _native.select_kernel_form("portable")
    expected = multiply_matrices(a, b, start.clone(), accumulate=True)
    tolerance = 20 * depth * torch.finfo(dtype).eps
    np.testing.assert_allclose(expected, start.numpy() + a.double().numpy() @ b.numpy(), atol=tolerance)

    for form, core_count in itertools.product(FORMS[:-1], (1, 3)):
        _native.select_kernel_form(form)
        activate_profile(core_count)
        for layouts in itertools.product(("rows", "columns"), repeat=3):
            operands = map(copy_with_layout, (a, b, start), layouts)
            assert torch.equal(multiply_matrices(*operands, accumulate=True), expected), (form, layouts)


@pytest.mark.parametrize("form", FORMS)
def test_random_shapes_and_strides_write_exactly_the_output(form: str) -> None:
    _native.select_kernel_form(form)
    generator = random.Random(0)
    layouts = ["rows", "columns", "padded rows", "padded columns", "strided"]
    for _ in range(300):
        row_count, depth, column_count = (generator.randint(0, limit) for limit in (80, 12, 140))
        a = create_matrix(row_count, depth, generator.choice(layouts))
        b = create_matrix(depth, column_count, generator.choice(layouts))
        frame = torch.full((row_count + 2, column_count + 2), torch.nan)
        frame = copy_with_layout(frame, generator.choice(layouts[:2]))

        out = multiply_matrices(a, b, frame[1:-1, 1:-1])

        assert torch.equal(out, compute_fma_chains(a, b, torch.zeros(row_count, column_count)))
        assert frame.isnan().sum() == frame.numel() - out.numel()


def test_accumulated_slices_equal_one_product() -> None:
    gradients, inputs = create_matrix(64, 130), create_matrix(64, 90)
    out = torch.zeros(130, 90)
    for rows in (slice(0, 1), slice(1, 17), slice(17, 64)):
        multiply_matrices(gradients[rows].T, inputs[rows], out, accumulate=True)
    assert torch.equal(out, multiply_matrices(gradients.T, inputs))


@pytest.mark.parametrize("batch_size", [2, 9])
def test_batched_products_do_not_depend_on_core_count(batch_size: int) -> None:
    a, b = torch.randn(batch_size, 150, 170), torch.randn(batch_size, 130, 170).mT
    expected = torch.stack([multiply_matrices(*pair) for pair in zip(a, b, strict=True)])
    activate_profile(4)
    assert torch.equal(torch.bmm(a, b), expected)


@pytest.mark.parametrize("length", [1, 63, 64, 1000])
def test_dot_product_is_accurate_and_ignores_strides(length: int) -> None:
    x, y = torch.randn(2, 2 * length)[:, ::2]
    assert x.dot(y) == x.contiguous().dot(y.contiguous())
    assert x.dot(y).item() == pytest.approx((x.double() * y).sum().item(), abs=1e-4)


def test_non_finite_values_give_equal_bits_in_every_form() -> None:
    a, b = create_matrix(20, 30), create_matrix(30, 40)
    a[3, 5], a[4, 6], b[5, 7], b[6, 9] = torch.nan, torch.inf, -torch.nan, 0
    results = set()
    for form in FORMS:
        _native.select_kernel_form(form)
        results |= {get_bits(multiply_matrices(a, b)), get_bits(multiply_matrices(b.T, a.T).T)}
    assert len(results) == 1
    assert multiply_matrices(a, b).isnan().sum() == 40 + 20 - 1 + 1


def test_products_keep_denormals_when_the_thread_flushes_them() -> None:
    a, b = create_matrix(20, 20) * 1e-20, create_matrix(20, 20) * 1e-20
    expected = get_bits(multiply_matrices(a, b))
    torch.set_flush_denormal(True)
    assert get_bits(multiply_matrices(a, b)) == expected != bytes(len(expected))


def test_concurrent_callers_share_the_pool() -> None:
    matrices = [create_matrix(200, 200) for _ in range(4)]
    expected = [get_bits(matrix @ matrix) for matrix in matrices]
    activate_profile(3)
    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(lambda matrix: get_bits(matrix @ matrix), matrices * 50)) == expected * 50


def test_forked_child_starts_its_own_pool() -> None:
    activate_profile(3)
    matrix = create_matrix(300, 300)
    expected = get_bits(matrix @ matrix)

    def check_product() -> None:
        assert get_bits(matrix @ matrix) == expected
        assert len(list(Path("/proc/self/task").iterdir())) == 3

    child = multiprocessing.get_context("fork").Process(target=check_product, daemon=True)
    child.start()
    child.join(60)
    assert child.exitcode == 0


def test_accumulate_without_out_is_refused() -> None:
    with pytest.raises(ValueError, match="accumulate=True needs out"):
        multiply_matrices(torch.ones(2, 2), torch.ones(2, 2), accumulate=True)
