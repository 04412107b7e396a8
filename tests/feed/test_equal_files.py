"""Files with equal or similar lines are not taken for each other."""

import gzip
import itertools
import os
import random
import shutil

import pytest

from livestage.feed.source import SourceChangedError
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import HEADER, append_text, format_rows
from tests.feed.trials import compress_file, copy_and_truncate, wait_for_stable_signatures

_modification_times = itertools.count(1)


def write_indices(path, indices):
    """Write rows without timestamps, and give the file a modification time of its own."""
    path.write_text("value\n" + "".join(f"{1000 + index}\n" for index in indices))
    os.utime(path, (0, next(_modification_times)))
    return path


def rotate_file(path, kept_count=2):
    for index in range(kept_count - 1, -1, -1):
        if (part := path.with_name(f"{path.name}.{index}") if index else path).exists():
            part.rename(path.with_name(f"{path.name}.{index + 1}"))


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz"])
def test_copy_in_another_directory_waits_for_the_removal_of_its_original(trial, name):
    path = trial.write_rows("a.csv", 0, 10)
    if name.endswith(".gz"):
        (trial.spool / "incoming").mkdir()
        path = path.rename(trial.spool / "incoming/a.csv")
    data = gzip.compress(path.read_bytes()) if name.endswith(".gz") else path.read_bytes()
    trial.follow_spool(lambda: (trial.spool / "zold" / name).write_bytes(data), path.unlink)
    assert trial.list_indices() == list(range(10))


def test_file_that_is_taken_for_a_copy_can_be_declared_by_its_name(trial):
    trial.write_rows("eth0.csv", 0, 10)
    trial.run_feed()
    trial.write_rows("eth0.1.csv", 0, 10)
    trial.run_feed(new_files=["eth0.1.csv"])
    trial.run_feed()
    assert trial.list_indices() == list(range(10)) * 2


@pytest.mark.parametrize("row_count", [1, 10])
@pytest.mark.parametrize("is_rotation_seen", [False, True])
def test_equal_parts_of_an_idle_port_stop_the_feed_until_they_are_declared(
    trial, is_rotation_seen, row_count
):
    path = write_indices(trial.spool / "a.csv", [0] * row_count)
    trial.run_feed()
    for rotation in range(4):
        rotate_file(path)
        if is_rotation_seen:
            trial.run_feed()
        write_indices(path, [0] * row_count)
        if not rotation:
            with pytest.raises(SourceChangedError, match=r"a\.csv(\.1)? is either a copy of a\.csv"):
                trial.run_feed()
        trial.run_feed(new_files=["*"])
    assert trial.list_indices() == [0] * 5 * row_count


def test_part_that_starts_like_an_idle_one_needs_no_declaration(trial):
    path = write_indices(trial.spool / "a.csv", [0] * 10)
    trial.run_feed()
    rotate_file(path)
    for indices in ([0] * 9, [0] * 9 + [1]):
        write_indices(path, indices)
        trial.run_feed()
    assert trial.list_indices() == [0] * 19 + [1]


def test_idle_part_that_is_the_start_of_an_earlier_one_is_not_taken_for_its_copy(trial):
    for name, indices in (("a.csv.2", [0, 0, 0, 1]), ("a.csv.1", [0, 0])):
        write_indices(trial.spool / name, indices)
    with pytest.raises(SourceChangedError, match=r"--new-file a\.csv\.1"):
        trial.run_feed()
    trial.run_feed(new_files=["a.csv.1"])
    assert trial.list_indices() == [0, 0, 0, 1, 0, 0]


def test_wildcard_does_not_declare_the_copy_of_an_idle_file_before_its_truncation(trial):
    path = write_indices(trial.spool / "a.csv", [0] * 10)
    trial.follow_spool(
        lambda: shutil.copyfile(path, trial.spool / "a.csv.1"), lambda: os.truncate(path, 0), new_files=["*"]
    )
    assert trial.list_indices() == [0] * 10


@pytest.mark.parametrize(("option", "file_count"), [("new_files", 2), ("continued_files", 1)])
def test_idle_file_with_the_name_of_a_deleted_one_needs_a_declaration(trial, option, file_count):
    path = write_indices(trial.spool / "a.csv", [0] * 10)
    trial.run_feed()
    path.rename(trial.spool / ".deleted")
    trial.run_feed()
    write_indices(path, [0] * 10)
    with pytest.raises(SourceChangedError, match=r"--new-file a\.csv"):
        trial.run_feed()
    trial.run_feed(**{option: ["a.csv"]})
    assert trial.list_indices() == [0] * 10 * file_count


def test_parts_with_the_same_values_in_another_order_are_fed(trial):
    path, expected = trial.spool / "a.csv", []
    for seed in range(6):
        expected += (indices := random.Random(seed).sample(range(10), 9))
        write_indices(path, indices)
        trial.run_feed()
        rotate_file(path)
    assert trial.list_indices() == expected


