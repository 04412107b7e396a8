"""The broker is librdkafka's mock, which has Kafka's protocol on loopback. Debian has no real one."""

import json
import socket
import threading
from datetime import datetime, timedelta

import pytest

from livestage.feed.files.opening import open_source
from livestage.feed.locations import parse_location
from livestage.feed.notices import Notices
from livestage.feed.records import kafka
from livestage.feed.schema import Role, Schema
from livestage.feed.source import SourceChangedError, iterate_all_rows
from livestage.forecasting.dataset import load_series
from livestage.forecasting.proposal import propose_series
from livestage.protocol.errors import InvalidInputError
from livestage.testbed.ports import reserve_port
from tests.commands import read_json
from tests.feed.receivers import JOB, CrashError, FakeCluster, ValueModel, create_test_batcher, feed_source
from tests.feed.servers import (
    Broker,
    CallbackNotices,
    crash_after_batch,
    feed_through_crashes,
    feed_url,
)

FIND_RANGES = kafka.KafkaReader._find_ranges


@pytest.fixture
def broker():
    return Broker()


@pytest.mark.parametrize("has_state_file", [False, True])
def test_partitions_are_fed_once_through_crashes(broker, tmp_path, has_state_file):
    cluster, crash_count = FakeCluster(0.12), 0
    for start in range(0, 60, 30):
        for partition in range(3):
            broker.send_rows(start + 10 * partition, start + 10 * partition + 10, partition)
        crash_count += feed_through_crashes(broker.url, cluster, tmp_path if has_state_file else None)
    assert crash_count and sorted(cluster.list_values()) == list(range(1000, 1060))
    del cluster.batches[5:]  # The job is restored from a backup.
    feed_through_crashes(broker.url, cluster, tmp_path if has_state_file else None)
    assert sorted(cluster.list_values()) == list(range(1000, 1060))


def test_series_equal_those_of_a_file(broker, tmp_path):
    records = [
        {"time": 1_700_000_000 + 300 * (i // 2), "cell": "ab"[i % 2], "load": i % 7} for i in range(200)
    ]
    (path := tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, records)))
    feed_source(path, expected := FakeCluster(), job=JOB)
    broker.send_records(records)
    feed_through_crashes(broker.url, cluster := FakeCluster(0.02), tmp_path, job=JOB)
    assert cluster.list_tensors() == expected.list_tensors() != []


def test_command_reads_a_topic(broker, tmp_path):
    records = [{"time": 1_700_000_000 + 300 * i, "load": i % 7} for i in range(1000)]
    (path := tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, records)))
    broker.send_records(records)
    results = [
        read_json("feed", item, "--dry-run", "examples/forecaster.toml") for item in (broker.url, path)
    ]
    assert results[0] == results[1] and results[0]["batch_count"]


@pytest.mark.parametrize(
    ("record", "message"),
    [
        (b"{", ": expected a JSON object"),
        (b"\xff", ": expected a JSON"),
        ({"value": "1x"}, ", column 'value'"),
    ],
)
def test_malformed_record_is_named_and_loses_no_row(broker, tmp_path, record, message):
    broker.send_rows(0, 5)
    broker.send_records([None, record])
    broker.send_rows(5, 8)
    with pytest.raises(InvalidInputError, match=f"traffic, partition 0, offset 6{message}"):
        feed_url(broker.url, cluster := FakeCluster(), tmp_path)
    feed_url(broker.url, cluster, tmp_path, on_invalid="skip")
    assert cluster.list_values() == list(range(1000, 1008))
    assert 'partition 0",6,' in (tmp_path / "test.rejected.csv").read_text()


def test_new_field_is_not_dropped_silently(broker, tmp_path):
    broker.send_rows(0, 6)
    feed_url(broker.url, cluster := FakeCluster(), tmp_path)
    broker.send_records({"value": 1000 + i, "time": i, "load": 1} for i in range(6, 8))
    with pytest.raises(InvalidInputError, match="the columns are"):
        feed_url(broker.url, cluster, tmp_path)
    feed_url(broker.url, cluster, tmp_path, columns={"load": Role.IGNORE})
    assert cluster.list_values() == list(range(1000, 1008))


