"""Prints where the time of recorded steps went, as Markdown.

    python -m benchmarks.time_table OUTPUT/recording-20.gz

OUTPUT has the files of all machines of one run of `benchmarks.reference --record-at 20`, and the results of
`peak_rates.cpp`.
"""

import json
import statistics
import sys
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import numpy

from benchmarks.time_table.accounting import PHASES, StepRecord
from benchmarks.time_table.limits import compute_limits
from benchmarks.time_table.machine_load import compute_shares, load_samples
from benchmarks.time_table.recording import load_recording
from livestage.client.tracing.critical_path import find_critical_path, summarize_path
from livestage.client.tracing.timeline import Timeline

MIN_PRINTED_SHARE = 0.005


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def print_shares(title: str, durations: Mapping[str, float], total: float) -> None:
    shares = sorted(((value / total, name) for name, value in durations.items()), reverse=True)
    items = [f"{name} {share:.0%}" for share, name in shares if share >= MIN_PRINTED_SHARE]
    print(f"{title}: {', '.join(items)}.\n")


def print_phases(steps: Sequence[StepRecord]) -> None:
    rows = []
    for name, event_name in PHASES.items():
        times = [numpy.percentile(step.list_end_times(event_name), (50, 90, 100)) for step in steps]
        half_s, most_s, last_s = map(float, numpy.mean(times, axis=0))
        rows.append((name, half_s, most_s, last_s, last_s - most_s))
    print_table(("Phase, in s after the step's start", "Half", "90%", "Last", "Tail"), rows)


def print_last_machines(
    timeline: Timeline, steps: Sequence[StepRecord], voters: Mapping[int, list[str]]
) -> None:
    """The critical path ends at the last vote that the commit used."""
    rows, parts = [], Counter[str]()
    for step in steps:
        if not (path := find_critical_path(timeline, step.step, voters[step.step])):
            continue
        account = summarize_path(step.step, path)
        parts.update({part.name: part.duration_s for part in account.parts})
        name, duration_s = account.workers[0].name.split()[0], account.workers[0].duration_s
        rows.append((step.step, account.duration_s, name, duration_s, *step.compare_with_median(name)))
    header = (
        "Step",
        "Critical path, s",
        "Longest on",
        "For, s",
        "Its time a pass / median",
        "Its passes / median",
    )
    print_table(header, rows)
    print_shares("The critical path", parts, parts.total())


def print_recording(path: Path) -> None:
    recording = load_recording(path)
    timeline = Timeline(recording.traces)
    steps = [StepRecord(timeline, step) for step in recording.voters]
    start_time, end_time = steps[0].start_time, steps[-1].start_time
    period_s = (end_time - start_time) / (len(steps) - 1)
    names = [trace.name for trace in recording.traces]
    print(f"{len(steps)} steps on {len(names)} servers started {period_s:.2f} s apart.\n")
    peak_rates = [json.loads((path.parent / f"{name}.peak.json").read_text()) for name in names]
    job = json.loads((path.parent / "summary.json").read_text())["job"]
    limits = compute_limits(job, peak_rates)
    print_table(
        ("Limit", "Seconds", "Period / limit"), [(*item, period_s / item[1]) for item in limits.items()]
    )
    print_phases(steps)

    executor, background = Counter[str](), Counter[str]()
    for step in steps:
        executor_times, background_times = step.account_time()
        executor.update(executor_times)
        background.update(background_times)
    print_shares("Executors, until 90% have voted", executor, executor.total())
    print_shares("Meanwhile", background, executor.total())
    interval = (start_time + recording.unix_offset_s, end_time + recording.unix_offset_s)
    loads = [compute_shares(load_samples(path.parent / f"{name}.load.jsonl"), *interval) for name in names]
    print_shares("Cores", {key: statistics.mean(load[key] for load in loads) for key in loads[0]}, 1.0)
    print_last_machines(timeline, steps, recording.voters)


if __name__ == "__main__":
    print_recording(Path(sys.argv[1]))
