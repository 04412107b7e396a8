"""Searches for a step count at which counters change the result of a step."""

import math
from collections.abc import Callable, Mapping
from typing import Any

from livestage.compute.check.trial import suppress_model_errors
from livestage.compute.state.counters import Counter, Location, extrapolate_counters

_STEP_COUNTS = (59, 60, 7_199_999, 7_200_000)
"""Multiples of the usual periods, for a counter that is read before or after its increment."""
_MAX_THRESHOLD_COUNT = 4
_RECORDED_OPERATORS = ("eq", "ne", "lt", "le", "gt", "ge", "mod", "floordiv")


def _create_recording_integer(value: int, thresholds: list[float]) -> int:
    """Return `value`, which appends to `thresholds` each number that it is compared with or divided by."""

    def wrap_operator(name: str) -> Callable[[int, Any], Any]:
        def call_operator(own: int, other: Any) -> Any:
            if type(other) in (int, float) and math.isfinite(other):
                thresholds.append(other)
            return getattr(int, name)(own, other)

        return call_operator

    def add_number(own: int, other: Any) -> Any:
        return type(own)(int(own) + other) if type(other) is int else int(own) + other

    members: dict[str, Any] = {f"__{name}__": wrap_operator(f"__{name}__") for name in _RECORDED_OPERATORS}
    members |= {"__add__": add_number, "__hash__": int.__hash__}
    result: int = type("RecordingInteger", (int,), members)(value)
    return result


def _list_threshold_counts(
    counters: Mapping[Location, Counter], run_step: Callable[[Mapping[Location, Any]], object]
) -> list[int]:
    """Return the step counts around the limits and periods that the model's code has for `counters`."""
    values = extrapolate_counters(counters, 1)
    thresholds: dict[Location, list[float]] = {key: [] for key, item in values.items() if type(item) is int}
    with suppress_model_errors():
        run_step({key: _create_recording_integer(values[key], item) for key, item in thresholds.items()})
    counts = {
        math.ceil((threshold - counters[key].initial) / counters[key].increment)
        for key, items in thresholds.items()
        for threshold in items
    }
    reachable = sorted(count for count in counts if 1 < count < _STEP_COUNTS[-1])
    return [count + offset for count in reachable[:_MAX_THRESHOLD_COUNT] for offset in (-1, 0, 1)]


def find_effective_step_count(
    counters: Mapping[Location, Counter], run_step: Callable[[Mapping[Location, Any]], object]
) -> int | None:
    """`run_step` assigns its argument's values, and returns the results of a step that it then discards."""
    if not counters:
        return None
    expected = run_step({})
    for count in (*_STEP_COUNTS, *_list_threshold_counts(counters, run_step)):
        with suppress_model_errors():  # The model may reject a large value.
            if run_step(extrapolate_counters(counters, count)) != expected:
                return count if run_step({}) == expected else None
    return None