@pytest.mark.parametrize(("stop", "message"), [(104, "was read up to offset 7"), (120, "another record")])
def test_replaced_topic_is_refused(broker, tmp_path, stop, message):
    broker.send_rows(0, 8)
    feed_url(broker.url, cluster := FakeCluster(), tmp_path)
    (other := Broker()).send_rows(100, stop)
    with pytest.raises(SourceChangedError, match=message):
        feed_url(other.url, cluster, tmp_path)
    assert len(cluster.batches) == 2


def test_records_that_retention_has_deleted_stop_the_feed(broker, tmp_path):
    broker.send_rows(0, 4)
    feed_url(broker.url, cluster := FakeCluster(), tmp_path)
    for index in range(4, 16):  # The mock retains 5 MB of a partition.
        broker.send_records([b'{"time": %d, "value": %d}' % (index, 1000 + index) + b" " * 900_000])
    with pytest.raises(SourceChangedError, match=r"offsets 4 to \d+ were deleted unread.*--continue-file 0"):
        feed_url(broker.url, cluster, tmp_path)
    notices = feed_url(broker.url, cluster, tmp_path, continued_files=["0"], rows_per_batch=1)
    assert cluster.list_values()[-4:] == list(range(1012, 1016)) and "deleted unread" in notices[0]


def expire_offsets(monkeypatch, first_offsets):
    """The mock has only retention by size, so the reader is told the first offset of these partitions."""

    def find_ranges(*arguments):
        firsts, ends = FIND_RANGES(*arguments)
        return firsts | first_offsets, ends

    monkeypatch.setattr(kafka.KafkaReader, "_find_ranges", find_ranges)


def send_values(broker, start, stop, partition):
    records = ({"time": 1_700_000_000 + 300 * i, "value": i % 7} for i in range(start, stop))
    broker.send_records(records, partition)


STATES = pytest.mark.parametrize(("job", "has_state_file"), [(None, True), (None, False), (JOB, True)])


@STATES
@pytest.mark.parametrize("expired_count", [0, 3])
def test_partition_without_a_row_has_a_position(
    broker, tmp_path, monkeypatch, job, has_state_file, expired_count
):
    def run_feed(**options):
        feed_url(broker.url, cluster, tmp_path if has_state_file else None, job=job, **options)

    cluster = FakeCluster()
    send_values(broker, 0, expired_count, 1)
    expire_offsets(monkeypatch, {"1": expired_count})
    send_values(broker, 0, 40, 0)
    run_feed()
    run_feed()
    batch_count = len(cluster.batches)
    send_values(broker, 40, 50, 1)
    expire_offsets(monkeypatch, {"1": expired_count + 2})
    with pytest.raises(
        SourceChangedError, match=f"1: the offsets {expired_count} to {expired_count + 1} were"
    ):
        run_feed()
    run_feed(continued_files=["1"])
    run_feed()
    assert len(cluster.batches) == batch_count + 2


@STATES
@pytest.mark.parametrize("row_count", [40, 42])
@pytest.mark.parametrize("is_later", [False, True])
def test_expired_offsets_without_a_row_are_no_gap(
    broker, tmp_path, monkeypatch, job, has_state_file, row_count, is_later
):
    """A tombstone and a skipped record stand for a transaction's marker, which the mock writes corrupt."""

    def run_feed():
        feed_url(broker.url, cluster, tmp_path, job=job, on_invalid="skip")

    cluster, row_count = FakeCluster(), row_count if has_state_file else 40
    send_values(broker, 0, row_count, 0)
    if is_later:
        run_feed()
    broker.send_records([None, b"{"])
    run_feed()
    send_values(broker, 100, 104, 1)
    run_feed()
    if not has_state_file:
        (tmp_path / "test.sqlite").unlink()
    batch_count = len(cluster.batches)
    expire_offsets(monkeypatch, {"0": row_count + 2})
    send_values(broker, row_count, 48, 0)
    run_feed()
    assert len(cluster.batches) == batch_count + 2
    send_values(broker, 48, 52, 0)
    expire_offsets(monkeypatch, {"0": 51})
    with pytest.raises(SourceChangedError, match="the offsets 50 to 50 were deleted"):
        run_feed()


def test_restore_does_not_skip_the_rows_before_an_offset_without_one(broker, tmp_path, monkeypatch):
    broker.send_rows(0, 8)
    feed_url(broker.url, cluster := FakeCluster(), tmp_path)
    broker.send_records([None])
    feed_url(broker.url, cluster, tmp_path)
    del cluster.batches[1:]
    expire_offsets(monkeypatch, {"0": 9})
    with pytest.raises(SourceChangedError, match="the offsets 4 to 8 were deleted"):
        feed_url(broker.url, cluster, tmp_path)


