"""Files whose separate series are read as one."""

from livestage.feed.csv_reader.options import CsvOptions
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic, format_time, write_table
from tests.known_bugs.triggers import parametrize_trigger


def assert_three_series_or_id_error(path, options, has_trigger):
    try:
        lengths, message = [len(series.values) for series in load_series(path, options)], ""
    except InvalidInputError as error:
        lengths, message = [], str(error)
    assert lengths == [288] * 3 or (has_trigger and "--id-column" in message)


@parametrize_trigger("an id column with an unknown name merges consecutive series of similar levels")
def test_unknown_id_column_divides_series_of_similar_levels(tmp_path, has_trigger):
    rows = [
        (format_time(288 * day + index), name, compute_traffic(index, 1000 + 50 * day))
        for day, name in enumerate(["LEEDS", "YORK", "HULL"])
        for index in range(288)
    ]
    header = f"time,{'enodeb' if has_trigger else 'enodeb_id'},traffic"
    path = write_table(tmp_path / "sites.csv", header, rows)
    assert_three_series_or_id_error(path, CsvOptions(), has_trigger)


@parametrize_trigger("concurrent files with equal ids are merged under a stated --id-column")
def test_concurrent_files_are_separate_series_with_a_stated_id_column(tmp_path, has_trigger):
    for device in range(3):
        name = "eth0" if has_trigger else f"eth{device}"
        rows = [
            (format_time(300 * index + 41 * device, 1), name, compute_traffic(index, 10 * 30**device))
            for index in range(288)
        ]
        write_table(tmp_path / f"cabinet{device}.csv", "time,interface,traffic", rows)
    assert_three_series_or_id_error(tmp_path, CsvOptions(id_columns=("interface",)), has_trigger)
