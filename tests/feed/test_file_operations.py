"""Random file operations, interleaved with the feed's own file accesses, repeat, skip and cut no row.

`FEED_SEED_COUNT=2000` runs a sweep.
"""

import gzip
import itertools
import os
import random
import re
from types import SimpleNamespace

import pytest

from livestage.feed import cursors
from livestage.feed.files import access, scanner
from livestage.feed.source import SourceChangedError
from tests.feed.receivers import HEADER, ROWS_PER_BATCH, CrashError, FakeCluster, feed_source, format_rows
from tests.feed.trials import run_between_scans

SEED_COUNT = int(os.environ.get("FEED_SEED_COUNT", "60"))
OPERATION_COUNT = 30
ROTATED_NAME_FORMATS = ["{}.csv.{}", "{}.{}.csv", "old/{}.csv.{}", "zold/{}.csv.{}"]
OPTIONS = [{}, {}, {"decimal": "."}, {"encoding": "latin-1"}]


class Spool:
    """Each operation is a generator, which yields after each system call."""

    def __init__(self, directory, generator):
        self.directory = directory
        self.random = generator
        self.row_count = 0
        self._clock_s = itertools.count(1)
        self._indices = itertools.count()
        self._name_formats = {stem: generator.choice(ROTATED_NAME_FORMATS) for stem in "ab"}
        self._parts = {stem: [] for stem in "ab"}
        """The rotated parts of each current file, newest first."""
        self._paths = []
        """The files that are not rotated."""
        for name in ("old", "zold", "archive"):
            (directory / name).mkdir(parents=True)

    def iterate_steps(self, has_archives):
        operations = [
            *[self.append_rows, self.rotate_file] * 3,
            *[self.create_file, self.rename_file, self.compress_file] * 2,
            *[self.link_file, self.restore_file],
            *[self.archive_file] * (3 * has_archives),
        ]
        for _ in range(OPERATION_COUNT):
            yield from self.random.choice(operations)()

    def append_rows(self):
        current_paths = [self.directory / f"{stem}.csv" for stem in "ab"]
        path = self.random.choice([*current_paths * 2, *(p for p in self._paths if p.suffix == ".csv")])
        yield from self._write_parts(path, (HEADER * (not path.exists()) + self._take_rows()).encode())

    def create_file(self):
        self._paths.append(path := self.directory / f"file{next(self._indices)}.csv")
        # A single row of a removed file does not identify it.
        path.write_text(HEADER + self._take_rows() + self._take_rows())
        yield from self._write_parts(path, self._take_rows().encode())

    def rename_file(self):
        if path := self._pop_path():
            name = self.random.choice(
                [f"archive/{path.name}", f"file{next(self._indices)}{''.join(path.suffixes)}"]
            )
            self._paths.append(path.rename(self.directory / name))
            yield

    def compress_file(self):
        if path := self._pop_path():
            self._paths.append((yield from self._toggle_compression(path)))

    def archive_file(self):
        """Compress or decompress a file under an unrelated name."""
        if path := self._pop_path():
            stem = f"file{next(self._indices)}.0.1"
            self._paths.append((yield from self._toggle_compression(path, f"{stem}.csv")))

    def trim_file(self):
        """Delete the first rows of a file, and maybe compress or rotate it. Return its name, if one fits."""
        paths = [path for path in self._paths if path.suffix == ".csv" and path.read_text().count("\n") > 12]
        if not paths:
            return None
        header, *lines = (path := self.random.choice(paths)).read_text().splitlines(keepends=True)
        data = "".join([header, *lines[self.random.randrange(1, len(lines) - 1) :]]).encode()
        if self.random.random() < 0.5:
            path.unlink()
        suffix = self.random.choice(["", ".1", ".gz"])
        path.write_bytes(gzip.compress(data) if suffix == ".gz" else data)
        self._set_time(path)
        return str(path.rename(f"{path}{suffix}").relative_to(self.directory))

    def link_file(self):
        if self._paths:
            (link := self.directory / "new.link").symlink_to(self.random.choice(self._paths))
            if link.resolve().suffix == ".csv":
                link.replace(self.directory / "latest.csv")
            link.unlink(missing_ok=True)
            yield

    def restore_file(self):
        if path := self._pop_path():
            data = path.read_bytes()
            path.unlink()
            yield
            yield from self._write_parts(path, data)
            self._paths.append(path)
            yield

    def rotate_file(self):
        path = self.directory / f"{(stem := self.random.choice('ab'))}.csv"
        parts, name_format = self._parts[stem], self._name_formats[stem]
        if not path.exists() or not path.stat().st_size:
            return
        for index, part in reversed(list(enumerate(parts))):
            name = name_format.format(stem, index + 2) + ".gz" * (part.suffix == ".gz")
            parts[index] = part.rename(self.directory / name)
            yield
        parts.insert(0, self.directory / name_format.format(stem, 1))
        if self.random.random() < 0.5:
            path.rename(parts[0])
        else:
            yield from self._write_parts(parts[0], path.read_bytes())
            os.truncate(path, 0)
            self._set_time(path)
        yield
        if self.random.random() < 0.4:
            parts[0] = yield from self._toggle_compression(parts[0])

    def _toggle_compression(self, path, name=None):
        data, status = path.read_bytes(), path.stat()
        is_compressed = path.suffix == ".gz"
        new_path = path.with_suffix("") if is_compressed else path.with_name(path.name + ".gz")
        if name:
            new_path = path.with_name(name + ".gz" * (not is_compressed))
        yield from self._write_parts(
            new_path, gzip.decompress(data) if is_compressed else gzip.compress(data)
        )
        os.utime(new_path, ns=(status.st_mtime_ns,) * 2)
        path.unlink()
        yield
        return new_path

    def _write_parts(self, path, data):
        cuts = sorted(self.random.randrange(len(data)) for _ in range(self.random.randrange(3)))
        for start, stop in itertools.pairwise([0, *cuts, len(data)]):
            with path.open("ab") as file:
                file.write(data[start:stop])
            self._set_time(path)
            yield

    def _set_time(self, path):
        os.utime(path, (next(self._clock_s),) * 2)

    def _take_rows(self):
        start, self.row_count = self.row_count, self.row_count + self.random.choice([1, 2, 3, 5, 9, 20])
        return format_rows(start, self.row_count)

    def _pop_path(self):
        return self._paths.pop(self.random.randrange(len(self._paths))) if self._paths else None


