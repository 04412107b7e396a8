"""Follows docs/deployment.md, api.md and operations.md, with the fleet's addresses moved to loopback."""

import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from livestage.client import Client
from livestage.protocol.config_files import load_config, save_config
from livestage.provisioning.fleet import FleetConfig, create_fleet
from tests.commands import ROOT
from tests.operations.helpers import Producer, create_job, send_request
from tests.support.fleets import MANIFEST

pytestmark = [
    pytest.mark.cluster,
    pytest.mark.skipif(
        not all(map(shutil.which, ("etcd", "etcdctl", "curl"))), reason="needs etcd, etcdctl and curl"
    ),
]


class Manual:
    def __init__(self, directory, cleanup):
        self.directory = directory
        self._cleanup = cleanup
        self._subnet = "127.{}.{}.".format(*random.SystemRandom().sample(range(1, 255), 2))
        self._environment = os.environ | {
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "PYTHONPATH": str(ROOT),
            "LIVESTAGE_CONFIG": "fleet/operator",
            "no_proxy": "*",
        }

    def read_blocks(self, page, language):
        text = (ROOT / "docs" / page).read_text().replace("10.0.0.", self._subnet)
        text = text.replace("/var/lib/livestage", str(self.directory / "data"))
        return re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)

    def run_script(self, script, directory=".", interpreter=("bash", "-e")):
        result = subprocess.run(
            [*interpreter, "-c", script],
            cwd=self.directory / directory,
            env=self._environment,
            capture_output=True,
            text=True,
            timeout=120,
        )
        assert result.returncode == 0, script + result.stdout + result.stderr
        return result.stdout

    def start_process(self, name, command):
        directory = self.directory / "hosts" / name
        if not directory.exists():
            shutil.copytree(self.directory / "fleet" / "nodes" / name, directory)
        with (directory / "output.log").open("a") as log:
            process = subprocess.Popen(command.split(), cwd=directory, env=self._environment, stderr=log)
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        return process

    def start_command(self, command):
        process = subprocess.Popen(
            command.split(), cwd=self.directory, env=self._environment, stdout=subprocess.PIPE, text=True
        )
        self._cleanup.enter_context(process)
        self._cleanup.callback(process.kill)
        return process

    def create_etcd_data(self, names, config_name):
        blocks = "".join(self.read_blocks("deployment.md", "console"))
        (command,) = re.findall(r"^\$ (.* )etcd-new\.yaml$", blocks, re.MULTILINE)
        processes = [self.start_process(name, command + config_name) for name in names]
        assert [process.wait(60) for process in processes] == [124] * len(names)


def wait_until(condition, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def replace_etcd_member(manual, members, producer):
    """The runbook for a member that lost its disk. Stopping another member then shows that it votes."""
    members["core-3"].kill()
    members["core-3"].wait()
    producer.wait_for_commits(3)
    shutil.rmtree(manual.directory / "data" / "core-3-etcd")
    assert manual.start_process("core-3", "etcd --config-file etcd.yaml").wait(60) == 1
    (block,) = manual.read_blocks("operations.md", "console")
    command = manual.start_command(block.removeprefix("$ "))
    assert any("etcd-join.yaml" in line for line in command.stdout)
    manual.create_etcd_data(["core-3"], "etcd-join.yaml")
    manual.start_process("core-3", "etcd --config-file etcd.yaml")
    assert command.wait(90) == 0


def test_manual_examples_run_on_a_fleet_from_init(tmp_path):
    with contextlib.ExitStack() as cleanup:
        manual = Manual(tmp_path, cleanup)
        save_config(tmp_path / "job.toml", create_job(holders_per_stage=4))
        (tmp_path / "fleet.toml").write_text(*manual.read_blocks("deployment.md", "toml"))
        init_script, *deployment_scripts = manual.read_blocks("deployment.md", "sh")
        manual.run_script(init_script)
        manual.create_etcd_data(["core-1", "core-2", "core-3"], "etcd-new.yaml")
        members = {}
        for name in sorted(path.name for path in (tmp_path / "fleet" / "nodes").iterdir()):
            if name.startswith("core"):
                members[name] = manual.start_process(name, "etcd --config-file etcd.yaml")
            manual.start_process(name, "livestage coordinator" if name in members else "livestage worker")
        for script in deployment_scripts:
            manual.run_script(script)

        client = cleanup.enter_context(Client.from_file(tmp_path / "fleet" / "feed" / "client.toml"))
        wait_until(lambda: len(client.get_status().stages[0].holders) == 4)
        (python_example,) = manual.read_blocks("api.md", "python")
        assert manual.run_script(python_example, interpreter=[sys.executable]).startswith("1 ")
        assert json.loads(manual.run_script(*manual.read_blocks("api.md", "sh")))["name"] == "core-1"
        with Producer(client, period_s=0.1) as producer:
            for script in manual.read_blocks("operations.md", "sh"):
                manual.run_script(script)
            replace_etcd_member(manual, members, producer)
            members["core-2"].kill()
            producer.wait_for_commits(3)
        assert (tmp_path / "replayed.safetensors").is_file()
        assert client.get_status().learning_rate_scale == 0.5

        endpoint = next(e for e in client.config.coordinators if e.name == client.get_status().leader)
        metrics = send_request(client.config.tls, endpoint, "GET", "/metrics")[1].decode()
        served, documented, alerted = (
            set(re.findall(r"livestage_\w+", text))
            for text in (
                metrics,
                (ROOT / "docs/operations.md").read_text(),
                (ROOT / "deploy/alerts.yml").read_text(),
            )
        )
        assert alerted <= served == documented


@pytest.mark.parametrize("has_data_directory", [False, True])
def test_etcd_member_without_data_does_not_start_while_its_peers_are_down(tmp_path, has_data_directory):
    """etcd's own check asks the peers, and passes if none answers."""
    with contextlib.ExitStack() as cleanup:
        manual = Manual(tmp_path, cleanup)
        (tmp_path / "fleet.toml").write_text(*manual.read_blocks("deployment.md", "toml"))
        create_fleet(tmp_path / "fleet", MANIFEST, load_config(tmp_path / "fleet.toml", FleetConfig))
        if has_data_directory:
            (tmp_path / "data" / "core-3-etcd").mkdir(0o700, parents=True)
        unit = (ROOT / "deploy" / "livestage-etcd.service").read_text()
        (command,) = re.findall("^ExecStart=/usr/bin/(.*)", unit, re.MULTILINE)
        assert f"`{command}`" in (ROOT / "docs" / "deployment.md").read_text()
        for _ in range(2):  # The first attempt leaves nothing that lets the second start.
            assert manual.start_process("core-3", command).wait(30) == 1
        output = (tmp_path / "hosts" / "core-3" / "output.log").read_text()
        assert "cannot fetch cluster info from peer urls" in output
