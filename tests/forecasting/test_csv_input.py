"""CSV files, in the forms in which people save them, become the same series or a precise error."""

from datetime import datetime, timedelta

import numpy as np
import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livestage.feed.csv_reader.options import CsvOptions, DateOrder, DecimalMark
from livestage.feed.csv_reader.tables import TableReader, infer_columns
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError

TIMES = [datetime(2024, 1, 11) + timedelta(hours=hour) for hour in range(72)]
VALUES = [round(900 + 17.25 * index, 2) for index in range(72)]


def format_table(header="time,bytes", time_format="%Y-%m-%d %H:%M:%S", value="{}".format, delimiter=","):
    times = [time_format(time) if callable(time_format) else time.strftime(time_format) for time in TIMES]
    rows = [f"{time}{delimiter}{value(number)}" for time, number in zip(times, VALUES, strict=True)]
    return "\n".join([header.replace(",", delimiter), *rows]) + "\n"


def format_unix_time(time, factor=1):
    return int((time - datetime(1970, 1, 1)).total_seconds()) * factor


def format_european(number):
    return f"{number:,.2f}".translate(str.maketrans(",.", ".,"))


def load_text(tmp_path, text, **options):
    path = tmp_path / "link.csv"
    path.write_bytes(text if isinstance(text, bytes) else text.encode())
    return load_series(path, CsvOptions(**options))


CLEAN = format_table()
EQUIVALENT_FILES = {
    "clean": CLEAN,
    "crlf": CLEAN.replace("\n", "\r\n"),
    "cr": CLEAN.replace("\n", "\r"),
    "byte_order_mark": "\ufeff" + CLEAN,
    "no_final_newline": CLEAN.rstrip(),
    "empty_rows": CLEAN.replace("\n", "\n\n  \n,\n"),
    "title": "Traffic report, January\nExported,2024-02-01\n\n" + CLEAN,
    "separator_hint": "sep=;\n" + format_table(delimiter=";"),
    "units": CLEAN.replace("bytes\n", "bytes\n(UTC),[B/s]\n"),
    "total": CLEAN + "Total,99999\n",
    "repeated_header": CLEAN + CLEAN,
    "letter_case": format_table("TIME , Bytes "),
    "tabs": format_table(delimiter="\t"),
    "trailing_separator": CLEAN.replace("\n", ",\n"),
    "decimal_comma": format_table(delimiter=";", value=format_european),
    "quoted_decimal_comma": format_table(value=lambda number: f'"{format_european(number)}"'),
    "quoted_thousands": format_table(value='"{:,.2f}"'.format),
    "exponent": format_table(value="{:.6E}".format),
    "multiline_note": format_table("time,bytes,note", value='{},"two\nlines"'.format),
    "day_first": format_table(time_format="%d/%m/%Y %H:%M"),
    "month_first": format_table(time_format="%m/%d/%Y %I:%M %p"),
    "dots": format_table(time_format="%d.%m.%y %H:%M"),
    "month_name": format_table(time_format="%d %b %Y %H:%M"),
    "compact": format_table(time_format="%Y%m%d%H%M"),
    "date_and_clock_columns": format_table("date,time,bytes", time_format="%Y-%m-%d,%H:%M"),
    "changing_zone": format_table(
        time_format=lambda t: f"{(t + timedelta(hours=t.day % 2)).isoformat()}+0{t.day % 2}:00"
    ),
    "unix_seconds": format_table(time_format=format_unix_time),
    "unix_nanoseconds": format_table(time_format=lambda time: format_unix_time(time, 10**9)),
    "spreadsheet_days": format_table(
        time_format=lambda time: f"{format_unix_time(time) / 86400 + 25569:.10f}"
    ),
    "descending": "\n".join(["time,bytes", *CLEAN.splitlines()[:0:-1]]) + "\n",
    "pandas_index": pd.DataFrame({"time": TIMES, "bytes": VALUES}).to_csv(),
}


