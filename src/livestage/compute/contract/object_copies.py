"""Names the modules of a stage, so that the stages can tell which of them are copies of one object."""

from collections.abc import Mapping
from typing import Any, NamedTuple

from torch import nn

from livestage.compute.contract.errors import AUDITED_PACKAGES, get_package
from livestage.compute.partition.stage import ModuleStage

MODEL_PREFIX, CLASS_PREFIX = "model.", "class "
_CONTAINER_MODULES = (nn.Module.__module__, nn.Sequential.__module__, "livestage.compute.model")


class ObjectCopy(NamedTuple):
    target: Any
    path: str
    """For messages."""
    key: str | None
    """Equal in all stages for objects that may be one in the unsplit model. `None` if no other has a copy."""


def is_user_module(module: nn.Module) -> bool:
    """A container counts, since its attributes and buffers are those that the user has added."""
    return get_package(type(module)) not in AUDITED_PACKAGES or type(module).__module__ in _CONTAINER_MODULES


def list_module_copies(module: nn.Module, objects: Mapping[str, Any]) -> list[ObjectCopy]:
    """`objects` has, by path, all that the model and the stage's `module` reach.

    A split module and the model have the same paths in every stage. Layers from `build_stage` can share a
    module that has another path in each stage, so there all instances of a class count as one.
    """
    root = module.get_root() if isinstance(module, ModuleStage) else module
    own_paths = {id(item): f"module.{path}".rstrip(".") for path, item in root.named_modules()}
    copies = [ObjectCopy(item, own_paths[id(item)], own_paths[id(item)]) for item in root.modules()]
    copies = copies if isinstance(module, ModuleStage) else []
    listed_ids = {id(copy.target) for copy in copies} | (set(map(id, module.modules())) if copies else set())
    for path, item in objects.items():
        if isinstance(item, nn.Module) and id(item) not in listed_ids:
            listed_ids.add(id(item))
            class_key = f"{CLASS_PREFIX}{type(item).__qualname__}" if is_user_module(item) else None
            key = path if path.startswith(MODEL_PREFIX) else class_key
            copies.append(ObjectCopy(item, own_paths.get(id(item), path), key))
    return copies
