"""Starts the servers of the network sources, on loopback."""

import contextlib
import json
import subprocess
import time

import confluent_kafka
import urllib3

from livestage.feed.locations import parse_location
from livestage.testbed.ports import reserve_port
from tests.feed.receivers import CrashError, feed_source

START_TIMEOUT_S = 120


class Server:
    """`kill_process` is a crash. The next `start_process` has the same ports and data."""

    def __init__(self, command, ready_url, directory):
        self._command, self._ready_url, self._directory = list(map(str, command)), ready_url, directory
        self._process = None

    def start_process(self):
        with (log_path := self._directory / "server.log").open("ab") as log:
            self._process = subprocess.Popen(self._command, stdout=log, stderr=log, cwd=self._directory)
        deadline = time.monotonic() + START_TIMEOUT_S
        while True:
            assert self._process.poll() is None and time.monotonic() < deadline, log_path.read_text()
            with contextlib.suppress(urllib3.exceptions.HTTPError):
                if urllib3.request("GET", self._ready_url, retries=False, timeout=5).status == 200:
                    return
            time.sleep(0.05)

    def kill_process(self):
        self._process.kill()
        self._process.wait()


def import_samples(directory, text):
    """A running server reads them after its next start."""
    (directory / "samples.txt").write_text(text)
    command = ["promtool", "tsdb", "create-blocks-from", "openmetrics", "samples.txt", "data"]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)


@contextlib.contextmanager
def run_prometheus(directory, samples):
    port = reserve_port()
    import_samples(directory, samples)
    (directory / "prometheus.yml").touch()
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    command = ["prometheus", *options, f"--web.listen-address=127.0.0.1:{port}"]
    server = Server(command, f"http://127.0.0.1:{port}/-/ready", directory)
    server.url, server.directory = f"prometheus+http://127.0.0.1:{port}", directory
    try:
        server.start_process()
        yield server
    finally:
        server.kill_process()


class Broker:
    """librdkafka's mock."""

    def __init__(self):
        self._producer = confluent_kafka.Producer({"test.mock.num.brokers": 1, "log_level": 0})
        (broker,) = self._producer.list_topics("traffic", timeout=30).brokers.values()
        self.port = broker.port
        self.url = f"kafka://127.0.0.1:{broker.port}/traffic"

    def send_records(self, records, partition=0):
        for record in records:
            value = json.dumps(record).encode() if isinstance(record, dict) else record
            self._producer.produce("traffic", value, partition=partition)
        assert not self._producer.flush(30)

    def send_rows(self, start, stop, partition=0):
        self.send_records(({"time": i, "value": 1000 + i} for i in range(start, stop)), partition)


class CallbackNotices(list):
    """Calls `action` when a notice contains `text`."""

    def __init__(self, text, action):
        self._text, self._action = text, action

    def append(self, notice):
        super().append(notice)
        if self._text in notice:
            self._action()


def feed_url(url, cluster, state_directory=None, **options):
    """Return the notices."""
    return feed_source(parse_location(url), cluster, state_directory, **options)[1]


def feed_through_crashes(url, cluster, state_directory, **options):
    """Return the number of crashes."""
    for crash_count in range(1000):
        with contextlib.suppress(CrashError):
            feed_url(url, cluster, state_directory, **options)
            return crash_count
    raise AssertionError("the feed makes no progress")


def crash_after_batch(cluster, batch_count):
    """End a feed with `--follow`."""
    submit_batch = cluster.submit_batch

    def submit_and_crash(*arguments):
        if (step := submit_batch(*arguments)) == batch_count:
            raise CrashError
        return step

    cluster.submit_batch = submit_and_crash
