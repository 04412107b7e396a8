"""A holder that repeats an earlier release's step with other bits does not vote for that result."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import UNSET

from livestage.protocol.job import COMPUTE_VERSION
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.worker.session import StageSession


@pytest.mark.parametrize(
    ("compute_version", "head", "committed_result", "expected_vote_count"),
    [
        (UNSET, 5, "other", 0),
        (UNSET, 5, None, 0),
        (UNSET, 5, "own", 1),
        (UNSET, 4, None, 1),
        (COMPUTE_VERSION, 5, "other", 1),
    ],
)
def test_holder_votes_for_a_legacy_commit_only_with_its_result(
    compute_version, head, committed_result, expected_vote_count
):
    session = StageSession.__new__(StageSession)
    config = Mock(training_mode=UNSET, has_compute_fixes=compute_version is not UNSET)
    commit = committed_result and Mock(get_voted_result=lambda: committed_result)
    session._context, session.view = Mock(manifest=Mock(config=config)), Mock(head=head, is_holder=True)
    session._commits = Mock(fetch_commit=lambda *_: commit)
    session._keeper, session.stepper, session._send_vote = Mock(), Mock(), Mock()
    spec = StepSpec(5, b"", 1, StepPlan(1, LossMode.WHOLE_BATCH))
    session._settle_step(SimpleNamespace(step=5, spec=spec, result="own", record=None))
    assert session._send_vote.call_count == expected_vote_count
