"""Runs a producer's stream from its source: it opens the state file, settles the schema, and resumes."""

import contextlib
import csv
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec import structs

from livestage.feed.batcher import Batcher, SeriesBatcher
from livestage.feed.cursors import RowsCursor, decode_cursor
from livestage.feed.files.access import escape_name
from livestage.feed.files.csv_input import ReadOptions
from livestage.feed.files.names import remove_rotation_suffix
from livestage.feed.files.opening import create_source
from livestage.feed.files.pipe_source import PipeSource
from livestage.feed.locations import Location
from livestage.feed.migration import Migration
from livestage.feed.records.record_source import RecordSource
from livestage.feed.row_stream import RowStream
from livestage.feed.rows import RejectedRow
from livestage.feed.schema import Schema
from livestage.feed.schema_options import merge_schemas
from livestage.feed.series_stream import SeriesStream
from livestage.feed.source import Source, SourceChangedError
from livestage.feed.state import FeedState
from livestage.feed.stated_keys import extend_history, unpack_history
from livestage.feed.stream import ResumeOptions, Stream
from livestage.feed.submission import Submitter
from livestage.feed.used_schemas import restore_last_schema
from livestage.protocol.errors import InvalidInputError

REJECTED_ROWS_SUFFIX = ".rejected.csv"


class StreamOptions(NamedTuple):
    stated_schema: Schema = Schema()
    reading: ReadOptions = ReadOptions()
    resume: ResumeOptions = ResumeOptions()
    state_paths: Sequence[tuple[Path, int | None]] = ()
    """The producer's state file in this job, and then in each predecessor with its last sequence number."""
    steps_per_second: float | None = None


def open_state(state_paths: Sequence[tuple[Path, int | None]]) -> FeedState:
    """Call it before the `Submitter` asks for the cursor, so that no earlier feed still advances that."""
    paths = [path for path, _ in state_paths]
    return FeedState(paths[0] if paths else None, paths[1:])


def feed_stream(
    path: Location, batcher: Batcher, submitter: Submitter, state: FeedState, options: StreamOptions
) -> Stream:
    """Return when the source has ended."""
    decoded = RowsCursor()
    if submitter.resumed_cursor is not None and not isinstance(batcher, SeriesBatcher):
        decoded = decode_cursor(submitter.resumed_cursor, RowsCursor, submitter.progress.producer)
    if submitter.resumed_cursor is not None and state.path and state.properties.schema is None:
        batcher.notices.report_once(
            f"{state.path} is new, so the feed continues from the job's cursor. Rows that an earlier run had "
            "read and not submitted are lost if the source no longer has them"
        )
    restore_last_schema(decoded.schemas, state.properties)
    stored, records = state.properties.schema, state.index.records
    stated, earlier_columns = _restore_keys(decoded, state, options)
    schema = stated if stored is None else merge_schemas(stored, stated)
    if stored and schema != stored:
        state.index.add_earlier_schemas([stored])
        records.update({name: structs.replace(record, signature=None) for name, record in records.items()})
    source_path = escape_name(str(path.absolute() if isinstance(path, Path) else path))
    if state.is_inherited and source_path != state.properties.source_path:
        records.clear()  # A successor's new input may reuse the names of the old one.
    state.properties.source_path = source_path
    rejected_path = state.path.with_suffix(REJECTED_ROWS_SUFFIX) if state.path else None
    on_rejected = create_rejection_writer(rejected_path) if rejected_path else None
    reading = options.reading._replace(
        is_schema_proposed=schema == stored, on_rejected=on_rejected, earlier_columns=earlier_columns
    )
    source = create_source(path, schema, batcher.notices, reading._replace(is_stream=True), state.index)
    submitter.get_lag, cursor = source.get_lag, submitter.resumed_cursor
    if isinstance(path, Path) and not isinstance(source, RecordSource):
        migration = Migration(source, batcher, submitter, state)
        cursor = cursor or migration.find_cursor(options.state_paths)
        source.is_fed_earlier = migration.is_absent_file
    elif cursor is None and submitter.progress.last_sequence:
        raise SourceChangedError(f"the last batch of producer {submitter.progress.producer!r} has no cursor")
    stream = create_stream(
        source, batcher, submitter, state, options.resume._replace(on_rejected=on_rejected)
    )
    if options.steps_per_second is not None:
        if not isinstance(stream, SeriesStream) or isinstance(source, PipeSource):
            raise InvalidInputError(
                "--steps-per-second needs a model that takes windows of series, and a source other than a "
                "pipe. Limit the rate with --period instead"
            )
        stream.pace_batches(options.steps_per_second)
    stream.run(cursor)
    return stream


def _restore_keys(cursor: RowsCursor, state: FeedState, options: StreamOptions) -> tuple[Schema, set[str]]:
    """Record the stated keys. Return them with those of the cursor, if the state file is older than that.

    Also return the columns that earlier keys name.
    """
    stated, known = options.stated_schema, state.properties.stated_keys
    history = unpack_history(cursor.stated_keys, [known, extend_history(known, stated)])
    if history is None and not options.resume.should_forget_positions:
        raise SourceChangedError(
            f"{state.path} lacks the schema's keys with which earlier rows were read, and the cursor has "
            "only their digest",
            "Restore that file, or state the same keys. Otherwise move away each file that was fed to its "
            "end, rename none of the others, and pass --forget-positions",
        )
    state.properties.stated_keys = updated = extend_history(history or known, stated)
    columns = {name for keys in history or known for name in keys.columns}
    if history is None or history == known:
        return stated, columns
    state.index.add_earlier_schemas(updated[:-1])
    return updated[-1], columns


def create_stream(
    source: Source, batcher: Batcher, submitter: Submitter, state: FeedState, options: ResumeOptions
) -> Stream:
    """`source` may be any implementation. Pass `submitter.resumed_cursor` to the result's `run`."""
    stream_type = SeriesStream if isinstance(batcher, SeriesBatcher) else RowStream
    return stream_type(source, batcher, submitter, state, options)


def create_rejection_writer(path: Path) -> Callable[[list[RejectedRow]], None]:
    """A file that is read again rejects its rows again. Each is written once."""
    written: set[int] = set()
    with contextlib.suppress(FileNotFoundError, csv.Error), path.open(encoding="utf-8", newline="") as file:
        written.update(_hash_row(row[0], row[1], row[-1]) for row in csv.reader(file) if len(row) > 1)

    def write_rows(rows: list[RejectedRow]) -> None:
        keyed = {_hash_row(row.source_name, str(row.line_number), row.text): row for row in rows}
        rows = [row for key, row in keyed.items() if key not in written]
        with path.open("a", encoding="utf-8", newline="") as file:
            csv.writer(file).writerows(rows if file.tell() else [RejectedRow._fields, *rows])
        written.update(keyed)

    return write_rows


def _hash_row(source_name: str, line_number: str, text: str) -> int:
    return hash((remove_rotation_suffix(source_name), line_number, text))
