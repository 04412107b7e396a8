"""The source of a file or a directory: a sequence of scans."""

import itertools
import math
import time
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path

from livestage.feed.files.access import FileChangedError, list_files
from livestage.feed.files.csv_input import CsvInput, ReadOptions
from livestage.feed.files.identity import CopyInDoubtError, Declarations, FileIndex
from livestage.feed.files.scan import Scan, ScanHistory, list_samples
from livestage.feed.notices import Notices
from livestage.feed.proposer.samples import SampleFile
from livestage.feed.schema import Schema
from livestage.feed.source import Chunk, Position, SourceChangedError
from livestage.protocol.errors import InvalidInputError

POLL_INTERVAL_S = 0.25
MAX_POLL_INTERVAL_S = 5.0
"""The interval rises with the time that it takes to list and identify the files."""
DOUBT_TIMEOUT_S = 60.0
"""With `--follow`, a file in doubt waits this long for a rotation or an upload to finish."""
MAX_SCAN_COUNT = 10
"""Without `--follow`, a scan is repeated if files were renamed or replaced during it."""


class FileSource(CsvInput):
    def __init__(
        self, path: Path, schema: Schema, notices: Notices, options: ReadOptions, index: FileIndex
    ) -> None:
        super().__init__(str(path), schema, notices, options)
        self.path, self._list_files = path, partial(list_files, path, notices)
        self._history = ScanHistory(index, options.declarations)
        self._doubt_times: dict[str, float] = {}

    def read_samples(self) -> list[SampleFile]:
        return list_samples(self._list_files(), self.options.should_follow)

    def prepare_schema(self) -> None:
        while not self.is_schema_proposed:
            if not self.extend_schema(self.read_samples(), self.options.should_follow):
                time.sleep(POLL_INTERVAL_S)

    def check_partitions(
        self, submitted: Mapping[str, Position], read: Mapping[str, Position]
    ) -> Mapping[str, bool]:
        offsets = [position.offset for key, position in submitted.items() if read.get(key) != position]
        history = ScanHistory(self._history.index, self._history.declarations)
        return Scan(self, self._list_files(), read, history, offsets).check_partitions(submitted)

    def read_chunks(self, positions: Mapping[str, Position]) -> Iterator[Chunk | None]:
        for scan_count in itertools.count(1):
            start_time = time.monotonic()
            scan = Scan(self, self._list_files(), positions, self._history, ())
            interval_s = min(max(POLL_INTERVAL_S, time.monotonic() - start_time), MAX_POLL_INTERVAL_S)
            yield from scan.read_files()
            scan.delete_records(self._list_files)
            is_changed = any(isinstance(error, FileChangedError) for error in scan.errors.values())
            if not scan.errors:
                patterns = self._history.declarations.new_files
                self._history.declarations = Declarations(tuple(item for item in patterns if "*" in item))
            if self.options.should_follow:
                self._wait_for_errors(scan.errors)
                yield None
                time.sleep(interval_s)
            elif not scan.errors:
                return
            elif scan_count == MAX_SCAN_COUNT or not (is_changed or self._list_files().keys() ^ scan.files):
                raise next(iter(scan.errors.values()))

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
