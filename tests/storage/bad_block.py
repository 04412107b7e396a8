"""An unreadable block behind the kernel's page cache."""

import errno

from livestage.storage.files import BLOCK_SIZE


class BadBlock:
    """Reads of the block with `offset` fail, and so do writes of a part of it, until all of it is written."""

    def __init__(self, file_system, path: str, offset: int) -> None:
        self.is_repaired = False
        self.start = offset // BLOCK_SIZE * BLOCK_SIZE
        read, write = file_system.read, file_system.write

        def check_range(name: str, start: int, size: int) -> None:
            is_overlapping = start < self.start + BLOCK_SIZE and self.start < start + size
            if name == path and is_overlapping and not self.is_repaired:
                raise OSError(errno.EIO, "Input/output error")

        def read_or_fail(name, start=0, length=None):
            data = read(name, start, length)
            check_range(name, start, len(data))
            return data

        def write_or_fail(name, start, parts):
            size = sum(map(len, parts))
            self.is_repaired |= name == path and start <= self.start <= start + size - BLOCK_SIZE
            check_range(name, start, size)
            write(name, start, parts)

        file_system.read, file_system.write = read_or_fail, write_or_fail
