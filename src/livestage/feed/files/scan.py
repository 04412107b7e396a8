"""One pass over the listed files. It first probes the changed ones, and then reads them in order."""

import contextlib
import glob
import itertools
import os
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cache, cached_property, partial

from msgspec import structs

from livestage.feed.column_names import normalize_titles
from livestage.feed.files import access, identity
from livestage.feed.files.access import FileChangedError, ListedFile, ReadError, Signature, read_start
from livestage.feed.files.csv_input import CsvInput
from livestage.feed.files.identity import Decision, Declarations, FileIndex, FileRecord, Probe, get_key
from livestage.feed.files.names import (
    Rotations,
    get_format_kind,
    get_record_format,
    is_encoded,
    remove_compression_suffix,
)
from livestage.feed.files.overlaps import RecentRows
from livestage.feed.files.scanner import FileScanner, list_row_values, list_text_digests, skip_rows
from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import propose_schema
from livestage.feed.proposer.samples import MAX_SAMPLE_BYTES, SampleFile
from livestage.feed.records.encoding import count_lines
from livestage.feed.schema import Role, SampleTooSmallError, Schema, SchemaError, UnknownHeaderError
from livestage.feed.source import Chunk, Position, SourceChangedError, create_empty_chunk
from livestage.protocol.errors import InvalidInputError

MAX_OPEN_SCANNERS = 16_384
MAX_VERIFICATION_SHARE = 0.05
"""Of the time, for comparing a growing file from its start. In between, only its tail is compared."""
MAX_SHIFTED_LINES = 1000
"""A key can move a file's first rows up by this many lines without hiding that the file was fed."""
_COMPARED_BYTES = 4096


@dataclass
class _OpenScanner:
    scanner: FileScanner
    partition: str
    signature: Signature | None = None
    """Of the file, if all its bytes were read and verified."""
    verification_time: float = 0.0
    """When the next comparison from the start is due."""
    is_verified: bool = True
    is_notation_decided: bool = False


@dataclass
class ScanHistory:
    """What a scan passes to the next."""

    index: FileIndex
    declarations: Declarations
    scanners: dict[str, _OpenScanner] = field(default_factory=dict)
    missed_names: set[str] = field(default_factory=set)

    @cached_property
    def recent_rows(self) -> RecentRows:
        return RecentRows(self.index.row_digests)


def list_samples(files: Mapping[str, ListedFile], is_complete: bool) -> list[SampleFile]:
    """With `is_complete`, a last line without a terminator is a row."""
    rotations = Rotations(files)
    names = (name for group in rotations.sort_names(files).values() for name in group)
    samples = (
        SampleFile(n, partial(read_start, files[n]), is_complete, rotations.get_series_stem(n)) for n in names
    )
    return [sample._replace(has_records=bool(get_record_format(sample.name))) for sample in samples]


