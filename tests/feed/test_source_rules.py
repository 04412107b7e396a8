"""The rules that every source obeys. A source is left out of a case only if that cannot occur in it."""

import itertools
import math
import shutil

import pytest

from livestage.feed.schema import Role
from livestage.protocol.errors import InvalidInputError
from tests.feed import source_drivers as drivers
from tests.feed.receivers import JOB, FakeCluster
from tests.feed.s3_server import requires_s3, run_s3_server
from tests.feed.servers import run_prometheus
from tests.feed.source_drivers import START_TIME, create_records, encode_file, fail_read

COMPRESSED = [".csv.gz", ".csv.bz2", ".csv.xz", ".csv.zip", ".jsonl.gz"]
OBJECTS = ["s3.csv", "s3.csv.gz", "s3.jsonl", "s3.parquet"]
FILES = [".csv", ".jsonl", ".parquet", *COMPRESSED, *OBJECTS]
ALL = [*FILES, "pipe.csv", "kafka", "prometheus", "own"]
DRIVERS = {
    "": drivers.FileDriver,
    "s3": drivers.BucketDriver,
    "pipe": drivers.PipeDriver,
    "kafka": drivers.KafkaDriver,
    "prometheus": drivers.PrometheusDriver,
    "own": drivers.OwnDriver,
}


def for_sources(names, *omitted):
    """Omit the sources whose name contains one of `omitted`."""
    names = [name for name in names if not any(text in name for text in omitted)]
    parameters = [pytest.param(name, marks=[requires_s3] * name.startswith("s3")) for name in names]
    return pytest.mark.parametrize("driver", parameters, indirect=True)


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture(scope="module")
def prometheus_server(tmp_path_factory):
    with run_prometheus(tmp_path_factory.mktemp("prometheus"), f"other 1 {START_TIME}\n# EOF\n") as server:
        yield server


@pytest.fixture
def driver(request):
    kind, dot, suffix = request.param.partition(".")
    return DRIVERS[kind](request, dot + suffix)


def skip_pause():
    pass


@for_sources([*FILES, "pipe.csv"])
def test_incomplete_record_waits(driver):
    """Kafka, Prometheus and a user's reader deliver whole records."""
    data = encode_file(create_records(0, 9), driver.suffix)
    driver.store_bytes(data[:-3])
    driver.follow_source(skip_pause, on_invalid="skip")
    assert driver.list_indices() in ([], list(range(8)))
    driver.follow_source(lambda: driver.append_records(create_records(0, 12)), skip_pause, on_invalid="skip")
    assert driver.list_indices() == list(range(12))
    assert not (driver.directory / "state" / "test.rejected.csv").exists()


@for_sources([".csv", *COMPRESSED[:4], "s3.csv", "s3.csv.gz", "pipe.csv"])
@pytest.mark.parametrize("has_terminator", [True, False, None])
def test_key_decides_whether_an_unterminated_line_is_complete(driver, has_terminator):
    """With either value, `--follow` is set as it gives the other reading by default."""
    compress = drivers.COMPRESSORS.get(driver.suffix.removeprefix(".csv"), bytes)
    driver.store_bytes(compress(encode_file(create_records(0, 9), ".csv")[:-1]))
    run_feed = driver.follow_source if has_terminator is False else driver.run_feed
    run_feed(has_final_terminator=has_terminator)
    assert driver.list_indices() == list(range(8 if has_terminator else 9))


def check_one_invalid_row(driver, record, location):
    driver.append_records(create_records(0, 5))
    driver.run_feed()
    driver.append_records([record, *create_records(6, 9)])
    for run_feed in (driver.run_feed, driver.follow_source):
        with pytest.raises(InvalidInputError, match=rf'{location}.*on_invalid = "skip"'):
            run_feed()
    driver.follow_source(lambda: driver.append_records(create_records(9, 12)), skip_pause, on_invalid="skip")
    assert driver.list_indices() == [*range(5), *range(6, 12)]
    assert len((driver.directory / "state" / "test.rejected.csv").read_text().splitlines()) == 2


