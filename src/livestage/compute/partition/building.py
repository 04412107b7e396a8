"""Runs a whole module's constructor, but allocates and initializes only some of its parameters."""

import contextlib
import itertools
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import nn
from torch.overrides import TorchFunctionMode
from torch.utils.weak import WeakIdKeyDictionary

from livestage.compute.guards.generators import seed_python_generators
from livestage.compute.partition.draws import UnsplitDraws
from livestage.protocol.errors import InvalidInputError

_RANDOM_FACTORIES = (torch.rand, torch.randn, torch.randint, torch.randperm)


def iterate_tensors(root: nn.Module) -> Iterator[tuple[str, torch.Tensor]]:
    """Yield the parameters and buffers, and a tied one under each of its names."""
    yield from root.named_parameters(remove_duplicate=False)
    yield from root.named_buffers(remove_duplicate=False)


def replace_tensor(root: nn.Module, name: str, tensor: torch.Tensor) -> None:
    path, _, attribute = name.rpartition(".")
    owner = root.get_submodule(path)
    members: dict[str, Any] = owner._parameters if attribute in owner._parameters else owner._buffers
    members[attribute] = tensor


class _SharedDraws(TorchFunctionMode):
    """Without `build_version`, only the constants from `_RANDOM_FACTORIES` are equal in all stages."""

    def __init__(self, seed: int) -> None:
        self._seeds = itertools.count(seed * 1_000_003 % 2**62)

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        options = dict(kwargs or {})
        if func in _RANDOM_FACTORIES and options.get("generator") is None:
            options["generator"] = torch.Generator().manual_seed(next(self._seeds))
        return func(*args, **options)


def _build_with_meta_parameters(
    build_module: Callable[[], nn.Module],
    seed: int,
    has_build_fixes: bool,
    is_omitted: Callable[[int], bool],
    needs_values: bool = True,
) -> tuple[nn.Module, dict[str, int]]:
    """A parameter has no name yet when it is registered, so `is_omitted` gets its registration index.

    Also returns the index of each omitted parameter, by name.
    """
    replacements, indices, counter = WeakIdKeyDictionary(), WeakIdKeyDictionary(), itertools.count()
    meta_storages: Any = WeakIdKeyDictionary()
    draws = UnsplitDraws(seed)

    def create_meta_tensor(tensor: torch.Tensor) -> torch.Tensor:
        """Tensors that share a storage get meta tensors that share one."""
        storage, meta = tensor.untyped_storage(), tensor.detach().to("meta")
        new_storage = meta.new_empty(storage.nbytes(), dtype=torch.uint8).untyped_storage()
        shared = meta_storages.setdefault(storage, new_storage)
        if needs_values:
            draws.omitted_storages[shared] = True
        return meta.set_(shared, tensor.storage_offset(), tensor.shape, tensor.stride())

    def replace_parameter(module: nn.Module, name: str, parameter: nn.Parameter) -> Any:
        if parameter not in replacements and not parameter.is_meta:
            replacements[parameter] = None
            if is_omitted(index := next(counter)):
                replacements[parameter] = nn.Parameter(create_meta_tensor(parameter), parameter.requires_grad)
                indices[replacements[parameter]] = index
                if has_build_fixes:  # `from_pretrained` marks a loaded parameter, and draws for all others.
                    vars(replacements[parameter]).update(vars(parameter))
        elif parameter.is_meta and not draws.omitted_storages.get(parameter.untyped_storage(), True):
            del draws.omitted_storages[parameter.untyped_storage()]  # `skip_init` draws nothing.
        return replacements.get(parameter)  # type: ignore[no-untyped-call]

    with (
        nn.modules.module.register_module_parameter_registration_hook(replace_parameter),
        seed_python_generators(seed),
        draws.intercept_draws() if has_build_fixes else _SharedDraws(seed),
    ):
        root = build_module()
    if not isinstance(root, nn.Module):
        raise InvalidInputError(f"build_module returned {root!r}; expected an nn.Module")
    return root, {name: indices[tensor] for name, tensor in iterate_tensors(root) if tensor in indices}


def build_partial_module(
    build_module: Callable[[], nn.Module],
    seed: int,
    is_needed: Callable[[str], bool],
    has_build_fixes: bool = True,
) -> nn.Module:
    """Tensors whose names fail `is_needed` may be on the meta device.

    If the constructor computes a needed tensor from another parameter, the whole module is built.
    """
    with contextlib.suppress(Exception):  # The last build raises any error that is not due to meta tensors.
        root, indices = _build_with_meta_parameters(
            build_module, seed, has_build_fixes, lambda index: True, needs_values=False
        )
        omitted = set(indices.values()) - {index for name, index in indices.items() if is_needed(name)}
        if has_build_fixes or omitted != set(indices.values()):
            root = _build_with_meta_parameters(build_module, seed, has_build_fixes, omitted.__contains__)[0]
        if not any(map(is_needed, _list_meta_tensors(root))):
            return root
    return _build_with_meta_parameters(build_module, seed, has_build_fixes, lambda index: False)[0]


def _list_meta_tensors(root: nn.Module) -> list[str]:
    return [
        f"{path}.{name}".lstrip(".")
        for path, module in root.named_modules()
        for name, value in (vars(module) | module._parameters | module._buffers).items()
        if isinstance(value, torch.Tensor) and value.is_meta
    ]
