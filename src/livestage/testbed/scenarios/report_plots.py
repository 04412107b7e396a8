"""The plots of `report.html`, as inline SVG."""

import io
import math
from collections.abc import Sequence
from typing import Any

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from livestage.testbed.checking.timeline import Timeline
from livestage.testbed.scenarios.injector import InjectedEvent

_HOLDER_SAMPLE_COUNT = 600


def render_plots(
    report: dict[str, Any], timeline: Timeline, events: Sequence[InjectedEvent], width_inches: float
) -> str:
    figure = Figure(figsize=(width_inches, 11), layout="constrained")
    steps, actions, holders, migrations, losses = figure.subplots(
        5, 1, sharex=True, height_ratios=(3, 2, 3, 2, 2)
    )
    _plot_steps(steps, timeline)
    _plot_events(actions, events)
    _plot_holders(figure, holders, timeline)
    _plot_migrations(migrations, report["migrations"])
    commits = [commit for commit in timeline.history.commits if commit.summary.loss is not None]
    losses.plot([commit.observed_s for commit in commits], [commit.summary.loss for commit in commits])
    losses.set(title="Loss", xlabel="seconds from time 0")
    output = io.StringIO()
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(output, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    return "<svg" + output.getvalue().partition("<svg")[2]


def _plot_steps(axes: Axes, timeline: Timeline) -> None:
    steps = timeline.steps
    axes.plot([timing.end_s for timing in steps], [timing.service_s for timing in steps], ".-", linewidth=0.8)
    axes.axhline(timeline.baseline_s, color="gray", linestyle="--", linewidth=0.8)
    for interval in timeline.no_copy_intervals:
        axes.axvspan(interval.start_s, interval.end_s, color="#f6d5d2")
    axes.set(title="Step time\n(dashed: usual; shaded: stage lost)", ylabel="seconds")
    axes.set_ylim(bottom=0)


def _plot_events(axes: Axes, events: Sequence[InjectedEvent]) -> None:
    actions = list(dict.fromkeys(event.action for event in events))
    for row, action in enumerate(actions):
        selected = [event for event in events if event.action == action]
        sizes = [20 * math.sqrt(max(1, len(event.nodes))) for event in selected]
        axes.scatter([event.at_s for event in selected], [row] * len(selected), s=sizes, alpha=0.7)
    axes.set_yticks(range(len(actions)), actions)
    axes.set(title="Events", ylim=(max(1, len(actions)) - 0.5, -0.5))


def _plot_holders(figure: Figure, axes: Axes, timeline: Timeline) -> None:
    interval_s = timeline.history.end_s / _HOLDER_SAMPLE_COUNT
    columns = [timeline.count_holders(index * interval_s) for index in range(_HOLDER_SAMPLE_COUNT)]
    level_count = max(3, *map(max, columns)) + 1
    image = axes.imshow(
        list(zip(*columns, strict=True)),
        cmap=matplotlib.colormaps["viridis"].resampled(level_count),
        vmin=-0.5,
        vmax=level_count - 0.5,
        aspect="auto",
        interpolation="none",
        extent=(0, timeline.history.end_s, len(columns[0]) - 0.5, -0.5),
    )
    figure.colorbar(image, ticks=range(level_count), pad=0.01)
    axes.locator_params(axis="y", integer=True)
    axes.set(title="Live holders per stage", ylabel="stage")
    axes.set_xlim(min((timing.due_s for timing in timeline.steps), default=0), timeline.history.end_s * 1.01)


def _plot_migrations(axes: Axes, migrations: Sequence[dict[str, Any]]) -> None:
    for migration in migrations:
        color = "tab:blue" if migration["completed"] else "tab:red"
        axes.barh(
            migration["stage"], migration["duration_s"], left=migration["start_s"], color=color, alpha=0.6
        )
    axes.locator_params(axis="y", integer=True, min_n_ticks=1)
    axes.invert_yaxis()
    axes.set(title="Migrations (red: not completed)", ylabel="stage")