@for_sources(ALL)
def test_invalid_value_is_one_invalid_row(driver):
    check_one_invalid_row(driver, {"time": START_TIME + 300, "value": math.inf}, "column 'value'")


@for_sources(ALL)
def test_gap_that_the_model_refuses_is_one_invalid_row(driver):
    check_one_invalid_row(driver, {"time": START_TIME + 300, "value": math.nan}, r"It refuses .*, line \d+")


@for_sources(ALL, "parquet", "prometheus")
def test_malformed_record_is_one_invalid_row(driver):
    """A writer was killed within a line. Parquet and Prometheus have no lines."""
    check_one_invalid_row(driver, b"{time: 5{time: 6", "(line [67]|offset 5)")


@for_sources(ALL, "parquet", "prometheus", "csv")
def test_malformed_first_record_is_one_invalid_row(driver):
    """In CSV, it cannot be told from a title."""
    driver.append_records([b"{time: 5"])
    with pytest.raises(InvalidInputError, match=r'(line 1|offset 0).*on_invalid = "skip"'):
        driver.run_feed()
    driver.follow_source(lambda: driver.append_records(create_records(0, 5)), skip_pause, on_invalid="skip")
    assert driver.list_indices() == list(range(5))


@for_sources([".csv", ".csv.gz", "s3.csv", "pipe.csv"])
def test_open_quote_before_valid_rows_stops_the_feed(driver):
    """Skipping it would need a guess, since a cell can have several lines."""
    driver.append_records(create_records(0, 5))
    driver.run_feed(on_invalid="skip")
    driver.append_records([b'5,"10', *create_records(6, 20)])
    for run_feed in (driver.follow_source, driver.run_feed):
        with pytest.raises(InvalidInputError, match="line 7: a quoted cell has no closing quote"):
            run_feed()
    driver.records[5:6] = create_records(5, 6)
    driver.append_records([])
    driver.run_feed()
    assert driver.list_indices() == list(range(20))


@for_sources([".csv", ".csv.gz", "pipe.csv"])
@pytest.mark.parametrize(
    "lines",
    [[*create_records(6, 20), b'20,"1020"'], [*create_records(6, 8), b"", b"x", *create_records(8, 20)]],
    ids=["closed by a later row", "other lines among the rows"],
)
def test_stray_quote_never_skips_the_rows_that_it_encloses(driver, lines):
    driver.append_records(create_records(0, 5))
    driver.run_feed(on_invalid="skip")
    driver.append_records([b'5,"10', *lines])
    with pytest.raises(InvalidInputError, match="line 7: a quoted cell has no closing quote"):
        driver.run_feed(on_invalid="skip")


@for_sources([".csv", "s3.csv"])
def test_only_row_of_a_file_needs_no_terminator_with_the_key(driver):
    driver.store_bytes(encode_file(create_records(0, 1), ".csv")[:-1])
    driver.follow_source(skip_pause, has_final_terminator=False)
    assert driver.list_indices() == [0]


@for_sources(ALL)
def test_nan_is_a_gap(driver):
    records = [record | {"value": record["value"] % 7} for record in create_records(0, 60)]
    records[40]["value"] = math.nan
    driver.append_records(records)
    driver.run_feed(job=JOB)
    driver.cluster, batch_count = FakeCluster(), len(driver.cluster.batches)
    driver.run_feed(job=JOB, on_invalid="skip")
    assert batch_count == len(driver.cluster.batches) > 30
    assert not (driver.directory / "state" / "test.rejected.csv").exists()


