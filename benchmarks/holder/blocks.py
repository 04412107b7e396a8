"""Users' transformer blocks between a small embedding and head. Stock PyTorch's process imports this too."""

from typing import Any

import torch
from torch import nn

FEATURE_COUNT = 8
HEAD_WIDTH = 64
SPLIT_POINTS = {
    "encoder": ("blocks.0", "head"),
    "llama": ("blocks.layers.0", "blocks.norm"),
    "smollm2": ("blocks.layers.0", "blocks.norm"),
    "qwen3": ("blocks.layers.0", "blocks.norm"),
    "gemma2": ("blocks.layers.0", "blocks.norm"),
    "phi3": ("blocks.layers.0", "blocks.norm"),
    "t5": ("blocks.encoder.block.0", "blocks.encoder.final_layer_norm"),
    "gpt2": ("blocks.h.0", "blocks.ln_f"),
    "neox": ("blocks.layers.0", "blocks.final_layer_norm"),
    "bert": ("blocks.encoder.layer.0", "head"),
}


def create_blocks(family: str, width: int, layer_count: int, row_tokens: int, dropout: float) -> nn.Module:
    head_count = width // HEAD_WIDTH
    if family == "encoder":
        options: dict[str, Any] = {"batch_first": True, "norm_first": True}
        layers = (
            nn.TransformerEncoderLayer(width, head_count, 4 * width, dropout, "gelu", **options)
            for _ in range(layer_count)
        )
        return nn.Sequential(*layers)
    from transformers import AutoConfig, AutoModel, AutoModelForTextEncoding

    gated = {"intermediate_size": 8 * width // 3 // HEAD_WIDTH * HEAD_WIDTH, "head_dim": HEAD_WIDTH}
    grouped = gated | {"num_key_value_heads": head_count // 3}
    model_type, options = {
        "llama": ("llama", gated),
        "smollm2": ("llama", grouped),
        "qwen3": ("qwen3", grouped),
        "gemma2": ("gemma2", grouped),
        "phi3": ("phi3", grouped | {"pad_token_id": 0}),
        "t5": ("t5", {"d_kv": HEAD_WIDTH, "d_ff": 4 * width, "dropout_rate": dropout}),
        "gpt2": ("gpt2", {"resid_pdrop": dropout, "attn_pdrop": dropout, "embd_pdrop": 0.0}),
        "neox": ("gpt_neox", {"intermediate_size": 4 * width}),
        "bert": (
            "bert",
            dict.fromkeys(("hidden_dropout_prob", "attention_probs_dropout_prob"), dropout)
            | {"intermediate_size": 4 * width},
        ),
    }[family]
    sizes = {"hidden_size": width, "num_hidden_layers": layer_count, "num_attention_heads": head_count}
    tokens = {"vocab_size": 8, "bos_token_id": 0, "eos_token_id": 0, "max_position_embeddings": row_tokens}
    config = AutoConfig.for_model(model_type, use_cache=False, **sizes, **tokens, **options)
    blocks: nn.Module = (AutoModelForTextEncoding if family == "t5" else AutoModel).from_config(
        config, **({"add_pooling_layer": False} if family == "bert" else {})
    )
    return blocks


class BlockNetwork(nn.Module):
    def __init__(self, family: str, width: int, layer_count: int, row_tokens: int, dropout: float) -> None:
        super().__init__()
        self.embedding = nn.Linear(FEATURE_COUNT, width)
        self.blocks = create_blocks(family, width, layer_count, row_tokens, dropout)
        self.head = nn.Linear(width, FEATURE_COUNT)

    def run_blocks(self, hidden: torch.Tensor) -> Any:
        if isinstance(self.blocks, nn.Sequential):
            return self.blocks(hidden)
        return self.blocks(inputs_embeds=hidden).last_hidden_state

    def forward(self, values: torch.Tensor) -> Any:
        return self.head(self.run_blocks(self.embedding(values)))
