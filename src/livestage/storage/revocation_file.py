"""The file with the last revocation list that a worker has received."""

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.revocations import RevocationList
from livestage.storage.files import read_small_file, write_file_atomically
from livestage.storage.headers import HeaderFormat

REVOCATION_FORMAT_VERSION = 1
REVOCATION_FILE = "revocations"
_FORMAT = HeaderFormat(b"LSREVOKE", REVOCATION_FORMAT_VERSION, RevocationList)


def read_revocations(file_system: FileSystem) -> RevocationList:
    """Return an empty list if the file is absent or damaged. The next view then has the list."""
    try:
        return _FORMAT.decode(read_small_file(file_system, REVOCATION_FILE), REVOCATION_FILE)[0]
    except (FileNotFoundError, CorruptDataError):
        return RevocationList()


def write_revocations(file_system: FileSystem, revocations: RevocationList) -> None:
    write_file_atomically(file_system, REVOCATION_FILE, [_FORMAT.encode(revocations)])
