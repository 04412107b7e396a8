"""Formats the names, stages, sizes and durations in messages for operators."""

from collections.abc import Sequence

MAX_LISTED_NAMES = 8


def shorten_text(text: str, max_bytes: int) -> str:
    """Return `text` in at most `max_bytes` of UTF-8. The end stays, since a traceback has its cause there."""
    data, separator = text.encode(errors="replace"), b" ... "
    if len(data) <= max_bytes:
        return text
    size = (max_bytes - len(separator)) // 2
    return (data[:size] + separator + data[-size:]).decode(errors="ignore")


def format_names(names: Sequence[object]) -> str:
    extra_count = len(names) - MAX_LISTED_NAMES
    listed = ", ".join(map(str, names[:MAX_LISTED_NAMES]))
    return f"{listed} and {extra_count} more" if extra_count > 0 else listed


def format_stages(stages: Sequence[int]) -> str:
    return f"{'stage' if len(stages) == 1 else 'stages'} {format_names(stages)}"


def format_size(byte_count: int) -> str:
    for unit, unit_bytes in (("GB", 1e9), ("MB", 1e6)):
        if byte_count >= unit_bytes:
            return f"{byte_count / unit_bytes:.1f} {unit}"
    return f"{byte_count / 1e3:.0f} kB"


def format_duration(duration_s: float) -> str:
    for unit, unit_s in (("days", 86400), ("h", 3600), ("min", 60)):
        if duration_s >= 2 * unit_s:
            return f"{duration_s / unit_s:.0f} {unit}"
    return f"{duration_s:.0f} s" if duration_s >= 10 else f"{duration_s:.1f} s"
