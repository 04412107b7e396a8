"""Numeric times and offsets that resemble another notation give their true series, or are refused."""

import pytest

from livestage.feed import sources
from livestage.feed.csv_reader.options import CsvOptions
from livestage.forecasting.dataset import load_series
from livestage.forecasting.forecast import iterate_forecasts
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import format_time
from tests.forecasting.test_misread_files import LAST_VALUE_FORECASTER, write_times


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


def describe_series(path, **options):
    """Return the number of slots, and the time of the first forecast."""
    (series,) = load_series(path, CsvOptions(**options))
    (row,) = iterate_forecasts(LAST_VALUE_FORECASTER, [series])
    return series.slot_count, row.time


@pytest.mark.parametrize(
    ("title", "suffix", "zone", "hour"),
    [
        ("time,utc_offset", ",-300", "America/Chicago", "15T05:00"),
        ("time,utc_offset", ",-300", "UTC-03:00", "15T03:00"),
        ("time,utc_offset", ",-240", "America/New_York", "15T04:00"),
        ("Time (India Standard Time)(-330)", "", "Asia/Kolkata", "14T18:30"),
    ],
)
def test_offset_that_may_be_minutes_needs_its_zone(tmp_path, title, suffix, zone, hour):
    path = write_times(tmp_path, title, [format_time(index) + suffix for index in range(288)])
    for other_zone in (None, "UTC+09:00"):
        with pytest.raises(InvalidInputError, match="--ambiguous-zone"):
            describe_series(path, ambiguous_zone=other_zone)
    assert describe_series(path, ambiguous_zone=zone) == (288, f"2024-06-{hour}:00Z")


@pytest.mark.parametrize(("offset", "hour"), [("-0300", 3), ("-500", 5), ("GMT-300", 3), ("-3", 3)])
def test_definite_offset_needs_no_option(tmp_path, offset, hour):
    path = write_times(tmp_path, "time,utc_offset", [f"{format_time(i)},{offset}" for i in range(288)])
    assert describe_series(path) == (288, f"2024-06-15T{hour:02}:00:00Z")
