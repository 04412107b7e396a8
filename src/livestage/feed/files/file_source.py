"""The source of a file or a directory: a sequence of scans."""

import itertools
import math
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from livestage.feed.files.access import FileChangedError, ListedFile, ReadError, list_files, open_file
from livestage.feed.files.csv_input import CsvInput, ReadOptions
from livestage.feed.files.identity import CopyInDoubtError, Declarations, FileIndex
from livestage.feed.files.names import get_record_format
from livestage.feed.files.scan import Scan, ScanHistory, list_samples
from livestage.feed.locations import Location
from livestage.feed.notices import Notices
from livestage.feed.proposer.samples import SampleFile
from livestage.feed.schema import Schema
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

    def list_files(self) -> dict[str, ListedFile]:
        """CSV files often have metadata or copies in another format beside them, which are no input.

        Spark and Hadoop write unfinished parts under a directory such as `_temporary`.
        """
        files = self._list_all_files()
        if files.keys() == {self.path.name}:
            return files
        is_csv = not all(map(get_record_format, self._history.index.records or files))
        skipped = [n for n in files if (bool(get_record_format(n)) if is_csv else not _is_record_part(n))]
        formats = "CSV" if is_csv else "Parquet or JSON lines, without the names that start with _"
        self.notices.report_names(f"{self.name}: skipped, since the source is {formats}", skipped)
        for name in skipped:
            del files[name]
        return files

    def read_samples(self) -> list[SampleFile]:
        files = self.list_files()
        if not any(sample.read_start(1) for sample in list_samples(files, self.options.should_follow)):
            self._explain_empty_sample(files)
        return list_samples(files, self.options.should_follow)

    def get_lag(self) -> Lag | None:
        return Lag(self._scan.get_unread_bytes(), "bytes") if self._scan else None

    def prepare_schema(self) -> None:
        while not self.is_schema_proposed:
            if not self.extend_schema(self.read_samples(), self.options.should_follow):
                time.sleep(self.poll_interval_s)

    def check_partitions(
        self, submitted: Mapping[str, Position], read: Mapping[str, Position]
    ) -> Mapping[str, bool]:
        offsets = [position.offset for key, position in submitted.items() if read.get(key) != position]
        history = ScanHistory(self._history.index, self._history.declarations)
        return Scan(self, self.list_files(), read, history, offsets).check_partitions(submitted)

    def read_chunks(self, positions: Mapping[str, Position]) -> Iterator[Chunk | None]:
        for scan_count in itertools.count(1):
            start_time = time.monotonic()
            self._scan = scan = Scan(self, self.list_files(), positions, self._history, ())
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
        return list_files(self.path, self.notices)

    def _explain_empty_sample(self, files: Mapping[str, ListedFile]) -> None:
        for name in filter(get_record_format, files):
            try:
                with open_file(files[name]) as opened:
                    opened.read_bytes(0, 1)
            except ReadError as error:
                if not self.options.should_follow:
                    raise
                self.notices.report_once(f"waiting for {name}: {error}", (name, type(error).__name__))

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
                self.notices.report_once(f"waiting{limit} for {name}: {error}", (name, type(error).__name__))


def _is_record_part(name: str) -> bool:
    return get_record_format(name) is not None and "/_" not in f"/{name}"
