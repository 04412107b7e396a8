"""A read counts as refused only while no source delivers it."""

import random
from unittest.mock import Mock

from livestage.protocol.messages import ObjectKind, ReadResponse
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
