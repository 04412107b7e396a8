"""CSV files, in the forms in which people save them, become the same series or a precise error."""

import bz2
import gzip
import lzma
import zipfile
from datetime import datetime, timedelta

import numpy as np
import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from livestage.feed.csv_reader.options import CsvOptions, DateOrder, DecimalMark
from livestage.feed.csv_reader.tables import TableReader, infer_columns

from livestage.feed.notices import Notices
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


def load_text(tmp_path, text, report=print, **options):
    path = tmp_path / "link.csv"
    path.write_bytes(text if isinstance(text, bytes) else text.encode())
    return load_series(path, CsvOptions(**options), Notices(report))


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
    data = EQUIVALENT_FILES[name].encode()
    assert read_parts(data, sorted(offsets)) == read_parts(data, [])


def read_parts(data, offsets):
    """Return the rows. Each part gets a new reader, if the previous one has a state to continue from."""
    reader, parts = TableReader("f", CsvOptions(), select_all_columns, Notices()), []
    for start, end in zip([0, *offsets], [*offsets, None], strict=True):
        parts.append(reader.read_rows(data[start:end], is_end=end is None))
        if state := reader.get_state():
            reader = TableReader("f", CsvOptions(), select_all_columns, Notices(), state)
    return [
        row for rows in parts if rows for row in zip(rows.line_numbers, *rows.columns.values(), strict=True)
    ]


def select_all_columns(source_name, header):
    return infer_columns(header)


@settings(derandomize=True, deadline=None, database=None, max_examples=400)
@given(st.integers(0, 200), st.integers(0, 12), st.text('\n\r,;"\0 .:-/+e019aTZ²', max_size=6))
def test_mutated_file_gives_rows_or_an_input_error(offset, removed_count, inserted):
    text = CLEAN[:offset] + inserted + CLEAN[offset + removed_count :]
    try:
        rows = read_parts(text.encode(), [])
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
    assert load_text(tmp_path, AMBIGUOUS_DATES, date_order=DateOrder.DAY_FIRST)[0].slot_count == 48
    assert load_text(tmp_path, AMBIGUOUS_DATES, date_order=DateOrder.MONTH_FIRST)[0].slot_count == 31 * 24
    assert load_text(tmp_path, AMBIGUOUS_NUMBERS, decimal_mark=DecimalMark.POINT)[0].values[0] == 1900
    assert load_text(tmp_path, AMBIGUOUS_NUMBERS, decimal_mark=DecimalMark.COMMA)[0].values[0] == 1.9
    assert load_text(tmp_path, CLEAN.encode("utf-16"), encoding="utf-16")[0].values.tolist() == VALUES
    preamble = "a,b\n1,2\n3,4\n5,6\n"
    assert load_text(tmp_path, preamble + CLEAN, header_line=5)[0].values.tolist() == VALUES


def test_whole_spreadsheet_days_are_dates_only_in_a_date_column(tmp_path):
    for name, interval_s in (("date", 86_400), ("step", None)):
        text = pd.DataFrame({name: range(45_300, 45_372), "bytes": VALUES}).to_csv(index=False)
        assert load_text(tmp_path, text)[0].interval_s == interval_s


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


def test_rotating_text_column_needs_a_stated_role(tmp_path):
    text = pd.DataFrame({"time": TIMES, "kind": ["up", "down"] * 36, "bytes": VALUES}).to_csv(index=False)
    with pytest.raises(InvalidInputError, match="column 'kind' is not read as an id"):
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


@pytest.mark.parametrize("word", ["NIL", "offline", "k.A.", "#DIV/0!", "no reply"])
@pytest.mark.parametrize("indices", [range(3), range(40), range(30, 35)], ids=str)
def test_any_word_in_a_value_column_is_a_gap(tmp_path, word, indices):
    cells = [word if index in indices else value for index, value in enumerate(VALUES)]
    table = pd.DataFrame({"time": TIMES, "cell": "a", "traffic": cells, "users": VALUES})
    traffic, _ = load_text(tmp_path, table.to_csv(index=False))
    assert traffic.values.tolist() == [cell for cell in cells if cell != word]


