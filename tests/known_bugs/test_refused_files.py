"""Files with one plausible reading that are refused without a schema file."""

import contextlib
from datetime import datetime, timedelta

import pytest

from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import propose_schema
from livestage.feed.schema import SampleTooSmallError, Schema
from livestage.forecasting.dataset import load_series
from livestage.forecasting.proposal import propose_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic
from tests.known_bugs.triggers import parametrize_trigger
from tests.schema.tables import create_sample, propose_text, read_by_schema, read_column

HOURS = [datetime(2024, 6, 14) + timedelta(hours=hour) for hour in range(48)]
MONTHS = [datetime(2020 + month // 12, month % 12 + 1, 1) for month in range(48)]
VALUES = list(map(compute_traffic, range(48)))


def assert_values(directory, header, cells):
    """Each of `cells` precedes a value in its row."""
    rows = (f"{cell},{value}\n" for cell, value in zip(cells, VALUES, strict=True))
    (directory / "a.csv").write_text(f"{header}\n{''.join(rows)}")
    assert [series.values.tolist() for series in load_series(directory)] == [VALUES]


@parametrize_trigger("a label that is never adjacent to itself may be a summary", InvalidInputError)
def test_leading_category_named_average(has_trigger):
    ratings = ["Good", "Average" if has_trigger else "Fair", "Poor"] * 20
    text = "rating,price\n" + "".join(f"{rating},{index}\n" for index, rating in enumerate(ratings))
    assert read_column(text, "rating") == ratings


@parametrize_trigger("titles that start with a number are taken for quantities", InvalidInputError)
def test_header_of_only_quantities(has_trigger):
    header = "5 min load,15 min load" if has_trigger else "load,15 min load"
    assert read_column(f"{header}\n1,2\n3,4\n", "15_min_load") == [2, 4]


@parametrize_trigger("the grammar of dates lacks the notation", InvalidInputError)
@pytest.mark.parametrize(
    ("times", "header", "pattern"),
    [
        (MONTHS, "month,load", "%b-%y"),
        (MONTHS, "month,load", "%m/%Y"),
        (HOURS, "time,load", "%d. Mai %Y %H:%M"),
        (HOURS, "time,load", "%Y-%m-%d %H:%M DST"),
        (HOURS, "year,month,day,hour,load", "%Y,%m,%d,%H"),
    ],
    ids=["month_name", "month_number", "german_month", "daylight_saving_suffix", "separate_columns"],
)
def test_notation_of_a_time(tmp_path, has_trigger, times, header, pattern):
    header, pattern = (header, pattern) if has_trigger else ("time,load", "%Y-%m-%d %H:%M")
    assert_values(tmp_path, header, [time.strftime(pattern) for time in times])


@parametrize_trigger("only groups of three digits are known", InvalidInputError)
def test_indian_digit_groups(has_trigger):
    cell = "12,34,567" if has_trigger else "1,234,567"
    assert read_column(f'site,bytes\na,15\nb,"{cell}"\nc,16\n', "bytes") == [15, 1_234_567, 16]


@parametrize_trigger("each column needs its own title in one header", InvalidInputError)
@pytest.mark.parametrize("layout", ["row_names", "repeated_titles", "added_column"])
def test_header_that_does_not_name_each_column_once(has_trigger, layout):
    text = {
        "row_names": '"load","users"\n"1",5,7\n"2",6,8\n',
        "repeated_titles": "load,unit,users,unit\n5,Erl,7,UE\n6,Erl,8,UE\n",
        "added_column": "load\n" + "5\n" * 8 + "load,users\n6,8\n",
    }[layout]
    assert set(read_column(text if has_trigger else "load,users\n5,7\n6,8\n", "load")) == {5, 6}


@parametrize_trigger("the first rows of a growing file are refused instead of awaited", InvalidInputError)
@pytest.mark.parametrize("start", ["parameters", "clock_numbers"])
def test_start_of_a_growing_file(has_trigger, start):
    minutes = [60 * hour + minute for hour in range(24) for minute in range(0, 60, 5)]
    rows = [f"2024-06-14,{item // 60 * 100 + item % 60},{compute_traffic(item)}\n" for item in minutes]
    lines = ["Site,Leeds\n", "Interval,300\n"] * (start == "parameters") + ["date,time,load\n", *rows]
    line_count = {"parameters": 2, "clock_numbers": 30}[start] if has_trigger else len(lines)
    sample = create_sample("".join(lines[:line_count]), is_complete=False)
    with contextlib.suppress(SampleTooSmallError):
        (layout,) = propose_schema([sample], Schema(), Notices(), propose_series).layouts
        assert layout.list_time_parts() == ["date", "time"]


@parametrize_trigger("a column that is empty in the sample is proposed as values", InvalidInputError)
def test_text_in_a_column_that_was_empty_in_the_sample(has_trigger):
    text = "time,load,incident\n" + "".join(f"{t},{value},\n" for t, value in zip(HOURS, VALUES, strict=True))
    schema = propose_text(text, None, propose_series)
    (rows,) = read_by_schema(
        f"{text}2024-06-16 00:00:00,1,{'INC-123' if has_trigger else 'outage'}\n", schema
    )
    assert len(rows) == 49