def test_lag_counts_the_unread_records(broker, monkeypatch):
    monkeypatch.setattr(kafka, "BLOCK_RECORD_COUNT", 10)
    broker.send_rows(0, 30)
    source, row_count = open_source(parse_location(broker.url), Schema(), Notices()), 0
    for rows in iterate_all_rows(source):
        assert source.get_lag() == (30 - (row_count := row_count + len(rows)), "records")
    assert row_count == 30


def test_follow_waits_for_a_broker_and_reads_new_records(broker, tmp_path, monkeypatch):
    """The mock cannot be restarted, so its first address is a port that forwards only later."""
    monkeypatch.setattr(kafka, "REQUEST_TIMEOUT_S", 1.0)
    port = reserve_port()

    def copy_bytes(source, target):
        with source:
            while data := source.recv(1 << 16):
                target.sendall(data)

    def forward_connection():
        with socket.create_server(("127.0.0.1", port)) as listener:
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", broker.port))
        for ends in (pair, pair[::-1]):
            threading.Thread(target=copy_bytes, args=ends, daemon=True).start()

    def end_outage():
        threading.Thread(target=forward_connection, daemon=True).start()
        broker.send_rows(6, 12, partition=1)

    broker.send_rows(0, 6)
    feed_url(broker.url, cluster := FakeCluster(), tmp_path)
    crash_after_batch(cluster, 3)
    notices = CallbackNotices("waiting for the source", end_outage)
    with pytest.raises(CrashError):
        feed_url(f"kafka://127.0.0.1:{port}/traffic", cluster, tmp_path, should_follow=True, notices=notices)
    assert cluster.list_values() == list(range(1000, 1012))


@pytest.mark.parametrize(
    "text",
    [
        "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\nsasl.username=feed\nsasl.password=hunter2",
        "sasl.password hunter2",
        "sasl.password=hunter2\nsecurity.protocol=hunter2",
    ],
)
def test_errors_show_no_password(broker, tmp_path, monkeypatch, capfd, text):
    monkeypatch.setattr(kafka, "REQUEST_TIMEOUT_S", 0.5)
    (path := tmp_path / "kafka.properties").write_text(text)
    monkeypatch.setenv(kafka.CONFIG_VARIABLE, str(path))
    with pytest.raises(InvalidInputError) as caught:
        feed_url(broker.url, FakeCluster())
    assert "hunter2" not in str(caught.value) + capfd.readouterr().err


@pytest.mark.parametrize("record", [{"other": 1}, {"": 1}, {"time": 1_700_000_001, "load": 1, "Load": 1}])
def test_record_with_unusable_fields_is_named_and_can_be_skipped(broker, tmp_path, record):
    records = [{"time": 1_700_000_000 + 300 * index, "load": index % 7} for index in range(200)]
    broker.send_records(records[:100])
    feed_url(broker.url, cluster := FakeCluster(), tmp_path, job=JOB)
    batch_count = len(cluster.batches)
    broker.send_records([record, *records[100:]])
    with pytest.raises(InvalidInputError, match="partition 0, offset 100"):
        feed_url(broker.url, cluster, tmp_path, job=JOB)
    feed_url(broker.url, cluster, tmp_path, job=JOB, on_invalid="skip")
    assert len(cluster.batches) == batch_count + 25


@pytest.mark.parametrize("names", [("Time", "Load"), ("timestamp", "load"), ("time", "load_mbps")])
def test_records_with_renamed_fields_are_not_skipped(broker, tmp_path, names):
    records = [{"time": 1_700_000_000 + 300 * index, "load": index % 7} for index in range(200)]
    broker.send_records(records[:100])
    feed_url(broker.url, cluster := FakeCluster(), tmp_path, job=JOB, on_invalid="skip")
    batch_count = len(cluster.batches)
    broker.send_records([{"other": 1}, *(dict(zip(names, r.values(), strict=True)) for r in records[100:])])
    feed_url(broker.url, cluster, tmp_path, job=JOB)
    assert len(cluster.batches) == batch_count + 25
    assert (tmp_path / "test.rejected.csv").read_text().endswith('"{""other"":1}"\n')


