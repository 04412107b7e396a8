"""`livestage init`, the dispatcher, and the files under deploy/ and docs/, without a cluster."""

import configparser
import importlib
import os
import re
import shlex
import shutil
import stat
import subprocess
import sys

import msgspec
import pytest
import typer.main

from livestage.cli.main import COMMANDS, main
from livestage.cli.output import escape_text
from livestage.coordinator.process import run_coordinator
from livestage.protocol.config_files import (
    convert_document,
    load_config,
    load_manifest,
    save_config,
    save_manifest,
)
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import CoordinatorConfig, WorkerConfig
from livestage.protocol.status import HaltReason
from livestage.provisioning.fleet import (
    FleetConfig,
    FleetCoordinator,
    FleetWorker,
    create_fleet,
    update_fleet,
)
from livestage.transport.identity import create_server_context
from tests.commands import ROOT
from tests.support.fleets import FLEET, MANIFEST, read_files


def read_service(name):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(ROOT / "deploy" / f"livestage-{name}.service")
    return unit["Service"]


def test_node_directory_is_self_contained_and_has_only_its_own_key(tmp_path):
    create_fleet(tmp_path / "fleet", MANIFEST, FLEET)
    assert all(stat.S_IMODE(path.stat().st_mode) == 0o600 for path in tmp_path.rglob("*.key"))
    moved = (tmp_path / "fleet" / "nodes" / "first").rename(tmp_path / "moved")
    shutil.rmtree(tmp_path / "fleet")
    config = load_config(moved / "worker.toml", WorkerConfig)
    create_server_context(config.tls)
    assert load_manifest(config.manifest) == MANIFEST
    assert (config.address, config.core_count, config.zone) == ("[::1]:7500", 4, "north")
    assert list(read_files(moved, "*.key")) == ["node.key"]


def test_second_init_changes_no_file(tmp_path):
    create_fleet(tmp_path, MANIFEST, FLEET)
    before = read_files(tmp_path)
    with pytest.raises(InvalidInputError, match="--update"):
        create_fleet(tmp_path, MANIFEST, FLEET)
    assert read_files(tmp_path) == before


def test_update_replaces_only_the_keys_that_it_is_told_to(tmp_path):
    create_fleet(tmp_path, MANIFEST, FLEET)
    keys = read_files(tmp_path, "*.key")
    first, second = FLEET.workers
    workers = (
        first,
        msgspec.structs.replace(second, zone="south"),
        FleetWorker(name="third", host="127.0.0.3"),
    )
    fleet = msgspec.structs.replace(FLEET, workers=workers)
    assert update_fleet(tmp_path, fleet) == ["second", "third"]
    assert update_fleet(tmp_path, fleet) == []
    assert update_fleet(tmp_path, fleet, ["first"]) == ["first"]
    changed = {name for name, key in read_files(tmp_path, "*.key").items() if keys.get(name) != key}
    assert changed == {"nodes/first/node.key", "nodes/third/node.key"}
    assert load_config(tmp_path / "nodes/second/worker.toml", WorkerConfig).zone == "south"
    assert load_manifest(tmp_path / "nodes/third/manifest.json") == MANIFEST
    assert update_fleet(tmp_path, fleet, ["core"]) == ["core"]
    new_keys = read_files(tmp_path / "nodes" / "core", "*.key")
    assert len(new_keys) == 4 and set(new_keys.values()).isdisjoint(keys.values())
    with pytest.raises(InvalidInputError, match="fourth"):
        update_fleet(tmp_path, fleet, ["fourth"])
    with pytest.raises(InvalidInputError, match="coordinators differs"):
        update_fleet(
            tmp_path,
            msgspec.structs.replace(fleet, coordinators=(FleetCoordinator(name="core", host="127.0.0.2"),)),
        )


@pytest.mark.parametrize(
    ("worker", "expected"),
    [
        ({"name": "core", "host": "a"}, "name = 'core'"),
        ({"name": "operator", "host": "a"}, "name = 'operator'"),
        ({"name": "../a", "host": "a"}, "name = '../a'"),
        ({"name": "a", "host": "a:7500"}, "host = 'a:7500'"),
        ({"name": "a", "host": "0.0.0.0"}, "host = '0.0.0.0'"),
        ({"name": "a", "host": "core", "port": 2379}, "address = 'core:2379'"),
        ({"name": "a", "host": "a", "cores": 2}, "cores = 2"),
    ],
)
def test_bad_fleet_names_the_field_and_writes_nothing(tmp_path, worker, expected):
    document = {"coordinators": [{"name": "core", "host": "core"}], "workers": [worker]}
    with pytest.raises(InvalidInputError, match=re.escape(expected)):
        create_fleet(tmp_path, MANIFEST, convert_document(document, FleetConfig, "fleet.toml"))
    assert not any(tmp_path.iterdir())


