"""`livestage drain`."""

import sys
import time
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import escape_text, format_table, print_json, show_progress
from livestage.client import Client, WaitTimeoutError
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.nodes import ClientConfig, WorkerConfig
from livestage.protocol.status import DrainStatus
from livestage.protocol.text import format_names

EXIT_AT_RISK = 3
RELEASE_GRACE_S = 1.0

app = typer.Typer()


@app.command()
def drain_workers(
    workers: Annotated[list[str] | None, typer.Argument(metavar="[WORKER]...", help="Worker names.")] = None,
    config: ConfigOption = None,
    zones: Annotated[
        list[str] | None, typer.Option("--zone", help="Also all workers of this zone. Repeatable.")
    ] = None,
    node_path: Annotated[
        Path | None,
        typer.Option(
            "--self",
            metavar="PATH",
            exists=True,
            help="Drain one worker with its own certificate. "
            "PATH is its worker.toml, or a joined worker's data directory.",
        ),
    ] = None,
    deadline_s: Annotated[
        float, typer.Option("--deadline", min=0, metavar="SECONDS", help="When the servers will be taken.")
    ] = 60.0,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only say what would be at risk. Exits with 3 if anything is.")
    ] = False,
    is_cancel: Annotated[bool, typer.Option("--cancel", help="Cancel the drains of these workers.")] = False,
    should_wait: Annotated[
        bool, typer.Option("--wait/--no-wait", help="Wait until the servers are safe to take.")
    ] = True,
    is_json: JsonOption = False,
) -> None:
    """Move stages off servers. Exits with 0 once they are safe to take, and with 1 at the deadline.

    A drained worker stays out until it restarts or `livestage uncordon` returns it.
    """
    if is_cancel and is_dry_run:
        raise InvalidInputError("--cancel and --dry-run exclude each other")
    if (node_path is None) != bool(workers or zones):
        raise InvalidInputError("expected worker names or --zone, or else only --self")
    if node_path is None:
        client = create_client(config)
    else:
        name, own_config = _load_own_config(node_path)
        client, workers = Client(own_config), [name]
    with client:
        workers = list(dict.fromkeys([*(workers or ()), *_list_zone_workers(client, zones or [])]))
        if is_cancel:
            _cancel_drains(client, workers, is_json)
            return
        deadline = time.monotonic() + deadline_s
        statuses = client.drain_workers(workers, deadline_s, is_dry_run)
        if should_wait and not is_dry_run:
            statuses = _wait_for_release(client, statuses, deadline)
    if is_json:
        print_json(statuses)
    else:
        print(_format_statuses(statuses))
    if is_dry_run:
        raise typer.Exit(EXIT_AT_RISK if any(status.risk for status in statuses) else 0)
    if should_wait and (remaining := [status.worker for status in statuses if not status.is_released]):
        raise LivestageError(
            f"not safe to take after --deadline {deadline_s:g}: {format_names(remaining)}. "
            "The drain continues; stopping these servers now counts as a crash"
        )


def _load_own_config(path: Path) -> tuple[str, ClientConfig]:
    from livestage.provisioning.join import load_own_client_config

    if joined := load_own_client_config(path):
        return joined
    config = load_config(path / "worker.toml" if path.is_dir() else path, WorkerConfig)
    return config.name, ClientConfig(tls=config.tls, coordinators=config.coordinators)


def _list_zone_workers(client: Client, zones: list[str]) -> list[str]:
    workers = client.get_status().workers if zones else ()
    known_zones = sorted({worker.zone for worker in workers} - {""})
    for zone in zones:
        if zone not in known_zones:
            raise InvalidInputError(
                f"--zone {zone!r}: no worker has it. The zones: {format_names(known_zones) or 'none'}"
            )
    return [worker.name for worker in workers if worker.zone in zones]


def _cancel_drains(client: Client, workers: list[str], is_json: bool) -> None:
    quarantined_names = client.cancel_drain(workers)
    cancelled_names = [name for name in workers if name not in quarantined_names]
    if is_json:
        print_json({"cancelled": cancelled_names})
    elif cancelled_names:
        print(f"Cancelled: {format_names(cancelled_names)}")
    if quarantined_names:
        names = format_names(quarantined_names)
        print(f"warning: quarantined for a wrong result until `livestage uncordon`: {names}", file=sys.stderr)


def _wait_for_release(client: Client, forecast: list[DrainStatus], deadline: float) -> list[DrainStatus]:
    """Warn once for each worker at risk. A risk can first appear when the copy has measured the link."""
    workers = [status.worker for status in forecast]
    warned_workers: set[str] = set()
    with show_progress("Released") as update_progress:

        def report_statuses(statuses: list[DrainStatus]) -> None:
            for status in statuses:
                if status.risk and status.worker not in warned_workers:
                    warned_workers.add(status.worker)
                    print(escape_text(f"warning: {status.worker}: {status.risk}"), file=sys.stderr)
            update_progress(sum(status.is_released for status in statuses), len(workers))

        report_statuses(forecast)
        try:
            return client.wait_for_release(
                workers, max(deadline - time.monotonic(), RELEASE_GRACE_S), report_statuses
            )
        except WaitTimeoutError:
            return client.get_drain_statuses(workers)
        except KeyboardInterrupt:
            print("The drain continues. Repeat the command with --cancel to stop it.", file=sys.stderr)
            raise


def _format_statuses(statuses: list[DrainStatus]) -> str:
    rows = [(status.worker, _describe_release(status), _describe_risk(status)) for status in statuses]
    return format_table(("WORKER", "RELEASE", "RISK"), rows)


def _describe_risk(status: DrainStatus) -> str:
    if status.risk is None and status.assumed_link_mbps is not None:
        return (
            f"unknown: no link has been measured, and the forecast assumes {status.assumed_link_mbps:g} Mbps"
        )
    return status.risk or "-"


def _describe_release(status: DrainStatus) -> str:
    if status.is_released:
        return "safe to take"
    return "uncertain" if status.risk else f"expected in {status.expected_release_s:.1f} s"