def format_day_records(indices, **fields):
    times = (datetime(2024, 6, 25) + timedelta(hours=6 * index) for index in indices)
    return [{"start": f"{t:%d/%m/%Y %H:%M}", "load": t.day, **fields} for t in times]


@pytest.mark.parametrize("job", [None, JOB])
def test_record_with_a_further_field_has_the_earlier_date_order(broker, tmp_path, monkeypatch, job):
    monkeypatch.setattr(
        ValueModel, "build_batch", lambda _, frame: {"value": frame["start"].dt.month.to_numpy()}
    )
    broker.send_records(format_day_records(range(36)))
    feed_url(broker.url, cluster := FakeCluster(), tmp_path, job=job)
    batch_count = len(cluster.batches)
    broker.send_records(format_day_records([36], retries=None) + format_day_records(range(37, 40)))
    feed_url(broker.url, cluster, tmp_path, job=job)
    assert len(cluster.batches) == batch_count + 1
    assert job or cluster.list_values()[-4:] == [7] * 4


def test_question_about_renamed_times_stops_the_feed(broker, tmp_path):
    times = [str(datetime(2024, 6, 14) + timedelta(hours=index)) for index in range(81)]
    broker.send_records({"time": times[i], "load": i % 7} for i in range(40))
    feed_url(broker.url, FakeCluster(), tmp_path, job=JOB, on_invalid="skip")
    broker.send_records(
        {"period_start": times[i], "period_end": times[i + 1], "load": i % 7} for i in range(40, 80)
    )
    with pytest.raises(InvalidInputError, match=r"partition 0, offset 40.*time_column"):
        feed_url(broker.url, FakeCluster(), tmp_path, job=JOB)


def test_training_and_validation_divide_each_partition(broker):
    def list_values():
        batcher, location = create_test_batcher(), parse_location(broker.url)
        parts = batcher.load_rows(open_source(location, Schema(), Notices()), 0.8)
        return [
            [v - 1000 for r in p.select_rows(0, p.row_count) for v in r.table["value"].to_pylist()]
            for p in parts
        ]

    for partition in (2, 0, 1):
        broker.send_rows(100 * partition, 100 * partition + 5, partition)
    assert list_values() == [[0, 1, 2, 3, 100, 101, 102, 103, 200, 201, 202, 203], [4, 104, 204]]
    broker.send_rows(205, 210, 2)
    assert list_values()[1] == [4, 104, 208, 209]


def test_fixed_windows_do_not_depend_on_the_order_of_partitions():
    batches = []
    for partitions in ((0, 1), (1, 0)):
        broker = Broker()
        for cell, partition in enumerate(partitions):
            records = [
                {"time": 1_700_000_000 + 300 * i, "cell": f"c{cell}", "load": i % (5 + cell)}
                for i in range(50)
            ]
            broker.send_records(records, partition)
        source = open_source(parse_location(broker.url), Schema(), Notices(), propose_series)
        batches.append(create_test_batcher(JOB).load_fixed_batches(source, 1.0)(1))
    assert batches[0] == batches[1]


def test_series_may_span_partitions(broker):
    for partition in range(2):
        indices = range(partition, 100, 2)
        broker.send_records([{"time": 1_700_000_000 + 300 * i, "load": i % 7} for i in indices], partition)
    (series,) = load_series(parse_location(broker.url))
    assert (series.name, series.values.tolist()) == ("traffic/load", [index % 7 for index in range(100)])


def test_partition_without_a_leader_withholds_no_other(broker, tmp_path, monkeypatch):
    class Consumer(kafka.kafka.Consumer):
        def list_topics(self, *arguments, **options):
            metadata = super().list_topics(*arguments, **options)
            metadata.topics["traffic"].partitions[0].leader = -1
            return metadata

    broker.send_rows(0, 4)
    feed_url(broker.url, cluster := FakeCluster(), tmp_path)
    broker.send_rows(8, 12)
    broker.send_rows(4, 8, partition=1)
    with monkeypatch.context() as patch, pytest.raises(InvalidInputError, match="partition 0 has no leader"):
        patch.setattr(kafka.kafka, "Consumer", Consumer)
        feed_url(broker.url, cluster, tmp_path)
    assert cluster.list_values() == list(range(1000, 1008))
    feed_url(broker.url, cluster, tmp_path)
    assert cluster.list_values() == list(range(1000, 1012))
