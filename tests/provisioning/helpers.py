"""What an operator does to the files of a fleet."""

import shutil

from msgspec.structs import replace

from livestage.protocol.config_files import load_config
from livestage.provisioning.fleet import FLEET_NAME, FleetConfig, update_fleet


def copy_credentials(source_directory, target_directory):
    """Overwrite one file at a time and in place, as `scp` does."""
    for path in (*source_directory.glob("*.crt"), *source_directory.glob("*.key")):
        shutil.copyfile(path, target_directory / path.name)


def add_operator(cluster, name, field="operators"):
    """Add `name` to `field` of the fleet file, and return its client.toml."""
    fleet = load_config(cluster.directory / FLEET_NAME, FleetConfig)
    update_fleet(cluster.directory, replace(fleet, **{field: (*getattr(fleet, field), name)}))
    return cluster.directory / name / "client.toml"
