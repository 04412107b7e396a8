"""The layers of the patch transformer. Hidden states have the shape [rows, patches, width]."""

import torch
from torch import nn
from torch.nn import functional

HEAD_WIDTH = 16
POSITION_STANDARD_DEVIATION = 0.2

ExpertTensors = tuple[torch.Tensor, torch.Tensor]
"""Hidden states, and the index of each row's expert."""


class PatchEmbedding(nn.Module):
    """Turns each run of `patch_length` consecutive values into one token."""

    def __init__(self, patch_count: int, patch_length: int, width: int, is_log_scale: bool) -> None:
        super().__init__()
        # Of all options that a forecast depends on, only this one does not follow from a snapshot's shapes.
        self.register_buffer("is_log_scale", torch.tensor([float(is_log_scale)]))
        self.projection = nn.Linear(patch_length, width)
        self.positions = nn.Parameter(torch.randn(patch_count, width) * POSITION_STANDARD_DEVIATION)

    def forward(
        self, history: torch.Tensor, expert: torch.Tensor | None = None
    ) -> torch.Tensor | ExpertTensors:
        patches = history.reshape(len(history), len(self.positions), -1)
        hidden: torch.Tensor = self.projection(patches) + self.positions
        return hidden if expert is None else (hidden, expert)


class SelfAttention(nn.Module):
    def __init__(self, width: int, attention_width: int, output_scale: float) -> None:
        super().__init__()
        self.head_count = attention_width // HEAD_WIDTH if attention_width % HEAD_WIDTH == 0 else 1
        # A key bias would never train, because softmax is invariant to it.
        self.input = nn.Linear(width, 3 * attention_width, bias=False)
        self.output = _create_output_projection(attention_width, width, output_scale)

    def forward(self, hidden: torch.Tensor) -> torch.Tensor:
        projected = self.input(hidden).unflatten(2, (3, self.head_count, -1))
        query, key, value = projected.permute(2, 0, 3, 1, 4).unbind()
        attended = functional.scaled_dot_product_attention(query, key, value)
        output: torch.Tensor = self.output(attended.transpose(1, 2).flatten(2))
        return output


class FeedForward(nn.Sequential):
    def __init__(self, width: int, hidden_width: int, output_scale: float) -> None:
        super().__init__(
            nn.Linear(width, hidden_width, bias=False),
            nn.GELU(),
            _create_output_projection(hidden_width, width, output_scale),
        )


class DenseBlock(nn.Module):
    """A transformer block whose attention and feed-forward branches share one normalization."""

    def __init__(self, width: int, attention_width: int, hidden_width: int, output_scale: float) -> None:
        super().__init__()
        self.norm = nn.LayerNorm(width)
        self.attention = SelfAttention(width, attention_width, output_scale)
        self.feed_forward = FeedForward(width, hidden_width, output_scale)

    def forward(self, hidden: torch.Tensor) -> torch.Tensor:
        normalized = self.norm(hidden)
        output: torch.Tensor = hidden + self.attention(normalized) + self.feed_forward(normalized)
        return output


class ExpertBlock(nn.Module):
    """Like `DenseBlock`, but all tokens of a row use the one feed-forward network that `expert` selects.

    Routing whole rows means that a microbatch reads only its own experts' weights, so a step reads each
    weight once per pass, whatever the microbatch count.
    """

    def __init__(
        self, width: int, attention_width: int, hidden_width: int, output_scale: float, expert_count: int
    ) -> None:
        super().__init__()
        self.norm = nn.LayerNorm(width)
        self.attention = SelfAttention(width, attention_width, output_scale)
        self.feed_forward = nn.ModuleList(
            FeedForward(width, hidden_width, output_scale) for _ in range(expert_count)
        )

    def forward(self, hidden: torch.Tensor, expert: torch.Tensor) -> ExpertTensors:
        normalized = self.norm(hidden)
        outputs = [
            self.feed_forward[index % len(self.feed_forward)](row)
            for index, row in zip(expert.tolist(), normalized.unbind(), strict=True)
        ]
        return hidden + self.attention(normalized) + torch.stack(outputs), expert


class ForecastHead(nn.Module):
    """Linear in the residual stream, so that the model contains a linear autoregression on its input."""

    def __init__(self, patch_count: int, width: int, horizon: int) -> None:
        super().__init__()
        self.projection = nn.Linear(patch_count * width, horizon)
        # One AdamW update moves the output by up to learning rate times fan-in. This bounds that movement.
        self.input_scale = min(1.0, 256 / (patch_count * width))

    def forward(self, hidden: torch.Tensor, expert: torch.Tensor | None = None) -> torch.Tensor:
        forecast: torch.Tensor = self.projection(hidden.flatten(1)) * self.input_scale
        return forecast


def _create_output_projection(input_width: int, width: int, scale: float) -> nn.Linear:
    projection = nn.Linear(input_width, width, bias=False)
    with torch.no_grad():
        projection.weight.mul_(scale)
    return projection
