"""The file with the highest witness that a worker has received."""

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.witness import Witness
from livestage.storage.files import read_small_file, write_file_atomically
from livestage.storage.headers import HeaderFormat

WITNESS_FORMAT_VERSION = 2
WITNESS_FILE = "witness"
_FORMAT = HeaderFormat(b"LSWITNS\0", WITNESS_FORMAT_VERSION, Witness)


def read_witness(file_system: FileSystem) -> Witness:
    """Return the lowest witness if the file is absent or damaged. The leader then sends another."""
    try:
        return _FORMAT.decode(read_small_file(file_system, WITNESS_FILE), WITNESS_FILE)[0]
    except (FileNotFoundError, CorruptDataError):
        return Witness()


def write_witness(file_system: FileSystem, witness: Witness) -> None:
    write_file_atomically(file_system, WITNESS_FILE, [_FORMAT.encode(witness)])
