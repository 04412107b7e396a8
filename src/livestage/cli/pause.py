"""`livestage pause`."""

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import print_json

app = typer.Typer()


@app.command()
def pause_training(config: ConfigOption = None, is_json: JsonOption = False) -> None:
    """Stop after the steps in progress. Batches queue meanwhile, and drains and exports still work."""
    with create_client(config) as client:
        step = client.pause_training()
    if is_json:
        print_json({"step": step})
    else:
        print(f"Paused: step {step} will not start.")
