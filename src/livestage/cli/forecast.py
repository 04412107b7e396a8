"""`livestage forecast`: a forecaster's next values for each series, from the fleet or a snapshot, as CSV."""

import contextlib
import enum
import functools
import os
import shutil
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.cli.csv_options import DEFAULT_SCHEMA, add_csv_options
from livestage.cli.options import ConfigOption, WindowJobOption, create_client, require_option
from livestage.cli.output import escape_text
from livestage.cli.repetition import run_periodically
from livestage.feed.locations import SOURCE_HELP, Location, parse_location
from livestage.feed.notices import print_notice
from livestage.feed.schema import Schema
from livestage.protocol.errors import InvalidInputError, LivestageError

if TYPE_CHECKING:
    from livestage.forecasting.fleet_forecast import FleetForecaster, Refresh
    from livestage.forecasting.forecast_server import ForecastServer

DEFAULT_EVERY_S = 300.0

app = typer.Typer()


class Precision(enum.StrEnum):
    FLOAT32 = "float32"
    INT8 = "int8"


@app.command()
@add_csv_options
def write_forecast(
    source: Annotated[str, typer.Option("--data", help=SOURCE_HELP)],
    snapshot: Annotated[
        Path | None,
        typer.Argument(
            help="An export of the built-in forecaster or a WindowModel. Default: the running job."
        ),
    ] = None,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="The file to write. Default: standard output.")
    ] = None,
    job: WindowJobOption = None,
    config: ConfigOption = None,
    matmul_precision: Annotated[
        Precision, typer.Option(help="int8 is several times as fast in a large model, and approximate.")
    ] = Precision.FLOAT32,
    follow: Annotated[
        bool, typer.Option("--follow", "-f", help="Keep reading new rows, and refresh the forecasts.")
    ] = False,
    every_s: Annotated[
        float | None,
        typer.Option("--every", min=1, metavar="SECONDS", help="Between two refreshes. Default: 300."),
    ] = None,
    stale_after_s: Annotated[
        float | None,
        typer.Option(
            "--stale-after",
            min=1,
            metavar="SECONDS",
            help="The age of a series' last value that makes it stale. Default: 3 intervals and 2 refreshes.",
        ),
    ] = None,
    listen: Annotated[
        str | None,
        typer.Option(
            metavar="[HOST:]PORT", help="Serve the forecasts. Loopback, unless with all TLS options."
        ),
    ] = None,
    tls_certificate: Annotated[
        Path | None, typer.Option(help="The PEM certificate chain of --listen.")
    ] = None,
    tls_key: Annotated[Path | None, typer.Option(help="Its unencrypted key.")] = None,
    tls_client_authority: Annotated[
        Path | None, typer.Option(help="Serve only clients with a certificate of this authority.")
    ] = None,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=1, help="Seconds for one call of the model on a holder.")
    ] = 300.0,
    stated_schema: Schema = DEFAULT_SCHEMA,
) -> None:
    """Write the values that follow each series, as CSV with the columns series, time and value.

    Without a snapshot, they come from one committed step of the running job, with step and issued_at.
    """
    from livestage.feed.files.opening import check_path

    tls_options = {"--tls-certificate": tls_certificate, "--tls-key": tls_key}
    require_option("a snapshot", snapshot is not None, {"--job": job})
    require_option("the running job, and so no snapshot", snapshot is None, {"--follow": follow or None})
    require_option(
        "--follow", follow, {"--every": every_s, "--stale-after": stale_after_s, "--listen": listen}
    )
    require_option("--output or --listen", bool(output or listen), {"--follow": follow or None})
    tls_options["--tls-client-authority"] = tls_client_authority
    require_option("--listen", listen is not None, tls_options)
    require_option("--tls-certificate and --tls-key", bool(tls_certificate and tls_key), tls_options)
    check_path(data := parse_location(source))
    if output is not None:
        _check_output(output, data, follow)
    if snapshot is not None:
        _write_output(output, _forecast_from_snapshot(snapshot, job, matmul_precision, data, stated_schema))
        return

    from livestage.forecasting.collector import load_collector
    from livestage.forecasting.fleet_forecast import FleetForecaster
    from livestage.forecasting.windows import state_known_columns

    with contextlib.ExitStack() as stack:
        server = None
        if listen is not None:
            from livestage.forecasting.forecast_server import ForecastServer, create_tls_context

            context = None
            if tls_certificate is not None and tls_key is not None:
                context = create_tls_context(tls_certificate, tls_key, tls_client_authority)
            server = ForecastServer(listen, context)
            stack.enter_context(server.serve_requests())
        forecaster = FleetForecaster(
            stack.enter_context(create_client(config)),
            matmul_precision=matmul_precision.value,
            timeout_s=timeout_s,
            on_retry=lambda cause: print_notice(f"repeating the refresh: {escape_text(cause)}"),
        )
        if follow:
            every_s = every_s or DEFAULT_EVERY_S
            _follow_source(forecaster, data, stated_schema, output, server, every_s, stale_after_s)
        else:
            collector = load_collector(data, state_known_columns(stated_schema, forecaster.options))
            refresh = functools.partial(forecaster.forecast_series, lambda _: collector.iterate_series())
            run_periodically(lambda: _write_output(output, _format_refresh(refresh())), None)


