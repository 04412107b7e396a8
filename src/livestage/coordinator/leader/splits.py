"""Commits a step that replaces every stage's state by that of a new split. See journal/new-split.md.

    none -> trying -> reserved -> held -> due -> none

The step has an empty batch in the queue, and no view lists it while the attempt lasts. The client converts
the previous version, and two servers for each new stage sync its image beside their own files. One
transaction then stores the commit record, the revision and the membership. The attempt exists only in this
leader's memory, so after any failure the holders run the step as a skipped one.
"""

import itertools
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.errors import ConflictError
from livestage.coordinator.leader.commands import add_settings
from livestage.coordinator.leader.controls import create_step_spec, get_step_controls
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.leader.revisions import Revisions
from livestage.coordinator.leader.sequencer import Sequencer
from livestage.coordinator.leader.step_clock import StepClock
from livestage.coordinator.members import Member
from livestage.coordinator.readiness import has_disk_problem
from livestage.coordinator.schema import Progress, StoredState, encode_value
from livestage.coordinator.transactions import Draft
from livestage.protocol.api import RevisionProgress, RevisionRequest
from livestage.protocol.digests import combine_digests
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import NO_VERSION, Role
from livestage.protocol.quorum import QUORUM_SIZE, get_host
from livestage.protocol.records import SPLIT_PRODUCER, CommitRecord, Reduction, StageResult
from livestage.protocol.revisions import Proposal, StagedImage


class _Attempt:
    def __init__(self, proposal: Proposal, stage_count: int) -> None:
        self.proposal = proposal
        self.stage_count = stage_count
        self.step = 0
        self.state_digests: tuple[bytes, ...] = ()
        self.assigned: list[list[str]] = []
        """By stage, the usable workers of `stages`."""
        self.stages: dict[str, int] = {}
        """By worker. A worker stores one image for each attempt, so its stage never changes."""


