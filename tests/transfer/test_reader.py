"""A read counts as refused only while no source delivers it, and avoids a source that timed out."""

import random
from unittest.mock import Mock

import pytest

from livestage.protocol.messages import ObjectKind, ReadResponse
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.pins import create_refusal
from livestage.transfer.reader import RangeReader, Read
from livestage.transfer.window import MIN_REQUEST_SIZE


def test_refusal_ends_when_data_arrives() -> None:
    messenger = Mock(random=random.Random(0))
    reader, read = RangeReader(messenger), Read(ObjectKind.STEP_RECORD, 1, Mock())
    read.ranges.append((0, 8 * MIN_REQUEST_SIZE))
    messenger.get_time.return_value = 0.0
    reader.add_read(read)
    for time_s, source in ((0.0, "learner"), (5.0, "holder"), (10.0, "learner")):
        messenger.get_time.return_value = time_s
        read.sources = [source]
        reader.send_requests()
        read.sources = []
        request = messenger.send.call_args.args[1]
        data = ReadResponse(request.request_id, 8 * MIN_REQUEST_SIZE, memoryview(bytes(request.length)))
        reader.handle_response(source, data if source == "holder" else create_refusal(request))
    assert (read.first_refusal_s, read.refused_duration_s) == (10.0, 0.0)


class TimedOutRead:
    """A read of one range, just after `demotion_s` has passed since a timeout of the source "isolated"."""

    def __init__(self, sources: list[str]) -> None:
        self.messenger, self.on_data = Mock(random=random.Random(0)), Mock()
        self.messenger.get_time.return_value = 0.0
        self.reader = RangeReader(self.messenger)
        self.read = Read(ObjectKind.STEP_RECORD, 1, self.on_data, sources=["isolated"])
        self.read.ranges.append((0, MIN_REQUEST_SIZE))
        self.reader.add_read(self.read)
        self.expire_requests()
        self.messenger.get_time.return_value += TIMEOUTS.demotion_s
        self.messenger.send.reset_mock()
        self.read.sources = sources
        self.reader.send_requests()

    def expire_requests(self) -> None:
        self.messenger.get_time.return_value += 10.0
        self.messenger.call_later.call_args.args[1]()

    def answer_last_request(self, source: str) -> None:
        requests = dict(call.args for call in self.messenger.send.call_args_list)
        assert source in requests
        payload = memoryview(bytes(requests[source].length))
        response = ReadResponse(requests[source].request_id, 8 * MIN_REQUEST_SIZE, payload)
        self.reader.handle_response(source, response)

    def list_deliveries(self) -> list[tuple[str, int]]:
        return [call.args[:2] for call in self.on_data.call_args_list]


@pytest.mark.parametrize("is_link_restored", [False, True])
def test_no_range_waits_for_a_source_that_timed_out(is_link_restored: bool) -> None:
    trial = TimedOutRead(["isolated", "holder"])
    trial.answer_last_request("holder")
    if is_link_restored:
        trial.answer_last_request("isolated")
    trial.messenger.send.reset_mock()
    trial.expire_requests()
    trial.messenger.send.assert_not_called()
    assert trial.list_deliveries() == [("holder", 0)]


def test_source_that_timed_out_is_read_again_after_an_answer() -> None:
    trial = TimedOutRead(["isolated", "holder"])
    trial.read.ranges.append((MIN_REQUEST_SIZE, MIN_REQUEST_SIZE))
    trial.answer_last_request("isolated")
    trial.answer_last_request("isolated")
    assert trial.list_deliveries()[-1] == ("isolated", MIN_REQUEST_SIZE)


def test_only_source_is_read_after_a_timeout() -> None:
    trial = TimedOutRead(["isolated"])
    trial.answer_last_request("isolated")
    assert trial.list_deliveries() == [("isolated", 0)]
