"""The dashboard in Chromium, through `livestage dashboard`, against a running cluster."""

import asyncio
import contextlib
import http.client
import http.server
import math
import subprocess
from datetime import UTC, datetime
from urllib.parse import urlsplit

import msgspec
import pytest
from selenium.webdriver.support.ui import WebDriverWait

from livestage import __version__
from livestage.client.dashboard_proxy import derive_token
from livestage.coordinator.api.curve import Curve
from livestage.protocol.validation import ValidationResult
from livestage.testbed.cluster import LocalCluster
from tests.commands import COMMAND
from tests.operations.helpers import commit_batches, create_batch, create_job
from tests.operations.model import POISON_MESSAGE
from tests.support.browser import get_texts, needs_chromium, serve_static_files, start_browser, wait_for_text
from tests.support.synthetic_log import SyntheticLog

pytestmark = pytest.mark.cluster

JOB_NAME = "<b id=injected>cells</b>"


@contextlib.contextmanager
def start_proxy(cluster):
    command = [*COMMAND, "dashboard", "--port", "0", "--config", cluster.client_config_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.kill()


@needs_chromium
def test_page_follows_a_migration_a_halt_and_the_loss_of_the_leader(tmp_path):
    job = create_job(stage_count=2, name=JOB_NAME)
    with LocalCluster(tmp_path, job, 5) as cluster, start_proxy(cluster) as url, start_browser() as browser:
        client = cluster.client
        commit_batches(client, 5)
        status = cluster.wait_for_holders()
        browser.get(url)
        wait_for_text(browser, "#head", "5")
        assert get_texts(browser, "#job-name") == [JOB_NAME]
        assert float(get_texts(browser, "#loss")[0]) == pytest.approx(status.loss, rel=1e-3)
        assert get_texts(browser, "#stages .holder") == [
            name for stage in status.stages for name in stage.holders
        ]
        assert get_texts(browser, "#loss-chart .axis-x span") == ["step 1", "step 5"]
        assert get_texts(browser, "#versions") == [f"version {__version__} on 6 nodes"]
        browser.execute_script(
            """document.querySelector("#step-time-chart .readout")
                .dispatchEvent(new MouseEvent("click", { bubbles: true }))"""
        )
        wait_for_text(browser, "#readout", "for a step")

        assert get_texts(browser, "#metrics, #validation-results") == []
        for step, loss in [(0, 80.0), (2, None), (5, 40.0)]:
            metrics = {"mae": 1.0, "accuracy": step / 10}
            client.store_validation(
                ValidationResult(name="june", step=step, loss=loss, metrics=metrics, row_count=1, unix_time=0)
            )
        wait_for_text(
            browser, "#validation-results", "june at step 5: loss 40.00, mae 1.000, accuracy 0.5000"
        )
        assert get_texts(browser, "#loss-chart .dot") == ["june, step 0: 80.00", "june, step 5: 40.00"]
        assert get_texts(browser, "#loss-chart .axis-y span:last-child") == ["80"]
        browser.find_element("css selector", "option[data-key=accuracy]").click()
        wait_for_text(browser, "#metric-chart .dot", "june, step 2: 0.2000")
        metrics = {"mae": 1.0, "seasonal_mae": 3.0}
        client.store_validation(
            ValidationResult(name="live", step=5, loss=1.0, metrics=metrics, row_count=1, unix_time=0)
        )
        wait_for_text(browser, "#loss-chart .dot", "live (seasonal naive), step 5: 3.000")

        (spare,) = get_texts(browser, "#unassigned .spare")
        client.drain_worker(status.stages[1].holders[0])
        wait_for_text(browser, "#migrations li", f"{spare} became a holder of stage 1")
        wait_for_text(browser, "#unassigned .released", status.stages[1].holders[0])

        client.submit_batch(create_batch(6, is_poisoned=True), "test", 6)
        wait_for_text(browser, "#halt-detail", POISON_MESSAGE)
        assert get_texts(browser, "#state, #backlog") == ["halted", "1 batch"]
        assert browser.execute_script("return document.getElementById('injected')") is None
        resources = browser.execute_script("return performance.getEntriesByType('resource').map(r => r.name)")
        assert resources and all(resource.startswith(url) for resource in resources)
        assert browser.get_log("browser") == []

        wait_for_text(browser, "#events li", "Halted after step 5")

        cluster.kill_node("coordinator-0")
        wait_for_text(browser, "#connection", "No status since")
        browser.refresh()
        wait_for_text(browser, "#connection", "Start the coordinators")
        cluster.start_node("coordinator-0")
        wait_for_text(browser, "#state", "halted")
        client.skip_step(6)
        wait_for_text(browser, "#head", "6")
        assert get_texts(browser, "#connection") == []
        wait_for_text(browser, "#migrations li", f"{spare} became a holder of stage 1")
        wait_for_text(
            browser, "#events li", f"{status.stages[1].holders[0]}, a holder of stage 1, was drained"
        )
        assert "_" not in "".join(get_texts(browser, "#events li"))


@needs_chromium
def test_phone_shows_lost_holders_and_a_drain_at_risk_and_keeps_the_selection(tmp_path, monkeypatch):
    monkeypatch.setattr("livestage.testbed.cluster.get_worker_name", "milan-cabinet-{:02}".format)
    job = create_job(holders_per_stage=3)
    with LocalCluster(tmp_path, job, 4) as cluster, start_proxy(cluster) as url, start_browser() as browser:
        crashed, draining, selected = cluster.wait_for_holders().stages[0].holders
        (spare,) = set(cluster.worker_names) - {crashed, draining, selected}
        commit_batches(cluster.client, 300)
        screen = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        browser.get(url)
        wait_for_text(browser, "#loss-chart .axis-x", "step 1step 300")
        browser.find_element("css selector", "label:has([value='100'])").click()
        wait_for_text(browser, "#loss-chart .axis-x", "step 201step 300")
        element = browser.find_element("css selector", f"[data-key='{selected}']")
        browser.execute_script("getSelection().selectAllChildren(arguments[0])", element)

        cluster.kill_nodes([crashed, spare])
        wait_for_text(browser, "#live-workers", "2 of 4")
        assert get_texts(browser, ".stage[data-severity=warning] h3 span") == ["2/3"]
        assert get_texts(browser, "#state, #unassigned .spare") == ["warning"]
        cluster.client.drain_worker(draining, 100)
        wait_for_text(browser, "#health", "no server can take over stage 0")
        wait_for_text(browser, "#stages .draining", f"{draining}deadline in")
        wait_for_text(browser, "#commit-age", "s ago")
        assert browser.execute_script("return getSelection().toString()") == selected
        script = """
            const elements = [...document.querySelectorAll("html, .worker")];
            return elements.some((element) => element.scrollWidth > element.clientWidth);
        """
        assert not browser.execute_script(script)


@needs_chromium
def test_migration_ends_with_its_learner_and_events_are_dated_across_midnight(tmp_path):
    cluster = LocalCluster(tmp_path, create_job(holders_per_stage=3), 3, stopped_nodes=["server-2"])
    with cluster, start_proxy(cluster) as url, start_browser() as browser:
        commit_batches(cluster.client, 2)
        browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Europe/Rome"})
        browser.get(url)
        cluster.configure_worker("server-2", max_bandwidth_mbps=0.1)
        cluster.start_node("server-2")
        wait_for_text(browser, "#migrations .running", "Stage 0 → server-2")
        cluster.kill_node("server-2")
        wait_for_text(browser, "#events li", "server-2, a learner of stage 0, went offline")
        WebDriverWait(browser, 2, 0.1).until(lambda _: get_texts(browser, "#migrations .running") == [])

        midnight = datetime(2027, 1, 8, 23, tzinfo=UTC).timestamp()
        events = [
            {"number": n, "unix_time": midnight - 2 + n, "severity": "ok", "message": ""} for n in (1, 2)
        ]
        script = """
            (await import("./events.js")).renderEvents(arguments[0], "");
            const items = [...document.querySelectorAll("#events li")];
            return items.map((item) => item.textContent.replace(",", ""));
        """
        assert browser.execute_script(script, events) == [
            "Saturday 9 January 2027",
            "00:00:00",
            "Friday 8 January 2027",
            "23:59:59",
        ]


@needs_chromium
def test_charts_show_one_stall_and_one_loss_spike_at_full_height():
    curve = Curve(SyntheticLog(outlier_step=3_225).read_commits)
    script = """
        (await import("./charts.js")).renderCharts(arguments[0], false);
        const shapes = [...document.querySelectorAll("#loss-chart .band, #step-time-chart .band")];
        return shapes.map((shape) => shape.getBBox().y);
    """
    with serve_static_files() as url, start_browser() as browser:
        browser.get(url)

        def refresh_charts():
            return browser.execute_script(
                script, msgspec.to_builtins(asyncio.run(curve.read_points(1, 8_000)))
            )

        refresh_charts()
        wait_for_text(browser, "#curve-progress", "Reading the log: 50%")
        wait_for_text(browser, "#longest-interval", "at least")
        top_offsets = refresh_charts()
        assert get_texts(browser, "#longest-interval, #curve-progress") == ["75 s"]
        assert get_texts(browser, ".axis-y span:last-child") == ["40", "100 s"]
        assert top_offsets == pytest.approx([0, math.log10(100 / 75) / 2], abs=1e-4)


def test_proxy_needs_its_token_and_a_loopback_host_and_only_reads(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2) as cluster, start_proxy(cluster) as url:
        cluster.wait_for_status()
        parts = urlsplit(url)
        # A restart on the same port gives the same URL.
        tokens = [derive_token(cluster.client.config.tls, port) for port in (parts.port, parts.port + 1)]
        assert [parts.path == f"/{token}/" for token in tokens] == [True, False]

        def get_http_status(method, path, host=parts.netloc):
            with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=10)) as connection:
                connection.request(method, path, headers={"Host": host})
                return connection.getresponse().status

        assert parts.hostname == "127.0.0.1"
        assert get_http_status("GET", f"{parts.path}v1/status") == 200
        assert get_http_status("GET", parts.path.removesuffix("/")) == 302
        assert get_http_status("GET", "/v1/status") == 403
        assert get_http_status("GET", f"{parts.path}v1/status", "example.com") == 403
        assert get_http_status("GET", f"{parts.path}v1/log/base") == 404
        assert get_http_status("POST", f"{parts.path}v1/controls") == 501
