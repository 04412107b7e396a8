"""Maps a source's rows to a sequence of batches.

The sequence depends only on the order of the rows, not on how reads divided them. Batches are built on
demand, so a resumed feed passes over acknowledged ones cheaply.
"""

import abc
import itertools
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING

import pandas as pd

from livestage.feed.csv_reader.options import CsvOptions, normalize_name
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.sources import Extent
from livestage.feed.csv_reader.tables import (
    Column,
    ColumnKind,
    TableReader,
    find_column,
    infer_columns,
)
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig

if TYPE_CHECKING:
    from livestage.compute.model import PipelineModel

BatchBuilder = Callable[[], bytes]
"""Valid only until its iterator is advanced."""


class Batcher(abc.ABC):
    """Makes one batch per `rows_per_batch` rows."""

    def __init__(self, rows_per_batch: int) -> None:
        self.rows_per_batch = rows_per_batch
        self.row_count = 0
        self._readers: dict[str, TableReader] = {}
        self._parts: list[tuple[str, pd.DataFrame]] = []

    def read_extent(self, extent: Extent) -> pd.DataFrame | None:
        if extent.name not in self._readers:
            self._readers[extent.name] = self._create_reader(extent.name)
        return self._readers[extent.name].read_rows(extent.data, extent.is_end)

    def check_unambiguous(self) -> None:
        for reader in self._readers.values():
            reader.check_unambiguous()

    def add_rows(self, source_name: str, rows: pd.DataFrame) -> Iterator[BatchBuilder]:
        """Yield the batches that `rows` completes. Call `pop_parts` after each."""
        start = 0
        while start < len(rows):
            part = rows.iloc[start : start + self.rows_per_batch - self.row_count % self.rows_per_batch]
            start += len(part)
            self.row_count += len(part)
            self._parts.append((source_name, part))
            self._store_rows(source_name, part)
            if self.row_count % self.rows_per_batch == 0 and (builder := self._complete_batch()):
                yield builder

    def pop_parts(self) -> list[tuple[str, pd.DataFrame]]:
        """Return the rows that were added since the last call, with their files' names."""
        parts, self._parts = self._parts, []
        return parts

    def check_usable(self, source_name: str) -> None:
        """Raise `InvalidInputError` if the rows so far are not enough for a batch."""
        if self.row_count < self.rows_per_batch:
            raise InvalidInputError(
                f"{source_name} has {self.row_count} data rows, and --rows-per-batch is {self.rows_per_batch}"
            )

    @abc.abstractmethod
    def iterate_fixed_batches(
        self, source_name: str, extents: Iterable[Extent], train_fraction: float
    ) -> Iterator[BatchBuilder]:
        """Read all `extents`, then yield endless batches from the first `train_fraction` of the data."""

    @abc.abstractmethod
    def _create_reader(self, source_name: str) -> TableReader: ...

    def _store_rows(self, source_name: str, rows: pd.DataFrame) -> None:  # noqa: B027
        """Override it to keep rows beyond their own batch."""

    @abc.abstractmethod
    def _complete_batch(self) -> BatchBuilder | None: ...


class RowBatcher(Batcher):
    """For a user's model: consecutive rows go to its `build_batch`, each row once."""

    def __init__(self, model: "PipelineModel", csv_options: CsvOptions, rows_per_batch: int | None) -> None:
        example = model.create_example_batch()
        super().__init__(rows_per_batch or len(next(iter(example.values()))))
        self._model = model
        self._csv_options = csv_options
        self._tensor_names = {normalize_name(name): name for name in example}
        self._first_columns: dict[str, Column] = {}

    def iterate_fixed_batches(
        self, source_name: str, extents: Iterable[Extent], train_fraction: float
    ) -> Iterator[BatchBuilder]:
        builders: list[BatchBuilder] = []
        for extent in extents:
            if (rows := self.read_extent(extent)) is not None:
                for builder in self.add_rows(extent.name, rows):
                    builders.append(builder)
                    self.pop_parts()
        self.check_usable(source_name)
        count = int(train_fraction * self.row_count) // self.rows_per_batch
        if not count:
            raise InvalidInputError(
                f"--train-fraction {train_fraction} of {self.row_count} rows is less than one batch of "
                f"{self.rows_per_batch}"
            )
        return itertools.cycle(builders[:count])

    def _create_reader(self, source_name: str) -> TableReader:
        return TableReader(source_name, self._csv_options, self._select_columns)

    def _select_columns(self, header: Header) -> list[Column]:
        columns = infer_columns(header)
        text_columns = [
            find_column(columns, name, "--text-column") for name in self._csv_options.text_columns
        ]
        columns = [replace(c, kind=ColumnKind.TEXT) if c in text_columns else c for c in columns]
        # One batch can span files, so all files must agree with the first.
        self._first_columns = self._first_columns or {column.name: column for column in columns}
        names = sorted(column.name for column in columns)
        if names != sorted(self._first_columns):
            raise InvalidInputError(
                f"the columns are {names}, but the first file's are {sorted(self._first_columns)}"
            )
        return [replace(column, kind=self._first_columns[column.name].kind) for column in columns]

    def _complete_batch(self) -> BatchBuilder:
        return partial(self._build_batch, tuple(self._parts))

    def _build_batch(self, parts: Sequence[tuple[str, pd.DataFrame]]) -> bytes:
        rows = pd.concat([part for _, part in parts], ignore_index=True).rename(columns=self._tensor_names)
        try:
            with warnings.catch_warnings():
                # NumPy turns a missing value into an arbitrary integer, with only a warning.
                warnings.filterwarnings("error", "invalid value encountered in cast")
                return encode_batch(self._model.build_batch(rows))
        except Exception as error:
            source_name, first_part = parts[0]
            raise InvalidInputError(
                f"{source_name}, the {len(rows)} rows from line {first_part.index[0]}: build_batch raised "
                f"{error!r}. It received the columns {dict(rows.dtypes.astype(str))}"
            ) from error


def create_row_batcher(job: JobConfig, csv_options: CsvOptions, rows_per_batch: int | None) -> RowBatcher:
    if (
        csv_options.time_column
        or csv_options.id_columns
        or csv_options.value_columns
        or csv_options.merge_files
    ):
        raise InvalidInputError(
            "--time-column, --id-column, --value-column and --merge-files apply to the built-in forecaster, "
            f"but the job's model is {job.model!r}, whose build_batch chooses the columns"
        )
    from livestage.compute.model import load_model  # Imports PyTorch, which the forecaster's feed avoids.

    return RowBatcher(load_model(job), csv_options, rows_per_batch)
