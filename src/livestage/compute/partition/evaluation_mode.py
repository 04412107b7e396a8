"""Makes a stage evaluate as its part of the unsplit module does."""

import contextlib
import sys
import traceback
from typing import Any

import torch
from torch import nn

from livestage.compute.partition.outline import unsplit_builders
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.partition.unsplit_view import UnsplitView

_INTERCEPTION_REASON = "some Tensor argument has_torch_function"


def set_evaluation_mode(stage: nn.Module, has_other_layers: bool) -> None:
    """With `has_other_layers`, the `PipelineModel` can call its copies of other stages' layers."""
    if isinstance(stage, ModuleStage):
        root = stage.get_root()
        with UnsplitView(stage, root, lists_other_stages=True).activate_placeholders():
            root.eval()  # An override may write weights, as a LoRA layer does.
        for encoder in root.modules():
            if isinstance(encoder, nn.TransformerEncoder) and encoder.layers:
                encoder.layers[-1].register_forward_hook(_zero_padded_positions)
        return
    stage.eval()
    own_modules = set(stage.modules())
    for module in own_modules if has_other_layers else ():
        with contextlib.suppress(KeyError):  # It is no result of `split_sequential`.
            for layer in unsplit_builders[module]().children():
                if layer not in own_modules:
                    layer.eval()


def _zero_padded_positions(layer: nn.Module, arguments: Any, output: torch.Tensor) -> torch.Tensor:
    """PyTorch's nested tensors do this, but an encoder that spans stages does not take that path."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code is nn.TransformerEncoder.forward.__code__:
            if frame.f_locals["why_not_sparsity_fast_path"] == _INTERCEPTION_REASON:
                is_padded = frame.f_locals["src_key_padding_mask_for_layers"].bool()
                return output.masked_fill(is_padded.unsqueeze(-1), 0)
            break
    return output
