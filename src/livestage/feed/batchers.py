"""Maps a source's rows to a sequence of batches.

A batch's rows depend only on the order of the rows, not on how reads divided them. Batches are built on
demand, so a resumed feed passes over acknowledged ones cheaply.
"""

import abc
import bisect
import itertools
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING, Any, Self

import msgspec
import numpy as np

from livestage.feed.csv_reader.cells import Column, ColumnKind
from livestage.feed.csv_reader.numbers import is_number
from livestage.feed.csv_reader.options import CsvOptions, normalize_name
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import Rows, StoredRows, decode_rows, encode_rows
from livestage.feed.csv_reader.tables import find_column, get_sample_cells, infer_columns
from livestage.feed.notices import Notices
from livestage.feed.read_log_v1 import infer_v1_columns
from livestage.feed.source_reader import read_all_rows
from livestage.feed.sources import Source, SourceChangedError
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from livestage.compute.model import PipelineModel

BatchBuilder = Callable[[], bytes]


class Batcher(abc.ABC):
    """Makes one batch per `rows_per_batch` rows."""

    min_rebuild_version = 2
    """The oldest read log version whose release made the same batches from the same rows."""
    requires_times = False
    """Whether a row without a time is unusable."""

    def __init__(self, options: CsvOptions, rows_per_batch: int, notices: Notices) -> None:
        self.options = options
        self.rows_per_batch = rows_per_batch
        self.notices = notices
        self.row_count = 0
        self.waiting_row_count = 0
        """The rows since the last full `rows_per_batch`."""
        self.may_columns_differ = False
        """The job had another model earlier, whose files may have other columns."""

    def inspect_rows(self, rows: Rows, is_replay: bool = False) -> None:  # noqa: B027
        """Check all rows of one read, before `add_rows` takes the first of them.

        With `is_replay`, the first of them are in an acknowledged batch.
        """

    def discard_shifted_rows(self, headers: Iterable[Header], source: Source) -> None:  # noqa: B027
        """Discard the retained rows whose times the legacy rules for `headers` have shifted."""

    def add_rows(self, rows: Rows) -> tuple[int, bool]:
        """Take `rows` up to the end of a batch. Return their number, and whether the batch is complete."""
        part = rows[: self.rows_per_batch - self.waiting_row_count]
        self._store_rows(part)
        self.row_count += len(part)
        self.waiting_row_count = (self.waiting_row_count + len(part)) % self.rows_per_batch
        return len(part), not self.waiting_row_count

    def restore_batch(self, parts: Sequence[Rows]) -> None:
        """Take the rows of an acknowledged batch, whatever their number."""
        for rows in parts:
            self._store_rows(rows)
            self.row_count += len(rows)

    def encode_state(self) -> msgspec.Raw:
        """Call it when `waiting_row_count` is 0."""
        return msgspec.Raw(msgspec.json.encode((self.row_count, self._export_rows())))

    def restore_state(self, state: msgspec.Raw) -> None:
        self.row_count, rows = msgspec.json.decode(state, type=tuple[int, msgspec.Raw])
        try:
            self._import_rows(rows)
        except msgspec.ValidationError as error:
            raise SourceChangedError("the read log is that of another kind of model") from error

    def add_file_ids(self, file_names: Iterable[str]) -> bool:
        """Apply a new `--id-column file` to the retained rows. Return `False` if other ids differ too."""
        return False

    def check_usable(self, source_name: str) -> None:
        """Raise `InvalidInputError` if the rows so far are not enough for a batch."""
        if self.row_count < self.rows_per_batch:
            raise InvalidInputError(
                f"{source_name} has {self.row_count} data rows, and --rows-per-batch is {self.rows_per_batch}"
            )

    def are_rows_valid(self, parts: Sequence[Rows]) -> bool:
        """Return `False` if these rows of the current batch fail without its other rows."""
        return True

    def report_unused_data(self) -> None:  # noqa: B027
        """Name the columns and rows so far that no batch can contain."""

    @abc.abstractmethod
    def copy_model(self, other: Self) -> None:
        """Build the next batches with the model of `other`. The rows and `rows_per_batch` stay."""

    @abc.abstractmethod
    def select_columns(self, source_name: str, header: Header) -> list[Column]: ...

    @abc.abstractmethod
    def select_v1_layouts(self, header: Header) -> list[list[Column]]:
        """Return each set of columns that release 0.1 may have read."""

    @abc.abstractmethod
    def build_batch(self) -> bytes:
        """Return the batch that the last rows completed."""

    @abc.abstractmethod
    def iterate_fixed_batches(self, source: Source, train_fraction: float) -> Iterator[BatchBuilder]:
        """Read all of `source`, then yield endless batches from the first `train_fraction` of the data."""

    @abc.abstractmethod
    def build_validation_batches(
        self, source: Source, train_fraction: float, max_count: int | None
    ) -> list[bytes]:
        """Return batches whose targets follow the first `train_fraction` of `source`."""

    @abc.abstractmethod
    def _store_rows(self, rows: Rows) -> None: ...

    @abc.abstractmethod
    def _export_rows(self) -> object:
        """Return what `_store_rows` has retained, for JSON encoding."""

    @abc.abstractmethod
    def _import_rows(self, encoded: msgspec.Raw) -> None: ...


