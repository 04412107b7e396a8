"""`livestage dashboard`."""

import contextlib
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, create_client

app = typer.Typer()


@app.command()
def serve_dashboard(
    config: ConfigOption = None,
    port: Annotated[
        int, typer.Option(min=0, max=65535, help="The loopback port. 0 picks a free one.")
    ] = 7480,
) -> None:
    """Print a URL at which a browser on this host sees the live dashboard. It is read-only."""
    from livestage.client.dashboard_proxy import DashboardProxy

    with create_client(config) as client, DashboardProxy(client, port) as proxy:
        print(proxy.url, flush=True)
        with contextlib.suppress(KeyboardInterrupt):
            proxy.serve_forever()
