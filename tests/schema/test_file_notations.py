"""Files with one header and another date order or decimal mark. No row is misread, and a key resolves it."""

from datetime import datetime, timedelta
from functools import partial
from unittest import mock

import numpy as np
import pytest

from livestage.feed.files import csv_input, scan
from livestage.feed.files.opening import open_source
from livestage.feed.notices import Notices
from livestage.feed.schema import Schema, SchemaError, decode_schema, encode_schema
from livestage.feed.source import iterate_all_rows
from livestage.protocol.batches import decode_batch
from tests.feed.csv_files import compute_traffic
from tests.feed.receivers import ValueModel, append_text
from tests.feed.trials import Trial
from tests.forecasting.series_files import load_after_refusal
from tests.schema.tables import list_rows

MDY, DMY = "%m/%d/%Y %H:%M", "%d/%m/%Y %H:%M"
HEADER = "time;value\n"


def list_times(first_day, day_count, rows_per_day=4):
    start = datetime(2024, 6, first_day)
    return [start + timedelta(days=index / rows_per_day) for index in range(day_count * rows_per_day)]


def format_rows(times, pattern, mark="."):
    return "".join(
        f"{time:{pattern}};{f'{compute_traffic(i):.2f}'.replace('.', mark)}\n" for i, time in enumerate(times)
    )


def read_directory(path, *settings):
    return list_rows(iterate_all_rows(open_source(path, decode_schema("\n".join(settings)), Notices())))


def expect_setting(setting, action):
    with pytest.raises(SchemaError) as caught:
        action()
    assert setting in caught.value.settings


@pytest.fixture
def trial(tmp_path, monkeypatch):
    """Each batch has the day of the year and the value of one row."""

    def build_batch(_, frame):
        return {"day": frame["time"].dt.day_of_year.to_numpy(), "value": frame["value"].to_numpy()}

    monkeypatch.setattr(ValueModel, "build_batch", build_batch)
    (trial := Trial(tmp_path)).spool.joinpath("a.csv").write_text(
        HEADER + format_rows(list_times(20, 2), MDY)
    )
    trial.run_feed()
    trial.first_count = len(trial.cluster.batches)
    return trial


def list_later_cells(trial, name):
    batches = trial.cluster.batches[trial.first_count :]
    return np.concatenate([decode_batch(batch)[name] for batch in batches]).tolist() if batches else []


@pytest.mark.parametrize(
    ("first_day", "day_count", "rows_per_day"),
    [(3, 2, 4), (14, 1, 4), (12, 2, 1440)],
    ids=["consecutive_days", "invalid_month", "invalid_month_after_the_first_block"],
)
def test_later_file_with_another_date_order_needs_its_key(trial, first_day, day_count, rows_per_day):
    times = list_times(first_day, day_count, rows_per_day)
    (trial.spool / "b.csv").write_text(HEADER + format_rows(times, DMY))
    expect_setting(setting := 'date_orders."b.csv" = "dmy"', trial.run_feed)
    assert not list_later_cells(trial, "day")
    trial.run_feed(schema=decode_schema(setting), rows_per_batch=4)
    assert list_later_cells(trial, "day") == [time.timetuple().tm_yday for time in times]


@pytest.mark.parametrize("last_cell", ["71,161", "1,5"])
def test_later_file_with_another_decimal_mark_needs_its_key(trial, last_cell):
    (trial.spool / "b.csv").write_text(
        HEADER + "".join(f"06/22/2024;{c}\n" for c in ["2,125"] * 1999 + [last_cell])
    )
    expect_setting(setting := 'decimal_marks."b.csv" = ","', trial.run_feed)
    assert not list_later_cells(trial, "value")
    trial.run_feed(schema=decode_schema(setting), rows_per_batch=100)
    assert list_later_cells(trial, "value") == [2.125] * 1999 + [float(last_cell.replace(",", "."))]


def test_key_of_a_file_also_applies_to_its_rotated_part(trial):
    (path := trial.spool / "b.csv").write_text(HEADER + format_rows(list_times(3, 2), DMY))
    trial.run_feed(schema=decode_schema('date_orders."b.csv" = "dmy"'))
    path.rename(trial.spool / "b.csv.1")
    path.write_text(HEADER + format_rows(list_times(5, 1), DMY))
    trial.run_feed()
    assert list_later_cells(trial, "day") == [155] * 4 + [156] * 4 + [157] * 4


def test_followed_file_waits_until_it_shows_its_thousands_separator(trial):
    (path := trial.spool / "b.csv").write_text(HEADER + "06/22/2024;1,250\n")
    notices = trial.follow_spool(partial(append_text, path, "06/22/2024;2.5\n"), lambda: None)
    assert any('decimal_marks."b.csv"' in notice for notice in notices)
    assert list_later_cells(trial, "value") == [1250, 2.5]


