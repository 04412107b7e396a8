"""Loads series from files, and follows the remedies of refusals."""

from datetime import datetime, timedelta
from types import SimpleNamespace

import pytest

from livestage.feed.notices import Notices
from livestage.feed.schema import Schema, SchemaError, decode_schema
from livestage.forecasting.dataset import load_series
from livestage.forecasting.forecast import iterate_forecasts
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic, format_time, write_table

LAST_VALUE_FORECASTER = SimpleNamespace(
    options=SimpleNamespace(context_length=1, horizon=1, log_scale=False),
    predict_values=lambda history, *_: history,
)
TIMES = [datetime(2024, 1, 11) + timedelta(hours=hour) for hour in range(72)]
VALUES = [round(900 + 17.25 * index, 2) for index in range(72)]


def format_table(header="time,bytes", time_format="%Y-%m-%d %H:%M:%S", value="{}".format, delimiter=","):
    times = [time_format(time) if callable(time_format) else time.strftime(time_format) for time in TIMES]
    rows = [f"{time}{delimiter}{value(number)}" for time, number in zip(times, VALUES, strict=True)]
    return "\n".join([header.replace(",", delimiter), *rows]) + "\n"


def format_unix_time(time, factor=1):
    return int((time - datetime(1970, 1, 1)).total_seconds()) * factor


def load_values(path, report=print, **keys):
    """Return the values of each series by its name."""
    return list_values(load_series(path, Schema(**keys), Notices(report)))


def list_values(all_series):
    return {series.name: series.values.tolist() for series in all_series}


def load_after_refusal(path, *settings, match=None):
    """Expect a refusal that names each of the TOML lines `settings` in turn. Return the series with all."""
    for count, setting in enumerate(settings):
        with pytest.raises(SchemaError, match=None if count else match) as caught:
            load_series(path, decode_schema("\n".join(settings[:count])))
        assert setting in caught.value.settings
    return load_series(path, decode_schema("\n".join(settings)))


def list_stored_values(batcher):
    """Return the retained values of each series by its name."""
    index, store = batcher.dataset.index, batcher.dataset.store
    return {
        index.get_key(series_index).get_name(): store.get_observations(series_index)[1].tolist()
        for series_index in range(len(index.encoded_keys))
    }


def load_unless_refused(path, is_refusal_allowed):
    """Return the series of `path`, or None after an allowed refusal."""
    try:
        return load_series(path)
    except InvalidInputError:
        if not is_refusal_allowed:
            raise
        return None


def write_cabinets(directory, are_names_equal):
    for device in range(3):
        name = "eth0" if are_names_equal else f"eth{device}"
        rows = [
            (format_time(300 * index + 41 * device, 1), name, compute_traffic(index, 10 * 30**device))
            for index in range(288)
        ]
        write_table(directory / f"cabinet{device}.csv", "time,interface,traffic", rows)
    return directory


def assert_forecast_time(path, expected_prefixes, is_refusal_allowed):
    if (all_series := load_unless_refused(path, is_refusal_allowed)) is not None:
        (row,) = iterate_forecasts(LAST_VALUE_FORECASTER, all_series)
        assert row.time.startswith(expected_prefixes)


def write_times(directory, title, cells):
    rows = [(cell, compute_traffic(index)) for index, cell in enumerate(cells)]
    return write_table(directory / "link.csv", f"{title},load", rows)
