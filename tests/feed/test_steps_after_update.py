"""`--steps` does not compare a last batch that the model of an earlier revision built."""

from types import SimpleNamespace

import pytest

from livestage.cli.feed import get_batch_revision, has_batch_in_revision, update_steps_marker
from livestage.feed.batch_sizes import BatchRange, LoggedSizes
from livestage.feed.sources import FileSource, SourceChangedError
from livestage.feed.submission import FeedProgress, Submitter, feed_steps
from livestage.protocol.job import LegacyRevision
from livestage.protocol.records import LossMode, Revision, StepPlan, StepSpec
from tests.feed.receivers import HEADER, FakeCluster, create_test_batcher, format_rows


@pytest.mark.parametrize(("revision_step", "expected"), [(1, True), (5, True), (6, False), (9, False)])
def test_only_batches_from_the_first_step_of_the_revision_count(revision_step, expected):
    commits = [SimpleNamespace(step=step, producer="steps" if step == 5 else "other") for step in range(1, 9)]
    client = SimpleNamespace(
        get_status=lambda: SimpleNamespace(revision=1, revision_step=revision_step),
        get_log_info=lambda: SimpleNamespace(first_step=1),
        get_commits=lambda step: commits[step - 1 : step + 1],
    )
    assert has_batch_in_revision(client, "steps", 1) is expected


@pytest.mark.parametrize(
    ("legacy", "batch_step", "is_compared"),
    [
        (LegacyRevision(0, {}), 2, True),
        (LegacyRevision(1, {}), 4, True),
        (LegacyRevision(1, {}), 3, False),
        (LegacyRevision(1, {"scale": 2}), 4, False),
    ],
    ids=["upgrade", "update_before_batch", "update_after_batch", "other_options"],
)
def test_last_batch_is_compared_after_the_revision_of_an_upgrade(tmp_path, legacy, batch_step, is_compared):
    """Revision 1 starts at step 4, and revision 2 at step 7."""
    commits = [SimpleNamespace(step=i, producer="steps" if i == batch_step else "other") for i in range(1, 9)]
    client = SimpleNamespace(
        get_status=lambda: SimpleNamespace(revision=2, revision_step=7),
        get_log_info=lambda: SimpleNamespace(first_step=1),
        get_commits=lambda step: commits[step - 1 :],
        get_commit_record=lambda step: SimpleNamespace(
            spec=StepSpec(
                step, b"", 1, StepPlan(1, LossMode.WHOLE_BATCH, revision=Revision((step - 1) // 3, ""))
            )
        ),
    )
    revision = get_batch_revision(SimpleNamespace(revision=legacy.number + 1, legacy_revision=legacy))
    assert (
        update_steps_marker(client, tmp_path / "a.steps", revision, FeedProgress("steps", 1)) is is_compared
    )


def read_two_sizes():
    return LoggedSizes([BatchRange(2, 4)], is_complete=True)


def test_steps_continue_after_batches_that_cannot_be_rebuilt(tmp_path):
    (path := tmp_path / "a.csv").write_text(HEADER + format_rows(0, 20))
    cluster = FakeCluster()
    cluster.batches = [b"built by revision 0"] * 2

    def run_steps(can_rebuild_batch):
        submitter = Submitter(cluster, "test", print)
        feed_steps(
            FileSource(path), create_test_batcher(), submitter, 5, 1.0, can_rebuild_batch, (), read_two_sizes
        )

    with pytest.raises(SourceChangedError, match="batch 2 is not the one"):
        run_steps(True)
    run_steps(False)
    del cluster.batches[:2]
    assert cluster.list_values() == list(range(1008, 1020))


def test_last_batch_of_a_run_that_outlasted_an_update_is_not_compared(tmp_path):
    client = SimpleNamespace(
        get_status=lambda: SimpleNamespace(revision=1, revision_step=5),
        get_log_info=lambda: SimpleNamespace(first_step=1),
        get_commits=lambda step: [SimpleNamespace(step=step, producer="steps")],
    )
    runs = [(0, 0), (0, 3), (1, 9), (1, 9), (1, 12)]
    results = [
        update_steps_marker(client, tmp_path / "job/steps.steps", revision, FeedProgress("steps", sequence))
        for revision, sequence in runs
    ]
    assert results == [True, True, False, False, True]


def test_steps_continue_at_the_next_row_with_another_batch_size(tmp_path):
    (path := tmp_path / "a.csv").write_text(HEADER + format_rows(0, 40))
    cluster = FakeCluster()
    for rows_per_batch, step_count in ((4, 2), (8, 3)):
        batcher, submitter = create_test_batcher(None, rows_per_batch), Submitter(cluster, "test", print)
        feed_steps(FileSource(path), batcher, submitter, step_count, 1.0, False, (), read_two_sizes)
    assert cluster.list_values() == list(range(1000, 1016))
