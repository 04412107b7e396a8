"""Checkpoints of `transformers`. That library converts between their tensors and those of its modules."""

import copy
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch import nn

from livestage.compute.model import ModuleModel, load_model
from livestage.compute.partition.building import build_partial_module
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.partition.untying import assign_parameter, group_equal_tensors, list_tied_names
from livestage.compute.sources import MODEL_CODE_PROBE, compute_code_digest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.hash_seed import check_hash_seed
from livestage.protocol.job import JobManifest
from livestage.storage.files import sync_paths
from livestage.storage.snapshots import SnapshotReader

_COMPILED_PREFIX = "_orig_mod."


def _find_pretrained_module(module: nn.Module) -> tuple[Any, str]:
    """Return the unsplit `PreTrainedModel` or `None`, and the prefix that `torch.compile` adds to names."""
    root = module.get_root() if isinstance(module, ModuleStage) else module
    inner = root._modules.get(_COMPILED_PREFIX[:-1], root)
    library = sys.modules.get("transformers")
    is_pretrained = library is not None and isinstance(inner, library.PreTrainedModel)
    return inner if is_pretrained else None, "" if inner is root else _COMPILED_PREFIX


def _map_tensors(reader: SnapshotReader) -> dict[str, torch.Tensor]:
    """`load_file` maps the files, so a tensor that needs no conversion takes no memory."""
    return {name: item for path in reader.paths for name, item in safetensors.torch.load_file(path).items()}


def find_untied_parameters(module: nn.Module, reader: SnapshotReader) -> tuple[tuple[str, ...], ...]:
    """Return the groups of tied names whose stored values differ from those of the first such name."""
    if _find_pretrained_module(module)[0] is None or not (tied_names := list_tied_names(module)):
        return ()
    stored = _map_tensors(reader) | convert_checkpoint(module, reader)[0]
    return tuple(tuple(group) for names in tied_names for group in group_equal_tensors(names, stored)[1:])


def convert_checkpoint(
    module: nn.Module, reader: SnapshotReader
) -> tuple[dict[str, torch.Tensor], list[str]]:
    """Return the tensors that `transformers` loads, by `state_dict` key, and the other tensors' names.

    An export, and a file whose names are all the module's, need no conversion.
    """
    root, prefix = _find_pretrained_module(module)
    names = reader.list_weight_names()
    if (
        root is None
        or reader.step is not None
        or root.state_dict(prefix=prefix, keep_vars=True).keys() >= {*names}
    ):
        return {}, names
    logging = sys.modules["transformers"].utils.logging
    verbosity = logging.get_verbosity()
    logging.set_verbosity_error()
    logging.disable_progress_bar()
    try:
        with torch.random.fork_rng([]):
            loaded, report = type(root).from_pretrained(
                None,
                config=copy.deepcopy(root.config),
                state_dict=_map_tensors(reader),
                dtype=root.dtype,
                ignore_mismatched_sizes=True,
                output_loading_info=True,
            )
    finally:
        logging.set_verbosity(verbosity)
    if report["mismatched_keys"]:
        name, stored_shape, shape = min(report["mismatched_keys"])
        raise InvalidInputError(
            f"snapshot {str(reader.path)!r}: tensor {name!r} has shape {list(stored_shape)}, expected "
            f"{list(shape)}; build the module from the checkpoint's configuration"
        )
    tensors = {
        prefix + name: item
        for name, item in loaded.state_dict().items()
        if name not in report["missing_keys"]
    }
    return tensors, sorted(report["unexpected_keys"])


def export_pretrained(
    manifest: JobManifest, output_directory: Path, export_weights: Callable[[Path], int]
) -> int:
    """Write what `save_pretrained` does. `export_weights` writes a snapshot, and returns its step."""
    check_hash_seed(manifest.fingerprint)
    config, root, prefix = manifest.config, None, ""
    if isinstance(model := load_model(config), ModuleModel):
        module = build_partial_module(
            model._build_untied_module, config.seed, lambda name: False, config.has_build_fixes
        )
        root, prefix = _find_pretrained_module(module)
    if root is None:
        raise InvalidInputError(
            f"model is {config.model!r}, which has no build_module that returns a transformers model; "
            "omit --pretrained"
        )
    if compute_code_digest(type(model)) != manifest.fingerprint[MODEL_CODE_PROBE]:
        raise InvalidInputError(f"the code of {config.model!r} differs from the job's; install that version")
    if output_directory.exists():
        raise InvalidInputError(f"{str(output_directory)!r} exists; name a new directory")
    parent = output_directory.absolute().parent
    with tempfile.TemporaryDirectory(prefix=f".{output_directory.name}.", dir=parent) as temporary:
        snapshot, directory = Path(temporary, "snapshot"), Path(temporary, "pretrained")
        step = export_weights(snapshot)
        weights = {
            name.removeprefix(prefix): item for name, item in safetensors.torch.load_file(snapshot).items()
        }
        tied_names = list_tied_names(root)  # `tie_weights` would also tie what the job trained apart.
        root.load_state_dict(weights, assign=True)
        for names in tied_names:
            assign_parameter(root, names, root.get_parameter(names[0]))
        root.save_pretrained(directory)
        sync_paths([*directory.iterdir(), directory])
        directory.rename(output_directory)
    sync_paths([parent])
    return step
