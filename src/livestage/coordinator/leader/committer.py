"""Collects votes, commits steps, and starts a new generation when votes disagree."""

import math
from collections.abc import Callable

from livestage.coordinator import schema, votes
from livestage.coordinator.context import Context
from livestage.coordinator.leader.controls import PIPELINE_DEPTH, create_step_spec, get_step_controls
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.leader.head_history import HeadHistory
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.schema import Progress, StoredState, encode_value, get_step_key
from livestage.coordinator.transactions import Draft
from livestage.protocol.messages import Vote
from livestage.protocol.records import CommitRecord
from livestage.storage.log import compute_genesis_hash

MAX_UNARCHIVED_STEPS = 256
"""Commits wait while this many records are in the metadata store."""
RETENTION_DURATION_S = 1.0
MIN_DISAGREEMENT_TIMEOUT_S = 1.0
"""How long, at least, a disagreement waits for the votes that could outnumber it."""
RERUN_BACKOFF_S = (0.1, 5.0)
MAX_KEPT_GENERATIONS = 4

_StepVotes = list[dict[str, Vote]]


class Committer:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        fleet: Fleet,
        history: HeadHistory,
        log: LogAccess,
        on_commit: Callable[[CommitRecord], None],
        on_faulty_worker: Callable[[str, int], None],
    ) -> None:
        self._context = context
        self._state = state
        self._fleet = fleet
        self._history = history
        self._log = log
        self._on_commit = on_commit
        self._on_faulty_worker = on_faulty_worker
        self._votes: dict[tuple[int, int], _StepVotes] = {}
        """By step and generation."""
        self._full_stage_counts: dict[tuple[int, int], int] = {}
        """How many stages have enough votes for a commit, if all of them count and are equal."""
        self._disagreement_s: float | None = None
        self._rerun_s = -math.inf
        self._is_rerun_due = False
        self.rerun_count = 0
        """Generations that step `head + 1` has lost to disagreements."""
        self.disagreeing_stages: tuple[int, ...] = ()
        self.tied_stages: tuple[int, ...] = ()

    def get_parent_digest(self, stage: int, step: int) -> bytes | None:
        """Return the committed state digest of version `step - 1`, if its record is in memory."""
        if step == 1:
            return self._context.manifest.stages[stage].initial_digest
        record = self._log.records.get(step - 1)
        return None if record is None else record.results[stage].state_digest

    def handle_vote(self, worker: WorkerState, stage: int, vote: Vote) -> None:
        state = self._state
        if vote.step <= state.head:
            self._handle_late_vote(worker, stage, vote)
        elif vote.step <= state.head + PIPELINE_DEPTH and vote.generation == state.generation:
            key = (vote.step, vote.generation)
            if key not in self._votes:
                self._votes[key] = [{} for _ in range(self._context.job.stage_count)]
                self._full_stage_counts[key] = 0
            stage_votes = self._votes[key][stage]
            if worker.member.name not in stage_votes and len(stage_votes) == votes.REQUIRED_VOTE_COUNT - 1:
                self._full_stage_counts[key] += 1
            stage_votes[worker.member.name] = vote

    def has_enough_votes(self) -> bool:
        key = (self._state.head + 1, self._state.generation)
        return self._full_stage_counts.get(key) == self._context.job.stage_count

    def get_counted_votes(self) -> _StepVotes:
        """Return the votes for `head + 1` in this generation from the holders of the stored membership."""
        step_votes = self._votes.get((self._state.head + 1, self._state.generation))
        counted: _StepVotes = [{} for _ in self._fleet.stages]
        for stage, stage_votes in enumerate(step_votes or ()):
            for worker in self._fleet.stages[stage].holders:
                vote = stage_votes.get(worker.member.name)
                if vote is not None and self._fleet.is_vote_current(worker, vote):
                    counted[stage][worker.member.name] = vote
        return counted

    def discard_votes(self) -> None:
        """Forget all votes, because the specification of their step has changed."""
        self._votes, self._full_stage_counts = {}, {}
        self._reset_disagreement()

    def add_commit(self, draft: Draft, last_runnable_step: int) -> bool:
        """Add the commit of `head + 1` or a new generation to `draft`, if one is due."""
        state = self._state
        if state.head >= last_runnable_step or state.head - state.archived_step >= MAX_UNARCHIVED_STEPS:
            return False
        quorums = (
            votes.find_commit(self.get_counted_votes(), self._get_parent_digests())
            if self.has_enough_votes()
            else None
        )
        if quorums is not None:
            self._add_record(draft, self._create_record(quorums))
        elif self._is_rerun_due:
            draft.counters[schema.GENERATION_KEY] = state.generation + 1
            draft.on_applied.append(self._handle_rerun)
        return quorums is not None or self._is_rerun_due

    def handle_tick(self) -> None:
        """Decide whether votes disagree in a way that further votes will not resolve."""
        if self._is_rerun_due or (self._state.head + 1, self._state.generation) not in self._votes:
            return
        counted, parent_digests = self.get_counted_votes(), self._get_parent_digests()
        stages = votes.find_disagreeing_stages(counted, parent_digests)
        if not stages or votes.find_commit(counted, parent_digests) is not None:
            self._disagreement_s = None
            return
        now_s = self._context.get_time()
        if self._disagreement_s is None:
            self._disagreement_s = now_s
        have_all_voted = all(
            worker.member.name in stage_votes
            for stage, stage_votes in zip(self._fleet.stages, counted, strict=True)
            for worker in stage.get_live_holders()
        )
        timeout_s = max(MIN_DISAGREEMENT_TIMEOUT_S, self._history.step_time_s or 0.0)
        backoff_s = min(RERUN_BACKOFF_S[1], RERUN_BACKOFF_S[0] * 2 ** min(self.rerun_count, 16))
        if (have_all_voted or now_s - self._disagreement_s > timeout_s) and now_s - self._rerun_s > backoff_s:
            self._is_rerun_due = True
            self.disagreeing_stages = tuple(stages)
            self.tied_stages = tuple(s for s in stages if votes.has_tie(counted[s], parent_digests[s]))
            for stage in self.tied_stages:
                for name in votes.find_outvoted_workers(counted[stage], parent_digests[stage]):
                    self._on_faulty_worker(name, self._state.head + 1)

    def _get_parent_digests(self) -> list[bytes]:
        if self._state.head == 0:
            return [stage.initial_digest for stage in self._context.manifest.stages]
        return [result.state_digest for result in self._state.commits[self._state.head].results]

    def _create_record(self, quorums: list[votes.Quorum]) -> CommitRecord:
        state, step = self._state, self._state.head + 1
        job_id = self._context.manifest.job_id
        return CommitRecord(
            previous_hash=state.commits[state.head].compute_hash()
            if state.head
            else compute_genesis_hash(job_id),
            batch=state.batches[step],
            spec=create_step_spec(state, step, self._context.manifest),
            reduction=quorums[0].reduction,
            results=tuple(quorum.result for quorum in quorums),
            voters=tuple(quorum.voters for quorum in quorums),
            controls=get_step_controls(state, step),
            term=state.term,
            generation=state.generation,
            committed_unix_s=float(self._context.environment.get_unix_time()),
        )

    def _compute_retention_floor(self) -> int:
        floor = self._state.progress.retention_floor
        holders = (worker for stage in self._fleet.stages for worker in stage.holders)
        # This commit may count the votes of crashed holders, which leaves a former holder as the only copy.
        former_holder_versions = [
            worker.member.last_version
            for stage in self._fleet.stages
            for worker in stage.learners
            if worker.member.restart_head == self._state.head
        ]
        lowest_durable_version = min(*map(self._fleet.get_durable_version, holders), *former_holder_versions)
        lag_limit = self._state.head + 1 - self._context.job.max_lag_steps
        recent_head = self._history.get_head_at(self._context.get_time() - RETENTION_DURATION_S, floor)
        return max(floor, min(lowest_durable_version, lag_limit, recent_head))

    def _add_record(self, draft: Draft, record: CommitRecord) -> None:
        state = self._state
        is_non_finite = not (
            math.isfinite(record.reduction.loss) and math.isfinite(record.reduction.squared_norm)
        )
        progress = Progress(
            self._compute_retention_floor(),
            state.progress.non_finite_step_count + is_non_finite,
            record.step if is_non_finite else state.progress.last_non_finite_step,
        )
        draft.counters[schema.HEAD_KEY] = record.step
        draft.puts[get_step_key(schema.COMMIT_PREFIX, record.step)] = encode_value(record)
        draft.puts[schema.PROGRESS_KEY] = encode_value(progress)
        draft.deletes.append(get_step_key(schema.BATCH_PREFIX, record.step))

        def apply_commit() -> None:
            state.commits[record.step], state.progress = record, progress
            del state.batches[record.step]
            self._reset_disagreement()
            self._on_commit(record)
            for key in [key for key in self._votes if key[0] == record.step]:
                self._check_votes(self._votes.pop(key), record)
                del self._full_stage_counts[key]

        draft.on_applied.append(apply_commit)

    def _check_votes(self, step_votes: _StepVotes, record: CommitRecord) -> None:
        for stage, stage_votes in enumerate(step_votes):
            for name, vote in stage_votes.items():
                worker = self._fleet.find_voter(name, vote)
                if worker is not None:
                    self._check_vote(worker, stage, vote, record)

    def _handle_late_vote(self, worker: WorkerState, stage: int, vote: Vote) -> None:
        record = self._log.records.get(vote.step)
        # An earlier generation can have run the step with another specification.
        if record is not None and vote.generation >= record.generation:
            self._check_vote(worker, stage, vote, record)

    def _check_vote(self, worker: WorkerState, stage: int, vote: Vote, record: CommitRecord) -> None:
        result = record.results[stage]
        if vote.result == result:
            # A vote of an earlier generation was rolled back, so its step record may be gone.
            if not 0 <= vote.generation < record.generation:
                worker.voted_version = max(worker.voted_version, vote.step)
            return
        self._context.environment.log_event("vote_differs", worker=worker.member.name, step=vote.step)
        parent_digest = self.get_parent_digest(stage, vote.step)
        if parent_digest is not None and votes.is_vote_faulty(vote, parent_digest, result, record.reduction):
            self._on_faulty_worker(worker.member.name, vote.step)

    def _handle_rerun(self) -> None:
        self._is_rerun_due, self._disagreement_s, self._rerun_s = False, None, self._context.get_time()
        self.rerun_count += 1
        for key in [key for key in self._votes if key[1] < self._state.generation - MAX_KEPT_GENERATIONS]:
            del self._votes[key], self._full_stage_counts[key]
        self._context.report_incident(
            "votes_disagree",
            f"votes for step {self._state.head + 1} disagree in stages {list(self.disagreeing_stages)}; "
            f"generation {self._state.generation} runs it again",
        )

    def _reset_disagreement(self) -> None:
        self._is_rerun_due, self._disagreement_s, self.rerun_count = False, None, 0
        self.disagreeing_stages = self.tied_stages = ()