def test_every_unused_file_column_and_series_is_named(tmp_path):
    table = pd.DataFrame(
        {"time": TIMES, "host": ["a"] * 70 + ["brief"] * 2, "bytes": [*VALUES[:9], "down", *VALUES[10:]]}
    )
    table.assign(vendor="acme", spare="", note="x", end_time=TIMES).to_csv(tmp_path / "a.csv")
    for name in ("b.csv.zst", ".c.csv", "d.xlsx", "e.csv"):
        (tmp_path / name).write_text("time,bytes\n")
    notices = []
    assert [series.name for series in load_series(tmp_path, notices=Notices(notices.append))] == ["a/bytes"]
    names = [
        "b.csv.zst",
        ".c.csv",
        "d.xlsx",
        "e.csv",
        "column 1",
        "vendor",
        "spare",
        "note",
        "end_time",
        "down",
        "brief/",
    ]
    assert [name for name in names if name not in "\n".join(notices).replace(str(tmp_path), "")] == []


@pytest.mark.parametrize("suffix", [".csv.gz", ".CSV.BZ2", ".csv.xz", ".csv.2.gz", ".csv.zip"])
def test_compressed_file_is_read_alone_and_in_a_directory(tmp_path, suffix):
    path = tmp_path / f"link{suffix}"
    if suffix.endswith("zip"):
        with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
            archive.writestr("link.csv", CLEAN)
    else:
        path.write_bytes({"gz": gzip, "Z2": bz2, "xz": lzma}[suffix[-2:]].compress(CLEAN.rstrip().encode()))
    for source in (path, tmp_path):
        assert [(series.name, series.values.tolist()) for series in load_series(source)] == [
            ("link/bytes", VALUES)
        ]


def format_two_series(name, labels, delay_s):
    tables = [
        pd.DataFrame({"time": TIMES, "host": "a", name: labels[0], "bytes": VALUES}),
        pd.DataFrame(
            {
                "time": [t + timedelta(seconds=delay_s) for t in TIMES],
                "host": "a",
                name: labels[1],
                "bytes": VALUES[::-1],
            }
        ),
    ]
    return pd.concat(tables).to_csv(index=False)


@pytest.mark.parametrize(
    ("name", "labels"),
    [
        ("port", [1, 2]),
        ("port", ["1/2/10", "1/2/11"]),
        ("ifName", ["eth0", "eth1"]),
        ("band", ["800 MHz", "2 GHz"]),
    ],
)
def test_second_id_column_with_a_common_name_separates_the_series(tmp_path, name, labels):
    all_series = load_text(tmp_path, format_two_series(name, labels, 2))
    assert sorted(series.values.tolist() for series in all_series) == [VALUES, VALUES[::-1]]


@pytest.mark.parametrize("value_columns", [(), ("bytes",)])
@pytest.mark.parametrize(
    ("labels", "delay_s"),
    [
        ("xy", 0),
        ("xy", 2),
        ("xy", 1800),
        (["4G", "5G"], 1800),
        ([1, 2], 0),
        ([1, 2], 60),
        ([1, 2], 1800),
    ],
)
def test_second_id_column_with_an_unknown_name_is_never_merged(tmp_path, labels, delay_s, value_columns):
    text = format_two_series("lane", labels, delay_s)
    with pytest.raises(InvalidInputError, match="pass --id-column host --id-column lane"):
        load_text(tmp_path, text, value_columns=value_columns)
    all_series = load_text(tmp_path, text, id_columns=("host", "lane"))
    assert [series.values.tolist() for series in all_series] == [VALUES, VALUES[::-1]]


