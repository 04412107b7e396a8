"""Opens a path as a source."""

import os
import sys
from pathlib import Path

from livestage.feed.files.csv_input import ReadOptions
from livestage.feed.files.file_source import FileSource
from livestage.feed.files.identity import FileIndex
from livestage.feed.files.pipe_source import PipeSource
from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import SeriesProposer
from livestage.feed.schema import Schema
from livestage.protocol.errors import InvalidInputError

STANDARD_INPUT = Path("-")


def check_path(path: Path) -> None:
    if path != STANDARD_INPUT and not path.exists():
        raise InvalidInputError(f"data path {str(path)!r} does not exist")


def open_source(
    path: Path, schema: Schema, notices: Notices, propose_series: SeriesProposer | None = None
) -> FileSource | PipeSource:
    """For one read of all rows. Without `propose_series`, they are those of a model that takes rows."""
    return create_source(path, schema, notices, ReadOptions(propose_series), FileIndex())


def create_source(
    path: Path, schema: Schema, notices: Notices, options: ReadOptions, index: FileIndex
) -> FileSource | PipeSource:
    check_path(path)
    if path == STANDARD_INPUT:
        return PipeSource("stdin", sys.stdin.fileno(), schema, notices, options)
    if not (path.is_file() or path.is_dir()):
        return PipeSource(path.name, os.open(path, os.O_RDONLY), schema, notices, options)
    return FileSource(path, schema, notices, options, index)
