"""`livestage trace`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import escape_text, format_table, print_json

if TYPE_CHECKING:
    from livestage.client.tracing.critical_path import StepAccount

_LISTED_LOCATION_COUNT = 3

app = typer.Typer()


@app.command()
def trace_steps(
    output: Annotated[
        Path | None, typer.Argument(help="A JSON file to write, for Perfetto or chrome://tracing.")
    ] = None,
    config: ConfigOption = None,
    step: Annotated[int | None, typer.Option(help="The last step to trace. Default: the head.")] = None,
    step_count: Annotated[int, typer.Option("--steps", min=1, max=100, help="How many steps.")] = 1,
    is_json: JsonOption = False,
) -> None:
    """Show where the time of recent steps went, from the first stage's start to the last vote."""
    from livestage.client.tracing import report

    with create_client(config) as client:
        result = report.trace_steps(client, step, step_count)
    for name, error in result.worker_errors.items():
        print(escape_text(f"warning: the trace lacks {name}: {error}"), file=sys.stderr)
    if is_json:
        print_json({"steps": result.accounts, "worker_errors": result.worker_errors})
    else:
        print("\n\n".join(map(_format_account, result.accounts)))
    if output is not None:
        output.write_bytes(result.chrome_trace)


def _format_account(account: "StepAccount") -> str:
    rows = [
        (part.name, f"{part.duration_s * 1e3:8.1f}", f"{part.duration_s / account.duration_s:5.0%}")
        for part in account.parts
        if part.duration_s
    ]
    lines = [
        f"Step {account.step}: {account.duration_s * 1e3:.1f} ms on the critical path",
        format_table(["PART", "      MS", "SHARE"], rows),
    ]
    for title, shares in (("workers", account.workers), ("links", account.links)):
        items = [f"{share.name} {share.duration_s * 1e3:.1f} ms" for share in shares[:_LISTED_LOCATION_COUNT]]
        lines.append(f"Slowest {title}: {', '.join(items) or 'none'}")
    return "\n".join(lines)
