"""`livestage replay`."""

import time
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import JsonOption
from livestage.cli.output import create_progress_bar, print_json

app = typer.Typer()


@app.command()
def run_replay(
    log_directory: Annotated[Path, typer.Argument(metavar="LOG_DIR", help="A log, or a copy of one.")],
    output: Annotated[Path, typer.Option(help="The safetensors file to write.")],
    until_step: Annotated[int | None, typer.Option(min=0, help="Stop after this step.")] = None,
    from_snapshot: Annotated[Path | None, typer.Option(help="Start from this full-state export.")] = None,
    full_state: Annotated[bool, typer.Option("--full-state", help="Include the optimizer state.")] = False,
    cores: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
    is_json: JsonOption = False,
) -> None:
    """Recompute the weights from a log and check every digest. Names the first step and stage that differ."""
    from rich.progress import MofNCompleteColumn

    from livestage.replay import replay_log

    started = time.monotonic()
    with create_progress_bar(MofNCompleteColumn(), auto_refresh=False) as progress:
        task = progress.add_task("Replaying", total=None)
        result = replay_log(
            log_directory,
            output,
            until_step,
            from_snapshot,
            full_state=full_state,
            core_count=cores,
            on_progress=lambda step, last: progress.update(task, completed=step, total=last, refresh=True),
        )
    duration_s = time.monotonic() - started
    if is_json:
        print_json(
            {
                "origin_step": result.origin_step,
                "step": result.step,
                "output": str(output),
                "duration_s": duration_s,
            }
        )
    else:
        print(
            f"Replayed {result.step - result.origin_step} steps in {duration_s:.1f} s; every digest matches. "
            f"Wrote step {result.step} to {output}."
        )
