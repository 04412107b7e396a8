"""`log trim` names the error of a failing disk."""

import asyncio
import errno
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest
from aiohttp.test_utils import make_mocked_request

from livestage.coordinator.api import log_routes
from livestage.coordinator.errors import UnavailableError
from livestage.protocol.errors import InvalidInputError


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
