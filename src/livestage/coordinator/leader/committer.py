"""Collects votes, and proposes the commit of the next step, or a new generation if its votes disagree.

collecting -> disagreeing -> rerun due -> collecting        Any phase ends with the step's commit.
"""

import enum
import math
from typing import NamedTuple

from livestage.coordinator import votes
from livestage.coordinator.context import Context
from livestage.coordinator.leader.controls import PIPELINE_DEPTH, create_step_spec, get_step_controls
from livestage.coordinator.leader.fleet import Fleet
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.schema import StoredState
from livestage.protocol.errors import check_invariant
from livestage.protocol.messages import Vote
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.records import CommitRecord
from livestage.protocol.text import format_stages
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff
from livestage.storage.log import compute_genesis_hash

MAX_UNARCHIVED_STEPS = 256
"""Commits wait while this many records are in the metadata store."""
MAX_SILENT_RERUNS = 4
"""The votes of this many generations are kept, and more reruns of one step are a halt."""

StepVotes = list[dict[str, Vote]]


class VotePhase(enum.Enum):
    COLLECTING = "collecting"
    DISAGREEING = "disagreeing"
    RERUN_DUE = "rerun_due"


class VoteCheck(NamedTuple):
    """A vote matched the commit record, or differed from it although its inputs were the same."""

    worker: str
    step: int
    is_faulty: bool


class _VoteSet:
    """The votes for one step in one generation."""

    def __init__(self, stage_count: int) -> None:
        self.votes: StepVotes = [{} for _ in range(stage_count)]
        self.quorum_waits_s: dict[int, float] = {}
        """For each stage that has enough votes, the time from its first vote until then."""
        self._first_vote_times: dict[int, float] = {}

    def add_vote(self, stage: int, name: str, vote: Vote, now: float) -> None:
        self.votes[stage][name] = vote
        first_time = self._first_vote_times.setdefault(stage, now)
        if len(self.votes[stage]) == QUORUM_SIZE:
            self.quorum_waits_s.setdefault(stage, now - first_time)


