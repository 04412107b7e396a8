"""The rotated parts of a file without ids are one series, in whichever directory they are."""

import pytest

from livestage.forecasting.dataset import load_series


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["old/a.csv.2", "old/a.csv.1", "a.csv"], ["a/load"]),
        (["port1/old/a.csv-20240131", "port1/a.csv", "a.csv"], ["a/load", "port1/a/load"]),
        (["port1/a.csv.1", "port1/a.csv", "a.csv"], ["a/load", "port1/a/load"]),
        (["port1/a.csv.1", "port2/a.csv"], ["port1/a/load", "port2/a/load"]),
    ],
)
def test_part_in_olddir_belongs_to_the_series_of_its_current_file(tmp_path, names, expected):
    for part, name in enumerate(names):
        (path := tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        rows = (f"{index},{index * 7 % 11}\n" for index in range(50 * part, 50 * part + 50))
        path.write_text("time,load\n" + "".join(rows))
    all_series = load_series(tmp_path)
    assert sorted(series.name for series in all_series) == expected