@pytest.mark.parametrize(
    ("deleted", "added"),
    [([0] * 10 + [*range(1, 9)], [0] * 10 + [20]), ([0, 0], [0, 1])],
)
def test_unrelated_file_may_start_with_the_idle_rows_of_a_deleted_one(trial, deleted, added):
    path = write_indices(trial.spool / "a.csv", deleted)
    trial.run_feed()
    write_indices(trial.spool / "b.csv", added)
    path.unlink()
    trial.run_feed()
    assert trial.list_indices() == deleted + added


def test_wildcard_does_not_declare_the_rest_of_a_cut_row(trial):
    (path := trial.spool / "a.csv").write_text(HEADER + format_rows(0, 10) + "1")
    copy_and_truncate(path, "a.csv.1")
    append_text(path, "0,1010\n" + format_rows(11, 15))
    with pytest.raises(InvalidInputError, match=r"a\.csv\.1 ends within a row"):
        trial.run_feed(new_files=["*"])
    assert trial.list_indices() == list(range(10))


def test_equal_files_with_one_row_are_all_fed(trial):
    for index in range(4):
        path = write_indices(trial.spool / f"{index}.csv", [7])
        trial.run_feed()
        path.unlink()
    assert trial.list_indices() == [7] * 4


@pytest.mark.parametrize("name", ["eth0.1.csv", "eth0.2.csv", "eth0.100.csv", "zold/eth0.csv"])
@pytest.mark.parametrize("suffix", ["", ".1"])
@pytest.mark.parametrize(("option", "file_count"), [("new_files", 2), ("continued_files", 1)])
def test_equal_file_of_another_port_needs_a_declaration(trial, name, suffix, option, file_count):
    for port_name in ("eth0.csv", name):
        trial.write_rows(port_name + suffix, 0, 10)
    with pytest.raises(SourceChangedError, match="is either a copy of") as caught:
        trial.run_feed()
    trial.run_feed(**{option: [str(caught.value).split()[0]]})
    trial.run_feed()
    assert trial.list_indices() == list(range(10)) * file_count


def test_wildcard_declares_a_copy_whose_original_stays(trial):
    trial.write_rows("port1.csv", 0, 10)
    trial.follow_until_timeout(lambda: trial.write_rows("port2.csv", 0, 10), lambda: None, new_files=["*"])
    assert trial.list_indices() == list(range(10)) * 2


@pytest.mark.parametrize(("is_renamed", "expected"), [(False, [7, 7]), (True, [7])])
def test_file_with_one_row_is_a_removed_one_only_if_it_has_its_time(trial, is_renamed, expected):
    path = write_indices(trial.spool / "a.csv", [7])
    trial.run_feed()
    if is_renamed:
        path.rename(trial.spool / "b.csv")
    else:
        write_indices(trial.spool / "b.csv", [7])
        path.unlink()
    trial.run_feed()
    assert trial.list_indices() == expected


@pytest.mark.parametrize(
    ("options", "expected"), [({"continued_files": ["b.csv"]}, [7, 8]), ({"identity": "path"}, [7, 7, 8])]
)
def test_longer_file_that_replaces_a_short_one_needs_a_declaration(trial, options, expected):
    path = write_indices(trial.spool / "a.csv", [7])
    trial.run_feed()
    write_indices(trial.spool / "b.csv", [7, 8])
    path.unlink()
    with pytest.raises(SourceChangedError, match=r"--new-file b\.csv"):
        trial.run_feed()
    trial.run_feed(**options)
    assert trial.list_indices() == expected


@pytest.mark.parametrize(("should_follow", "expected"), [(False, [*range(9), -990]), (True, list(range(9)))])
def test_unterminated_last_line_of_a_writer_that_has_exited_is_named(trial, should_follow, expected):
    """It has the bytes of a complete row without a terminator. The manual states this limit."""
    (trial.spool / "a.csv").write_text(HEADER + format_rows(0, 10)[:-3])
    wait_for_stable_signatures()
    notices = trial.follow_spool() if should_follow else trial.run_feed()
    assert trial.list_indices() == expected
    assert notices[-1].endswith(
        "rest of: a.csv" if should_follow else "without a terminator is read in: a.csv"
    )


def test_unterminated_last_row_is_fed_with_follow_after_its_file_is_compressed(trial):
    (path := trial.spool / "a.csv").write_text(HEADER + format_rows(0, 10)[:-1])
    trial.follow_spool(lambda: compress_file(path))
    assert trial.list_indices() == list(range(10))


def test_start_of_a_removed_file_needs_a_declaration(trial):
    path = write_indices(trial.spool / "a.csv", range(10))
    trial.run_feed()
    write_indices(trial.spool / "b.csv", [0])
    path.unlink()
    with pytest.raises(SourceChangedError, match=r"--new-file b\.csv"):
        trial.run_feed()
    trial.run_feed(new_files=["b.csv"])
    assert trial.list_indices() == [*range(10), 0]
