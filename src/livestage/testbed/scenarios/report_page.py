"""Renders `report.html`, one file: what happened, which promises held, and how long training stopped."""

import html
import math
import re
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from typing import Any

from livestage.protocol.text import format_names, format_size, format_stages
from livestage.testbed.checking.timeline import StepTiming, Timeline
from livestage.testbed.scenarios.injector import InjectedEvent
from livestage.testbed.scenarios.report_plots import render_plots

_STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; max-width: 1000px; margin: 1.5em auto; padding: 0 1em }
h1 { font-size: 1.6em; overflow-wrap: anywhere } h2 { font-size: 1.15em; margin: 1.6em 0 .4em }
table { border-collapse: collapse; display: block; overflow-x: auto } svg { width: 100%; height: auto }
td, th { border-bottom: 1px solid #ddd; padding: 4px 12px 4px 0; text-align: left; vertical-align: top;
white-space: pre-wrap } .passed { color: #17692c } .failed { color: #b3261e }
@media (max-width: 640px) { .wide { display: none } } @media (min-width: 641px) { .narrow { display: none } }
"""
_PLOT_WIDTHS_INCHES = {"wide": 10.0, "narrow": 4.6}
_MIN_STOP_S = 1.0
_PROMISES = {
    "P1": "Every committed step is stored on two servers per stage",
    "P2": "The log has no gaps, and replays to the same weights",
    "P3": "An export comes from a single committed step",
    "P4": "A planned change stalls training at most 5 s, and a crash 30 s",
    "P5": "Training halts, and reports it, if a stage has no current copy",
    "P6": "An acknowledged batch is never lost, and is in exactly one step",
}
_OUTCOMES = {
    "completes": "every step committed",
    "halts_then_resumes": "training halted and then resumed",
    "halts": "training ended in a halt",
    "incomplete": "some steps did not commit, and no halt was reported",
}
_HALT_CAUSES = {
    "stage_lost": "no live server had a current copy of {stages}",
    "installation_differs": "the servers of {stages} had another installation than the job",
    "model_error": "model code failed in {stages}",
    "votes_disagree": "the results of {stages} differed between servers",
    "batch_unavailable": "no reachable coordinator had the next batch",
}
_ACTIONS = {
    "leave": "Began to drain",
    "release": "Released and stopped",
    "deadline_kill": "Killed at the drain's deadline",
    "kill": "Killed",
    "start": "Started",
    "pause": "Frozen",
    "throttle_cpu": "CPU throttled",
    "drop_packets": "Packets dropped",
    "partition": "Partitioned from the others",
    "set_link": "Link rate changed",
    "heal": "Fault ended",
    "export": "Export requested",
}


def format_figure(value: object) -> str:
    if isinstance(value, float):
        return "n/a" if math.isnan(value) else f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.3f}"
    if isinstance(value, list | tuple):
        return "\n".join(map(format_figure, value))
    return f"{value:,}" if type(value) is int else str(value)


def render_report(report: dict[str, Any], timeline: Timeline, events: Sequence[InjectedEvent]) -> str:
    title, result = html.escape(report["name"]), "passed" if report["passed"] else "failed"
    violated = [name for name in _PROMISES if any(item["promise"] == name for item in report["violations"])]
    verdict = f"{result}, {' and '.join(violated)} violated" if violated else result
    promises = {name: (f"{name}: {text}", _judge_promise(name, report)) for name, text in _PROMISES.items()}
    errors = [[item["message"]] for item in report["violations"] if item["promise"] not in _PROMISES]
    unexercised = [
        ["; ".join(f"{key.replace('_', ' ')}: {value}" for key, value in item.items())]
        for item in report["events_not_exercised"]
    ]
    slowest_steps = [
        (
            str(item["step"]),
            _format_seconds(item["service_s"], 2),
            _expand_roles("\n".join(item["events"])),
        )
        for item in report["slowest_steps"]
    ]
    parts = [
        '<!doctype html><html lang="en"><meta charset="utf-8">',
        '<meta name="viewport" content="width=device-width, initial-scale=1">',
        f"<title>{title}</title><style>{_STYLE}</style>",
        f'<h1>{title}: <span class="{result}">{verdict}</span></h1>',
        _render_table("Violated promises", [promises[name] for name in violated]),
        _render_table("Errors of the run", errors),
        *(f"<p>{html.escape(text)}</p>" for text in _summarize_run(report, timeline)),
        _render_table(
            "Other promises" if violated else "Promises",
            [row for name, row in promises.items() if name not in violated],
        ),
        _render_table(
            "What happened",
            [(_format_seconds(at_s, 1), text) for at_s, text in sorted(_list_occurrences(report, events))],
        ),
        _render_table("Scenario events that did not take place", unexercised),
        "<h2>Plots</h2>",
        *(
            f'<div class="{name}">{render_plots(report, timeline, events, width)}</div>'
            for name, width in _PLOT_WIDTHS_INCHES.items()
        ),
        _render_table("Figures", _list_figures(report, timeline)),
        _render_table("Steps with the longest stalls", slowest_steps, ("Step", "Took", "Events near it")),
        "<p>report.json has every figure.</p>",
    ]
    return "\n".join([*parts, "</html>"])


def _format_seconds(duration_s: float, digit_count: int) -> str:
    return f"{duration_s:.{digit_count}f}\N{NO-BREAK SPACE}s"


def _expand_roles(text: str) -> str:
    return re.sub(r"(\w+):(\d+)", r"\1 of stage \2", text.replace("owner:", "holder:")).replace("_", " ")


def _find_longest_stop(timeline: Timeline) -> tuple[StepTiming | None, float]:
    """Return the slowest step and its seconds above the baseline, including time without a live copy."""
    slowest = max(timeline.measured_steps, key=lambda timing: timing.service_s, default=None)
    return slowest, max(0.0, slowest.service_s - timeline.baseline_s) if slowest else 0.0


def _summarize_run(report: dict[str, Any], timeline: Timeline) -> Iterator[str]:
    outcome, expected = _OUTCOMES[report["outcome"]], _OUTCOMES[report["expected_outcome"]]
    comparison = ", as the scenario expects" if report["passed"] else ""
    if outcome != expected:
        comparison = f", but the scenario expects that {expected}"
    step_count = report["committed_step_count"]
    yield f"In {timeline.history.end_s:.0f} s and {step_count:,} steps, {outcome}{comparison}."
    slowest, stopped_s = _find_longest_stop(timeline)
    if slowest is None:
        return
    lost_s = slowest.service_s - timeline.baseline_s - timeline.compute_stall(slowest)
    end = "" if slowest.is_committed else ", which had not committed when the run ended"
    text = f"The longest that training stopped was {stopped_s:.2f} s, at step {slowest.step}{end}."
    if round(lost_s, 2) > 0:
        text += (
            f" For {lost_s:.2f} s of that step a stage had no live copy, which P4 does not count. Without "
            f"such time, the longest stall was {report['max_stall_s']:.2f} s."
        )
    yield text


def _judge_promise(name: str, report: dict[str, Any]) -> str:
    if messages := [item["message"] for item in report["violations"] if item["promise"] == name]:
        return "\n".join(["Violated:", *messages])
    has_final_export = report["replay_matches"] is not None
    if name == "P2" and not has_final_export:
        return "Held, but the run has no final weights to compare"
    if name == "P3" and not has_final_export and all(item["step"] is None for item in report["exports"]):
        return "Not tested: no export"
    if name == "P5" and not report["seconds_without_live_copy"]:
        return "Not tested: no stage was lost"
    return "Held"


def _list_occurrences(report: dict[str, Any], events: Sequence[InjectedEvent]) -> Iterator[tuple[float, str]]:
    for (action, _), group in groupby(events, lambda event: (event.action, int(event.at_s))):
        first, *others = group
        nodes = [
            f"{name} ({_expand_roles(role)})"
            for event in (first, *others)
            for name, role in event.roles.items()
        ]
        yield first.at_s, _ACTIONS.get(action, action) + (f": {format_names(nodes)}." if nodes else ".")
    for halt in report["halts"]:
        cause = _HALT_CAUSES[halt["reason"]].format(stages=format_stages(halt["stages"]))
        yield halt["start_s"], f"Training halted after step {halt['step']}: {cause}."
        if halt["end_s"] is not None:
            yield halt["end_s"], f"The halt ended after {halt['end_s'] - halt['start_s']:.1f} s."
    for change in report["term_changes"]:
        yield change["at_s"], f"{change['leader']} became the leader."


def _list_figures(report: dict[str, Any], timeline: Timeline) -> list[tuple[str, str]]:
    migrations = report["migrations"]
    completed_s = [item["duration_s"] for item in migrations if item["completed"]]
    stop_count = sum(step.service_s - timeline.baseline_s > _MIN_STOP_S for step in timeline.measured_steps)
    return [
        ("Usual step time", _format_seconds(report["baseline_step_s"], 3)),
        ("Longest stop of training", _format_seconds(_find_longest_stop(timeline)[1], 2)),
        (f"Stops longer than {_MIN_STOP_S:g} s", str(stop_count)),
        ("Longest wait of a batch for its commit", _format_seconds(report["max_commit_latency_s"], 2)),
        ("Largest backlog, in steps", str(report["max_backlog_steps"])),
        ("Time with a stage below two holders", _format_seconds(report["seconds_below_two_holders"], 1)),
        ("Longest drain", _format_seconds(report["max_drain_s"], 1) if report["drains"] else "none"),
        ("Migrations completed", f"{len(completed_s)} of {len(migrations)}"),
        ("Longest completed migration", _format_seconds(max(completed_s), 1) if completed_s else "none"),
        ("State of the largest stage", format_size(report["stage_state_bytes"])),
        ("Peak memory of a holder", format_size(report["peak_memory_bytes_per_holder"])),
        ("CPU cores in use", f"{report['total_cpu_cores']:.1f} of {report['host_core_count']}"),
    ]


def _render_table(title: str, rows: Sequence[Iterable[str]], header: Iterable[str] = ()) -> str:
    lines = ["".join(f"<th>{name}</th>" for name in header)]
    lines += ["".join(f"<td>{html.escape(cell)}</td>" for cell in row) for row in rows]
    return f"<h2>{title}</h2><table>{''.join(f'<tr>{line}</tr>' for line in lines)}</table>" if rows else ""
