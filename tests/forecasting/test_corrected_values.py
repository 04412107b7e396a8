"""A corrected value replaces the old one, and the rows of one cell do not affect another."""

import numpy as np
import pytest

from livestage.feed import series_stream
from livestage.feed.schema import Role, Schema, SchemaError
from livestage.forecasting.dataset import load_series
from livestage.forecasting.options import ForecasterOptions
from livestage.forecasting.series_store import Observations, SeriesStore, create_label, create_points
from tests.feed.receivers import JOB, FakeCluster, append_text, feed_source
from tests.forecasting.planning import START_TIME
from tests.forecasting.series_files import list_values, load_values
from tests.forecasting.serving import follow_source

HEADER = "time,cell,load,users\n"
OPTIONS = ForecasterOptions()


def compute_load(slot, factor=1.0):
    return round(factor * (1000 + 300 * np.sin(slot / 15) + 7 * (slot * 37 % 11)), 1)


def format_rows(slots, cells="a", factor=1.0):
    return "".join(
        f"{START_TIME + 900 * slot},{cell},{compute_load(slot, factor)},{factor * (40 + slot % 13):.0f}\n"
        for slot in slots
        for cell in cells
    )


def replace_file(path, text):
    (temporary_path := path.with_name(".new")).write_text(text)
    temporary_path.rename(path)


def feed_series(path, cluster, state_directory):
    return feed_source(path, cluster, state_directory, job=JOB, rows_per_batch=50)[0]


def list_drawn_loads(batcher):
    dataset = batcher.dataset
    return list_values(map(dataset.get_series, dataset.trainable_indices))["a/load"]


@pytest.mark.parametrize("duplicates", ["limit", "mean"])
def test_follower_equals_a_new_read_if_each_newest_row_is_corrected(tmp_path, duplicates):
    (path := tmp_path / "a.csv").write_text(HEADER + format_rows(range(100)))
    with follow_source(path, Schema(duplicates=duplicates), OPTIONS) as series:
        series._source.poll_interval_s = 0.01
        for slot in range(100, 130):
            replace_file(path, HEADER + format_rows(range(slot)) + format_rows([slot], factor=0.2))
            series.wait_for_scan()
            assert list_values(series.iterate_series(OPTIONS)) == load_values(path)


@pytest.mark.parametrize("min_chunk_bytes", [0, 1 << 20])
def test_restarted_feed_draws_the_edited_value(tmp_path, monkeypatch, min_chunk_bytes):
    monkeypatch.setattr(series_stream, "MIN_CHUNK_BYTES", min_chunk_bytes)
    path, cluster = tmp_path / "a.csv", FakeCluster()
    for factor in (100, 1, 100, 0.5, 0.5):
        rows = format_rows(range(190)) + format_rows([190], factor=factor) + format_rows(range(191, 200))
        replace_file(path, HEADER + rows)
        batcher = feed_series(path, cluster, tmp_path / "state")
        assert list_drawn_loads(batcher) == load_values(path)["a/load"]


@pytest.mark.parametrize("factors", [[2], [0.5], [2, 1], [2, 0.5, 2]])
def test_appended_value_replaces_the_old_one_also_after_a_restart(tmp_path, factors):
    (path := tmp_path / "a.csv").write_text(HEADER + format_rows(range(200)))
    cluster = FakeCluster()
    for factor in factors:
        feed_series(path, cluster, tmp_path / "state")
        append_text(path, format_rows([50], factor=factor))
    expected = [compute_load(slot, factors[-1] if slot == 50 else 1) for slot in range(200)]
    assert load_values(path)["a/load"] == expected
    for _ in range(3):
        assert list_drawn_loads(feed_series(path, cluster, tmp_path / "state")) == expected


def test_corrected_total_of_a_counter_is_used(tmp_path):
    rows = [(slot, 10**9 + 1000 * slot) for slot in range(100)]
    rows[50:51] = [(50, rows[50][1] - 100), rows[50]]
    lines = [f"{START_TIME + 300 * slot},{total}\n" for slot, total in rows]
    (path := tmp_path / "a.csv").write_text("".join(["time,ifHCInOctets\n", *lines]))
    assert list(load_values(path).values()) == [[1000] * 99]


