"""Decides each column's role once, for all its series, and refuses later rows that contradict it."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from livestage.feed.csv_reader.options import FILE_COLUMN, NO_COLUMN, CsvOptions, normalize_name
from livestage.feed.csv_reader.rows import Rows
from livestage.feed.notices import Notices
from livestage.forecasting import counters
from livestage.forecasting.counters import Trend
from livestage.forecasting.hidden_ids import MIN_CALENDAR_PERIOD_S
from livestage.forecasting.series import MIN_UNIX_TIME, FloatArray, check_repeated_times
from livestage.forecasting.series_columns import METRIC_NAME, TIME_FRACTION_NAME, Role
from livestage.protocol.errors import InvalidInputError

MIN_CONTRADICTING_ROWS = 36
"""One series of a level may rise for fewer rows by chance."""
MAX_EVENT_SHARE = 0.25
"""A flow that is not 0 in a smaller share of its rows counts rare events per interval."""

SeriesKey = tuple[str, ...]
"""The cells of the id columns, then the name of a column."""


class ColumnRoles(Struct):
    """A name is absent until its role is decided. Only an option changes an entry."""

    is_id: dict[str, bool] = {}
    """By column. The alternative is an attribute, which is not used."""
    is_counter: dict[str, bool] = {}
    """By the result of `get_metric_name`. The alternative is a level."""
    wrapping_keys: list[SeriesKey] = []
    """The 32-bit counters that turned out to wrap in every poll while they were fed. They are not used."""


class SeriesSample(NamedTuple):
    """At least `MIN_OBSERVATION_COUNT` observations of one series, sorted by time."""

    key: SeriesKey
    times: FloatArray
    values: FloatArray


class ColumnClassifier:
    def __init__(self, options: CsvOptions, notices: Notices) -> None:
        self.roles = ColumnRoles()
        self._options = options
        self._notices = notices
        self._stated_counters = set(map(normalize_name, options.counter_columns))
        self._confirmed_levels: set[SeriesKey] = set()

    def restore_roles(self, roles: ColumnRoles) -> None:
        self.roles = roles
        if self._stated_counters:
            roles.is_counter = {metric: self._is_stated_counter(metric) for metric in roles.is_counter}
        self.report_roles()

    def report_roles(self) -> None:
        for description, decisions, decision in (
            ("id columns, which divide series", self.roles.is_id, True),
            ("attributes, which do not divide series", self.roles.is_id, False),
            ("cumulative counters, whose increases per interval are used", self.roles.is_counter, True),
            ("levels, whose values are used", self.roles.is_counter, False),
        ):
            names = [name for name in decisions if decisions[name] == decision]
            self._notices.report_names(description, names, max_name_count=100)

    def apply_roles(self, rows: Rows) -> Rows:
        """Return `rows` with `Role.TAG` for the attributes that are ids, and no role for time fractions."""
        roles = dict(rows.roles)
        roles |= {name: Role.TAG for name in rows.list_names(Role.ATTRIBUTE) if self.roles.is_id.get(name)}
        roles |= dict.fromkeys(self.list_time_fractions(rows.list_names(Role.VALUE)), "")
        return replace(rows, roles=roles)

    def list_time_fractions(self, value_columns: Sequence[str]) -> list[str]:
        names = list(filter(TIME_FRACTION_NAME.fullmatch, value_columns))
        if self._options.value_columns or len(names) == len(value_columns):
            return []
        self._notices.report_names("fractions of a second, which are not used", names)
        return names

    def classify_metrics(
        self, samples: Mapping[str, list[SeriesSample]], get_history: Callable[[SeriesKey], SeriesSample]
    ) -> None:
        """Decide the new metrics and check the others, or raise `InvalidInputError` with the options."""
        is_counter, problems = self.roles.is_counter, {}
        # A metric that rarely changes is decided last, by the others.
        for metric in sorted(samples, key=lambda name: name in is_counter or -_count_changes(samples[name])):
            if self._stated_counters:
                is_counter[metric] = self._is_stated_counter(metric)
                continue
            decision = is_counter.get(metric)
            result = self._decide_metric(metric, samples[metric]) if decision is None else decision
            if isinstance(result, str):
                problems[metric] = result
            elif problem := self._find_contradiction(metric, result, samples[metric], get_history):
                problems[metric] = problem
            else:
                is_counter[metric] = result
        if problems:
            for key, times, values in (sample for metric in problems for sample in samples[metric]):
                check_repeated_times("/".join(key), np.diff(times), values)  # The more likely cause.
            known = sorted(metric for metric in is_counter.keys() - problems.keys() if is_counter[metric])
            with_problems, without_problems = (
                _format_options("--counter-column", [metric.partition("/")[0] for metric in metrics])
                for metrics in ([*known, *problems], known)
            )
            raise InvalidInputError(
                f"{min(problems.values())}. For cumulative counters, pass {with_problems}. "
                f"For levels, pass {without_problems}"
            )
        narrow_metrics = [
            metric for metric in samples if is_counter[metric] and not counters.is_64_bit_name(metric)
        ]
        for sample in (sample for metric in narrow_metrics for sample in samples[metric]):
            if counters.may_wrap_repeatedly(sample.times, sample.values):
                raise create_wrap_error(sample, "may wrap at 2^32 more than once between two polls")

    def _is_stated_counter(self, metric: str) -> bool:
        return not self._stated_counters.isdisjoint(metric.split("/"))

    def _decide_metric(self, metric: str, samples: list[SeriesSample]) -> bool | str:
        """Return whether `metric` is a counter, or the reason why its name and values do not decide that."""
        trends: dict[Trend, list[SeriesSample]] = {trend: [] for trend in Trend}
        for sample in samples:
            trends[counters.classify_trend(sample.times, sample.values)].append(sample)
        rising = trends[Trend.RISING]
        if trends[Trend.WRAPPING] and not rising:
            return _describe_series(trends[Trend.WRAPPING][0], "may be a 32-bit counter that often wraps")
        if counters.is_counter_name(metric):
            return True
        if not counters.is_flow_name(metric) or len(trends[Trend.FLUCTUATING]) > len(rising):
            return False
        if rising:
            if all(map(_may_be_period_totals, rising)):
                return _describe_series(rising[0], "may be a counter, or totals per period that grow")
            return True
        if any(self.roles.is_counter.values()):
            return True
        if all((sample.values > 0).mean() < MAX_EVENT_SHARE for sample in samples):
            return False
        return _describe_series(samples[0], "may be an idle counter or a constant level")

    def _find_contradiction(
        self,
        metric: str,
        is_counter: bool,
        samples: list[SeriesSample],
        get_history: Callable[[SeriesKey], SeriesSample],
    ) -> str | None:
        for sample in samples:
            key, times, values = sample
            if is_counter:
                has_decrease = (values[1:] < values[:-1]).any()
                if (
                    has_decrease
                    and counters.classify_trend(times, values) is Trend.FLUCTUATING
                    and counters.classify_trend(times[values != 0], values[values != 0]) is not Trend.RISING
                ):
                    return _describe_series(sample, "is read as a counter, but often decreases")
            elif key not in self._confirmed_levels and (values[1:] > values[:-1]).any():
                _, times, values = history = get_history(key)
                trend = counters.classify_trend(times, values)
                if trend is Trend.FLUCTUATING:
                    self._confirmed_levels.add(key)
                elif metric in self.roles.is_counter and len(values) < MIN_CONTRADICTING_ROWS:
                    continue
                elif trend is Trend.WRAPPING:
                    return _describe_series(history, "may be a 32-bit counter that often wraps")
                elif trend is Trend.RISING:
                    if counters.is_flow_name(metric) or counters.has_varying_increases(times, values):
                        return _describe_series(history, "only rises")
                    if counters.is_linear(times, values):
                        self._confirmed_levels.add(key)
        return None


def get_metric_name(key: SeriesKey, id_columns: list[str]) -> str:
    """Return what a series measures: its column, after the id cells that name a long table's `value`."""
    if "value" not in key[-1]:
        return key[-1]
    cells = zip(id_columns, key[-1 - len(id_columns) : -1], strict=True)
    return "/".join([*(normalize_name(cell) for name, cell in cells if METRIC_NAME.fullmatch(name)), key[-1]])


