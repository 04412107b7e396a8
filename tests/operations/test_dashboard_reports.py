"""The durations, causes and figures that the dashboard and the event history show."""

import asyncio
import json
import re

import msgspec
import pytest
from msgspec.structs import replace

from livestage.coordinator.api.curve import Curve
from livestage.coordinator.api.event_recorder import EventRecorder
from livestage.coordinator.health import assess_cluster
from livestage.protocol.records import Reduction
from livestage.protocol.status import JobState
from tests.operations.facts import UNIX_TIME, create_facts
from tests.simulation.restores import RollbackCommand
from tests.simulation.scenarios import hold_votes, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.support.browser import get_texts, needs_chromium, serve_static_files, start_browser, wait_for_text
from tests.support.events import list_events
from tests.support.synthetic_log import SyntheticLog

STALL_S = 52


def parse_duration_s(message):
    """Return the first duration in `message`."""
    return float(re.search(r"([\d.]+) s\b", message)[1])


def test_stall_across_coordinator_restart_has_full_duration():
    with create_simulation(settings=Settings(coordinator_count=1)) as simulation:
        cluster, (node,) = simulation.cluster, simulation.cluster.coordinators
        simulation.warm_up()
        recorders = [EventRecorder(node.process.machine, node.name, None, None)]
        simulation.scheduler.run_for(5)
        fault = hold_votes(simulation)
        simulation.scheduler.run_for(STALL_S - 19)
        cluster.kill_node(node)
        cluster.start_node(node)
        recorders.append(EventRecorder(node.process.machine, node.name, None, None))
        simulation.scheduler.run_for(19)
        cluster.network.remove_fault(fault)
        simulation.require_progress("the stall")
        messages = [event.message for item in recorders for event in item._pending if event.kind == "stall"]
        assert sum(map(parse_duration_s, messages)) == pytest.approx(STALL_S, abs=3), messages


def test_ended_event_has_full_duration():
    stuck = [
        create_facts(tail=101, step_wait_s=wait_s, unix_time=UNIX_TIME + wait_s, last_commit_time=UNIX_TIME)
        for wait_s in range(STALL_S)
    ]
    end_time = UNIX_TIME + STALL_S
    events = list_events(
        [*stuck, create_facts(head=101, tail=101, unix_time=end_time, last_commit_time=end_time)]
    )
    (message,) = (event.message for event in events if event.kind == "step_stuck_ended")
    assert parse_duration_s(message) == pytest.approx(STALL_S, abs=1), message


def test_stage_without_holders_is_never_degraded():
    with create_simulation() as simulation:
        cluster, summaries = simulation.cluster, []
        simulation.warm_up()
        for node in cluster.get_holders(0):
            cluster.kill_node(node)

        def sample_until_halt():
            status = cluster.get_status()
            if status.state is JobState.DEGRADED and not status.stages[0].holders:
                summaries.append(status.summary)
            return status.halt

        wait_for_setup(simulation, sample_until_halt, "a halt")
        assert set(summaries) == set()


def test_waiting_rollback_is_not_blamed_on_links():
    with create_simulation() as simulation:
        cluster, advice = simulation.cluster, set()
        simulation.warm_up()
        cluster.history.has_rollbacks = True
        command = RollbackCommand(cluster, 1)
        for node in cluster.workers:
            node.disk_slowdown = 300

        def sample_until_result():
            if (status := cluster.get_status()).pending_rollback_version is not None:
                advice.update(condition.advice or "" for condition in status.conditions)
            return command.result

        wait_for_setup(simulation, sample_until_result, "the end of the rollback")
        assert [text for text in advice if "links" in text] == []


@needs_chromium
@pytest.mark.cluster
def test_header_counts_no_coordinator_without_status():
    status = msgspec.json.encode(assess_cluster(create_facts())).decode()
    script = f"""
        window.statusText = {json.dumps(status)};
        const error = JSON.stringify({{ code: "unavailable", message: "no coordinator answers" }});
        window.fetch = async (path) => window.statusText
          ? new Response(path === "v1/status" ? window.statusText : "[]")
          : new Response(error, {{ status: 503 }});
    """
    with serve_static_files() as url, start_browser() as browser:
        browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
        browser.get(url)
        wait_for_text(browser, "#coordinators", "coordinators 3/3")
        browser.execute_script("window.statusText = null")
        wait_for_text(browser, "#connection", "No status")
        assert "3/3" not in "".join(get_texts(browser, "#coordinators"))


class RisingLossLog(SyntheticLog):
    """The loss is 1 before `outlier_step`, and 40 from it on."""

    def create_record(self, step):
        loss = 40.0 if step >= self.outlier_step else 1.0
        return replace(super().create_record(step), reduction=Reduction(loss=loss))


@needs_chromium
@pytest.mark.cluster
def test_smoothed_loss_does_not_rise_early():
    rise_step = 1025
    points = asyncio.run(Curve(RisingLossLog(rise_step).read_commits).read_points(1, 1600))
    script = """
        (await import("./charts.js")).renderCharts(arguments[0], false);
        return [...document.querySelector("#loss-chart .line").points].map((point) => point.y);
    """
    with serve_static_files() as url, start_browser() as browser:
        browser.get(url)
        offsets = browser.execute_script(script, msgspec.to_builtins(points))
    raised_steps = [point.step for point, y in zip(points, offsets, strict=True) if y != offsets[0]]
    assert raised_steps[0] == rise_step
