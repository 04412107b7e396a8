"""A series is a set of observations, and a stream counts each row once, whatever happens to its state."""

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livestage.feed.batcher import SeriesCursor
from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.schema import Role, Schema
from livestage.forecasting import batcher as batchers
from livestage.forecasting import dataset
from livestage.forecasting.batcher import create_batcher
from livestage.forecasting.series_store import Observations, SeriesStore, create_points
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic
from tests.feed.receivers import JOB
from tests.forecasting.series_files import list_stored_values

SCHEMA = Schema(columns={"cell": Role.ID, "load": Role.GAUGE})
OBSERVATION = st.tuples(st.integers(0, 3), st.integers(0, 30), st.integers(-1, 1))


@settings(derandomize=True, deadline=None, database=None, max_examples=200)
@given(st.lists(st.lists(OBSERVATION, max_size=40), max_size=8), st.sampled_from([None, 1, 5, 20]))
def test_store_equals_the_latest_items_of_a_set(parts, max_count):
    store, expected = SeriesStore(max_count), [[] for _ in range(4)]
    for part in parts:
        series_indices, times, values = np.array(part, np.int64).reshape(-1, 3).T
        store.reserve_series(4)
        labels = (10 * times + values + 1).astype(np.uint32)
        is_new = store.add_observations(Observations(series_indices, create_points(times, values), labels))
        earlier = [set(items) for items in expected]
        for index in range(4):
            items = earlier[index] | {item[1:] for item in part if item[0] == index}
            expected[index] = sorted(items)[-(max_count or 0) :]
            rows = zip(*(array.tolist() for array in store.get_observations(index)), strict=True)
            assert list(rows) == [(time, value, 10 * time + value + 1) for time, value in expected[index]]
        assert is_new.tolist() == [
            item[1:] in set(expected[item[0]]) - earlier[item[0]] and part.index(item) == position
            for position, item in enumerate(part)
        ]


def create_rows(polls, cells="ab"):
    pairs = [(poll, cell) for poll in polls for cell in cells]
    values = [compute_traffic(poll, 1000 * ord(cell)) for poll, cell in pairs]
    table = pa.table({"cell": [cell for _, cell in pairs], "load": values})
    return Rows(
        "a.csv", np.arange(len(pairs)) + 2, table, np.array([1.7e9 + 300 * poll for poll, _ in pairs])
    )


class Stream:
    """Keeps the batches and the cursor, as a job does."""

    def __init__(self):
        self.batches, self.cursor, self.notices = [], SeriesCursor(), []
        self.restart(())

    def restart(self, state):
        self.batcher = create_batcher(JOB, 10, 0, Notices(self.notices.append))
        self.batcher.resume_stream(self.cursor, state, SCHEMA)
        self.add_rows(None)

    def add_rows(self, *parts):
        for rows in parts:
            for build_batch, cursor in self.batcher.add_rows(rows, SCHEMA):
                self.cursor = cursor
                self.batches.append(build_batch())
        return self


@pytest.mark.parametrize("seed", range(10))
def test_repeated_rows_restarts_and_lost_states_change_no_batch(seed, monkeypatch):
    monkeypatch.setattr(dataset, "MAX_PART_OBSERVATIONS", 50)
    generator, stream, states = np.random.default_rng(seed), Stream(), [()]
    rows = create_rows([*range(50, 100), *range(50), *range(100, 150)])
    for stop in [*np.sort(generator.integers(len(rows), size=8)), len(rows)]:
        stream.restart(states[generator.integers(len(states))])
        split = generator.integers(stop + 1)
        stream.add_rows(rows[:split], rows[split // 2 : stop], rows[:stop])
        states.append(list(stream.batcher.encode_state()))
    assert len(stream.batches) == 26
    assert stream.batches == Stream().add_rows(rows).batches


def test_new_rows_count_after_the_state_and_the_fed_files_are_lost():
    stream = Stream().add_rows(create_rows(range(100)))
    stream.restart(())
    stream.add_rows(create_rows(range(60, 100)))
    assert len(stream.batches) == 16
    stream.add_rows(create_rows(range(100, 150)))
    stream.restart(list(stream.batcher.encode_state()))
    stream.add_rows(create_rows(range(200)))
    assert len(stream.batches) == 36


def test_restored_job_gets_the_batches_that_it_lost():
    stream = Stream().add_rows(create_rows(range(50)))
    cursor = stream.cursor
    stream.add_rows(create_rows(range(50, 100)))
    stream.cursor, stream.batches = cursor, stream.batches[:6]
    stream.restart(list(stream.batcher.encode_state()))
    assert len(stream.batches) == 16


def test_late_rows_are_inserted_and_those_before_the_retained_ones_are_reported(monkeypatch):
    monkeypatch.setattr(batchers, "MAX_RETAINED_OBSERVATIONS", 100)
    parts = [create_rows(polls, "a") for polls in (range(100, 200, 2), range(101, 200, 2), range(100))]
    stream = Stream().add_rows(*parts)
    assert list_stored_values(stream.batcher) == {
        "a/load": create_rows(range(100, 200), "a").table["load"].to_pylist()
    }
    assert any(notice.startswith("a.csv: 100 values from line 2 on are older") for notice in stream.notices)
    stream.restart(())
    assert len(stream.add_rows(*parts).batches) == 8


def test_descending_rows_are_not_counted_again_after_the_state_is_lost(monkeypatch):
    monkeypatch.setattr(batchers, "MAX_RETAINED_OBSERVATIONS", 100)
    parts = [create_rows(range(start, start - 50, -1), "a") for start in range(500, 0, -50)]
    stream = Stream().add_rows(*parts)
    batch_count = len(stream.batches)
    stream.restart(())
    assert len(stream.add_rows(*parts).batches) == batch_count > 0


def test_long_file_with_its_newest_row_first_is_refused(monkeypatch):
    monkeypatch.setattr(batchers, "MAX_RETAINED_OBSERVATIONS", 100)
    assert Stream().add_rows(create_rows(range(100, 0, -1))).batches
    with pytest.raises(InvalidInputError, match=r"a\.csv has its newest rows first.*--steps"):
        Stream().add_rows(create_rows(range(500, 0, -1)))


def test_further_series_share_the_retained_observations_and_a_restart_counts_no_row_again(monkeypatch):
    monkeypatch.setattr(batchers, "MAX_RETAINED_OBSERVATIONS", 100)
    monkeypatch.setattr(dataset, "MAX_FULL_SERIES_COUNT", 2)
    monkeypatch.setattr(dataset, "MAX_INSERTED_COUNT", 1)
    parts = [create_rows(range(150), cells) for cells in ("eb", "da", "c")]
    stream = Stream().add_rows(parts[0])
    assert list(map(len, list_stored_values(stream.batcher).values())) == [100, 100]
    batch_count = len(stream.add_rows(*parts[1:]).batches)
    expected = {
        f"{cell}/load": create_rows(range(110, 150), cell).table["load"].to_pylist() for cell in "abcde"
    }
    assert list_stored_values(stream.batcher) == expected
    assert stream.batcher.dataset.trainable_indices == [3, 1, 4, 2, 0]
    for state in (list(stream.batcher.encode_state()), ()):
        stream.restart(state)
        assert len(stream.add_rows(*parts).batches) == batch_count
        assert list_stored_values(stream.batcher) == expected
