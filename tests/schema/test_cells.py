"""Each spelling of a time or a quantity gives its value, or an error that names it."""

import math

import pandas as pd
import pytest

from livestage.feed.schema import Schema, SchemaError
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import format_rows
from tests.schema.tables import expect_refusal, list_rows, propose_text, read_by_schema, read_column

VALUES = [100 * (9 + 7 * index % 23) for index in range(96)]


def read_cell(cell):
    return read_column(f'x,y\n"{cell}",1\n', "x")[0]


@pytest.mark.parametrize(
    "clock",
    [
        *("12:30+02:00", "12:30:00+0200", "12:30 +02", "12:30 UTC+02:00", "12:30 UTC +2", "12:30 utc+2"),
        *("12:30 (UTC+02:00)", "12:30:00 GMT+0200 (Central European Summer Time)", "12:30:00 +0200 CEST"),
        *("12:30+02:00[Europe/Paris]", "12:30 Europe/Paris", "12:30 CEST", "12:30 Etc/GMT-2", "10:30 UTC"),
        *("16:00 UTC+5:30", "05:30 GMT-5", "05:30-05:00", "05:30:00\u221205:00", "6:30 AM EDT", "10:30z"),
        *("3:30 a.m. America/Los_Angeles", "12:30 PM GMT+2", "10:30:00 +0000 UTC", "0530-0500"),
    ],
)
def test_zone_spelling_gives_the_time_in_utc(clock):
    assert read_cell(f"2024-10-24 {clock}") == pd.Timestamp("2024-10-24T10:30Z")


@pytest.mark.parametrize(
    "cell",
    [
        *(
            "2024/3/5 14:07",
            "2024.03.05. 14:07",
            "2024. 3. 5. 14:07",
            "2024 03 05 14:07",
            "2024:03:05 14:07:00",
        ),
        *("2024-Mar-05 14:07", "2024 March 5, 2:07 PM", "2024/Mar/05 14:07", "2024Mar05 14:07"),
        *("2024_03_05_14_07", "2024-03-05_14-07-00", "2024-03-05 14-07-00", "2024-03-05-14.07.00.000000"),
        *(
            "20240305 14:07",
            "20240305_1407",
            "20240305-140700",
            "20240305T150700+0100",
            "20240305T140700.000Z",
        ),
        *("2024\u5e743\u67085\u65e5 14:07", "Tue 2024-03-05 14:07:00 UTC", "2024-03-05 Tue 14:07"),
        *("2024-03-05 14h07", "2024-03-05 14:07:00,000", "2024-03-05, 2:07\u202fp.m."),
        *("Tue Mar  5 15:07:00 CET 2024", "05/Mar/2024:15:07:00 +0100", "Mar 5th, 2024 @ 14:07:00.000"),
    ],
)
def test_date_spelling_is_recognized(cell):
    assert read_cell(cell) == pd.Timestamp("2024-03-05T14:07Z")


@pytest.mark.parametrize(
    ("cell", "message"),
    [
        ("2024-10-24 12:00 IST", "'IST', which is not one definite time zone"),
        ("2024-10-24 12:00 Europe/Atlantis", "definite time zone"),
        ("2024-10-27 02:30 Europe/Paris", "repeated by a clock change"),
        ("2024-10-24 25:00", "not a valid time"),
    ],
)
def test_time_without_one_definite_value_is_refused(cell, message):
    with pytest.raises(InvalidInputError, match=f"line 2, column 'x'.*{message}"):
        read_cell(cell)


@pytest.mark.parametrize("cell", ["2024_03_05_report", "20240305-a7", "12 Mb/s", "5G"])
def test_own_model_receives_other_cells_as_text(cell):
    assert read_cell(cell) == cell


@pytest.mark.parametrize(
    ("cell", "expected"),
    {
        "5.123 Mb/s": 5_123_000,
        "2mbps": 2e6,
        "1.5 KiB": 1536,
        "3 Gbit/s": 3e9,
        "4 kpps": 4000,
        "1.2K": 1200,
        "250 ms": 0.25,
        "2 min": 120,
        "45.5%": 45.5,
        "-97 dBm": -97,
        "21.5\u00b0C": 21.5,
        "$1,200.50": 1200.5,
        "17 users": 17,
    }.items(),
)
def test_quantity_is_converted_to_its_base_unit(tmp_path, cell, expected):
    assert set(load_table(tmp_path, "time,volume", "%F %T", [f'"{cell}"'] * 24).values) == {expected}


