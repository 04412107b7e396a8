"""`log trim` names the error of a failing disk."""

import asyncio
import errno
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest
from aiohttp.test_utils import make_mocked_request

from livestage.coordinator.api import log_routes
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
