"""Changes the coordinators of a running cluster."""

import pytest
from msgspec.structs import replace

from livestage.cli.main import main
from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.status import StoreMemberState
from livestage.provisioning.coordinator_change import CoordinatorChange
from livestage.provisioning.fleet import FLEET_NAME, FleetConfig, FleetCoordinator


def edit_fleet(cluster, name, port=None):
    """Give coordinator `name` the four ports from `port` on, or remove it."""
    fleet = load_config(cluster.directory / FLEET_NAME, FleetConfig)
    hosts = [host for host in fleet.coordinators if host.name != name]
    if port is not None:
        ports = {"port": port, "api_port": port + 1, "etcd_client_port": port + 2, "etcd_peer_port": port + 3}
        hosts.append(FleetCoordinator(name=name, host=hosts[0].host, **ports))
    save_config(path := cluster.directory / "edited.toml", replace(fleet, coordinators=tuple(hosts)))
    with pytest.raises(SystemExit, match="0"):
        main(["init", "--update", "--fleet", str(path), "--output", str(cluster.directory)])


def change_coordinators(cluster, timeout_s=90):
    CoordinatorChange(cluster.directory, timeout_s, print).apply_fleet_file(cluster.client)


def wait_for_coordinators(cluster, names):
    def has_expected_members(status):
        voters = {item.name for item in status.voters if item.has_complete_log}
        members = {item.name for item in status.store_members if item.state is StoreMemberState.HEALTHY}
        counts = {len(status.coordinators), len(status.store_members)}
        return voters == members == names and counts == {len(names)}

    cluster.wait_for_status(has_expected_members, description=f"the coordinators {names}")
