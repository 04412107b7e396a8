"""Each column gets one role for all its series. Input that leaves it open or contradicts it is refused."""

from unittest import mock

import numpy as np
import pandas as pd
import pytest

from livestage.feed import sources
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.notices import Notices
from livestage.forecasting import dataset
from livestage.forecasting.series_store import CONTEXT_ROW_COUNT
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import JOB, FakeCluster, feed_source

ROW_COUNT = 576
INDICES = np.arange(ROW_COUNT)
NOISE = np.random.default_rng(0).uniform(0.9, 1.1, ROW_COUNT)
TRAFFIC = (1e6 * (1 + 0.5 * np.sin(INDICES * np.pi / 144)) * NOISE).astype(np.int64)
TOTALS = 8 * 10**13 + TRAFFIC.cumsum()
RUNS = np.repeat(np.random.default_rng(0).integers(3, size=ROW_COUNT // 12), 12)


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


def create_table(interval="5min", delay_s=0, **columns):
    times = pd.date_range("2024-03-01", periods=ROW_COUNT, freq=interval) + pd.Timedelta(seconds=delay_s)
    return pd.DataFrame({"time": times, **columns})


def merge_tables(*tables):
    return pd.concat(tables).sort_values("time", kind="stable")


def load_table(tmp_path, table, report=print, **options):
    table.to_csv(tmp_path / "a.csv", index=False)
    all_series = dataset.load_series(tmp_path / "a.csv", CsvOptions(**options), Notices(report))
    return {series.name: series.values.tolist() for series in all_series}


def feed_table(directory, table, cluster, **options):
    """Append `table` to the fed file, run the feed, and return its notices."""
    directory.mkdir(exist_ok=True)
    path = directory / "a.csv"
    table.to_csv(path, index=False, mode="a", header=not path.exists())
    return feed_source(sources.FileSource(path), cluster, [directory / "log.jsonl"], job=JOB, **options)[1]


@pytest.mark.parametrize(
    ("name", "cells"),
    [
        ("band", np.array(["B3", "B7", "B20"])[RUNS]),
        ("technology", np.where(NOISE > 1, "LTE", "NR")),
        ("modulation", np.array(["qpsk", "qam", "bpsk"])[RUNS]),
        ("firmware_train", np.where(INDICES < 200, "old", "new")),
        ("day_id", INDICES // 288),
        ("day_name", np.where(INDICES < 288, "Friday", "Saturday")),
        ("pci", 100 + RUNS),
        ("ns", (NOISE * 1e8).astype(int)),
    ],
)
def test_attribute_neither_divides_a_series_nor_is_one(tmp_path, name, cells):
    notices = []
    table = create_table(device="m", **{name: cells}, kbps=TRAFFIC)
    assert load_table(tmp_path, table, notices.append) == {"m/kbps": TRAFFIC.tolist()}
    assert any(notice.endswith(f": {name}") or repr(name) in notice for notice in notices)


def test_hour_that_local_time_repeats_makes_no_id_of_an_attribute(tmp_path):
    table = create_table(device="m", band="B3", kbps=TRAFFIC)
    table = pd.concat([table[:36], table[24:].assign(band="B7")])
    assert load_table(tmp_path, table) == {"m/kbps": TRAFFIC.tolist()}


@pytest.mark.parametrize(("name", "interval", "period"), [("HOUR_ID", "h", 24), ("PERIOD_ID", "15min", 96)])
def test_calendar_column_is_no_id_even_if_times_repeat_without_it(tmp_path, name, interval, period):
    table = create_table(interval, cell="a", **{name: INDICES % period}, kbps=TRAFFIC)
    assert load_table(tmp_path, table) == {"a/kbps": TRAFFIC.tolist()}
    dated_table = table.assign(time=table["time"].dt.strftime("%Y-%m-%d 00:00:00"))
    if name == "HOUR_ID":
        assert load_table(tmp_path, dated_table) == {"a/kbps": TRAFFIC.tolist()}
    else:
        with pytest.raises(InvalidInputError, match="--time-column"):
            load_table(tmp_path, dated_table)


@pytest.mark.parametrize("name", ["ip", "serving_cell_id", "vlan"])
def test_attribute_with_the_name_of_an_id_is_refused(tmp_path, name):
    table = create_table(device="m", **{name: 100 + RUNS}, kbps=TRAFFIC)
    with pytest.raises(InvalidInputError, match=r"named like an id.* Otherwise pass --id-column device$"):
        load_table(tmp_path, table)
    assert load_table(tmp_path, table, id_columns=("device",)) == {"m/kbps": TRAFFIC.tolist()}


@pytest.mark.parametrize("interval", ["5min", "h"])
@pytest.mark.parametrize(
    "cells", [21 + INDICES // 30, np.where(INDICES < 200, 1000, 10_000), INDICES % 24 + 1, INDICES % 12, RUNS]
)
def test_stepwise_or_cyclic_number_is_a_level(tmp_path, interval, cells):
    assert load_table(tmp_path, create_table(interval, link="a", x=cells, mbps=TRAFFIC)) == {
        "a/mbps": TRAFFIC.tolist(),
        "a/x": cells.tolist(),
    }


@pytest.mark.parametrize("observed_share", [1, 0.7])
@pytest.mark.parametrize("delay_s", [0, 3, 40])
@pytest.mark.parametrize("intervals", [("5min", "15min", "15min"), ("5min", "h"), ("D", "D", "D")], ids=str)
def test_concurrent_series_with_a_numeric_id_are_not_averaged(tmp_path, intervals, delay_s, observed_share):
    table = merge_tables(
        *(
            create_table(interval, delay_s * index, mbps=TRAFFIC + index, eci=25601 + index)
            for index, interval in enumerate(intervals)
        )
    ).sample(frac=observed_share, random_state=0)
    with pytest.raises(InvalidInputError, match="pass --id-column eci"):
        load_table(tmp_path, table)


@pytest.mark.parametrize("name", ["ifHCInOctets", "rx_bytes"])
def test_idle_series_of_a_counter_has_no_increase(tmp_path, name):
    table = merge_tables(create_table(host="a", **{name: TOTALS}), create_table(host="b", **{name: 7e12}))
    assert list(load_table(tmp_path, table.assign(errors=57)).values()) == [
        TRAFFIC[1:].tolist() if index == 1 else [0] * (ROW_COUNT - 1) for index in range(4)
    ]


@pytest.mark.parametrize(
    ("indices", "value"),
    [([500], 0), ([0], 0), ([575], 0), (range(100, 130), 0), (range(3, 576, 7), 0), ([9], -1), ([9], 12345)],
    ids=str,
)
@pytest.mark.parametrize("totals", [TOTALS, (2**32 - 5 * 10**8 + TRAFFIC.cumsum()) % 2**32])
def test_failed_poll_of_a_counter_is_a_gap(tmp_path, totals, indices, value):
    is_failed = np.isin(INDICES, indices)
    table = create_table(rx_bytes=np.where(is_failed, value, totals))
    expected = TRAFFIC[1:][~(is_failed[1:] | is_failed[:-1])]
    assert load_table(tmp_path, table) == {"a/rx_bytes": expected.tolist()}


@pytest.mark.parametrize("name", ["ifInOctets", "rx_bytes", "inbound"])
@pytest.mark.parametrize("factor", [1700, 2400])
def test_counter_that_often_wraps_is_never_a_level(tmp_path, name, factor):
    table = create_table(**{name: (factor * TRAFFIC).cumsum() % 2**32})
    with pytest.raises(InvalidInputError, match=f"pass --counter-column {name.lower()}"):
        load_table(tmp_path, table)
    [values] = load_table(tmp_path, table, counter_columns=(name,)).values()
    assert values == (factor * TRAFFIC[1:]).tolist()


@pytest.mark.parametrize("factor", [3000, 6000, 100_000])
def test_counter_that_wraps_more_than_once_a_poll_is_refused(tmp_path, factor):
    table = create_table(ifInOctets=(factor * TRAFFIC).cumsum() % 2**32, users=TRAFFIC)
    with pytest.raises(InvalidInputError, match="wrap"):
        load_table(tmp_path, table)
    with pytest.raises(InvalidInputError, match=r"more than once.*--value-column"):
        load_table(tmp_path, table, counter_columns=("ifInOctets",))
    assert load_table(tmp_path, table, value_columns=("users",)) == {"a/users": TRAFFIC.tolist()}


def test_bursts_that_saturate_100_mbps_are_no_repeated_wraps(tmp_path):
    expected = np.where(RUNS == 0, 3_750_000_000, TRAFFIC)
    table = create_table(ifInOctets=expected.cumsum() % 2**32)
    [values] = load_table(tmp_path, table, counter_columns=("ifInOctets",)).values()
    assert set(values) == set(
        expected[1:].tolist()
    )  # A wrap after idle polls may be a reset, so it is a gap.


def test_missed_polls_that_can_hide_a_wrap_are_a_gap(tmp_path):
    is_missed = np.isin(INDICES % 50, (20, 21, 22))
    increases = (1.3e9 * NOISE).astype(np.int64)
    table = create_table(ifInOctets=increases.cumsum() % 2**32)[~is_missed]
    [values] = load_table(tmp_path, table, counter_columns=("ifInOctets",)).values()
    assert values == increases[1:][~(is_missed[1:] | is_missed[:-1])].tolist()


@pytest.mark.parametrize(
    ("interval", "name", "cells"),
    [
        ("7D", "requests", np.rint(1e6 * 1.01**INDICES)),
        ("D", "tx_bytes", np.rint(1e6 * 1.01**INDICES)),
        ("5min", "ifInOctets", TRAFFIC),
        ("5min", "packets", np.full(ROW_COUNT, 10)),
    ],
)
def test_column_with_two_readings_needs_the_option(tmp_path, interval, name, cells):
    table = create_table(interval, **{name: cells})
    with pytest.raises(InvalidInputError, match="For levels, pass --counter-column none"):
        load_table(tmp_path, table)
    assert list(load_table(tmp_path, table, counter_columns=("none",)).values()) == [cells.tolist()]


@pytest.mark.parametrize("columns", [(TOTALS, TRAFFIC), (TRAFFIC, TRAFFIC, TOTALS)])
def test_column_with_a_counter_and_a_level_is_refused(tmp_path, columns):
    tables = [create_table(host=index, rx_bytes=cells) for index, cells in enumerate(columns)]
    with pytest.raises(InvalidInputError, match="pass --counter-column rx_bytes"):
        load_table(tmp_path, merge_tables(*tables))


@pytest.mark.parametrize(
    ("first", "later", "description", "option"),
    [(TOTALS, TRAFFIC, "cumulative counters", "none"), (0, TOTALS, "levels", "rx_bytes")],
)
def test_role_outlives_restarts_and_rows_that_contradict_it(tmp_path, first, later, description, option):
    cluster, table = FakeCluster(), create_table(rx_bytes=first)
    for part in (table[:40], table[:0]):
        notices = feed_table(tmp_path, part, cluster)
        assert any(notice.startswith(description) and notice.endswith("rx_bytes") for notice in notices)
    for part in (create_table(rx_bytes=later)[40:], table[:0]):
        with pytest.raises(InvalidInputError, match=f"pass --counter-column {option}"):
            feed_table(tmp_path, part, cluster)
        assert len(cluster.batches) == 5
    feed_table(tmp_path, table[:0], cluster, counter_columns=(option,))
    assert len(cluster.batches) == 139


def test_attribute_whose_values_become_concurrent_stops_the_feed(tmp_path):
    cluster = FakeCluster()
    feed_table(tmp_path, create_table(device="m", band="B3", kbps=TRAFFIC), cluster)
    with pytest.raises(InvalidInputError, match="pass --id-column device --id-column band"):
        feed_table(tmp_path, create_table(device="m", band="B7", kbps=TRAFFIC)[:100], cluster)
    assert len(cluster.batches) == 139
    feed_table(tmp_path, create_table()[:0], cluster, id_columns=("device", "band"))
    assert len(cluster.batches) == 164


def test_feed_that_starts_with_single_rows_gives_the_batches_of_stated_roles(tmp_path):
    table = merge_tables(
        *(create_table(device="m", band=f"B{n}", rx_bytes=n * TOTALS, users=TRAFFIC % n) for n in (3, 7))
    )[:64]
    cluster, expected = FakeCluster(), FakeCluster()
    for index in range(len(table)):
        feed_table(tmp_path, table[index : index + 1], cluster)
    feed_table(tmp_path / "b", table, expected, id_columns=("device", "band"), counter_columns=("rx_bytes",))
    assert len(expected.batches) == 5
    assert cluster.batches == expected.batches


def test_checked_row_count_does_not_grow_with_the_rows_fed(tmp_path, monkeypatch):
    monkeypatch.setattr(sources, "MAX_EXTENT_BYTES", 1000)
    with mock.patch.object(dataset, "compute_conflict_share", wraps=dataset.compute_conflict_share) as spy:
        feed_table(tmp_path, create_table(load=TRAFFIC, rx_bytes=TOTALS), FakeCluster())
    assert max(len(call.args[0].times) for call in spy.call_args_list) < 2 * CONTEXT_ROW_COUNT