def test_sqlite_on_several_hosts_is_refused(tmp_path, capsys):
    coordinators = tuple(FleetCoordinator(name=name, host=name) for name in ("a", "b"))
    save_config(tmp_path / "fleet.toml", FleetConfig(coordinators=coordinators, store="sqlite"))
    with pytest.raises(SystemExit, match="1"):
        main(["init", "job.toml", "--fleet", str(tmp_path / "fleet.toml")])
    assert "store = 'sqlite'" in capsys.readouterr().err


def test_coordinator_refuses_the_data_directory_of_another_job(tmp_path, monkeypatch):
    monkeypatch.setattr("livestage.coordinator.process.run_event_loop", lambda coroutine: coroutine.close())
    monkeypatch.setattr("gc.freeze", lambda: None)
    monkeypatch.setattr("sys.setswitchinterval", lambda _: None)
    config = load_config(
        create_fleet(tmp_path, MANIFEST, FLEET).coordinator_config_paths["core"], CoordinatorConfig
    )
    assert run_coordinator(config) == 0
    save_manifest(config.manifest, msgspec.structs.replace(MANIFEST, job_id="second"))
    with pytest.raises(InvalidInputError, match="belongs to job_id 'first'"):
        run_coordinator(config)


@pytest.mark.parametrize("command", COMMANDS)
def test_every_command_has_help(command, capsys):
    with pytest.raises(SystemExit, match="0"):
        main([command, "--help"])
    assert f"Usage: livestage {command}" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("command", "expected"), [("init", "option '--fleet'"), ("replay", "argument 'LOG_DIR'")]
)
def test_missing_parameter_is_a_usage_error(command, expected, capsys):
    with pytest.raises(SystemExit, match="2"):
        main([command])
    assert f"Missing {expected}." in capsys.readouterr().err


def test_errors_are_one_line(tmp_path, capsys):
    for arguments, exit_code, expected in (
        (["stats"], 2, "Did you mean 'status'?"),
        (["status", "--config", str(tmp_path)], 1, "no client configuration"),
        (["log", "verify", str(tmp_path)], 1, "manifest.json"),
    ):
        with pytest.raises(SystemExit, match=str(exit_code)):
            main(arguments)
        (line,) = capsys.readouterr().err.splitlines()
        assert expected in line


def test_control_characters_from_a_node_are_escaped():
    assert escape_text("zoné\x1b[2J\nnext") == "zoné\\x1b[2J\nnext"


@pytest.mark.parametrize("name", ["coordinator", "worker", "feed"])
def test_systemd_unit_passes_valid_arguments(name):
    _, command, *arguments = shlex.split(read_service(name)["ExecStart"])
    assert command == name
    typer.main.get_command(importlib.import_module(f"livestage.cli.{name}").app).make_context(name, arguments)


@pytest.mark.parametrize("name", ["coordinator", "worker"])
def test_node_unit_loads_bbr_as_root_and_starts_without_it(name):
    assert read_service(name)["ExecStartPre"] == "-+/sbin/modprobe tcp_bbr"


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")
def test_systemd_accepts_every_unit(tmp_path):
    for path in (ROOT / "deploy").glob("*.service"):
        (tmp_path / path.name).write_text(re.sub(r"(?<=ExecStart=)\S+", sys.executable, path.read_text()))
    command = ["systemd-analyze", "verify", *tmp_path.iterdir()]
    assert "livestage-" not in subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)


def test_manual_covers_every_setting_and_halt():
    configuration = (ROOT / "docs" / "configuration.md").read_text()
    for config_type in (FleetConfig, FleetCoordinator, FleetWorker, WorkerConfig, CoordinatorConfig):
        assert [field for field in config_type.__struct_fields__ if f"`{field}`" not in configuration] == []
    operations = (ROOT / "docs" / "operations.md").read_text()
    assert re.findall(r"### Halt: `(\w+)`", operations) == [reason.value for reason in HaltReason]


def test_every_file_of_a_new_fleet_is_synced(tmp_path, monkeypatch):
    synced_paths = set()
    monkeypatch.setattr(os, "fsync", lambda number: synced_paths.add(os.readlink(f"/proc/self/fd/{number}")))
    create_fleet(tmp_path / "fleet", MANIFEST, FLEET)
    assert {str(path) for path in (tmp_path, *tmp_path.rglob("*"))} <= synced_paths


def test_coordinators_on_one_host_know_the_workers_of_other_hosts(tmp_path):
    path = tmp_path / "nodes/core/coordinator.toml"
    workers = (*FLEET.workers, FleetWorker(name="third", host="127.0.0.3"))
    create_fleet(tmp_path, MANIFEST, msgspec.structs.replace(FLEET, workers=workers))
    assert load_config(path, CoordinatorConfig).remote_workers == ("third",)
    update_fleet(tmp_path, FLEET)
    assert load_config(path, CoordinatorConfig).remote_workers == ()
