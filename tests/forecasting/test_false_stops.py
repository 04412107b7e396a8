"""Correct files that resemble merged series or a counter with hidden wraps."""

import numpy as np
import pytest

from livestage.feed.schema import Schema
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_totals, compute_traffic, format_time, write_table
from tests.forecasting.series_files import load_after_refusal

TOTALS = compute_totals(600, 1e8)


def write_labeled_counter(path, offset, missed_count=0):
    """The label changes at row 300, after `missed_count` missed polls. Later values gain `offset`."""
    rows = [
        (format_time(index), "a", "old" if index < 300 else "new", total + offset * (index >= 300))
        for index, total in enumerate(TOTALS)
        if not 300 - missed_count <= index < 300
    ]
    return write_table(path, "time,host,sysDescr,ifHCInOctets", rows)


def write_load_delayed_polls(path, delay_s, names):
    """A link of 11 Mbps whose agent answers later under load, by `delay_s` on average."""
    increases = np.array([compute_traffic(index, 4e8) for index in range(600)])
    times = 300 * np.arange(600) + delay_s * increases / 4e8
    totals = np.cumsum(increases * np.diff(times, prepend=-300) / 300).astype(int)
    rows = [
        (f"{1_718_323_200 + time:.3f}", total % 2**32, total)[: 1 + len(names)]
        for time, total in zip(times, totals, strict=True)
    ]
    return write_table(path, ",".join(["time", *names]), rows)


@pytest.mark.parametrize(("offset", "missed_count"), [(-TOTALS[299], 0), (0, 20)], ids=["reset", "outage"])
def test_counter_is_one_series_across_a_label_change(tmp_path, offset, missed_count):
    (series,) = load_series(write_labeled_counter(tmp_path / "a.csv", offset, missed_count))
    assert 0.6e8 < series.values.min() <= series.values.max() < 1.4e8


@pytest.mark.parametrize("offset", [10**12, -TOTALS[150]])
def test_counter_that_jumps_at_a_label_change_is_refused(tmp_path, offset):
    path = write_labeled_counter(tmp_path / "a.csv", offset)
    assert len(load_after_refusal(path, 'columns.sysdescr = "id"')) == 2


def test_overlapping_exports_with_revised_last_rows_are_one_series(tmp_path):
    for start in range(0, 720, 144):
        rows = [
            (format_time(index), cell, compute_traffic(index, 980 if index >= start + 282 else 1000))
            for index in range(start, start + 288)
            for cell in "abcdefgh"
        ]
        write_table(tmp_path / f"export{start}.csv", "time,cell,kbps", rows)
    assert [len(series.values) for series in load_series(tmp_path)] == [864] * 8
    rows = [(format_time(index), "a", compute_traffic(index, 50)) for index in range(100)]
    write_table(tmp_path / "other.csv", "time,cell,kbps", rows)
    assert [series.name for series in load_series(tmp_path)] == [f"{cell}/kbps" for cell in "bcdefgh"]
    rows = [(time, cell, value) for time, _, value in rows for cell in "abcde"]
    write_table(tmp_path / "other.csv", "time,cell,kbps", rows)
    with pytest.raises(InvalidInputError, match="--id-column file"):
        load_series(tmp_path)


@pytest.mark.parametrize(
    ("delay_s", "names"), [(0.1, ["ifInOctets"]), (2, ["ifInOctets"]), (2, ["ifInOctets", "ifHCInOctets"])]
)
def test_polls_that_load_delays_show_no_wraps(tmp_path, delay_s, names):
    path = write_load_delayed_polls(tmp_path / "a.csv", delay_s, names)
    all_series = load_series(path, Schema(max_rate=None if "ifHCInOctets" in names else 12.5e6))
    assert [series.values.mean() for series in all_series] == pytest.approx([4e8] * len(names), rel=0.02)


@pytest.mark.parametrize("pattern", ["{:.0f}", "{:.1f}", "{:.2e}"])
def test_overlapping_exports_with_different_rounding_are_one_series(tmp_path, pattern):
    for start, cell_pattern in ((0, "{}"), (200, pattern)):
        rows = [
            (format_time(index), "a", cell_pattern.format(compute_traffic(index)))
            for index in range(start, start + 288)
        ]
        write_table(tmp_path / f"export{start}.csv", "time,cell,kbps", rows)
    (series,) = load_series(tmp_path)
    assert series.values == pytest.approx(list(map(compute_traffic, range(488))), abs=5)


@pytest.mark.parametrize("name", ["ifHCInOctets", "load"])
@pytest.mark.parametrize("daily_factor", [1, 30])
def test_business_hours_with_a_daily_label_are_one_series(tmp_path, name, daily_factor):
    """Traffic rises from each morning to its evening, and continues during the night."""
    rates = [
        compute_traffic(index, 1e6 * daily_factor ** (index // 288)) * (1 + index % 288 / 30)
        for index in range(4 * 288)
    ]
    values = rates if name == "load" else np.cumsum(rates).astype(int)
    rows = [
        (format_time(index), "a", f"run-{'abcd'[index // 288]}", value)
        for index, value in enumerate(values)
        if 12 <= index % 288 < 120
    ]
    path = write_table(tmp_path / "a.csv", f"time,host,export,{name}", rows)
    assert [series.interval_s for series in load_series(path)] == [300]


def test_archived_export_may_share_its_last_poll_with_the_current_one(tmp_path):
    for name, indices in (("traffic-20240614.csv", range(289)), ("traffic.csv", range(288, 576))):
        rows = [(format_time(index), cell, compute_traffic(index)) for index in indices for cell in "ab"]
        write_table(tmp_path / name, "time,cell,kbps", rows)
    expected_values = list(map(compute_traffic, range(576)))
    assert [series.values.tolist() for series in load_series(tmp_path)] == [expected_values] * 2
