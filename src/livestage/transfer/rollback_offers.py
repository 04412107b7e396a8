"""Serves the step records of a rollback to one holder of each stage, from which the others read them."""

from collections.abc import Sequence

from livestage.protocol.environment import Environment
from livestage.protocol.messages import Message, ObjectKind, ReadRequest, ReadResponse, RecordOffer
from livestage.protocol.records import StepSpec
from livestage.protocol.state import StateImage
from livestage.protocol.status import ClusterStatus
from livestage.protocol.streams import PayloadStream
from livestage.storage.step_records import StepRecord, encode_step_record
from livestage.transfer.offers import WIDE_OFFER_DELAY_S
from livestage.transfer.pins import create_refusal, is_range_valid


def read_image_range(request: ReadRequest, stage: int, image: memoryview | None) -> ReadResponse:
    """Return the requested bytes of `image`, which is the state of `stage`, or a refusal."""
    if image is None or not is_range_valid(request, stage, len(image)):
        return create_refusal(request)
    return ReadResponse(
        request.request_id, len(image), image[request.offset : request.offset + request.length]
    )


class RollbackServer:
    def __init__(self, environment: Environment, spec: StepSpec, images: Sequence[StateImage]) -> None:
        self._environment = environment
        self._step = spec.step
        self._images = images
        self._headers = [
            encode_step_record(StepRecord(stage, spec, image.data, PayloadStream(), PayloadStream()))[0]
            for stage, image in enumerate(images)
        ]
        self.read_times = [environment.get_time()] * len(images)
        self.sent_bytes = 0

    def send_offers(self, status: ClusterStatus) -> None:
        for stage, read_time in zip(status.stages, self.read_times, strict=True):
            is_idle = self._environment.get_time() - read_time > WIDE_OFFER_DELAY_S
            for name in stage.holders if is_idle else stage.holders[:1]:
                self._environment.send(name, RecordOffer(self._step))

    def handle_message(self, sender: str, request: Message) -> None:
        if not (isinstance(request, ReadRequest) and 0 <= request.stage < len(self._images)):
            return
        header, data = self._headers[request.stage], self._images[request.stage].data
        size, response = len(header) + len(data), create_refusal(request)
        is_record = (request.kind, request.version) == (ObjectKind.STEP_RECORD, self._step)
        if is_record and is_range_valid(request, request.stage, size):
            start, end = request.offset, request.offset + request.length
            payload = b"".join(
                (header[start:end], data[max(0, start - len(header)) : max(0, end - len(header))])
            )
            response = ReadResponse(request.request_id, size, memoryview(payload))
            self.read_times[request.stage] = self._environment.get_time()
            self.sent_bytes += len(payload)
        self._environment.send(sender, response)
