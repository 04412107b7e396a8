"""Where backups are: a directory, or a prefix in S3. A file's name has the digest of its contents."""

import contextlib
import os
import posixpath
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, Protocol

from livestage.feed.locations import parse_location
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.paths import parse_local_path
from livestage.storage.files import (
    TEMPORARY_SUFFIX,
    LocalFileSystem,
    lock_directory,
    open_private_file,
    publish_file,
)

BLOCK_BYTES = 8 << 20


class BackupLocation(Protocol):
    url: str

    def lock(self) -> contextlib.AbstractContextManager[object]:
        """Exclude other writers, if the location can."""

    def list_files(self, directory: str) -> dict[str, int]:
        """Return the size of each file in `directory`, by its path."""

    def read_blocks(self, path: str) -> Iterator[bytes]:
        """Yield the stored bytes, and not cached ones."""

    def write_file(self, path: str, source: BinaryIO) -> None:
        """Store the rest of `source` durably. After an error or an interrupt, `path` can have a prefix."""

    def rename_file(self, path: str, new_path: str) -> None:
        """`new_path` gets the whole contents of a small file, or none."""

    def delete_file(self, path: str) -> None: ...


def open_location(url: str) -> BackupLocation:
    if url.startswith("s3://"):
        return BucketLocation(url)
    if not url or "://" in url:
        raise InvalidInputError("URL: expected a directory, or s3://BUCKET/PREFIX")
    return DirectoryLocation(parse_local_path(url, "URL"))


class DirectoryLocation:
    def __init__(self, directory: Path) -> None:
        if directory.exists() and not directory.is_dir():
            raise InvalidInputError(f"URL = {str(directory)!r}: it is a file, expected a directory")
        self.url = str(directory)
        self._directory = directory

    def lock(self) -> contextlib.AbstractContextManager[object]:
        LocalFileSystem(self._directory)
        return lock_directory(self._directory)

    def list_files(self, directory: str) -> dict[str, int]:
        sizes = {}
        with contextlib.suppress(FileNotFoundError), os.scandir(self._directory / directory) as entries:
            for entry in entries:
                with contextlib.suppress(FileNotFoundError):
                    sizes[f"{directory}/{entry.name}"] = entry.stat().st_size
        return sizes

    def read_blocks(self, path: str) -> Iterator[bytes]:
        with (self._directory / path).open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            while block := file.read(BLOCK_BYTES):
                yield block

    def write_file(self, path: str, source: BinaryIO) -> None:
        file_system, temporary_path = LocalFileSystem(self._directory), path + TEMPORARY_SUFFIX
        file_system.create_directory(posixpath.dirname(path))
        try:
            with open_private_file(self._directory / temporary_path) as file:
                shutil.copyfileobj(source, file, BLOCK_BYTES)
            publish_file(file_system, temporary_path, path)
        finally:
            file_system.delete(temporary_path)

    def rename_file(self, path: str, new_path: str) -> None:
        publish_file(LocalFileSystem(self._directory), path, new_path)

    def delete_file(self, path: str) -> None:
        file_system = LocalFileSystem(self._directory)
        file_system.delete(path)
        file_system.sync_directory(posixpath.dirname(path))


class BucketLocation:
    def __init__(self, url: str) -> None:
        from livestage.feed.files.bucket_source import create_file_system

        self.url = str(parse_location(url))
        self._prefix, self._file_system = self.url.removeprefix("s3://"), create_file_system()

    def lock(self) -> contextlib.AbstractContextManager[object]:
        return contextlib.nullcontext()

    def list_files(self, directory: str) -> dict[str, int]:
        from pyarrow.fs import FileSelector

        with self._convert_errors(directory):
            infos = self._file_system.get_file_info(FileSelector(f"{self._prefix}/{directory}", True))
        return {f"{directory}/{info.base_name}": info.size for info in infos if info.is_file}

    def read_blocks(self, path: str) -> Iterator[bytes]:
        with self._convert_errors(path), self._file_system.open_input_file(f"{self._prefix}/{path}") as file:
            while block := file.read(BLOCK_BYTES):
                yield block

    def write_file(self, path: str, source: BinaryIO) -> None:
        """pyarrow cannot abort an upload: closing the stream publishes what it has received."""
        key = f"{self._prefix}/{path}"
        with self._convert_errors(path), self._file_system.open_output_stream(key, None) as stream:
            shutil.copyfileobj(source, stream, BLOCK_BYTES)

    def rename_file(self, path: str, new_path: str) -> None:
        with self._convert_errors(path):
            self._file_system.move(f"{self._prefix}/{path}", f"{self._prefix}/{new_path}")

    def delete_file(self, path: str) -> None:
        with contextlib.suppress(FileNotFoundError), self._convert_errors(path):
            self._file_system.delete_file(f"{self._prefix}/{path}")

    @contextlib.contextmanager
    def _convert_errors(self, path: str) -> Iterator[None]:
        from pyarrow import ArrowException

        from livestage.feed.files.bucket_source import redact_credentials

        try:
            yield
        except FileNotFoundError:
            raise
        except (OSError, ArrowException) as error:
            raise LivestageError(f"{self.url}/{path}: {redact_credentials(str(error))}") from None
