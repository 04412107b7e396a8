"""One stage of an unmodified module."""

import contextlib
import functools
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NoReturn

from torch import nn

from livestage.compute.partition.absent import AbsentTensor, AbsentValueError
from livestage.compute.partition.building import build_partial_module, iterate_tensors, replace_tensor
from livestage.compute.partition.forward_run import run_factory, run_layer
from livestage.compute.partition.tied_parameters import ParameterUse, tie_parameters
from livestage.compute.training_mode import set_training_mode
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig


def list_prefixes(name: str) -> list[str]:
    """Return the names of the modules around `name`, the outermost first, and then `name`."""
    parts = name.split(".")
    return [".".join(parts[: index + 1]) for index in range(len(parts))]


def _index_layers(stage_layers: Sequence[Sequence[str]], own_stage: int) -> dict[str, int]:
    stages = {name: stage for stage, names in enumerate(stage_layers) for name in names}
    return stages | dict.fromkeys(stage_layers[own_stage], own_stage)  # Several stages can list a name.


def _find_stage(stages_by_layer: Mapping[str, int], name: str) -> int | None:
    return next(
        (stages_by_layer[prefix] for prefix in list_prefixes(name) if prefix in stages_by_layer), None
    )


def _refuse_call(description: str, is_in_later_stage: bool, /, *arguments: Any, **options: Any) -> NoReturn:
    raise AbsentValueError(description, is_in_later_stage)


class ModuleStage(nn.Module):
    """Its submodules and tensors are the stage's own, under their original names.

    The original module, which is not a submodule, shares them, and has placeholders for the others.
    """

    def __init__(self, root: nn.Module, stage_layers: Sequence[Sequence[str]], stage: int) -> None:
        super().__init__()
        self._is_first, self._is_last = stage == 0, stage == len(stage_layers) - 1
        stages = _index_layers(stage_layers, stage)
        modules, tensors = dict(root.named_modules(remove_duplicate=False)), dict(iterate_tensors(root))
        if unknown := stages.keys() - modules.keys() - tensors.keys():
            raise InvalidInputError(f"stage_layers has {min(unknown)!r}, which the module lacks")
        layer_sets = list(map(set, stage_layers))
        uses = [
            ParameterUse(index, name, modules[name.rpartition(".")[0]], tensor)
            for name, tensor in tensors.items()
            if isinstance(tensor, nn.Parameter) and (prefixes := list_prefixes(name))
            for index, layers in enumerate(layer_sets)
            if not layers.isdisjoint(prefixes)
        ]
        for name, tensor in tensors.items():
            if (owner := _find_stage(stages, name)) is None:
                raise InvalidInputError(f"stage_layers puts {name!r} in no stage")
            if owner != stage:
                description = f"{name!r} of stage {owner}"
                absent = AbsentTensor.create(
                    tensor.shape, tensor.dtype, tensor.requires_grad, description, owner > stage
                )
                replace_tensor(root, name, absent)
        for name, owner in stages.items():
            if name in modules:
                refusal = functools.partial(_refuse_call, f"{name!r} of stage {owner}", owner > stage)
                call = modules[name]._call_impl if owner == stage else refusal
                # `Module.compile` uses this attribute too. Unlike `forward`, it encloses the hooks.
                modules[name]._compiled_call_impl = functools.partial(run_layer, name, call)
        self._outer_buffers: list[tuple[nn.Module, nn.Module | AbsentTensor, str]] = []
        """For each buffer outside the layers: its original module, its source, and its attribute name."""
        for name, owner in stages.items():
            self._add_member(root, name, owner == stage)
        vars(self)["_root"] = root
        tie_parameters(self, stage, uses)

    def get_root(self) -> nn.Module:
        root: nn.Module = vars(self)["_root"]
        return root

    def _add_member(self, root: nn.Module, name: str, is_own: bool) -> None:
        *path, attribute = name.split(".")
        original = root.get_submodule(".".join(path))
        container: Any = self
        if is_own:
            for part in path:
                container = container._modules.setdefault(part, nn.Module())
            for kind in ("_modules", "_parameters", "_buffers"):
                if attribute in vars(original)[kind]:
                    vars(container)[kind][attribute] = vars(original)[kind][attribute]
            container._non_persistent_buffers_set |= original._non_persistent_buffers_set
        if attribute in original._buffers:
            self._outer_buffers.append(
                (original, container if is_own else getattr(original, attribute), attribute)
            )

    def forward(self, *inputs: Any) -> Any:
        with self.share_buffers():
            return run_factory.get()(inputs, self._is_first, self._is_last).run_module(self.get_root())

    @contextlib.contextmanager
    def share_buffers(self) -> Iterator[None]:
        """Both the executor and the original module's code may assign other tensors to buffers."""
        for original, source, name in self._outer_buffers:
            if isinstance(source, nn.Module):
                original._buffers[name] = source._buffers[name]
            elif getattr(original._buffers[name], "shape", None) == source.shape:
                original._buffers[name] = source  # Every stage keeps a resized cache, to branch alike.
        yield
        for original, source, name in self._outer_buffers:
            if isinstance(source, nn.Module):
                source._buffers[name] = original._buffers[name]


def build_module_stage(
    build_module: Callable[[], nn.Module],
    config: JobConfig,
    stage_layers: Sequence[Sequence[str]],
    stage: int,
) -> ModuleStage:
    stages = _index_layers(stage_layers, stage)
    root = build_partial_module(
        build_module,
        config.seed,
        lambda name: _find_stage(stages, name) in (stage, None),
        config.has_build_fixes,
    )
    if config.has_build_fixes:
        _check_state_dict(root)
    if config.training_mode is True and config.has_compute_fixes:
        set_training_mode(root, True)  # An override can still freeze or write other stages' parameters.
    module = ModuleStage(root, stage_layers, stage)
    if config.training_mode is True and not config.has_compute_fixes:
        set_training_mode(root, False)
    return module


def _check_state_dict(root: nn.Module) -> None:
    """A stage's `state_dict` runs no code of the modules that span stages."""
    tensor_ids = {id(tensor) for _, tensor in iterate_tensors(root)}
    for name, value in root.state_dict(keep_vars=True).items():
        if id(value) not in tensor_ids:
            raise InvalidInputError(
                f"state_dict entry {name!r} is not a parameter or buffer, so an export would lack it; "
                "use buffers for extra state and state_dict hooks"
            )
