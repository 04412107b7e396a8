"""A rotated part belongs to its own writer, also in a mirror, where each file has a new inode."""

import gzip
import os

import pytest

from livestage.feed.source import SourceChangedError
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import write_table
from tests.feed.receivers import HEADER, FakeCluster, ValueModel, append_text, feed_source, format_rows
from tests.feed.trials import compress_file, copy_and_truncate, replace_file


def format_exchanged_rows(start, stop):
    return "".join(f"{1000 + index},{index}\n" for index in range(start, stop))


@pytest.mark.parametrize(
    "stems",
    [
        ("10.0.0.1", "10.0.0.2"),
        ("eth0", "eth0.100"),
        ("site1/a", "site2/a"),
        ("hub/a", "hub/edge/a"),
        ("a", "site/a"),
        ("1/2/a", "2/1/a"),
    ],
)
@pytest.mark.parametrize("part_name", ["{}.csv.1", "{}.1.csv", "old/{}.csv.1", "old/{}.csv-20240614"])
@pytest.mark.parametrize("rotation_count", [1, 2])
def test_file_without_a_header_has_that_of_its_own_writer(trial, stems, part_name, rotation_count):
    first, second = paths = [trial.spool / f"{stem}.csv" for stem in stems]
    for path in paths:
        (path.parent / "old").mkdir(parents=True, exist_ok=True)
    first.write_text(HEADER + format_rows(0, 10))
    second.write_text("value,time\n" + format_exchanged_rows(10, 20))
    trial.run_feed()
    for index, start in enumerate(range(20, 20 + 20 * rotation_count, 20)):
        for path in paths:
            suffixes = part_name.replace(".1", f".{rotation_count - index}").replace("14", f"{14 + index}")
            copy_and_truncate(path, name := suffixes.format(path.stem))
            os.utime(path.parent / name, (0, start + paths.index(path)))
        append_text(first, format_rows(start, start + 10))
        append_text(second, format_exchanged_rows(start + 10, start + 20))
    trial.run_feed()
    assert sorted(trial.list_indices()) == list(range(20 + 20 * rotation_count))


def test_truncated_file_with_an_address_keeps_its_header_without_a_listed_part(trial):
    path = trial.write_rows("10.0.0.1.csv", 0, 10)
    os.utime(path, (0, 1))
    (trial.spool / "10.0.0.2.csv").write_text("value,time\n" + format_exchanged_rows(10, 20))
    trial.run_feed()
    path.write_text(format_rows(20, 30))
    trial.run_feed(new_files=["*"])
    assert trial.list_indices() == list(range(30))


@pytest.mark.parametrize(
    ("name", "is_declared"), [("zold/10.0.0.2.csv.1.gz", False), ("10.0.0.2.1.csv.gz", True)]
)
def test_rotated_copy_beside_a_file_with_an_address_is_not_fed(trial, name, is_declared):
    path = trial.write_rows("10.0.0.2.csv", 0, 10)
    trial.run_feed()
    (trial.spool / name).write_bytes(gzip.compress(path.read_bytes()))
    trial.run_feed(continued_files=[name] * is_declared)
    assert trial.list_indices() == list(range(10))


def test_file_with_an_address_and_one_row_is_continued_after_its_rotation(trial):
    os.utime(path := trial.write_rows("10.0.0.2.csv", 0, 1), (0, 1))
    trial.run_feed()
    append_text(path, format_rows(1, 10))
    compress_file(path.rename(f"{path}.1"))
    trial.run_feed()
    assert trial.list_indices() == list(range(10))


def test_mirrored_part_with_one_row_is_continued_without_its_modification_time(trial):
    os.utime(path := trial.write_rows("a.1.csv", 0, 1), (0, 1))
    trial.run_feed()
    trial.write_rows("a.2.csv", 0, 1)
    replace_file(path, HEADER + format_rows(1, 5))
    trial.run_feed()
    assert trial.list_indices() == list(range(5))


def test_short_stale_file_of_a_mirror_is_not_fed_after_its_rotated_part_is_deleted(trial):
    os.utime(trial.write_rows("a.csv", 0, 3), (0, 1))
    trial.run_feed()
    path = trial.write_rows("a.csv.1", 0, 10)
    trial.run_feed()
    path.unlink()
    os.utime(trial.spool / "a.csv", (0, 1))  # The feed does not open a file whose signature is unchanged.
    with pytest.raises(SourceChangedError, match=r"--continue-file a\.csv"):
        trial.run_feed()
    trial.run_feed(continued_files=["a.csv"])
    assert trial.list_indices() == list(range(10))


def test_second_part_beside_its_stale_original_needs_a_declaration(trial):
    trial.write_rows("eth0.csv", 0, 10)
    trial.run_feed()
    trial.write_rows("eth0.2.csv", 0, 10)
    trial.write_rows("eth0.1.csv", 10, 20)
    with pytest.raises(SourceChangedError, match=r"eth0\.2\.csv is either a copy of eth0\.csv"):
        trial.run_feed()
    trial.run_feed(continued_files=["eth0.2.csv"])
    assert trial.list_indices() == list(range(20))


@pytest.mark.parametrize("stem", ["a", "10.0.0.2"])
@pytest.mark.parametrize("has_current_file", [False, True])
def test_mirrored_parts_with_the_number_before_the_extension_are_continued(trial, stem, has_current_file):
    for day in range(1, 5):
        for index in range(not has_current_file, min(day, 3) + 1):
            path = trial.spool / (f"{stem}.{index}.csv" if index else f"{stem}.csv")
            path.touch()
            replace_file(path, HEADER + format_rows(10 * (day - index), 10 * (day - index + 1)))
        trial.run_feed()
    assert sorted(trial.list_indices()) == list(range(40 + 10 * has_current_file))


