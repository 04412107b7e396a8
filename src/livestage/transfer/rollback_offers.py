"""Serves the images of a rollback or of a new split, each only to the workers of its stage."""

from collections import Counter
from collections.abc import Iterable, Sequence

from livestage.protocol.environment import Environment
from livestage.protocol.messages import Message, ObjectKind, ReadRequest, ReadResponse, RecordOffer
from livestage.protocol.state import StateImage
from livestage.protocol.status import ClusterStatus
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.pins import create_refusal, is_range_valid


def read_image_range(request: ReadRequest, stage: int, image: memoryview | None) -> ReadResponse:
    """Return the requested bytes of `image`, which is the state of `stage`, or a refusal."""
    if image is None or not is_range_valid(request, stage, len(image)):
        return create_refusal(request)
    return ReadResponse(
        request.request_id, len(image), image[request.offset : request.offset + request.length]
    )


class RollbackServer:
    def __init__(self, environment: Environment, version: int, images: Sequence[StateImage]) -> None:
        self._environment = environment
        self._version = version
        self._images = images
        self.worker_stages: dict[str, int] = {}
        self.request_count = 0
        self._request_times: dict[str, float] = {}
        """By worker, that of its last request, or of the first call that listed it."""
        self._served_bytes: Counter[str] = Counter()

    def send_offers(self, status: ClusterStatus, names: Iterable[str]) -> None:
        self.worker_stages = {name: stage.stage for stage in status.stages for name in stage.holders}
        for name in filter(self.worker_stages.__contains__, names):
            self._environment.send(name, RecordOffer(self._version))

    def list_stalled_workers(self) -> tuple[str, ...]:
        """Return those that have not read their whole image, and have not asked for `TIMEOUTS.demotion_s`."""
        now = self._environment.get_time()
        return tuple(
            name
            for name, stage in self.worker_stages.items()
            if now - self._request_times.setdefault(name, now) > TIMEOUTS.demotion_s
            and self._served_bytes[name] < len(self._images[stage].data)
        )

    def handle_message(self, sender: str, request: Message) -> None:
        if not isinstance(request, ReadRequest):
            return
        stage, response = self.worker_stages.get(sender), create_refusal(request)
        if stage is not None and (request.kind, request.version) == (ObjectKind.STATE, self._version):
            self.request_count += 1
            response = read_image_range(request, stage, self._images[stage].data)
            self._request_times[sender] = self._environment.get_time()
            self._served_bytes[sender] += len(response.payload)
        self._environment.send(sender, response)
