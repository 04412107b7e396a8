"""Files with one plausible reading that are refused without a schema file."""

from datetime import datetime, timedelta

import pytest

from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic
from tests.known_bugs.triggers import parametrize_trigger
from tests.schema.tables import read_column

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