@pytest.mark.parametrize("part_name", ["a.csv.1", "a.csv-20240614"])
@pytest.mark.parametrize("is_running", [False, True])
def test_followed_directory_may_get_the_next_file_before_the_rotated_one(trial, part_name, is_running):
    path = trial.write_rows("a.csv", 0, 10)
    actions = [
        lambda: replace_file(path, HEADER + format_rows(12, 20)),
        lambda: None,
        lambda: trial.write_rows(part_name, 0, 5),
        lambda: trial.write_rows(part_name, 0, 12),
    ]
    if not is_running:
        trial.run_feed()
        actions.pop(0)()
    trial.follow_spool(*actions)
    assert sorted(trial.list_indices()) == list(range(20))


def test_replaced_file_stops_a_following_feed_if_no_rotated_copy_appears(trial):
    path = trial.write_rows("a.csv", 0, 10)
    with pytest.raises(SourceChangedError, match=r"--new-file a\.csv"):
        trial.follow_until_timeout(lambda: replace_file(path, HEADER + format_rows(12, 20)))
    assert trial.list_indices() == list(range(10))


@pytest.mark.parametrize(("near_name", "far_name"), [("a.csv", "site/a.csv"), ("x/a.csv", "y/z/a.csv")])
def test_file_takes_no_header_from_a_part_that_is_nearer_to_another_writer(trial, near_name, far_name):
    texts = {
        near_name: HEADER + format_rows(0, 10),
        "old/a.csv.1": HEADER + format_rows(10, 20),
        "other.csv": "value,time\n" + format_exchanged_rows(30, 40),
        far_name: format_exchanged_rows(20, 30),
    }
    for name, text in texts.items():
        (path := trial.spool / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    with pytest.raises(InvalidInputError, match="Add its header"):
        trial.run_feed()
    path.write_text("value,time\n" + text)
    trial.run_feed()
    assert sorted(trial.list_indices()) == list(range(40))


@pytest.mark.parametrize("has_headers", [True, False])
@pytest.mark.parametrize(
    ("suffixes", "times"),
    [
        ([".10", ".2", ".1", ""], [3, 4, 2, 1]),
        ([".3", ".2", ".1", ""], [4, 3, 2, 1]),
        ([".3", ".2", ".1", ""], [1, 1, 1, 1]),
        (["-20240130", "-20240131", "-20240201", ""], [3, 1, 2, 4]),
        ([".1", ".2", ".3", ""], [1, 2, 3, 4]),
        (["_1", "_2", "_3", ""], [1, 2, 2, 4]),
    ],
    ids=["unordered_copy", "ordered_copy", "equal_times", "dates", "upward_rotation", "upward_with_a_tie"],
)
def test_rotated_parts_are_read_oldest_first(tmp_path, suffixes, times, has_headers):
    for index, (suffix, time_s) in enumerate(zip(suffixes, times, strict=True)):
        path = tmp_path / f"a.csv{suffix}"
        path.write_text(HEADER * (has_headers or not index) + format_rows(4 * index, 4 * index + 4))
        os.utime(path, (time_s, time_s))
    feed_source(tmp_path, cluster := FakeCluster())
    assert cluster.list_values() == list(range(1000, 1016))


def test_columns_keep_the_order_of_the_first_file_across_restarts(tmp_path, monkeypatch):
    monkeypatch.setattr(ValueModel, "build_batch", lambda _, frame: {"value": frame.to_numpy("int64")[:, 0]})
    (spool := tmp_path / "spool").mkdir()
    cluster = FakeCluster()
    for index in range(4):
        rows = [(value, -1)[:: -1 if index else 1] for value in range(6 * index, 6 * index + 6)]
        write_table(spool / f"{index}.csv", "drops,load" if index else "load,drops", rows)
        feed_source(spool, cluster, tmp_path / "state")
    assert cluster.list_values() == list(range(24))


def rotate_parts(spool, part_name, part_count):
    """As logrotate does with `rotate part_count`."""
    paths = [spool / "a.csv", *(spool / part_name.format(index + 1) for index in range(part_count))]
    for index in reversed(range(part_count)):
        if paths[index].exists():
            paths[index].replace(paths[index + 1])


@pytest.mark.parametrize("part_name", ["a.csv.{}", "a.{}.csv", "zold/a.csv.{}"])
@pytest.mark.parametrize("rotations_per_run", [1, 2, 3, 4])
def test_parts_take_the_names_of_fed_ones_that_the_rotation_has_deleted(trial, part_name, rotations_per_run):
    for index in range(13):
        rotate_parts(trial.spool, part_name, 4)
        trial.write_rows("a.csv", 3 * index, 3 * index + 3)
        if not index % rotations_per_run:
            trial.run_feed()
    assert trial.list_indices() == list(range(39))


@pytest.mark.parametrize("edited_name", ["a.csv", "a.csv.1"])
def test_rotation_does_not_explain_the_edited_first_row_of_the_newest_fed_file(trial, edited_name):
    for index, name in enumerate(["a.csv.2", "a.csv.1", "a.csv"]):
        trial.write_rows(name, 3 * index, 3 * index + 3)
    trial.run_feed()
    rotate_parts(trial.spool, "a.csv.{}", 2)
    (trial.spool / "a.csv.1").unlink()
    trial.write_rows(edited_name, 7, 9)
    with pytest.raises(SourceChangedError, match=f"{edited_name} does not start with the 3 rows"):
        trial.run_feed()
