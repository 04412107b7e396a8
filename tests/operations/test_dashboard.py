"""The dashboard in Chromium, through `livestage dashboard`, against a running cluster."""

import contextlib
import http.client
import shutil
import subprocess
from urllib.parse import urlsplit

import pytest
from selenium import webdriver
from selenium.webdriver.support.ui import WebDriverWait

from livestage.testbed.cluster import LocalCluster
from tests.commands import COMMAND
from tests.operations.helpers import commit_batches, create_batch, create_job
from tests.operations.model import POISON_MESSAGE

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


def start_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in (
        "--headless",
        "--no-sandbox",
        "--disable-dev-shm-usage",
        "--disable-background-networking",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--window-size=1280,1000",
    ):
        options.add_argument(argument)
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


def get_texts(browser, selector):
    script = """
        const elements = [...document.querySelectorAll(arguments[0])];
        return elements.filter((element) => element.checkVisibility()).map((element) => element.textContent);
    """
    return browser.execute_script(script, selector)


def wait_for_text(browser, selector, text):
    WebDriverWait(browser, 30, 0.1).until(
        lambda _: any(text in actual for actual in get_texts(browser, selector)), f"{selector} lacks {text!r}"
    )


@pytest.mark.skipif(not (shutil.which("chromium") and shutil.which("chromedriver")), reason="needs Chromium")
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

        (spare,) = get_texts(browser, "#unassigned .spare")
        client.drain_worker(status.stages[1].holders[0])
        wait_for_text(browser, "#migrations li:has(.completed)", f"Stage 1 → {spare}")
        wait_for_text(browser, "#unassigned .released", status.stages[1].holders[0])

        client.submit_batch(create_batch(6, is_poisoned=True), "test", 6)
        wait_for_text(browser, "#halt-detail", POISON_MESSAGE)
        assert get_texts(browser, "#state, #backlog") == ["halted", "1 batch"]
        assert browser.execute_script("return document.getElementById('injected')") is None
        resources = browser.execute_script("return performance.getEntriesByType('resource').map(r => r.name)")
        assert resources and all(resource.startswith(url) for resource in resources)
        assert browser.get_log("browser") == []

        cluster.kill_node("coordinator-0")
        wait_for_text(browser, "#connection", "No status since")
        cluster.start_node("coordinator-0")
        client.skip_step(6)
        wait_for_text(browser, "#head", "6")
        assert get_texts(browser, "#connection") == []


def test_proxy_needs_its_token_and_a_loopback_host_and_only_reads(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2) as cluster, start_proxy(cluster) as url:
        cluster.wait_for_status()
        parts = urlsplit(url)

        def get_http_status(method, path, host=parts.netloc):
            with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=10)) as connection:
                connection.request(method, path, headers={"Host": host})
                return connection.getresponse().status

        assert parts.hostname == "127.0.0.1"
        assert get_http_status("GET", f"{parts.path}v1/status") == 200
        assert get_http_status("GET", "/v1/status") == 403
        assert get_http_status("GET", f"{parts.path}v1/status", "example.com") == 403
        assert get_http_status("GET", f"{parts.path}v1/log/base") == 404
        assert get_http_status("POST", f"{parts.path}v1/controls") == 501
