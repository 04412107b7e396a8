"""Files with one plausible reading need no schema file, and their ambiguous variants are refused."""

from datetime import UTC, datetime, timedelta

import pytest

from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import propose_schema
from livestage.feed.schema import SampleTooSmallError, Schema, SchemaError
from livestage.forecasting.proposal import propose_series
from tests.feed.csv_files import compute_traffic
from tests.forecasting.series_files import load_values
from tests.schema.tables import create_sample, propose_text, read_by_schema, read_column

HOURS = [datetime(2024, 5, 14, tzinfo=UTC) + timedelta(hours=hour) for hour in range(48)]
DAYS = [datetime(2024, 1, 1, tzinfo=UTC) + timedelta(days=day) for day in range(366)]
MONTHS = [datetime(2020 + month // 12, month % 12 + 1, 1, tzinfo=UTC) for month in range(48)]


def format_table(times, titles, pattern):
    rows = (f"{time.strftime(pattern)},{compute_traffic(index)}\n" for index, time in enumerate(times))
    return f"{titles},load\n{''.join(rows)}"


def read_times(text, schema=None):
    (rows,) = read_by_schema(text, propose_text(text, schema, propose_series))
    return rows.times.tolist()


@pytest.mark.parametrize(
    ("times", "titles", "pattern"),
    [
        *((MONTHS, "month", pattern) for pattern in ("%b-%y", "%m/%Y", "%-m-%Y", "%B %Y", "%Y-%m")),
        (MONTHS[::-1], "month", "%b-%y"),
        *((HOURS, "time", f"%d. {month} %Y %H:%M") for month in ("Mai", "maggio", "mei")),
        (HOURS, "year,month,day,hour", "%Y,%m,%d,%H"),
        (HOURS, "minute,hour,day,month,year", "%-M,%-H,%-d,%-m,%Y"),
        (HOURS, "year,month,day,time", "%Y,%-m,%-d,%H:%M"),
        (DAYS, "Year,Month,Day", "%Y,%-m,%-d"),
        (HOURS, "date,time", "%Y-%m-%d,%-H%M"),
    ],
)
def test_notation_gives_the_times(times, titles, pattern):
    assert read_times(format_table(times, titles, pattern)) == [time.timestamp() for time in times]


def test_each_german_and_french_month_has_its_number():
    for names in (
        "Januar Februar M\u00e4rz April Mai Juni Juli August September Oktober November Dezember",
        "janv. f\u00e9vr. mars avr. mai juin juil. ao\u00fbt sept. oct. nov. d\u00e9c.",
    ):
        rows = (
            f"1 {names.split()[time.month - 1]} {time.year},{time.year + time.month}\n" for time in MONTHS
        )
        assert read_times("date,load\n" + "".join(rows)) == [time.timestamp() for time in MONTHS]


@pytest.mark.parametrize("stride", [1, 7])
def test_month_and_day_are_not_read_as_month_and_year(stride):
    with pytest.raises(SchemaError, match="found no time column"):
        read_times(format_table(DAYS[::stride], "period", "%b-%d"))


def test_daylight_saving_suffix_needs_its_zone():
    text = format_table(HOURS, "time", "%Y-%m-%d %H:%M DST")
    with pytest.raises(SchemaError, match="--ambiguous-zone"):
        read_times(text)
    assert read_times(text, Schema(ambiguous_zone="Europe/Paris"))[0] == HOURS[0].timestamp() - 7200


def test_header_may_have_only_titles_that_start_with_a_number():
    assert read_column("5 min load,15 min load\n1,2\n3,4\n", "15_min_load") == [2, 4]
    with pytest.raises(SchemaError, match="found no line of column names"):
        read_column("5 ms,15 ms\n1,2\n3,4\n", "15_ms")


def test_indian_digit_groups_are_read():
    text = 'site,bytes\na,15\nb,"12,34,567"\nc,"1,23,45,678.5"\n'
    assert read_column(text, "bytes") == [15, 1_234_567, 12_345_678.5]


def test_each_start_of_a_growing_file_waits_or_gives_the_final_time():
    minutes = range(0, 240, 5)
    rows = [f"2024-06-14,{item // 60 * 100 + item % 60},{compute_traffic(item)}\n" for item in minutes]
    lines, time_parts = ["Site,Leeds\n", "Interval,300\n", "date,time,load\n", *rows], []
    for line_count in range(1, len(lines) + 1):
        sample = create_sample("".join(lines[:line_count]), is_complete=False)
        try:
            (layout,) = propose_schema([sample], Schema(), Notices(), propose_series).layouts
        except SampleTooSmallError:
            continue
        time_parts.append(layout.list_time_parts())
    assert time_parts and all(parts == ["date", "time"] for parts in time_parts)


def test_code_is_a_gap_only_in_a_column_that_was_empty_in_the_sample():
    text = format_table(HOURS, "time,incident", "%Y-%m-%d %H:%M,")
    schema = propose_text(text, None, propose_series)
    (rows,) = read_by_schema(f"{text}2024-05-16 00:00,INC-123,1\n", schema)
    assert len(rows) == len(HOURS) + 1
    for cells in (",INC-123", "1.2.3,1"):
        with pytest.raises(SchemaError, match="is not a finite number"):
            read_by_schema(f"{text}2024-05-16 00:00,{cells}\n", schema)


@pytest.mark.parametrize(
    "labels",
    [
        ("22,80,443", "21,25,110", "20,21,990"),
        ("Jan 2018", "Feb 2018", "Mar 2018"),
        ("01/2018", "02/2018", "03/2018"),
        ("Market-2001", "Mayo 2002", "Junction-2003"),
    ],
)
@pytest.mark.parametrize("time_name", ["time", "step"])
def test_label_with_the_form_of_a_number_or_a_month_stays_text(tmp_path, labels, time_name):
    times = HOURS if time_name == "time" else range(len(HOURS))
    rows = (
        f'{time},"{label}",{compute_traffic(index) * (1 + 4 * offset)}\n'
        for index, time in enumerate(times)
        for offset, label in enumerate(labels)
    )
    (tmp_path / "a.csv").write_text(text := f"{time_name},group,load\n{''.join(rows)}")
    assert read_column(text, "group") == list(labels) * len(times)
    assert load_values(tmp_path).keys() == {f"{label}/load" for label in labels}


def test_list_of_numbers_decides_no_decimal_mark():
    with pytest.raises(SchemaError, match="--decimal-mark"):
        read_column('ports,load\n22,1\n"80,443",2\n"22,80,443",3\n', "ports")


@pytest.mark.parametrize("name", ["start", "time"])
def test_irregular_numbers_are_no_clock_times(name):
    rows = (
        f"{day:%F},{cell},{(5, 15, 30, 120)[index % 4]},{compute_traffic(index)}\n"
        for index, day in enumerate(DAYS)
        for cell in "ab"
    )
    assert read_times(f"date,cell,{name},load\n{''.join(rows)}")[::2] == [day.timestamp() for day in DAYS]
