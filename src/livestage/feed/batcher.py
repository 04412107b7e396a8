"""The interface between the feed and the code that builds a model's batches from rows."""

import abc
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.schema import Schema
from livestage.feed.source import Source

BatchBuilder = Callable[[], bytes]
"""Uses the batcher's current model. The feed calls it again if an update of the job replaces that."""


class Batcher(abc.ABC):
    """Makes one batch per `rows_per_batch` rows."""

    def __init__(self, rows_per_batch: int, notices: Notices) -> None:
        self.rows_per_batch = rows_per_batch
        self.notices = notices

    def extend_schema(self, stated: Schema) -> Schema:
        """Return `stated` with the keys that the model states."""
        return stated

    @abc.abstractmethod
    def copy_model(self, other: Self) -> None:
        """Build the next batches with the model and the `rows_per_batch` of `other`. The rows stay."""

    @abc.abstractmethod
    def build_validation_batches(
        self, source: Source, train_fraction: float, max_count: int | None
    ) -> list[bytes]:
        """Return batches whose targets follow the first `train_fraction` of `source`."""


TimeGaps = tuple[tuple[float, float], ...]
"""Sorted open intervals that contain no row's time, such as the one before the rows of a wrong clock."""


class SeriesCursor(NamedTuple):
    """Where a stream of series is after a batch. The job stores it."""

    row_count: int = 0
    """Of the rows that added an observation, up to the batch's last."""
    latest_time: float | None = None
    """Of these rows, except those that have only known columns."""
    time_gaps: TimeGaps = ()
    digests: tuple[int, int] | None = None
    """Of the schema and of the last row's series key. Releases up to 0.5.0 wrote only the first two items."""


class SeriesBatcher(Batcher):
    """For rows with a key. Adding a row again changes nothing, so the feed may repeat rows."""

    is_paced = False
    """Rows make no batch due. The feed calls `draw_paced_batch` instead."""

    @abc.abstractmethod
    def load_fixed_batches(self, source: Source, train_fraction: float) -> Callable[[int], bytes]:
        """Read all of `source`. Return a function that builds the batch of a sequence number."""

    @abc.abstractmethod
    def resume_stream(self, cursor: SeriesCursor, state: Iterable[bytes], schema: Schema) -> None:
        """Precedes `add_rows`. `state` is from `encode_state`, or empty if there is none or it was lost.

        It can be older than `cursor`, and after a restore of the job newer.
        """

    @abc.abstractmethod
    def add_rows(self, rows: Rows | None, schema: Schema) -> Iterator[tuple[BatchBuilder, SeriesCursor]]:
        """Add `rows`, and yield each batch that is due. With `None`, yield those that `state` has made due.

        The feed submits a batch before it takes the next.
        """

    @abc.abstractmethod
    def draw_paced_batch(self, sequence: int) -> tuple[BatchBuilder, SeriesCursor] | None:
        """Return a batch from all rows so far, or `None` if they are too few."""

    @abc.abstractmethod
    def compute_interval_s(self) -> float:
        """Return the typical time between two slots of a series, or 0 if it is unknown."""

    @abc.abstractmethod
    def add_submitted_rows(self, rows: Rows, schema: Schema) -> None:
        """Add and count rows that the batches of an earlier release had. They make no batch due."""

    @abc.abstractmethod
    def import_observations(
        self,
        ids: Mapping[str, str],
        file_stem: str | None,
        column: str,
        times: NDArray[np.float64],
        values: NDArray[np.float64],
        schema: Schema,
    ) -> None:
        """Add those of an earlier release's observations that are outside the series' period. Count none."""

    @abc.abstractmethod
    def get_cursor(self) -> SeriesCursor:
        """Return the cursor after all rows so far."""

    @abc.abstractmethod
    def encode_state(self) -> Iterator[bytes]:
        """Yield all observations, in parts of at most 100 MB. No `add_rows` is unfinished."""

    @abc.abstractmethod
    def can_keep_state(self, earlier: Schema, schema: Schema) -> bool:
        """Whether the observations that were read by `earlier` are those that `schema` would give."""

    @abc.abstractmethod
    def get_waiting_row_count(self) -> int:
        """Return the number of new rows since the last batch."""

    @abc.abstractmethod
    def report_unused_data(self) -> None:
        """Name the series and rows so far that no batch can contain."""

    @abc.abstractmethod
    def check_source(self, source_name: str) -> None:
        """After a whole pass, raise `InvalidInputError` if the cursor is that of another source."""

    @abc.abstractmethod
    def check_usable(self, source_name: str) -> None:
        """Raise `InvalidInputError` if the rows so far are not enough for a first batch."""
