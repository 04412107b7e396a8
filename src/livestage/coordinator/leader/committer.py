"""Collects votes, and proposes the commit of the next step, or a new generation if its votes disagree.

collecting -> disagreeing -> rerun due -> collecting        Any phase ends with the step's commit.
"""

import enum
import math
from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from livestage.coordinator import shard_votes, votes
from livestage.coordinator.context import Context
from livestage.coordinator.leader.controls import create_step_spec, get_step_controls
from livestage.coordinator.leader.fleet import Fleet
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.schema import StoredState
from livestage.protocol.errors import check_invariant
from livestage.protocol.messages import Vote
from livestage.protocol.quorum import QUORUM_SIZE, Hosts
from livestage.protocol.records import CommitRecord, Rollback, StepSpec
from livestage.protocol.text import format_stages
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff
from livestage.storage.log import compute_genesis_hash

MAX_UNARCHIVED_STEPS = 256
"""Commits wait while this many records are in the metadata store."""
MAX_SILENT_RERUNS = 4
"""The votes of this many generations are kept, and more reruns of one step are a halt."""
MAX_CONFIRMED_STEPS = 4
"""The shards and sums in late votes are checked for this many steps."""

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

    def __init__(self, stage_count: int, spec: StepSpec, computation_count: int) -> None:
        self.plan = spec.full_plan
        self.spec_digest = spec.compute_digest()
        self.votes: StepVotes = [{} for _ in range(stage_count)]
        self.quorum_waits_s: dict[int, float] = {}
        """For each stage that has enough votes, the time from its first vote until then."""
        self.confirmed_results: list[shard_votes.ConfirmedResults] = []
        """By stage, those of the last proposed commit of a sharded step."""
        self._computation_count = computation_count
        self._first_vote_times: dict[int, float] = {}
        self._tallies: dict[int, shard_votes.StageTally] = {}

    @property
    def is_sharded(self) -> bool:
        return self.plan.shard_count > 1

    def add_vote(self, stage: int, name: str, vote: Vote, now: float) -> None:
        self.votes[stage][name] = vote
        first_time = self._first_vote_times.setdefault(stage, now)
        if stage in self.quorum_waits_s or len(self.votes[stage]) < QUORUM_SIZE:
            return
        if not self.is_sharded or shard_votes.has_all_computations(
            self.votes[stage], self.plan, self._computation_count
        ):
            self.quorum_waits_s[stage] = now - first_time

    def get_tallies(
        self, counted: StepVotes, parent_digests: list[bytes], hosts: list[Hosts]
    ) -> list[shard_votes.StageTally]:
        """A stage's tally is reused until its counted votes or their servers change."""
        for stage, stage_votes in enumerate(counted):
            tally = self._tallies.get(stage)
            if tally is None or (tally.votes, tally.hosts) != (stage_votes, hosts[stage]):
                self._tallies[stage] = shard_votes.StageTally(
                    stage_votes, parent_digests[stage], self.plan, self._computation_count, hosts[stage]
                )
        return list(self._tallies.values())


