"""A 32-bit counter that gains over 2^32 in a poll has the values of a slower one, so it needs a bound."""

import numpy as np
import pytest

from livestage.feed.schema import Schema, SchemaError
from livestage.forecasting.dataset import load_series
from tests.feed.csv_files import WITH_AND_WITHOUT_TRIGGER, compute_totals, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.forecasting.series_files import load_after_refusal, load_values

TOTALS = compute_totals(576, 4e8)
MAX_RATE_SETTING = "max_rate = 14316557.0"


def write_port(directory, totals, names="ifInOctets", cells=(), modulus=2**32):
    rows = [(format_time(index), total % modulus, *cells) for index, total in enumerate(totals)]
    return write_table(directory / "port.csv", f"time,{names}", rows)


def test_links_of_11_and_of_125_mbps_have_one_file_which_needs_max_rate(tmp_path):
    fast_totals = [2**32 * index + total for index, total in enumerate(TOTALS)]
    assert write_port(tmp_path, fast_totals).read_bytes() == write_port(tmp_path, TOTALS).read_bytes()
    (series,) = load_after_refusal(tmp_path, MAX_RATE_SETTING, match="more than once")
    assert series.values.tolist() == np.diff(TOTALS).tolist()
    with pytest.raises(SchemaError, match="export a 64-bit counter"):
        load_series(tmp_path, Schema(max_rate=125e6))
    write_port(tmp_path, fast_totals, "ifHCInOctets", modulus=2**64)
    assert load_values(tmp_path) == {"port/ifhcinoctets": np.diff(fast_totals).tolist()}


@pytest.mark.parametrize(("name", "factor"), [("ifSpeed", 10**6), ("ifHighSpeed", 1), ("if_speed", 10**6)])
def test_speed_of_the_interface_bounds_its_rate(tmp_path, name, factor):
    write_port(tmp_path, TOTALS, f"ifInOctets,{name}", [100 * factor])
    assert load_values(tmp_path)["port/ifinoctets"] == np.diff(TOTALS).tolist()
    write_port(tmp_path, TOTALS, f"ifInOctets,{name}", [1000 * factor])
    with pytest.raises(SchemaError, match="max_rate"):
        load_series(tmp_path)


def test_speed_in_a_long_table_bounds_the_rate(tmp_path):
    rows = [
        (format_time(index), "eth0", *cells)
        for index, total in enumerate(TOTALS)
        for cells in (("ifInOctets", total % 2**32), ("ifSpeed", 10**8))
    ]
    path = write_table(tmp_path / "a.csv", "time,interface,metric,value", rows)
    assert load_values(path)["eth0/ifInOctets/value"] == np.diff(TOTALS).tolist()


@pytest.mark.parametrize(("level", "poll_count"), [(1e6, 576), (1e8, 30), (1e8, 576)])
def test_counter_without_wraps_or_with_low_increases_needs_no_bound(tmp_path, level, poll_count):
    totals = compute_totals(poll_count, level)
    assert load_values(write_port(tmp_path, totals)) == {"port/ifinoctets": np.diff(totals).tolist()}


def test_one_fast_port_is_named_and_stops_no_feed(tmp_path):
    rows = [
        (format_time(index), port, total // (100 if port else 1) % 2**32)
        for index, total in enumerate(TOTALS)
        for port in range(3)
    ]
    path, cluster = write_table(tmp_path / "a.csv", "time,port,ifInOctets", rows), FakeCluster()
    _, notices = feed_source(path, cluster, None, job=JOB, rows_per_batch=96)
    assert len(cluster.batches) == 18
    assert any(notice.startswith("this series is not used: series a/0/ifinoctets") for notice in notices)
    assert list(load_values(path)) == ["a/1/ifinoctets", "a/2/ifinoctets"]


@WITH_AND_WITHOUT_TRIGGER
@pytest.mark.parametrize("evidence", ["ifHCInOctets", "ifInUcastPkts", "lateness"])
def test_32_bit_counter_is_not_used_if_the_file_shows_further_wraps(tmp_path, evidence, has_trigger):
    rows = []
    for index, total in enumerate(compute_totals(200, 1e7)):
        time_s = 300 * index + index**2 % 7 * (evidence == "lateness")
        octets = total + time_s * (10**6 * (evidence == "lateness") + has_trigger * 2**32 // 300)
        other_cell = {"ifHCInOctets": octets, "ifInUcastPkts": octets // 1000}.get(evidence, "")
        rows.append((format_time(time_s, 1), octets % 2**32, other_cell))
    path = write_table(tmp_path / "port.csv", f"time,ifInOctets,{evidence}", rows)
    if evidence == "lateness":
        assert len(load_after_refusal(path, "max_rate = 14316557.0")) == 1
    elif has_trigger and evidence == "ifHCInOctets":
        notices = []
        assert list(load_values(path, notices.append)) == ["port/ifhcinoctets"]
        assert any("more often than its values show" in notice for notice in notices)
    elif has_trigger:
        with pytest.raises(SchemaError, match="more often than its values show"):
            load_series(path)
    else:
        assert "port/ifinoctets" in load_values(path)


@WITH_AND_WITHOUT_TRIGGER
def test_stream_has_no_spike_at_a_gap_of_its_time_table(tmp_path, has_trigger):
    slots = [index + (24 if has_trigger and index >= 40 else 0) for index in range(80)]
    totals = compute_totals(slots[-1] + 1, 1000)
    write_table(tmp_path / "times.csv", "id_time,time", enumerate(map(format_time, slots)))
    write_table(tmp_path / "port.csv", "id_time,ifHCInOctets", enumerate(totals[i] for i in slots))
    batcher, _ = feed_source(tmp_path, FakeCluster(), None, job=JOB, rows_per_batch=1)
    series = batcher.dataset.get_series(0)
    assert series.values.tolist() == [totals[slot] - totals[slot - 1] for slot in slots if slot - 1 in slots]
    assert series.slot_count == slots[-1]
