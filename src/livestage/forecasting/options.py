"""The `[options]` table of a forecaster job. Importing it does not load PyTorch."""

from collections.abc import Mapping
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig

FORECASTER_MODEL = "livestage.forecasting.model:TrafficForecaster"

Size = Annotated[int, Meta(ge=1, le=2**24)]


class ForecasterOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    patch_count: Size = 14
    patch_length: Size = 24
    horizon: Size = 12
    """Time steps to forecast."""
    batch_rows: Size = 32
    """Windows per batch."""
    log_scale: bool = False
    """Forecast log(1 + value). On hourly bytes per address, the error is then 26% below the naive forecasts'.

    Off because the loss then weighs quiet and busy hours alike. Turn it on for traffic with heavy spikes.
    """

    block_count: Size = 4
    width: Size = 48
    attention_width: Size = 48
    hidden_width: Size | tuple[Size, ...] = 96
    """Of the feed-forward networks: one value, or one per block."""
    expert_count: Size = 1
    freeze_feed_forward: bool = False
    """Leave the feed-forward weights untrained, so that a copy or checkpoint skips their unchanged chunks.

    Off because those weights then learn nothing. Turn it on to benchmark a job that resembles fine-tuning.
    """

    learning_rate: Annotated[float, Meta(gt=0, le=1)] = 3e-3
    weight_decay: Annotated[float, Meta(ge=0, le=1)] = 0.05
    warmup_steps: Size = 20
    decay_steps: Annotated[int, Meta(ge=1)] = 2000
    """The learning rate falls linearly until this step, and is constant afterwards."""
    final_learning_rate_ratio: Annotated[float, Meta(gt=0, le=1)] = 0.03

    def __post_init__(self) -> None:
        if isinstance(self.hidden_width, tuple) and len(self.hidden_width) != self.block_count:
            raise ValueError(
                f"hidden_width has {len(self.hidden_width)} values, but block_count is {self.block_count}"
            )
        if self.expert_count > self.batch_rows:
            raise ValueError(
                f"expert_count is {self.expert_count}, but batch_rows is {self.batch_rows}; "
                "every expert needs a row"
            )

    @property
    def context_length(self) -> int:
        return self.patch_count * self.patch_length

    def get_hidden_width(self, block: int) -> int:
        return self.hidden_width if isinstance(self.hidden_width, int) else self.hidden_width[block]


def parse_options(options: Mapping[str, Any]) -> ForecasterOptions:
    try:
        return msgspec.convert(options, ForecasterOptions)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"options is {dict(options)!r}: {error}") from error


def get_forecaster_options(job: JobConfig) -> ForecasterOptions:
    if job.model != FORECASTER_MODEL:
        raise InvalidInputError(f"model is {job.model!r}, expected the built-in {FORECASTER_MODEL!r}")
    return parse_options(job.options)
