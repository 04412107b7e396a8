"""Every kind of source behind one interface: it gets records, and a feed reads them."""

import bz2
import contextlib
import csv
import gzip
import io
import json
import lzma
import os
import sys
import time
import zipfile
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace
from typing import ClassVar
from unittest import mock

import pyarrow as pa
import pyarrow.parquet
import pytest

from livestage.feed.files import access, bucket_source, file_source
from livestage.feed.locations import parse_location
from livestage.feed.records import kafka, prometheus, record_source
from livestage.feed.records.encoding import list_field_names
from livestage.feed.source import Position
from tests.feed.receivers import CrashError, FakeCluster, feed_source
from tests.feed.servers import Broker, import_samples
from tests.feed.trials import run_between_scans

START_TIME = (int(time.time()) // 3600 - 4) * 3600


def create_records(start, stop, **fields):
    return [{"time": START_TIME + 60 * i, **fields, "value": 1000 + i} for i in range(start, stop)]


def compress_zip(data):
    with zipfile.ZipFile(file := io.BytesIO(), "w") as archive:
        archive.writestr("rows.csv", data)
    return file.getvalue()


COMPRESSORS = {".gz": gzip.compress, ".bz2": bz2.compress, ".xz": lzma.compress, ".zip": compress_zip}


def encode_file(records, suffix):
    """A record that is `bytes` is a line of its own."""
    header = list_field_names(record for record in records if isinstance(record, dict))
    if suffix == ".parquet":
        columns = {name: [str(record.get(name, "")) for record in records] for name in header}
        options = {"write_page_checksum": True, "compression": "none", "use_dictionary": False}
        pyarrow.parquet.write_table(pa.table(columns), file := io.BytesIO(), **options)
        return file.getvalue()

    def encode_line(record):
        if "jsonl" in suffix:
            return json.dumps(record).encode()
        csv.writer(text := io.StringIO(), lineterminator="").writerow(map(record.get, header))
        return text.getvalue().encode()

    lines = [record if isinstance(record, bytes) else encode_line(record) for record in records]
    data = b"\n".join([*[",".join(header).encode()] * ("csv" in suffix), *lines, b""])
    return COMPRESSORS.get(Path(f"a{suffix}").suffix, bytes)(data)


class Driver:
    read_method = None
    """The class and the name of the method through which the source's data arrives."""

    def __init__(self, request, suffix):
        self.directory, self.suffix = request.getfixturevalue("tmp_path"), suffix
        self.cluster, self.records = FakeCluster(), []

    def append_records(self, records):
        self.records += records
        self.store_records(records)

    def run_feed(self, **options):
        """Return the notices."""
        options = {"rows_per_batch": 1} | options
        return feed_source(parse_location(self.url), self.cluster, self.directory / "state", **options)[1]

    def follow_source(self, *actions, **options):
        """Run one of `actions` in each pause of the feed. Return the notices."""
        with run_between_scans(list(actions)), pytest.raises(CrashError):
            clock = SimpleNamespace(sleep=file_source.time.sleep)
            with mock.patch.object(record_source, "time", clock):
                self.run_feed(should_follow=True, notices=(notices := []), **options)
        return notices

    def list_indices(self):
        return [value - 1000 for value in self.cluster.list_values()]


class FileDriver(Driver):
    read_method = access.OpenFile, "read_bytes"

    def __init__(self, request, suffix):
        super().__init__(request, suffix)
        (self.directory / "spool").mkdir()
        self.url = str(self.directory / "spool")

    def store_records(self, _):
        self.store_bytes(encode_file(self.records, self.suffix))

    def store_bytes(self, data):
        Path(self.url, f"a{self.suffix}").write_bytes(data)


class BucketDriver(FileDriver):
    def __init__(self, request, suffix):
        super().__init__(request, suffix)
        request.getfixturevalue("s3_server")
        self.url = f"s3://data/{self.directory.name}"

    def store_bytes(self, data):
        key = f"{self.url.removeprefix('s3://')}/a{self.suffix}"
        with bucket_source.create_file_system().open_output_stream(key, None) as stream:
            stream.write(data)


class PipeDriver(FileDriver):
    """Each run gets the whole input again."""

    def run_feed(self, **options):
        read_end, write_end = os.pipe()
        with open(write_end, "wb") as writer:
            writer.write((self.directory / "spool" / "a.csv").read_bytes())
        with (
            open(read_end) as reader,
            mock.patch.object(sys, "stdin", reader),
            mock.patch.object(self, "url", "-"),
        ):
            return super().run_feed(**options)

    def follow_source(self, *actions, **options):
        for action in (lambda: None, *actions):
            action()
            self.run_feed(should_follow=True, notices=(notices := []), **options)
        return notices


class KafkaDriver(Driver):
    read_method = kafka.KafkaReader, "_find_ranges"

    def __init__(self, request, suffix):
        super().__init__(request, suffix)
        self._broker = Broker()
        self.url, self.store_records = self._broker.url, self._broker.send_records


class PrometheusDriver(Driver):
    read_method = prometheus.PrometheusReader, "_run_query"

    def __init__(self, request, suffix):
        super().__init__(request, suffix)
        self._server, self._name = request.getfixturevalue("prometheus_server"), self.directory.name
        start = datetime.fromtimestamp(START_TIME, UTC).isoformat()
        self.url = f"{self._server.url}?query={self._name}&start={start}"

    def store_records(self, records):
        lines = []
        for record in records:
            labels = ",".join(f'{name}="{record[name]}"' for name in record.keys() - {"time", "value"})
            lines.append(f"{self._name}{{{labels}}} {record['value']} {record['time']}\n")
        self._server.kill_process()
        import_samples(self._server.directory, "".join(lines) + "# EOF\n")
        self._server.start_process()


class ListReader:
    """A user's own source."""

    name = "list"
    records: ClassVar[list] = []

    def read_blocks(self, positions):
        start = positions.get("all", Position()).offset
        entries = enumerate(self.fetch_records()[start:], start + 1)
        yield record_source.RecordBlock("all", [record_source.Entry(*entry) for entry in entries])

    def fetch_records(self):
        return self.records

    def get_lag(self):
        return None


class OwnDriver(Driver):
    url, read_method = f"python://{__name__}/ListReader", (ListReader, "fetch_records")

    def store_records(self, _):
        error = record_source.RecordError("expected a record")
        ListReader.records = [item if isinstance(item, dict) else error for item in self.records]


@contextlib.contextmanager
def fail_read(driver, call_index):
    """Make one call of `driver.read_method` fail as its transport does. Yield the list of calls."""
    (owner, name), calls = driver.read_method, []
    method = getattr(owner, name)
    error = access.ReadError if owner is access.OpenFile else ConnectionResetError

    def read_or_fail(*arguments):
        calls.append(arguments)
        if len(calls) == call_index + 1:
            raise error("the connection was reset")
        return method(*arguments)

    with mock.patch.object(owner, name, read_or_fail):
        yield calls
