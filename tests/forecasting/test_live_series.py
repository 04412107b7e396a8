"""The parts of `livestage forecast --follow` that need no fleet."""

import contextlib
import ssl
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from livestage.cli import forecast as command
from livestage.feed.schema import Schema
from livestage.forecasting import collector, live_series, series_store
from livestage.forecasting.dataset import load_series
from livestage.forecasting.fleet_forecast import Refresh
from livestage.forecasting.forecast import SeriesForecast, iterate_forecasts
from livestage.forecasting.forecast_server import ForecastServer, PublishedRefresh, create_tls_context
from livestage.forecasting.live_series import StalenessTracker
from livestage.forecasting.series import TimeAxis
from livestage.forecasting.time_scales import SECONDS
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.testbed.ports import reserve_port
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.identity import CertificateRole
from tests.forecasting.serving import append_rows, follow_source, send_request, wait_until

END_TIME = 1_700_000_000
OPTIONS = SimpleNamespace(context_length=200, horizon=200, log_scale=False)
ECHO_FORECASTER = SimpleNamespace(options=OPTIONS, predict_values=lambda history, *_: history)


@pytest.fixture
def follow_file():
    with contextlib.ExitStack() as stack:
        yield lambda path, schema=None: stack.enter_context(follow_source(path, schema or Schema(), OPTIONS))


@pytest.mark.parametrize(("column", "rows_per_slot"), [("load", 1), ("load", 5), ("ifHCInOctets", 1)])
def test_followed_series_have_the_history_of_a_whole_read_in_bounded_memory(
    tmp_path, follow_file, column, rows_per_slot
):
    (path := tmp_path / "rows.csv").write_text(f"time,cell,{column}\n")
    generator, live, schema = np.random.default_rng(0), None, Schema(interval=60 * rows_per_slot)
    values = generator.integers(100, 200, (3 * (part_length := 1000 * rows_per_slot), 2))
    values = values.cumsum(axis=0) if column != "load" else values
    for stop in range(part_length, len(values) + 1, part_length):
        with path.open("a") as file:
            for index in range(stop - part_length, stop):
                gap_value = "" if index >= stop - 3 * rows_per_slot else values[index, 1]
                file.write(
                    f"{END_TIME + 60 * index},a,{values[index, 0]}\n{END_TIME + 60 * index},b,{gap_value}\n"
                )
        live = live or follow_file(path, schema)
        expected = list(iterate_forecasts(ECHO_FORECASTER, load_series(path, schema)))
        wait_until(lambda: list(iterate_forecasts(ECHO_FORECASTER, live.iterate_series(OPTIONS))) == expected)  # noqa: B023
        assert [400 <= series.slot_count < 410 for series in live.iterate_series(OPTIONS)] == [True, True]
    with pytest.raises(InvalidInputError, match="start this command again"):
        next(live.iterate_series(SimpleNamespace(context_length=401, horizon=1)))


def test_invalid_row_ends_the_refreshes(tmp_path, follow_file):
    def has_failed():
        try:
            return not list(live.iterate_series(OPTIONS))
        except LivestageError as error:
            assert isinstance(error, InvalidInputError) and "line 42" in str(error)
            return True

    append_rows(path := tmp_path / "rows.csv", ["cell1"], range(40), END_TIME)
    live = follow_file(path)
    assert len(list(live.iterate_series(OPTIONS))) == 1
    with path.open("a") as file:
        file.write("1,2,3,4,5\n")
    wait_until(has_failed)


def test_series_do_not_depend_on_the_sizes_in_which_they_are_stored_and_moved(tmp_path, monkeypatch):
    for index, slots in enumerate([range(100, 200), range(120), range(200, 300)]):
        append_rows(tmp_path / f"{index}.csv", [f"cell{n}" for n in range(20 + 5 * index)], slots, END_TIME)
    expected = list(iterate_forecasts(ECHO_FORECASTER, load_series(tmp_path)))
    monkeypatch.setattr(collector, "MAX_PENDING_CELLS", 1)
    monkeypatch.setattr(series_store, "MAX_MOVED_COUNT", 150)
    assert list(iterate_forecasts(ECHO_FORECASTER, load_series(tmp_path))) == expected


def create_forecast(name, last_time, scale=SECONDS):
    return SeriesForecast(name, TimeAxis(last_time, 60.0, scale), ["1", "2"], np.array([[1.5], [np.nan]]))


@pytest.mark.parametrize(("stale_after_s", "limit_s", "index_limit_s"), [(None, 200, 20), (7, 7, 7)])
def test_age_counts_from_the_last_value_or_from_its_arrival(
    monkeypatch, stale_after_s, limit_s, index_limit_s
):
    def compute_stale_times(now, last_index):
        monkeypatch.setattr("livestage.forecasting.live_series.time", SimpleNamespace(time=lambda: now))
        forecasts = [create_forecast("past", 900), create_forecast("future", 5000)]
        return tracker.compute_stale_times([*forecasts, create_forecast("index", last_index, None)])

    tracker, expected = StalenessTracker(10, stale_after_s), [900 + limit_s, 1000 + limit_s]
    assert compute_stale_times(1000, 5) == compute_stale_times(1010, 5) == [*expected, -np.inf]
    assert compute_stale_times(1020, 6) == compute_stale_times(1030, 6) == [*expected, 1020 + index_limit_s]


