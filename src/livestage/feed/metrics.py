"""Serves a feed's lag and progress to Prometheus."""

import contextlib
from collections.abc import Iterator

from prometheus_client import CollectorRegistry, start_http_server
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from livestage.feed.submission import Submitter
from livestage.protocol.errors import InvalidInputError


class FeedCollector(Collector):
    def __init__(self, submitter: Submitter) -> None:
        self._submitter = submitter

    def collect(self) -> Iterator[Metric]:
        submitter, progress = self._submitter, self._submitter.progress
        items = [
            ("sequence", "The producer's last batch.", float(progress.last_sequence)),
            ("last_batch_timestamp_seconds", "When this run's last was accepted.", submitter.last_batch_time),
        ]
        if (lag := submitter.get_lag()) is not None:
            items.append((f"lag_{lag.unit}", "What the source has after the rows that were read.", lag.value))
        for name, description, value in items:
            family = GaugeMetricFamily(f"livestage_feed_{name}", description, labels=["producer"])
            family.add_metric([progress.producer], value)
            yield family


@contextlib.contextmanager
def serve_metrics(submitter: Submitter, port: int) -> Iterator[None]:
    (registry := CollectorRegistry()).register(FeedCollector(submitter))
    try:
        server, _ = start_http_server(port, "127.0.0.1", registry)
    except OSError as error:
        raise InvalidInputError(f"--metrics-port {port}: {error.strerror}") from None
    with server:
        try:
            yield
        finally:
            server.shutdown()
