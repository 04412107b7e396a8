"""Asks a majority of coordinators whether a term is still current.

A store that was rolled back can confirm the term of a deposed leader. The copies cannot: a successor's term
starts only after a majority of them has accepted it.
"""

from collections.abc import Callable

from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.context import Context
from livestage.protocol.replication import ConfirmTerm, TermConfirmed


class TermConfirmer:
    def __init__(self, context: Context, peers: Peers) -> None:
        self._context = context
        self._peers = peers
        self._request_count = 0
        self._requests: dict[ConfirmTerm, tuple[set[str], Callable[[bool], None]]] = {}
        """For each, the coordinators that have confirmed it, and its callback."""

    def request_confirmation(self, term: int, callback: Callable[[bool], None]) -> None:
        """Pass true once a majority had `term` after this call, and false once no majority is live."""
        self._request_count += 1
        request = ConfirmTerm(term, self._context.incarnation, self._request_count)
        self._requests[request] = (set(), callback)
        self._send_request(request)
        self.handle_confirmation(self._context.name, TermConfirmed(request))

    def handle_confirmation(self, sender: str, confirmation: TermConfirmed) -> None:
        if confirmation.request in self._requests:
            names, callback = self._requests[confirmation.request]
            names.add(sender)
            if self._context.coordinator_set.is_majority(names):
                del self._requests[confirmation.request]
                callback(True)

    def handle_tick(self) -> None:
        for request in list(self._requests):
            if self._peers.has_majority():
                self._send_request(request)
            else:
                _, callback = self._requests.pop(request)
                callback(False)

    def discard_requests(self) -> None:
        self._requests.clear()

    def _send_request(self, request: ConfirmTerm) -> None:
        for peer in self._context.peer_names:
            self._context.environment.send(peer, request)
