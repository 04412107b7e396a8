"""`livestage scenario`: run a fault scenario, or check a recorded history."""

import signal
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import JsonOption, Store
from livestage.cli.output import print_json

app = typer.Typer(help="Run a fault scenario on real processes and check the promises.", no_args_is_help=True)


@app.command("run")
def run_scenario(
    file: Annotated[Path, typer.Argument(help="The scenario's TOML file.")],
    output: Annotated[Path, typer.Option(help="The directory for the report, the log and the snapshots.")],
    data: Annotated[
        Path | None, typer.Option(help="A CSV file or directory. Default: generated traffic.")
    ] = None,
    schema: Annotated[
        Path | None, typer.Option(help="A TOML file with keys of the schema of --data.")
    ] = None,
    seed: Annotated[int | None, typer.Option(min=0, max=2**32 - 1, help="Replaces the file's seed.")] = None,
    store: Annotated[Store, typer.Option(help="The metadata store.")] = Store.ETCD,
    work_directory: Annotated[
        Path | None, typer.Option(help="Where the nodes' disks go. Default: the output directory.")
    ] = None,
    keep_disks: Annotated[bool, typer.Option("--keep-disks", help="Do not delete the nodes' disks.")] = False,
    loopback: Annotated[
        bool, typer.Option("--loopback", help="Use the workers' bandwidth cap instead of network namespaces.")
    ] = False,
    core_count: Annotated[
        int | None,
        typer.Option(min=1, max=256, help="Threads for each worker's tensor math. Default: cores / workers."),
    ] = None,
) -> None:
    """Run a scenario. Exits 0 only if every promise held and the outcome is the expected one."""
    import msgspec

    from livestage.testbed.namespaces import NamespaceError, isolate_process
    from livestage.testbed.scenarios.schema import load_scenario

    scenario = load_scenario(file)
    if seed is not None:
        scenario = msgspec.structs.replace(scenario, seed=seed)
    if not loopback:
        try:
            isolate_process()  # Before NumPy starts threads.
        except NamespaceError as error:
            raise NamespaceError(f"{error}. --loopback runs without namespaces") from error

    from livestage.testbed.scenarios.progress import ProgressDisplay, format_summary
    from livestage.testbed.scenarios.runner import RunOptions, ScenarioRunner

    options = RunOptions(
        output_directory=output,
        data_path=data,
        schema_path=schema,
        store=store.value,
        work_directory=work_directory,
        should_keep_disks=keep_disks,
        is_loopback=loopback,
        core_count=core_count,
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ProgressDisplay(scenario.duration_s, line_interval_s=10.0) as display:
        report = ScenarioRunner(scenario, options, display.print_message, display.show_progress).run()
    print(f"\n{format_summary(report)}\n  report         {output / 'report.html'}")
    raise typer.Exit(0 if report["passed"] else 1)


@app.command("check")
def check_recorded_history(
    directory: Annotated[Path, typer.Argument(help="A directory with history.json, log/ and the snapshots.")],
    is_json: JsonOption = False,
) -> None:
    """Check promises P1 to P6 on a recorded history. Exits 0 only if all held."""
    from livestage.testbed.checking.checker import check_history
    from livestage.testbed.checking.evidence import collect_evidence
    from livestage.testbed.checking.history import load_history

    history = load_history(directory)
    violations = check_history(history, collect_evidence(directory, history))
    if is_json:
        print_json(violations)
    else:
        for violation in violations:
            print(f"{violation.promise}: {violation.message}")
        print(f"{len(violations)} violations in {len(history.commits)} steps")
    raise typer.Exit(1 if violations else 0)
