"""The training batches of a seed, and the validation batches that all seeds share."""

import sysconfig
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from livestage.feed.column_names import normalize_name
from livestage.feed.schema import Schema
from livestage.forecasting.dataset import load_series
from livestage.forecasting.series import Series
from livestage.forecasting.windows import sample_batch, select_training_series

TRAIN_FRACTION = 0.8
VALIDATION_BATCH_COUNT = 32
VALIDATION_BATCH_ROWS = 64


def load_traffic_batches(path, value_columns, options, seed, step_count):
    """Train on the first 80% of each series, and validate on windows that lie in the rest."""
    all_series = load_series(path, Schema(value_columns=tuple(map(normalize_name, value_columns)) or None))
    prefixes, suffixes = select_training_series(all_series, options, TRAIN_FRACTION), []
    for series in select_training_series(all_series, options):
        is_later = series.slots >= series.get_split_slot(TRAIN_FRACTION)
        suffixes.append(
            Series(series.name, series.slots[is_later], series.values[is_later], series.interval_s)
        )

    def sample_batches(series, options, seed, count):
        return [sample_batch(series.__getitem__, len(series), options, seed, draw) for draw in range(count)]

    return (
        sample_batches(prefixes, options, seed, step_count),
        sample_batches(
            suffixes, replace(options, batch_rows=VALIDATION_BATCH_ROWS), 0, VALIDATION_BATCH_COUNT
        ),
    )


def load_text_batches(options, seed, step_count):
    """Cut the source of Python's standard library into rows, and use none of them twice."""
    text = b"".join(map(Path.read_bytes, sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))))
    row_length = options.patch_count + 1
    rows = np.frombuffer(text[len(text) % row_length :], np.uint8).reshape(-1, row_length).astype(np.int64)
    validation, training = np.split(
        np.random.default_rng(0).permutation(rows), [VALIDATION_BATCH_COUNT * VALIDATION_BATCH_ROWS]
    )
    training = np.random.default_rng(seed).choice(training, (step_count, options.batch_rows), replace=False)
    return (
        [{"tokens": tokens} for tokens in training],
        [{"tokens": tokens} for tokens in np.split(validation, VALIDATION_BATCH_COUNT)],
    )