@for_sources(ALL)
def test_value_above_the_limit_of_a_series_is_one_invalid_row(driver):
    records = [record | {"value": record["value"] % 7 + 0.5} for record in create_records(0, 60)]
    records[40]["value"] = 1e200
    driver.append_records(records)
    driver.run_feed(job=JOB, on_invalid="skip")
    assert len(driver.cluster.batches) > 30
    _, line = (driver.directory / "state" / "test.rejected.csv").read_text().splitlines()
    assert "exceeds the limit of 1e+100" in line


@for_sources(ALL, "pipe")
def test_question_about_a_new_column_stops_the_feed(driver):
    """A pipe keeps its header."""
    driver.append_records(create_records(0, 5))
    driver.run_feed(on_invalid="skip")
    driver.append_records(create_records(5, 9, load=1))
    for run_feed in (driver.run_feed, driver.follow_source):
        with pytest.raises(InvalidInputError, match=r'columns\.NAME = "ignore"'):
            run_feed()
    driver.run_feed(columns={"load": Role.IGNORE})
    assert driver.list_indices() == list(range(9))


@for_sources(ALL, "pipe", "prometheus")
def test_second_time_column_skips_no_row(driver):
    """A sample of Prometheus has one time."""

    def create_periods(indices, *names):
        times = {i: [f"2024-06-14 {(i + j) // 60:02}:{(i + j) % 60:02}:00" for j in (0, 1)] for i in indices}
        return [dict(zip(names, times[i], strict=False)) | {"load": i % 7} for i in indices]

    driver.append_records(create_periods(range(40), "period_start"))
    driver.run_feed(job=JOB, on_invalid="skip")
    batch_count = len(driver.cluster.batches)
    driver.append_records(create_periods(range(40, 100), "period_start", "period_end"))
    if isinstance(driver, drivers.FileDriver):
        with pytest.raises(InvalidInputError, match="time_column"):
            driver.run_feed(job=JOB)
        driver.run_feed(job=JOB, time_column="period_start")
    else:  # A record has the time column of the layout that it extends.
        driver.run_feed(job=JOB)
    assert len(driver.cluster.batches) == batch_count + 60


@for_sources(ALL, "pipe", "s3.csv.gz", "s3.jsonl", "bz2", "xz")
def test_each_read_error_is_retried_or_named(driver):
    """A pipe cannot be read again. The other omitted sources repeat the calls of those that are tested."""
    driver.append_records(create_records(0, 9))
    for call_index, should_follow in itertools.product(range(16), (True, False)):
        driver.cluster = FakeCluster()
        shutil.rmtree(driver.directory / "state", ignore_errors=True)
        with fail_read(driver, call_index) as calls:
            try:
                driver.follow_source(skip_pause, skip_pause) if should_follow else driver.run_feed()
            except InvalidInputError as error:
                assert not should_follow and "the connection was reset" in str(error)
                driver.run_feed()
        assert driver.list_indices() == list(range(9)) and calls
        if len(calls) <= call_index and should_follow:
            break


@for_sources([*COMPRESSED, ".parquet", "s3.csv.gz", "s3.parquet"])
def test_nothing_is_submitted_before_its_checksum(driver):
    """The other sources have no checksum, or one that their client verifies."""
    data = encode_file(records := create_records(0, 30), driver.suffix)
    # A bit of a value, or else of the checksum, which is the same to the reader.
    index = (
        data.index(b"1015") + 2
        if b"1015" in data
        else len(data) - {"gz": 6, "z2": 3, "xz": 11}[driver.suffix[-2:]]
    )
    corrupt = data[:index] + bytes([data[index] ^ 4]) + data[index + 1 :]
    for stored in (corrupt[:-4], corrupt):
        driver.store_bytes(stored)
        with pytest.raises(InvalidInputError, match=r"cannot be decompressed|Parquet rows"):
            driver.run_feed()
        assert (
            any("waiting for a." in notice for notice in driver.follow_source())
            and not driver.cluster.batches
        )
    driver.append_records(records)
    driver.run_feed()
    assert driver.list_indices() == list(range(30))
