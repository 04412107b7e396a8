"""Files with different values for one id stop the feed, which continues with either printed reading."""

import itertools
import zlib

import numpy as np
import pytest

from livestage.feed import sources
from livestage.feed.csv_reader.options import CsvOptions
from livestage.forecasting import series_store
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import WITH_AND_WITHOUT_TRIGGER, compute_traffic, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.forecasting.test_misread_files import assert_three_series_or_id_error, write_cabinets

FILE_IDS = ("interface", "file")
WITH_AND_WITHOUT_STATED_ID = pytest.mark.parametrize("id_columns", [(), ("interface",)])


@pytest.fixture
def run_feed(tmp_path, monkeypatch):
    def run_with_options(**options):
        """Return the number of batches so far, and the values of the series that they are drawn from."""
        batcher, _ = feed_source(source, cluster, [tmp_path / ".log"], job=JOB, rows_per_batch=27, **options)
        stored = sorted(batcher._dataset.store.export_observations())
        return len(cluster.batches), [np.frombuffer(item.values).tolist() for item in stored]

    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)
    source, cluster = sources.FileSource(write_cabinets(tmp_path, True)), FakeCluster()
    return run_with_options


@WITH_AND_WITHOUT_TRIGGER
def test_concurrent_files_are_separate_series_with_a_stated_id_column(tmp_path, has_trigger):
    options = CsvOptions(id_columns=("interface",))
    assert_three_series_or_id_error(write_cabinets(tmp_path, has_trigger), has_trigger, options)


@WITH_AND_WITHOUT_STATED_ID
def test_stopped_feed_continues_with_one_series_per_file(tmp_path, run_feed, id_columns):
    with pytest.raises(InvalidInputError, match="pass --id-column interface --id-column file"):
        run_feed(id_columns=id_columns)
    expected = load_series(tmp_path, CsvOptions(id_columns=FILE_IDS))
    for _ in range(2):
        batch_count, values = run_feed(id_columns=FILE_IDS)
        assert batch_count == 3 * 288 // 27
        np.testing.assert_allclose(values, [series.values for series in expected])


@WITH_AND_WITHOUT_STATED_ID
def test_stopped_feed_continues_with_merged_files(run_feed, id_columns):
    with pytest.raises(InvalidInputError, match="pass --id-column interface --merge-files"):
        run_feed(id_columns=id_columns)
    for _ in range(2):
        batch_count, (values,) = run_feed(id_columns=("interface",), merge_files=True)
        assert (batch_count, len(values)) == (3 * 288 // 27, 3 * 288)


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
    expected = load_series(tmp_path, CsvOptions(id_columns=FILE_IDS))
    np.testing.assert_allclose(run_feed(id_columns=FILE_IDS)[1], [series.values for series in expected])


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the numbers may be dates of the rows")
def test_device_number_that_starts_with_the_year_divides_series(tmp_path):
    for device in range(2):
        rows = [
            (format_time(300 * i + 20 * device, 1), "eth0", 20**device * compute_traffic(i))
            for i in range(288)
        ]
        write_table(tmp_path / f"site_2024031{device}.csv", "time,interface,traffic", rows)
    with pytest.raises(InvalidInputError, match="several files"):
        load_series(tmp_path)


def test_daily_rows_of_numbered_devices_are_not_merged(tmp_path):
    for day, device in itertools.product(range(60), (1, 2, 3)):
        rows = [(format_time(86_400 * day + 7 * device, 1), "eth0", device * compute_traffic(day))]
        path = tmp_path / format_time(day, 86_400, f"%Y-%m-%d_10{device}.csv")
        write_table(path, "time,interface,traffic", rows)
    with pytest.raises(InvalidInputError, match="several files"):
        load_series(tmp_path)


CLOCK_AS_DEVICE = pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="1900 may be a device number"
)


@pytest.mark.parametrize(("pattern", "interval_s"), [("%H%M", 900), ("%H", 3600), ("%H%M_%H%M", 900)])
@pytest.mark.parametrize("merge_files", [True, pytest.param(False, marks=CLOCK_AS_DEVICE)])
def test_polls_of_each_busy_hour_are_one_series(tmp_path, pattern, interval_s, merge_files):
    times = [86_400 * day + time for day in range(30) for time in range(19 * 3600, 21 * 3600, interval_s)]
    for index, time in enumerate(times):
        rows = [(format_time(time, 1), "eth0", compute_traffic(index))]
        write_table(tmp_path / format_time(time, 1, f"%Y%m%d_{pattern}.csv"), "time,interface,traffic", rows)
    options = CsvOptions(merge_files=merge_files)
    assert [len(series.slots) for series in load_series(tmp_path, options)] == [len(times)]


def test_read_log_with_float32_file_labels_is_continued(run_feed, monkeypatch):
    def compress_as_float32(labels, level, compress=zlib.compress):
        return compress((np.asarray(labels) // series_store.SUFFIX_LABEL_COUNT).astype(np.float32), level)

    with monkeypatch.context() as context:
        context.setattr(zlib, "compress", compress_as_float32)
        for _ in range(2):
            run_feed(id_columns=("interface",), merge_files=True)
    assert list(map(len, run_feed(id_columns=FILE_IDS)[1])) == [288] * 3


def test_file_id_that_replaces_another_id_is_refused(run_feed):
    run_feed(merge_files=True)
    with pytest.raises(sources.SourceChangedError):
        run_feed(id_columns=("file",), merge_files=True)


def test_merged_rows_without_file_labels_are_not_drawn_again(run_feed, monkeypatch):
    """The read logs of earlier releases have no labels."""
    with monkeypatch.context() as context:
        context.setattr(series_store, "_compute_file_label", lambda *arguments: 0)
        for _ in range(2):
            run_feed(id_columns=("interface",))
    assert run_feed(id_columns=FILE_IDS) == (3 * 288 // 27, [])


def test_file_id_is_refused_if_no_dated_file_has_enough_rows(tmp_path, run_feed):
    for path in list(tmp_path.glob("*.csv")):
        header, *lines = path.read_text().splitlines(keepends=True)
        path.unlink()
        for hour in range(24):
            text = "".join([header, *lines[12 * hour :][:12]])
            path.with_name(f"{path.stem}_20240614_{hour:02}00.csv").write_text(text)
    with pytest.raises(InvalidInputError, match="several files"):
        run_feed()
    with pytest.raises(InvalidInputError, match="makes a series of each dated file"):
        run_feed(id_columns=FILE_IDS)
    assert run_feed(id_columns=("interface",), merge_files=True)[0] == 3 * 288 // 27
