"""Puts a stage in training mode, as a training loop does. `from_pretrained` returns evaluation mode."""

import inspect
from collections.abc import Iterator

from torch import nn


def iterate_evaluation_modules(module: nn.Module, path: str = "") -> Iterator[tuple[str, nn.Module]]:
    """Yield the outermost modules that are in evaluation mode, with their names."""
    if not module.training:
        yield path, module
    else:
        for name, child in module.named_children():
            yield from iterate_evaluation_modules(child, f"{path}.{name}".lstrip("."))


def _takes_mode(module: nn.Module) -> bool:
    """Return false if the module uses the name `train` for something else, such as its training loop."""
    if not callable(module.train):
        return False
    first = next(iter(inspect.signature(module.train).parameters.values()), None)
    return first is not None and (
        first.name == "mode" or first.default is True or first.kind is first.VAR_POSITIONAL
    )


def _set_mode(module: nn.Module, mode: bool) -> None:
    if all(map(_takes_mode, module.modules())):
        module.train(mode)
    else:
        module.training = mode
        for child in module.children():
            _set_mode(child, mode)


def set_training_mode(root: nn.Module, has_compute_fixes: bool) -> nn.Module:
    """Only a frozen submodule, or a single layer with running statistics, stays in evaluation mode.

    Without `has_compute_fixes`, no override of `train` runs in a module that was built in training mode.
    """
    kept_modes: dict[nn.Module, dict[nn.Module, bool]] = {}
    for _, module in list(iterate_evaluation_modules(root)):
        is_frozen = {parameter.requires_grad for parameter in module.parameters()} == {False}
        if is_frozen or getattr(module, "track_running_stats", False):
            kept_modes[module] = {item: item.training for item in module.modules()}
        elif not has_compute_fixes:
            module.train()
    if has_compute_fixes:
        _set_mode(root, True)
        for module, modes in kept_modes.items():
            _set_mode(module, False)
            for item, mode in modes.items():
                item.training = mode
    return root
