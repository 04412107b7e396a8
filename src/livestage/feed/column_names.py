"""Derives the names of columns from the titles in a header."""

import functools
import re
from collections import Counter
from collections.abc import Sequence


def normalize_name(name: str) -> str:
    """Return a column name in snake case: `Square ID` and `square_id` are the same column."""
    return re.sub(r"[\W_]+", "_", name.casefold()).strip("_")


def normalize_percent_name(name: str) -> str:
    """Return the name that tells `Drops (%)` from `Drops`."""
    return normalize_name(name.replace("%", " percent "))


def is_influx_header(titles: Sequence[str]) -> bool:
    return "_time" in titles and ("table" in titles or "_field" in titles or "_measurement" in titles)


@functools.lru_cache(maxsize=1024)
def normalize_titles(titles: tuple[str, ...]) -> tuple[str, ...]:
    """Return the names of a header's columns. They may repeat."""
    if is_influx_header(titles) or "__name__" in titles:
        # A tag or a label may have the name of one of the export's own columns.
        reserved = {title.strip("_") for title in titles if title.startswith("_")}
        titles = tuple(
            f"{title}_2" if title and (title in reserved or title in titles[:index]) else title
            for index, title in enumerate(titles)
        )
    counts = Counter(names := list(map(normalize_name, titles)))
    return tuple(
        (normalize_percent_name(title) if counts[name] > 1 else name) or f"column_{index + 1}"
        for index, (title, name) in enumerate(zip(titles, names, strict=True))
    )
