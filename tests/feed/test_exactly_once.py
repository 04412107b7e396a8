"""Random rotations, crashes, restores of the job, and old or lost state files repeat and skip no row.

`FEED_SEED_COUNT=2000` runs a sweep.
"""

import contextlib
import os
import random
import shutil

import msgspec
import pytest

from livestage.feed import cursors, series_stream
from livestage.feed.files import access, scanner
from livestage.feed.schema import SampleTooSmallError
from livestage.feed.source import SourceChangedError
from livestage.protocol.batches import read_cursor
from tests.feed.receivers import HEADER, JOB, CrashError, FakeCluster, append_text, feed_source
from tests.feed.trials import compress_file, copy_and_truncate

SEED_COUNT = int(os.environ.get("FEED_SEED_COUNT", "25"))
OPERATION_COUNT = 50
FIRST_ROW_COUNT = 30
"""With these, a series is long enough for a batch."""


class RandomFeed:
    """The rows are numbered by their time, and their value has that number in its last digits."""

    def __init__(self, directory, seed, job):
        self.cluster = FakeCluster(seed=seed)
        self.row_count = 0
        self.deleted_count = 0
        self.spool = directory / "spool"
        self.spool.mkdir()
        self._state_path = directory / "state" / "test.sqlite"
        self._random = random.Random(seed)
        self._job = job
        self._rows_per_batch = 4
        self._backups = []
        self._min_sequence = 0
        self._rotation_count = 0
        self.append_rows(FIRST_ROW_COUNT)
        self._submit_all()

    def run_operations(self):
        operations = [
            *[self.append_rows, self.run_feed] * 4,
            *[self.rotate_file, self.crash_feed] * 2,
            *[self.compress_part, self.copy_file, self.delete_part, self.change_batch_size],
            *[self.lose_state, self.restore_state, self.restore_job],
        ]
        for _ in range(OPERATION_COUNT):
            self._random.choice(operations)()
        return self._submit_all()

    def append_rows(self, count=None):
        path = self.spool / f"{self._random.choice('abc')}.csv"
        indices = range(self.row_count, self.row_count + (count or self._random.randint(2, 9)))
        header = "" if path.exists() and path.stat().st_size else HEADER
        append_text(path, header + "".join(f"{i},{i**3 % 97 * 10**6 + i}\n" for i in indices))
        self.row_count = indices.stop

    def rotate_file(self):
        if path := self._choose_path("?.csv"):
            if self._random.random() < 0.5:
                path.rename(self._name_part(path))
            else:
                copy_and_truncate(path, self._name_part(path))

    def compress_part(self):
        if path := self._choose_path("*[0-9]"):
            compress_file(path)

    def copy_file(self):
        if path := self._choose_path("?.csv"):
            shutil.copy(path, self._name_part(path))

    def delete_part(self):
        """Its rows were submitted, and no later restore needs them."""
        if path := self._choose_path("*.csv.*"):
            self._submit_all()
            path.unlink()
            self.deleted_count += 1
            self._submit_all()

    def change_batch_size(self):
        self._rows_per_batch = self._random.randint(1, 6)

    def lose_state(self):
        self._state_path.unlink(missing_ok=True)

    def restore_state(self):
        self._state_path.write_bytes(self._random.choice(self._backups))

    def restore_job(self):
        del self.cluster.batches[self._random.randint(self._min_sequence, len(self.cluster.batches)) :]

    def crash_feed(self):
        self.cluster.crash_probability = 0.2
        with contextlib.suppress(CrashError):
            self.run_feed()
        self.cluster.crash_probability = 0

    def run_feed(self, rows_per_batch=None):
        options = {
            "job": self._job,
            "rows_per_batch": rows_per_batch or self._rows_per_batch,
            "new_files": [],
        }
        if not any(path.stat().st_size for path in self.spool.iterdir()):
            self.append_rows()
        while True:
            try:
                result = feed_source(
                    self.spool, self.cluster, self._state_path.parent, file_id=self._job and False, **options
                )
                break
            except SampleTooSmallError:
                self.append_rows()  # The schema was lost with the state file.
            except SourceChangedError as error:
                # An old state file cannot tell a deleted and reused name from an edited file.
                if not (self.deleted_count and "and no other file does" in str(error)):
                    raise
                options["new_files"].append(str(error).split()[0])
        self._backups.append(self._state_path.read_bytes())
        return result[0]

    def _submit_all(self):
        batcher = self.run_feed(1)
        self._min_sequence = len(self.cluster.batches)
        return batcher

    def _choose_path(self, pattern):
        paths = [path for path in sorted(self.spool.glob(pattern)) if path.stat().st_size]
        return self._random.choice(paths) if paths else None

    def _name_part(self, path):
        self._rotation_count += 1
        return f"{path}.{1000 + self._rotation_count}"


@pytest.fixture
def seed(request, monkeypatch):
    generator = random.Random(request.param)
    monkeypatch.setattr(cursors, "RECENT_PARTITION_COUNT", generator.choice([1, 3, 16]))
    monkeypatch.setattr(scanner, "MAX_BLOCK_BYTES", generator.choice([200, 1 << 20]))
    monkeypatch.setattr(scanner, "MIN_PREFETCH_BYTES", 0)
    monkeypatch.setattr(series_stream, "MIN_CHUNK_BYTES", generator.choice([0, 30_000]))
    # The operations change the size or the inode of a file, so its signature is always reliable.
    monkeypatch.setattr(access, "TIMESTAMP_RESOLUTION_S", -1)
    return request.param


@pytest.mark.parametrize("seed", range(SEED_COUNT), indirect=True)
def test_each_row_is_in_exactly_one_batch(tmp_path, seed):
    (feed := RandomFeed(tmp_path, seed, None)).run_operations()
    assert sorted(value % 10**6 for value in feed.cluster.list_values()) == list(range(feed.row_count))


@pytest.mark.parametrize("seed", range(SEED_COUNT), indirect=True)
def test_each_row_of_a_series_counts_for_exactly_one_batch(tmp_path, seed):
    """A state file that is lost after a deletion can only lower the count."""
    batcher = (feed := RandomFeed(tmp_path, seed, JOB)).run_operations()
    counts = [msgspec.json.decode(read_cursor(batch))[1][0] for batch in feed.cluster.batches]
    assert counts == sorted(set(counts))
    stored_count = len(batcher.dataset.get_series(0).values)
    if feed.deleted_count:
        assert stored_count <= counts[-1] <= feed.row_count
    else:
        assert stored_count == counts[-1] == feed.row_count
