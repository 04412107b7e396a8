"""The source of a file or a directory: a sequence of scans."""

import itertools
import math
import re
import time
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path

from livestage.feed.files.access import FileChangedError, ListedFile, ReadError, list_files
from livestage.feed.files.csv_input import CsvInput, ReadOptions
from livestage.feed.files.identity import CopyInDoubtError, Declarations, FileIndex
from livestage.feed.files.names import get_format_kind, get_record_format
from livestage.feed.files.scan import Scan, ScanHistory, list_samples
from livestage.feed.locations import Location
from livestage.feed.notices import Notices
from livestage.feed.proposer.samples import SampleFile
from livestage.feed.schema import SampleTooSmallError, Schema
from livestage.feed.source import Chunk, Lag, Position, SourceChangedError
from livestage.protocol.errors import InvalidInputError

POLL_INTERVAL_S = 0.25
MAX_POLL_INTERVAL_S = 5.0
"""The interval rises with the time that it takes to list and identify the files."""
DOUBT_TIMEOUT_S = 60.0
"""With `--follow`, a file in doubt waits this long for a rotation or an upload to finish."""
MAX_SCAN_COUNT = 10
"""Without `--follow`, a scan is repeated if files were renamed or replaced during it."""


class FileSource(CsvInput):
    poll_interval_s = POLL_INTERVAL_S

    def __init__(
        self, path: Location, schema: Schema, notices: Notices, options: ReadOptions, index: FileIndex
    ) -> None:
        super().__init__(str(path), schema, notices, options)
        self.path = path
        self._scan: Scan | None = None
        self._history = ScanHistory(index, options.declarations)
        self._doubt_times: dict[str, float] = {}
        self._listing_count = 0
        self._files: dict[str, ListedFile] = {}
        """Of the last listing."""

    def list_files(self) -> dict[str, ListedFile]:
        """CSV files often have metadata or copies in another format beside them, which are no input.

        Spark and Hadoop write unfinished parts under a directory such as `_temporary`.
        """
        while (files := self._try_listing()) is None:
            time.sleep(self.poll_interval_s)
        return files

    def _try_listing(self) -> dict[str, ListedFile] | None:
        """Return `None` if `--follow` must try again."""
        try:
            files, index = self._list_all_files(), self._history.index
        except ReadError as error:
            if not self.options.should_follow:
                raise
            self.notices.report_once(f"waiting for the source: {error}", (self.name, self._listing_count))
            return None
        self._listing_count += 1
        for name, earlier in self._files.items():
            if (
                earlier.pass_results
                and earlier.is_stable
                and name in files
                and files[name].signature == earlier.signature
            ):
                files[name].pass_results.update(earlier.pass_results)
        self._files = files
        if files.keys() == {self.path.name}:
            return files
        is_csv = "csv" in (index.formats or map(get_format_kind, index.records or files))
        skipped = [n for n in files if not (_is_csv_part(n) if is_csv else _is_record_part(n))]
        formats = (
            "CSV outside _temporary/"
            if is_csv
            else "Parquet or JSON lines, without the names that start with _"
        )
        remedy = " (another format needs another --producer)" * (
            self.options.is_stream and bool(index.formats)
        )
        self.notices.report_names(f"{self.name}: skipped, since the source is {formats}{remedy}", skipped)
        for name in skipped:
            del files[name]
        return files

    def get_lag(self) -> Lag | None:
        return Lag(self._scan.get_unread_bytes(), "bytes") if self._scan else None

    def prepare_schema(self) -> None:
        while not self.is_schema_proposed:
            if not self._propose_schema():
                time.sleep(self.poll_interval_s)

    def check_partitions(
        self, submitted: Mapping[str, Position], read: Mapping[str, Position]
    ) -> Mapping[str, bool]:
        self._restore_formats(read)
        offsets = [position.offset for key, position in submitted.items() if read.get(key) != position]
        history = ScanHistory(self._history.index, self._history.declarations)
        return Scan(self, self.list_files(), read, history, offsets).check_partitions(submitted)

    def read_chunks(self, positions: Mapping[str, Position]) -> Iterator[Chunk | None]:
        self._restore_formats(positions)
        for scan_count in itertools.count(1):
            start_time = time.monotonic()
            if (files := self._try_listing()) is None:
                self.is_scan_complete = False
                yield None
                time.sleep(self.poll_interval_s)
                continue
            self._scan = scan = Scan(self, files, positions, self._history, ())
            interval_s = min(max(self.poll_interval_s, time.monotonic() - start_time), MAX_POLL_INTERVAL_S)
            yield from scan.read_files()
            scan.delete_records(self.list_files)
            is_changed = any(isinstance(error, FileChangedError) for error in scan.errors.values())
            if not scan.errors:
                patterns = self._history.declarations.new_files
                self._history.declarations = Declarations(tuple(item for item in patterns if "*" in item))
            if self.options.should_follow:
                self._wait_for_errors(scan.errors)
                self.is_scan_complete = not scan.errors
                yield None
                time.sleep(interval_s)
            elif not scan.errors:
                return
            elif scan_count == MAX_SCAN_COUNT or not (is_changed or self.list_files().keys() ^ scan.files):
                raise next(iter(scan.errors.values()))

    def _list_all_files(self) -> dict[str, ListedFile]:
        assert isinstance(self.path, Path)
        try:
            return list_files(self.path, self.notices)
        except OSError as error:
            raise ReadError(f"{self.path} cannot be listed: {error}") from error

    def _restore_formats(self, positions: Mapping[str, Position]) -> None:
        """A state file that is new, or from release 0.5.0, lacks them."""
        if not (formats := self._history.index.formats):
            formats.update(get_format_kind(position.name) for position in positions.values() if position.name)

    def _propose_schema(self) -> bool:
        """Return `False` to wait for more rows. A file that cannot be read now is like a later one."""
        errors: dict[str, ReadError] = {}
        should_follow = self.options.should_follow

        def read_sample(sample: SampleFile, size: int) -> bytes:
            try:
                data = sample.read_start(size)
            except ReadError as error:
                errors[sample.name] = error
                return b""
            if not sample.is_complete and len(data) < size and data.rstrip(b"\0")[-1:] not in b"\r\n":
                unterminated_names.append(sample.name)
            return data

        samples, unterminated_names = (
            list_samples(self.list_files(), self.is_last_line_sampled()),
            list[str](),
        )
        try:
            samples = [item._replace(read_start=partial(read_sample, item)) for item in samples]
            is_proposed = self.extend_schema(samples, should_follow)
        except SampleTooSmallError:
            if errors:
                raise next(iter(errors.values())) from None
            raise
        if should_follow:
            self._wait_for_errors(errors)
            for name in () if is_proposed else unterminated_names:
                self.report_partial_line("waiting for the rest of", name)
        else:
            self.notices.report_names("unreadable, and so not in the schema's sample", list(errors))
        return is_proposed

    def _wait_for_errors(self, errors: Mapping[str, InvalidInputError]) -> None:
        now = time.monotonic()
        names = [name for name, error in errors.items() if isinstance(error, SourceChangedError)]
        self._doubt_times = {name: self._doubt_times.get(name, now) for name in names}
        for name, error in errors.items():
            if now - self._doubt_times.get(name, math.inf) >= DOUBT_TIMEOUT_S:
                new_files, continued_files = declarations = self._history.declarations
                if not (isinstance(error, CopyInDoubtError) and declarations.is_new(name)):
                    raise error
                self._history.declarations = Declarations((*new_files, name), continued_files)
            if not isinstance(error, FileChangedError):
                limit = f" up to {DOUBT_TIMEOUT_S:.0f} s" * (name in self._doubt_times)
                subject = name, re.sub(r"\d+", "", str(error))
                self.notices.report_once(f"waiting{limit} for {name}: {error}", subject)


def _is_csv_part(name: str) -> bool:
    return get_record_format(name) is None and "/_temporary/" not in f"/{name}"


def _is_record_part(name: str) -> bool:
    return get_record_format(name) is not None and "/_" not in f"/{name}"
