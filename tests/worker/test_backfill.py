"""A backfill whose commit records are trimmed while it runs."""

from unittest.mock import Mock

import pytest

from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker import backfill as backfill_module
from livestage.worker.actions import TaskFinished
from livestage.worker.backfill import Backfill
from livestage.worker.commit_cache import CommitCache

RETENTION_FLOOR, HEAD = 3000, 3010


@pytest.mark.parametrize(
    ("checkpoint_version", "first_available_step", "expected_download_count"),
    [(257, 257, 1), (256, 257, 2), (0, 1, 1), (0, 257, 2)],
)
def test_backfill_downloads_another_checkpoint_after_a_trim(
    monkeypatch: pytest.MonkeyPatch,
    checkpoint_version: int,
    first_available_step: int,
    expected_download_count: int,
) -> None:
    monkeypatch.setattr(backfill_module, "FileDownload", create_download := Mock())
    monkeypatch.setattr(backfill_module, "is_descriptor_valid", lambda *_: True)
    outbox = Mock(now=0.0)
    context = Mock(
        outbox=outbox, stage=0, state_bytes=1, coordinator_names=[], manifest=Mock(stages=[Mock()])
    )
    view = Mock(head=HEAD, retention_floor=RETENTION_FLOOR, is_holder=False, members=[Mock()])
    view.get_other_members = lambda: view.members
    backfill, commits = Backfill(context, Mock(record_bytes=1, sizes={}), Mock()), CommitCache(context)
    for outbox.now in (0.0, TIMEOUTS.backfill_s, TIMEOUTS.backfill_s):
        backfill.continue_backfill(view, HEAD, HEAD, commits)
    header = Mock(stage=0, version=checkpoint_version)
    backfill.handle_task(TaskFinished(outbox.start_task.call_args.args[0], header, 0.0), view)
    commits.first_available_step = first_available_step
    for _ in range(2):
        outbox.now += 60
        backfill.continue_backfill(view, HEAD, HEAD, commits)
    assert create_download.call_count == expected_download_count
