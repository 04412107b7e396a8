"""The batches of a user's model: consecutive rows go to its `build_batch`, each row once."""

import bisect
import itertools
import warnings
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import TYPE_CHECKING, Any, Self

import numpy as np
import pyarrow as pa

from livestage.feed.batcher import Batcher
from livestage.feed.column_names import normalize_name
from livestage.feed.cursors import compute_order_digests
from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.source import Source, iterate_all_rows
from livestage.feed.trained_order import TrainedOrder
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import InvalidInputError

if TYPE_CHECKING:
    from livestage.compute.model import PipelineModel


class RowList:
    """All rows of a source, which are addressed by their index."""

    def __init__(self, parts: Sequence[Rows]) -> None:
        self._parts = parts
        *self._offsets, self.row_count = itertools.accumulate(map(len, parts), initial=0)

    def select_rows(self, start: int, stop: int) -> list[Rows]:
        offsets = self._offsets
        indices = range(bisect.bisect_right(offsets, start) - 1, bisect.bisect_left(offsets, stop))
        return [self._parts[i][max(0, start - offsets[i]) : stop - offsets[i]] for i in indices]


class RowBatcher(Batcher):
    def __init__(self, model: "PipelineModel", rows_per_batch: int | None, notices: Notices) -> None:
        example = model.create_example_batch()
        super().__init__(rows_per_batch or len(next(iter(example.values()))), notices)
        self.may_columns_differ = False
        """The job had another model earlier, whose files may have other columns."""
        self.column_orders: list[tuple[str, ...]] = []
        """Files with the same columns get the order of the first, since `build_batch` may index them."""
        self.trained_order: TrainedOrder | None = None
        """It replaces the order of the first file that has the same columns."""
        self._model = model
        self._tensor_names = {normalize_name(name): name for name in example}

    def copy_model(self, other: Self) -> None:
        self._model, self._tensor_names, self.may_columns_differ = other._model, other._tensor_names, True
        self.rows_per_batch = other.rows_per_batch

    def check_columns(self, rows: Rows) -> tuple[str, ...]:
        """Return the order of the columns. One batch can span files, so all must agree with the first."""
        names, orders = tuple(rows.table.column_names), self.column_orders
        if orders and not self.may_columns_differ:  # A further column counts once it has a value.
            expected = set(orders[0])
            names = tuple(name for name in names if name in expected or rows.has_values(name))
        if (order := next((item for item in orders if set(item) == set(names)), None)) is not None:
            return order
        if orders and not self.may_columns_differ:
            raise InvalidInputError(
                f"{rows.source_name}: the columns are {sorted(names)}, but the first file's are "
                f'{sorted(orders[0])}. Set `columns.NAME = "ignore"` in the --schema file for the others'
            )
        orders.append(self._apply_trained_order(names, rows))
        return orders[-1]

    def _apply_trained_order(self, names: tuple[str, ...], rows: Rows) -> tuple[str, ...]:
        trained, digests = self.trained_order, compute_order_digests(names)
        if trained is None or digests == trained.digests or digests[0] != trained.digests[0]:
            return names
        for order in trained.candidates:
            if compute_order_digests(order) == trained.digests:
                self.notices.report_once(f"the columns get the order of the job's training: {list(order)}")
                return order
        if self._is_order_significant(names, rows):
            raise InvalidInputError(
                f"{rows.source_name} has another order of its {len(names)} columns than the files that the "
                "job is trained on, and build_batch depends on the order. Give it the order of those files"
            )
        return names

    def _is_order_significant(self, names: tuple[str, ...], rows: Rows) -> bool:
        """A reversal swaps each pair of columns, and a rotation changes each index."""
        parts, results = self._repeat_rows([rows]), set[bytes | None]()
        for order in (names, names[::-1], (*names[1:], names[0])):
            try:
                results.add(self._build_ordered_batch(parts, [order]))
            except InvalidInputError:
                results.add(None)
        return len(results) > 1

    def build_batch(self, parts: Sequence[Rows]) -> bytes:
        return self._build_ordered_batch(parts, [self.check_columns(rows) for rows in parts])

    def _build_ordered_batch(self, parts: Sequence[Rows], orders: Sequence[tuple[str, ...]]) -> bytes:
        import pandas as pd  # It takes 0.3 s, and the forecaster's feed does not need it.

        columns: dict[str, Any] = {}
        for name in dict.fromkeys(itertools.chain.from_iterable(orders)):
            if any(name not in order for order in orders):
                description = "columns that a batch omits, as one of its files lacks them"
                self.notices.report_names(description, [name])
                continue
            values = np.concatenate([rows.table[name].to_numpy() for rows in parts])
            key = self._tensor_names.get(name, name)
            columns[key] = pd.to_datetime(values, utc=True) if values.dtype.kind == "M" else values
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

    def _repeat_rows(self, parts: Sequence[Rows]) -> list[Rows]:
        """Return a full batch, since `build_batch` may depend on the number of rows."""
        repeated = RowList([*parts] * -(-self.rows_per_batch // sum(map(len, parts))))
        return repeated.select_rows(0, self.rows_per_batch)

    def are_rows_valid(self, parts: Sequence[Rows]) -> bool:
        try:
            self.build_batch(self._repeat_rows(parts))
        except InvalidInputError:
            return False
        return True

    def iterate_invalid_indices(self, rows: RowList) -> Iterator[int]:
        """Yield each row that `build_batch` refuses by itself.

        There is none if it refuses the first and the last row even without gaps: the model is then the cause.
        """

        def bisect_rows(start: int, stop: int) -> Iterator[int]:
            if self.are_rows_valid(rows.select_rows(start, stop)):
                return
            if (middle := (start + stop) // 2) == start:
                yield start
            else:
                yield from itertools.chain(bisect_rows(start, middle), bisect_rows(middle, stop))

        ends = [rows.select_rows(index, index + 1)[0] for index in (0, rows.row_count - 1)]
        if any(self.are_rows_valid([row]) for row in (*ends, *map(_fill_gaps, ends))):
            yield from bisect_rows(0, rows.row_count)

    def check_row_count(self, source_name: str, row_count: int) -> None:
        if row_count < self.rows_per_batch:
            raise InvalidInputError(
                f"{source_name} has {row_count} data rows, and --rows-per-batch is {self.rows_per_batch}"
            )

    def load_rows(self, source: Source, train_fraction: float) -> tuple[RowList, RowList]:
        """Return the first `train_fraction` of the rows, and the others.

        Concurrent partitions are sorted and split one by one, so that no arrival order changes a row's side.
        """
        groups: dict[str, list[Rows]] = {}
        for rows in iterate_all_rows(source):
            groups.setdefault(rows.source_name if source.has_concurrent_partitions else "", []).append(rows)
        leading, trailing = list[Rows](), list[Rows]()
        for _, parts in sorted(groups.items()):
            for rows in parts:
                self.check_columns(rows)
            group = RowList(parts)
            count = int(train_fraction * group.row_count)
            leading += filter(len, group.select_rows(0, count))
            trailing += filter(len, group.select_rows(count, group.row_count))
        return RowList(leading), RowList(trailing)

    def build_validation_batches(
        self, source: Source, train_fraction: float, max_count: int | None
    ) -> list[bytes]:
        """The last batch can have fewer rows, if the model's `build_batch` accepts them."""
        (_, rows), batches = self.load_rows(source, train_fraction), list[bytes]()
        if not (starts := range(0, rows.row_count, self.rows_per_batch)):
            raise InvalidInputError(f"{source.name} has no data rows")
        for start in starts[:max_count]:
            stop = min(start + self.rows_per_batch, rows.row_count)
            try:
                batches.append(self.build_batch(rows.select_rows(start, stop)))
            except InvalidInputError as error:
                if not batches or stop - start == self.rows_per_batch:
                    raise
                self.notices.report_once(
                    f"the last {stop - start} rows fill no batch, and are not validated: {error}"
                )
        return batches


def _fill_gaps(rows: Rows) -> Rows:
    columns = [
        np.nan_to_num(column.to_numpy(), nan=1) if pa.types.is_floating(column.type) else column
        for column in rows.table.columns
    ]
    return replace(rows, table=pa.table(columns, rows.table.column_names))
