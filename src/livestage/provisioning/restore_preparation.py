"""Writes a fleet's files for a restore on other coordinator hosts: what `livestage init --for-restore` does.

`change-coordinators` cannot do that, since it needs a majority of the previous coordinators.
"""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from livestage.client.errors import ConflictError
from livestage.protocol.errors import LivestageError
from livestage.provisioning.coordinator_change import revoke_removed_coordinators
from livestage.provisioning.credentials import AUTHORITY_DIRECTORY
from livestage.provisioning.fleet import load_applied_fleet, update_fleet, write_founding_coordinators
from livestage.provisioning.fleet_config import FleetConfig
from livestage.provisioning.obsolete_keys import STATUS_TIMEOUT_S
from livestage.provisioning.probe import open_operator_client
from livestage.storage.files import lock_directory


def prepare_restore(directory: Path, fleet: FleetConfig, reissued_names: Sequence[str] = ()) -> None:
    """Give every node and client the coordinators of `fleet`, and withdraw the others' keys."""
    directory, tail = directory.absolute(), 0
    with (
        contextlib.suppress(LivestageError),
        open_operator_client(directory, load_applied_fleet(directory), STATUS_TIMEOUT_S) as client,
    ):
        tail = client.get_status().tail
    if tail:
        raise ConflictError(
            f"the job runs with batches up to {tail}, and needs no restore. To change its coordinators, "
            "use `livestage init --update` and `livestage change-coordinators`"
        )
    update_fleet(directory, fleet, reissued_names, is_for_restore=True)
    with lock_directory(directory / AUTHORITY_DIRECTORY):
        write_founding_coordinators(directory, fleet)
        revoke_removed_coordinators(directory, fleet)  # Every member starts anew, with the revocation list.
