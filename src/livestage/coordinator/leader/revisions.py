"""Has the workers try a proposed revision, and then makes it that of all uncommitted steps.

    none -> trying -> due -> none

A proposal exists only in this leader's memory, for as long as its client repeats the request. One
transaction stores the revision and increments the generation, so no step mixes two revisions.
"""

from livestage.coordinator.context import Context
from livestage.coordinator.errors import BackpressureError, ConflictError
from livestage.coordinator.leader.commands import add_settings
from livestage.coordinator.leader.controls import find_future_scale
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.leader.sequencer import Sequencer
from livestage.coordinator.schema import StoredState
from livestage.coordinator.transactions import Draft
from livestage.protocol.api import RevisionProgress
from livestage.protocol.batches import accepts_schema
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import Role
from livestage.protocol.revisions import (
    Proposal,
    ProposalResult,
    check_split_kept,
    create_revision,
    describe_changes,
    get_revision_number,
)
from livestage.protocol.text import format_names, format_stages
from livestage.protocol.timeouts import TIMEOUTS

_OPERATIONAL_CHANGES = tuple(
    f"config.{key}:"
    for key in (
        "name",
        "holders_per_stage",
        "max_lag_steps",
        "snapshot_interval_steps",
        "log_retention_steps",
    )
)


def _find_result(worker: WorkerState, proposal: Proposal) -> ProposalResult | None:
    result = None if worker.heartbeat is None else worker.heartbeat.proposal_result
    return result if result is not None and result.proposal_id == proposal.proposal_id else None


