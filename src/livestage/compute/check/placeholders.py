"""Runs a model of any size without its weights, for the shapes of its operators.

A *placeholder* is a CPU tensor of zeros whose memory is never touched. Unlike a meta tensor, it leaves
the batch, masks and positions their values, which PyTorch and `transformers` read.
"""

import contextlib
import mmap
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch import nn
from torch.utils._mode_utils import no_dispatch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_map_only
from torch.utils.weak import WeakIdKeyDictionary

from livestage.compute.contract.row_audit import is_factory, list_operands
from livestage.storage.memory import release_freed_memory

_MIN_RELEASED_BYTES = 8 << 20


def _create_meta_tensor(tensor: torch.Tensor) -> torch.Tensor:
    with no_dispatch():
        return torch.empty_strided(tensor.shape, tensor.stride(), dtype=tensor.dtype, device="meta")


def _describe_argument(value: Any) -> Any:
    if isinstance(value, torch.Tensor):
        return value.shape, value.stride(), value.dtype
    return list(map(_describe_argument, value)) if isinstance(value, list | tuple) else value


class Placeholders(TorchDispatchMode):
    """An operator with a placeholder among its arguments computes nothing, and returns placeholders."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._storages: weakref.WeakSet[torch.UntypedStorage] = weakref.WeakSet()
        self._new_storages: weakref.WeakSet[torch.UntypedStorage] = weakref.WeakSet()
        """Of tensors that took their shape or dtype from a placeholder."""
        self._meta_results: dict[tuple[Any, str], Any] = {}
        """Meta kernels run in Python, and a model's layers repeat their shapes."""

    def __exit__(self, *exception: Any) -> None:
        self._meta_results.clear()
        super().__exit__(*exception)  # type: ignore[no-untyped-call]

    def run_build(self, build: Callable[[], nn.Module]) -> nn.Module:
        """Return the module of `build`, with placeholders for the parameters that it registers."""
        replacements, owners = WeakIdKeyDictionary(), weakref.WeakValueDictionary[int, nn.Module]()

        def replace_parameter(module: nn.Module, name: str, parameter: nn.Parameter) -> Any:
            if parameter not in replacements:
                is_dense = type(parameter) is nn.Parameter and parameter.layout is torch.strided
                if not is_dense or parameter.is_meta or self.contains_tensor(parameter):
                    return None
                replacements[parameter] = nn.Parameter(self._create_like(parameter), parameter.requires_grad)
                vars(replacements[parameter]).update(vars(parameter))
            return replacements[parameter]

        register_hook = nn.modules.module.register_module_parameter_registration_hook
        with contextlib.suppress(Exception), register_hook(replace_parameter), self:
            return build()
        # The build needs the values of its parameters, so they have memory until it ends.
        with register_hook(lambda owner, *_: owners.update({id(owner): owner})):
            module = build()
        with register_hook(replace_parameter):
            for owner in list(owners.values()):
                for name, parameter in list(owner.named_parameters(recurse=False, remove_duplicate=False)):
                    setattr(owner, name, parameter)
        return module

    def replace_saved_tensors(self) -> Any:
        """In this context, autograd does not keep every layer's attention mask."""

        def describe_tensor(tensor: torch.Tensor) -> torch.Tensor:
            if tensor.nbytes >= _MIN_RELEASED_BYTES and not self.contains_tensor(tensor):
                release_freed_memory()  # glibc does not reuse an aligned block for one of the same size.
            return _create_meta_tensor(tensor)

        return torch.autograd.graph.saved_tensors_hooks(describe_tensor, self._create_like)

    def contains_tensor(self, tensor: torch.Tensor) -> bool:
        return tensor.untyped_storage() in self._storages

    def _create_like(self, tensor: torch.Tensor) -> torch.Tensor:
        size = _create_meta_tensor(tensor).untyped_storage().nbytes()
        memory = mmap.mmap(-1, max(size, 1), flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
        storage = torch.frombuffer(memory, dtype=torch.uint8).untyped_storage()
        result = torch.empty(0, dtype=tensor.dtype, device="cpu")
        result.set_(storage, 0, tensor.shape, tensor.stride())
        self._storages.add(storage)
        return result

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        options, name = kwargs or {}, operator.overloadpacket.__name__
        are_placeholders = list(map(self.contains_tensor, list_operands((*args, *options.values()))))
        is_view = operator.is_view or torch.Tag.inplace_view in operator.tags
        is_random = torch.Tag.nondeterministic_seeded in operator.tags
        if is_random and name.endswith("_") and args[0].untyped_storage() in self._new_storages:
            self._storages.add(args[0].untyped_storage())  # Such as a mask of dropout.
            return args[0]
        if name == "view" and are_placeholders[0]:  # A meta kernel's strides can differ from the CPU's.
            with contextlib.suppress(RuntimeError):
                return operator(*args, **options)
            return self._create_like(_create_meta_tensor(args[0]).reshape(args[1]))
        if not any(are_placeholders) or is_view:
            return operator(*args, **options)
        if is_factory(name) and not is_random:  # A global cache may keep the result, so it needs its values.
            self._new_storages.add((result := operator(*args, **options)).untyped_storage())
            return result
        if name == "_is_all_true":  # PyTorch validates an argument.
            return torch.ones((), dtype=torch.bool)
        if not operator._schema.is_mutable:
            with contextlib.suppress(Exception):  # It has no meta kernel, or its shape depends on values.
                return self._infer_result(operator, args, options)
        elif name.endswith("_") and torch.is_tensor(args[0]) and are_placeholders[0]:
            return args[0]
        return operator(*args, **options)

    def _infer_result(self, operator: Any, arguments: Any, options: dict[str, Any]) -> Any:
        if options.get("device") == torch.device("meta"):
            return operator(*arguments, **options)
        key = operator, repr([*map(_describe_argument, (*arguments, *options.values())), *options])
        if key not in self._meta_results:
            arguments, options = tree_map_only(torch.Tensor, _create_meta_tensor, (arguments, options))
            options.pop("device", None)
            self._meta_results[key] = operator(*arguments, **options)
        return tree_map_only(torch.Tensor, self._create_like, self._meta_results[key])
