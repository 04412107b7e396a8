"""`livestage demo`."""

import contextlib
import signal
import tempfile
from pathlib import Path
from typing import Annotated

import typer

app = typer.Typer()


@app.command()
def run_demo(
    data: Annotated[
        Path | None, typer.Option(help="A CSV file or directory. Default: generated traffic.")
    ] = None,
    output: Annotated[
        Path | None, typer.Option(help="Keep the report, the log and the weights here.")
    ] = None,
) -> None:
    """Train the forecaster through a slow server, a reclaim and a crash, then forecast and replay."""
    from livestage.testbed.namespaces import isolate_process
    from livestage.testbed.network import find_network_problem
    from livestage.testbed.scenarios.demo import DEMO_SCENARIO, INTRODUCTION

    print(INTRODUCTION)
    if (problem := find_network_problem()) is None:
        isolate_process()  # Before NumPy starts threads.
        print("Each server has its own network namespace, and a 10 Mbit/s link that the kernel shapes.\n")
    else:
        print(f"Running on loopback under the workers' own 10 Mbit/s bandwidth cap ({problem}).\n")

    from livestage.testbed.scenarios.demo_runner import DemoRunner
    from livestage.testbed.scenarios.progress import ProgressDisplay, format_summary
    from livestage.testbed.scenarios.runner import RunOptions

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        directory = output or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="livestage-demo-")))
        display = stack.enter_context(ProgressDisplay(DEMO_SCENARIO.duration_s, line_interval_s=2.0))
        options = RunOptions(
            output_directory=directory, data_path=data, store="sqlite", is_loopback=problem is not None
        )
        report = DemoRunner(DEMO_SCENARIO, options, display.print_message, display.show_progress).run()
    print(f"\n{format_summary(report)}")
    if output is not None:
        print(f"  report         {output / 'report.html'}")
    raise typer.Exit(0 if report["passed"] else 1)