@pytest.mark.parametrize("is_long", [False, True])
def test_rising_series_is_a_counter_only_by_its_name_or_an_option(tmp_path, is_long):
    totals = np.cumsum(VALUES).tolist()
    table = pd.DataFrame({"time": TIMES, "disk_used": totals, "ifInOctets": totals})
    text = (table.melt("time", var_name="__name__").assign(device="") if is_long else table).to_csv(
        index=False
    )
    with pytest.raises(
        InvalidInputError, match=r"disk_used.* only rises.* pass --counter-column ifinoctets$"
    ):
        load_text(tmp_path, text)
    all_series = load_text(tmp_path, text, counter_columns=("ifinoctets",))
    assert [series.values.tolist() for series in all_series] == [totals, VALUES[1:]]
    all_series = load_text(tmp_path, text.replace("disk_used", "bytes_recv"))
    assert [series.values.tolist() for series in all_series] == [VALUES[1:]] * 2


@pytest.mark.parametrize(
    "increases", [[500] * 72, ([0] * 17 + [1]) * 4], ids=["constant_rate", "rare_events"]
)
def test_named_counter_needs_less_evidence(tmp_path, increases):
    text = pd.DataFrame({"time": TIMES, "ifInErrors": np.cumsum(increases)}).to_csv(index=False)
    assert load_text(tmp_path, text)[0].values.tolist() == increases[1:]


@pytest.mark.parametrize("observed_share", [1, 0.9, 0.5])
def test_attributes_of_a_series_are_not_taken_for_ids(tmp_path, observed_share):
    generator, times = np.random.default_rng(0), pd.date_range("2024-01-01", periods=1000, freq="h")
    table = pd.DataFrame(
        {"time": times, "host": "a", "bytes": generator.normal(size=1000), "hour": times.hour}
    )
    table["weekday"], table["request"] = times.day_name(), [f"r{index}" for index in range(1000)]
    for count in (2, 5, 40):
        table[f"state{count}"] = [f"s{value}" for value in generator.integers(count, size=1000)]
    table = table[generator.random(1000) < observed_share]
    for copies in ([table], [table, table]):
        assert [series.name for series in load_text(tmp_path, pd.concat(copies).to_csv(index=False))] == [
            "a/bytes",
            "a/hour",
        ]


def format_influx_block(tags, field, values):
    prefix = ",,0,2024-01-01T00:00:00Z,2024-02-01T00:00:00Z"
    lines = [
        "#group,false,false,true,true,false,false,true,true" + ",true" * len(tags),
        "#datatype,string,long,dateTime:RFC3339,dateTime:RFC3339,dateTime:RFC3339,double,string,string"
        + ",string" * len(tags),
        "#default,_result,,,,,,," + "," * len(tags),
        ",result,table,_start,_stop,_time,_value,_field,_measurement," + ",".join(tags),
        *(
            f"{prefix},{time.isoformat()}Z,{value},{field},net,{','.join(tags.values())}"
            for time, value in zip(TIMES, values, strict=False)
        ),
    ]
    return "\r\n".join(lines) + "\r\n\r\n"


@pytest.mark.parametrize("has_annotations", [True, False])
def test_influx_export_has_a_series_per_field_and_tag_set(tmp_path, has_annotations):
    text = (
        format_influx_block({"host": "a"}, "drops", [1])
        + format_influx_block({"host": "a"}, "sent", VALUES)
        + format_influx_block({"host": "a"}, "version", ["v1.2"] * 72)
        + format_influx_block({"lane": "1", "host": "a"}, "sent", VALUES[::-1])
        + format_influx_block({"host": "b"}, "sent", VALUES[:30])
    )
    text = "".join(line for line in text.splitlines(True) if has_annotations or line[0] != "#")
    assert {series.name: series.values.tolist() for series in load_text(tmp_path, text)} == {
        "sent/a/net/value": VALUES,
        "sent/a/net,lane=1/value": VALUES[::-1],
        "sent/b/net/value": VALUES[:30],
    }


def test_influx_1_export_has_a_series_per_tag_set(tmp_path):
    blocks = [
        format_table(
            "name,tags,time,mean", lambda t, host=host: f'net,"host={host},if=0",{format_unix_time(t, 10**9)}'
        )
        for host in "ab"
    ]
    assert [series.values.tolist() for series in load_text(tmp_path, "".join(blocks))] == [VALUES, VALUES]
