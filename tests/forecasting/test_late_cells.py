"""Cells that differ in kind from those of the first rows, or of the first file."""

from livestage.forecasting.dataset import load_series
from tests.feed.csv_files import (
    WITH_AND_WITHOUT_TRIGGER,
    compute_totals,
    compute_traffic,
    format_time,
    write_table,
)


@WITH_AND_WITHOUT_TRIGGER
def test_failed_poll_in_an_unsigned_32_bit_field_is_a_gap(tmp_path, has_trigger):
    cells = compute_totals(200, 1e6)
    cells[100] = 2**32 - 1 if has_trigger else -1
    rows = [(format_time(index), cell) for index, cell in enumerate(cells)]
    (series,) = load_series(write_table(tmp_path / "a.csv", "time,ifInOctets", rows))
    assert series.values.max() < 1.4e6


@WITH_AND_WITHOUT_TRIGGER
def test_text_of_a_numeric_attribute_is_no_value(tmp_path, has_trigger):
    for part, band in enumerate(["800", "L800"] if has_trigger else ["L800", "800"]):
        rows = [(format_time(i), "a", band, compute_traffic(i)) for i in range(60 * part, 60 * part + 60)]
        write_table(tmp_path / f"{part}.csv", "time,cell,band,traffic", rows)
    assert max(series.values.max() for series in load_series(tmp_path)) < 1400
