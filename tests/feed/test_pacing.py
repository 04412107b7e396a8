"""`--steps-per-second`, on a clock that advances by one second with each scan."""

from types import SimpleNamespace

import pytest

from livestage.feed import series_stream
from livestage.protocol.errors import InvalidInputError
from tests.commands import run_command
from tests.feed.receivers import JOB, append_text


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(time_s=0.0)
    monkeypatch.setattr(series_stream, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    return clock


def append_rows(trial, start, stop):
    rows = "".join(f"{1_700_000_000 + 300 * index},{index * index % 101}\n" for index in range(start, stop))
    append_text(trial.spool / "a.csv", "time,load\n" * (not start) + rows)


def follow_spool(trial, clock, steps_per_second, durations_s):
    def advance_clock():
        clock.time_s += durations_s.pop(0)

    return trial.follow_spool(*[advance_clock] * len(durations_s), job=JOB, steps_per_second=steps_per_second)


@pytest.mark.parametrize(("steps_per_second", "batch_count"), [(0.25, 3), (4, 33)])
@pytest.mark.parametrize("row_count", [100, 5000])
def test_rate_does_not_depend_on_the_rows(trial, clock, steps_per_second, batch_count, row_count):
    append_rows(trial, 0, row_count)
    for _ in range(2):
        follow_spool(trial, clock, steps_per_second, [1] * 8)
    assert len(set(trial.cluster.list_tensors())) == len(trial.cluster.batches) == 2 * batch_count
    append_rows(trial, row_count, row_count + 5)
    trial.run_feed(job=JOB)
    assert len(trial.cluster.batches) == 2 * batch_count + 5


def test_pacing_pauses_while_the_source_has_no_new_rows(trial, clock):
    def advance_clock():
        clock.time_s += 1000

    append_rows(trial, 0, 100)
    actions = [advance_clock, advance_clock, lambda: append_rows(trial, 100, 101)]
    notices = trial.follow_spool(*actions, job=JOB, steps_per_second=1)
    assert len(trial.cluster.batches) == 2 and sum("pausing" in notice for notice in notices) == 1


def test_pacing_is_refused_where_it_cannot_apply(trial):
    trial.write_rows("a.csv", 0, 8)
    with pytest.raises(InvalidInputError, match="windows of series"):
        trial.run_feed(steps_per_second=1)
    assert "with --follow" in run_command("feed", trial.spool, "--steps-per-second", 1, exit_code=1).stderr


def test_pacing_pauses_only_after_three_of_the_series_intervals(trial, clock):
    rows = "".join(f"{1_700_000_000 + 3600 * index},{index * index % 101}\n" for index in range(100))
    append_text(trial.spool / "a.csv", "time,load\n" + rows)
    notices = follow_spool(trial, clock, 0.001, [1000] * 13)
    assert len(trial.cluster.batches) == 11 and sum("for 10800 s" in notice for notice in notices) == 1
