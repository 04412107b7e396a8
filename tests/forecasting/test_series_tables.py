"""Long and wide tables, directories and exports become the right series, or a refusal that a key resolves."""

import bz2
import gzip
import lzma
import zipfile
from datetime import timedelta

import numpy as np
import pandas as pd
import pytest

from livestage.feed.notices import Notices
from livestage.feed.schema import Role, Schema
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.forecasting.series_files import (
    TIMES,
    VALUES,
    format_table,
    format_unix_time,
    list_values,
    load_after_refusal,
)


def write_text(tmp_path, text):
    (path := tmp_path / "link.csv").write_bytes(text.encode())
    return path


def load_text(tmp_path, text, **keys):
    return load_series(write_text(tmp_path, text), Schema(**keys))


CLEAN = format_table()


def test_long_and_wide_tables_give_the_same_series(tmp_path):
    wide = pd.DataFrame({"time": TIMES, "7": VALUES, "8": VALUES[::-1]})
    long = wide.melt("time", var_name="cell_id").sample(frac=1, random_state=0)
    long["time_ms"] = [format_unix_time(time, 1000) for time in long["time"]]
    for table in (wide, long):
        all_series = load_text(tmp_path, table.to_csv(index=False))
        assert [series.values.tolist() for series in all_series] == [VALUES, VALUES[::-1]]

    unrecognized = long.rename(columns={"cell_id": "antenna"}).to_csv(index=False)
    all_series = load_after_refusal(write_text(tmp_path, unrecognized), 'columns.antenna = "id"')
    assert list_values(all_series) == {"7/value": VALUES, "8/value": VALUES[::-1]}


def test_rotating_text_column_needs_a_stated_role(tmp_path):
    text = pd.DataFrame({"time": TIMES, "kind": ["up", "down"] * 36, "bytes": VALUES}).to_csv(index=False)
    with pytest.raises(InvalidInputError, match="column 'kind' is not read as an id"):
        load_text(tmp_path, text)
    assert load_text(tmp_path, text, id_columns=("kind",))[1].values.tolist() == VALUES[::2]
    assert load_text(tmp_path, text, id_columns=())[0].values.tolist() == VALUES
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
    selected = load_series(tmp_path, Schema(value_columns=("n_bytes",)))
    assert [(series.name, series.interval_s) for series in selected] == [
        ("hosts/0/n_bytes", 3600),
        ("hosts/1/n_bytes", 3600),
    ]
    [merged] = load_series(tmp_path, Schema(value_columns=("n_bytes",), file_id=False))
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


@pytest.mark.parametrize("value_columns", [None, ("bytes",)])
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
    if isinstance(labels[0], str) and not delay_s:
        all_series = load_text(tmp_path, text, value_columns=value_columns)
    else:
        with pytest.raises(InvalidInputError, match=r'`columns.lane = "id"`'):
            load_text(tmp_path, text, value_columns=value_columns)
        all_series = load_text(tmp_path, text, value_columns=value_columns, columns={"lane": Role.ID})
    assert [series.values.tolist() for series in all_series] == [VALUES, VALUES[::-1]]


@pytest.mark.parametrize("is_long", [False, True])
def test_rising_series_is_a_counter_only_by_its_name_or_an_option(tmp_path, is_long):
    totals = np.cumsum(VALUES).tolist()
    table = pd.DataFrame({"time": TIMES, "disk_used": totals, "ifInOctets": totals})
    text = (table.melt("time", var_name="__name__").assign(device="") if is_long else table).to_csv(
        index=False
    )
    setting = f'{"metrics" if is_long else "columns"}.disk_used = "rising_gauge"'
    all_series = load_after_refusal(write_text(tmp_path, text), setting, match=r"disk_used.* only rises")
    assert [series.values.tolist() for series in all_series] == [totals, VALUES[1:]]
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
        "sent/a/1/net/value": VALUES[::-1],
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


def test_stated_interval_averages_faster_polls(tmp_path):
    (series,) = load_text(tmp_path, CLEAN, interval=3 * 3600)
    assert (series.interval_s, series.slot_count) == (3 * 3600, 24)
    assert series.values.tolist() == pytest.approx(VALUES[1::3])


def test_rows_with_one_time_are_averaged_only_on_request(tmp_path):
    text = CLEAN + format_table(value=lambda number: 3 * number).partition("\n")[2]
    (series,) = load_after_refusal(write_text(tmp_path, text), 'duplicates = "mean"')
    assert series.values.tolist() == [2 * number for number in VALUES]


def test_metric_of_a_long_table_can_be_ignored(tmp_path):
    table = pd.DataFrame({"time": TIMES, "Load": VALUES, "Users": VALUES}).melt("time", var_name="metric")
    all_series = load_text(tmp_path, table.to_csv(index=False), metrics={"users": Role.IGNORE})
    assert list_values(all_series) == {"Load/value": VALUES}


def test_time_tables_that_disagree_are_refused(tmp_path):
    write_text(tmp_path, pd.DataFrame({"id_time": range(72), "bytes": VALUES}).to_csv(index=False))
    for name, times in (("a", TIMES), ("b", TIMES[1:])):
        pd.DataFrame({"id_time": range(len(times)), "time": times}).to_csv(
            tmp_path / f"{name}.csv", index=False
        )
    with pytest.raises(InvalidInputError, match="two dates for the index 0"):
        load_series(tmp_path)
