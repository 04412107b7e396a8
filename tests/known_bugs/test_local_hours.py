"""The first three rows do not tell SQL dates from times that start at midnight."""

from livestage.forecasting.dataset import load_series
from tests.feed.csv_files import compute_traffic, format_time, write_table
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger("the midnight rows of a column named `date` take their hour from a local `hour`")
def test_midnight_rows_of_a_date_column_ignore_a_local_hour(tmp_path, has_trigger):
    rows = [
        (format_time(index, 3600), cell, (index + 2) % 24, compute_traffic(index))
        for index in range(72)
        for cell in "abc"
    ]
    path = write_table(tmp_path / "a.csv", f"{'date' if has_trigger else 'time'},cell,hour,load", rows)
    assert {len(series.slots) for series in load_series(path)} == {72}
