"""The feed continues on ordinary input, and with the option that its error names."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

from livestage.cli import feed as feed_command
from livestage.cli.options import create_client
from livestage.coordinator.log import access
from livestage.feed.files import pipe_source
from livestage.feed.schema import Schema
from livestage.forecasting.dataset import load_series
from livestage.forecasting.jobs import create_forecaster_job
from livestage.protocol.errors import InvalidInputError
from livestage.testbed.cluster import LocalCluster
from tests.coordinator.calls import call_method
from tests.feed import receivers
from tests.feed.csv_files import (
    WITH_AND_WITHOUT_TRIGGER,
    compute_totals,
    compute_traffic,
    format_rows,
    format_time,
    write_table,
)
from tests.feed.receivers import JOB, FakeCluster, append_text, feed_source
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def append_and_feed(directory, cluster, header, rows, **options):
    """Return the number of batches that one run of the forecaster's feed adds."""
    path, batch_count = directory / "polls.csv", len(cluster.batches)
    append_text(path, ("" if path.exists() else f"{header}\n") + format_rows(rows))
    feed_source(path, cluster, directory / "state", job=JOB, **options)
    return len(cluster.batches) - batch_count


@WITH_AND_WITHOUT_TRIGGER
def test_first_burst_of_an_idle_counter_is_fed(tmp_path, has_trigger):
    cluster, header = FakeCluster(), "time,interface,ifHCInOctets,ifInErrors"
    rows = [
        (format_time(index), "ge-0", total, (250 if has_trigger else 50) * (index >= 63))
        for index, total in enumerate(compute_totals(72, 1e9))
    ]
    append_and_feed(tmp_path, cluster, header, rows[:60], rows_per_batch=4)
    assert append_and_feed(tmp_path, cluster, header, rows[60:], rows_per_batch=4) == 3


@WITH_AND_WITHOUT_TRIGGER
def test_repeated_counter_reset_is_fed(tmp_path, has_trigger):
    resets = {320: 6_000_000, 321: 4_100_000, 322: 900_000} if has_trigger else {320: 6_000_000}
    cluster, header, rows, total = FakeCluster(), "time,host,ifHCInOctets", [], 0
    for index in range(640):
        total = resets.get(index, total + int(compute_traffic(index, 1e7)))
        rows.append((format_time(index), "cabinet", total))
    options = {"counter_columns": ("ifHCInOctets",)}
    append_and_feed(tmp_path, cluster, header, rows[:288], **options)
    assert append_and_feed(tmp_path, cluster, header, rows[288:], **options) == 88


@WITH_AND_WITHOUT_TRIGGER
def test_long_poll_outage_is_fed(tmp_path, has_trigger):
    cluster, header, failed_cell = FakeCluster(), "time,host,ifHCInOctets", -1 if has_trigger else 0
    rows = [
        (format_time(index), "cabinet", failed_cell if 264 <= index < 288 else total)
        for index, total in enumerate(compute_totals(320, 1e9))
    ]
    append_and_feed(tmp_path, cluster, header, rows[:256])
    for start in range(256, 320, 4):
        assert append_and_feed(tmp_path, cluster, header, rows[start : start + 4]) == 1


@WITH_AND_WITHOUT_TRIGGER
def test_file_with_a_latin_1_name_is_fed_or_named(tmp_path, has_trigger):
    (directory := tmp_path / "spool").mkdir()
    name, cluster = os.fsdecode("Köln.csv".encode("latin-1" if has_trigger else "utf-8")), FakeCluster()
    (directory / name).write_text(receivers.HEADER + receivers.format_rows(0, 8))
    try:
        _, notices = feed_source(directory, cluster, tmp_path / "state")
    except InvalidInputError as error:
        notices = [str(error)]
    assert cluster.list_values() == list(range(1000, 1008)) or (has_trigger and "ln.csv" in "".join(notices))


@WITH_AND_WITHOUT_TRIGGER
def test_ambiguous_dates_on_a_pipe_are_reported(monkeypatch, has_trigger):
    monkeypatch.setattr(pipe_source, "SAMPLE_TIME_S", 0.1)
    first_index, cluster = -11 * 288 if has_trigger else 0, FakeCluster()
    rows = [(format_time(first_index + i, 300, "%d/%m/%Y %H:%M"), compute_traffic(i)) for i in range(100)]
    read_end, write_end = os.pipe()
    os.write(write_end, f"time,traffic\n{format_rows(rows)}".encode())
    monkeypatch.setattr("sys.stdin", SimpleNamespace(fileno=lambda: read_end))
    with open(read_end, "rb"), ThreadPoolExecutor() as pool, open(write_end, "wb"):
        feed = pool.submit(feed_source, Path("-"), cluster, job=JOB, notices=(notices := []))

        def has_reported():
            return "--date-order" in f"{notices}{feed.exception() if feed.done() else ''}"

        deadline = time.monotonic() + 60
        while not (has_reported() or cluster.batches) and time.monotonic() < deadline:
            time.sleep(0.02)
        assert cluster.batches or (has_trigger and has_reported())