def test_followed_file_is_not_read_past_a_day_that_shows_another_order(trial):
    (path := trial.spool / "b.csv").write_text(HEADER + format_rows(list_times(3, 1), DMY))
    notices = trial.follow_spool(partial(append_text, path, format_rows(list_times(4, 1), DMY)), lambda: None)
    assert any('date_orders."b.csv" = "dmy"' in notice for notice in notices)
    assert len(list_later_cells(trial, "day")) == 4


def test_pipe_with_another_date_order_than_the_stored_one_needs_its_key(trial):
    feed_pipe = partial(trial.feed_pipe, HEADER + format_rows(list_times(3, 2), DMY), new_files=["stdin"])
    expect_setting(setting := 'date_orders.stdin = "dmy"', feed_pipe)
    feed_pipe(schema=decode_schema(setting))
    assert list_later_cells(trial, "day") == [155] * 4 + [156] * 4


@pytest.mark.parametrize(
    ("first_day", "settings"),
    [(3, ['date_orders."b.csv" = "dmy"']), (13, ['date_order = "mdy"', 'date_orders."b.csv" = "dmy"'])],
)
def test_directory_with_two_date_orders_and_decimal_marks_is_read_with_keys(tmp_path, first_day, settings):
    all_times = list_times(20, 7), list_times(first_day, 7)
    (tmp_path / "a.csv").write_text(HEADER + format_rows(all_times[0], MDY))
    (tmp_path / "b.csv").write_text(HEADER + format_rows(all_times[1], DMY, ","))
    for series, times in zip(load_after_refusal(tmp_path, *settings), all_times, strict=True):
        assert series.values == pytest.approx(list(map(compute_traffic, range(28))), abs=0.01)
        assert series.axis.last_time == (times[-1] - datetime(1970, 1, 1)).total_seconds()


def test_decimal_point_of_one_file_makes_no_thousands_of_the_commas_in_another(tmp_path):
    for name, cell in (("a", "1.5"), ("b", "71,161")):
        (tmp_path / f"{name}.csv").write_text(f"cell;load\n{name};{cell}\n")
    expect_setting(setting := 'decimal_marks."b.csv" = ","', partial(read_directory, tmp_path))
    assert [row["load"] for row in read_directory(tmp_path, setting)] == [1.5, 71.161]
    assert [row["load"] for row in read_directory(tmp_path, 'decimal = "."')] == [1.5, 71161]


def test_monthly_file_beside_a_daily_one_is_read_with_the_stated_order(tmp_path):
    for name, cells in (("a", ("6/14/2024", "6/15/2024")), ("b", ("03/06/2024", "04/06/2024"))):
        (tmp_path / f"{name}.csv").write_text("date,load\n" + "".join(f"{cell},1\n" for cell in cells))
    expect_setting(setting := 'date_order = "mdy"', partial(read_directory, tmp_path))
    assert [row["date"].month for row in read_directory(tmp_path, setting)] == [6, 6, 3, 4]


def test_longest_prefix_of_the_name_applies(tmp_path):
    for name in ("eu", "eu_north", "us"):
        (tmp_path / f"{name}.csv").write_text(f"cell;load\n{name};1,250\n")
    schema = Schema(decimal=".", decimal_marks={"eu": ",", "eu_n": "."})
    assert [row["load"] for row in read_directory(tmp_path, encode_schema(schema))] == [1.25, 1250, 1250]


def test_followed_file_is_checked_before_each_read_until_it_shows_its_order(trial):
    """The first scans leave no time for a check that may take only a share of it."""
    first, *others = format_rows(list_times(3, 2), DMY).splitlines(keepends=True)
    (path := trial.spool / "b.csv").write_text(HEADER + first)
    with mock.patch.object(scan, "MAX_VERIFICATION_SHARE", 1e-9):
        notices = trial.follow_spool(*(partial(append_text, path, row) for row in others), lambda: None)
    assert any('date_orders."b.csv" = "dmy"' in notice for notice in notices)
    assert len(list_later_cells(trial, "day")) == 4


def test_followed_file_that_has_shown_its_notation_is_not_checked_again(trial):
    rows = format_rows(list_times(22, 2), MDY).splitlines(keepends=True)
    (path := trial.spool / "b.csv").write_text(HEADER + "".join(rows[:2]))
    with mock.patch.object(csv_input, "check_notation", wraps=csv_input.check_notation) as check_notation:
        trial.follow_spool(*(partial(append_text, path, row) for row in rows[2:]), lambda: None)
    names = [call.args[0].tables[0].file.name for call in check_notation.call_args_list]
    assert (names.count("b.csv"), len(list_later_cells(trial, "day"))) == (2, 8)
