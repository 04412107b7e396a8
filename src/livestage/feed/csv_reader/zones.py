"""Parses the spellings of a time zone. A positive offset is east of Greenwich, also after `UTC` or `GMT`."""

import functools
import re
import zoneinfo
from datetime import timedelta, timezone, tzinfo

_ABBREVIATIONS_BY_OFFSET = {
    -10: "HST",
    -9: "AKST",
    -8: "PST AKDT",
    -7: "MST PDT",
    -6: "MDT",
    -5: "EST CDT",
    -4: "EDT",
    -3: "BRT",
    0: "Z UT UTC GMT WET",
    1: "CET MEZ WEST WAT",
    2: "CEST MESZ EET SAST",
    3: "EEST MSK EAT",
    8: "HKT SGT AWST",
    9: "JST KST",
    9.5: "ACST",
    10: "AEST",
    10.5: "ACDT",
    11: "AEDT",
    12: "NZST",
    13: "NZDT",
}
"""Offsets are in hours. AST, BST, CST and IST are absent, because each is common for several offsets."""
_ZONES = {
    name: timezone(timedelta(hours=hours))
    for hours, names in _ABBREVIATIONS_BY_OFFSET.items()
    for name in names.split()
}
_AMBIGUOUS_ABBREVIATION = re.compile(
    r"[(\[]?([ABCGINS]ST|[AIN]DT|DST|[CEMP]T|ART|CLT|COT|ICT|IRST|MYT|NPT|PHT|PKT|TRT|WIB)[)\]]?"
)
_OFFSET = re.compile(
    r"(?:UTC?|GMT|Z)? ?([-+\u2212\u2013]) ?([01]?\d|2[0-3])(?::?([0-5]\d)(?::00)?)?"
    r"(?: [A-Z]{2,5}| [-+]\d+| ?\(.*\)| ?\[.*\])?",  # A name after the offset only repeats it.
    re.IGNORECASE | re.ASCII,
)
_SIGNED_NUMBER = re.compile(r"[(\[]?[-+\u2212\u2013]([1-9]\d\d)[)\]]?", re.ASCII)
_DATABASE_NAME = re.compile(r"[A-Z][A-Za-z]+(/[A-Z][\w+-]+){1,2}", re.ASCII)


@functools.lru_cache(maxsize=1024)
def find_zone(text: str) -> tzinfo | None:
    if text[:1] + text[-1:] in ("()", "[]"):
        text = text[1:-1]
    if match := _OFFSET.fullmatch(text):
        offset = timedelta(hours=int(match[2]), minutes=int(match[3] or 0))
        offset = offset if match[1] == "+" else -offset
        # The end of a time range such as 18:00-18:05 has the form of an offset.
        exists = timedelta(hours=-12) <= offset <= timedelta(hours=14) and not offset % timedelta(minutes=15)
        return timezone(offset) if exists else None
    if _DATABASE_NAME.fullmatch(text):
        try:
            return zoneinfo.ZoneInfo(text)
        except (zoneinfo.ZoneInfoNotFoundError, OSError):
            return None
    return _ZONES.get(text.upper())


def find_minute_count(text: str) -> int | None:
    """Return 300 for `-300`, which may be an offset in minutes. Programs differ in its sign."""
    count = int(match[1]) if (match := _SIGNED_NUMBER.fullmatch(text)) else 0
    return count if 0 < count <= 14 * 60 and not count % 15 else None


def is_ambiguous_zone(text: str) -> bool:
    return _AMBIGUOUS_ABBREVIATION.fullmatch(text) is not None


def is_zone(text: str) -> bool:
    return is_ambiguous_zone(text) or find_zone(text) is not None


def find_title_zone(title: str) -> str | None:
    """Return the zone with which a column title such as `Time (UTC+02:00)` ends."""
    title = title.upper() if re.fullmatch(r"(date|time|stamp|_)+_[a-z]st", title) else title
    suffixes = (title[match.start() :].lstrip(" _") for match in re.finditer(r"[ _(\[]", title))
    return next(filter(is_zone, suffixes), None)
