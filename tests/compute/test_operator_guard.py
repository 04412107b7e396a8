"""A step halts at an unportable operator that the example batch did not reach."""

import subprocess
import sys

import numpy as np
import pytest
import torch
from torch.nn import functional

from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.releases import Release, select_release
from tests.compute.components import WIDTH
from tests.compute.composed import Composed, create_batch, create_job, start_pipeline


def solve_with_fallback(matrix):
    try:
        return torch.linalg.solve(matrix + 9 * torch.eye(WIDTH), matrix)
    except Exception:
        return matrix


class Square(torch.autograd.Function):
    generate_vmap_rule = True

    @staticmethod
    def forward(values):
        return values * values

    @staticmethod
    def setup_context(context, inputs, output):
        context.save_for_backward(*inputs)

    @staticmethod
    def backward(context, gradient):
        return 2 * gradient * context.saved_tensors[0]


PORTABLE_FUNCTIONS = {
    "portable": lambda matrix: matrix @ torch.linalg.qr(matrix.detach()).R * torch.hann_window(WIDTH),
    "higher_order": lambda matrix: torch.vmap(Square.apply)(matrix),
}
UNPORTABLE_FUNCTIONS = {
    "_linalg_svd": torch.linalg.svdvals,
    "_linalg_solve_ex": solve_with_fallback,
    "_embedding_bag": lambda matrix: functional.embedding_bag(torch.tensor([[0, 1]]), matrix),
}
UNPORTABLE_PRODUCTS = {
    "mm on torch.bfloat16": lambda matrix: (matrix.bfloat16() @ matrix.bfloat16()).float(),
    "mm on torch.sparse_coo": lambda matrix: torch.mm(torch.eye(WIDTH).to_sparse(), matrix),
}
FUNCTIONS = UNPORTABLE_FUNCTIONS | UNPORTABLE_PRODUCTS | PORTABLE_FUNCTIONS


class RareLoss(Composed):
    source_modules = (__name__, *Composed.source_modules)

    def __init__(self, name):
        super().__init__()
        self.name = name

    def compute_loss(self, output, batch):
        loss = super().compute_loss(output, batch)
        if batch["target"].max() > 50:
            return loss + FUNCTIONS[self.name](output.flatten(0, 1)[:WIDTH]).mean()
        return loss


class RareUpdate(Composed):
    """Like Shampoo, the optimizer decomposes a matrix only in some steps."""

    source_modules = (__name__, *Composed.source_modules)
    is_update_stage_local = True

    class Optimizer(torch.optim.SGD):
        def step(self, closure=None):
            group = self.param_groups[0]
            group["count"] = group.get("count", 0) + 1
            if group["count"] == 5:
                group["lr"] *= torch.linalg.eigvalsh(torch.eye(2))[0].item()
            super().step()

    def create_optimizer(self, module):
        return self.Optimizer(module.parameters(), lr=0.01)


def create_rare_batch():
    batch = create_batch(1)
    batch["target"][0, 0, 0] = 51
    return batch


UNCHECKED_PRODUCT = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a step does not check the operands of products"
)


@pytest.mark.parametrize(
    "name",
    [*UNPORTABLE_FUNCTIONS, *(pytest.param(name, marks=UNCHECKED_PRODUCT) for name in UNPORTABLE_PRODUCTS)],
)
def test_branch_on_a_value_halts(name):
    pipeline = start_pipeline(create_job(RareLoss, name=name))
    pipeline.run_step(create_batch(0))
    with pytest.raises(InvalidInputError, match=f"operators .*'{name}'.* different bits"):
        pipeline.run_step(create_rare_batch())


def test_later_update_halts():
    pipeline = start_pipeline(create_job(RareUpdate))
    for seed in range(4):
        pipeline.run_step(create_batch(seed))
    with pytest.raises(InvalidInputError, match="_linalg_eigh"):
        pipeline.run_step(create_batch(4))


@pytest.mark.parametrize("name", PORTABLE_FUNCTIONS)
def test_portable_branch_keeps_its_bits(name):
    checked, replaying = (start_pipeline(create_job(RareLoss, name=name)) for _ in range(2))
    for executor in replaying.executors:
        executor.is_replaying = True
    assert checked.run_step(create_rare_batch()) == replaying.run_step(create_rare_batch())
    assert checked.results == replaying.results


def test_kernel_without_a_schema_is_ignored():
    """A process registers the guard's kernels once, so this needs a new one."""
    program = """
import torch
from livestage.compute.numerics.operator_guard import record_unportable_operators
library = torch.library.Library("absent_extension", "IMPL")
library.impl("kernel", torch.clone, "CPU")
with record_unportable_operators(names := set()):
    torch.linalg.svdvals(torch.eye(2))
assert names == {"_linalg_svd"}, names
"""
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.parametrize("is_replaying", [False, True])
def test_committed_step_is_repeated(is_replaying):
    pipeline, batch = start_pipeline(create_job(RareLoss, name="_linalg_svd")), create_rare_batch()
    for executor in pipeline.executors:
        executor.is_replaying = is_replaying
    spec = select_release(pipeline.create_spec(batch), Release.CURRENT, is_recorded=not is_replaying)
    assert pipeline.run_passes(spec, batch)[0].is_finite


class NumpyLoss(Composed):
    source_modules = (__name__, *Composed.source_modules)

    def compute_loss(self, output, batch):
        target = batch["target"].flatten(0, 1).numpy()
        return super().compute_loss(output, batch) * float(np.linalg.norm(target.T @ target + 1, 2))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no check sees the calls of NumPy")
def test_linear_algebra_of_numpy_is_refused():
    with pytest.raises(InvalidInputError, match="different bits"):
        build_manifest(create_job(NumpyLoss))
