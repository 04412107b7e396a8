"""Offers stage states to learners, which pull them as in a migration."""

import contextlib
import time
from collections.abc import Callable, Mapping
from functools import partial
from typing import TYPE_CHECKING

from livestage.client.errors import UnavailableError
from livestage.client.peer import Peer
from livestage.protocol.errors import LivestageError
from livestage.protocol.quorum import QUORUM_SIZE, get_host
from livestage.protocol.state import StateImage
from livestage.protocol.status import ClusterStatus
from livestage.transfer.offers import OFFER_INTERVAL_S, OfferServer

if TYPE_CHECKING:
    from livestage.client.client import Client

DEFAULT_PROGRESS_TIMEOUT_S = 120.0
STATUS_TIMEOUT_S = 1.0


def count_current_holders(status: ClusterStatus) -> list[int]:
    """Return, for each stage, the number of servers with a live holder that has the head."""
    hosts = {w.name: get_host(w.address) for w in status.workers if w.durable_version >= status.head}
    return [stage.count_copies(hosts.keys() & stage.holders, hosts) for stage in status.stages]


def offer_states(
    client: "Client",
    version: int,
    images: Mapping[int, StateImage],
    timeout_s: float = DEFAULT_PROGRESS_TIMEOUT_S,
    on_progress: Callable[[int, int], None] | None = None,
) -> None:
    """Serve each stage's image of `version` until two servers hold the stage, or a later step commits.

    Learners check an offer against the commit record. `timeout_s` limits the time without a read.
    `on_progress` receives the number of stages finished and the total.
    """
    status = client.get_status()
    with Peer(client.config.tls, client.get_manifest().job_id) as peer:
        server = peer.call(lambda: OfferServer(peer.environment, version, images))
        peer.call(lambda: peer.environment.set_message_handler(server.handle_message))
        while status.head <= version:
            holder_counts = count_current_holders(status)
            stages = [stage for stage in images if holder_counts[stage] < QUORUM_SIZE]
            if on_progress is not None:
                on_progress(len(images) - len(stages), len(images))
            if not stages:
                return
            if time.monotonic() - peer.call(lambda: max(server.read_times.values())) > timeout_s:
                raise LivestageError(
                    f"no learner read step {version} for timeout_s = {timeout_s}, and stages {stages} have "
                    f"fewer than {QUORUM_SIZE} holders on separate servers"
                    f"{peer.describe_connection_errors()}. Status: {status.summary}"
                )
            peer.update_addresses(status)
            peer.call(partial(server.send_offers, status, stages))
            with contextlib.suppress(UnavailableError):
                # Repeated, because a new leader does not know of an earlier request.
                if lost_stages := [stage for stage in stages if holder_counts[stage] == 0]:
                    client.start_recovery(lost_stages)
            time.sleep(OFFER_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                status = client.get_status(STATUS_TIMEOUT_S)
