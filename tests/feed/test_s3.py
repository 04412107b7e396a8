"""The feed's source in a real S3 server."""

import gzip

import pandas as pd
import pytest

from livestage.feed.files import bucket_source
from livestage.feed.files.access import FileChangedError, Signature, open_file
from livestage.feed.files.opening import open_source
from livestage.feed.locations import parse_location
from livestage.feed.notices import Notices
from livestage.feed.schema import Schema
from livestage.feed.source import SourceChangedError
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import HEADER, CrashError, FakeCluster, format_rows
from tests.feed.s3_server import requires_s3, run_s3_server
from tests.feed.servers import (
    CallbackNotices,
    crash_after_batch,
    feed_through_crashes,
    feed_url,
)

pytestmark = requires_s3


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def url(server, tmp_path):
    return f"s3://data/{tmp_path.name}"


def put_rows(url, start, stop):
    frame = pd.DataFrame({"time": range(start, stop), "value": range(1000 + start, 1000 + stop)})
    if url.endswith(".parquet"):
        data = frame.to_parquet()
    elif url.endswith(".jsonl.gz"):
        data = gzip.compress(frame.to_json(orient="records", lines=True).encode())
    else:
        data = (HEADER + format_rows(start, stop)).rstrip().encode()
    with bucket_source.create_file_system().open_output_stream(url.removeprefix("s3://"), None) as stream:
        stream.write(data)


@pytest.mark.parametrize("suffix", [".csv", ".parquet", ".jsonl.gz"])
def test_objects_are_fed_once_through_crashes(url, tmp_path, suffix):
    cluster = FakeCluster(0.3)
    put_rows(f"{url}/b{suffix}", 0, 10)
    put_rows(f"{url}/c/d{suffix}", 10, 21)
    assert feed_through_crashes(url, cluster, tmp_path)
    put_rows(f"{url}/c/d{suffix}", 10, 30)
    put_rows(f"{url}/a{suffix}", 30, 40)
    feed_through_crashes(url, cluster, None)
    assert sorted(cluster.list_values()) == list(range(1000, 1040))


def test_prefix_whose_objects_were_deleted_is_an_empty_directory(url, tmp_path):
    put_rows(f"{url}/a.csv", 0, 8)
    feed_url(url, cluster := FakeCluster(), tmp_path)
    bucket_source.create_file_system().delete_dir(url.removeprefix("s3://"))
    feed_url(url, cluster, tmp_path)
    put_rows(f"{url}/a.csv", 8, 12)
    feed_url(url, cluster, tmp_path)
    assert cluster.list_values() == list(range(1000, 1012))
    with pytest.raises(InvalidInputError, match="does not exist"):
        feed_url("s3://absent/prefix", cluster, tmp_path)


def test_overwritten_object_is_refused(url, tmp_path):
    put_rows(url := f"{url}/a.csv", 0, 8)
    feed_url(url, cluster := FakeCluster(), tmp_path)
    put_rows(url, 1, 9)
    with pytest.raises(SourceChangedError, match=r"a\.csv"):
        feed_url(url, cluster, tmp_path)
    assert cluster.list_values() == list(range(1000, 1008))


def test_change_with_equal_size_and_time_is_found(url, tmp_path, monkeypatch):
    """The server's clock is behind, and both uploads are in one of its seconds."""
    monkeypatch.setattr(bucket_source, "_get_signature", lambda info: Signature(0, info.size, 10**9))
    monkeypatch.setattr(bucket_source, "TIME_RESOLUTION_NS", 10**12)
    put_rows(url := f"{url}/a.csv", 0, 8)
    feed_url(url, cluster := FakeCluster(), tmp_path)
    put_rows(url, 1, 9)
    with pytest.raises(SourceChangedError, match=r"a\.csv"):
        feed_url(url, cluster, tmp_path)
    files = open_source(parse_location(url), Schema(), Notices()).list_files()
    with open_file(files["a.csv"]) as opened, pytest.raises(FileChangedError):
        put_rows(url, 2, 10)
        opened.read_bytes(0, 100)


def test_object_that_is_replaced_during_a_read_gives_no_mixed_bytes(url):
    put_rows(f"{url}/a.csv", 0, 8)
    files = open_source(parse_location(url), Schema(), Notices()).list_files()
    with open_file(files["a.csv"]) as opened, pytest.raises(FileChangedError):
        put_rows(f"{url}/a.csv", 10, 20)
        opened.read_bytes(0, 100)


def test_errors_name_the_cause_and_show_no_credential(url, monkeypatch, capfd):
    with pytest.raises(InvalidInputError, match="does not exist"):
        feed_url(url, FakeCluster())
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "hunter2wrong")
    with pytest.raises(InvalidInputError, match="ACCESS_DENIED") as caught:
        feed_url(url, FakeCluster())
    assert "hunter2" not in str(caught.value) + capfd.readouterr().err
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    with pytest.raises(InvalidInputError, match="expected both"):
        feed_url(url, FakeCluster())


def test_follow_continues_after_a_crash_of_the_server(server, url, tmp_path):
    put_rows(f"{url}/a.csv", 0, 6)
    feed_url(url, cluster := FakeCluster(), tmp_path)
    put_rows(f"{url}/b.csv", 6, 12)
    server.kill_process()
    crash_after_batch(cluster, 3)
    notices = CallbackNotices("waiting for the source", server.start_process)
    with pytest.raises(CrashError):
        feed_url(url, cluster, tmp_path, should_follow=True, notices=notices, has_final_terminator=False)
    assert cluster.list_values() == list(range(1000, 1012))
