"""The options that `feed`, `schema`, `validate`, `evaluate` and `forecast` share for reading CSV files."""

import enum
import functools
import inspect
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer

from livestage.feed.schema import Schema, load_schema
from livestage.feed.schema_options import FILE_COLUMN, NO_COLUMN, create_stated_schema, override_keys

DEFAULT_SCHEMA = Schema()


class DateOrder(enum.Enum):
    DAY_FIRST = "dmy"
    MONTH_FIRST = "mdy"
    YEAR_FIRST = "ymd"


class DecimalMark(enum.Enum):
    POINT = "point"
    COMMA = "comma"


def _create_stated_schema(
    schema_path: Annotated[
        Path | None,
        typer.Option("--schema", help="A TOML file with keys of the schema. Other options override them."),
    ] = None,
    time_column: Annotated[
        str | None, typer.Option(help="Forecaster: the column of dates, Unix times or indices.")
    ] = None,
    id_column: Annotated[
        list[str] | None,
        typer.Option(
            help=f"Forecaster: a column of series ids, {FILE_COLUMN!r} or {NO_COLUMN!r}. Repeatable."
        ),
    ] = None,
    value_column: Annotated[
        list[str] | None,
        typer.Option(help="Forecaster: a column to forecast. Repeatable. Default: all numeric columns."),
    ] = None,
    counter_column: Annotated[
        list[str] | None,
        typer.Option(
            help=f"Forecaster: a column or metric that is a cumulative counter, or {NO_COLUMN!r}. Repeatable."
        ),
    ] = None,
    merge_files: Annotated[
        bool, typer.Option("--merge-files", help="Forecaster: files with equal ids, or none, are one series.")
    ] = False,
    text_column: Annotated[
        list[str] | None, typer.Option(help="Own model: a column to pass as text. Repeatable.")
    ] = None,
    date_order: Annotated[
        DateOrder | None, typer.Option(help="How to read a date such as 01/02/2024.")
    ] = None,
    ambiguous_zone: Annotated[
        str | None, typer.Option(help="The zone that an abbreviation such as BST means, such as UTC+01:00.")
    ] = None,
    decimal_mark: Annotated[
        DecimalMark | None, typer.Option(help="How to read a number such as 1,234.")
    ] = None,
    header_line: Annotated[
        int | None, typer.Option(min=1, help="The line of the column names, counted from 1.")
    ] = None,
    encoding: Annotated[str, typer.Option(help="The text encoding.")] = "utf-8",
) -> Schema:
    stated = create_stated_schema(
        encoding=encoding,
        header_line=header_line,
        decimal_mark=decimal_mark and decimal_mark.value,
        date_order=date_order and date_order.value,
        ambiguous_zone=ambiguous_zone,
        time_column=time_column,
        id_columns=id_column or (),
        value_columns=value_column or (),
        counter_columns=counter_column or (),
        merge_files=merge_files,
        text_columns=text_column or (),
    )
    return override_keys(load_schema(schema_path), stated) if schema_path else stated


def add_csv_options(command: Callable[..., None]) -> Callable[..., None]:
    """Expand the `stated_schema` parameter into one option per field. Typer has no option groups."""
    csv_parameters = inspect.signature(_create_stated_schema).parameters

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        stated_schema = _create_stated_schema(**{name: arguments.pop(name) for name in csv_parameters})
        command(stated_schema=stated_schema, **arguments)

    parameters: list[inspect.Parameter] = []
    for name, parameter in inspect.signature(command).parameters.items():
        parameters += csv_parameters.values() if name == "stated_schema" else [parameter]
    vars(run_command)["__signature__"] = inspect.Signature(parameters)
    return run_command
