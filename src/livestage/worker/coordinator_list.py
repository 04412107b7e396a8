"""The coordinators that a worker knows: those of its configuration, until one announces others."""

from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.nodes import CoordinatorEndpoint
from livestage.worker.actions import Outbox, SetAddress


class CoordinatorList:
    def __init__(self, outbox: Outbox, configured_endpoints: tuple[CoordinatorEndpoint, ...]) -> None:
        self.version = 0
        self.names: list[str] = []
        """Changed in place, since a session shares it."""
        self._outbox = outbox
        self._configured_endpoints = configured_endpoints

    def adopt_set(self, coordinator_set: CoordinatorSet) -> None:
        self.version = coordinator_set.version
        endpoints = coordinator_set.endpoints if self.version else self._configured_endpoints
        self.names[:] = [endpoint.name for endpoint in endpoints]
        for endpoint in endpoints:
            self._outbox.add_action(SetAddress(endpoint.name, endpoint.address))
