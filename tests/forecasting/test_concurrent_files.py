"""Files with different values for one id stop the feed, which continues with either printed reading."""

import itertools

import pytest

from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.forecasting.series_files import list_stored_values, load_after_refusal, load_values, write_cabinets

WITH_AND_WITHOUT_STATED_ID = pytest.mark.parametrize("id_columns", [None, ("interface",)])


@pytest.fixture
def run_feed(tmp_path, tmp_path_factory):
    def run_with_keys(**keys):
        """Return the number of batches so far, and the values of the series that they are drawn from."""
        batcher, _ = feed_source(tmp_path, cluster, state_directory, job=JOB, rows_per_batch=27, **keys)
        return len(cluster.batches), list_stored_values(batcher)

    write_cabinets(tmp_path, True)
    cluster, state_directory = FakeCluster(), tmp_path_factory.mktemp("state")
    return run_with_keys


@WITH_AND_WITHOUT_STATED_ID
def test_stopped_feed_continues_with_one_series_per_file(tmp_path, run_feed, id_columns):
    with pytest.raises(InvalidInputError, match="`file_id = true`"):
        run_feed(id_columns=id_columns)
    for _ in range(2):
        assert run_feed(id_columns=id_columns, file_id=True) == (
            3 * 288 // 27,
            load_values(tmp_path, file_id=True),
        )


@WITH_AND_WITHOUT_STATED_ID
def test_stopped_feed_continues_with_merged_files(run_feed, id_columns):
    with pytest.raises(InvalidInputError, match="`file_id = false`"):
        run_feed(id_columns=id_columns)
    for _ in range(2):
        batch_count, values = run_feed(id_columns=id_columns, file_id=False)
        assert (batch_count, len(values["eth0/traffic"])) == (3 * 288 // 27, 3 * 288)


def test_device_that_is_added_later_stops_the_feed_until_files_are_ids(tmp_path, run_feed):
    for device in (1, 2):
        (tmp_path / f"cabinet{device}.csv").rename(tmp_path / f"cabinet{device}.hidden")
    assert run_feed()[0] == 288 // 27
    (tmp_path / "cabinet1.hidden").rename(tmp_path / "cabinet1.csv")
    with pytest.raises(InvalidInputError, match="several files"):
        run_feed()
    assert run_feed(file_id=True) == (2 * 288 // 27, load_values(tmp_path, file_id=True))


@pytest.mark.parametrize("poll_count", [1, 12, 288])
@pytest.mark.parametrize("delay_s", [0, 2, 150])
def test_devices_with_similar_levels_and_dated_files_are_not_merged(tmp_path, poll_count, delay_s):
    for start, device in itertools.product(range(0, 288, poll_count), range(2)):
        rows = [
            (format_time(300 * index + delay_s * device, 1), "eth0", compute_traffic(index + 288 * device))
            for index in range(start, start + poll_count)
        ]
        path = tmp_path / format_time(start, 300, f"router{device}_%Y%m%d_%H%M.csv")
        write_table(path, "time,interface,traffic", rows)
    with pytest.raises(InvalidInputError, match="several files"):
        load_series(tmp_path)


@pytest.mark.parametrize(
    "stem",
    [
        "2024-06-14_10{}",
        "2024-06-14_{}",
        "2024-06-14_0{}",
        "20240614_100{}",
        "20240614_1200_0{}",
        "202406141200_0{}",
        "20240614_120000_100{}",
        "20240614_1200_10{}",
        "site_2001034{}",
        "site_2001031{}",
        "site_2090_034{}",
        "cab_100000000{}",
    ],
)
def test_device_number_after_a_date_divides_series(tmp_path, run_feed, stem):
    for device in range(3):
        (tmp_path / f"cabinet{device}.csv").rename(tmp_path / f"{stem.format(device)}.csv")
    with pytest.raises(InvalidInputError, match="several files"):
        run_feed()
    assert run_feed(file_id=True)[1] == load_values(tmp_path, file_id=True)


@pytest.mark.parametrize(("row_count", "overlap_count"), [(1, 0), (3, 0), (3, 1), (12, 0), (12, 24)])
def test_files_that_are_named_by_their_clock_times_are_one_series(tmp_path, row_count, overlap_count):
    for start in range(0, 864, row_count):
        indices = range(max(0, start - overlap_count), start + row_count)
        rows = [(format_time(index), "eth0", compute_traffic(index)) for index in indices]
        write_table(tmp_path / format_time(start, 300, "%Y%m%d_%H%M.csv"), "time,interface,traffic", rows)
    assert [len(series.slots) for series in load_series(tmp_path)] == [864]


@pytest.mark.parametrize("pattern", ["%Y%m%d_%H%M", "%Y%m%d", "%s"])
@pytest.mark.parametrize("overlap_count", [0, 100])
def test_files_that_are_named_by_a_later_export_are_one_series(tmp_path, pattern, overlap_count):
    row_count = 288
    for start in range(0, 10 * row_count, row_count):
        indices = range(max(0, start - overlap_count), start + row_count)
        rows = [(format_time(index), "eth0", compute_traffic(index)) for index in indices]
        name = format_time(start + 288 * 2000, 300, f"{pattern}.csv")
        write_table(tmp_path / name, "time,interface,traffic", rows)
    assert [len(series.slots) for series in load_series(tmp_path)] == [10 * row_count]


def test_device_number_that_starts_with_the_year_divides_series(tmp_path):
    for device in range(2):
        rows = [
            (format_time(300 * i + 20 * device, 1), "eth0", 20**device * compute_traffic(i))
            for i in range(288)
        ]
        write_table(tmp_path / f"site_2024031{device}.csv", "time,interface,traffic", rows)
    all_series = load_after_refusal(tmp_path, "file_id = true", match="several files")
    assert [len(series.slots) for series in all_series] == [288] * 2


def test_daily_rows_of_numbered_devices_are_not_merged(tmp_path):
    for day, device in itertools.product(range(60), (1, 2, 3)):
        rows = [(format_time(86_400 * day + 7 * device, 1), "eth0", device * compute_traffic(day))]
        path = tmp_path / format_time(day, 86_400, f"%Y-%m-%d_10{device}.csv")
        write_table(path, "time,interface,traffic", rows)
    with pytest.raises(InvalidInputError, match="several files"):
        load_series(tmp_path)


@pytest.mark.parametrize(("pattern", "interval_s"), [("%H%M", 900), ("%H", 3600), ("%H%M_%H%M", 900)])
def test_polls_of_each_busy_hour_are_one_series(tmp_path, pattern, interval_s):
    times = [86_400 * day + time for day in range(30) for time in range(19 * 3600, 21 * 3600, interval_s)]
    for index, time in enumerate(times):
        rows = [(format_time(time, 1), "eth0", compute_traffic(index))]
        write_table(tmp_path / format_time(time, 1, f"%Y%m%d_{pattern}.csv"), "time,interface,traffic", rows)
    assert [len(series.slots) for series in load_series(tmp_path)] == [len(times)]
