"""The names that suggest a part of the time. Each applies only if the column's cells fit too."""

import re

TIME_NAME = re.compile(
    r"((id|unix|epoch|start|end|utc|local)_?)?(time_?stamp|date_?time|time|date|ts|t|epoch|slot|step)"
    r"(_?(id|index|interval|s|sec|seconds|ms|us|ns|utc|local))?"
)
TIME_WORD = re.compile(r"(^|_)(time|timestamp|datetime|date|period|interval|hour|day|week|month)($|_)")
PREFERRED_TIME_NAMES = ("timestamp", "datetime", "time", "date", "start_time")
UNIX_TIME_NAME = re.compile(r"clock|.*(time|timestamp|_ts|_at)")
INDEX_NAME = re.compile(r"step|slot|index|poll|seq|(^|_)id(_|$)")
UNIT_SUFFIX = re.compile(r"(_[mun]?s|sec|seconds)$")

CLOCK_NAME = re.compile(
    r"((local|utc)_?)?time(_(id|of_day|local|utc))?|clock|hhmm(ss)?|(.*_)?(start|begin|from)(_?time)?"
)
HOUR_NAME = re.compile(r"(id_|start_)?(hour|hr|hh)(_?(id|no|of_day))?")
MINUTE_NAME = re.compile(r"(id_|start_)?minute(_?(id|no|of_hour))?|min_id")
OTHER_CLOCK_NAME = re.compile(
    r"duration|elapsed|(^|_)(avg|average|mean|total|dur|length|delay|latency|(up|down|hold|wait|talk)_?time)(_|$)|"
    r"(^|_)(peak|busy|busiest|bh|max|maximum|minimum)(_|$|hour|time)"
)
"""A duration, or the time of a peak."""
ZONE_NAME = re.compile(r"tz|(time_?)?zone|(utc|tz|gmt)_?offset")
UTC_PREFIX = re.compile(r"(utc|gmt)_?(date|time)")

PORT_NAME = re.compile(r"(.*_)?(port|interface)(_.*)?")
"""A port such as 1/2/10 has the form of a date."""
NUMERIC_ID_NAME = re.compile(r"(?!(row|record|sample)_?id)(.*id|cell|site|port|vlan|sector|node|device)")
COMMENT_NAME = re.compile(r"(.*_)?(note|comment|remark|description|annotation)s?")
CALENDAR_NAME = re.compile(
    r"(id_)?(year|quarter|month|week|weekday|day|hour|hr|minute|period|interval)(_?(id|no|of_[a-z]+))?|min_id"
)
"""Columns that describe the time, and so do not tell series apart."""
