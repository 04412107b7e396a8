"""Gives a job of an earlier release the current `compute_version`, by a revision with no other change."""

import math

from msgspec.structs import replace

from livestage.coordinator.context import Context
from livestage.coordinator.errors import ConflictError
from livestage.coordinator.leader.fleet import Fleet, count_hosts
from livestage.coordinator.leader.revisions import Revisions
from livestage.coordinator.schema import StoredState
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import COMPUTE_VERSION
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.releases import resolve_import_seeds
from livestage.protocol.revisions import describe_legacy_revision

RETRY_INTERVAL_S = 3600.0
"""Between failed trials, each of which builds every stage again."""


class ComputeUpgrade:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet, revisions: Revisions) -> None:
        self._context = context
        self._error: str | None = None
        self._state = state
        self._fleet = fleet
        self._revisions = revisions
        self._retry_time = -math.inf
        self._attempt_id: int | None = None

    def get_error(self) -> str | None:
        """Return why the last trial failed, unless the job has the revision by now."""
        return None if self._context.job.has_compute_fixes else self._error

    def handle_tick(self) -> None:
        context, proposal = self._context, self._revisions.proposal
        if context.job.has_compute_fixes or context.get_time() < self._retry_time:
            return
        if proposal is not None and proposal.proposal_id != self._attempt_id:
            return
        if proposal is not None or self._has_current_holders():
            self._propose_revision(is_new=proposal is None)

    def _has_current_holders(self) -> bool:
        """A trial needs a loaded state, and would delay a stage that is recovering."""
        return all(
            count_hosts(w for w in stage.get_live_holders() if w.version >= self._state.head) >= QUORUM_SIZE
            for stage in self._fleet.stages
        )

    def _propose_revision(self, is_new: bool) -> None:
        context, manifest = self._context, self._context.manifest
        if is_new or self._attempt_id is None:
            self._attempt_id = context.environment.random.getrandbits(62)
        config = replace(
            manifest.config, compute_version=COMPUTE_VERSION, uses_import_seeds=resolve_import_seeds(manifest)
        )
        revised = replace(
            manifest,
            config=config,
            revision=(manifest.revision or 0) + 1,
            legacy_revision=describe_legacy_revision(manifest, config.options),
        )
        try:
            self._revisions.handle_request(revised, self._attempt_id, should_apply=True, is_automatic=True)
        except (ConflictError, InvalidInputError) as error:
            self._error = str(error)
            self._retry_time = context.get_time() + RETRY_INTERVAL_S
            self._report_wait(f"{error}; correct that, and run `livestage update`")

    def _report_wait(self, reason: str) -> None:
        self._context.report_incident(
            "control", f"The job does not have compute_version {COMPUTE_VERSION} yet, because {reason}"
        )
