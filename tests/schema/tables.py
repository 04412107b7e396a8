"""Proposes the schema of some text, and reads the text by it."""

import pytest

from livestage.feed.csv_reader.reader import CsvReader
from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import SampleFile, propose_schema
from livestage.feed.schema import Schema, SchemaError, decode_schema
from livestage.forecasting.dataset import load_series
from livestage.forecasting.forecast import iterate_forecasts
from tests.forecasting.series_files import LAST_VALUE_FORECASTER


def create_sample(text, name="a.csv", is_complete=True):
    data = text if isinstance(text, bytes) else text.encode()
    return SampleFile(name, lambda size: data[:size], is_complete)


def propose_text(text, stated=None, propose_series=None):
    return propose_schema([create_sample(text)], stated or Schema(), Notices(), propose_series)


def list_rows(parts):
    return [row for rows in parts for row in rows.table.to_pylist()]


def read_by_schema(text, schema, report=print, **arguments):
    return CsvReader("a.csv", schema, Notices(report), **arguments).read_rows(text.encode(), is_end=True)


def read_rows(text, *settings):
    """Return the rows of a model that takes rows, as dictionaries. `settings` are TOML lines."""
    return list_rows(read_by_schema(text, propose_text(text, decode_schema("\n".join(settings)))))


def read_column(text, name, *settings):
    return [row[name] for row in read_rows(text, *settings)]


def expect_refusal(text, match, *settings):
    """Expect an error that offers each of the TOML lines `settings`."""
    with pytest.raises(SchemaError, match=match) as caught:
        read_rows(text)
    assert set(settings) <= set(caught.value.settings)


def summarize_series(series):
    """Return the number of slots, and the time of the first forecast."""
    (row,) = iterate_forecasts(LAST_VALUE_FORECASTER, [series])
    return series.slot_count, row.time


def describe_series(path, **keys):
    (series,) = load_series(path, Schema(**keys))
    return summarize_series(series)
