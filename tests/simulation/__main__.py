"""`python -m tests.simulation`: replay a seed, sweep a range of seeds, or merge summaries."""

import os
from collections import Counter
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tests.simulation.profiles import PROFILES, run_seed
from tests.simulation.sweep import Summary, merge_summaries, run_sweep

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
Servers = Annotated[int | None, typer.Option(min=20, help="Fleet size. Default: a small one, from the seed.")]
Profile = Annotated[str | None, typer.Option(help=f"One of {', '.join(PROFILES)}. Default: from the seed.")]
Output = Annotated[Path | None, typer.Option(help="Where to write the JSON summary.")]


@app.command("replay")
def replay_seed(
    seed: int,
    servers: Servers = None,
    profile: Profile = None,
    messages: Annotated[str, typer.Option(help="Message types to trace, such as Vote,View, or all.")] = "",
) -> None:
    """Run one seed and print its trace."""
    result = run_seed(seed, servers, profile, print, tuple(filter(None, messages.split(","))))
    print(f"{result.commit_count} commits in {result.virtual_s:.0f} virtual s and {result.cpu_s:.2f} CPU s")
    print(": ".join(result.violation or ["passed"]))
    raise typer.Exit(result.violation is not None)


@app.command("sweep")
def sweep_seeds(
    first_seed: int,
    seed_count: int,
    servers: Servers = None,
    profile: Profile = None,
    processes: Annotated[int, typer.Option(min=1)] = len(os.sched_getaffinity(0)),
    output: Output = None,
) -> None:
    """Run SEED_COUNT seeds from FIRST_SEED on."""
    report_summary(run_sweep(range(first_seed, first_seed + seed_count), servers, profile, processes), output)


@app.command("merge")
def merge_files(paths: list[Path], output: Output = None) -> None:
    """Combine the summaries of several sweeps."""
    summaries = (msgspec.json.decode(path.read_bytes(), type=Summary) for path in paths)
    report_summary(merge_summaries(summaries), output)


def report_summary(summary: Summary, output: Path | None) -> None:
    if output is not None:
        output.write_bytes(summary.encode())
    kinds = dict(Counter(failure.kind for failure in summary.failures))
    print(
        f"{summary.seed_count} seeds, {summary.commit_count} commits, {summary.cpu_s:.0f} CPU s, "
        f"{len(summary.failures)} failures {kinds or ''}"
    )
    raise typer.Exit(bool(summary.failures))


if __name__ == "__main__":
    app()