def load_table(tmp_path, header, time_format, cells=VALUES, start="2024-03-01", interval="h", **options):
    """Return the only series of the table, after checking its times."""
    times = pd.date_range(start, periods=len(cells), freq=interval)
    rows = [f"{time:{time_format}},{cell}" for time, cell in zip(times, cells, strict=True)]
    (tmp_path / "a.csv").write_text("\n".join([header, *rows, ""]))
    (series,) = load_series(tmp_path / "a.csv", Schema(**options))
    assert series.interval_s == pytest.approx((times[1] - times[0]).total_seconds())
    last_time = series.axis.scale.origin_time + series.axis.last_time * series.axis.scale.unit_s
    assert last_time == pytest.approx(times[-1].timestamp(), abs=0.01)
    return series


@pytest.mark.parametrize("time_format", ["%Y%m%d%H", "%Y%m%d%H%M", "%Y%m%d%H%M%S"])
def test_stated_time_column_of_compact_dates_is_not_read_as_unix_times(tmp_path, time_format):
    series = load_table(tmp_path, "collected,volume", time_format, time_column="collected")
    assert series.values.tolist() == VALUES


@pytest.mark.parametrize(
    "time_format", ["%y%m%d%H", "%y%m%d%H%M", "%d%m%Y%H%M", "%m%d%Y%H%M%S", "%Y%m%d%H%M%S000", "%Y%m%d%H%M.0"]
)
def test_number_that_may_be_a_date_or_a_unix_time_needs_its_format(tmp_path, time_format):
    with pytest.raises(SchemaError, match="may be a date without separators, a Unix time") as caught:
        load_table(tmp_path, "time,volume", time_format)
    assert f'time_formats = ["{time_format}"]' in caught.value.settings
    assert (
        load_table(tmp_path, "time,volume", time_format, time_formats=(time_format,)).values.tolist()
        == VALUES
    )


@pytest.mark.parametrize(
    ("date_format", "order"), [("%d.%m.%Y", "dmy"), ("%m.%d.%Y", "mdy"), ("%y.%m.%d", "ymd")]
)
def test_dotted_date_with_two_readings_needs_its_order(tmp_path, date_format, order):
    arguments = (tmp_path, "time,volume", f"{date_format} %H:%M")
    with pytest.raises(InvalidInputError, match="pass --date-order dmy or "):
        load_table(*arguments)
    assert load_table(*arguments, date_order=order).values.tolist() == VALUES


@pytest.mark.parametrize("time_format", ["%d.%m.%Y %H:%M", "%m.%d.%Y %H:%M"])
def test_later_cell_decides_the_order_of_dotted_dates(tmp_path, time_format):
    assert load_table(tmp_path, "time,volume", time_format, start="2024-03-11").values.tolist() == VALUES


@pytest.mark.parametrize(
    ("titles", "time_format", "interval"),
    [
        ("DATE_ID,HOUR_ID", "%F,%-H", "h"),
        ("Hour,Date", "%H,%Y%m%d", "h"),
        ("DATE_ID,HOUR_ID,MIN_ID", "%F,%-H,%-M", "5min"),
        ("day,hr,minute,tz", "%d %b %Y,%-H,%-M,UTC", "15min"),
    ],
)
def test_hour_and_minute_columns_complete_a_date(tmp_path, titles, time_format, interval):
    assert load_table(tmp_path, f"{titles},volume", time_format, interval=interval).values.tolist() == VALUES


SIZES = [f"{value / 1000:g}G" if value >= 1000 else f"{value}M" for value in VALUES]


@pytest.mark.parametrize("first_cells", [["2G"], ["2G", "3G"], ["1.5G", "2G", "3G"]])
def test_suffix_g_among_other_quantities_is_a_multiplier(tmp_path, first_cells):
    expected = [float(cell[:-1]) * 1e9 for cell in first_cells] + [value * 1e6 for value in VALUES]
    assert load_table(tmp_path, "time,volume", "%F %T", first_cells + SIZES).values.tolist() == expected


