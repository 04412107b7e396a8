"""A report's plots, from a stored history."""

from livestage.testbed.checking.history import load_history
from livestage.testbed.checking.timeline import Timeline
from livestage.testbed.scenarios.injector import InjectedEvent
from livestage.testbed.scenarios.report_plots import render_plots
from tests.commands import ROOT


def test_plots_are_one_svg_with_searchable_text():
    timeline = Timeline(load_history(ROOT / "tests/fixtures/v1/scenario"))
    migration = {"stage": 0, "start_s": 0.1, "duration_s": 0.5, "completed": True}
    event = InjectedEvent(at_s=0.1, event_index=0, action="kill", nodes=["server-0"], roles={}, parameters={})
    svg = render_plots({"migrations": [migration]}, timeline, [event], 8)
    assert svg.startswith("<svg")
    assert all(f">{text}</text>" in svg for text in ("kill", "Live holders per stage", "Loss"))
