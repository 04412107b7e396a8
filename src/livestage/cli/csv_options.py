"""The options that `feed`, `validate`, `evaluate` and `forecast` share for reading CSV files."""

import functools
import inspect
from collections.abc import Callable
from typing import Annotated, Any

import typer

from livestage.feed.csv_reader.options import FILE_COLUMN, NO_COLUMN, CsvOptions, DateOrder, DecimalMark

DEFAULT_CSV_OPTIONS = CsvOptions()
TextColumnOption = Annotated[
    list[str] | None, typer.Option(help="Own model: a column to pass as text. Repeatable.")
]


def _create_csv_options(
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
        bool,
        typer.Option("--merge-files", help="Forecaster: files with equal ids, or none, are one series."),
    ] = False,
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
    encoding: Annotated[str, typer.Option(help="The text encoding.")] = DEFAULT_CSV_OPTIONS.encoding,
) -> CsvOptions:
    return CsvOptions(
        encoding=encoding,
        header_line=header_line,
        decimal_mark=decimal_mark,
        date_order=date_order,
        ambiguous_zone=ambiguous_zone,
        time_column=time_column,
        id_columns=tuple(id_column or ()),
        value_columns=tuple(value_column or ()),
        counter_columns=tuple(counter_column or ()),
        merge_files=merge_files,
    )


def add_csv_options(command: Callable[..., None]) -> Callable[..., None]:
    """Expand the `csv_options` parameter into one option per field. Typer has no option groups."""
    csv_parameters = inspect.signature(_create_csv_options).parameters

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        csv_options = _create_csv_options(**{name: arguments.pop(name) for name in csv_parameters})
        command(csv_options=csv_options, **arguments)

    parameters: list[inspect.Parameter] = []
    for name, parameter in inspect.signature(command).parameters.items():
        parameters += csv_parameters.values() if name == "csv_options" else [parameter]
    vars(run_command)["__signature__"] = inspect.Signature(parameters)
    return run_command
