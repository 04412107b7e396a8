"""The options for quantiles and covariates. Importing it does not load PyTorch."""

from collections.abc import Mapping
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct, structs

from livestage.feed.column_names import normalize_name
from livestage.feed.csv_reader.zones import find_zone
from livestage.forecasting.options import FORECASTER_MODEL, ForecasterOptions, parse_options
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig

MEDIAN = 0.5
CALENDAR_WIDTHS = {"time_of_day": 2, "day_of_week": 7, "holiday": 1}
KNOWN_COLUMN_WIDTH = 2

Quantile = Annotated[float, Meta(gt=0, lt=1)]
CalendarFeature = Literal["time_of_day", "day_of_week", "holiday"]
Text = Annotated[str, Meta(min_length=1)]


class Planning(Struct, frozen=True, kw_only=True, omit_defaults=True):
    quantiles: Annotated[tuple[Quantile, ...], Meta(max_length=99)] = ()
    backtest_count: Annotated[int, Meta(ge=0, le=32)] = 1
    """The past horizons whose misses widen the quantiles. Each costs a forward pass."""
    calendar: tuple[CalendarFeature, ...] = ()
    time_zone: str = "UTC"
    """Of the calendar."""
    holidays_file: Text | None = None
    """Read by the commands that build batches, relative to their working directory."""
    known_columns: Annotated[tuple[Text, ...], Meta(max_length=64)] = ()
    """Columns of the source whose values are known for the horizon."""

    def __post_init__(self) -> None:
        if list(self.quantiles) != sorted(set(self.quantiles)):
            raise ValueError(f"quantiles is {list(self.quantiles)}, expected increasing values")
        for key, names in (("calendar", self.calendar), ("known_columns", self.known_names)):
            if len(set(names)) < len(names):
                raise ValueError(f"{key} is {list(getattr(self, key))}, expected each name once")
        if find_zone(self.time_zone) is None:
            raise ValueError(
                f"time_zone is {self.time_zone!r}, expected a zone such as Europe/Rome or UTC+01:00"
            )
        if ("holiday" in self.calendar) != (self.holidays_file is not None):
            raise ValueError('"holiday" in calendar and holidays_file need each other')

    @property
    def levels(self) -> tuple[float, ...]:
        """The quantiles that the model computes. They include the median, the forecast's `value`."""
        return tuple(sorted({*self.quantiles, MEDIAN})) if self.quantiles else ()

    @property
    def known_names(self) -> tuple[str, ...]:
        return tuple(map(normalize_name, self.known_columns))

    @property
    def covariate_count(self) -> int:
        calendar_width = sum(CALENDAR_WIDTHS[name] for name in self.calendar)
        return calendar_width + KNOWN_COLUMN_WIDTH * len(self.known_columns)


NO_PLANNING = Planning()


class PlanningOptions(ForecasterOptions, frozen=True, kw_only=True):
    planning: Planning


def parse_forecaster_options(options: Mapping[str, Any]) -> ForecasterOptions:
    """Return `PlanningOptions` if `options` has a key of `Planning`."""
    own = {key: value for key, value in options.items() if key in Planning.__struct_fields__}
    base = parse_options({key: value for key, value in options.items() if key not in own})
    try:
        planning = msgspec.convert(own, Planning)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"options is {dict(options)!r}: {error}") from error
    return PlanningOptions(**structs.asdict(base), planning=planning) if own else base


def load_forecaster_options(job: JobConfig) -> ForecasterOptions:
    if job.model != FORECASTER_MODEL:
        raise InvalidInputError(f"model is {job.model!r}, expected the built-in {FORECASTER_MODEL!r}")
    return parse_forecaster_options(job.options)
