"""What a user can state about CSV input. Whatever is left unset is inferred, or refused if ambiguous."""

import codecs
import enum
import re

from msgspec import Struct

from livestage.feed.csv_reader.zones import find_zone
from livestage.protocol.errors import InvalidInputError

NO_COLUMN = "none"
FILE_COLUMN = "file"
"""As an id column that the table lacks, the name of the file."""


class DateOrder(enum.Enum):
    DAY_FIRST = "dmy"
    MONTH_FIRST = "mdy"
    YEAR_FIRST = "ymd"


class DecimalMark(enum.Enum):
    POINT = "point"
    COMMA = "comma"


class CsvOptions(Struct, frozen=True, kw_only=True):
    encoding: str = "utf-8-sig"
    header_line: int | None = None
    """Counted from 1."""
    decimal_mark: DecimalMark | None = None
    date_order: DateOrder | None = None
    ambiguous_zone: str | None = None
    """The zone that an abbreviation such as BST stands for."""

    time_column: str | None = None
    id_columns: tuple[str, ...] = ()
    value_columns: tuple[str, ...] = ()
    counter_columns: tuple[str, ...] = ()
    """The cumulative counters. If it is empty, they are recognized by their names and values."""
    merge_files: bool = False
    """Files without an id column are parts of the same series, not one series each.

    Off because it would mix unrelated series. Turn it on for one series that is split into files by time.
    """

    text_columns: tuple[str, ...] = ()
    """Columns that a user's model receives as text, even if they start with numbers."""

    def __post_init__(self) -> None:
        try:
            "".encode(codecs.lookup(self.encoding).name)
        except LookupError as error:
            raise InvalidInputError(f"--encoding is {self.encoding!r}, expected a text encoding") from error
        if self.header_line is not None and self.header_line < 1:
            raise InvalidInputError(f"--header-line is {self.header_line}, expected at least 1")
        if self.ambiguous_zone is not None and find_zone(self.ambiguous_zone) is None:
            raise InvalidInputError(
                f"--ambiguous-zone is {self.ambiguous_zone!r}, expected a zone such as UTC+01:00"
            )

    def get_id_names(self) -> set[str]:
        """Return the normalized `id_columns` without the reserved names."""
        return {normalize_name(name) for name in self.id_columns if name not in (NO_COLUMN, FILE_COLUMN)}


def normalize_name(name: str) -> str:
    """Return a column name in snake case: `Square ID` and `square_id` are the same column."""
    return re.sub(r"[\W_]+", "_", name.casefold()).strip("_")


def normalize_percent_name(name: str) -> str:
    """Return the name that tells `Drops (%)` from `Drops`."""
    return normalize_name(name.replace("%", " percent "))
