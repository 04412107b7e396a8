"""The roles that the exports of InfluxDB and Prometheus state for their own columns."""

from collections.abc import Sequence

from livestage.feed.column_names import is_influx_header
from livestage.feed.proposer.names import TIME_NAME
from livestage.feed.proposer.samples import LayoutSample
from livestage.feed.schema import Role, Schema

INFLUX_QUERY_COLUMNS = ("result", "table", "start", "stop")
"""They describe the query and not the data."""


def propose_label_roles(sample: LayoutSample, names: Sequence[str], schema: Schema) -> dict[str, Role]:
    """Return the roles of those `names` that are tags, labels, string fields or a part of the query."""
    layout, roles = sample.layout, {}
    titles = dict(zip(layout.names, layout.header, strict=True))
    stated = {*(schema.id_columns or ()), *(schema.value_columns or ())}
    label_role = Role.ID if schema.id_columns is None else Role.IGNORE
    names = [name for name in names if name not in stated and name != "value" and titles[name]]
    if is_influx_header(layout.header):
        field_indices = _list_field_indices(sample.tables[0].head, layout.delimiter or ",")
        for name in names:
            is_text = "number" not in sample.count_kinds(name)
            if name in INFLUX_QUERY_COLUMNS or (is_text and layout.names.index(name) in field_indices):
                roles[name] = Role.IGNORE
            elif "_value" in layout.header or (
                is_text and (field_indices or "#group" not in sample.tables[0].head)
            ):
                roles[name] = label_role
    elif {"__name__", "value"} <= set(layout.header):
        roles = {name: label_role for name in names if not TIME_NAME.fullmatch(name)}
    return roles


def _list_field_indices(head: str, delimiter: str) -> list[int]:
    """Return the columns outside the group key, if that is the series key, which has all tags."""
    rows = [line.strip().split(delimiter) for line in head.split("\n", 10)[:10]]
    flags = next((row for row in rows if row[0] == "#group"), [])
    titles = next(filter(is_influx_header, rows), [])
    grouped = [title for title, flag in zip(titles, flags, strict=False) if flag == "true"]
    # If the group key has no tag, group() may have removed the tags from it.
    if (
        "_value" in titles
        or "_measurement" not in grouped
        or not any(title[:1].isalnum() for title in grouped)
    ):
        return []
    return [index for index, flag in enumerate(flags) if flag == "false"]
