"""A directory of files with its feed, and the operations that tools perform on files."""

import contextlib
import gzip
import os
import shutil
import sys
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from livestage.feed.files import file_source
from tests.feed.receivers import HEADER, STATE_NAME, CrashError, FakeCluster, feed_source, format_rows


@contextlib.contextmanager
def run_between_scans(actions, scan_time_s=0.0):
    """Pop and run an action after each scan of `--follow`, and crash after the last one.

    Each scan advances the clock of the feed's timeouts by `scan_time_s`.
    """
    clock = SimpleNamespace(time_s=0.0)

    def run_next_action(_):
        if not actions:
            raise CrashError
        clock.time_s += scan_time_s
        actions.pop(0)()

    with mock.patch.object(
        file_source, "time", SimpleNamespace(sleep=run_next_action, monotonic=lambda: clock.time_s)
    ):
        yield


class Trial:
    """By default, each row is a batch."""

    def __init__(self, directory):
        self.spool = directory / "spool"
        (self.spool / "zold").mkdir(parents=True)
        self.cluster = FakeCluster()
        self.state_path = directory / "state" / STATE_NAME

    def write_rows(self, name, start, stop):
        (path := self.spool / name).write_text(HEADER + format_rows(start, stop))
        return path

    def run_feed(self, path=None, **options):
        options = {"rows_per_batch": 1} | options
        return feed_source(path or self.spool, self.cluster, self.state_path.parent, **options)[1]

    def follow_spool(self, *actions, scan_time_s=0.0, **options):
        """Return the notices."""
        with run_between_scans(list(actions), scan_time_s), pytest.raises(CrashError):
            self.run_feed(should_follow=True, notices=(notices := []), **options)
        return notices

    def follow_until_timeout(self, *actions, **options):
        waits = [lambda: None] * 4
        self.follow_spool(*actions, *waits, scan_time_s=file_source.DOUBT_TIMEOUT_S / 3, **options)

    def feed_pipe(self, text, **options):
        read_end, write_end = os.pipe()
        with open(write_end, "w") as writer:
            writer.write(text)
        with open(read_end) as reader, mock.patch.object(sys, "stdin", reader):
            return self.run_feed(Path("-"), **options)

    def list_indices(self):
        return [value - 1000 for value in self.cluster.list_values()]


def wait_for_stable_signatures():
    """The feed remembers that a file is unchanged only if its time stamp could show a further change."""
    time.sleep(0.06)


def replace_file(path, text, name=None):
    """Give the text another inode, as an editor does."""
    (temporary_path := path.with_name(".new")).write_text(text)
    path.unlink()
    temporary_path.rename(path.with_name(name or path.name))


def compress_file(path):
    path.with_name(path.name + ".gz").write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()


def copy_and_truncate(path, name):
    shutil.copyfile(path, path.parent / name)
    os.truncate(path, 0)


def append_bytes(path, data):
    with path.open("ab") as file:
        file.write(data)
