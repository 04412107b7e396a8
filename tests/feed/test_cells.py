"""Each spelling of a time or a quantity gives its value, or an error that names it."""

import numpy as np
import pytest

from livestage.feed.csv_reader.cells import Column, ColumnKind
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.tables import TableReader, infer_columns
from livestage.feed.notices import Notices
from livestage.protocol.errors import InvalidInputError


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