@pytest.mark.parametrize("name", EQUIVALENT_FILES)
def test_equivalent_file_gives_the_same_series(tmp_path, name):
    [series] = load_text(tmp_path, EQUIVALENT_FILES[name])
    assert series.name == "link/bytes"
    assert series.slots.tolist() == list(range(72))
    assert series.values.tolist() == VALUES
    assert series.interval_s == pytest.approx(3600)


@settings(derandomize=True, deadline=None, database=None, max_examples=60)
@given(st.sampled_from(sorted(EQUIVALENT_FILES)), st.lists(st.integers(0, 2500), max_size=8))
def test_rows_do_not_depend_on_read_boundaries(name, offsets):
    data = EQUIVALENT_FILES[name].encode()
    expected = TableReader("f", CsvOptions(), infer_columns).read_rows(data, is_end=True)
    reader = TableReader("f", CsvOptions(), infer_columns)
    bounds = [0, *sorted(offsets), 10**6]
    frames = [reader.read_rows(data[bounds[index] : bounds[index + 1]]) for index in range(len(bounds) - 1)]
    frames.append(reader.read_rows(b"", is_end=True))
    assert pd.concat(frames).to_dict("split") == expected.to_dict("split")


@settings(derandomize=True, deadline=None, database=None, max_examples=400)
@given(st.integers(0, 200), st.integers(0, 12), st.text('\n\r,;"\0 .:-/+e019aTZ²', max_size=6))
def test_mutated_file_gives_rows_or_an_input_error(offset, removed_count, inserted):
    text = CLEAN[:offset] + inserted + CLEAN[offset + removed_count :]
    try:
        rows = TableReader("f", CsvOptions(), infer_columns).read_rows(text.encode(), is_end=True)
    except InvalidInputError as error:
        assert str(error).startswith("f")
    else:
        assert 60 <= len(rows) <= 73


