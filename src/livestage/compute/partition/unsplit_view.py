"""The user's own module, as `create_optimizer` and the optimizer's hooks see it in one stage."""

import contextlib
import functools
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch import nn

from livestage.compute.partition.stage import ModuleStage
from livestage.compute.partition.tied_parameters import find_tied_parameters

_LISTING_METHODS = ("named_parameters", "named_buffers", "named_modules", "named_children")


class UnsplitView:
    """While it is active, the other stages' tensors in `root` are on the meta device."""

    def __init__(
        self,
        stage: nn.Module,
        root: nn.Module,
        lists_other_stages: bool,
        root_members: Mapping[str, object] = {},
        first_names: Mapping[str, str] = {},
    ) -> None:
        """Without `lists_other_stages`, `root.parameters()`, `root.modules()` and the like omit those.

        `root_members` replace attributes of `root`, which is then the stage itself. With `first_names`, tied
        parameters have the identity and the order that they have in the unsplit model.
        """
        self.root, self._stage = root, stage
        self._members: dict[tuple[nn.Module, str | None, str], object] = {}
        """By the module, the name of its dict or `None` for `vars`, and the key."""
        own_ids = set(map(id, (*stage.parameters(), *stage.buffers())))
        placeholders: dict[object, torch.Tensor] = {}
        self._members |= {(root, None, name): value for name, value in root_members.items()}
        with self._replace_members():
            self._add_placeholders(own_ids, placeholders, first_names)
        self.placeholders = [item for item in placeholders.values() if isinstance(item, nn.Parameter)]
        if not lists_other_stages:
            self._omit_other_stages(frozenset(own_ids | set(map(id, stage.modules()))))

    def _add_placeholders(
        self, own_ids: set[int], placeholders: dict[object, torch.Tensor], first_names: Mapping[str, str]
    ) -> None:
        root, stage = self.root, self._stage
        aliases = {
            (root.get_submodule(name.rpartition(".")[0]), name.rpartition(".")[2]): parameter
            for name, parameter in find_tied_parameters(stage).aliases.items()
        }
        keys = {
            (root.get_submodule(name.rpartition(".")[0]), name.rpartition(".")[2]): first_name
            for name, first_name in first_names.items()
        }
        for owner in root.modules():
            # A tied parameter that an earlier stage stores is a plain attribute.
            tied = {name: item for name, item in vars(owner).items() if type(item) is nn.Parameter}
            if tied and keys:
                ordered = {name: None for module, name in keys if module is owner}
                self._members[owner, None, "_parameters"] = ordered | dict(owner._parameters.items())
            for kind, tensors in (
                ("_parameters", dict(owner._parameters.items()) | tied),
                ("_buffers", owner._buffers),
                (None, tied),
            ):
                for name, tensor in tensors.items():
                    if tensor is not None and id(tensor) not in own_ids:
                        placeholder = _create_placeholder(tensor, is_parameter=kind != "_buffers")
                        placeholder = placeholders.setdefault(
                            keys.get((owner, name), id(tensor)), placeholder
                        )
                        self._members[owner, kind, name] = aliases.get((owner, name), placeholder)

    def _omit_other_stages(self, own_ids: frozenset[int]) -> None:
        with self.activate_placeholders():
            omitted_names = frozenset(
                name
                for name, module in self.root.named_modules(remove_duplicate=False)
                if name
                and (tensors := [*module.parameters(), *module.buffers()])
                and own_ids.isdisjoint(map(id, (*tensors, *module.modules())))
            )
        for name in _LISTING_METHODS:
            self._members[self.root, None, name] = functools.partial(
                _list_own_members, self.root, name, omitted_names
            )
        self._members[self.root, None, "state_dict"] = functools.partial(_get_own_state_dict, self.root)

    @contextlib.contextmanager
    def activate_placeholders(self) -> Iterator[None]:
        stage = self._stage
        with (
            stage.share_buffers() if isinstance(stage, ModuleStage) else contextlib.nullcontext(),
            self._replace_members(),
        ):
            yield

    @contextlib.contextmanager
    def _replace_members(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for (owner, kind, name), value in self._members.items():
                members = vars(owner) if kind is None else getattr(owner, kind)
                if name in members:
                    stack.callback(members.__setitem__, name, members[name])
                else:
                    stack.callback(members.pop, name, None)
                members[name] = value
            yield


def _create_placeholder(tensor: torch.Tensor, is_parameter: bool) -> torch.Tensor:
    data = torch.empty(tensor.shape, dtype=tensor.dtype, device="meta")
    return nn.Parameter(data, tensor.requires_grad) if is_parameter else data


def _is_placeholder(value: object) -> bool:
    return isinstance(value, torch.Tensor) and value.is_meta


def _list_own_members(
    root: nn.Module, method_name: str, omitted_names: frozenset[str], /, *arguments: Any, **options: Any
) -> Iterator[tuple[str, Any]]:
    members = getattr(type(root), method_name)(root, *arguments, **options)
    return ((name, item) for name, item in members if name not in omitted_names and not _is_placeholder(item))


def _get_own_state_dict(root: nn.Module, /, **options: Any) -> dict[str, Any]:
    return {
        name: item
        for name, item in type(root).state_dict(root, **options).items()
        if not _is_placeholder(item)
    }
