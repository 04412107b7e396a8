"""Gives each metric one role for all its series, and checks the series against it.

A metric is a value column, or in a long table what its id cells name. A series that does not fit its role is
not used. If that holds for most series of the metric, the role is wrong, and the feed stops.
"""

import re
from collections.abc import Callable

import numpy as np

from livestage.feed.column_names import normalize_name
from livestage.feed.notices import Notices
from livestage.feed.schema import VALUE_ROLES, Role, Schema, SchemaError, format_setting
from livestage.forecasting import counters, trends
from livestage.forecasting.series import COUNTER_ROLES, MIN_CONFLICT_COUNT
from livestage.forecasting.series_keys import SeriesIndex, SeriesKey
from livestage.forecasting.trends import Sample

MAX_SAMPLE_COUNT = 64
"""This many series stand for their metric."""
MAX_UNDECIDED_OBSERVATIONS = 288
"""A stream with other metrics waits this long for the values that decide a role."""
MIN_PACKET_OCTETS = 20
"""An IPv4 header."""

_OCTETS_NAME = re.compile(r"(if_?)(in|out)(_?)octets", re.IGNORECASE)
_64_BIT_NAME = r"\1HC\3\2\3Octets"
_SPEED_NAMES = {"ifSpeed": 1 / 8, "if_speed": 1 / 8, "ifHighSpeed": 1e6 / 8, "if_high_speed": 1e6 / 8}
"""With the octets per second of one unit."""


