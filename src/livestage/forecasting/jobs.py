"""Jobs that train the built-in forecaster, and their batches. Importing it does not load PyTorch."""

import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from livestage.feed.schema import Schema, load_schema
from livestage.forecasting.options import (
    FORECASTER_MODEL,
    ForecasterOptions,
)
from livestage.forecasting.planning_options import load_forecaster_options, parse_forecaster_options
from livestage.forecasting.series import Series
from livestage.forecasting.sizing import choose_dimensions
from livestage.forecasting.synthetic import generate_traffic
from livestage.forecasting.windows import sample_batch, select_training_series, state_known_columns
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig

MAX_GRADIENT_NORM = 1.0


def create_forecaster_job(
    stage_count: int = 3,
    holders_per_stage: int = 3,
    seed: int = 0,
    *,
    name: str = "forecaster",
    microbatch_count: int = 2,
    **options: Any,
) -> JobConfig:
    """Return a job with one block per stage. `options` are the keys of `[options]`."""
    options = {"block_count": stage_count, **options}
    parse_forecaster_options(options)
    fields = {
        "name": name,
        "model": FORECASTER_MODEL,
        "stage_count": stage_count,
        "seed": seed,
        "microbatch_count": microbatch_count,
        "holders_per_stage": holders_per_stage,
        "max_gradient_norm": MAX_GRADIENT_NORM,
        "options": options,
    }
    try:
        # The round trip turns tuples into lists, so that the job equals its saved and loaded copy.
        return msgspec.json.decode(msgspec.json.encode(fields), type=JobConfig)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"job is {fields!r}: {error}") from error


def create_sized_job(
    stage_count: int,
    state_bytes: int,
    activation_bytes: int,
    step_period_s: float,
    holders_per_stage: int = 5,
    seed: int = 0,
    *,
    is_mostly_frozen: bool = False,
) -> JobConfig:
    """Return a forecaster whose every stage is within 5% of `state_bytes` and of `activation_bytes`.

    `activation_bytes` is per step, boundary and direction. With `is_mostly_frozen`, the feed-forward weights
    fill the state and never change.
    """
    options, microbatch_count = choose_dimensions(
        stage_count, state_bytes, activation_bytes, step_period_s, is_mostly_frozen
    )
    return create_forecaster_job(
        stage_count,
        holders_per_stage,
        seed,
        name="sized-forecaster",
        microbatch_count=microbatch_count,
        **msgspec.to_builtins(options),
    )


def create_dense_job(
    stage_count: int,
    width: int,
    token_count: int,
    microbatch_count: int = 4,
    holders_per_stage: int = 2,
    seed: int = 0,
    *,
    tokens_per_row: int = 16,
) -> JobConfig:
    """Return a job with one block of 12 x `width`^2 parameters per stage, and `token_count` tokens a step."""
    if min(microbatch_count, tokens_per_row) < 1 or token_count % (microbatch_count * tokens_per_row):
        raise InvalidInputError(
            f"token_count is {token_count}, expected a multiple of microbatch_count={microbatch_count} "
            f"times tokens_per_row={tokens_per_row}"
        )
    return create_forecaster_job(
        stage_count,
        holders_per_stage,
        seed,
        name="dense-forecaster",
        microbatch_count=microbatch_count,
        batch_rows=token_count // tokens_per_row,
        patch_count=tokens_per_row,
        patch_length=8,
        width=width,
        attention_width=width,
        hidden_width=4 * width,
        learning_rate=min(ForecasterOptions().learning_rate, 0.15 / max(width, 1)),
    )


def iterate_batches(
    job: JobConfig, data_path: Path | None, seed: int, schema_path: Path | None = None
) -> Iterator[bytes]:
    """Return endless, deterministic batches from the CSV file or directory, or from synthetic traffic.

    The data is read and checked by this call, not by the first iteration.
    """
    return iterate_series_batches(job, load_job_series(job, data_path, seed, schema_path), seed)


def load_job_series(
    job: JobConfig, data_path: Path | None, seed: int, schema_path: Path | None = None
) -> list[Series]:
    """Without `data_path`, they are synthetic."""
    if data_path is None:
        return generate_traffic(seed)
    from livestage.forecasting.dataset import load_series

    schema = state_known_columns(
        load_schema(schema_path) if schema_path else Schema(), load_forecaster_options(job)
    )
    return load_series(Path(data_path), schema)


def iterate_series_batches(
    job: JobConfig, all_series: Sequence[Series], seed: int, train_fraction: float = 1.0
) -> Iterator[bytes]:
    """Return endless, deterministic batches from the first `train_fraction` of each series."""
    options = load_forecaster_options(job)
    selected = select_training_series(all_series, options, train_fraction)
    return (
        encode_batch(sample_batch(selected.__getitem__, len(selected), options, seed, draw))
        for draw in itertools.count(1)
    )
