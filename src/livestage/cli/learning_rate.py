"""`livestage learning-rate`."""

from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import print_json

app = typer.Typer()


@app.command()
def scale_learning_rate(
    scale: Annotated[
        float, typer.Option(min=0, help="The factor. It replaces any earlier one; 1 restores the schedule.")
    ],
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Multiply the learning rate of the model's schedule. The change is logged, and replays."""
    with create_client(config) as client:
        step = client.scale_learning_rate(scale)
    if is_json:
        print_json({"step": step})
    else:
        print(f"The learning rate is {scale:g} times the scheduled one from step {step}.")
