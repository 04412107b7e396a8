"""Gives a job of an earlier release the current `compute_version`, by a revision before its next step.

    waiting for holders -> trying -> stored
                           trying -> refused (the job is halted) -> trying

The workers' trial loads each stage's state by the new rules. If it fails, the job keeps its revision and its
state, and `livestage update` can correct the model. See journal/contract-upgrade.md.
"""

import math
from collections import Counter

from livestage.coordinator.context import Context
from livestage.coordinator.errors import ConflictError
from livestage.coordinator.leader.fleet import Fleet, count_hosts
from livestage.coordinator.leader.revisions import Revisions
from livestage.coordinator.schema import StoredState
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobManifest
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.revisions import create_upgraded_manifest
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff

MAX_RETRY_INTERVAL_S = 600.0
"""Between failed trials, each of which builds every stage again. A failure may be a lack of memory."""


class ComputeUpgrade:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet, revisions: Revisions) -> None:
        self._context = context
        self._state = state
        self._fleet = fleet
        self._revisions = revisions
        self._error: str | None = None
        self._failure_count = 0
        self._retry_time = -math.inf
        self._attempt: tuple[int, JobManifest] | None = None

    def get_error(self) -> str | None:
        """Return why the last trial failed, unless the job has the revision by now."""
        return self._error if self._context.job.needs_upgrade else None

    def limit_steps(self, last_step: int) -> int:
        """A rollback and its skipped steps run no model code, and a revision waits for them."""
        if not self._context.job.needs_upgrade:
            return last_step
        return min(last_step, max(self._state.head, self._state.settings.last_skipped_step))

    def handle_tick(self) -> None:
        context, proposal = self._context, self._revisions.proposal
        if not context.job.needs_upgrade or context.get_time() < self._retry_time:
            return
        if proposal is None and self._has_current_holders():
            manifest = create_upgraded_manifest(
                context.initial_manifest, context.manifest, self._find_hash_seed()
            )
            self._attempt = context.environment.random.getrandbits(62), manifest
        elif proposal is None or self._attempt is None or proposal.proposal_id != self._attempt[0]:
            return
        try:
            self._revisions.handle_request(
                self._attempt[1], self._attempt[0], should_apply=True, is_automatic=True
            )
        except (ConflictError, InvalidInputError) as error:
            self._error = str(error)
            delay_s = compute_backoff(TIMEOUTS.demotion_s, self._failure_count, MAX_RETRY_INTERVAL_S)
            self._retry_time, self._failure_count = context.get_time() + delay_s, self._failure_count + 1

    def _has_current_holders(self) -> bool:
        """A trial needs a loaded state, and would delay a stage that is recovering."""
        return all(
            count_hosts(w for w in stage.get_live_holders() if w.version >= self._state.head) >= QUORUM_SIZE
            for stage in self._fleet.stages
        )

    def _find_hash_seed(self) -> int:
        """Without a recorded seed, each worker has trained with its own. Most of them decide."""
        heartbeats = (worker.heartbeat for stage in self._fleet.stages for worker in stage.get_live_holders())
        counts = Counter(heartbeat.hash_seed for heartbeat in heartbeats if heartbeat is not None)
        return max(sorted(counts), key=counts.__getitem__, default=0)
