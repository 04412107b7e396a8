"""Live data in, forecasts out: two network sources, the served forecasts and their accuracy."""

import contextlib
import subprocess
import time

import numpy as np
import pytest
import safetensors.numpy

from livestage.feed.locations import parse_location
from livestage.forecasting.dataset import load_series
from livestage.forecasting.evaluation import load_forecaster
from livestage.forecasting.forecast import iterate_forecasts
from livestage.forecasting.jobs import create_forecaster_job
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.ports import reserve_port
from tests.commands import build_command
from tests.compute.pipeline import LocalPipeline
from tests.feed.servers import Broker, run_prometheus
from tests.forecasting.serving import send_request

pytestmark = pytest.mark.cluster

JOB = create_forecaster_job(2, 3, patch_count=4, patch_length=8, horizon=8, batch_rows=8)
DELAY_S = 900
"""Prometheus has a sample for each second until now, so with this delay a new one appears every second."""


def test_forecasts_from_prometheus_and_kafka_equal_their_exports_through_a_drain_and_a_crash(
    tmp_path, monkeypatch
):
    def start_command(*arguments):
        process = subprocess.Popen(build_command(*arguments, cluster=cluster), stdout=log, stderr=log)
        processes.append(stack.enter_context(process))
        stack.callback(process.kill)

    def read_step():
        assert all(process.poll() is None for process in processes), log_path.read_text()
        with contextlib.suppress(ConnectionRefusedError):
            status, body = send_request(port, "/v1/forecasts?series=a/load&series=b/load")
            if status == 200 or responses:
                responses[body["step"]] = body["forecasts"]
        return max(responses, default=0)

    def wait_for_progress():
        """Both feeds submit a batch, and a later step is then served and scored."""
        sequences = {name: client.get_last_sequence(name) for name in ("prometheus", "kafka")}
        cluster.wait_until(lambda: all(client.get_last_sequence(key) > x for key, x in sequences.items()), 90)
        step = client.get_status().tail
        cluster.wait_until(
            lambda: read_step() >= step and any(x.step >= step for x in client.iterate_validations()), 90
        )

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    now, port, processes, responses = int(time.time()), reserve_port(), [], {}
    samples = [
        f'load{{cell="a"}} {50 + 9 * np.sin(at / 5):.2f} {at}' for at in range(now - DELAY_S - 99, now)
    ]
    (broker := Broker()).send_records(
        {"time": now + 300 * slot, "cell": cell, "load": slot * slot % modulus}
        for slot in range(-60, 0)
        for cell, modulus in [("a", 101), ("b", 37)]
    )
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(run_prometheus(tmp_path, "\n".join([*samples, "# EOF\n"])))
        cluster = stack.enter_context(LocalCluster(tmp_path / "cluster", JOB, 8))
        client, log = cluster.client, stack.enter_context((log_path := tmp_path / "log").open("w"))
        urls = {"prometheus": f"{server.url}?query=load&delay={DELAY_S}", "kafka": broker.url}
        cluster.wait_for_holders()
        for name, url in urls.items():
            start_command("feed", url, "--follow", "--steps-per-second", 2, "--producer", name)
        start_command("forecast", "--data", broker.url, "--follow", "--every", 3, "--listen", port)
        start_command("validate", urls["prometheus"], "--follow", "--every", 3, "--name", "live")
        wait_for_progress()
        cluster.terminate_node(drained := cluster.get_holders(0)[-1])
        cluster.kill_node(cluster.get_holders(1)[-1])
        wait_for_progress()
        assert cluster.wait_for_exit(drained) == 0
        results = list(client.iterate_validations())
        batches = [bytes(batch) for _, batch in client.get_log_entries(1, max(responses))]
        pipeline = LocalPipeline(cluster.manifest.config)

    assert all(item.name == "live" and item.metrics["relative_mae"] for item in results)
    assert "Traceback" not in log_path.read_text() and len(responses) >= 2
    series = load_series(parse_location(broker.url))
    for step, batch in enumerate([None, *batches]):
        if batch is not None:
            pipeline.run_step(safetensors.numpy.load(batch))
        if step in responses:
            expected = iterate_forecasts(load_forecaster(pipeline.export(tmp_path / "export")), series)
            actual = [(row["series"], row["time"], row["value"]) for row in responses.pop(step)]
            assert actual == [row.get_cells() for row in expected]
    assert not responses