class Revisions:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet, sequencer: Sequencer) -> None:
        self.proposal: Proposal | None = None
        self.is_due = False
        self.is_storing = False
        """A transaction with a new split is in flight, so its proposal must stay."""
        self._context = context
        self._state = state
        self._fleet = fleet
        self._sequencer = sequencer
        self._proposed_manifest = context.manifest
        self._request_time = 0.0
        self._is_automatic = False
        """The leader itself has proposed the revision, which gives way to an operator's."""

    def handle_request(
        self, manifest: JobManifest, attempt_id: int, should_apply: bool, is_automatic: bool = False
    ) -> RevisionProgress:
        """Raises `ConflictError`, and drops the proposal, if the revision cannot work."""
        settings = self._state.settings
        revision = create_revision(self._context.initial_manifest, manifest)
        proposal = Proposal(attempt_id, revision, manifest.has_new_split)
        if proposal.revision == settings.revision:
            return RevisionProgress(settings.revision_step)
        if manifest.revision != (number := get_revision_number(settings.revision)) + 1:
            raise ConflictError(f"another update has stored revision {number}; repeat the command")
        check_split_kept(self._context.manifest, manifest)
        if self.proposal not in (None, proposal) and (self.is_due or not self._is_automatic):
            raise ConflictError("another update is in progress; repeat the command in a few seconds")
        self.proposal, self._proposed_manifest, self._is_automatic = proposal, manifest, is_automatic
        self._request_time = self._context.get_time()
        if self.is_due or self.is_storing:
            return RevisionProgress()
        try:
            waiting_workers = self._check_holders(proposal) if is_automatic else self._check_workers(proposal)
            if (refusal := self._find_step_refusal()) is not None:
                raise ConflictError(refusal)
        except ConflictError:
            self.proposal = None
            raise
        self.is_due = should_apply and not waiting_workers
        return RevisionProgress(waiting_workers=waiting_workers)

    def handle_tick(self) -> None:
        """A due revision that waits behind a pending rollback also ends with its client."""
        can_expire = not self.is_due or self._state.get_pending_rollback() is not None
        timeout_s = TIMEOUTS.trend_s if self.proposal and self.proposal.is_split else TIMEOUTS.demotion_s
        if can_expire and not self.is_storing and self._context.get_time() - self._request_time > timeout_s:
            self.proposal, self.is_due = None, False

    def cancel_proposal(self, manifest: JobManifest, attempt_id: int) -> RevisionProgress:
        """The result has a `step` if the revision is stored, and a `held_step` while that is unknown."""
        settings = self._state.settings
        if create_revision(self._context.initial_manifest, manifest) == settings.revision:
            return RevisionProgress(settings.revision_step)
        if get_revision_number(settings.revision) > (manifest.revision or 0):
            raise ConflictError("a later update has been stored")
        if self.proposal is not None and self.proposal.proposal_id == attempt_id:
            if self.is_storing:
                return RevisionProgress(held_step=self._state.head + 1)
            self.proposal = None
        return RevisionProgress()

    def start_storing(self) -> bool:
        """Return whether a new split's transaction may store the proposal."""
        self.is_storing = self._find_step_refusal() is None
        return self.is_storing

    def add_revision(self, draft: Draft) -> bool:
        """Call it only while `is_due`."""
        state, proposal = self._state, self.proposal
        if proposal is None or self._find_step_refusal() is not None:
            self.is_due = False
            return False
        add_settings(draft, state, revision=proposal.revision, revision_step=state.head + 1)
        draft.on_applied.append(self.report_revision)
        return True

    def check_schema_settled(self) -> None:
        """A batch that is valid now would run with the revision that is being stored."""
        if (self.is_due or self.is_storing) and self._may_reject_batches():
            raise BackpressureError("an update is changing the batch schema")

    def can_change_results(self) -> bool:
        """Return whether the proposal can give a step another loss or gradient."""
        changes = describe_changes(self._context.manifest, self._proposed_manifest)
        return not all(line.startswith(_OPERATIONAL_CHANGES) for line in changes)

    def report_revision(self) -> None:
        context, settings = self._context, self._state.settings
        changes = "; ".join(describe_changes(context.manifest, self._proposed_manifest))
        self.proposal, self.is_due = None, False
        context.set_revision(settings.revision)
        author = "The leader" if self._is_automatic else "An operator"
        context.report_incident(
            "control",
            f"{author} applied revision {context.manifest.revision} from step {settings.revision_step}: "
            + changes,
        )

    def _count_queued_batches(self) -> int:
        state = self._state
        queued_count = sum(batch.row_count > 0 for batch in state.batches.values())
        accepted_count = queued_count + sum(map(len, state.list_retrained_ranges()))
        return accepted_count + self._sequencer.count_waiting_batches()

    def _find_step_refusal(self) -> str | None:
        """Return why the proposal cannot run the steps that the job has accepted. No trial sees those."""
        if self._may_reject_batches() and (batch_count := self._count_queued_batches()):
            return (
                f"the new batch schema may reject the {batch_count} queued batches; stop the producers, and "
                "repeat the command when they are committed"
            )
        if (
            self._proposed_manifest.has_custom_update
            and (scale := find_future_scale(self._state)) is not None
        ):
            return (
                f"the learning-rate scale is {scale:g}, but the new optimizer is no torch.optim class "
                "without hooks, so it cannot be scaled; run `livestage learning-rate --scale 1`, put the "
                "rate in the job file, and repeat the command when the job has reached that step"
            )
        return None

    def _may_reject_batches(self) -> bool:
        return not accepts_schema(self._proposed_manifest.batch_schema, self._context.manifest.batch_schema)

    def _has_head(self, worker: WorkerState) -> bool:
        """A trial without the head shows neither that the state loads, nor that its steps replay."""
        return self._state.head == 0 or worker.version >= self._state.head

    def _check_holders(self, proposal: Proposal) -> tuple[str, ...]:
        """Return the holders that the leader's own proposal waits for.

        It changes no code, and no step runs without it. So one holder of each stage shows that the state
        loads, and any other worker that fails or hangs is replaced, as with any revision.
        """
        waiting_workers: list[str] = []
        for stage in self._fleet.stages:
            holders = stage.get_live_holders() or stage.holders
            results = {
                worker.member.name: result
                for worker in holders
                if (result := _find_result(worker, proposal)) and (result.error or self._has_head(worker))
            }
            if any(result.error is None for result in results.values()):
                continue
            if len(results) == len(holders):
                errors = (f"{name} cannot run the revision: {item.error}" for name, item in results.items())
                raise ConflictError(next(errors, "a stage has no holder"))
            waiting_workers += [worker.member.name for worker in holders]
        return tuple(waiting_workers)

    def _check_workers(self, proposal: Proposal) -> tuple[str, ...]:
        """Return the live workers that have not answered. One that refuses the job already may fail."""
        waiting_workers: list[str] = []
        errors: dict[str, str] = {}
        ready_stages: set[int | None] = set()
        replaying_stages: dict[str, int | None] = {}
        for name, worker in sorted(self._fleet.workers.items()):
            heartbeat = worker.heartbeat
            if not worker.is_live or worker.member.role is Role.RELEASED:
                continue
            if heartbeat is None or (result := _find_result(worker, proposal)) is None:
                waiting_workers.append(name)
            elif result.error is None and self._has_head(worker):
                ready_stages.add(heartbeat.disk_stage)
            elif result.error is None:
                if heartbeat.disk_stage is not None and (worker.is_member or heartbeat.refusal is not None):
                    replaying_stages[name] = heartbeat.disk_stage
            elif heartbeat.refusal is None:
                raise ConflictError(f"{name} cannot run the revision: {result.error}")
            else:
                errors[name] = result.error
        waiting_workers += (name for name, stage in replaying_stages.items() if stage not in ready_stages)
        stages = [stage for stage in range(self._context.job.stage_count) if stage not in ready_stages]
        if stages and not waiting_workers:
            cause = (
                f"; {format_names(list(errors))} refuse it: {next(iter(errors.values()))}" if errors else ""
            )
            raise ConflictError(f"no live server with {format_stages(stages)} can run the revision{cause}")
        return tuple(waiting_workers)