def test_output_file_becomes_stale_while_refreshes_fail(tmp_path, monkeypatch, follow_file):
    clock, output = SimpleNamespace(time=lambda: END_TIME, monotonic=float), tmp_path / "forecasts.csv"
    refresh = Refresh(7, END_TIME, [create_forecast("a", END_TIME)], ["series", "time", "value"])
    forecast_series = Mock(side_effect=[refresh, LivestageError("the job is halted")])
    append_rows(data := tmp_path / "rows.csv", ["cell1"], range(40), END_TIME)
    monkeypatch.setattr(live_series, "follow_series", lambda *_: follow_file(data))
    monkeypatch.setattr(command, "time", clock)
    monkeypatch.setattr(command, "run_periodically", run_periodically := Mock())
    forecaster = SimpleNamespace(options=OPTIONS, forecast_series=forecast_series)
    command._follow_source(forecaster, data, Schema(), output, None, 1, 60)
    (refresh_forecasts := run_periodically.call_args.args[0])()
    assert (text := output.read_text()).count(",false\n") == 2
    clock.time = lambda: END_TIME + 60
    with pytest.raises(LivestageError, match="halted"):
        refresh_forecasts()
    assert output.read_text() == text.replace(",false\n", ",true\n")


def test_server_marks_a_forecast_that_became_stale_after_its_refresh(monkeypatch):
    server, clock = ForecastServer(str(port := reserve_port()), None), SimpleNamespace(time=lambda: 100)
    monkeypatch.setattr("livestage.forecasting.forecast_server.time", clock)
    path = "/v1/forecasts?series=a%2Cb+c/load"
    with server.serve_requests():
        assert send_request(port, path)[0] == 503
        assert "livestage_forecast_series 0.0" in send_request(port, "/metrics")[1]
        refresh = Refresh(7, 60, [create_forecast("a,b c/load", 0)], ["series", "time", "value"])
        server.published = PublishedRefresh(refresh, [150], 1.0)
        columns = {"step": 7, "issued_at": "1970-01-01T00:01:00Z"}
        for now, is_stale in [(100, False), (150, True)]:
            clock.time = lambda: now  # noqa: B023
            rows = [
                {"series": "a,b c/load", "time": label, "value": value, "is_stale": is_stale} | columns
                for label, value in [("1", 1.5), ("2", None)]
            ]
            assert send_request(port, path) == (200, columns | {"forecasts": rows})
            assert f"livestage_forecast_stale_series {float(is_stale)}" in send_request(port, "/metrics")[1]
        assert send_request(port, "/v1/forecasts")[0] == 400
        assert send_request(port, "/v1/forecasts?" + f"series={'long-name' * 20}&" * 256)[0] == 404
        assert send_request(port, f"{path}&series=other")[0] == 404
        hosts = ["localhost", f"[::1]:{port}", "[::1]", f"example.invalid:{port}"]
        assert [send_request(port, path, {"Host": host})[0] for host in hosts] == [200, 200, 200, 403]
        with (
            pytest.raises(InvalidInputError, match="in use"),
            ForecastServer(str(port), None).serve_requests(),
        ):
            pass


def test_server_needs_tls_beyond_loopback_and_can_require_a_client_certificate(tmp_path):
    with pytest.raises(InvalidInputError, match="not a loopback address"):
        ForecastServer("192.0.2.1:8080", None)
    authority = CertificateAuthority.create(tmp_path)
    tls = authority.issue_certificate("forecasts", CertificateRole.WORKER, tmp_path / "server", ["127.0.0.1"])
    with pytest.raises(InvalidInputError, match="--tls-client-authority"):
        ForecastServer("192.0.2.1:8080", create_tls_context(tls.certificate, tls.key, None))
    with pytest.raises(InvalidInputError, match="cannot be loaded"):
        create_tls_context(tls.certificate, tls.certificate, None)
    port, context = reserve_port(), ssl.create_default_context(cafile=tls.authority)
    with ForecastServer(
        str(port), create_tls_context(tls.certificate, tls.key, tls.authority)
    ).serve_requests():
        with pytest.raises((ssl.SSLError, ConnectionError)):
            send_request(port, "/metrics", context=context)
        context.load_cert_chain(tls.certificate, tls.key)
        assert send_request(port, "/metrics", context=context)[0] == 200


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("snapshot --follow -o out", "--follow needs the running job"),
        ("--job job.toml", "--job needs a snapshot"),
        ("--every 5", "--every needs --follow"),
        ("--listen 8080", "--listen needs --follow"),
        ("--follow", "--follow needs --output or --listen"),
        ("--follow -o out --tls-key key", "--tls-key needs --listen"),
        ("--follow --listen 8080 --tls-client-authority ca", "needs --tls-certificate and --tls-key"),
        ("--follow -o data/out.csv", "inside --data"),
        ("-o absent/out.csv", "expected a file in an existing directory"),
    ],
)
def test_options_that_do_not_fit_are_refused(tmp_path, monkeypatch, arguments, message):
    (tmp_path / "data").mkdir()
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InvalidInputError, match=message):
        command.app(["--data", "data", *arguments.split()], standalone_mode=False)


def test_output_is_replaced_whole_and_keeps_its_link_and_mode(tmp_path):
    (target := tmp_path / "target").write_bytes(b"old")
    target.chmod(0o640)
    (link := tmp_path / "link").symlink_to(target)
    with link.open("rb") as reader:
        command._write_output(link, b"new")
        assert (reader.read(), target.read_bytes(), target.stat().st_mode & 0o777) == (b"old", b"new", 0o640)
    assert link.is_symlink() and len(list(tmp_path.iterdir())) == 2
