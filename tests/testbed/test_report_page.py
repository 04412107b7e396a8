"""The text of a report, from a synthetic history."""

import collections

import msgspec

from livestage.testbed.checking.checker import check_history
from livestage.testbed.checking.timeline import Timeline
from livestage.testbed.scenarios import figures
from livestage.testbed.scenarios.report_page import render_report
from tests.support.scenario_runs import SCENARIO, crash_and_delay, create_run


def render_crash(delay_s):
    history, evidence = create_run()
    crash_and_delay(history, delay_s)
    timeline, violations = Timeline(history), check_history(history, evidence)
    scenario = msgspec.structs.replace(SCENARIO, duration_s=history.end_s)
    report = collections.defaultdict(int, figures.compute_step_figures(scenario, timeline))
    report |= {key: [] for key in ("events_not_exercised", "slowest_steps", "migrations", "drains")}
    report |= {"name": "crash", "passed": not violations, "violations": msgspec.to_builtins(violations)}
    report |= {"outcome": "completes", "expected_outcome": "completes"}
    return report, render_report(report, timeline, [])


def test_figures_show_a_stop_although_all_steps_commit():
    report, page = render_crash(15)
    assert report["passed"] and report["goodput"] == 1
    assert "Longest stop of training</td><td>15.00" in page
    assert "Stops longer than 1 s</td><td>1<" in page
    assert "on time" not in page and "Violated" not in page


def test_failed_run_names_the_violated_promise_first():
    report, page = render_crash(40)
    assert "failed, P4 violated</span></h1>" in page
    assert (
        page.index("P4: ") < page.index("Violated:") < page.index("every step committed") < page.index("P1: ")
    )
    assert report["violations"][0]["message"] in page and "as the scenario expects" not in page
