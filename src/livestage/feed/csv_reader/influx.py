"""The annotated CSV of InfluxDB 2: blocks of rows, each below its own annotations and header."""

from collections.abc import Sequence

ANNOTATIONS = ("#group", "#datatype", "#default")
QUERY_COLUMNS = ("result", "table", "start", "stop")
"""They describe the query and not the data."""


def is_influx_header(titles: Sequence[str]) -> bool:
    return "_time" in titles and ("table" in titles or "_field" in titles or "_measurement" in titles)


def align_cells(cells: Sequence[str], block_titles: Sequence[str], titles: Sequence[str]) -> list[str] | None:
    """Arrange a row of a later block by the `titles` of the first. Return `None` if it would lose a value.

    Tags that the first block lacks are appended to the measurement, as in InfluxDB's own series keys.
    """
    row = dict(zip(block_titles, cells, strict=True))
    if extra_titles := sorted(row.keys() - set(titles)):
        if not {"_measurement", "_value"} <= row.keys() & set(titles):
            return None
        row["_measurement"] += "".join(f",{title}={row[title]}" for title in extra_titles)
    return [row.get(title, "") for title in titles]


def list_ungrouped_indices(preamble: Sequence[str], delimiter: str) -> list[int]:
    """Return the columns outside the group key, if that is the series key, which has all tags."""
    rows = [line.strip().split(delimiter) for line in preamble]
    flags = next((row for row in rows if row[0] == "#group"), [])
    titles = next(filter(is_influx_header, rows), [])
    if "_value" in titles or ("_measurement", "true") not in zip(titles, flags, strict=False):
        return []
    return [index for index, flag in enumerate(flags) if flag == "false"]
