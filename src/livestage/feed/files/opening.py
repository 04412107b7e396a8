"""Opens a path or a URL as a source."""

import os
import pkgutil
import sys
from collections.abc import Callable
from pathlib import Path

from livestage.feed.files.csv_input import ReadOptions
from livestage.feed.files.file_source import FileSource
from livestage.feed.files.identity import FileIndex
from livestage.feed.files.pipe_source import PipeSource
from livestage.feed.locations import Location, SourceUrl
from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import SeriesProposer
from livestage.feed.records.record_source import RecordReader, RecordSource
from livestage.feed.schema import Schema
from livestage.feed.source import SourceChangedError
from livestage.protocol.errors import InvalidInputError

STANDARD_INPUT = Path("-")


def check_path(path: Location) -> None:
    if isinstance(path, Path) and path != STANDARD_INPUT and not path.exists():
        raise InvalidInputError(f"data path {str(path)!r} does not exist")


def open_source(
    path: Location, schema: Schema, notices: Notices, propose_series: SeriesProposer | None = None
) -> FileSource | PipeSource | RecordSource:
    """For one read of all rows. Without `propose_series`, they are those of a model that takes rows."""
    return create_source(path, schema, notices, ReadOptions(propose_series), FileIndex())


def create_source(
    path: Location, schema: Schema, notices: Notices, options: ReadOptions, index: FileIndex
) -> FileSource | PipeSource | RecordSource:
    check_path(path)
    if isinstance(path, SourceUrl) and path.scheme == "s3":
        from livestage.feed.files.bucket_source import BucketSource

        return BucketSource(path, schema, notices, options, index)
    if isinstance(path, SourceUrl):
        return RecordSource(_create_reader(path, notices, options), path.name, schema, notices, options)
    if path == STANDARD_INPUT:
        return PipeSource("stdin", sys.stdin.fileno(), schema, notices, options)
    if not (path.is_file() or path.is_dir()):
        return PipeSource(path.name, os.open(path, os.O_RDONLY), schema, notices, options)
    return FileSource(path, schema, notices, options, index)


def _create_reader(url: SourceUrl, notices: Notices, options: ReadOptions) -> RecordReader:
    def handle_gap(partition: str, change: str) -> None:
        if not options.declarations.is_continued(partition):
            raise SourceChangedError(change, f"Pass --continue-file {partition} to continue with what exists")
        notices.report_once(f"continuing although {change}")

    if url.scheme == "python":
        try:
            create_reader: Callable[[], RecordReader] = pkgutil.resolve_name(f"{url.address}:{url.path}")
            if not callable(create_reader):
                raise ValueError("expected python://MODULE/CLASS")
        except (ImportError, AttributeError, ValueError) as error:
            raise InvalidInputError(f"cannot load the source {url}: {error}") from error
        return create_reader()
    if url.scheme == "kafka":
        from livestage.feed.records.kafka import KafkaReader

        return KafkaReader(url, handle_gap)
    from livestage.feed.records.prometheus import PrometheusReader

    return PrometheusReader(url, handle_gap, can_repeat=options.propose_series is not None)