def _check_output(output: Path, data: Location, follow: bool) -> None:
    if isinstance(data, Path) and output.exists() and data.exists() and output.samefile(data):
        raise InvalidInputError(f"--output is {str(output)!r}, which would overwrite --data")
    directory = data.resolve() if isinstance(data, Path) and data.is_dir() else None
    if follow and directory and output.resolve().is_relative_to(directory):
        raise InvalidInputError(f"--output is {str(output)!r}, inside --data, which would read it as series")
    if output.is_dir() or not output.parent.is_dir():
        raise InvalidInputError(f"--output is {str(output)!r}, expected a file in an existing directory")


def _forecast_from_snapshot(
    snapshot: Path, job: Path | None, precision: Precision, data: Location, schema: Schema
) -> bytes:
    from livestage.forecasting.collector import load_collector
    from livestage.forecasting.evaluation import load_forecaster
    from livestage.forecasting.forecast import format_csv, iterate_forecasts, list_columns
    from livestage.forecasting.windows import state_known_columns

    forecaster = load_forecaster(snapshot, job, "int8" if precision is Precision.INT8 else "float32")
    schema = state_known_columns(schema, forecaster.options)
    rows = iterate_forecasts(forecaster, load_collector(data, schema).iterate_series())
    return format_csv(list_columns(forecaster.options), (row.get_cells() for row in rows))


def _follow_source(
    forecaster: "FleetForecaster",
    data: Location,
    schema: Schema,
    output: Path | None,
    server: "ForecastServer | None",
    every_s: float,
    stale_after_s: float | None,
) -> None:
    from livestage.forecasting.forecast import MissingKnownValuesError
    from livestage.forecasting.forecast_server import PublishedRefresh
    from livestage.forecasting.live_series import StalenessTracker, follow_series

    series = follow_series(data, schema, forecaster.options)
    tracker = StalenessTracker(every_s, stale_after_s)
    published: PublishedRefresh | None = None

    def refresh_forecasts() -> None:
        nonlocal published
        start_time = time.monotonic()
        try:
            refresh = forecaster.forecast_series(series.iterate_series)
            stale_times = tracker.compute_stale_times(refresh.forecasts)
            published = PublishedRefresh(refresh, stale_times, time.monotonic() - start_time)
            if server is not None:
                server.published = published
            if output is not None:
                _write_output(output, _format_refresh(refresh, stale_times))
        except (LivestageError, OSError) as error:
            if server is not None:
                server.failure_count += 1
            if output is not None and published is not None and not isinstance(error, OSError):
                # The file's `is_stale` must not stay false while refreshes fail.
                _write_output(output, _format_refresh(published.refresh, published.stale_times))
            if isinstance(error, MissingKnownValuesError):
                raise LivestageError(str(error)) from error  # `run_periodically` repeats this class.
            raise
        print_notice(
            f"step {refresh.step}: {len(stale_times)} series, {published.count_stale_series()} stale, "
            f"in {published.duration_s:.1f} s"
        )

    run_periodically(refresh_forecasts, every_s)


def _format_refresh(refresh: "Refresh", stale_times: list[float] | None = None) -> bytes:
    from livestage.forecasting.forecast import format_csv, format_unix_time

    header = [*refresh.columns, "step", "issued_at"]
    columns: list[tuple[object, ...]]
    columns = [(refresh.step, format_unix_time(refresh.issue_time))] * len(refresh.forecasts)
    if stale_times is not None:
        header.append("is_stale")
        now = time.time()
        columns = [(*columns[0], "true" if now >= stale_time else "false") for stale_time in stale_times]
    pairs = zip(refresh.forecasts, columns, strict=True)
    return format_csv(
        header, (row.get_cells() + extra for forecast, extra in pairs for row in forecast.iterate_rows())
    )


def _write_output(output: Path | None, text: bytes) -> None:
    """A reader of a regular file finds either the old or the new contents, also after a power loss."""
    from livestage.storage.files import LocalFileSystem, publish_file

    if output is None:
        sys.stdout.write(text.decode())
    elif output.exists() and not output.is_file():
        output.write_bytes(text)
    else:
        path = output.resolve()
        temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
        try:
            temporary_path.write_bytes(text)
            if path.exists():
                shutil.copymode(path, temporary_path)
            publish_file(LocalFileSystem(path.parent), temporary_path.name, path.name)
        finally:
            temporary_path.unlink(missing_ok=True)
