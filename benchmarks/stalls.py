"""Runs scenarios over several seeds, and prints each one's figures with the worst seed's first.

    python benchmarks/stalls.py examples/scenarios/*.toml --seeds 1 2 3 4 5 --output /var/tmp/stalls
    python benchmarks/stalls.py --plot /var/tmp/stalls/evening_reclaim-1 --output journal/reclaim.png

The exit code is 0 only if every run kept the promises and had its expected outcome.
"""

import argparse
import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

FIGURES = ("max_stall_s", "baseline_step_s", "goodput", "seconds_below_two_holders", "max_drain_s")
EVENT_COLORS = {"leave": "tab:orange", "start": "tab:green", "kill": "tab:red", "drop_packets": "tab:purple"}


def run_scenario(scenario: Path, arguments: argparse.Namespace, seed: int) -> dict:
    output = arguments.output / f"{scenario.stem}-{seed}"
    command = ["livestage", "scenario", "run", str(scenario), "--seed", str(seed), "--output", str(output)]
    data = ["--data", str(arguments.data)] if arguments.data else []
    subprocess.run([sys.executable, "-m", *command, *data], stdout=subprocess.DEVNULL, check=False)
    report = json.loads((output / "report.json").read_text())
    if report["passed"]:
        (output / "final.safetensors").unlink(missing_ok=True)
        shutil.rmtree(output / "exports")
    return report


def plot_step_times(run_directory: Path, output: Path) -> None:
    from matplotlib.figure import Figure

    commits, events = (
        [json.loads(line) for line in (run_directory / name).read_text().splitlines()]
        for name in ("commits.jsonl", "events.jsonl")
    )
    steps = [
        (start_s, commit["committed_s"] - start_s)
        for previous, commit in pairwise(commits)
        if (start_s := max(commit["due_s"], previous["committed_s"])) >= 0
    ]
    figure = Figure(figsize=(9, 3.2), layout="constrained")
    axes = figure.subplots()
    axes.plot(*zip(*steps, strict=True), color="tab:blue", label="step")
    for index, (action, color) in enumerate(EVENT_COLORS.items()):
        times_s = [event["at_s"] for event in events if event["action"] == action]
        axes.plot(times_s, [0.08 + 0.12 * index] * len(times_s), "|", color=color, label=action)
    axes.set(xlabel="Time, s", ylabel="Step time, s", ylim=(0, 2.6))
    axes.legend(ncols=5, loc="upper left", frameon=False)
    figure.savefig(output, dpi=110)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenarios", type=Path, nargs="*")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4, 5])
    parser.add_argument("--parallel", type=int, default=1, help="runs at a time")
    parser.add_argument("--data", type=Path)
    parser.add_argument("--plot", type=Path, help="a finished run's directory")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    if arguments.plot:
        plot_step_times(arguments.plot, arguments.output)
    has_passed = True
    for scenario in arguments.scenarios:
        with ThreadPoolExecutor(arguments.parallel) as pool:
            reports = list(pool.map(partial(run_scenario, scenario, arguments), arguments.seeds))
        for report in sorted(reports, key=lambda report: -report["max_stall_s"]):
            figures = " ".join(f"{name}={report[name]:.3f}" for name in FIGURES)
            print(f"{scenario.stem} seed={report['seed']} passed={report['passed']} {figures}", flush=True)
            has_passed &= report["passed"]
    return int(not has_passed)


if __name__ == "__main__":
    sys.exit(main())