class Committer:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet, log: LogAccess) -> None:
        self.phase = VotePhase.COLLECTING
        self.rerun_count = 0
        """Generations that step `head + 1` has lost to disagreements."""
        self.disagreeing_stages: tuple[int, ...] = ()
        self.tied_stages: tuple[int, ...] = ()
        self.quorum_waits_s: dict[int, float] = {}
        """Those of the head."""
        self.undecided_counts: dict[int, Counter[int]] = {}
        """By stage and shard, the runs of step `head + 1` that left the shard or its sums undecided."""
        self._context = context
        self._state = state
        self._fleet = fleet
        self._log = log
        self._vote_sets: dict[tuple[int, int], _VoteSet] = {}
        """By step and generation."""
        self._confirmed_results: dict[int, list[shard_votes.ConfirmedResults]] = {}
        """By step and stage."""
        self._disagreement_time = self._rerun_time = -math.inf

    def get_state_digest(self, stage: int, version: int) -> bytes | None:
        """Return the committed digest of `version`, if its record is in memory."""
        if version == 0:
            return self._context.manifest.stages[stage].initial_digest
        record = self._log.records.get(version)
        is_known = record is not None and version >= self._state.settings.split_step
        return record.results[stage].state_digest if record and is_known else None

    def has_votes(self) -> bool:
        return (self._state.head + 1, self._state.generation) in self._vote_sets

    def find_unconfirmed_groups(self, stage: int) -> set[int]:
        """Return the shards and reducer groups of step `head + 1` that too few votes of `stage` have."""
        plan = create_step_spec(self._state, self._state.head + 1, self._context.manifest).full_plan
        if plan.shard_count == 1:
            return set()
        computation_count = self._context.job.computations_per_shard
        stage_votes, hosts = self._get_stage_votes(stage), self._fleet.stages[stage].get_hosts()
        return set(shard_votes.iterate_unconfirmed_groups(stage_votes, plan, computation_count, hosts))

    def has_enough_votes(self) -> bool:
        vote_set = self._vote_sets.get((self._state.head + 1, self._state.generation))
        return vote_set is not None and len(vote_set.quorum_waits_s) == self._context.job.stage_count

    def get_counted_votes(self) -> StepVotes:
        """Return the votes for `head + 1` in this generation from the holders of the stored membership."""
        return list(map(self._get_stage_votes, range(len(self._fleet.stages))))

    def handle_vote(self, name: str, stage: int, vote: Vote) -> list[VoteCheck]:
        state = self._state
        if vote.step <= state.head:
            record = self._log.records.get(vote.step)
            if (
                record is not None
                and vote.generation >= record.generation
                and vote.step > state.settings.split_step
            ):
                is_same_spec = vote.spec_digest == record.spec.compute_digest()
                return self._check_vote(name, stage, vote, record) if is_same_spec else []
        elif (
            vote.step <= min(state.last_step, state.head + self._context.job.pipeline_depth)
            and vote.generation == state.generation
        ):
            key, job = (vote.step, vote.generation), self._context.job
            if (vote_set := self._vote_sets.get(key)) is None:
                spec = create_step_spec(state, vote.step, self._context.manifest)
                vote_set = _VoteSet(job.stage_count, spec, job.computations_per_shard)
            if vote.spec_digest != vote_set.spec_digest:
                self._context.environment.log_event("vote_has_other_spec", worker=name, step=vote.step)
            elif shard_votes.is_vote_well_formed(vote, vote_set.plan):
                self._vote_sets[key] = vote_set
                vote_set.add_vote(stage, name, vote, self._context.get_time())
        return []

    def handle_tick(self, step_latency_s: float, is_copy_awaited: bool) -> list[VoteCheck]:
        """Decide whether votes disagree in a way that further votes will not resolve."""
        state, now = self._state, self._context.get_time()
        if self.phase is VotePhase.RERUN_DUE or (state.head + 1, state.generation) not in self._vote_sets:
            return []
        counted, parent_digests = self.get_counted_votes(), self._get_parent_digests()
        vote_set = self._vote_sets[state.head + 1, state.generation]
        hosts = self._list_hosts()
        if tallies := vote_set.get_tallies(counted, parent_digests, hosts) if vote_set.is_sharded else []:
            stages = shard_votes.find_disagreeing_stages(tallies)
        else:
            stages = votes.find_disagreeing_stages(counted, parent_digests)
        if not stages or self._find_commit(counted) is not None:
            self.phase = VotePhase.COLLECTING
            return []
        if self.phase is VotePhase.COLLECTING:
            self.phase, self._disagreement_time = VotePhase.DISAGREEING, now
        if is_copy_awaited and self.rerun_count > 1 and now - self._rerun_time < TIMEOUTS.hang_s:
            self._disagreement_time = now  # The streams of further runs would only delay the copy.
            return []
        have_all_voted = all(
            worker.member.name in stage_votes
            for stage, stage_votes in zip(self._fleet.stages, counted, strict=True)
            for worker in stage.get_live_holders()
        )
        has_waited = now - self._disagreement_time > max(TIMEOUTS.silence_s, step_latency_s)
        backoff_s = compute_backoff(TIMEOUTS.tick_s, self.rerun_count, TIMEOUTS.demotion_s)
        if not (have_all_voted or has_waited) or now - self._rerun_time <= backoff_s:
            return []
        self.phase, self.disagreeing_stages = VotePhase.RERUN_DUE, tuple(stages)
        tied_groups = {stage: tallies[stage].find_tied_groups() for stage in stages if tallies}
        for stage, groups in tied_groups.items():
            self.undecided_counts.setdefault(stage, Counter()).update(
                groups | self.find_unconfirmed_groups(stage)
            )
        self.tied_stages = tuple(
            s for s in stages if tied_groups.get(s) or votes.has_tie(counted[s], parent_digests[s])
        )
        return [
            VoteCheck(name, state.head + 1, is_faulty=True)
            for stage in self.tied_stages
            for name in votes.find_outvoted_workers(counted[stage], parent_digests[stage], hosts[stage])
            + (tallies[stage].find_outvoted_workers() if tallies else [])
        ]

    def propose_commit(self) -> CommitRecord | None:
        state, step = self._state, self._state.head + 1
        if not self.has_enough_votes() or state.head - state.archived_step >= MAX_UNARCHIVED_STEPS:
            return None
        if (commit := self._find_commit(self.get_counted_votes())) is None:
            return None
        quorums, self._vote_sets[step, state.generation].confirmed_results = commit
        if (rollback := state.get_pending_rollback()) and not self._is_restored(rollback.target, quorums):
            return None
        job_id = self._context.manifest.job_id
        return CommitRecord(
            previous_hash=state.commits[state.head].compute_hash()
            if state.head
            else compute_genesis_hash(job_id),
            batch=state.get_batch_record(step),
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
        committed_set = self._vote_sets[record.step, record.generation]
        self.quorum_waits_s = committed_set.quorum_waits_s
        self._confirmed_results[record.step] = committed_set.confirmed_results
        self._confirmed_results.pop(record.step - MAX_CONFIRMED_STEPS, None)
        self._reset_disagreement()
        vote_sets = [self._vote_sets.pop(key) for key in list(self._vote_sets) if key[0] == record.step]
        return [
            vote_check
            for vote_set in vote_sets
            if vote_set.spec_digest == committed_set.spec_digest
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
            is_pending = 0 < step - self._state.head <= self._context.job.pipeline_depth
            check_invariant(
                is_pending and generation <= self._state.generation, "votes are for pending steps"
            )

    def _is_restored(self, target: Rollback, quorums: list[votes.Quorum]) -> bool:
        """No holder can compute a rollback's step by itself, so every possible survivor must have it."""
        return all(
            quorum.result.state_digest == digest
            and len(quorum.voters) == len(stage.holders)
            and not any(w.member.has_unconfirmed_exit for w in stage.learners + stage.former_members)
            for quorum, digest, stage in zip(quorums, target.state_digests, self._fleet.stages, strict=True)
        )

    def _get_stage_votes(self, stage: int) -> dict[str, Vote]:
        counted = {}
        if (vote_set := self._vote_sets.get((self._state.head + 1, self._state.generation))) is not None:
            for worker in self._fleet.stages[stage].holders:
                vote = vote_set.votes[stage].get(worker.member.name)
                if vote is not None and self._fleet.is_vote_current(worker, vote):
                    counted[worker.member.name] = vote
        return counted

    def _find_commit(
        self, counted: StepVotes
    ) -> tuple[list[votes.Quorum], list[shard_votes.ConfirmedResults]] | None:
        vote_set = self._vote_sets[self._state.head + 1, self._state.generation]
        parent_digests, agreements = self._get_parent_digests(), []
        if vote_set.is_sharded:
            tallies = vote_set.get_tallies(counted, parent_digests, self._list_hosts())
            agreements = shard_votes.find_commit(tallies) or []
            quorums = [item.quorum for item in agreements]
        else:
            hosts = {name: host for stage_hosts in self._list_hosts() for name, host in stage_hosts.items()}
            quorums = votes.find_commit(counted, parent_digests, hosts) or []
        return (quorums, [item.confirmed_results for item in agreements]) if quorums else None

    def _list_hosts(self) -> list[Hosts]:
        return [stage.get_hosts() for stage in self._fleet.stages]

    def _get_parent_digests(self) -> list[bytes]:
        if self._state.head == 0:
            return [stage.initial_digest for stage in self._context.manifest.stages]
        return [result.state_digest for result in self._state.commits[self._state.head].results]

    def _check_vote(self, name: str, stage: int, vote: Vote, record: CommitRecord) -> list[VoteCheck]:
        result, parent_digest = record.results[stage], self.get_state_digest(stage, vote.step - 1)
        if record.spec.is_sharded:
            result = replace(result, forward_output=b"")
        confirmed = self._confirmed_results.get(vote.step)
        if confirmed and vote.parent_digest == parent_digest and confirmed[stage].contradicts_vote(vote):
            self._context.environment.log_event("vote_differs", worker=name, step=vote.step)
            return [VoteCheck(name, vote.step, is_faulty=True)]
        if vote.result == result and vote.reduction.encode() == record.reduction.encode():
            # A vote of an earlier generation was rolled back, so its step record may be gone.
            return (
                [] if vote.generation < record.generation else [VoteCheck(name, vote.step, is_faulty=False)]
            )
        self._context.environment.log_event("vote_differs", worker=name, step=vote.step)
        is_faulty = parent_digest is not None and votes.is_vote_faulty(
            vote, parent_digest, result, record.reduction
        )
        return [VoteCheck(name, vote.step, is_faulty=True)] if is_faulty else []

    def _reset_disagreement(self) -> None:
        self.phase, self.rerun_count = VotePhase.COLLECTING, 0
        self.disagreeing_stages = self.tied_stages = ()
        self.undecided_counts = {}
