"""The typed rows that a source yields."""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray


@dataclass(frozen=True)
class Rows:
    source_name: str
    line_numbers: NDArray[np.int64]
    table: pa.Table
    """The columns of the file, in its order, without the ignored ones and the parts of `times`.

    Numbers are float64 with NaN for a missing value, text and ids are trimmed strings, and the role `time`
    is a timestamp in microseconds. Only the latter has nulls.
    """
    times: NDArray[np.float64] | None = None
    """If the layout has a `time_column`: Unix times in seconds, or indices. All are finite."""
    has_dates: bool = True
    """False if `times` are indices."""
    is_time_table: bool = False
    """`table` has only the indices that `times` belong to."""
    units: dict[str, NDArray[np.object_]] = field(default_factory=dict)
    """For the columns of values whose title or cells state a unit: the base unit of each cell.

    It is empty for a plain number, and `None` for 0 and for a missing value.
    """
    stem: str = ""
    """The name that the file shares with its rotated and compressed parts. The source sets it."""
    partition: str = ""
    """That of the chunk, in a stream of series. A file that is read again after an edit has another."""

    def __len__(self) -> int:
        return len(self.line_numbers)

    def has_values(self, name: str) -> bool:
        column = self.table[name]
        is_text = pa.types.is_string(column.type)
        return not pc.all(pc.equal(column, "") if is_text else column.is_null(nan_is_null=True)).as_py()

    def __getitem__(self, indices: slice) -> "Rows":
        return replace(
            self,
            line_numbers=self.line_numbers[indices],
            table=self.table[indices],
            times=None if self.times is None else self.times[indices],
            units={name: units[indices] for name, units in self.units.items()},
        )


class RejectedRow(NamedTuple):
    """A row that `on_invalid = "skip"` has omitted."""

    source_name: str
    line_number: int
    cause: str
    text: str
