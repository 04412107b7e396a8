"""A real Prometheus, whose samples `promtool` has imported."""

import json
import shutil
import time
from datetime import UTC, datetime

import numpy as np
import pytest
import urllib3

from livestage.feed.locations import parse_location
from livestage.feed.records import prometheus, sample_counts
from livestage.feed.records.sample_counts import HOUR_MS, MAX_RANGE_COUNT, SampleCounts
from livestage.feed.source import SourceChangedError
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.commands import run_command
from tests.feed.receivers import JOB, CrashError, FakeCluster, feed_source
from tests.feed.servers import (
    CallbackNotices,
    crash_after_batch,
    feed_through_crashes,
    feed_url,
    import_samples,
    run_prometheus,
)

SCRAPE_COUNT, INTERVAL_S = 120, 60
START_TIME = (int(time.time()) // 3600 - 4) * 3600
VALUES = list(range(3 * SCRAPE_COUNT))


def format_samples():
    """Three series have each sample at the same time. A label of `load` appears in its second hour."""
    times = [(index, START_TIME + INTERVAL_S * index) for index in range(SCRAPE_COUNT)]
    lines = [f'row{{cell="{cell}"}} {3 * i + cell} {t}' for cell in range(3) for i, t in times]
    lines += [f'load{{cell="{cell}"}} {i % 7 + cell} {t}.{cell}25' for cell in range(2) for i, t in times]
    lines += [f'load{{cell="1",value="b"}} {i % 5} {t}' for i, t in times[60:]]
    totals = np.cumsum(600 * (1 + np.arange(SCRAPE_COUNT) % 3))
    lines += [f'sent_bytes_total{{cell="0"}} {totals[i]} {t}' for i, t in times]
    return "\n".join([*lines, "# EOF\n"])


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_prometheus(tmp_path_factory.mktemp("prometheus"), format_samples()) as server:
        yield server


def create_url(server, query, scrape_count=None):
    """`delay` hides the samples after the first `scrape_count`."""
    delay_s = 0 if scrape_count is None else time.time() - START_TIME - (scrape_count - 0.9) * INTERVAL_S
    start = datetime.fromtimestamp(START_TIME, UTC).isoformat()
    return f"{server.url}?query={query}&start={start}&delay={delay_s}"


@pytest.mark.parametrize("has_state_file", [False, True])
def test_samples_are_fed_once_through_crashes(server, tmp_path, has_state_file):
    cluster, state_directory = FakeCluster(0.05), tmp_path if has_state_file else None
    assert feed_through_crashes(create_url(server, "row", 50), cluster, state_directory)
    assert cluster.list_values() == VALUES[:148]
    assert feed_through_crashes(create_url(server, "row"), cluster, state_directory)
    assert cluster.list_values() == VALUES


def test_follow_continues_after_a_crash_of_the_server(server, tmp_path):
    cluster, notices = FakeCluster(), CallbackNotices("waiting for the source", server.start_process)
    submit_batch = cluster.submit_batch

    def submit_and_kill(*arguments):
        if len(cluster.batches) == 2:
            server.kill_process()
        return submit_batch(*arguments)

    cluster.submit_batch = submit_and_kill
    crash_after_batch(cluster, len(VALUES) // 4)
    with pytest.raises(CrashError):
        feed_url(create_url(server, "row"), cluster, tmp_path, should_follow=True, notices=notices)
    assert cluster.list_values() == VALUES and any("waiting for the source" in item for item in notices)


def test_labels_are_ids_and_counters_are_differenced(server):
    location = parse_location(f'{server.url}?query={{__name__=~"load|sent.+"}}')
    all_series = {series.name: series.values for series in load_series(location)}
    assert len(all_series) == 4
    expected = [np.arange(120) % 7, np.arange(120) % 7 + 1, np.arange(60, 120) % 5]
    assert all(any(np.array_equal(item, values) for values in all_series.values()) for item in expected)
    (rates,) = (values for name, values in all_series.items() if "sent" in name)
    assert len(np.unique(rates[np.isfinite(rates)])) == 3


def test_label_that_appears_later_makes_a_new_series(server, tmp_path):
    feed_url(create_url(server, "load", 50), cluster := FakeCluster(), tmp_path, job=JOB)
    earlier_count = len(cluster.batches)
    feed_url(create_url(server, "load"), cluster, tmp_path, job=JOB)
    assert len(cluster.batches) - earlier_count == (300 - 100) // 4


def test_lost_samples_stop_the_feed(server, tmp_path):
    feed_url(create_url(server, "row", 8), cluster := FakeCluster(), tmp_path)
    url = create_url(server, 'row{cell="0"}', 12)
    with pytest.raises(SourceChangedError, match=r"no longer has the samples.*--continue-file samples"):
        feed_url(url, cluster, tmp_path)
    feed_url(url, cluster, tmp_path, continued_files=["samples"])
    assert cluster.list_values() == [*range(24), 24, 27, 30, 33]


def store_samples(server, name, indices_by_cell):
    """A sample's value is its index, plus 100 times its cell."""
    lines = [
        f'{name}{{cell="{cell}"}} {100 * cell + index} {START_TIME + INTERVAL_S * index}\n'
        for cell, indices in indices_by_cell.items()
        for index in indices
    ]
    server.kill_process()
    import_samples(server.directory, "".join(lines) + "# EOF\n")
    server.start_process()


@pytest.mark.parametrize("late_index", [30, 61, 64])
def test_sample_that_is_stored_later_than_delay_is_fed_or_reported(server, tmp_path, late_index):
    """The last sample that was read has the index 64, in the second hour."""
    name, indices = f"late{late_index}", [index for index in range(80) if index != late_index]
    store_samples(server, name, {0: indices, 1: range(80)})
    feed_url(create_url(server, name, 65), cluster := FakeCluster(), rows_per_batch=1)
    feed_url(create_url(server, name, 65), series_cluster := FakeCluster(), tmp_path, job=JOB)
    store_samples(server, name, {0: [late_index]})
    with pytest.raises(SourceChangedError, match=r"1 more samples .*`delay`.*--continue-file samples"):
        feed_url(create_url(server, name), cluster, rows_per_batch=1)
    feed_url(create_url(server, name, 70), cluster, rows_per_batch=1, continued_files=["samples"])
    feed_url(create_url(server, name), cluster, rows_per_batch=1)
    assert sorted(cluster.list_values()) == [*indices, *range(100, 180)]
    batcher, _ = feed_source(parse_location(create_url(server, name)), series_cluster, tmp_path, job=JOB)
    values = [list(series.values) for series in batcher.dataset.iterate_series(name)]
    assert values == [list(range(80)), list(range(100, 180))] and batcher.get_cursor().row_count == 160


def test_sample_that_is_backfilled_hours_later_is_fed_or_reported(server, tmp_path):
    store_samples(server, "backfilled", {0: range(1, 130)})
    feed_url(url := create_url(server, "backfilled"), cluster := FakeCluster(), rows_per_batch=1)
    feed_url(url, series_cluster := FakeCluster(), tmp_path, job=JOB)
    store_samples(server, "backfilled", {0: [0]})
    with pytest.raises(SourceChangedError, match="1 more samples"):
        feed_url(url, cluster, rows_per_batch=1)
    batcher, _ = feed_source(parse_location(url), series_cluster, tmp_path, job=JOB)
    assert [list(series.values) for series in batcher.dataset.iterate_series("backfilled")] == [[*range(130)]]
    assert batcher.get_cursor().row_count == 130


@pytest.mark.parametrize("has_state_file", [False, True])
def test_retention_neither_hides_a_backfilled_sample_nor_is_taken_for_one(
    tmp_path, monkeypatch, has_state_file
):
    """Two metrics have equal labels, and samples on both sides of each full hour."""
    monkeypatch.setattr(sample_counts, "MAX_RANGE_COUNT", 7)
    monkeypatch.setattr(prometheus, "MAX_COUNTED_SAMPLES", 6)
    first_s, cluster = START_TIME - START_TIME % 7200 - 12 * 3600, FakeCluster(0.05)
    times = [first_s + 3600 * hour + offset_s for hour in range(12) for offset_s in (0, 3599.999)]
    lines = [f"{name} {2 * i + j} {t:.3f}\n" for j, name in enumerate("ab") for i, t in enumerate(times)]
    with run_prometheus(tmp_path, "".join(lines) + "# EOF\n") as server:

        def feed_hours(hour_count, **options):
            start = datetime.fromtimestamp(first_s - 0.5, UTC).isoformat()
            delay_s = time.time() - first_s - 3600 * hour_count + 1800
            url = f'{server.url}?query={{__name__=~"a|b"}}&start={start}&delay={delay_s}'
            feed_through_crashes(url, cluster, tmp_path if has_state_file else None, **options)

        def delete_oldest_block(added_lines):
            server.kill_process()
            paths = (tmp_path / "data").glob("*/meta.json")
            shutil.rmtree(min(paths, key=lambda path: json.loads(path.read_text())["minTime"]).parent)
            if added_lines:
                import_samples(tmp_path, added_lines + "# EOF\n")
            server.start_process()

        feed_hours(9, rows_per_batch=1)
        delete_oldest_block("")
        feed_hours(10, rows_per_batch=1)
        delete_oldest_block(f"b 100 {first_s + 6 * 3600 + 5}\n")
        with pytest.raises(SourceChangedError, match="has 1 more samples"):
            feed_hours(11)
        feed_hours(11, rows_per_batch=1, continued_files=["samples"])
        feed_hours(13, rows_per_batch=1)
    assert cluster.list_values() == list(range(48))


@pytest.mark.parametrize(
    ("job", "deleted_count"),
    [
        (None, 1),
        (JOB, 1),
        (JOB, 2),
        pytest.param(None, 2, marks=pytest.mark.xfail(strict=True, reason="retention also lowers a count")),
    ],
)
def test_late_sample_is_found_although_others_of_its_range_were_deleted(tmp_path, job, deleted_count):
    def format_indices(indices):
        return "".join(f"a {10 + i % 7} {START_TIME + INTERVAL_S * i}\n" for i in indices) + "# EOF\n"

    indices, cluster = [index for index in range(90) if index != 30], FakeCluster()
    with run_prometheus(tmp_path, format_indices(indices)) as server:
        feed_url(url := create_url(server, "a"), cluster, tmp_path, job=job)
        server.kill_process()
        shutil.rmtree(tmp_path / "data")
        import_samples(tmp_path, format_indices(range(deleted_count, 90)))
        server.start_process()
        if job is None:
            with pytest.raises(SourceChangedError, match=r"has other values.*--continue-file samples"):
                feed_url(url, cluster, tmp_path)
        else:
            assert (
                feed_source(parse_location(url), cluster, tmp_path, job=job)[0].get_cursor().row_count == 90
            )


def test_summary_without_sums_has_its_counts():
    counts = SampleCounts.decode("3600005 7 2", 3)
    assert counts.counts == {3600005: 7, 3 * HOUR_MS: 3} and not counts.has_other_sum(3600005, 1)


def test_counts_of_a_year_are_exact_and_have_a_bounded_size():
    counts = SampleCounts({(first_ms := 1000 * START_TIME + 5): 0})
    for hour in range(8760):
        counts.add_samples(first_ms + hour * HOUR_MS, 10**7, [1e15 / 3])
    hours = np.diff(np.array(list(counts.counts)) // HOUR_MS)
    assert list(counts.counts.values()) == [*(10**7 * hours), 10**7] and len(counts.encode()) < 2048
    assert hours.max() <= 2 * 8760 / MAX_RANGE_COUNT and list(hours[-2:]) == [1, 1]
    assert SampleCounts.decode(counts.encode(), 10**7).counts == counts.counts


def test_running_reader_finds_a_sample_that_is_stored_behind_it(server):
    store_samples(server, "running", {0: range(10, 130)})
    gaps, is_stored = [], False
    url = parse_location(create_url(server, "running"))
    for block in prometheus.PrometheusReader(url, lambda *gap: gaps.append(gap), False).read_blocks({}):
        if block.entries and not is_stored:
            is_stored = True
            store_samples(server, "running", {0: [5]})
    assert len(gaps) == 1 and "1 more samples" in gaps[0][1]


@pytest.mark.parametrize(
    ("suffix", "message"),
    [
        ("", "expected a selector"),
        ("?query=rate(row[5m])", "expected a selector"),
        ("?query=row{cell=}", "refuses.*parse error"),
        ("?query=row&start=yesterday", "an ISO time"),
        ("?query=absent&delay=1200000", "has no data rows"),
        ("/absent?query=row", "HTTP status 404"),
    ],
)
def test_invalid_url_is_explained(server, suffix, message):
    with pytest.raises(InvalidInputError, match=message):
        feed_url(server.url + suffix, FakeCluster())


def test_credentials_reach_no_cursor_state_or_message(server, tmp_path, monkeypatch):
    monkeypatch.setenv(prometheus.AUTHORIZATION_VARIABLE, "Bearer hunter2")
    notices = feed_url(create_url(server, "row"), cluster := FakeCluster(), tmp_path)
    monkeypatch.setenv(prometheus.AUTHORIZATION_VARIABLE, "Bearer\nhunter2")
    with pytest.raises(InvalidInputError, match="one line") as caught:
        feed_url(create_url(server, "row"), cluster, tmp_path)
    outputs = [cluster.batches, notices, caught.value, (tmp_path / "test.sqlite").read_bytes()]
    assert "hunter2" not in repr(outputs)


@pytest.mark.parametrize(("status", "field"), [(400, "error"), (200, "warnings")])
def test_credential_in_a_response_body_is_redacted(server, monkeypatch, status, field):
    monkeypatch.setenv(prometheus.AUTHORIZATION_VARIABLE, "Bearer hunter2")
    response = urllib3.HTTPResponse(json.dumps({field: "invalid token hunter2"}).encode(), status=status)
    monkeypatch.setattr(urllib3.PoolManager, "request", lambda *_, **__: response)
    with pytest.raises(InvalidInputError, match=r"invalid token \*\*\*$"):
        feed_url(create_url(server, "row"), FakeCluster())


def test_schema_command_reads_a_query(server):
    assert 'columns.cell = "id"' in run_command("schema", create_url(server, "load")).stdout