class MetricRoles:
    def __init__(
        self, index: SeriesIndex, get_sample: Callable[[int], Sample], notices: Notices, is_stream: bool
    ) -> None:
        self.decided: dict[str, Role] = {}
        """By `get_role_key`: the roles that the schema leaves open."""
        self.members: dict[str, list[int]] = {}
        """By `get_role_key`: the series that have enough observations."""
        self._index = index
        self._get_sample = get_sample
        self._notices = notices
        self._is_stream = is_stream
        self._reported_keys: set[str] = set()
        self._checked_counts: dict[str, int] = {}
        """By `get_role_key`: the length of the series that last caused a check of the whole metric."""

    def decide_roles(self, schema: Schema) -> None:
        """Decide and check the metrics without a role. The others decide one that rarely changes."""
        keys = {role_key: self._index.get_key(members[0]) for role_key, members in self.members.items()}
        open_keys = [role_key for role_key in keys if get_stated_role(keys[role_key], schema) is Role.VALUE]
        for role_key in sorted(open_keys, key=self._count_changes, reverse=True):
            if self._decide_role(keys[role_key], schema) is Role.GAUGE and schema.counter_columns is None:
                samples = list(map(self._get_sample, self.select_members(role_key)))
                if trends.rises_only_at_first(_get_metric(keys[role_key]), samples):
                    self.decided[role_key] = Role.RISING_GAUGE
        for series_index in (index for role_key in open_keys for index in self.select_members(role_key)):
            self.get_checked_role(series_index, schema)

    def get_checked_role(self, series_index: int, schema: Schema) -> Role | None:
        """Return `None` for a series that is not used. Raises `SchemaError`."""
        key, sample = self._index.get_key(series_index), self._get_sample(series_index)
        role_key, count = get_role_key(key), len(sample.values)
        if (role := self._get_role(key, schema)) is Role.VALUE:
            role = self._decide_role(key, schema) or role
        if role_key not in self._reported_keys and role is not Role.VALUE:
            self._report_roles(schema)
        if (error := self._find_error(series_index, role, schema)) is None:
            return role
        can_wait = self._is_stream and len(self.members) > 1 and count < MAX_UNDECIDED_OBSERVATIONS
        has_substitute = role is Role.COUNTER32 and self._find_sibling(key, _64_BIT_NAME) is not None
        if not can_wait and not has_substitute and count >= 2 * self._checked_counts.get(role_key, 0):
            members = [
                index for index in self.select_members(role_key) if np.ptp(self._get_sample(index).values)
            ]
            if 2 * sum(self._find_error(index, role, schema) is not None for index in members) >= len(
                members
            ):
                raise error
            self._checked_counts[role_key] = min(count, MAX_UNDECIDED_OBSERVATIONS * 16)
        self._notices.report_once(f"this series is not used: {error}", ("unused series", series_index))
        return None

    def has_contradiction(self, series_index: int, schema: Schema) -> bool:
        key = self._index.get_key(series_index)
        return self._find_contradiction(key, self._get_role(key, schema), series_index, schema) is not None

    def _find_contradiction(
        self, key: SeriesKey, role: Role, series_index: int, schema: Schema
    ) -> str | None:
        if role in (Role.VALUE, Role.RISING_GAUGE) or schema.counter_columns is not None:
            return None
        return trends.find_contradiction(_get_metric(key), role, self._get_sample(series_index))

    def _report_roles(self, schema: Schema) -> None:
        gauges, cumulative = list[str](), list[str]()
        for role_key in sorted(self.members.keys() - self._reported_keys):
            key = self._index.get_key(self.members[role_key][0])
            if (role := self._get_role(key, schema)) is not Role.VALUE:
                (cumulative if role in COUNTER_ROLES else gauges).append(_get_metric(key))
                self._reported_keys.add(role_key)
        self._notices.report_names("cumulative counters, whose increases are used", cumulative, 100)
        self._notices.report_names("gauges, whose values are used", gauges, 100)

    def _get_role(self, key: SeriesKey, schema: Schema) -> Role:
        role = get_stated_role(key, schema)
        return self.decided.get(get_role_key(key), role) if role is Role.VALUE else role

    def _decide_role(self, key: SeriesKey, schema: Schema) -> Role | None:
        role_key, metric = get_role_key(key), _get_metric(key)
        samples = list(map(self._get_sample, self.select_members(role_key)))
        role: Role | None = Role.GAUGE
        if schema.counter_columns is None:
            roles = {*schema.columns.values(), *schema.metrics.values(), *self.decided.values()}
            role = trends.propose_role(
                metric, samples, schema.has_dates(), not roles.isdisjoint(COUNTER_ROLES)
            )
        elif not {key.column, *metric.split("/")}.isdisjoint(schema.counter_columns):
            role = trends.select_counter_role(metric, samples)
        if role is not None:
            self.decided[role_key] = role
        return role

    def _find_error(self, series_index: int, role: Role, schema: Schema) -> SchemaError | None:
        key, sample = self._index.get_key(series_index), self._get_sample(series_index)
        problem, role_key = self._find_contradiction(key, role, series_index, schema), get_role_key(key)
        if role is Role.VALUE:
            problem = "may be a cumulative counter, or totals per interval that are constant or grow"
        if problem:
            roles = (trends.select_counter_role(_get_metric(key), [sample]), Role.RISING_GAUGE)
            return SchemaError(
                f"{_describe_series(key, sample, problem)}; see also --counter-column",
                *(format_setting(role_key, item) for item in roles if item is not role),
            )
        if role is not Role.COUNTER32 or not (problem := self._find_hidden_wraps(key, sample, schema)):
            return None
        max_rate = float(np.floor((counters.MODULUS - 1) / np.median(np.diff(np.unique(sample.times)))))
        return SchemaError(
            f"{_describe_series(key, sample, problem)}. Its increases are known only if it gains at most "
            f"{max_rate:.0f} per second. Otherwise export a 64-bit counter such as ifHCInOctets, or poll "
            "more often",
            *[format_setting("max_rate", max_rate)] * (schema.max_rate is None and "may" in problem),
            format_setting(role_key, Role.IGNORE),
        )

    def _find_hidden_wraps(self, key: SeriesKey, sample: Sample, schema: Schema) -> str | None:
        """A 32-bit counter that gains over 2^32 in a poll has exactly the values of a slower one."""
        times, values = sample
        if values[~counters.mark_failed_polls(values)].max(initial=0) >= counters.MODULUS or not np.ptp(
            times
        ):
            return None
        if octets := self._find_sibling(key, _64_BIT_NAME):
            is_slower = _is_slower(sample, octets, 1, counters.MODULUS / 2)
        else:
            packets = self._find_sibling(key, r"\1\2\3Ucast\3Pkts")
            is_slower = packets is not None and _is_slower(sample, packets, MIN_PACKET_OCTETS, 0)
        if is_slower:
            return (
                "wraps at 2^32 more often than its values show, according to the interface's other counters"
            )
        if octets or (counters.compute_wrapping_increase(times, values) or 0) <= counters.MAX_SLOW_INCREASE:
            return None
        rates = [schema.max_rate or np.inf]
        for name, factor in _SPEED_NAMES.items():
            if (speeds := self._find_sibling(key, name)) and speeds.values.max() > 0:
                rates.append(factor * speeds.values.max())
        if min(rates) * np.median(np.diff(np.unique(times))) < counters.MODULUS:
            return None
        return "may wrap at 2^32 more than once between two polls"

    def _find_sibling(self, key: SeriesKey, replacement: str) -> Sample | None:
        """Return the same interface's series whose name has `replacement` for that of the octet counter."""
        if not _OCTETS_NAME.search(key.get_name()):
            return None
        cells = tuple(_OCTETS_NAME.sub(replacement, cell) for cell in key.cells)
        related_key = SeriesKey(cells, _OCTETS_NAME.sub(replacement, key.column).lower(), key.kinds)
        series_index = self._index.find_series(related_key)
        sample = None if series_index is None else self._get_sample(series_index)
        return sample if sample and sample.values.any() else None

    def select_members(self, role_key: str) -> list[int]:
        members = self.members[role_key]
        return members[:: -(-len(members) // MAX_SAMPLE_COUNT)]

    def _count_changes(self, role_key: str) -> int:
        samples = map(self._get_sample, self.select_members(role_key))
        return sum(int(np.count_nonzero(np.diff(sample.values))) for sample in samples)


def get_role_key(key: SeriesKey) -> str:
    """Return the dotted key of the schema that states the role of the series."""
    return f"columns.{key.column}" if (metric := key.get_metric()) is None else f"metrics.{metric}"


def get_stated_role(key: SeriesKey, schema: Schema) -> Role:
    """Return `IGNORE` for a series that is not forecast."""
    role = schema.columns.get(key.column, Role.IGNORE)
    if role is Role.KNOWN or role not in VALUE_ROLES:
        return Role.IGNORE
    if not schema.metrics:
        return role
    names = [metric, *metric.split("/")] if (metric := key.get_metric()) else map(normalize_name, key.cells)
    return next((schema.metrics[name] for name in names if name in schema.metrics), role)


def _get_metric(key: SeriesKey) -> str:
    return key.get_metric() or key.column


def _describe_series(key: SeriesKey, sample: Sample, problem: str) -> str:
    examples = ", ".join(f"{value:.15g}" for value in sample.values[-3:])
    return f"series {key.get_name()} (..., {examples}) {problem}"


def _is_slower(sample: Sample, other: Sample, factor: float, tolerance: float) -> bool:
    """Whether `sample` often gains less than `factor` times the increase of `other`, by over `tolerance`."""
    times, indices, other_indices = np.intersect1d(sample.times, other.times, return_indices=True)
    if len(times) <= MIN_CONFLICT_COUNT:
        return False
    increases = counters.compute_increases(times, sample.values[indices], can_wrap=True)
    other_increases = counters.compute_increases(times, other.values[other_indices], can_wrap=True)
    # An agent updates its counters at different times, so a few packets in a quiet poll are no evidence.
    is_slower = (
        (increases > 0) & (increases < factor * other_increases - tolerance) & (other_increases > 2**16)
    )
    return bool(np.count_nonzero(is_slower) >= MIN_CONFLICT_COUNT)
