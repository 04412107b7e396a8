"""Each column gets one role for all its series. Input that leaves it open or contradicts it is refused."""

import contextlib

import numpy as np
import pandas as pd
import pytest

from livestage.feed.schema import Role, SampleTooSmallError, SchemaError
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.forecasting.series_files import list_values, load_after_refusal, load_values

ROW_COUNT = 576
INDICES = np.arange(ROW_COUNT)
NOISE = np.random.default_rng(0).uniform(0.9, 1.1, ROW_COUNT)
TRAFFIC = (1e6 * (1 + 0.5 * np.sin(INDICES * np.pi / 144)) * NOISE).astype(np.int64)
TOTALS = 8 * 10**13 + TRAFFIC.cumsum()
RUNS = np.repeat(np.random.default_rng(0).integers(3, size=ROW_COUNT // 12), 12)


def create_table(interval="5min", delay_s=0, **columns):
    times = pd.date_range("2024-03-01", periods=ROW_COUNT, freq=interval) + pd.Timedelta(seconds=delay_s)
    return pd.DataFrame({"time": times, **columns})


def merge_tables(*tables):
    return pd.concat(tables).sort_values("time", kind="stable")


def save_table(tmp_path, table):
    table.to_csv(tmp_path / "a.csv", index=False)
    return tmp_path / "a.csv"


def load_table(tmp_path, table, report=print, **keys):
    return load_values(save_table(tmp_path, table), report, **keys)


def resolve_table(tmp_path, table, *settings, match=None):
    return list_values(load_after_refusal(save_table(tmp_path, table), *settings, match=match))


def feed_table(directory, table, cluster, **options):
    """Append `table` to the fed file, run the feed, and return its notices."""
    directory.mkdir(exist_ok=True)
    path = directory / "a.csv"
    table.to_csv(path, index=False, mode="a", header=not path.exists())
    return feed_source(path, cluster, directory / "state", job=JOB, **options)[1]


@pytest.mark.parametrize(
    ("name", "cells"),
    [
        ("band", np.array(["B3", "B7", "B20"])[RUNS]),
        ("technology", np.where(NOISE > 1, "LTE", "NR")),
        ("modulation", np.array(["qpsk", "qam", "bpsk"])[RUNS]),
        ("firmware_train", np.where(INDICES < 200, "old", "new")),
        ("outage", np.where(INDICES > 500, "fiber cut", "")),
        ("status", np.where(RUNS > 0, "up", "degraded")),
        ("comment", np.where(INDICES % 97 == 50, "reboot 2", "")),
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
    setting = f'columns.{name} = "ignore"'
    assert resolve_table(tmp_path, table, setting, match="named like an id") == {"m/kbps": TRAFFIC.tolist()}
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
    assert len(resolve_table(tmp_path, table, 'columns.eci = "id"')) == len(intervals)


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
    settings = [f'columns.{name} = "counter32"'] * (name != "ifInOctets")
    [values] = resolve_table(tmp_path, table, *settings, "max_rate = 14316557.0").values()
    assert values == (factor * TRAFFIC[1:]).tolist()


@pytest.mark.parametrize("factor", [3000, 6000, 100_000])
def test_counter_that_wraps_more_than_once_a_poll_is_refused(tmp_path, factor):
    table = create_table(ifInOctets=(factor * TRAFFIC).cumsum() % 2**32, users=TRAFFIC)
    with pytest.raises(InvalidInputError, match="wrap"):
        load_table(tmp_path, table)
    with pytest.raises(InvalidInputError, match="more than once"):
        load_table(tmp_path, table, counter_columns=("ifinoctets",))
    expected = {"a/users": TRAFFIC.tolist()}
    assert resolve_table(tmp_path, table, 'columns.ifinoctets = "ignore"') == expected
    assert load_table(tmp_path, table, value_columns=("users",)) == expected


def test_bursts_that_saturate_100_mbps_are_no_repeated_wraps(tmp_path):
    expected = np.where(RUNS == 0, 3_750_000_000, TRAFFIC)
    table = create_table(ifInOctets=expected.cumsum() % 2**32)
    [values] = load_table(tmp_path, table, max_rate=12.5e6).values()
    assert set(values) == set(
        expected[1:].tolist()
    )  # A wrap after idle polls may be a reset, so it is a gap.


def test_missed_polls_that_can_hide_a_wrap_are_a_gap(tmp_path):
    is_missed = np.isin(INDICES % 50, (20, 21, 22))
    increases = (1.3e9 * NOISE).astype(np.int64)
    table = create_table(ifInOctets=increases.cumsum() % 2**32)[~is_missed]
    [values] = load_table(tmp_path, table, max_rate=12.5e6).values()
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
    setting = f'columns.{name.lower()} = "rising_gauge"'
    assert list(resolve_table(tmp_path, table, setting).values()) == [cells.tolist()]
    assert list(load_table(tmp_path, table, counter_columns=()).values()) == [cells.tolist()]


def test_column_with_as_many_counters_as_gauges_is_refused(tmp_path):
    table = merge_tables(create_table(host=0, rx_bytes=TOTALS), create_table(host=1, rx_bytes=TRAFFIC))
    values = resolve_table(tmp_path, table, 'columns.rx_bytes = "rising_gauge"', match="often decreases")
    assert values == {"0/rx_bytes": TOTALS.tolist(), "1/rx_bytes": TRAFFIC.tolist()}


@pytest.mark.parametrize(
    ("usual", "unusual", "expected"), [(TRAFFIC, TOTALS, TRAFFIC), (TOTALS, TRAFFIC, TRAFFIC[1:])]
)
def test_series_that_contradicts_the_others_of_its_column_is_named_and_not_used(
    tmp_path, usual, unusual, expected
):
    notices = []
    tables = [create_table(host=host, rx_bytes=cells) for host, cells in enumerate([usual, usual, unusual])]
    values = load_table(tmp_path, merge_tables(*tables), notices.append)
    assert values == {"0/rx_bytes": expected.tolist(), "1/rx_bytes": expected.tolist()}
    assert any(notice.startswith("this series is not used: series 2/rx_bytes") for notice in notices)


@pytest.mark.parametrize("first_count", [30, 200])
def test_cell_that_rises_for_a_morning_stops_no_feed(tmp_path, first_count):
    morning = np.where(INDICES < 72, TRAFFIC.cumsum() // 72, TRAFFIC)
    table = merge_tables(*(create_table(cell=n, load=TRAFFIC + n if n else morning) for n in range(5)))
    cluster = FakeCluster()
    for part in (table[: 5 * first_count], table[5 * first_count :]):
        feed_table(tmp_path, part, cluster, rows_per_batch=20)
    assert len(cluster.batches) == 5 * ROW_COUNT // 20 - 5
    assert load_table(tmp_path, table)["0/load"] == morning.tolist()


@pytest.mark.parametrize(
    ("first", "later", "description", "role"),
    [(TOTALS, TRAFFIC, "cumulative counters", Role.RISING_GAUGE), (0, TOTALS, "gauges", Role.COUNTER)],
)
def test_role_outlives_restarts_and_rows_that_contradict_it(tmp_path, first, later, description, role):
    cluster, table = FakeCluster(), create_table(rx_bytes=first)
    notices = feed_table(tmp_path, table[:40], cluster)
    assert any(notice.startswith(description) and notice.endswith("rx_bytes") for notice in notices)
    for part in (create_table(rx_bytes=later)[40:], table[:0]):
        with pytest.raises(SchemaError, match=f'`columns.rx_bytes = "{role}"`'):
            feed_table(tmp_path, part, cluster)
        assert len(cluster.batches) == 5
    feed_table(tmp_path, table[:0], cluster, columns={"rx_bytes": role})
    assert len(cluster.batches) == 139


def test_metric_that_appears_later_gets_its_own_role(tmp_path):
    cluster = FakeCluster()
    feed_table(tmp_path, create_table(metric="load", value=TRAFFIC)[:40], cluster)
    notices = feed_table(tmp_path, create_table(metric="rx_bytes", value=TOTALS)[:40], cluster)
    assert "cumulative counters, whose increases are used: rx_bytes" in notices
    assert "gauges, whose values are used: load" in notices


@pytest.mark.parametrize("delay_s", [0, 2])
def test_attribute_whose_values_become_concurrent_stops_the_feed(tmp_path, delay_s):
    cluster = FakeCluster()
    feed_table(tmp_path, create_table(device="m", band="B3", kbps=TRAFFIC), cluster)
    with pytest.raises(SchemaError, match="pass --id-column"):
        feed_table(
            tmp_path, create_table("5min", delay_s, device="m", band="B7", kbps=2 * TRAFFIC)[:100], cluster
        )
    assert len(cluster.batches) < 139 + 24 // 4
    feed_table(tmp_path, create_table()[:0], cluster, id_columns=("device", "band"))
    assert len(cluster.batches) == 164


@pytest.mark.parametrize(
    "keys",
    [{"id_columns": ("cell",)}, {"columns": {"poller": Role.IGNORE}}, {"columns": {"poller": Role.ID}}],
    ids=str,
)
def test_text_that_starts_to_take_turns_stops_the_feed_until_it_has_a_role(tmp_path, keys):
    pollers = np.where((INDICES >= 320) & (INDICES % 2 == 1), "south", "north")
    cluster, table = FakeCluster(), create_table(cell="a", technology="LTE", poller=pollers, kbps=TRAFFIC)
    feed_table(tmp_path, table[:320], cluster)
    with pytest.raises(SchemaError, match=r"column 'poller' .* Otherwise pass --id-column cell\."):
        feed_table(tmp_path, table[320:], cluster)
    assert len(cluster.batches) == 75
    feed_table(tmp_path, table[:0], cluster, **keys)
    assert len(cluster.batches) == 139


@pytest.mark.parametrize("delay_s", [3, 150])
@pytest.mark.parametrize("role", [Role.ID, Role.VALUE])
def test_number_that_becomes_an_id_stops_the_feed_until_it_has_a_role(tmp_path, delay_s, role):
    cluster, first = FakeCluster(), create_table(host="a", lane=1, load=TRAFFIC)
    feed_table(tmp_path, first[:100], cluster)
    second = create_table("5min", delay_s, host="a", lane=2, load=5 * TRAFFIC)
    with pytest.raises(SchemaError, match="column 'lane' is not read as an id"):
        feed_table(tmp_path, merge_tables(first[100:200], second[100:200]), cluster)
    assert len(cluster.batches) == 20
    feed_table(tmp_path, first[:0], cluster, columns={"lane": role}, duplicates="mean")
    assert len(cluster.batches) == 70


@pytest.mark.parametrize("name", ["load", "packets"])
def test_gauge_that_rises_in_its_first_rows_is_fed_as_a_gauge(tmp_path, name):
    cluster, expected = FakeCluster(), FakeCluster()
    table = create_table(**{name: INDICES * (160 - INDICES)})[:160]
    feed_table(tmp_path, table, cluster)
    feed_table(tmp_path / "b", table, expected, counter_columns=())
    assert len(cluster.batches) == 35
    assert cluster.list_tensors() == expected.list_tensors()


@pytest.mark.parametrize("counter_columns", [("load",), ()])
def test_later_series_that_only_rises_stops_the_feed_until_the_counters_are_stated(tmp_path, counter_columns):
    cluster, table = FakeCluster(), create_table(host="a", load=TRAFFIC)[:40]
    feed_table(tmp_path, table, cluster)
    with pytest.raises(SchemaError, match="only rises"):
        feed_table(tmp_path, create_table(host="b", load=TOTALS)[:40], cluster)
    feed_table(tmp_path, table[:0], cluster, counter_columns=counter_columns)
    assert len(cluster.batches) == 15


def test_feed_that_starts_with_single_rows_gives_the_batches_of_stated_roles(tmp_path):
    table = merge_tables(
        *(create_table(device="m", band=f"B{n}", rx_bytes=n * TOTALS, users=TRAFFIC % n) for n in (3, 7))
    )[:64]
    cluster, expected = FakeCluster(), FakeCluster()
    for index in range(len(table)):
        with contextlib.suppress(SampleTooSmallError):
            feed_table(tmp_path, table[index : index + 1], cluster)
    feed_table(tmp_path / "b", table, expected, id_columns=("device", "band"), counter_columns=("rx_bytes",))
    assert len(expected.batches) == 5
    assert cluster.batches == expected.batches
