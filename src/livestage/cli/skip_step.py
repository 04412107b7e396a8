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
        int | None, typer.Argument(min=1, help="The next step. It may be omitted while the job is halted.")
    ] = None,
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Commit the next step without an update, to pass a batch that the model fails on."""
    with create_client(config) as client:
        if step is None:
            status = client.get_status()
            if status.halt is None:
                raise InvalidInputError(
                    f"the job is {status.state.value}, not halted. To skip a step anyway, name it: "
                    f"livestage skip-step {status.head + 1}"
                )
            step = status.head + 1
        client.skip_step(step)
    if is_json:
        print_json({"step": step})
    else:
        print(f"Step {step} commits without an update.")
