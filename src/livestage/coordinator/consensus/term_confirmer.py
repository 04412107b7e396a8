"""Asks other nodes whether a term is still current.

A store that was rolled back can confirm the term of a deposed leader. The copies cannot: a successor's term
starts only after a majority of them has accepted it.

Without a majority, the members of one stage can still show that no successor has committed a step, since it
needs the votes or the state of one of them. That keeps the status available while coordinators are down.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.context import Context
from livestage.protocol.messages import Role
from livestage.protocol.replication import ConfirmTerm, TermConfirmed

STAGE_TIMEOUT_S = 1.0
ASKED_STAGE_COUNT = 3


class _Request(NamedTuple):
    confirmed_names: set[str]
    is_stage_sufficient: bool
    start_time: float
    callback: Callable[[bool], None]


class TermConfirmer:
    def __init__(self, context: Context, peers: Peers, copy: StoreCopy) -> None:
        self._context = context
        self._peers = peers
        self._copy = copy
        self._request_count = 0
        self._requests: dict[ConfirmTerm, _Request] = {}

    def request_confirmation(
        self, term: int, is_stage_sufficient: bool, callback: Callable[[bool], None]
    ) -> None:
        """Pass true once enough nodes had `term` after this call, and false once too few are live."""
        self._request_count += 1
        message = ConfirmTerm(term, self._context.incarnation, self._request_count)
        self._requests[message] = _Request(set(), is_stage_sufficient, self._context.get_time(), callback)
        self._send_request(message, self._context.peer_names)
        self.handle_confirmation(self._context.name, TermConfirmed(message))

    def handle_confirmation(self, sender: str, confirmation: TermConfirmed) -> None:
        if (request := self._requests.get(confirmation.request)) is None:
            return
        names, is_worker = (
            request.confirmed_names,
            self._context.coordinator_set.find_endpoint(sender) is None,
        )
        names.add(sender)
        if self._context.coordinator_set.is_majority(names) or (
            is_worker and request.is_stage_sufficient and any(map(names.issuperset, self._list_stages()))
        ):
            del self._requests[confirmation.request]
            request.callback(True)

    def handle_tick(self) -> None:
        workers = self._select_workers() if self._requests else []
        for message, request in list(self._requests.items()):
            asked_workers = workers if request.is_stage_sufficient else []
            is_stage_awaited = (
                asked_workers and self._context.get_time() < request.start_time + STAGE_TIMEOUT_S
            )
            if self._peers.has_majority() or is_stage_awaited:
                self._send_request(message, self._context.peer_names + asked_workers)
            elif self._requests.pop(message, None) is not None:
                request.callback(False)

    def discard_requests(self) -> None:
        self._requests.clear()

    def _list_stages(self) -> list[list[str]]:
        """Return the holders and learners of each stage that has any."""
        stages: dict[int | None, list[str]] = defaultdict(list)
        for member in self._copy.get_state().members:
            if member.role in (Role.HOLDER, Role.LEARNER):
                stages[member.stage].append(member.name)
        return list(stages.values())

    def _select_workers(self) -> list[str]:
        heard_workers = set(self._peers.list_workers())
        stages = list(filter(heard_workers.issuperset, self._list_stages()))
        stages = self._context.environment.random.sample(stages, min(ASKED_STAGE_COUNT, len(stages)))
        return [name for names in stages for name in names]

    def _send_request(self, message: ConfirmTerm, recipients: list[str]) -> None:
        for name in recipients:
            self._context.environment.send(name, message)
