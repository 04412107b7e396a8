"""`log trim` names the error of a failing disk."""

import asyncio
import errno
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest
from aiohttp.test_utils import make_mocked_request

from livestage.coordinator.api import log_routes
from livestage.coordinator.errors import UnavailableError
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.storage.log_format import BASE_SNAPSHOT_FILE, LOG_DIRECTORY
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.operations.helpers import commit_batches, create_job


def test_trim_on_a_read_only_disk_names_the_error(tmp_path):
    fail_operation = Mock(side_effect=OSError(errno.EROFS, "Read-only file system"))
    coordinator = Mock(read_local_commits=lambda first_step, last_step, callback: callback([Mock()]))
    keeper = Mock(free_space=AsyncMock(return_value=1 << 30))
    routes = log_routes.LogRoutes(coordinator, Mock(data_directory=tmp_path), keeper)
    with (
        patch.object(log_routes, "open_private_file", fail_operation),
        patch.object(Path, "unlink", fail_operation),
        pytest.raises(InvalidInputError, match=r"not stored: .*Read-only file system"),
    ):
        asyncio.run(routes._trim_log(make_mocked_request("PUT", "/v1/log/base?step=1")))


def test_trim_that_fails_after_its_check_does_not_deny_its_effect(tmp_path):
    coordinator = Mock(read_local_commits=lambda first_step, last_step, callback: callback([Mock()]))
    keeper = AsyncMock(trim_log=AsyncMock(side_effect=OSError(errno.EIO, "Input/output error")))
    routes = log_routes.LogRoutes(coordinator, Mock(data_directory=tmp_path), keeper)
    with (
        patch.object(routes, "_receive_snapshot", AsyncMock()),
        pytest.raises(UnavailableError, match=r"can still take effect: .*Input/output error"),
    ):
        asyncio.run(routes._trim_log(make_mocked_request("PUT", "/v1/log/base?step=1")))


@pytest.mark.cluster
def test_rollback_passes_the_step_of_a_failed_trim(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        commit_batches(cluster.client, 3)
        cluster.client.export_snapshot(snapshot := tmp_path / "full.safetensors", full_state=True)
        base_path = cluster.get_data_directory(cluster.get_leader()) / LOG_DIRECTORY / BASE_SNAPSHOT_FILE
        base_path.mkdir()  # The rename of the upload fails with `EISDIR`.

        def try_trim():
            with cluster.create_client(2.0) as client, pytest.raises(LivestageError) as error:
                client.trim_log(snapshot)
            return "Is a directory" in str(error.value)

        cluster.wait_until(try_trim)
        base_path.rmdir()
        info = cluster.client.get_log_info()
        assert (info.first_step, info.base_step) == (1, None)
        run_command("rollback", "--to-step", 1, "--yes", cluster=cluster)
