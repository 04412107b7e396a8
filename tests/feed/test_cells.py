"""Each spelling of a time or a quantity gives its value, or an error that names it."""

import numpy as np
import pandas as pd
import pytest

from livestage.feed.csv_reader.cells import Column, ColumnKind
from livestage.feed.csv_reader.options import CsvOptions, DateOrder
from livestage.feed.csv_reader.tables import TableReader, infer_columns
from livestage.feed.notices import Notices
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError

VALUES = [100 * (9 + 7 * index % 23) for index in range(96)]


def read_cell(cell, kind=None):
    def select_columns(source_name, header):
        return [Column("x", kind, (0,))] if kind else infer_columns(header)

    reader = TableReader("f", CsvOptions(), select_columns, Notices())
    return reader.read_rows(f'x,y\n"{cell}",1\n'.encode(), is_end=True).columns["x"][0]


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
    assert read_cell(f"2024-10-24 {clock}") == np.datetime64("2024-10-24T10:30")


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
    assert read_cell(cell) == np.datetime64("2024-03-05T14:07")


@pytest.mark.parametrize(
    ("cell", "message"),
    [
        ("2024-10-24 12:00 IST", "'IST', which is neither a clock time nor one definite time zone"),
        ("2024-10-24 12:00 Europe/Atlantis", "definite time zone"),
        ("2024-10-27 02:30 Europe/Paris", "repeated by a clock change"),
        ("2024-10-24 25:00", "not a valid date and time"),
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
def test_quantity_is_converted_to_its_base_unit(cell, expected):
    assert read_cell(cell, ColumnKind.NUMBER) == expected


def load_table(tmp_path, header, time_format, cells=VALUES, start="2024-03-01", interval="h", **options):
    """Return the only series of the table, after checking its times."""
    times = pd.date_range(start, periods=len(cells), freq=interval)
    rows = [f"{time:{time_format}},{cell}" for time, cell in zip(times, cells, strict=True)]
    (tmp_path / "a.csv").write_text("\n".join([header, *rows, ""]))
    (series,) = load_series(tmp_path / "a.csv", CsvOptions(**options))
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
def test_number_that_may_be_a_date_or_a_unix_time_is_refused(tmp_path, time_format):
    with pytest.raises(InvalidInputError, match="may be a date without separators, a Unix time"):
        load_table(tmp_path, "time,volume", time_format)


@pytest.mark.parametrize(
    ("date_format", "order"), [("%d.%m.%Y", "dmy"), ("%m.%d.%Y", "mdy"), ("%y.%m.%d", "ymd")]
)
def test_dotted_date_with_two_readings_needs_its_order(tmp_path, date_format, order):
    arguments = (tmp_path, "time,volume", f"{date_format} %H:%M")
    with pytest.raises(InvalidInputError, match="pass --date-order dmy, mdy or ymd"):
        load_table(*arguments)
    assert load_table(*arguments, date_order=DateOrder(order)).values.tolist() == VALUES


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
def test_suffix_g_in_a_column_that_starts_like_text_needs_an_option(tmp_path, first_cell):
    arguments = (tmp_path, "time,volume", "%F %T", [first_cell] * 3 + SIZES)
    with pytest.raises(InvalidInputError, match="radio generations; pass --value-column volume"):
        load_table(*arguments)
    series = load_table(*arguments, value_columns=("volume",))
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