@pytest.mark.parametrize("first_cell", ["2G", "offline"])
def test_suffix_g_in_a_column_that_starts_like_text_is_a_multiplier(tmp_path, first_cell):
    series = load_table(tmp_path, "time,volume", "%F %T", [first_cell] * 3 + SIZES)
    assert series.values.tolist()[-len(VALUES) :] == [value * 1e6 for value in VALUES]


def test_column_of_radio_generations_is_no_series(tmp_path):
    assert load_table(tmp_path, "time,rat,volume", "%F %T,4G").values.tolist() == VALUES


@pytest.mark.parametrize(
    ("header", "row_format"),
    [
        (
            ",result,table,_time,_field,_measurement,result,table,field,_value",
            ",_result,0,%FT%TZ,f,m,web,t,x",
        ),
        ("__name__,name,timestamp,value", "memory,web,%FT%TZ"),
    ],
)
def test_label_may_have_the_name_of_an_export_column(tmp_path, header, row_format):
    series = load_table(tmp_path, header, row_format)
    assert "web" in series.name.split("/")
    assert series.values.tolist() == VALUES


def test_long_cell_within_the_line_limit_is_read():
    cells = ["a", "a" * 200_000, '"' + "b" * 200_000 + '"']
    assert read_column("value,text\n" + format_rows(enumerate(cells)), "text") == [
        c.strip('"') for c in cells
    ]
    expect_refusal("value,text\n1,a\n2," + "a" * 2**20, "line 3: the line exceeds 1048576 characters")


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (["10", "11", "12", "13"], 13.0),
        (["10", "", "12", "13"], 13.0),
        (["", "", "", "13"], 13.0),
        (["404", "down", "", "13"], "13"),
    ],
)
def test_column_named_like_comments_is_numeric_only_without_text(cells, expected):
    assert read_column("value,num_comments\n" + format_rows(enumerate(cells)), "num_comments")[3] == expected


def test_text_among_numbers_is_a_missing_value_or_makes_the_column_text():
    text = "row,code\n" + format_rows(enumerate(["007", "8", "9", "10", "down"]))
    settings = 'missing = ["down"]', 'columns.code = "text"'
    expect_refusal(text, "line 6, column 'code': 'down'", *settings)
    assert read_column(text, "code", settings[0]) == pytest.approx([7, 8, 9, 10, math.nan], nan_ok=True)
    assert read_column(text, "code", settings[1]) == ["007", "8", "9", "10", "down"]


def test_version_that_has_the_form_of_a_date_needs_its_role():
    text, setting = "version,load\n2.1.11,1\n1.2.10,2\n", 'columns.version = "text"'
    expect_refusal(text, "line 2, column 'version'", setting)
    assert read_column(text, "version", setting) == ["2.1.11", "1.2.10"]


def test_free_text_that_starts_with_numbers_stays_text():
    cells = ["1", "2.50", "3", *["link down"] * 4]
    assert read_column("row,text\n" + format_rows(enumerate(cells)), "text") == cells


def test_later_number_needs_the_decimal_mark_only_if_it_has_two_readings():
    schema = propose_text("row;load\n0;7\n")
    assert [row["load"] for row in list_rows(read_by_schema("row;load\n1;1,5\n2;2.25\n", schema))] == [
        1.5,
        2.25,
    ]
    with pytest.raises(SchemaError, match=r"line 2, column 'load': '1,234' .* --decimal-mark"):
        read_by_schema("row;load\n1;1,234\n", schema)


def test_later_date_needs_its_order_only_if_it_has_two_readings():
    schema = propose_text("day,load\n2024-01-30,7\n")
    assert list_rows(read_by_schema("day,load\n31.01.2024,1\n", schema))[0]["day"] == pd.Timestamp(
        "2024-01-31T00Z"
    )
    with pytest.raises(SchemaError, match=r"line 2, column 'day': '01.02.2024' .* --date-order dmy or mdy"):
        read_by_schema("day,load\n01.02.2024,1\n", schema)


@pytest.mark.parametrize(("value", "hour"), [("true", 4), ("false", 9)])
def test_only_time_that_may_end_a_range_needs_its_key(value, hour):
    text, setting = "time,load\n2024-06-14 04:00-05:00,1\n", f"has_time_ranges = {value}"
    expect_refusal(text, "a time range or a UTC offset", setting)
    assert read_column(text, "time", setting) == [pd.Timestamp(f"2024-06-14T{hour:02}Z")]
