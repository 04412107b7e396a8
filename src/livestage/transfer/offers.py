"""Serves recovered states to learners, which pull them as in a migration."""

from collections.abc import Mapping

from livestage.protocol.environment import Environment
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import Message, ReadRequest
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.state import StateImage
from livestage.protocol.status import ClusterStatus, StageStatus
from livestage.transfer.pins import PinServer, create_refusal

OFFER_INTERVAL_S = 0.3
WIDE_OFFER_DELAY_S = 5.0
"""Two learners per stage share the client's link. After this long without a read, all get the offer."""


class OfferServer:
    """A learner keeps copying once it has an offer, so the same learners get the offers again."""

    def __init__(self, environment: Environment, version: int, images: Mapping[int, StateImage]) -> None:
        self._environment = environment
        self._version = version
        self._servers = {stage: PinServer(environment, stage, _raise_corrupt_image) for stage in images}
        self.read_times = dict.fromkeys(images, environment.get_time())
        self._chosen_learners: dict[int, list[str]] = {stage: [] for stage in images}
        self._first_offer_times: dict[int, float] = {}
        self._readers: set[tuple[int, str]] = set()
        self._member_stages: dict[str, int] = {}
        for stage, image in images.items():
            self._servers[stage].set_current(version, image)

    def handle_message(self, sender: str, message: Message) -> None:
        if not (isinstance(message, ReadRequest) and message.stage in self._servers):
            return
        if self._member_stages.get(sender) != message.stage:
            self._environment.send(sender, create_refusal(message))
            return
        self.read_times[message.stage] = self._environment.get_time()
        self._readers.add((message.stage, sender))
        self._servers[message.stage].handle_message(sender, message)

    def send_offers(self, status: ClusterStatus, stages: list[int]) -> None:
        self._member_stages = {
            name: item.stage
            for item in status.stages
            for name in (*item.holders, *item.learners, *item.offline)
        }
        for stage in stages:
            for learner in self._choose_learners(status.stages[stage]):
                self._servers[stage].send_offer(learner, self._version)

    def _choose_learners(self, status: StageStatus) -> list[str]:
        stage, now_s = status.stage, self._environment.get_time()
        chosen = self._chosen_learners[stage]
        if not chosen:
            self._first_offer_times[stage] = now_s
        learners = sorted(
            status.learners, key=lambda name: ((stage, name) not in self._readers, name not in chosen)
        )
        self._chosen_learners[stage] = learners[: max(1, QUORUM_SIZE - len(status.holders))]
        idle_s = now_s - max(self.read_times[stage], self._first_offer_times[stage])
        return self._chosen_learners[stage] if idle_s < WIDE_OFFER_DELAY_S else learners


def _raise_corrupt_image(version: int, chunk_index: int) -> None:
    raise CorruptDataError(f"chunk {chunk_index} of step {version} changed in this host's memory")
