"""Keeps the worker's installations in line with the view, and tries a proposed revision.

A trial checks the fingerprint, builds the worker's stage in a standby executor, and loads the settled state.
A learner that refuses the job has no settled state, so it replays its disk as it would after the update.

Every refusal expires: the check is repeated with a doubling delay, and if it passes, so is a failed build.
"""

from dataclasses import dataclass

from livestage.protocol.environment import Lane
from livestage.protocol.executors import Installations
from livestage.protocol.messages import MAX_TRACEBACK_LENGTH, Role, View
from livestage.protocol.progress_clock import ProgressClock
from livestage.protocol.records import Revision
from livestage.protocol.revisions import Proposal, ProposalResult
from livestage.protocol.state import StateImage
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.actions import InstallationTask, Outbox, SelectRevisions, TaskFinished
from livestage.worker.record_fetcher import MAX_ATTEMPT_COUNT
from livestage.worker.report import Report
from livestage.worker.session import StageSession


@dataclass(eq=False)
class _CheckRevision(InstallationTask):
    revision: Revision | None

    def run(self, installations: Installations) -> str | None:
        return installations.find_refusal(self.revision)


@dataclass(eq=False)
class _PrepareProposal(InstallationTask):
    proposal: Proposal
    stage: int | None

    def run(self, installations: Installations) -> str | None:
        refusal = installations.find_refusal(self.proposal.revision)
        if refusal is None and self.stage is not None:
            installations.start_standby(self.proposal.revision, self.stage)
        return refusal


@dataclass(eq=False)
class _LoadStandby(InstallationTask):
    proposal: Proposal
    stage: int
    image: StateImage

    def run(self, installations: Installations) -> None:
        installations.load_standby(self.proposal.revision, self.stage, self.image)


class RevisionKeeper:
    def __init__(self, outbox: Outbox, report: Report, checked_revision: Revision | None) -> None:
        """`report.refusal` is that of `checked_revision`."""
        self._proposal_result: ProposalResult | None = None
        self._loaded_stage: int | None = None
        """The stage whose state the last trial has loaded."""
        self._outbox = outbox
        self._report = report
        self._checked_revision = self._current_revision = checked_revision
        self._selection = SelectRevisions(checked_revision, None, retains_earlier=False)
        self._refusal_clock = ProgressClock(TIMEOUTS.absence_s)

    def get_proposal_result(self, session: StageSession | None) -> ProposalResult | None:
        """A trial that passed without a state is repeated once the worker has one."""
        result = self._proposal_result
        if result is None or result.error is not None or self._report.refusal is not None:
            return result
        if self._selection.proposal is not None and self._selection.proposal.is_split:
            return result
        if session is None or session.stepper.image is None or session.view.stage == self._loaded_stage:
            return result
        return None

    def handle_tick(self, view: View, session: StageSession | None) -> None:
        """Also call it for each view, before the session gets that."""
        if session is None:  # The stage's files are not listed yet, so a checkpoint can be of any revision.
            retains_earlier = view.stage is not None and view.revision is not None
        else:
            retains_earlier = 0 <= session.get_base_version() < view.revision_step
        selection = SelectRevisions(view.revision, view.proposal, retains_earlier)
        if (
            view.proposal is not None
            and not view.proposal.is_split
            and view.role is Role.LEARNER
            and self._report.refusal is not None
        ):
            selection = SelectRevisions(view.proposal.revision, view.proposal, retains_earlier=True)
            self._check_replay(view.proposal, session)
        self._current_revision = view.revision
        if self._report.refusal is None:
            self._refusal_clock.stop()
            if view.is_holder and session is not None and session.stepper.image is not None:
                self._refusal_clock.record_progress()
        if selection != self._selection:
            if view.proposal != self._selection.proposal:
                self._proposal_result = None
            self._selection = selection
            self._outbox.add_action(selection)
        if self._outbox.get_running_task(Lane.INSTALLATION) is not None:
            return
        if view.revision != self._checked_revision:
            self._outbox.start_task(_CheckRevision(view.revision))
        elif view.proposal is not None and self.get_proposal_result(session) is None:
            self._outbox.start_task(
                _PrepareProposal(view.proposal, None if view.proposal.is_split else view.stage)
            )
        elif self._report.refusal is not None and self._refusal_clock.check_expiry(
            self._outbox.now, TIMEOUTS.retry_s
        ):
            self._outbox.start_task(_CheckRevision(view.revision))

    def handle_view(self, view: View, session: StageSession | None) -> None:
        if view.proposal != self._selection.proposal:
            self._outbox.cancel_tasks(_PrepareProposal)
            self._outbox.cancel_tasks(_LoadStandby)
        self.handle_tick(view, session)

    def handle_task(self, event: TaskFinished, session: StageSession | None) -> None:
        error = None if event.result is None else str(event.result)[-MAX_TRACEBACK_LENGTH:]
        image = None if session is None else session.stepper.image
        match event.task:
            case _CheckRevision(revision) if revision == self._current_revision:
                self._checked_revision = revision
                self._report.record_refusal(error)
            case _PrepareProposal(proposal, int(stage)) if error is None and image is not None:
                self._outbox.start_task(_LoadStandby(proposal, stage, image))
            case _PrepareProposal(proposal) | _LoadStandby(proposal):
                self._loaded_stage = event.task.stage if isinstance(event.task, _LoadStandby) else None
                self._proposal_result = ProposalResult(proposal.proposal_id, error)
                self._outbox.log_event("revision_tried", revision=proposal.revision.number, error=error)

    def _check_replay(self, proposal: Proposal, session: StageSession | None) -> None:
        result = self._proposal_result
        if session is None or result is None or result.error is not None:
            return
        if (stepper := session.stepper).failed_attempt_count > MAX_ATTEMPT_COUNT:
            cause = (
                "the result differs from the log" if stepper.failure is None else stepper.failure.traceback
            )
            error = (
                f"the installed code cannot repeat step {stepper.next_step} from the checkpoint: {cause}. "
                "Restore the job's installation, and install the new code beside it"
            )
            self._proposal_result = ProposalResult(result.proposal_id, error[-MAX_TRACEBACK_LENGTH:])