def interleave_accesses(monkeypatch, advance):
    """Call `advance` before each access of the feed to a file, also between the files of one listing."""

    def wrap_function(function):
        return lambda *arguments, **options: (advance(), function(*arguments, **options))[1]

    functions = {name: wrap_function(getattr(os, name)) for name in ("stat", "pread", "scandir")}
    monkeypatch.setattr(access, "os", SimpleNamespace(**vars(os) | functions))
    monkeypatch.setattr(access, "open", wrap_function(open), raising=False)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("has_archives", [False, True])
def test_random_file_operations_feed_each_row_once(tmp_path, monkeypatch, seed, has_archives):
    generator = random.Random(seed)
    monkeypatch.setattr(scanner, "MAX_BLOCK_BYTES", generator.choice([50, 1 << 20]))
    monkeypatch.setattr(scanner, "MIN_PREFETCH_BYTES", 0)
    monkeypatch.setattr(cursors, "RECENT_PARTITION_COUNT", generator.choice([1, 16]))
    monkeypatch.setattr(os, "fdatasync", lambda _: None)
    spool, cluster = Spool(tmp_path / "spool", generator), FakeCluster(0.02, seed)
    steps, race_probability = spool.iterate_steps(has_archives), generator.choice([0, 0.01, 0.05])
    is_finished, state_directory = False, tmp_path / "state"

    def advance_spool(step_count):
        nonlocal is_finished
        for _ in range(step_count):
            is_finished = next(steps, True) is True

    def advance_or_crash():
        advance_spool(generator.choice([1, 1, 1, 4]))
        if is_finished or generator.random() < 0.1:
            raise CrashError

    def run_feed(source, should_follow, **options):
        """A file that a scan has missed during its renaming is in doubt."""
        continued_files = []
        while True:
            try:
                return feed_source(
                    source,
                    cluster,
                    state_directory,
                    should_follow,
                    continued_files=continued_files,
                    **options,
                )
            except SourceChangedError as error:
                if not re.match(r"\S*file\d+\S* starts with the .*, which was removed", str(error)):
                    raise
                continued_files.append(str(error).split()[0])

    interleave_accesses(monkeypatch, lambda: advance_spool(generator.random() < race_probability))
    while not is_finished:
        advance_spool(generator.choice([0, 3, 12]))
        with run_between_scans([advance_or_crash] * 1000), pytest.raises(CrashError):
            run_feed(spool.directory, True, **generator.choice(OPTIONS))

    cluster.crash_probability = 0
    row_count = (spool.row_count // ROWS_PER_BATCH + 1) * ROWS_PER_BATCH
    (spool.directory / "zz.csv").write_text(HEADER + format_rows(spool.row_count, row_count))
    run_feed(spool.directory, False)
    if name := spool.trim_file():
        with pytest.raises(SourceChangedError, match=re.escape(f"--continue-file {name}")):
            feed_source(spool.directory, cluster, state_directory)
        feed_source(spool.directory, cluster, state_directory, continued_files=[name])
    assert sorted(cluster.list_values()) == list(range(1000, 1000 + row_count))
