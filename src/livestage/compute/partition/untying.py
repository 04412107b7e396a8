"""A checkpoint can store different values for names that the built module ties, as Flan-T5's does.

`from_pretrained` then leaves those names untied, and so does a job that starts from the checkpoint.
"""

from collections.abc import Iterable, Mapping, Sequence

import torch
from torch import nn


def list_tied_names(root: nn.Module) -> list[list[str]]:
    """Return the names of each parameter that has several."""
    names: dict[nn.Parameter, list[str]] = {}
    for name, parameter in root.named_parameters(remove_duplicate=False):
        names.setdefault(parameter, []).append(name)
    return [group for group in names.values() if len(group) > 1]


def group_equal_tensors(names: Iterable[str], stored: Mapping[str, torch.Tensor]) -> list[list[str]]:
    """Names that `stored` lacks are left out."""
    groups: list[list[str]] = []
    for name in filter(stored.__contains__, names):
        for group in groups:
            if torch.equal(stored[group[0]], stored[name]):
                group.append(name)
                break
        else:
            groups.append([name])
    return groups


def assign_parameter(root: nn.Module, names: Iterable[str], parameter: nn.Parameter) -> None:
    for name in names:
        path, _, attribute = name.rpartition(".")
        root.get_submodule(path).register_parameter(attribute, parameter)


def untie_parameters(root: nn.Module, groups: Iterable[Sequence[str]]) -> None:
    """Give each group of names its own parameter, whose value `initial_snapshot` supplies."""
    for names in groups:
        tied = root.get_parameter(names[0])
        values = torch.zeros(tied.shape, dtype=tied.dtype)
        assign_parameter(root, names, nn.Parameter(values, tied.requires_grad))