class RowBatcher(Batcher):
    """For a user's model: consecutive rows go to its `build_batch`, each row once."""

    def __init__(
        self, model: "PipelineModel", options: CsvOptions, rows_per_batch: int | None, notices: Notices
    ) -> None:
        example = model.create_example_batch()
        super().__init__(options, rows_per_batch or len(next(iter(example.values()))), notices)
        self._model = model
        self._tensor_names = {normalize_name(name): name for name in example}
        self._kinds: dict[str, ColumnKind] = {}
        self._v1_kinds: dict[str, ColumnKind] = {}
        self._column_orders: dict[frozenset[str], list[str]] = {}
        """Files with the same columns get the order of the first, since `build_batch` may index them."""
        self._parts: list[Rows] = []

    def copy_model(self, other: Self) -> None:
        self._model, self._tensor_names, self.may_columns_differ = other._model, other._tensor_names, True

    def select_columns(self, source_name: str, header: Header) -> list[Column]:
        columns = {
            column.name: column for column in self._unify_columns(_infer_frame_columns(header), self._kinds)
        }
        return [columns[name] for name in self._column_orders.setdefault(frozenset(columns), list(columns))]

    def select_v1_layouts(self, header: Header) -> list[list[Column]]:
        return [self._unify_columns(infer_v1_columns(header), self._v1_kinds)]

    def build_batch(self) -> bytes:
        return self._encode_parts(self._parts)

    def are_rows_valid(self, parts: Sequence[Rows]) -> bool:
        """The rows are repeated up to a full batch, since `build_batch` may depend on their number."""
        repeated, row_count = [], 0
        for rows in itertools.cycle(parts):
            repeated.append(rows[: self.rows_per_batch - row_count])
            if (row_count := row_count + len(rows)) >= self.rows_per_batch:
                break
        try:
            self._encode_parts(repeated)
        except InvalidInputError:
            return False
        return True

    def iterate_fixed_batches(self, source: Source, train_fraction: float) -> Iterator[BatchBuilder]:
        return self.load_fixed_rows(source, train_fraction)(())

    def load_fixed_rows(
        self, source: Source, train_fraction: float
    ) -> Callable[[Iterable[int]], Iterator[BatchBuilder]]:
        """Return a function that yields the batches, given the row counts of the first ones."""
        parts = list(read_all_rows(source, self.options, self.select_columns, self.notices))
        *offsets, self.row_count = itertools.accumulate(map(len, parts), initial=0)
        self.check_usable(str(source.path))
        if (train_row_count := int(train_fraction * self.row_count)) < self.rows_per_batch:
            raise InvalidInputError(
                f"--train-fraction {train_fraction} of {self.row_count} rows is less than one batch of "
                f"{self.rows_per_batch}"
            )

        def encode_range(start: int, stop: int) -> bytes:
            indices = range(bisect.bisect_right(offsets, start) - 1, bisect.bisect_left(offsets, stop))
            return self._encode_parts(
                [parts[i][max(0, start - offsets[i]) : stop - offsets[i]] for i in indices]
            )

        def iterate_builders(earlier_sizes: Iterable[int]) -> Iterator[BatchBuilder]:
            stop = 0
            for size in itertools.chain(earlier_sizes, itertools.repeat(self.rows_per_batch)):
                stop = size + (stop if stop + size <= train_row_count else 0)
                yield partial(encode_range, stop - size, stop)

        return iterate_builders

    def build_validation_batches(
        self, source: Source, train_fraction: float, max_count: int | None
    ) -> list[bytes]:
        """The last batch can have fewer rows, if the model's `build_batch` accepts them."""
        parts = list(read_all_rows(source, self.options, self.select_columns, self.notices))
        skipped_count = int(train_fraction * sum(map(len, parts)))
        batches: list[bytes] = []
        for part in parts:
            rows, skipped_count = part[skipped_count:], max(0, skipped_count - len(part))
            while rows and len(batches) != max_count:
                row_count, is_complete = self.add_rows(rows)
                rows = rows[row_count:]
                if is_complete:
                    batches.append(self.build_batch())
        if not self.row_count:
            raise InvalidInputError(f"{source.path} has no data rows")
        try:
            return [*batches, self.build_batch()] if self.waiting_row_count else batches
        except InvalidInputError as error:
            if not batches:
                raise
            self.notices.report_once(
                f"the last {self.waiting_row_count} rows fill no batch, and are not validated: {error}"
            )
            return batches

    def _unify_columns(self, columns: list[Column], kinds: dict[str, ColumnKind]) -> list[Column]:
        """One batch can span files, so all files must agree with the first, which fills `kinds`."""
        text_columns = [find_column(columns, name, "--text-column") for name in self.options.text_columns]
        if not kinds or self.may_columns_differ:
            for column in columns:
                kinds.setdefault(column.name, ColumnKind.TEXT if column in text_columns else column.kind)
        elif (names := sorted(column.name for column in columns)) != sorted(kinds):
            raise InvalidInputError(f"the columns are {names}, but the first file's are {sorted(kinds)}")
        return [replace(c, kind=ColumnKind.TEXT if c in text_columns else kinds[c.name]) for c in columns]

    def _store_rows(self, rows: Rows) -> None:
        if not self._kinds:  # After a restart, the first rows come from the read log.
            self._kinds = {name: ColumnKind(values.dtype.name) for name, values in rows.columns.items()}
        self._column_orders.setdefault(frozenset(rows.columns), list(rows.columns))
        if not self.waiting_row_count:
            self._parts = []
        self._parts.append(rows)

    def _export_rows(self) -> list[StoredRows]:
        return [encode_rows(rows) for rows in self._parts]

    def _import_rows(self, encoded: msgspec.Raw) -> None:
        parts = [decode_rows(rows) for rows in msgspec.json.decode(encoded, type=list[StoredRows])]
        for rows in parts:
            self._store_rows(rows)
        self._parts = parts

    def _encode_parts(self, parts: Sequence[Rows]) -> bytes:
        import pandas as pd  # It takes 0.3 s, and the forecaster's feed does not need it.

        columns: dict[str, Any] = {}
        for name in dict.fromkeys(name for rows in parts for name in rows.columns):
            if any(name not in rows.columns for rows in parts):
                self.notices.report_names(
                    "columns that a batch omits, as one of its files lacks them", [name]
                )
                continue
            values = np.concatenate([rows.columns[name] for rows in parts])
            is_time = values.dtype.kind == "M"
            columns[self._tensor_names.get(name, name)] = (
                pd.to_datetime(values, utc=True) if is_time else values
            )
        frame = pd.DataFrame(columns)
        try:
            with warnings.catch_warnings():
                # NumPy turns a missing value into an arbitrary integer, with only a warning.
                warnings.filterwarnings("error", "invalid value encountered in cast")
                return encode_batch(self._model.build_batch(frame))
        except Exception as error:
            raise InvalidInputError(
                f"{parts[0].source_name}, the {len(frame)} rows from line {parts[0].line_numbers[0]}: "
                f"build_batch raised {error!r}. It received the columns {dict(frame.dtypes.astype(str))}"
            ) from error


def _infer_frame_columns(header: Header) -> list[Column]:
    """A column whose first cells are all numbers is numeric, also if it is named like a comment."""
    columns = infer_columns(header)
    for index, column in enumerate(columns):
        cells = get_sample_cells(header, column.indices[0])
        if column.kind is ColumnKind.TEXT and cells and all(map(is_number, cells)) and not header.is_legacy:
            columns[index] = replace(column, kind=ColumnKind.NUMBER)
    return columns
