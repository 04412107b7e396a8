"""Terminal output of a scenario run."""

import math
from typing import Any, Self

from rich.console import Console, Group
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.text import Text

from livestage.testbed.checking.recorder import Recorder

_MAX_STAGE_LINES = 8
_REFRESH_INTERVAL_S = 0.25
_REPLAY_RESULTS = {
    True: "matches the cluster's final weights, byte for byte",
    False: "DIFFERS from the cluster's final weights",
    None: "not compared with final weights",
}


class ProgressDisplay:
    """Redraws a status block on a terminal. Elsewhere it prints a line every `line_interval_s`."""

    def __init__(self, duration_s: float, line_interval_s: float) -> None:
        self._duration_s = duration_s
        self._console = Console(markup=False, highlight=False, emoji=False, soft_wrap=True)
        self._interval_s = _REFRESH_INTERVAL_S if self._console.is_terminal else line_interval_s
        self._live = Live(console=self._console, auto_refresh=False, transient=True)
        self._last_time_s = math.inf

    def __enter__(self) -> Self:
        if self._console.is_terminal:
            self._live.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._live.stop()

    def print_message(self, message: str) -> None:
        self._console.print(message)

    def show_progress(self, recorder: Recorder) -> None:
        time_s, status, commits = recorder.get_time(), recorder.status, recorder.history.commits
        # The recorder's clock restarts at time 0.
        if status is None or not commits or 0 <= time_s - self._last_time_s < self._interval_s:
            return
        self._last_time_s = time_s
        is_measuring, loss = recorder.has_warmed_up.is_set(), commits[-1].summary.loss
        running = [migration for migration in status.migrations if migration.ended_unix_s is None]
        counts = [len(stage.holders) for stage in status.stages]
        line = (
            f"{f'{time_s:6.1f} s' if is_measuring else ' warm-up'}  step {recorder.head}, "
            f"loss {math.nan if loss is None else loss:.4f}, {status.state.value}, "
            f"{min(counts)} to {max(counts)} holders per stage, {len(running)} migrating"
        )
        if not self._console.is_terminal:
            self.print_message(line)
            return
        lines = [line]
        for stage in status.stages if len(status.stages) <= _MAX_STAGE_LINES else ():
            learners = [
                f"{item.learner} ({item.received_bytes / 1e6:.1f} of {item.state_bytes / 1e6:.1f} MB)"
                for item in running
                if item.stage == stage.stage
            ]
            lines.append(f"          stage {stage.stage}: {', '.join([*stage.holders, *learners])}")
        bar = ProgressBar(self._duration_s, time_s if is_measuring else 0, width=60)
        self._live.update(Group(Text("\n" + "\n".join(lines)), bar), refresh=True)


def format_summary(report: dict[str, Any]) -> str:
    migrations = report["migrations"]
    lines = [
        f"{report['name']}: {'passed' if report['passed'] else 'FAILED'}",
        f"  outcome        {report['outcome']} (expected: {report['expected_outcome']})",
        f"  steps          {report['committed_step_count']}, goodput {report['goodput']:.1%}",
        f"  longest stall  {report['max_stall_s']:.3f} s (baseline: {report['baseline_step_s']:.3f} s)",
        f"  migrations     {sum(item['completed'] for item in migrations)} of {len(migrations)} completed",
        f"  replay         {_REPLAY_RESULTS[report['replay_matches']]}",
        f"  violations     {len(report['violations'])}",
    ]
    lines += [f"    {item['promise']}: {item['message']}" for item in report["violations"]]
    for event in report["events_not_exercised"]:
        lines.append(f"  not exercised  events[{event['event_index']}]: {event['action']} {event['select']}")
    return "\n".join(lines)
