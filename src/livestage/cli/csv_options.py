"""The options that `feed` and `evaluate` share for reading CSV files."""

from typing import Annotated

import typer

from livestage.forecasting.csv_reader.options import NO_ID_COLUMN, CsvOptions, DateOrder, DecimalMark

DEFAULT_ENCODING = CsvOptions().encoding

TimeColumn = Annotated[
    str | None, typer.Option(help="Forecaster: the column of dates, Unix times or indices.")
]
IdColumns = Annotated[
    list[str] | None,
    typer.Option(help=f"Forecaster: a column that identifies the series, or {NO_ID_COLUMN!r}. Repeatable."),
]
ValueColumns = Annotated[
    list[str] | None,
    typer.Option(help="Forecaster: a column to forecast. Repeatable. Default: all numeric columns."),
]
MergeFiles = Annotated[
    bool,
    typer.Option("--merge-files", help="Forecaster: files without an id column are parts of one series."),
]
DateOrderOption = Annotated[DateOrder | None, typer.Option(help="How to read a date such as 01/02/2024.")]
DecimalMarkOption = Annotated[DecimalMark | None, typer.Option(help="How to read a number such as 1,234.")]
HeaderLine = Annotated[int | None, typer.Option(min=1, help="The line of the column names, counted from 1.")]
Encoding = Annotated[str, typer.Option(help="The text encoding.")]