@pytest.mark.parametrize("seed", range(20))
def test_store_has_the_last_value_of_each_time_however_the_reads_are_divided(seed):
    generator, store, expected = np.random.default_rng(seed), SeriesStore(), {}
    indices, times, values = generator.integers([[3], [10], [4]], size=(3, 200))
    labels = np.array([create_label(0, "a.csv", str(index // 50)) for index in range(200)], np.uint64)
    observations = Observations(indices, create_points(times, values), labels)
    store.reserve_series(3)
    for part in np.split(np.arange(200), np.sort(generator.integers(200, size=seed))):
        store.add_observations(observations.select(part))
    for index, time, value, label in zip(indices, times, values, labels, strict=True):
        earlier = [item for item in expected.get((index, time), []) if item[1] == label]
        expected[index, time] = [*earlier, (value, label)]
    for index in range(3):
        times, values, _ = store.get_observations(index)
        is_last, own = ~store.mark_superseded(index), {t: v for (i, t), v in expected.items() if i == index}
        assert [*zip(times[is_last], values[is_last], strict=True)] == [
            (t, own[t][-1][0]) for t in sorted(own)
        ]
        assert {*zip(times, values, strict=True)} == {(t, value) for t in own for value, _ in own[t]}


@pytest.mark.parametrize("cells", ["ab", "abcdefgh"])
@pytest.mark.parametrize("name", ["a.csv", "b.csv"])
@pytest.mark.parametrize(("slots", "factor"), [(range(176, 200), 1.05), (range(90, 150), 0.9)])
def test_cell_that_sends_rows_again_has_the_new_values(tmp_path, cells, name, slots, factor):
    (source := tmp_path / "source").mkdir()
    (source / "a.csv").write_text(HEADER + format_rows(range(200), cells))
    expected, cluster = load_values(source), FakeCluster()
    feed_series(source, cluster, tmp_path / "state")
    append_text(source / name, HEADER * (name == "b.csv") + format_rows(slots, "a", factor))
    actual = load_values(source)
    assert actual["a/load"] == [compute_load(slot, factor if slot in slots else 1) for slot in range(200)]
    assert all(actual[key] == expected[key] for key in expected if key[0] != "a")
    append_text(source / "a.csv", format_rows(range(200, 260), cells))
    for state in ("state", "lost"):
        batcher = feed_series(source, cluster, tmp_path / state)
        assert list_drawn_loads(batcher) == load_values(source)["a/load"]


@pytest.mark.parametrize(("slots", "factor"), [(range(200), 1.05), (range(160, 200), 20)])
def test_two_devices_with_one_id_are_left_out_unless_most_ids_have_two(tmp_path, slots, factor):
    def write_rows(merged_cells):
        rows = (
            format_rows([s], "abcd") + format_rows([s], merged_cells, factor) * (s in slots)
            for s in range(200)
        )
        path.write_text(HEADER + "".join(rows))

    path, notices = tmp_path / "a.csv", []
    write_rows("a")
    assert {name[0] for name in load_values(path, notices.append)} == set("bcd")
    assert any("not used: series a/load" in notice for notice in notices)
    assert list_drawn_loads(feed_series(path, FakeCluster(), tmp_path / "state")) == []
    write_rows("abc")
    with pytest.raises(SchemaError, match="--id-column"):
        load_series(path)


@pytest.mark.parametrize(("cells", "has_plan"), [("ab", True), ("abcd", True), ("abc", False)])
@pytest.mark.parametrize("early_slots", [[132], range(100, 133)])
def test_wrong_clock_of_one_cell_moves_no_other_forecast(tmp_path, cells, has_plan, early_slots):
    plan = "".join(f"{START_TIME + 900 * slot},{cell},,7\n" for slot in range(100, 150) for cell in cells)
    (path := tmp_path / "a.csv").write_text(HEADER + format_rows(range(100), cells) + plan)
    schema = Schema(columns={"users": Role.KNOWN if has_plan else Role.IGNORE})
    append_text(path, format_rows(early_slots))
    ends = [item.slot_count + item.axis.trailing_slot_count for item in load_series(path, schema)]
    assert ends == [133] + [100] * (len(cells) - 1)


@pytest.mark.parametrize(("later_slots", "end"), [([132], 100), (range(100, 133), 133)])
def test_empty_rows_of_one_of_two_cells_are_failed_polls_unless_the_other_skips_them(
    tmp_path, later_slots, end
):
    empty_rows = "".join(f"{START_TIME + 900 * slot},b,,7\n" for slot in range(100, 150))
    (path := tmp_path / "a.csv").write_text(HEADER + format_rows(range(100), "ab") + empty_rows)
    append_text(path, format_rows(later_slots))
    all_series = load_series(path, Schema(columns={"users": Role.IGNORE}))
    assert [item.slot_count + item.axis.trailing_slot_count for item in all_series] == [133, end]
