"""No command and no method of the client takes a URL for a local path."""

import importlib
import inspect
from pathlib import Path
from unittest.mock import Mock

import pytest

from livestage.cli.main import COMMANDS
from livestage.client import Client
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.protocol.paths import parse_local_path
from tests.commands import run_command

URL = "s3://bucket/log"


@pytest.mark.parametrize("url", [URL, "s3://bucket", "https://host/a.csv", "git+ssh://host/a", "S3://"])
def test_url_is_refused_by_name(url):
    with pytest.raises(InvalidInputError, match="is a URL") as error:
        parse_local_path(url, "output")
    assert f"output = {url!r}" in str(error.value)


@pytest.mark.parametrize("path", ["log", "-", "/mnt/s3:/log", "logs/s3:/a", "12:30/log", "backup:1", "a:b/c"])
def test_local_path_can_have_a_colon(path):
    assert parse_local_path(path, "output") == Path(path)


@pytest.mark.parametrize(
    "arguments",
    [
        ("log", "copy", URL),
        ("export", URL),
        ("status", "--config", URL),
        ("history", "carry-over", "local", URL),
        ("cluster", "up", "job.toml", "--workers", 2, "--directory", URL),
    ],
)
def test_command_refuses_a_url_and_creates_nothing(tmp_path, arguments):
    assert f"{URL!r} is a URL" in run_command(*arguments, cwd=tmp_path, exit_code=1).stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("name", COMMANDS)
def test_only_checked_functions_have_path_parameters(name):
    app = importlib.import_module(f"livestage.cli.{name.replace('-', '_')}").app
    assert not app.registered_groups
    assert not (app.registered_callback and inspect.signature(app.registered_callback.callback).parameters)


@pytest.mark.parametrize("method", [Client.export_snapshot, Client.copy_log, Client.trim_log])
def test_client_refuses_a_url(method):
    with pytest.raises(InvalidInputError, match="is a URL"):
        method(Mock(spec=[]), URL)


def test_configuration_file_refuses_a_url(tmp_path):
    (path := tmp_path / "job.toml").write_text(
        f'name = "job"\nmodel = "module:Model"\nstage_count = 1\ninitial_snapshot = "{URL}"\n'
    )
    with pytest.raises(InvalidInputError, match=f"initial_snapshot = {URL!r} is a URL"):
        load_config(path, JobConfig)