@pytest.mark.cluster
def test_feed_waits_for_a_leader_at_its_start(tmp_path, monkeypatch):
    """The client's default timeout is 1 s instead of 30 s, and the coordinator starts after 6 s."""

    def create_client_and_start_timer(config, timeout_s=1.0):
        timer.start()
        return create_client(config, timeout_s)

    monkeypatch.setattr(feed_command, "create_client", create_client_and_start_timer)
    path = write_table(
        tmp_path / "a.csv", "time,load", [(format_time(i), compute_traffic(i)) for i in range(64)]
    )
    job = create_forecaster_job(stage_count=1, holders_per_stage=2)
    with LocalCluster(tmp_path / "cluster", job, 2, stopped_nodes=["coordinator-0"]) as cluster:
        timer = threading.Timer(6, cluster.start_node, ["coordinator-0"])
        try:
            feed_command.app([str(path), "--config", str(cluster.client_config_path)], standalone_mode=False)
        finally:
            timer.cancel()
            timer.join()
        assert cluster.client.get_last_sequence("feed-a.csv") > 0


@WITH_AND_WITHOUT_TRIGGER
def test_old_batch_of_a_slow_producer_is_compared(monkeypatch, has_trigger):
    """A directory's feed from an earlier release that has lost its read log repeats all its batches."""
    if has_trigger:
        monkeypatch.setattr(access, "MAX_SEARCHED_RECORDS", 8)
    with create_simulation(settings=Settings(producer_count=2)) as simulation:
        history, producer = simulation.history, simulation.producers[0]

        def list_batches():
            batches = (record.batch for record in history.commits.values())
            return [batch for batch in batches if batch.producer == producer.name]

        simulation.warm_up()
        producer.is_stopped = True
        wait_for_setup(simulation, lambda: history.head > list_batches()[-1].step + 12, "other steps")
        batch_count, producer.is_stopped = len(list_batches()), False
        producer.submit_next_batch()
        wait_for_setup(simulation, lambda: len(list_batches()) > batch_count, "another batch")
        first = list_batches()[0]
        payload = simulation.batches.get_payload(first.step)
        assert (
            call_method(simulation, "submit_batch", producer.name, 1, payload, first.row_count) == first.step
        )


LAYOUTS = {
    "sql_date_with_hour_id": ("DATE_ID,HOUR_ID", 3600, "%Y-%m-%d 00:00:00,%H", "%Y-%m-%d,%H"),
    "compact_clock_column": ("date,time", 900, "%Y-%m-%d,%H%M%S", "%Y-%m-%d,%H:%M:%S"),
}


@WITH_AND_WITHOUT_TRIGGER
@pytest.mark.parametrize("layout", LAYOUTS)
def test_time_notation_is_read(tmp_path, layout, has_trigger):
    title, interval_s, pattern, control_pattern = LAYOUTS[layout]
    rows = [
        (format_time(index, interval_s, pattern if has_trigger else control_pattern), compute_traffic(index))
        for index in range(96)
    ]
    (series,) = load_series(write_table(tmp_path / "a.csv", f"{title},volume", rows))
    assert (series.interval_s, series.values.tolist()) == (interval_s, [row[1] for row in rows])


@WITH_AND_WITHOUT_TRIGGER
def test_year_and_month_are_read(tmp_path, has_trigger):
    suffix = "" if has_trigger else "-01"
    rows = [
        (f"{2011 + index // 12}-{index % 12 + 1:02}{suffix}", compute_traffic(index)) for index in range(96)
    ]
    path = write_table(tmp_path / "a.csv", "Month,Mbps", rows)
    (series,) = load_series(path, Schema(time_column="month"))
    assert series.values.tolist() == [row[1] for row in rows]


@WITH_AND_WITHOUT_TRIGGER
def test_count_and_percentage_are_two_columns(tmp_path, has_trigger):
    header = f"time,Drops (#),{'Drops' if has_trigger else 'Drop rate'} (%)"
    rows = [
        (format_time(index), int(compute_traffic(index + 5)), compute_traffic(index)) for index in range(96)
    ]
    assert len(load_series(write_table(tmp_path / "a.csv", header, rows))) == 2


@WITH_AND_WITHOUT_TRIGGER
@pytest.mark.parametrize("footer", ["Total 96 Records", "(96 rows)"], ids=["records", "psql"])
def test_row_count_footer_is_skipped(tmp_path, footer, has_trigger):
    rows = [(format_time(index), compute_traffic(index)) for index in range(96)]
    path = write_table(tmp_path / "a.csv", "time,volume", rows, f"{footer if has_trigger else 'Total'}\n")
    (series,) = load_series(path)
    assert series.values.tolist() == [row[1] for row in rows]


@WITH_AND_WITHOUT_TRIGGER
def test_division_by_zero_cell_is_a_gap(tmp_path, has_trigger):
    rows = [(format_time(index), compute_traffic(index, 1)) for index in range(96)]
    rows[7] = (format_time(7), "/0" if has_trigger else "NIL")
    (series,) = load_series(write_table(tmp_path / "a.csv", "time,drop_rate", rows))
    assert series.slots.tolist() == [index for index in range(96) if index != 7]
