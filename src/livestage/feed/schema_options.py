"""Combines the keys that a user states, by options or in a file, with each other and with a stored schema."""

from collections.abc import Collection, Sequence
from typing import Any

from msgspec import structs

from livestage.feed.column_names import normalize_name, normalize_percent_name
from livestage.feed.schema import VALUE_ROLES, DateOrder, Role, Schema, SchemaError

NO_COLUMN = "none"
FILE_COLUMN = "file"
"""As an id column, the name of the file."""

_NAME_LIST_KEYS = ("id_columns", "value_columns", "counter_columns", "clock_columns")
_TIME_KEYS = ("time_column", "clock_columns", "clock_width", "zone_column", "time_formats", "date_order")
_ROLE_KEYS = ("id_columns", "value_columns")


def create_stated_schema(
    *,
    encoding: str = "utf-8",
    header_line: int | None = None,
    decimal_mark: str | None = None,
    date_order: DateOrder | None = None,
    ambiguous_zone: str | None = None,
    time_column: str | None = None,
    id_columns: Sequence[str] = (),
    value_columns: Sequence[str] = (),
    counter_columns: Sequence[str] = (),
    merge_files: bool = False,
    text_columns: Sequence[str] = (),
) -> Schema:
    """Return the keys that the command line's options set."""

    def normalize_names(names: Sequence[str], *reserved: str) -> tuple[str, ...] | None:
        return tuple(normalize_percent_name(n) for n in names if n not in reserved) if names else None

    return Schema(
        encoding="utf-8" if encoding == "utf-8-sig" else encoding,
        header_line=header_line,
        decimal=None if decimal_mark is None else "." if decimal_mark == "point" else ",",
        date_order=date_order,
        ambiguous_zone=ambiguous_zone,
        time_column=time_column and normalize_percent_name(time_column),
        id_columns=normalize_names(id_columns, NO_COLUMN, FILE_COLUMN),
        value_columns=normalize_names(value_columns),
        counter_columns=normalize_names(counter_columns, NO_COLUMN),
        file_id=True if FILE_COLUMN in id_columns else False if merge_files else None,
        columns=dict.fromkeys(map(normalize_percent_name, text_columns), Role.TEXT),
    )


def override_keys(base: Schema, stated: Schema) -> Schema:
    """Return `base` with each key that `stated` sets."""
    values: dict[str, Any] = _get_set_keys(stated)
    values |= {key: getattr(base, key) | value for key, value in values.items() if isinstance(value, dict)}
    return structs.replace(base, **values)


def merge_schemas(stored: Schema, stated: Schema) -> Schema:
    """Return `stored` with the keys of `stated`, and without those that a changed key had decided.

    The result equals `stored` if nothing has changed. Otherwise `propose_schema` completes it.
    """
    if stored.layouts:
        stated = resolve_names(stated, {name for item in stored.layouts for name in item.names}, None)
    changed = {key for key, value in _get_set_keys(stated).items() if value != getattr(stored, key)}
    columns, metrics = stored.columns, stored.metrics
    if not changed.isdisjoint(_ROLE_KEYS):
        columns = {}
    if "counter_columns" in changed:
        columns, metrics = {name: role for name, role in columns.items() if role not in VALUE_ROLES}, {}
    layouts = stored.layouts
    if time_keys := changed.intersection(_TIME_KEYS):
        unset = dict.fromkeys(key for key in _TIME_KEYS if key != "date_order")
        layouts = tuple(
            item
            if all(getattr(item, key, None) == getattr(stated, key) for key in time_keys)
            else structs.replace(item, **unset)
            for item in layouts
        )
    skip_lines = stored.skip_lines if stated.skip_lines is None else stated.skip_lines
    skip_lines = skip_lines and tuple(dict.fromkeys((stored.skip_lines or ()) + skip_lines))
    stored = structs.replace(stored, columns=columns, metrics=metrics, layouts=layouts)
    return structs.replace(override_keys(stored, stated), skip_lines=skip_lines)


def resolve_names(schema: Schema, names: Collection[str], optional: Collection[str] | None) -> Schema:
    """Return `schema` with each stated column as it is spelled in `names`.

    Only the `optional` ones may be absent, or any if that is `None`.
    """

    def resolve_name(key: str, name: str) -> str:
        spellings = normalize_percent_name(name), normalize_name(normalize_name(name).replace("percent", ""))
        if found := next((item for item in spellings if item in names), None):
            return found
        # A counter may be a metric in a column of ids.
        if (
            optional is not None
            and spellings[0] not in map(normalize_percent_name, optional)
            and key != "counter_columns"
        ):
            option = f" (--{key.removesuffix('s').replace('_', '-')})" * (key in (*_ROLE_KEYS, "time_column"))
            raise SchemaError(f"{key}{option} has {name!r}, but the columns are {sorted(names)}")
        return spellings[0]

    values: dict[str, Any] = {
        key: tuple(resolve_name(key, name) for name in getattr(schema, key))
        for key in _NAME_LIST_KEYS
        if getattr(schema, key)
    }
    for key in ("time_column", "zone_column", "required_column"):
        values[key] = getattr(schema, key) and resolve_name(key, getattr(schema, key))
    values["columns"] = {resolve_name("columns", name): role for name, role in schema.columns.items()}
    is_file_stated = schema.file_id and schema.id_columns is not None
    if is_file_stated and FILE_COLUMN in set(names) - set(schema.id_columns or ()):
        values["id_columns"] = (*values.get("id_columns", ()), FILE_COLUMN)
    return structs.replace(schema, **values)


def _get_set_keys(schema: Schema) -> dict[str, Any]:
    default = Schema()
    return {key: value for key, value in structs.asdict(schema).items() if value != getattr(default, key)}
