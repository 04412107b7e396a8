"""`livestage skip-step`."""

from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import print_json
from livestage.protocol.errors import InvalidInputError

app = typer.Typer()


@app.command()
def skip_step(
    step: Annotated[
        int | None, typer.Argument(min=1, help="The step. Default: the one after the last commit.")
    ] = None,
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Commit a step without an update, to pass a batch that the model fails or hangs on.

    It is refused unless that step is halted for a reason that a skip removes, or is slow on every holder.
    """
    with create_client(config) as client:
        if step is None:
            status = client.get_status()
            if status.halt is None and not status.slow_stages:
                raise InvalidInputError(f"no step was skipped: the job is {status.state.value}, not halted")
            step = status.head + 1
        client.skip_step(step)
    if is_json:
        print_json({"step": step})
    else:
        print(f"Step {step} commits without an update.")
