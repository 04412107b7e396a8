"""Cells and tables of small traffic reports."""

import itertools
import math
from datetime import datetime, timedelta

import pytest

WITH_AND_WITHOUT_TRIGGER = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
START_TIME = datetime(2024, 6, 14)


def compute_traffic(index, level=1000.0):
    """Return `level` with a cycle of 288 rows and deterministic noise."""
    return round(level * (1 + 0.3 * math.sin(index * math.pi / 144) + 0.05 * math.sin(1.7 * index**2)), 2)


def compute_totals(count, level):
    return list(itertools.accumulate(int(compute_traffic(index, level)) for index in range(count)))


def format_time(index, interval_s=300, pattern="%Y-%m-%d %H:%M:%S"):
    return (START_TIME + timedelta(seconds=index * interval_s)).strftime(pattern)


def format_rows(rows):
    return "".join(",".join(map(str, row)) + "\n" for row in rows)


def write_table(path, header, rows, footer=""):
    path.write_text(f"{header}\n{format_rows(rows)}{footer}")
    return path