class Committer:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet, log: LogAccess) -> None:
        self.phase = VotePhase.COLLECTING
        self.rerun_count = 0
        """Generations that step `head + 1` has lost to disagreements."""
        self.disagreeing_stages: tuple[int, ...] = ()
        self.tied_stages: tuple[int, ...] = ()
        self.quorum_waits_s: dict[int, float] = {}
        """Those of the head."""
        self._context = context
        self._state = state
        self._fleet = fleet
        self._log = log
        self._vote_sets: dict[tuple[int, int], _VoteSet] = {}
        """By step and generation."""
        self._disagreement_time = self._rerun_time = -math.inf

    def get_state_digest(self, stage: int, version: int) -> bytes | None:
        """Return the committed digest of `version`, if its record is in memory."""
        if version == 0:
            return self._context.manifest.stages[stage].initial_digest
        record = self._log.records.get(version)
        return None if record is None else record.results[stage].state_digest

    def has_enough_votes(self) -> bool:
        vote_set = self._vote_sets.get((self._state.head + 1, self._state.generation))
        return vote_set is not None and len(vote_set.quorum_waits_s) == self._context.job.stage_count

    def get_counted_votes(self) -> StepVotes:
        """Return the votes for `head + 1` in this generation from the holders of the stored membership."""
        vote_set = self._vote_sets.get((self._state.head + 1, self._state.generation))
        counted: StepVotes = [{} for _ in self._fleet.stages]
        for stage, stage_votes in enumerate(vote_set.votes if vote_set else ()):
            for worker in self._fleet.stages[stage].holders:
                vote = stage_votes.get(worker.member.name)
                if vote is not None and self._fleet.is_vote_current(worker, vote):
                    counted[stage][worker.member.name] = vote
        return counted

    def handle_vote(self, name: str, stage: int, vote: Vote) -> list[VoteCheck]:
        state = self._state
        if vote.step <= state.head:
            record = self._log.records.get(vote.step)
            # An earlier generation can have run the step with another specification.
            if record is not None and vote.generation >= record.generation:
                return self._check_vote(name, stage, vote, record)
        elif vote.step <= state.head + PIPELINE_DEPTH and vote.generation == state.generation:
            key = (vote.step, vote.generation)
            if key not in self._vote_sets:
                self._vote_sets[key] = _VoteSet(self._context.job.stage_count)
            self._vote_sets[key].add_vote(stage, name, vote, self._context.get_time())
        return []

    def handle_tick(self, step_time_s: float) -> list[VoteCheck]:
        """Decide whether votes disagree in a way that further votes will not resolve."""
        state, now = self._state, self._context.get_time()
        if self.phase is VotePhase.RERUN_DUE or (state.head + 1, state.generation) not in self._vote_sets:
            return []
        counted, parent_digests = self.get_counted_votes(), self._get_parent_digests()
        stages = votes.find_disagreeing_stages(counted, parent_digests)
        if not stages or votes.find_commit(counted, parent_digests) is not None:
            self.phase = VotePhase.COLLECTING
            return []
        if self.phase is VotePhase.COLLECTING:
            self.phase, self._disagreement_time = VotePhase.DISAGREEING, now
        have_all_voted = all(
            worker.member.name in stage_votes
            for stage, stage_votes in zip(self._fleet.stages, counted, strict=True)
            for worker in stage.get_live_holders()
        )
        has_waited = now - self._disagreement_time > max(TIMEOUTS.silence_s, step_time_s)
        backoff_s = compute_backoff(TIMEOUTS.tick_s, self.rerun_count, TIMEOUTS.demotion_s)
        if not (have_all_voted or has_waited) or now - self._rerun_time <= backoff_s:
            return []
        self.phase, self.disagreeing_stages = VotePhase.RERUN_DUE, tuple(stages)
        self.tied_stages = tuple(s for s in stages if votes.has_tie(counted[s], parent_digests[s]))
        return [
            VoteCheck(name, state.head + 1, is_faulty=True)
            for stage in self.tied_stages
            for name in votes.find_outvoted_workers(counted[stage], parent_digests[stage])
        ]

    def propose_commit(self) -> CommitRecord | None:
        state, step = self._state, self._state.head + 1
        if not self.has_enough_votes() or state.head - state.archived_step >= MAX_UNARCHIVED_STEPS:
            return None
        if (quorums := votes.find_commit(self.get_counted_votes(), self._get_parent_digests())) is None:
            return None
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

    def handle_commit(self, record: CommitRecord) -> list[VoteCheck]:
        self.quorum_waits_s = self._vote_sets[record.step, record.generation].quorum_waits_s
        self._reset_disagreement()
        vote_sets = [self._vote_sets.pop(key) for key in list(self._vote_sets) if key[0] == record.step]
        return [
            vote_check
            for vote_set in vote_sets
            for stage, stage_votes in enumerate(vote_set.votes)
            for name, vote in stage_votes.items()
            if self._fleet.find_voter(name, vote) is not None
            for vote_check in self._check_vote(name, stage, vote, record)
        ]

    def handle_rerun(self) -> None:
        state = self._state
        self.phase, self._rerun_time = VotePhase.COLLECTING, self._context.get_time()
        self.rerun_count += 1
        oldest_generation = state.generation - MAX_SILENT_RERUNS
        self._vote_sets = {
            key: vote_set for key, vote_set in self._vote_sets.items() if key[1] >= oldest_generation
        }
        self._context.report_incident(
            "votes_disagree",
            f"Votes for step {state.head + 1} disagree in {format_stages(self.disagreeing_stages)}; "
            "it runs again",
        )

    def discard_votes(self) -> None:
        """Forget all votes, because the specification of their step has changed."""
        self._vote_sets = {}
        self._reset_disagreement()

    def check_invariants(self) -> None:
        for step, generation in self._vote_sets:
            is_pending = 0 < step - self._state.head <= PIPELINE_DEPTH
            check_invariant(
                is_pending and generation <= self._state.generation, "votes are for pending steps"
            )

    def _get_parent_digests(self) -> list[bytes]:
        if self._state.head == 0:
            return [stage.initial_digest for stage in self._context.manifest.stages]
        return [result.state_digest for result in self._state.commits[self._state.head].results]

    def _check_vote(self, name: str, stage: int, vote: Vote, record: CommitRecord) -> list[VoteCheck]:
        result = record.results[stage]
        if vote.result == result and vote.reduction.encode() == record.reduction.encode():
            # A vote of an earlier generation was rolled back, so its step record may be gone.
            return (
                [] if vote.generation < record.generation else [VoteCheck(name, vote.step, is_faulty=False)]
            )
        self._context.environment.log_event("vote_differs", worker=name, step=vote.step)
        parent_digest = self.get_state_digest(stage, vote.step - 1)
        is_faulty = parent_digest is not None and votes.is_vote_faulty(
            vote, parent_digest, result, record.reduction
        )
        return [VoteCheck(name, vote.step, is_faulty=True)] if is_faulty else []

    def _reset_disagreement(self) -> None:
        self.phase, self.rerun_count = VotePhase.COLLECTING, 0
        self.disagreeing_stages = self.tied_stages = ()
