"""A fleet with relative and absolute DNS names, on hosts that map their own name to 127.0.1.1 (Debian)."""

import contextlib
import os
import subprocess
from functools import partial

import pytest

from livestage.client import Client
from livestage.client.histories import collect_summaries, start_job
from livestage.protocol.config_files import save_config
from livestage.provisioning.etcd_config import ETCD_NEW_CONFIG_NAME
from livestage.provisioning.fleet import FleetConfig, FleetCoordinator, FleetWorker
from livestage.provisioning.tokens import JoinToken
from livestage.testbed.etcd import find_etcd
from livestage.testbed.network import ShapedNetwork
from tests.commands import ROOT, build_command, run_command
from tests.operations.helpers import commit_batches, create_job
from tests.provisioning.joining import run_process
from tests.transport.hosts import run_in_namespace, set_hosts_file

pytestmark = pytest.mark.cluster

FLEET = FleetConfig(
    coordinators=tuple(
        FleetCoordinator(name=f"core-{index}", host=f"core-{index}.{domain}")
        for index, domain in enumerate(("test", "test.", "test."))
    ),
    workers=tuple(FleetWorker(name=f"cabinet-{i}", host=f"cabinet-{i}.test") for i in range(2)),
)


def test_fleet_trains_and_exports(tmp_path):
    save_config(tmp_path / "job.toml", create_job())
    save_config(tmp_path / "fleet.toml", FLEET)
    run_command("init", tmp_path / "job.toml", "--fleet", tmp_path / "fleet.toml", "-o", tmp_path / "fleet")
    names = [node.name for node in (*FLEET.coordinators, *FLEET.workers)]
    commands = [
        (node.name, [find_etcd(), "--config-file", ETCD_NEW_CONFIG_NAME]) for node in FLEET.coordinators
    ]
    commands += [(node.name, build_command("coordinator")) for node in FLEET.coordinators]
    commands += [(node.name, build_command("worker")) for node in FLEET.workers]

    def run_fleet():
        network = ShapedNetwork(dict.fromkeys(names, 200))

        def configure_names(own_name):
            addresses = {name: network.get_address(name) for name in names} | {own_name: "127.0.1.1"}
            lines = [f"{address} {name}.test {name}.test." for name, address in addresses.items()]
            set_hosts_file(tmp_path / f"hosts-{len(list(tmp_path.iterdir()))}", lines)

        def start_process(name, command):
            configure_names(name)
            environment = os.environ | {"PYTHONPATH": str(ROOT)}
            return subprocess.Popen(command, cwd=tmp_path / "fleet" / "nodes" / name, env=environment)

        with contextlib.ExitStack() as cleanup:
            for name, command in commands:
                process = network.get_namespace(name).call(partial(start_process, name, command))
                cleanup.enter_context(process)
                cleanup.callback(process.kill)
            configure_names("operator")
            client = cleanup.enter_context(Client.from_file(tmp_path / "fleet/operator/client.toml", 60))
            assert commit_batches(client, 3) == 3
            assert client.export_snapshot(tmp_path / "weights.safetensors") == 3

    run_in_namespace(run_fleet)


def test_workers_that_join_on_the_named_host_of_the_only_coordinator_train(tmp_path):
    """They report the machine's IP address, which is no second host."""
    coordinators = (FleetCoordinator(name="core", host="core.test"),)
    save_config(tmp_path / "job.toml", create_job())
    save_config(tmp_path / "fleet.toml", FleetConfig(coordinators=coordinators, workers=(), store="sqlite"))
    run_command("init", tmp_path / "job.toml", "--fleet", tmp_path / "fleet.toml", "-o", tmp_path / "fleet")
    (tmp_path / "worker.toml").write_text('priority = "normal"\n')
    client_path = tmp_path / "fleet/operator/client.toml"

    def run_fleet():
        subprocess.run(["ip", "address", "add", "10.0.0.1/32", "dev", "lo"], check=True)
        set_hosts_file(tmp_path / "hosts", ["10.0.0.1 core.test"])
        with contextlib.ExitStack() as cleanup:
            command = build_command("coordinator", "--config", tmp_path / "fleet/nodes/core/coordinator.toml")
            cleanup.enter_context(run_process(command, tmp_path / "core.log"))
            client = cleanup.enter_context(Client.from_file(client_path, 120))
            start_job(client, collect_summaries(client))
            (tmp_path / "token").write_text(JoinToken.request(client, 600).encode())
            for name in ("first", "second"):
                command = build_command(
                    *("worker", "--join", "core.test:7443", "--token-file", tmp_path / "token"),
                    *("--name", name, "--data-directory", tmp_path / name),
                    *("--config", tmp_path / "worker.toml"),
                )
                cleanup.enter_context(run_process(command, tmp_path / f"{name}.log"))
            assert commit_batches(client, 1) == 1
            assert all(worker.address.startswith("10.0.0.1:") for worker in client.get_status().workers)

    run_in_namespace(run_fleet)
