"""Stores the steps of `protocol.coordinator_set`.

Batches and log entries are not in the store, so a majority of copies does not imply them. The voters
therefore change only in a transaction before which a majority of the new voters has all of both. While such
a step waits, for about one heartbeat, no batch is accepted and no record is archived.
"""

from collections.abc import Callable

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus.peers import WORKER_TIMEOUT_S, Peers
from livestage.coordinator.context import Context
from livestage.coordinator.errors import ConflictError
from livestage.coordinator.readiness import MAX_EVIDENCE_WAIT_S
from livestage.coordinator.schema import StoredState, encode_value
from livestage.coordinator.stop_safety import check_successor
from livestage.coordinator.transactions import Draft
from livestage.protocol.coordinator_set import (
    CoordinatorChangeProgress,
    CoordinatorChangeRequest,
    CoordinatorSet,
    plan_next_set,
)
from livestage.protocol.status import ClusterFacts
from livestage.protocol.text import format_names
from livestage.protocol.timeouts import TIMEOUTS


class CoordinatorChanges:
    def __init__(self, context: Context, state: StoredState, peers: Peers) -> None:
        self._context = context
        self._state = state
        self._peers = peers
        self._effective_set = context.coordinator_set
        """The context has a new set earlier: as soon as this coordinator's copy has it."""
        self._proposal: CoordinatorSet | None = None
        self._proposal_deadline = 0.0
        self._probe: tuple[float, int, int] | None = None
        """The time at which the next change of voters was first requested, with the head and tail then."""
        self._request_time = 0.0

    def handle_request(
        self, request: CoordinatorChangeRequest, get_facts: Callable[[], ClusterFacts]
    ) -> CoordinatorChangeProgress:
        current, now = self._effective_set, self._context.get_time()
        if now - self._request_time > TIMEOUTS.demotion_s:  # The command that requested the probe has ended.
            self._probe = None
        self._request_time = now
        if self._proposal is not None or request.version != current.version:
            return CoordinatorChangeProgress(current.version)
        if (proposal := plan_next_set(current, request)) is None:
            return CoordinatorChangeProgress(current.version, is_complete=True)
        if proposal.voters != current.voters:
            if self._probe is None:
                request_time = self._context.readiness.request_coordinator_probe()
                self._probe = (request_time, self._state.head, self._state.tail)
            wait_s = now - self._probe[0]
            problems = {name: problem for name in proposal.voters if (problem := self._find_problem(name))}
            is_final = wait_s > MAX_EVIDENCE_WAIT_S or not proposal.is_majority(
                set(proposal.voters) - set(problems)
            )
            problems = self._find_missing_evidence(proposal, *self._probe) | problems
            reasons = "; ".join(f"{name} {problem}" for name, problem in problems.items())
            has_majority = proposal.is_majority(name for name in proposal.voters if name not in problems)
            if len(proposal.voters) < len(current.voters) and not has_majority and is_final:
                raise ConflictError(
                    "no healthy majority of coordinators would remain: "
                    f"{reasons or 'add another coordinator first'}"
                )
            if not has_majority or problems.keys() - current.voters:
                return CoordinatorChangeProgress(current.version, waiting_for=reasons)
            if self._context.name not in proposal.voters:
                if wait_s <= WORKER_TIMEOUT_S + TIMEOUTS.lag_s:  # Followers then report every lost link.
                    return CoordinatorChangeProgress(current.version)
                facts = get_facts()
                remaining = tuple(item for item in facts.coordinators if item.name in proposal.voters)
                if reason := next(
                    check_successor(replace(facts, coordinators=remaining), set(), {facts.leader}, set()),
                    None,
                ):
                    raise ConflictError(reason)
        self._probe = None
        self._proposal, self._proposal_deadline = proposal, self._context.get_time() + TIMEOUTS.silence_s
        return CoordinatorChangeProgress(current.version)

    def should_release_term(self) -> bool:
        """A leader leaves its own removal to its successor."""
        return self._context.name not in (self._proposal or self._effective_set).voters

    def add_change(self, draft: Draft) -> bool:
        """Return whether a step waits or is in `draft`, which then may neither accept nor archive."""
        if self._context.get_time() > self._proposal_deadline:
            self._proposal = None
        if (proposal := self._proposal) is None or self.should_release_term():
            return False
        if proposal.voters == self._effective_set.voters or proposal.is_majority(self._list_complete_disks()):
            key = schema.SETTINGS_VERSION_KEY
            draft.counters[key] = self._state.counters[key] + 1
            draft.puts[schema.COORDINATORS_KEY] = encode_value(proposal)
            draft.on_applied.append(lambda: self._handle_applied(proposal))
        return True

    def _handle_applied(self, applied: CoordinatorSet) -> None:
        if applied.voters != self._effective_set.voters:
            message = f"An operator changed the coordinators to {format_names(sorted(applied.voters))}"
            self._context.report_incident("control", message)
        self._effective_set, self._proposal = applied, None

    def _list_complete_disks(self) -> list[str]:
        state = self._state
        return [
            name
            for name, heartbeat in self._peers.get_live_coordinators().items()
            if heartbeat.is_copy_counted
            and heartbeat.copy_leadership == (state.term, state.leadership.incarnation)
            and heartbeat.status.last_log_step >= state.archived_step
            and heartbeat.last_batch_step >= state.tail
        ]

    def _find_missing_evidence(
        self, proposal: CoordinatorSet, request_time: float, head: int, tail: int
    ) -> dict[str, str]:
        readiness, heartbeats = self._context.readiness, self._peers.get_live_coordinators()
        return {
            name: problem
            for name in proposal.voters
            if (problem := readiness.find_coordinator_problem(heartbeats.get(name), request_time, head, tail))
        }

    def _find_problem(self, name: str) -> str | None:
        heartbeat = self._peers.get_live_coordinators().get(name)
        if heartbeat is None or self._context.name in heartbeat.status.unreachable_coordinators:
            return "does not answer"
        if (status := heartbeat.status).disk_problem is not None:
            return f"has a disk problem ({status.disk_problem})"
        if heartbeat.is_copy_blocked or not status.has_complete_log:
            return f"is copying the log, and is at step {status.last_log_step}"
        return None
