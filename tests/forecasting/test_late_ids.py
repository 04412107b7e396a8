"""A stream gets a second series in a column that is no id, or has a few rows that share a slot."""

import pytest

from livestage.feed.schema import SchemaError, decode_schema
from livestage.forecasting.options import FORECASTER_MODEL
from livestage.protocol.job import JobConfig
from tests.feed.csv_files import compute_traffic, format_rows, format_time, write_table
from tests.feed.receivers import append_text, feed_source
from tests.feed.trials import Trial
from tests.forecasting.series_files import list_stored_values

JOB = JobConfig(name="forecaster", model=FORECASTER_MODEL, stage_count=1)
FIRST_POLL_COUNT = 100


def format_poll(index, other_count, delay_s=0, level=1000):
    rows = [(format_time(300 * index, 1), "north", compute_traffic(index))]
    for other in range(other_count):
        rows.append(
            (
                format_time(300 * index + delay_s, 1),
                f"south{other}",
                compute_traffic(index, level + 9 * other),
            )
        )
    return format_rows(rows)


@pytest.fixture
def trial(tmp_path):
    trial = Trial(tmp_path)
    trial.path = write_table(trial.spool / "a.csv", "time,probe,load", [])
    append_text(trial.path, "".join(format_poll(index, 0) for index in range(FIRST_POLL_COUNT)))
    trial.run_feed(job=JOB, rows_per_batch=FIRST_POLL_COUNT)
    return trial


def list_drawn_values(batcher):
    return batcher.dataset.get_series(batcher.dataset.trainable_indices[0]).values.tolist()


def feed_poll(trial, text, **options):
    append_text(trial.path, text)
    return feed_source(
        trial.spool, trial.cluster, trial.state_path.parent, job=JOB, rows_per_batch=1, **options
    )[0]


@pytest.mark.parametrize(
    ("other_count", "delay_s", "level"), [(1, 0, 9000), (1, 7, 9000), (1, 7, 1050), (60, 0, 2000)]
)
def test_late_id_is_never_averaged_with_one_poll_per_run(trial, other_count, delay_s, level):
    index, expected_values = FIRST_POLL_COUNT, list(map(compute_traffic, range(FIRST_POLL_COUNT)))
    with pytest.raises(SchemaError) as caught:
        for index in range(FIRST_POLL_COUNT, FIRST_POLL_COUNT + 14):
            assert (
                list_drawn_values(feed_poll(trial, format_poll(index, other_count, delay_s, level)))
                == expected_values
            )
    setting = 'columns.probe = "id"'
    assert setting in caught.value.settings
    batcher = feed_poll(trial, "", schema=decode_schema(setting))
    assert list_drawn_values(batcher) == list(map(compute_traffic, range(index + 1)))


def test_single_revised_row_is_used_once_later_rows_have_no_collision(trial):
    revised = format_rows([(format_time(99), "north", compute_traffic(99) + 100)])
    assert list_drawn_values(feed_poll(trial, revised)) == list(map(compute_traffic, range(99)))
    batcher = feed_poll(trial, "".join(format_poll(index, 0) for index in range(100, 148)))
    assert list_drawn_values(batcher) == pytest.approx(
        [compute_traffic(i) + 100 * (i == 99) for i in range(148)]
    )


def test_column_that_began_with_words_stops_the_stream_once_it_has_numbers(tmp_path):
    def format_polls(start, stop):
        rows = (
            (format_time(i), compute_traffic(i), "offline" if i < 50 else compute_traffic(i, 7))
            for i in range(start, stop)
        )
        return format_rows(rows)

    trial = Trial(tmp_path)
    trial.path = write_table(trial.spool / "a.csv", "time,load,backup", [])
    feed_poll(trial, format_polls(0, 50))
    with pytest.raises(SchemaError, match=r'columns\.backup = "value"'):
        feed_poll(trial, format_polls(50, 80))
    batcher = feed_poll(trial, "", schema=decode_schema('columns.backup = "value"'))
    assert list_stored_values(batcher)["a/backup"] == [compute_traffic(i, 7) for i in range(50, 80)]
