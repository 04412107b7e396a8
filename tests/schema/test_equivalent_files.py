"""CSV files, in the forms in which people save them, become the same series or a precise error."""

import gzip
from datetime import timedelta

import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livestage.feed.csv_reader.reader import CsvReader
from livestage.feed.notices import Notices
from livestage.feed.schema_options import create_stated_schema
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.forecasting.series_files import TIMES, VALUES, format_table, format_unix_time
from tests.schema.tables import list_rows, propose_text, read_rows


def format_european(number):
    return f"{number:,.2f}".translate(str.maketrans(",.", ".,"))


def load_text(tmp_path, text, report=print, **options):
    path = tmp_path / "link.csv"
    path.write_bytes(text if isinstance(text, bytes) else text.encode())
    return load_series(path, create_stated_schema(**options), Notices(report))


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
    "dots": format_table(time_format="%d.%m.%Y %H:%M"),
    "month_name": format_table(time_format="%d %b %Y %H:%M"),
    "compact": format_table(time_format="%Y%m%d%H%M"),
    "date_and_clock_columns": format_table("date,time,bytes", time_format="%Y-%m-%d,%H:%M"),
    "changing_zone": format_table(
        time_format=lambda t: f"{(t + timedelta(hours=t.day % 2)).isoformat()}+0{t.day % 2}:00"
    ),
    "zone_in_title": format_table("Time (UTC+02:00),bytes", time_format=lambda t: t + timedelta(hours=2)),
    "zone_column": format_table(
        "time,tz,bytes", time_format=lambda t: f"{t - timedelta(hours=t.day % 2)},GMT-{t.day % 2}"
    ),
    "zone_in_clock_column": format_table(
        "date,time,bytes", time_format=lambda t: f"{t + timedelta(hours=1):%Y-%m-%d,%H:%M} CET"
    ),
    "year_first_month_name": format_table(time_format="%Y-%b-%d %H:%M"),
    "unit": format_table(value="{} B/s".format),
    "mixed_prefixes": format_table(value=lambda n: f"{n / 1000:.5f} kb/s" if n >= 1000 else f"{n}bps"),
    "unit_and_decimal_comma": format_table(delimiter=";", value=lambda n: f"{format_european(n)} %"),
    "unix_seconds": format_table(time_format=format_unix_time),
    "unix_nanoseconds": format_table(time_format=lambda time: format_unix_time(time, 10**9)),
    "spreadsheet_days": format_table(
        time_format=lambda time: f"{format_unix_time(time) / 86400 + 25569:.10f}"
    ),
    "descending": "\n".join(["time,bytes", *CLEAN.splitlines()[:0:-1]]) + "\n",
    "pandas_time_index": pd.DataFrame({"bytes": VALUES}, TIMES).to_csv(),
    "zabbix_clock": format_table("clock,bytes", time_format=format_unix_time),
    "time_range": format_table(time_format=lambda t: f"{t:%d.%m.%Y %H:%M} - {t + timedelta(hours=1):%H:%M}"),
    "unspaced_time_range": format_table(time_format="%Y-%m-%d %H:00-%H:15"),
    "unspaced_offset": format_table(time_format=lambda t: f"{t - timedelta(hours=5):%Y-%m-%d %H:%M}-05:00"),
    "prtg": format_table(time_format=lambda t: f"{t:%m/%d/%Y %r} - {t + timedelta(hours=1):%r}")
    + "Sums (of 72 values),9\nAverages (of 72 values),1\n",
    "cacti": "Vertical Label,bits\nStart Date,2024-01-11\nEnd Date,2024-01-14\nStep,3600\n\n" + CLEAN,
    "grafana_multiplier": format_table(value=lambda n: f"{n / 1000:.5f}K io/s" if n >= 1000 else f"{n} io/s"),
    "pandas_index": pd.DataFrame({"time": TIMES, "bytes": VALUES}).to_csv(),
}


@pytest.mark.parametrize("name", EQUIVALENT_FILES)
def test_equivalent_file_gives_the_same_series(tmp_path, name):
    [series] = load_text(tmp_path, EQUIVALENT_FILES[name])
    assert series.name == "link/bytes"
    assert series.slots.tolist() == list(range(72))
    assert series.values.tolist() == VALUES
    assert series.interval_s == pytest.approx(3600)
    last_time = series.axis.scale.origin_time + series.axis.last_time * series.axis.scale.unit_s
    assert last_time == pytest.approx(format_unix_time(TIMES[-1]), abs=0.01)


