"""The last revision that a worker has seen. It only saves a restarted worker from loading the wrong code."""

import contextlib

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.records import Revision
from livestage.storage.files import write_file_atomically
from livestage.storage.headers import HeaderFormat

REVISION_FILE = "revision"
_FORMAT = HeaderFormat(b"LSREVISN", 1, Revision)


def read_revision(file_system: FileSystem) -> Revision | None:
    with contextlib.suppress(OSError, CorruptDataError):
        return _FORMAT.decode(file_system.read(REVISION_FILE), REVISION_FILE)[0]
    return None


def write_revision(file_system: FileSystem, revision: Revision) -> None:
    with contextlib.suppress(OSError):
        write_file_atomically(file_system, REVISION_FILE, [_FORMAT.encode(revision)])
