"""The source of an object or a prefix in S3. Objects have the identity of files."""

import io
import os
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import pyarrow.fs

from livestage.feed.files.access import FileChangedError, ListedFile, ReadError, Signature
from livestage.feed.files.csv_input import ReadOptions
from livestage.feed.files.file_source import FileSource
from livestage.feed.files.identity import FileIndex
from livestage.feed.files.names import check_table_logs, is_data_name
from livestage.feed.locations import SourceUrl
from livestage.feed.notices import Notices
from livestage.feed.schema import Schema
from livestage.protocol.errors import InvalidInputError

CREDENTIAL_VARIABLES = {
    "access_key": "AWS_ACCESS_KEY_ID",
    "secret_key": "AWS_SECRET_ACCESS_KEY",
    "session_token": "AWS_SESSION_TOKEN",
}
BUFFER_BYTES = 1 << 20
TIME_RESOLUTION_NS = 10**9


def create_file_system() -> pyarrow.fs.S3FileSystem:
    """Only the stated endpoint is contacted. Without credentials, the requests are anonymous."""
    endpoint = os.environ.get("AWS_ENDPOINT_URL_S3") or os.environ.get("AWS_ENDPOINT_URL", "")
    if not (match := re.fullmatch(r"(https?)://([^/@?#\s]+)/?", endpoint)):
        raise InvalidInputError(
            "an s3:// source needs AWS_ENDPOINT_URL without a user or a path, such as "
            "https://s3.eu-west-1.amazonaws.com"
        )
    credentials = {key: text for key, name in CREDENTIAL_VARIABLES.items() if (text := os.environ.get(name))}
    if credentials and not credentials.keys() >= {"access_key", "secret_key"}:
        raise InvalidInputError("expected both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither")
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    return pyarrow.fs.S3FileSystem(
        **credentials,
        anonymous=not credentials,
        region=os.environ.get("AWS_REGION") or os.environ.get("AWS_DEFAULT_REGION") or "us-east-1",
        scheme=match[1],
        endpoint_override=match[2],
        connect_timeout=10,
        request_timeout=30,
    )


def redact_credentials(text: str) -> str:
    for secret in filter(None, map(os.environ.get, CREDENTIAL_VARIABLES.values())):
        text = text.replace(secret, "***")
    return text


@contextmanager
def _convert_errors(key: str) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:
        raise FileChangedError(f"s3://{key} was removed while it was read") from None
    except (OSError, pyarrow.ArrowException) as error:
        raise ReadError(f"s3://{key} cannot be read: {redact_credentials(str(error))}") from None


def _get_signature(info: pyarrow.fs.FileInfo) -> Signature:
    """Only a listing has fractions of a second, so the time is the end of the second."""
    return Signature(0, info.size, ((info.mtime_ns or 0) // TIME_RESOLUTION_NS + 1) * TIME_RESOLUTION_NS)


class _ObjectReader(io.RawIOBase):
    """Each read is a request of its own, so each checks that the object is still the listed one."""

    def __init__(self, file_system: pyarrow.fs.S3FileSystem, info: pyarrow.fs.FileInfo) -> None:
        self._file_system, self._info = file_system, info
        with _convert_errors(info.path):
            self._file = file_system.open_input_file(info.path)
            self._etag = self._file.metadata().get("ETag")
            if _get_signature(file_system.get_file_info(info.path)) != _get_signature(info):
                raise FileChangedError(f"s3://{info.path} was replaced after it was listed")

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        with _convert_errors(self._info.path):
            return int(self._file.seek(offset, whence))

    def readinto(self, buffer: Any) -> int:
        with _convert_errors(key := self._info.path):
            size: int = self._file.readinto(buffer)
            current = self._file_system.open_input_file(key)
            if (current.size(), current.metadata().get("ETag")) != (self._file.size(), self._etag):
                raise FileChangedError(f"s3://{key} was replaced while it was read")
        return size


class BucketSource(FileSource):
    poll_interval_s = 2.0
    """Providers charge for each listing."""

    def __init__(
        self, url: SourceUrl, schema: Schema, notices: Notices, options: ReadOptions, index: FileIndex
    ) -> None:
        super().__init__(url, schema, notices, options, index)
        self._key, self._file_system = str(url).removeprefix("s3://"), create_file_system()
        self._newest_time_ns, self._newest_listing_time = 0, 0.0
        """The latest time in any signature, and the monotonic time at which it was first listed."""

    def _list_all_files(self) -> dict[str, ListedFile]:
        """A signature is stable once its second has ended by the server's clock, which may differ from ours.

        A later second in the listing shows that, and so does a second that has passed since a listing.
        """
        elapsed_ns = 1e9 * (time.monotonic() - self._newest_listing_time)
        infos = self._list_objects()
        newest_time_ns = max((_get_signature(info).change_time_ns for info in infos.values()), default=0)
        if newest_time_ns != self._newest_time_ns:
            self._newest_time_ns, self._newest_listing_time, elapsed_ns = newest_time_ns, time.monotonic(), 0
        files = {}
        for name, info in sorted(infos.items()):
            signature, open_object = _get_signature(info), partial(_open_object, self._file_system, info)
            is_stable = signature.change_time_ns < newest_time_ns or elapsed_ns > TIME_RESOLUTION_NS
            path = f"s3://{info.path}"
            files[name] = ListedFile(name, path, signature, info.mtime_ns, False, is_stable, {}, open_object)
        return files

    def _list_objects(self) -> dict[str, pyarrow.fs.FileInfo]:
        with _convert_errors(self._key):
            if (info := self._file_system.get_file_info(self._key)).is_file:
                return {info.base_name: info}
            if info.type == pyarrow.fs.FileType.NotFound:
                bucket = self._file_system.get_file_info(self._key.partition("/")[0])
                if self.is_schema_proposed and bucket.type != pyarrow.fs.FileType.NotFound:
                    return {}  # A cleaner has deleted the last object.
                raise ReadError(f"{self.name} does not exist, or has no objects")
            infos = self._file_system.get_file_info(pyarrow.fs.FileSelector(self._key, True, recursive=True))
        objects = {info.path.removeprefix(f"{self._key}/"): info for info in infos if info.is_file}
        skipped = {name for name in objects if "/." in f"/{name}" or not is_data_name(name)}
        check_table_logs(self.name, objects, skipped)
        self.notices.report_names(f"{self.name}: skipped as hidden or not CSV", sorted(skipped))
        return {name: info for name, info in objects.items() if name not in skipped}


def _open_object(file_system: pyarrow.fs.S3FileSystem, info: pyarrow.fs.FileInfo) -> io.BufferedIOBase:
    return io.BufferedReader(_ObjectReader(file_system, info), BUFFER_BYTES)