class Splits:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        fleet: Fleet,
        clock: StepClock,
        sequencer: Sequencer,
        revisions: Revisions,
        on_committed: Callable[[], None],
    ) -> None:
        """`on_committed` ends the term, since the leader's parts have one entry for each old stage."""
        self._context = context
        self._state = state
        self._fleet = fleet
        self._clock = clock
        self._sequencer = sequencer
        self._revisions = revisions
        self._on_committed = on_committed
        self._attempt: _Attempt | None = None

    @property
    def is_holding(self) -> bool:
        """Whether training waits for the client."""
        attempt, step = self._get_attempt(), self._state.head + 1
        return attempt is not None and attempt.step == step and self._is_reserved(step)

    def limit_steps(self, last_step: int) -> int:
        attempt = self._get_attempt()
        return min(last_step, attempt.step - 1) if attempt is not None and attempt.step else last_step

    def handle_request(self, request: RevisionRequest) -> RevisionProgress:
        """Raises `ConflictError`, and ends the attempt, if the split cannot work."""
        revisions = self._revisions
        if request.is_cancelled:
            return revisions.cancel_proposal(request.manifest, request.attempt_id)
        progress = revisions.handle_request(request.manifest, request.attempt_id, should_apply=False)
        if progress.step is not None or revisions.is_storing or revisions.proposal is None:
            return progress
        attempt = self._attempt = self._get_attempt() or _Attempt(
            revisions.proposal, request.manifest.config.stage_count
        )
        try:
            self._check_job(attempt, request.held_step)
            assignments = self._assign_workers(attempt, set(request.stalled_workers))
        except ConflictError:
            revisions.proposal = None
            raise
        if request.should_apply and not attempt.step:
            attempt.step = self._reserve_step()
        if not self.is_holding:
            return progress
        if request.state_digests and not attempt.state_digests and request.held_step:
            if len(request.state_digests) != attempt.stage_count:
                raise InvalidInputError(f"state_digests: expected {attempt.stage_count}, one for each stage")
            attempt.state_digests = request.state_digests
        staged_count = sum(map(len, self._list_staged_workers(attempt)))
        return RevisionProgress(held_step=attempt.step, assignments=assignments, staged_count=staged_count)

    def add_commit(self, draft: Draft) -> bool:
        """If it returns true, `draft` must get nothing else."""
        state, attempt = self._state, self._get_attempt()
        if attempt is None or not (attempt.state_digests and self.is_holding) or state.get_active_rollback():
            return False
        voters = self._list_staged_workers(attempt)
        if any(len(names) < QUORUM_SIZE for names in voters) or not self._revisions.start_storing():
            return False
        record = self._create_record(attempt, voters)
        step, version = record.step, state.membership_version + 1
        draft.counters |= {
            schema.HEAD_KEY: step,
            schema.GENERATION_KEY: state.generation + 1,
            schema.MEMBERSHIP_VERSION_KEY: version,
        }
        draft.puts[schema.get_step_key(schema.COMMIT_PREFIX, step)] = encode_value(record)
        self._sequencer.add_commit(draft, record)
        add_settings(draft, state, revision=attempt.proposal.revision, revision_step=step, split_step=step)
        progress = replace(
            state.progress, retention_floor=step, shard_layouts=(), spike_baselines=Progress().spike_baselines
        )
        draft.puts[schema.PROGRESS_KEY] = encode_value(progress)
        stages = {name: stage for stage, names in enumerate(voters) for name in names}
        members = tuple(self._move_member(m, stages.get(m.name), step, version) for m in state.members)
        draft.puts |= schema.encode_members(state.base_members, members)[0]
        draft.on_applied += [self._revisions.report_revision, self._on_committed]
        return True

    def _get_attempt(self) -> _Attempt | None:
        attempt = self._attempt
        if attempt is not None and attempt.proposal != self._revisions.proposal:
            self._attempt = None
        return self._attempt

    def _is_reserved(self, step: int) -> bool:
        return step in self._state.batches and self._state.batches[step].producer == SPLIT_PRODUCER

    def _check_job(self, attempt: _Attempt, held_step: int) -> None:
        state, pause_step = self._state, self._state.settings.pause_step
        if held_step not in (0, attempt.step):
            raise ConflictError("the leader has changed, or did not hear the command; repeat it")
        if self._context.job.needs_upgrade or state.head == 0:
            raise ConflictError("a new split needs a job that has committed a step, and has been upgraded")
        if state.get_active_rollback() is not None or state.head < state.settings.last_skipped_step:
            raise ConflictError("a rollback is in progress; repeat the command when it has ended")
        if 0 < attempt.step <= state.tail and not self._is_reserved(attempt.step):
            raise ConflictError(f"a rollback has taken step {attempt.step}; repeat the command")
        step = attempt.step or self._find_queued_step() or state.tail + 1
        if pause_step is not None and max(pause_step, state.head + 1) < step:
            raise ConflictError("the paused job has queued batches, which a new split follows; resume it")

    def _find_queued_step(self) -> int | None:
        """An earlier attempt can have left one that no view has listed."""
        steps = range(self._clock.runnable_step + 1, self._state.tail + 1)
        return next(filter(self._is_reserved, steps), None)

    def _reserve_step(self) -> int:
        """Return 0 while the queue is full."""
        return self._find_queued_step() or self._sequencer.submit_empty_batch(SPLIT_PRODUCER)

    def _is_usable(self, worker: WorkerState) -> bool:
        member, report = worker.member, worker.report
        return (
            worker.is_live
            and member.role is not Role.RELEASED
            and member.drain is None
            and member.name not in (*self._state.settings.revoked, *self._fleet.registrations)
            and report is not None
            and report.refusal is None
            and not has_disk_problem(report)
        )

    def _assign_workers(self, attempt: _Attempt, stalled_names: set[str]) -> dict[str, int]:
        """Give each stage two usable servers, from the hosts with the most, and in two zones if possible.

        Servers that remain then join the stages of `stalled_names`. The first two images of a stage commit.
        """
        workers, needs_two_hosts = self._fleet.workers, self._fleet.has_hosts_for_quorums
        hosts = {
            name: get_host(worker.member.address) if needs_two_hosts else name
            for name, worker in workers.items()
            if self._is_usable(worker)
        }
        if not attempt.state_digests:  # No worker has an offer yet.
            attempt.stages = {}
        assigned: list[list[str]] = [[] for _ in range(attempt.stage_count)]
        for name, stage in attempt.stages.items():
            if name in hosts and hosts[name] not in map(hosts.get, assigned[stage]):
                assigned[stage].append(name)
        free = sorted(hosts.keys() - attempt.stages.keys())
        free_counts = Counter(hosts[name] for name in free)
        for ignored_names, (stage, names) in itertools.product((set(), stalled_names), enumerate(assigned)):
            while len(set(names) - ignored_names) < QUORUM_SIZE:
                zones = {workers[name].member.zone for name in names}
                chosen = max(
                    (name for name in free if hosts[name] not in map(hosts.get, names)),
                    key=lambda name: (free_counts[hosts[name]], workers[name].member.zone not in zones),
                    default=None,
                )
                if chosen is None and len(names) >= QUORUM_SIZE:
                    break
                if chosen is None:
                    raise ConflictError(
                        f"stage_count = {attempt.stage_count} needs {QUORUM_SIZE} servers for each stage, "
                        f"but {len(hosts)} workers are live, in service and without a problem"
                        + (". A stage's servers must be on separate hosts" if needs_two_hosts else "")
                    )
                free.remove(chosen)
                free_counts[hosts[chosen]] -= 1
                names.append(chosen)
                attempt.stages[chosen] = stage
        attempt.assigned = assigned
        return {name: stage for stage, names in enumerate(assigned) for name in names}

    def _list_staged_workers(self, attempt: _Attempt) -> list[list[str]]:
        """Return, for each stage, the assigned workers that have synced its image."""

        def has_image(name: str, digest: bytes) -> bool:
            worker = self._fleet.workers.get(name)
            report = worker.report if worker is not None and self._is_usable(worker) else None
            return report is not None and report.staged_image == StagedImage(
                attempt.proposal.proposal_id, digest
            )

        return [
            [name for name in names if has_image(name, digest)]
            for names, digest in zip(attempt.assigned, attempt.state_digests, strict=False)
        ]

    def _create_record(self, attempt: _Attempt, voters: list[list[str]]) -> CommitRecord:
        state, empty = self._state, combine_digests(())
        spec = create_step_spec(state, attempt.step, self._context.manifest)
        plan = replace(spec.full_plan, revision=attempt.proposal.revision, spike_limit=None, is_split=True)
        return CommitRecord(
            previous_hash=state.commits[state.head].compute_hash(),
            batch=state.get_batch_record(attempt.step),
            spec=replace(spec, plan=plan),
            reduction=Reduction(),
            results=tuple(StageResult(empty, empty, empty, empty, item) for item in attempt.state_digests),
            voters=tuple(tuple(sorted(names)) for names in voters),
            controls=get_step_controls(state, attempt.step),
            term=state.term,
            generation=state.generation,
            committed_unix_s=float(self._context.environment.get_unix_time()),
        )

    def _move_member(self, member: Member, stage: int | None, step: int, version: int) -> Member:
        """A server with an image is like a restarted holder, whose disk no placement may reuse."""
        own_version = NO_VERSION if stage is None else step
        role = Role.RELEASED if member.role is Role.RELEASED else Role.SPARE
        if stage is not None:
            role, member = (
                Role.LEARNER,
                replace(member, migration_time=self._context.environment.get_unix_time()),
            )
        return replace(
            member,
            role=role,
            stage=stage,
            epoch=version,
            migration_version=version,
            replica_index=0,
            last_version=own_version,
            exit_head=own_version,
        )
