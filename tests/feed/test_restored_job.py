"""The feed of a job that a restore has returned to an earlier batch."""

import pytest

from livestage.feed import sources
from livestage.protocol.errors import InvalidInputError
from tests.feed.test_file_identity import Trial

NO_EARLIER_POSITIONS = pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="a checkpoint replaces the positions of earlier batches"
)


@pytest.mark.parametrize("batch_count", [8, 10])
@pytest.mark.parametrize("has_backup", [True, pytest.param(False, marks=NO_EARLIER_POSITIONS)])
def test_feed_continues_after_a_restore_of_the_job(tmp_path, monkeypatch, has_backup, batch_count):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)
    trial, log_path = Trial(tmp_path, monkeypatch), tmp_path / "log.jsonl"
    deleted_path = trial.write_rows("a.csv", 0, 4)
    trial.write_rows("b.csv", 4, 8)
    trial.run_feed()
    backup = log_path.read_bytes()
    deleted_path.unlink()
    for name, start in (("c.csv", 8), ("d.csv", 12)):
        trial.write_rows(name, start, start + 4)
        trial.run_feed()
    del trial.cluster.batches[batch_count:]
    if has_backup:
        log_path.write_bytes(backup)
    trial.run_feed()
    assert trial.list_indices() == list(range(16))
