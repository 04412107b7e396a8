"""Runs a scenario, and prints its slowest steps with the host's CPU use and the nodes' log events.

    python benchmarks/slowest_steps.py examples/scenarios/quick.toml --seed 1 --output /var/tmp/steps

`cores` is the number of busy cores on the whole host. `switches` lists source switches as
`seconds into the step:stage of the subscriber`.
"""

import argparse
import bisect
import json
import os
import statistics
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from stalls import FIGURES, run_scenario

CPU_FIGURES = ("cpu_s_per_holder_step", "leader_cpu_share", "total_cpu_cores")
SAMPLE_INTERVAL_S = 0.1
SLOWEST_STEP_COUNT = 5
MAX_LISTED_SWITCHES = 12
WINDOW_STEP_COUNT = 5


def read_busy_cpu_seconds() -> float:
    user, nice, system, _, _, irq, soft_irq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + soft_irq) / os.sysconf("SC_CLK_TCK")


def read_json_lines(path: Path) -> list[dict]:
    lines = path.read_text().splitlines()
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


class RunAnalysis:
    def __init__(self, directory: Path, report: dict, cpu_samples: list[tuple[float, float]]) -> None:
        """`cpu_samples` are pairs of Unix time and busy CPU seconds."""
        origin_s = report["time_zero_unix_s"]
        self._report = report
        self._cpu_samples = [(unix_s - origin_s, busy_s) for unix_s, busy_s in cpu_samples]
        self._commits = read_json_lines(directory / "commits.jsonl")
        self._status_samples = json.loads((directory / "history.json").read_text())["samples"]
        self._log_events = [
            event | {"time": event["time"] - origin_s}
            for path in (directory / "node-logs").glob("*.log")
            for event in read_json_lines(path)
            if "event" in event
        ]
        self._log_events.sort(key=lambda event: event["time"])

    def print_summary(self) -> None:
        report = self._report
        figures = " ".join(f"{name}={report[name]:.3g}" for name in FIGURES + CPU_FIGURES)
        print(f"{report['name']} seed={report['seed']} passed={report['passed']} {figures}")
        durations = [item["duration_s"] for item in report["migrations"] if item["completed"]]
        longest_s = max(durations, default=0.0)
        print(f"migrations={len(durations)}/{len(report['migrations'])} longest={longest_s:.1f}")
        latencies = [item["committed_s"] - item["due_s"] for item in self._commits if item["due_s"] >= 0]
        medians = (
            statistics.median(latencies[index : index + WINDOW_STEP_COUNT])
            for index in range(0, len(latencies), WINDOW_STEP_COUNT)
        )
        print(f"median latency per {WINDOW_STEP_COUNT} steps:", *(f"{median:.2f}" for median in medians))
        for step in report["slowest_steps"][:SLOWEST_STEP_COUNT]:
            print(self._describe_step(step))

    def _describe_step(self, step: dict) -> str:
        start_s, end_s = step["start_s"], step["start_s"] + step["service_s"]
        events = [event for event in self._log_events if start_s <= event["time"] <= end_s]
        migration_count = sum(
            start_s - item["duration_s"] < item["start_s"] < end_s for item in self._report["migrations"]
        )
        stages = {
            name: stage["stage"]
            for sample in self._status_samples
            if sample["time_s"] <= end_s
            for stage in sample["stages"]
            for name in stage["holders"] + stage["learners"]
        }
        switches = [
            f"{event['time'] - start_s:.2f}:{stages.get(event['node'])}"
            for event in events
            if event["event"] == "source_switched" and event["step"] == step["step"]
        ]
        parts = [
            f"at={start_s:.1f} stall={step['stall_s']:.2f} migrations={migration_count}",
            f"cores={self._compute_busy_cores(start_s, end_s):.0f}",
            *step["events"],
            *(f"{name}={count}" for name, count in Counter(item["event"] for item in events).most_common(3)),
        ]
        if switches:
            parts.append(f"switches={','.join(switches[:MAX_LISTED_SWITCHES])}")
        return " ".join(parts)

    def _compute_busy_cores(self, start_s: float, end_s: float) -> float:
        first = self._cpu_samples[bisect.bisect(self._cpu_samples, (start_s, 0.0)) - 1]
        last = self._cpu_samples[bisect.bisect(self._cpu_samples, (end_s, 0.0))]
        return (last[1] - first[1]) / (last[0] - first[0])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    cpu_samples = []
    with ThreadPoolExecutor(1) as pool:
        run = pool.submit(run_scenario, arguments.scenario, arguments, arguments.seed)
        while wait([run], SAMPLE_INTERVAL_S).not_done:
            cpu_samples.append((time.time(), read_busy_cpu_seconds()))
    report = run.result()
    directory = arguments.output / f"{arguments.scenario.stem}-{arguments.seed}"
    RunAnalysis(directory, report, cpu_samples).print_summary()
    return int(not report["passed"])


if __name__ == "__main__":
    sys.exit(main())
