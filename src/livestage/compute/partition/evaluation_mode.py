"""Makes a stage evaluate as its part of the unsplit module does."""

import sys
import traceback
from typing import Any

import torch
from torch import nn

from livestage.compute.partition.outline import other_layers
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.partition.unsplit_view import UnsplitView

_INTERCEPTION_REASON = "some Tensor argument has_torch_function"


def set_evaluation_mode(stage: nn.Module) -> None:
    if isinstance(stage, ModuleStage):
        root = stage.get_root()
        for module in root.modules():
            # `eval` of `transformers` would take the kernels' device from a placeholder.
            if vars(module).get("_use_kernels") and vars(module).get("_kernels_device") is None:
                vars(module)["_kernels_device"] = torch.device("cpu")
        with UnsplitView(stage, root, lists_other_stages=True).activate_placeholders():
            root.eval()  # An override may write weights, as a LoRA layer does.
        # An encoder within the stage uses nested tensors, which a layer with a hook does not support.
        for encoder in set(root.modules()) - set(stage.modules()):
            if isinstance(encoder, nn.TransformerEncoder) and encoder.layers:
                encoder.layers[-1].register_forward_hook(_zero_padded_positions)
        return
    stage.eval()
    for module in stage.modules():
        for layer in other_layers[module].values() if module in other_layers else ():
            # `compute_metrics` can call a constant one.
            for item in layer.modules():
                item.training = False  # An override of `train` could write a tied parameter again.


def _zero_padded_positions(layer: nn.Module, arguments: Any, output: torch.Tensor) -> torch.Tensor:
    """PyTorch's nested tensors do this, but an encoder that spans stages does not take that path."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code is nn.TransformerEncoder.forward.__code__:
            if frame.f_locals["why_not_sparsity_fast_path"] == _INTERCEPTION_REASON:
                is_padded = frame.f_locals["src_key_padding_mask_for_layers"].bool()
                return output.masked_fill(is_padded.unsqueeze(-1), 0)
            break
    return output