AMBIGUOUS_DATES = "".join(format_table(time_format="%d/%m/%Y %H:%M").splitlines(True)[:49])
AMBIGUOUS_NUMBERS = format_table(delimiter=";", value=lambda number: f"{int(number) + 1000:,}")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (AMBIGUOUS_DATES, "line 2, column 'time': '11/01/2024 00:00' .* pass --date-order"),
        (AMBIGUOUS_NUMBERS, "line 2, column 'bytes': '1,900' .* pass --decimal-mark"),
        (CLEAN.replace("917.25", "about 917"), "line 3, column 'bytes': 'about 917' is not a finite number"),
        (CLEAN.replace("917.25", "1e999"), "line 3, column 'bytes': '1e999' is not a finite number"),
        (
            CLEAN.replace("1003.5", '"1003,5"'),
            "line 8, column 'bytes': '1003,5' does not have the decimal point",
        ),
        (CLEAN.replace("1003.5", "1003,5"), "line 8: the row has 3 fields, and the header has 2"),
        (CLEAN.replace("1003.5", '"1003.5'), "line 8: a quoted cell has no closing quote"),
        (CLEAN.replace("2024-01-13 05", "2024-13-01 05"), "line 55, column 'time': '2024-13-01 05:00:00'"),
        (CLEAN.replace("2024-01-13 05", "2024-02-30 05"), "line 55, column 'time': '2024-02-30 05:00:00'"),
        (CLEAN.replace("2024-01-13 05:00:00", ""), "line 55: column 'time' is empty"),
        (CLEAN.partition("\n")[2], "no line of column names"),
        (format_table("a,b", time_format=format_unix_time), r"no time column in \['a', 'b'\]"),
        (format_table("time,x,X", value="{},1".format), r"repeats the columns \['x'\]"),
        (format_table(time_format="%Y-%m-%d"), "72 rows have only 3 distinct times"),
        (CLEAN.encode("utf-16"), "is not utf-8-sig text .* pass --encoding"),
        ("time,bytes\n", "has no data rows"),
        ("".join(CLEAN.splitlines(True)[:3]), "has 2 observations, and 24 are needed"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_ambiguous_or_invalid_file_names_the_cause(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        load_text(tmp_path, text)


def test_options_resolve_ambiguity(tmp_path):
    assert load_text(tmp_path, AMBIGUOUS_DATES, date_order=DateOrder.DAY_FIRST)[0].slot_count == 48
    assert load_text(tmp_path, AMBIGUOUS_DATES, date_order=DateOrder.MONTH_FIRST)[0].slot_count == 31 * 24
    assert load_text(tmp_path, AMBIGUOUS_NUMBERS, decimal_mark=DecimalMark.POINT)[0].values[0] == 1900
    assert load_text(tmp_path, AMBIGUOUS_NUMBERS, decimal_mark=DecimalMark.COMMA)[0].values[0] == 1.9
    assert load_text(tmp_path, CLEAN.encode("utf-16"), encoding="utf-16")[0].values.tolist() == VALUES
    preamble = "a,b\n1,2\n3,4\n5,6\n"
    assert load_text(tmp_path, preamble + CLEAN, header_line=5)[0].values.tolist() == VALUES


def test_long_and_wide_tables_give_the_same_series(tmp_path):
    wide = pd.DataFrame({"time": TIMES, "7": VALUES, "8": VALUES[::-1]})
    long = wide.melt("time", var_name="cell_id").sample(frac=1, random_state=0)
    long["time_ms"] = [format_unix_time(time, 1000) for time in long["time"]]
    for table in (wide, long):
        all_series = load_text(tmp_path, table.to_csv(index=False))
        assert [series.values.tolist() for series in all_series] == [VALUES, VALUES[::-1]]

    unrecognized = long.rename(columns={"cell_id": "antenna"}).to_csv(index=False)
    with pytest.raises(InvalidInputError, match="pass --id-column"):
        load_text(tmp_path, unrecognized)
    assert [series.name for series in load_text(tmp_path, unrecognized, id_columns=("Antenna",))] == [
        "7/value",
        "8/value",
    ]


def test_varying_text_column_needs_a_stated_role(tmp_path):
    text = pd.DataFrame({"time": TIMES, "kind": ["up", "down"] * 36, "bytes": VALUES}).to_csv(index=False)
    with pytest.raises(InvalidInputError, match="line 3: column 'kind' has both 'up' and 'down'"):
        load_text(tmp_path, text)
    assert load_text(tmp_path, text, id_columns=("kind",))[1].values.tolist() == VALUES[::2]
    assert load_text(tmp_path, text, id_columns=("none",))[0].values.tolist() == VALUES
    assert load_text(tmp_path, text.replace("down", "up"))[0].values.tolist() == VALUES


def test_gaps_stay_unobserved_and_repeated_times_are_averaged(tmp_path):
    lines = CLEAN.replace("934.5", "n/a").splitlines(True)
    [series] = load_text(tmp_path, "".join(lines[:5] + lines[7:]) + "2024-01-11 01:20:00,1000.75\n")
    values, is_observed = series.get_values(np.arange(7))
    assert values.tolist() == [900, 959, 959, 951.75, 951.75, 951.75, 1003.5]
    assert is_observed.tolist() == [True, True, False, True, False, False, True]


def test_directory_has_a_series_per_file_and_a_time_table_gives_the_interval(tmp_path):
    (tmp_path / "hosts").mkdir()
    for host in (0, 1):
        table = pd.DataFrame(
            {"id_time": range(36 * host, 36 * host + 36), "n_flows": 1, "n_bytes": VALUES[:36]}
        )
        table.to_csv(tmp_path / "hosts" / f"{host}.CSV", index=False)
    pd.DataFrame({"id_time": range(72), "time": TIMES}).to_csv(tmp_path / "times.csv", index=False)
    (tmp_path / "LICENSE.txt").write_text("not\na table\n")

    assert len(load_series(tmp_path)) == 4
    selected = load_series(tmp_path, CsvOptions(value_columns=("n_bytes",)))
    assert [(series.name, series.interval_s) for series in selected] == [
        ("hosts/0/n_bytes", 3600),
        ("hosts/1/n_bytes", 3600),
    ]
    [merged] = load_series(tmp_path, CsvOptions(value_columns=("n_bytes",), merge_files=True))
    assert merged.values.tolist() == VALUES[:36] * 2