def create_wrap_error(sample: SeriesSample, problem: str) -> InvalidInputError:
    return InvalidInputError(
        f"{_describe_series(sample, problem)}, so its increases are unknown. Export a 64-bit counter such as "
        "ifHCInOctets, poll more often, or select the other columns with --value-column, which needs a new "
        "--producer if this one has submitted batches"
    )


def create_id_error(
    problem: str, id_columns: list[str], candidates: list[str], has_file_id: bool
) -> InvalidInputError:
    file_hint = f". To keep files apart, add --id-column {FILE_COLUMN}" if has_file_id else ""
    return InvalidInputError(
        f"{problem}. If its values are separate series, pass "
        f"{_format_options('--id-column', [*id_columns, *candidates])}. "
        f"Otherwise pass {_format_options('--id-column', id_columns)}{file_hint}"
    )


def create_file_id_error(column_name: str, id_columns: list[str]) -> InvalidInputError:
    options = _format_options("--id-column", id_columns)
    return InvalidInputError(
        f"several files have different values of {column_name!r} for one id in the same period. If they are "
        f"separate series, pass {options} --id-column {FILE_COLUMN}. Otherwise pass {options} --merge-files"
    )


def _count_changes(samples: list[SeriesSample]) -> int:
    return sum(int(np.count_nonzero(np.diff(sample.values))) for sample in samples)


def _may_be_period_totals(sample: SeriesSample) -> bool:
    """Totals of less than a day follow the daily cycle, so only those of longer periods can rise steadily."""
    _, times, values = sample
    has_short_interval = (
        np.median(times) >= MIN_UNIX_TIME and np.median(np.diff(times)) < MIN_CALENDAR_PERIOD_S
    )
    return bool(values[0] > 0 and not has_short_interval)


def _describe_series(sample: SeriesSample, problem: str) -> str:
    examples = ", ".join(f"{value:.15g}" for value in sample.values[-3:])
    return f"series {'/'.join(sample.key)} {problem} (..., {examples})"


def _format_options(option: str, names: Iterable[str]) -> str:
    return " ".join(f"{option} {name}" for name in dict.fromkeys(names) or [NO_COLUMN])
