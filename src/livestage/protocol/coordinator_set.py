"""Which coordinators a job has, and the steps by which that changes.

    absent <-> non-voter <-> voter

Each step is one transaction and moves one coordinator, so a majority of the old voters intersects every
majority of the new ones. A non-voter stores everything, and counts toward no majority. A coordinator at
another address is another coordinator: the old one is removed before the new one is added.
"""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import CoordinatorEndpoint, split_address
from livestage.protocol.text import format_names

MAX_COORDINATOR_COUNT = 7


class CoordinatorSet(Struct, frozen=True):
    version: int = 0
    """0 until the first change. Each node then takes the set from its configuration file."""
    endpoints: tuple[CoordinatorEndpoint, ...] = ()
    voters: tuple[str, ...] = ()
    store_endpoints: tuple[str, ...] = ()
    """etcd's client URLs. If empty, the configured ones apply."""

    @classmethod
    def from_config(cls, endpoints: tuple[CoordinatorEndpoint, ...]) -> "CoordinatorSet":
        return cls(0, endpoints, tuple(endpoint.name for endpoint in endpoints))

    def is_majority(self, names: Iterable[str]) -> bool:
        return 2 * len(set(names).intersection(self.voters)) > len(self.voters)

    def find_endpoint(self, name: str | None) -> CoordinatorEndpoint | None:
        return next((endpoint for endpoint in self.endpoints if endpoint.name == name), None)


class CoordinatorChangeRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """Asks for the next step toward a set in which exactly `endpoints` vote."""

    endpoints: Annotated[
        tuple[CoordinatorEndpoint, ...], Meta(min_length=1, max_length=MAX_COORDINATOR_COUNT)
    ]
    store_endpoints: Annotated[tuple[str, ...], Meta(max_length=MAX_COORDINATOR_COUNT)] = ()
    is_removal_only: bool = False
    version: int | None = None
    """That of the last response. With another than the stored one, as after a delay, nothing changes."""


class CoordinatorChangeProgress(Struct, frozen=True):
    version: int
    is_complete: bool = False
    waiting_for: str | None = None


def plan_next_set(current: CoordinatorSet, request: CoordinatorChangeRequest) -> CoordinatorSet | None:
    """Return the set after the next step, or `None` if `request` needs no more."""
    _validate_endpoints(request.endpoints)
    voters = {endpoint for endpoint in current.endpoints if endpoint.name in current.voters}
    changed_names = sorted({endpoint.name for endpoint in voters.symmetric_difference(request.endpoints)})
    if len(changed_names) > 1:
        raise InvalidInputError(
            f"coordinators differs from the job's in {format_names(changed_names)}: change one at a time. "
            f"The job has {', '.join(sorted(f'{item.name} at {item.address}' for item in voters))}"
        )
    successor = replace(current, version=current.version + 1)
    obsolete = [endpoint for endpoint in current.endpoints if endpoint not in request.endpoints]
    for endpoint in obsolete:
        if endpoint in voters:
            return replace(successor, voters=tuple(name for name in current.voters if name != endpoint.name))
    if obsolete or current.version == 0 or current.store_endpoints != request.store_endpoints:
        endpoints = tuple(endpoint for endpoint in current.endpoints if endpoint not in obsolete)
        return replace(successor, endpoints=endpoints, store_endpoints=request.store_endpoints)
    for endpoint in () if request.is_removal_only else request.endpoints:
        if endpoint not in current.endpoints:
            return replace(successor, endpoints=(*current.endpoints, endpoint))
        if endpoint not in voters:
            return replace(successor, voters=(*current.voters, endpoint.name))
    return None


def _validate_endpoints(endpoints: tuple[CoordinatorEndpoint, ...]) -> None:
    names = [endpoint.name for endpoint in endpoints]
    if len(set(names)) < len(names):
        raise InvalidInputError(f"endpoints has the names {names}: expected each once")
    for endpoint in endpoints:
        split_address(endpoint.address)
        split_address(endpoint.api_address)
