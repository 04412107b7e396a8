"""A worker keeps no temporary file after the write of a rollback's step record has failed."""

import errno
from unittest.mock import Mock

import pytest

from livestage.protocol.records import StepSpec
from livestage.protocol.streams import PayloadStream
from livestage.storage.files import LocalFileSystem
from livestage.storage.step_records import StepRecord
from livestage.storage.worker_disk import RECORD_DIRECTORY
from livestage.worker.record_store import _WriteStagedRecord


def test_failed_write_of_a_rollback_leaves_no_record(tmp_path):
    (tmp_path / RECORD_DIRECTORY).mkdir()
    file_system = LocalFileSystem(tmp_path)
    file_system.sync_directory = Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))
    record = StepRecord(
        0, StepSpec(1, bytes(32), 1, 1), memoryview(b"state"), PayloadStream(), PayloadStream()
    )
    with pytest.raises(OSError, match="Too many open files"):
        _WriteStagedRecord(record).run(file_system)
    assert list((tmp_path / RECORD_DIRECTORY).iterdir()) == []
