"""`livestage resume`."""

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import print_json

app = typer.Typer()


@app.command()
def resume_training(config: ConfigOption = None, is_json: JsonOption = False) -> None:
    """Continue after `livestage pause`."""
    with create_client(config) as client:
        step = client.resume_training()
    if is_json:
        print_json({"step": step})
    else:
        print(f"Resumed from step {step}.")
