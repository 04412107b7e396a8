"""Offers stage states to learners, which pull them as in a migration."""

import contextlib
import time
from collections.abc import Callable, Mapping
from functools import partial
from typing import TYPE_CHECKING

from livestage.client.errors import UnavailableError
from livestage.client.peer import Peer
from livestage.protocol.environment import Environment
from livestage.protocol.errors import CorruptDataError, LivestageError
from livestage.protocol.messages import Message, ReadRequest
from livestage.protocol.state import StateImage
from livestage.protocol.status import ClusterStatus
from livestage.transfer.pins import PinServer

if TYPE_CHECKING:
    from livestage.client.client import Client

DEFAULT_PROGRESS_TIMEOUT_S = 120.0
OFFER_INTERVAL_S = 0.3
STATUS_TIMEOUT_S = 1.0
REQUIRED_HOLDER_COUNT = 2
WIDE_OFFER_DELAY_S = 5.0
"""Two learners per stage share the client's link. After this long without a read, all get the offer."""


class _OfferServer:
    def __init__(self, environment: Environment, version: int, images: Mapping[int, StateImage]) -> None:
        self._environment = environment
        self._version = version
        self._servers = {stage: PinServer(environment, stage, _raise_corrupt_image) for stage in images}
        self.read_times_s = dict.fromkeys(images, environment.get_time())
        for stage, image in images.items():
            self._servers[stage].set_current(version, image)

    def handle_message(self, sender: str, message: Message) -> None:
        if isinstance(message, ReadRequest) and message.stage in self._servers:
            self.read_times_s[message.stage] = self._environment.get_time()
            self._servers[message.stage].handle_message(sender, message)

    def send_offers(self, status: ClusterStatus, stages: list[int]) -> None:
        for stage in stages:
            learners = status.stages[stage].learners
            if self._environment.get_time() - self.read_times_s[stage] < WIDE_OFFER_DELAY_S:
                learners = learners[: max(1, REQUIRED_HOLDER_COUNT - len(status.stages[stage].holders))]
            for learner in learners:
                self._servers[stage].send_offer(learner, self._version)


def count_current_holders(status: ClusterStatus) -> list[int]:
    """Return, for each stage, the number of live holders that have the head."""
    current = {worker.name for worker in status.workers if worker.durable_version >= status.head}
    return [len(current.intersection(stage.holders)) for stage in status.stages]


def offer_states(
    client: "Client",
    version: int,
    images: Mapping[int, StateImage],
    timeout_s: float = DEFAULT_PROGRESS_TIMEOUT_S,
    on_progress: Callable[[int, int], None] | None = None,
) -> None:
    """Serve each stage's image of `version` until the stage has two holders, or a later step commits.

    Learners check an offer against the commit record. `timeout_s` limits the time without a read.
    `on_progress` receives the number of stages finished and the total.
    """
    status = client.get_status()
    with Peer(client.config.tls, client.get_manifest().job_id) as peer:
        server = peer.call(lambda: _OfferServer(peer.environment, version, images))
        peer.call(lambda: peer.environment.set_message_handler(server.handle_message))
        while status.head <= version:
            holder_counts = count_current_holders(status)
            stages = [stage for stage in images if holder_counts[stage] < REQUIRED_HOLDER_COUNT]
            if on_progress is not None:
                on_progress(len(images) - len(stages), len(images))
            if not stages:
                return
            if time.monotonic() - peer.call(lambda: max(server.read_times_s.values())) > timeout_s:
                raise LivestageError(
                    f"no learner read step {version} for timeout_s = {timeout_s}, and stages {stages} have "
                    f"fewer than {REQUIRED_HOLDER_COUNT} holders{peer.describe_connection_errors(status)}. "
                    f"Status: {status.summary}"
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


def _raise_corrupt_image(version: int, chunk_index: int) -> None:
    raise CorruptDataError(f"chunk {chunk_index} of step {version} changed in this host's memory")
