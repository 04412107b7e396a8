"""Series that follow each other in a column with an unknown name are not merged."""

import numpy as np
import pytest

from tests.feed.csv_files import compute_traffic, format_time, write_table
from tests.forecasting.series_files import list_values, load_after_refusal, load_values


def write_runs(directory, name, runs):
    """`runs` has a label, a level and a row count for each series. Return the path and their values."""
    cells = [(label, level) for label, level, row_count in runs for _ in range(row_count)]
    rows = [(format_time(i), "a", label, compute_traffic(i, level)) for i, (label, level) in enumerate(cells)]
    values = [[row[3] for row in rows if row[2] == label] for label, _, _ in runs]
    return write_table(directory / "a.csv", f"time,host,{name},bytes", rows), values


@pytest.mark.parametrize(
    "runs",
    [
        [("HULL", 1000, 288), ("LEEDS", 1050, 200), ("YORK", 1100, 250)],
        [("x", 1000, 72), ("y", 1000, 72)],
        [(1, 1000, 72), (2, 1000, 72)],
        [(1, 1000, 36), (2, 5000, 50)],
    ],
    ids=["similar_levels", "equal_levels", "numbers_with_one_length", "numbers_with_a_jump"],
)
def test_consecutive_values_of_an_unknown_column_need_its_role(tmp_path, runs):
    path, expected = write_runs(tmp_path, "lane", runs)
    assert list(list_values(load_after_refusal(path, 'columns.lane = "id"')).values()) == expected
    other_role = "ignore" if isinstance(runs[0][0], str) else "value"
    merged = list_values(load_after_refusal(path, f'columns.lane = "{other_role}"'))
    assert merged["a/bytes"] == np.concatenate(expected).tolist()


def test_number_that_changes_without_a_trace_in_other_columns_is_a_gauge(tmp_path):
    """A file of two consecutive series with a numeric id and equal levels has the same bytes."""
    path, expected = write_runs(tmp_path, "licenses", [(1, 1000, 200), (2, 1000, 376)])
    assert load_values(path) == {"a/bytes": expected[0] + expected[1], "a/licenses": [1] * 200 + [2] * 376}
    assert list(load_values(path, id_columns=("licenses",)).values()) == expected
