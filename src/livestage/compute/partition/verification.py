"""Compares a module's split and unsplit `forward`, on a trace's weights, so in little memory."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import nn
from torch.utils._pytree import tree_leaves

from livestage.compute.check.trial import report_model_errors
from livestage.compute.guards.generators import seed_generators
from livestage.compute.partition.stage import ModuleStage
from livestage.protocol.errors import InvalidInputError

_TOLERANCE = 1e-4
_SIDE_CHANNEL_ADVICE = (
    "a layer passes a value on through an attribute, a hook or a shared object; "
    "return the value from the layer"
)


def check_split_output(
    create_root: Callable[[], nn.Module],
    create_inputs: Callable[[], tuple[Any, ...]],
    stage_layers: Sequence[Sequence[str]],
) -> None:
    """`create_root` must return equal modules, and leave PyTorch's generator as it was."""

    def compute_output(layers: Sequence[Sequence[str]]) -> list[torch.Tensor]:
        with seed_generators(0):
            values = create_inputs()
            for stage in range(len(layers)):
                with report_model_errors(f"stage {stage}"):
                    values = ModuleStage(create_root(), layers, stage)(*values)
        leaves = tree_leaves([(leaf, getattr(leaf, "__dict__", None)) for leaf in tree_leaves(values)])
        return [leaf for leaf in leaves if isinstance(leaf, torch.Tensor)]

    expected = compute_output([[name for names in stage_layers for name in names]])
    try:
        actual = compute_output(stage_layers)
    except InvalidInputError as error:
        if isinstance(error.__cause__, InvalidInputError):
            raise
        raise InvalidInputError(
            f"{error}The unsplit module runs, so probably {_SIDE_CHANNEL_ADVICE}"
        ) from error
    if len(actual) != len(expected) or not all(map(_is_close, actual, expected)):
        raise InvalidInputError(f"the output differs from the unsplit module's, so {_SIDE_CHANNEL_ADVICE}")


def _is_close(first: torch.Tensor, second: torch.Tensor) -> bool:
    return first.shape == second.shape and torch.allclose(
        first, second, _TOLERANCE, _TOLERANCE**2, equal_nan=True
    )
