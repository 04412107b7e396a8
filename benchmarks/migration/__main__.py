"""`python -m benchmarks.migration run strategy pacing --output DIR`, then `... report DIR`.

Every case runs once per seed, and all cases of a seed run before the next seed, so the forms alternate.
"""

import json
import shutil
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import typer

from benchmarks.migration.cases import COMPARISONS, Case
from benchmarks.migration.risk import format_risk_table

RUN_TIMEOUT_S = 1500
_MIGRATION_COLUMNS = {
    "Migration, s": ("migration_s", 1, 1),
    "Stall, s": ("max_stall_s", 1, 2),
    "Median stall, s": ("median_stall_s", 1, 2),
    "Goodput, %": ("goodput", 100, 0),
    "Sent / state": ("sent_ratio", 1, 2),
}
_COLUMNS = {
    "strategy": {
        **{title: column for title, column in _MIGRATION_COLUMNS.items() if title != "Median stall, s"},
        "Rounds": ("round_count", 1, 0),
    },
    "holders": {
        "Stall, s": ("max_stall_s", 1, 2),
        "CPU, ms": ("cpu_s_per_holder_step", 1e3, 0),
        "Network, kB": ("network_bytes_per_holder_step", 1e-3, 0),
    },
    "disk": {
        "Steps per checkpoint": ("checkpoint_interval_steps", 1, 0),
        "MB per step": ("steady_disk_bytes_per_step", 1e-6, 0),
        "TB per day": ("steady_disk_bytes_per_step", 43_200e-12, 2),
        "Restart, s": ("restart_s", 1, 1),
    },
}
"""Each title's figure, its factor and its decimal places."""

app = typer.Typer(add_completion=False)


def run_once(case: Case, seed: int, output: Path) -> None:
    directory = output / f"{case.name}.{seed}"
    result_path = output / f"{directory.name}.json"
    if result_path.exists():
        return
    arguments = [msgspec.json.encode(case).decode(), str(seed), str(directory)]
    command = [sys.executable, "-m", "benchmarks.migration.run", *arguments]
    process = subprocess.run(command, capture_output=True, text=True, timeout=RUN_TIMEOUT_S, check=False)
    if process.returncode:
        print(f"{directory.name} failed: {process.stderr[-2000:]}", flush=True)
        return
    result_path.write_text(process.stdout)
    shutil.rmtree(directory / "log")
    (directory / "final.safetensors").unlink(missing_ok=True)
    print(directory.name, process.stdout, end="", flush=True)


def format_figure(results: list[dict], figure: str, factor: float, decimal_count: int) -> str:
    """Return the median, and the worst run in parentheses."""
    values = [factor * result[figure] for result in results]
    worst = min(values) if figure == "goodput" else max(values)
    median_text, worst_text = (f"{value:.{decimal_count}f}" for value in (statistics.median(values), worst))
    return median_text if median_text == worst_text else f"{median_text} ({worst_text})"


def format_table(comparison: str, output: Path) -> str:
    cases, columns = COMPARISONS[comparison], _COLUMNS.get(comparison, _MIGRATION_COLUMNS)
    fields = [name for name in Case.__struct_fields__ if len({getattr(case, name) for case in cases}) > 1]
    columns = {**columns, "Host load": ("load_average", 1, 0)}
    fields.sort(key=lambda name: name == "form")
    rows = [[*fields, "Runs", *columns, "Failures"], ["---"] * (len(fields) + len(columns) + 2)]
    for case in cases:
        if results := [json.loads(path.read_text()) for path in sorted(output.glob(f"{case.name}.*.json"))]:
            failures = [violation["promise"] for result in results for violation in result["violations"][:1]]
            failures += ["replay" for result in results if not result["replay_matches"]]
            if case.form != "undisturbed" and case.event == "leave":
                failures += ["not completed" for result in results if not result["is_completed"]]
            rows.append(
                [
                    *(str(getattr(case, name) or case.link_gbps) for name in fields),
                    str(len(results)),
                    *(format_figure(results, *column) for column in columns.values()),
                    ", ".join(f"{name} ({failures.count(name)})" for name in dict.fromkeys(failures)),
                ]
            )
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


@app.command("run")
def run_comparisons(
    comparisons: list[str], output: Path = Path("migration-results"), runs: int = 3, parallel: int = 4
) -> None:
    """Run COMPARISONS: strategy, pacing, delay, sources, holders, disk. Finished runs are not repeated."""
    if unknown := [name for name in comparisons if name not in COMPARISONS]:
        raise typer.BadParameter(f"comparisons has {unknown}; expected some of {list(COMPARISONS)}")
    output.mkdir(parents=True, exist_ok=True)
    cases = dict.fromkeys(case for name in comparisons for case in COMPARISONS[name])
    with ThreadPoolExecutor(parallel) as pool:
        futures = [pool.submit(run_once, case, seed, output) for seed in range(1, runs + 1) for case in cases]
    for future in futures:
        future.result()
    for name in comparisons:
        print(f"\n{name}\n\n{format_table(name, output)}")


@app.command("report")
def print_report(output: Path) -> None:
    """Print the median and the worst value of each figure, for all runs in OUTPUT."""
    for name in COMPARISONS:
        print(f"{name}\n\n{format_table(name, output)}\n")


@app.command("risk")
def print_risk() -> None:
    """Print the exact probability that a simultaneous crash stops the job."""
    print(format_risk_table())


if __name__ == "__main__":
    app()