@settings(derandomize=True, deadline=None, database=None, max_examples=60)
@given(st.sampled_from(sorted(EQUIVALENT_FILES)), st.lists(st.integers(0, 2500), max_size=8))
def test_rows_do_not_depend_on_read_boundaries(name, offsets):
    data, schema = EQUIVALENT_FILES[name].encode(), propose_text(EQUIVALENT_FILES[name])
    assert len(expected := read_parts(data, schema, [])) >= 72
    assert read_parts(data, schema, sorted(offsets)) == expected


@pytest.mark.parametrize("name", ["crlf", "title", "units", "multiline_note", "byte_order_mark"])
def test_rows_do_not_depend_on_reads_of_single_bytes(name):
    data, schema = EQUIVALENT_FILES[name].encode(), propose_text(EQUIVALENT_FILES[name])
    assert read_parts(data, schema, range(200)) == read_parts(data, schema, [])


def read_parts(data, schema, offsets):
    reader, parts = CsvReader("a.csv", schema, Notices()), []
    for start, end in zip([0, *offsets], [*offsets, None], strict=True):
        parts += reader.read_rows(data[start:end], is_end=end is None)
    return list(
        zip([number for rows in parts for number in rows.line_numbers], list_rows(parts), strict=True)
    )


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(st.integers(0, 200), st.integers(0, 12), st.text('\n\r,;"\0 .:-/+e019aTZ²', max_size=6))
def test_mutated_file_gives_rows_or_an_input_error(offset, removed_count, inserted):
    text = CLEAN[:offset] + inserted + CLEAN[offset + removed_count :]
    try:
        rows = read_rows(text)
    except InvalidInputError as error:
        assert str(error).startswith("a.csv")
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
            "line 8, column 'bytes': '1003,5' does not have the decimal mark '.'",
        ),
        (CLEAN.replace("1003.5", "1003,5"), "line 8: .* has 3 fields, and the header has 2"),
        (CLEAN.replace("1003.5", '"1003.5'), "line 8: a quoted cell has no closing quote"),
        (CLEAN.replace("2024-01-13 05", "2024-13-01 05"), "line 55, column 'time': '2024-13-01 05:00:00'"),
        (CLEAN.replace("2024-01-13 05", "2024-02-30 05"), "line 55, column 'time': '2024-02-30 05:00:00'"),
        (CLEAN.replace("2024-01-13 05:00:00", ""), "line 55, column 'time': '' is empty"),
        (CLEAN.partition("\n")[2], "no line of column names"),
        (format_table("a,b", time_format=format_unix_time), r"no time column in \['a', 'b'\]"),
        (format_table("time,x,X", value="{},1".format), r"repeats the columns \['x'\]"),
        (format_table(time_format="%Y-%m-%d"), "72 rows have only 3 distinct times"),
        (("°" + CLEAN).encode("cp1252"), "is not utf-8 text .* --encoding"),
        (format_table(value="{} Mb/s".format).replace("917.25 Mb", "917.25 MB"), "line 3.* another unit"),
        (format_table(value="{} Mb/s".format).replace("1003.5 Mb/s", "1003.5"), "line 8.* another unit"),
        (gzip.compress(CLEAN.encode(), mtime=0), "A compressed file needs the suffix"),
        (format_table(value=lambda n: f"({n})" if n < 1000 else n), "line 2.* is not a finite number"),
        ("time,bytes\n", "has no data rows"),
        ("".join(CLEAN.splitlines(True)[:3]), "has 2 observations, and 24 are needed"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_ambiguous_or_invalid_file_names_the_cause(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        load_text(tmp_path, text)


def test_options_resolve_ambiguity(tmp_path):
    assert load_text(tmp_path, AMBIGUOUS_DATES, date_order="dmy")[0].slot_count == 48
    assert load_text(tmp_path, AMBIGUOUS_DATES, date_order="mdy")[0].slot_count == 31 * 24
    assert load_text(tmp_path, AMBIGUOUS_NUMBERS, decimal_mark="point")[0].values[0] == 1900
    assert load_text(tmp_path, AMBIGUOUS_NUMBERS, decimal_mark="comma")[0].values[0] == 1.9
    assert load_text(tmp_path, CLEAN.encode("utf-16"))[0].values.tolist() == VALUES
    assert load_text(tmp_path, ("°" + CLEAN).encode("cp1252"), encoding="cp1252")[0].values.tolist() == VALUES
    preamble = "a,b\n1,2\n3,4\n5,6\n"
    assert load_text(tmp_path, preamble + CLEAN, header_line=5)[0].values.tolist() == VALUES


def test_whole_spreadsheet_days_are_dates_only_in_a_date_column(tmp_path):
    for name, interval_s in (("date", 86_400), ("step", None)):
        text = pd.DataFrame({name: range(45_300, 45_372), "bytes": VALUES}).to_csv(index=False)
        assert load_text(tmp_path, text)[0].interval_s == interval_s