class Scan:
    def __init__(
        self,
        source: CsvInput,
        files: Mapping[str, ListedFile],
        positions: Mapping[str, Position],
        history: ScanHistory,
        offsets: Iterable[int],
    ) -> None:
        """The probes also record the digests at `offsets`."""
        self.files = files
        self.errors: dict[str, InvalidInputError] = {}
        """Of the files that a later scan may be able to read or identify."""
        self._source = source
        self._positions = positions
        self._history = history
        self._records = history.index.records
        self._offsets, self._list_written_paths = set(offsets), cache(access.list_written_paths)
        options, report = source.options, source.notices.report_once
        rules = identity.Rules(options.is_strict(), source.schema.identity == "path", options.should_follow)
        index, declarations = history.index, history.declarations
        self._identifier = identity.Identifier(index, positions, files, declarations, rules, report)
        self._rotations, self._groups = self._identifier.rotations, self._identifier.groups
        self._headers: dict[str, tuple[str, ...] | None] = {}
        self._default_headers: dict[str, tuple[str, ...] | None] = {}
        self._probes: dict[str, Probe] = {}
        self._time_table_names: set[str] = set()
        self._unchanged_names: set[str] = set()
        self._empty_names: set[str] = set()
        self._cut_names: dict[str, str] = {}
        """For a part that starts within a row, the part that has the start of that row."""
        for current_name, names in self._groups.items():
            header = record.header if (record := self._records.get(current_name)) else None
            for name in names:
                # `eth0.1.csv` may have a writer of its own.
                is_own = self._rotations.get_stem(name) != self._rotations.get_stem(current_name)
                own = self._records.get(name) if is_own else None
                self._default_headers[name] = own.header if own else header
                self._inspect_file(name)
                header = self._headers.get(name) or header
        index.headers.update(filter(None, self._headers.values()))
        self._identifier.add_holders(self._probes)
        self._unread_sizes = {name: files[name].signature.size for name in self._probes}
        for name in history.scanners.keys() & files.keys():
            if (item := history.scanners[name]).signature != files[name].signature:
                read_size = 0 if is_encoded(name) else item.scanner.byte_count
                self._unread_sizes[name] = files[name].signature.size - read_size
        self._unread_bytes = sum(self._unread_sizes.values())

    def get_unread_bytes(self) -> int:
        """A compressed file, or one of records, counts whole until its end."""
        return self._unread_bytes

    def _set_unread_size(self, name: str, size: int) -> None:
        self._unread_bytes += size - self._unread_sizes.get(name, 0)
        self._unread_sizes[name] = size

    def check_partitions(self, submitted: Mapping[str, Position]) -> dict[str, bool]:
        """See `Source.check_partitions`."""
        statuses = dict.fromkeys(filter(self._identifier.has_holder, self._positions), True)
        for name, probe in self._probes.items():
            if (partition := self._identifier.find_edited_partition(name, probe)) is not None:
                position = submitted.get(partition, Position())
                statuses[partition] = probe.digests.get(position.offset) != position.digest
        return statuses

    def read_files(self) -> Iterator[Chunk]:
        """Time tables and known columns come first, since the batches of the other rows need them."""
        known = {name for name, role in self._source.schema.columns.items() if role is Role.KNOWN}
        headers = self._headers.items() if known else ()
        known_names = {name for name, header in headers if known.intersection(normalize_titles(header or ()))}
        groups = sorted(self._groups.values(), key=known_names.isdisjoint)
        for names in sorted(groups, key=self._time_table_names.isdisjoint):
            for name in (name for name in names if name not in self._unchanged_names):
                try:
                    yield from self._read_file(name)
                    self._set_unread_size(name, 0)
                except (ReadError, SourceChangedError) as error:
                    self.errors[name] = error
                except UnknownHeaderError as error:
                    self.errors[name] = FileChangedError(f"{name} has a further header")
                    try:
                        self._add_header(name, error)
                    except ReadError as read_error:
                        self.errors[name] = read_error

    def _inspect_file(self, name: str) -> None:
        """Find the file unchanged, or continued by its open scanner, or else probe it."""
        file, record = self.files[name], self._records.get(name)
        self._headers[name] = record.header if record else None
        is_declared = name in self._history.declarations.new_files
        if record and record.end and record.signature == file.signature and not is_declared:
            offset, digest = self._positions.get(record.partition, Position())[:2]
            if record.end.offset < offset or record.end[:2] == (offset, digest):
                self._identifier.add_holder(name, record.partition)
                self._unchanged_names.add(name)
                return
        try:
            if (item := self._verify_scanner(name)) is not None:
                self._identifier.add_holder(name, item.partition)
            elif (probe := self._probe_file(name)) is not None:
                self._probes[name] = probe
        except (ReadError, SchemaError) as error:
            self.errors[name] = error

    def _verify_scanner(self, name: str) -> _OpenScanner | None:
        if (item := self._history.scanners.pop(name, None)) is None or not self._is_at_position(item):
            return None
        if item.signature != (file := self.files[name]).signature:
            start_time = time.monotonic()
            item.is_verified = start_time >= item.verification_time or is_encoded(name)
            if not item.scanner.head.offset or not item.scanner.is_start_of(file, item.is_verified):
                return None
            if item.is_verified:
                item.verification_time = start_time + (time.monotonic() - start_time) / MAX_VERIFICATION_SHARE
            if not item.is_notation_decided:
                item.is_notation_decided = self._check_notation(name, read_start(file, MAX_SAMPLE_BYTES))
        self._history.scanners[name] = item
        return item

    def _is_at_position(self, item: _OpenScanner) -> bool:
        return item.scanner.position[:2] == self._positions.get(item.partition, Position())[:2]

    def _probe_file(self, name: str, extra_offset: int = 0) -> Probe | None:
        """Return `None` if the file has no row."""
        try:
            return self._read_probe(name, extra_offset)
        except UnknownHeaderError as error:
            self._add_header(name, error)
            return self._read_probe(name, extra_offset)

    def _read_probe(self, name: str, extra_offset: int) -> Probe | None:
        file, scanner = self.files[name], self._create_scanner(name, is_quiet=True)
        self._check_notation(name, data := read_start(file, MAX_SAMPLE_BYTES))
        digests, line_numbers = dict[int, int | None](), list[int]()

        def record_digests(chunk: Chunk) -> None:
            line_numbers.extend(chunk.rows.line_numbers[:2].tolist())
            if not chunk.start.offset:
                offsets = self._identifier.list_offsets(name, get_key(int(chunk.digests[0])))
                digests.update(dict.fromkeys({*offsets, *self._offsets, extra_offset}) | {0: 0})
                is_known = scanner.reader.has_header or self._default_headers[name]
                self._headers[name] = scanner.reader.header if is_known else None
                self._time_table_names.update([name] * chunk.rows.is_time_table)
            for offset in digests:
                if 0 < (row_count := offset - chunk.start.offset) <= len(chunk):
                    digests[offset] = chunk.get_position(row_count).digest

        end = None
        for chunk in scanner.iterate_chunks(file):
            record_digests(chunk)
            if scanner.head.offset and chunk.get_position().offset >= max(digests):
                break
        else:
            end = scanner.position
        head, line_count = scanner.head, (*line_numbers[1:], scanner.reader.line_count)[0]
        # An earlier run may have read the unterminated last line.
        if end and (end.offset or not scanner.has_partial_line() or self._is_last_line_complete(name)):
            try:
                for chunk in scanner.scan_last_line():
                    record_digests(chunk)
            except SchemaError as error:
                if not end.offset and (
                    isinstance(error, UnknownHeaderError) or not self._source.options.is_stream
                ):
                    raise
        if scanner.first_digest is None:
            self._empty_names.add(name)
            if scanner.has_partial_line() and file.is_stable:
                self._source.report_partial_line("waiting for the rest of", name)
            self._source.notices.report_names("found no data rows in", [name] * bool(file.signature.size))
            return None
        key, line_count = get_key(scanner.first_digest), max(line_count, line_numbers[0])
        if get_record_format(name):  # Its rows have the numbers of records, and one can have several lines.
            line_count = count_lines(data, 1 + line_numbers[:2][-1])
        if not (data and line_count):
            raise FileChangedError(f"{name} was rewritten while it was read")
        texts = list_text_digests(data, self._source.schema.encoding, line_count + MAX_SHIFTED_LINES)
        is_changed = any(self._identifier.keys_by_text.get(text, set()) - {key} for text in texts)
        return Probe(key, texts[:line_count][-1], is_changed, head, digests, end, file.modification_time_ns)

    def _check_notation(self, name: str, data: bytes) -> bool:
        try:
            return self._source.check_notation(name, data, self._default_headers[name])
        except SampleTooSmallError as error:
            raise ReadError(str(error)) if self._source.options.should_follow else error from None

    def _add_header(self, name: str, error: UnknownHeaderError) -> None:
        source, schema, should_follow = self._source, self._source.schema, self._source.options.should_follow
        samples = list_samples({name: self.files[name]}, source.is_last_line_sampled())
        if not source.extend_schema(samples, should_follow):
            raise FileChangedError(f"{name} has too few rows for its new header")
        if source.schema == schema:
            raise error
        self._history.scanners.clear()

    def _read_file(self, name: str) -> Iterator[Chunk]:
        file, item = self.files[name], self._history.scanners.pop(name, None)
        if item is None or not self._is_at_position(item):
            if (decision := self._identify_file(name)) is None:
                return
            item = _OpenScanner(self._create_scanner(name, is_quiet=False), decision.partition)
            if decision.skipped_count:
                yield self._create_start_chunk(name, decision)
        scanner, start = item.scanner, self._positions.get(item.partition, Position())
        header, birth = self._headers[name], access.read_birth(file)
        record = FileRecord(item.partition, file.modification_time_ns, birth, header, file.is_link)
        self._history.index.formats.add(get_format_kind(name))
        self._records[name], error = record, FileChangedError(f"{name} was rewritten while it was read")
        stem = self._identifier.get_series_stem(name, item.partition)
        summary = stem if stem != self._rotations.get_series_stem(name) else ""
        for chunk in skip_rows(self._iterate_chunks(name, item, start), start, error):
            if not item.partition.startswith(get_key(scanner.first_digest or 0)):
                raise error
            self._identifier.add_holder(name, item.partition, scanner.head)
            if not is_encoded(name):
                self._set_unread_size(name, file.signature.size - scanner.byte_count)
            rows = replace(chunk.rows, stem=stem)
            chunk = replace(chunk, partition=item.partition, rows=rows, summary=summary)
            if self._source.options.is_strict():
                self._history.recent_rows.add_chunk(chunk)
            yield chunk
        self._identifier.add_holder(name, item.partition)
        is_stable = item.is_verified and file.is_stable
        item.signature = file.signature if is_stable else None
        if scanner.has_partial_line():
            if is_stable or not self._source.options.should_follow:
                self._source.report_partial_line("waiting for the rest of", name)
        else:
            self._records[name] = structs.replace(record, end=scanner.position, signature=item.signature)
        if self._source.options.should_follow and not scanner.has_ended:
            self._history.scanners[name] = item
            if len(self._history.scanners) > MAX_OPEN_SCANNERS:
                del self._history.scanners[next(iter(self._history.scanners))]

    def _identify_file(self, name: str) -> Decision | None:
        """Return `None` if the file has no row."""
        probe, error = self._probes.get(name), self.errors.pop(name, None)
        is_cut = name in self._cut_names and name not in self._history.declarations.new_files
        if is_cut and (error or (probe and not self._identifier.find_match(name, probe))):
            raise SourceChangedError(
                f"{self._cut_names[name]} ends within a row, and {name} does not start with its header",
                f"Join both parts of the row in the first file, or delete the second and pass --new-file "
                f"{name}. If the row is complete, add a line terminator",
            )
        if error is not None:
            raise error
        # An earlier file of this scan may have advanced a partition with the same first row.
        if not (probe and probe.digests.keys() >= self._identifier.list_offsets(name, probe.key)):
            probe = None if name in self._empty_names else self._probe_file(name)
        if probe is None:
            return None

        def is_start_of(other_name: str) -> bool:
            end = probe.end or Position()
            other = self._probe_file(other_name, end.offset)
            return other is not None and other.digests[end.offset] == end.digest

        decision = self._identifier.identify_file(name, probe, is_start_of)
        is_new = decision.partition not in self._positions and not decision.skipped_count
        if is_new and not self._history.declarations.is_new(name):
            self._check_new_file(name, probe)
            return decision._replace(skipped_count=self._count_overlap(name, probe))
        return decision

    def _count_overlap(self, name: str, probe: Probe) -> int:
        """Return the number of a new file's first rows that were fed from others. It must be declared."""
        if not self._source.options.is_strict() or self._source.schema.identity == "path":
            return 0
        chunks = self._create_scanner(name, is_quiet=True).iterate_chunks(self.files[name])
        overlap = self._history.recent_rows.find_overlap(int(probe.key, 16), chunks, self._positions)
        if overlap is None or self._history.declarations.is_continued(name):
            return overlap[1] if overlap else 0
        (partition, count), pattern = overlap, glob.escape(name)
        raise SourceChangedError(
            f"{name} starts with {count} rows that were read from {self._positions[partition].name}",
            f"Delete them, or pass --continue-file {pattern} to skip them, or --new-file {pattern} to feed "
            "all its rows",
        )

    def _check_new_file(self, name: str, probe: Probe) -> None:
        """Raise if a file whose start matches no partition may still be misread or repeated."""
        remedy = f"or pass --new-file {glob.escape(name)}"
        if self._headers[name] is None and self._history.index.headers:
            raise SourceChangedError(f"{name} has no header, unlike other files", f"Add it, {remedy}")
        current = self._identifier.find_unrotated_file(name) if probe.head.offset == 2 else None
        is_excerpt = current and next(self._iterate_row_pairs(name), ()) in self._iterate_row_pairs(current)
        is_fed = self._source.options.is_strict() and self._has_changed_values(name, probe)
        if is_excerpt or is_fed or self._source.is_fed_earlier(self.files[name], self._positions):
            raise SourceChangedError(f"{name} starts with rows that were fed", f"Delete them, {remedy}")

    def _has_changed_values(self, name: str, probe: Probe) -> bool:
        """Whether the file's bytes, or its rows by an earlier schema, show that a key hides its partition."""
        schemas = self._history.index.earlier_schemas
        for index in (index for index, schema in enumerate(schemas) if schema != self._source.schema):
            scanner = self._scan_head(name, index)
            key, head = get_key(scanner.first_digest or 0), scanner.head
            heads = (self._history.index.heads.get(item) for item in self._positions if item.startswith(key))
            if (key, head) != (probe.key, probe.head) and not {None, 0, head.digest}.isdisjoint(heads):
                return True
        return probe.has_changed_values

    def _scan_head(self, name: str, schema_index: int) -> FileScanner:
        """Use an earlier schema, and extend it if it lacks the file's header."""
        schemas, file = self._history.index.earlier_schemas, self.files[name]
        for is_extended in (False, True):
            schema = structs.replace(schemas[schema_index], on_invalid="skip")
            scanner = self._create_scanner(name, True, schema)
            with contextlib.suppress(SchemaError):
                any(scanner.head.offset for _ in scanner.iterate_chunks(file))
                if scanner.first_digest is None:
                    scanner.scan_last_line()
            if scanner.first_digest is not None or is_extended:
                break
            with contextlib.suppress(SchemaError):
                samples = list_samples({name: file}, is_complete=True)
                schemas[schema_index] = propose_schema(
                    samples, schema, Notices(lambda _: None), None, schema.columns
                )
        return scanner

    def _iterate_row_pairs(self, name: str) -> Iterator[tuple[bytes, ...]]:
        chunks = self._create_scanner(name, is_quiet=True).iterate_chunks(self.files[name])
        return itertools.pairwise(row for chunk in chunks for row in list_row_values(chunk.rows))

    def _create_start_chunk(self, name: str, decision: Decision) -> Chunk:
        if (probe := self._probe_file(name, decision.skipped_count)) is None:
            raise FileChangedError(f"{name} was rewritten while it was read")
        digest = probe.digests[decision.skipped_count]
        start = probe.end or Position() if digest is None else Position(decision.skipped_count, digest)
        self._identifier.add_holder(name, decision.partition, probe.head)
        return create_empty_chunk(decision.partition, start._replace(name=name))

    def _iterate_chunks(self, name: str, item: _OpenScanner, start: Position) -> Iterator[Chunk]:
        file, scanner, options = self.files[name], item.scanner, self._source.options
        if item.signature != file.signature:
            yield from scanner.prefetch_chunks(file, should_sync=options.is_stream)
        if not scanner.has_partial_line():
            yield from scanner.scan_last_line() if is_encoded(name) or not options.should_follow else ()
        elif scanner.position.offset + 1 == start.offset or self._is_last_line_complete(name):
            if options.is_stream and self._source.schema.has_final_terminator is None:
                self._source.report_partial_line("a last line without a terminator is read in", name)
            try:
                yield from scanner.scan_last_line()
            except SchemaError as error:
                if not options.is_stream:  # A later run of a stream may find the rest.
                    raise
                self._source.notices.report_once(f"the unterminated last line is left for later: {error}")

    def _is_last_line_complete(self, name: str) -> bool:
        """Decide it for an unterminated line. `copytruncate` can cut a row, and leaves no header behind."""
        file, names = self.files[name], self._groups[self._rotations.get_current_name(name)]
        if has_terminator := self._source.schema.has_final_terminator:
            return False
        plain_name, rest = remove_compression_suffix(name), names[names.index(name) :]
        if later_names := [other for other in rest if remove_compression_suffix(other) != plain_name]:
            start, next_start = (read_start(self.files[n], _COMPARED_BYTES) for n in (name, later_names[0]))
            if next_start.startswith(start) or start.startswith(next_start):
                return False
            if not get_record_format(name) and start.splitlines()[0] != next_start.splitlines()[0]:
                self._cut_names[later_names[0]] = name
                return False
        if remove_compression_suffix(name) != name:  # Its writer has closed it.
            return True
        if self._source.options.should_follow and has_terminator is None:
            return False
        if file.open_object:
            return True
        return (
            access.wait_until_settled(file) and os.path.realpath(file.path) not in self._list_written_paths()
        )

    def _create_scanner(self, name: str, is_quiet: bool, schema: Schema | None = None) -> FileScanner:
        reader = self._source.create_reader(name, is_quiet, self._default_headers[name], schema)
        return FileScanner(reader, self._rotations.get_series_stem(name))

    def delete_records(self, list_names: Callable[[], Collection[str]]) -> None:
        """Once a name was seen without a file, a new file may have it. An empty file does not free it."""
        unsettled_names = set(map(self._rotations.get_current_name, self.errors))
        missing_names, history = self._records.keys() - self.files.keys(), self._history
        # A listing misses a file that is renamed during it. The next scan finds that file.
        has_raced = bool(missing_names) and not self.files.keys() >= set(list_names())
        history.missed_names = missing_names - history.missed_names if has_raced else set()
        for name in (self._empty_names & self._records.keys()) | (missing_names - history.missed_names):
            if self._rotations.get_current_name(name) in unsettled_names:
                continue
            is_moved = self._identifier.has_holder((record := self._records[name]).partition)
            if is_moved or name not in self.files:
                del self._records[name]
            if not (is_moved or name in self.files or record.end):
                self._source.notices.report_once(f"{name} was removed before its end was read")
        if not self.errors:
            heads = self._history.index.heads
            heads.update(dict.fromkeys(self._positions.keys() - heads.keys()))
