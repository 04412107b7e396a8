"""The feed of a job that a restore has returned to an earlier batch."""

import pytest

from livestage.feed import sources
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import CrashError, append_text, format_rows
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


def list_backup_cases(error_type, reason):
    return [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=error_type, reason=reason))]


def feed_until_sequence(trial, monkeypatch, last_sequence, **options):
    submit_batch = trial.cluster.submit_batch

    def submit_or_crash(batch, producer, sequence, timeout_s):
        if sequence > last_sequence:
            raise CrashError
        return submit_batch(batch, producer, sequence, timeout_s)

    with monkeypatch.context() as patch, pytest.raises(CrashError):
        patch.setattr(trial.cluster, "submit_batch", submit_or_crash)
        trial.run_feed(**options)


@pytest.mark.parametrize("is_older", list_backup_cases(AssertionError, "all batches get the earlier size"))
def test_older_read_log_misplaces_no_row_after_an_update(tmp_path, monkeypatch, is_older):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)
    trial, log_path = Trial(tmp_path, monkeypatch), tmp_path / "log.jsonl"
    trial.write_rows("a.csv", 0, 32)
    feed_until_sequence(trial, monkeypatch, 2, rows_per_batch=4)
    older_backup = log_path.read_bytes()
    feed_until_sequence(trial, monkeypatch, 4, rows_per_batch=2, job_revision=1)
    backup = older_backup if is_older else log_path.read_bytes()
    trial.run_feed(rows_per_batch=2, job_revision=1)
    del trial.cluster.batches[4:]
    log_path.write_bytes(backup)
    trial.run_feed(rows_per_batch=2, job_revision=1)
    assert trial.list_indices() == list(range(32))


@pytest.mark.parametrize("is_older", list_backup_cases(InvalidInputError, "the order of reads is unknown"))
def test_older_read_log_continues_with_two_growing_files(tmp_path, monkeypatch, is_older):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)
    trial, log_path = Trial(tmp_path, monkeypatch), tmp_path / "log.jsonl"
    paths, backups = [trial.write_rows("a.csv", 0, 4), trial.write_rows("b.csv", 4, 8)], []
    for start in (8, 16, 24):
        trial.run_feed()
        backups.append(log_path.read_bytes())
        append_text(paths[0], format_rows(start, start + 4))
        append_text(paths[1], format_rows(start + 4, start + 8))
    trial.run_feed()
    del trial.cluster.batches[24:]
    log_path.write_bytes(backups[0 if is_older else -1])
    trial.run_feed()
    assert trial.list_indices() == list(range(32))
