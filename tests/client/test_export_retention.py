"""`export --keep` counts only files that match the log, and `--every` outlasts transient errors."""

import errno
import os
import signal

import pytest

from livestage.cli.repetition import run_periodically
from livestage.client.export import export_with_retention
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.storage.files import lock_directory
from livestage.storage.snapshot_check import check_snapshot
from livestage.testbed.cluster import LocalCluster
from tests.operations.helpers import commit_batches, create_job
from tests.support.bit_flips import flip_byte


@pytest.mark.cluster
def test_damaged_and_foreign_files_displace_no_snapshot(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        client, directory, paths = cluster.client, tmp_path / "exports", {}

        def export_next_step(keep_count):
            commit_batches(client, 1)
            step, paths[step] = export_with_retention(client, directory, keep_count)

        def list_steps():
            return sorted(int(path.stem[-10:]) for path in directory.iterdir())

        export_next_step(2)
        export_next_step(2)
        flip_byte(paths[2], -1)
        with pytest.raises(CorruptDataError):
            check_snapshot(paths[2], client.get_commit_record(2))
        assert export_with_retention(client, directory, 2) == (2, paths[2])
        check_snapshot(paths[2], client.get_commit_record(2))

        # Intact files with other digests than the log's, as an abandoned history leaves them.
        for step in (3, 8, 9):
            contents = paths[1].read_bytes().replace(b'"step":"1"', b'"step":"%d"' % step)
            paths[1].with_stem(f"{paths[1].stem[:-1]}{step}").write_bytes(contents)
        flip_byte(paths[2], -1)
        export_next_step(2)
        check_snapshot(paths[3], client.get_commit_record(3))
        assert list_steps() == [1, 2, 3, 8, 9]
        export_next_step(2)
        assert list_steps() == [3, 4, 8, 9]


def test_periodic_command_continues_after_a_lock_conflict_and_a_full_disk(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    errors = [InvalidInputError("permanent"), OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)), None]

    def run_once():
        if (error := errors.pop()) is not None:
            raise error
        with lock_directory(tmp_path), lock_directory(tmp_path):
            pass

    with pytest.raises(InvalidInputError, match="permanent"):
        run_periodically(run_once, 0.001)
    assert "is in use" in capsys.readouterr().err
