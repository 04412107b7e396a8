"""Unavailable hours."""

from datetime import datetime

import pytest

from livestage.protocol.errors import InvalidInputError
from livestage.storage.unavailable_hours import UnavailableHours


@pytest.mark.parametrize(
    ("periods", "time", "expected_hours"),
    [
        (["18:00-06:00"], "2027-01-11 17:00+01:00", 1),
        (["18:00-06:00"], "2027-07-12 17:00+02:00", 1),
        (["18:00-06:00"], "2027-01-12 05:59+01:00", 0),
        (["18:00-06:00"], "2027-01-12 06:00+01:00", 12),
        (["18:00-22:00", "7:30 - 9:00"], "2027-01-12 06:00+01:00", 1.5),
        (["Mon-Fri 18:00-06:00"], "2027-01-16 05:00+01:00", 0),
        (["Mon-Fri 18:00-06:00"], "2027-01-16 18:00+01:00", 48),
        (["sat-mon 00:00-24:00"], "2027-01-11 23:59+01:00", 0),
        (["Mon 08:00-09:00"], "2027-01-11 09:00+01:00", 167),
        (["18:00-20:00"], "2027-03-27 20:00+01:00", 21),
        (["02:15-02:45"], "2027-03-28 01:00+01:00", 0.25),
        (["02:15-02:45"], "2027-10-31 02:00+01:00", 0),
    ],
)
def test_time_until_the_start_follows_days_and_clock_changes(periods, time, expected_hours):
    hours = UnavailableHours(periods, "Europe/Rome")
    assert hours.find_time_until_start(datetime.fromisoformat(time).timestamp()) == expected_hours * 3600


@pytest.mark.parametrize("period", ["", "18-22", "18:00", "18:00-18:00", "18:00-24:30", "Monday 1:00-2:00"])
def test_malformed_period_is_refused(period):
    with pytest.raises(InvalidInputError, match="unavailable_hours has"):
        UnavailableHours([period], "UTC")


@pytest.mark.parametrize("time_zone", [None, "", "Rome", "Europe", "/etc/localtime"])
def test_hours_need_a_known_time_zone(time_zone):
    with pytest.raises(InvalidInputError, match="time_zone"):
        UnavailableHours(["18:00-22:00"], time_zone)
