from unittest.mock import Mock

import pytest

from livestage.protocol.records import Revision
from livestage.protocol.validation import ValidationCall, ValidationOutcome, ValidationRequest
from livestage.worker.validation_server import ValidationServer


@pytest.mark.parametrize("is_updated", [False, True])
def test_step_is_loaded_only_with_the_current_revision(is_updated: bool) -> None:
    environment = Mock(get_time=lambda: 0.0, submit=lambda lane, call, on_result, on_error: on_result(None))
    machine = Mock(view=Mock(stage=0, revision=None))
    server = ValidationServer(environment, machine, Mock(), Mock())
    server.handle_request("client", ValidationRequest(1, ValidationCall.OPEN, memoryview(b"")))
    if is_updated:
        machine.view.revision = Mock(Revision, number=1)
    server.handle_request("client", ValidationRequest(2, ValidationCall.LOAD, memoryview(b""), version=8))
    assert [call.args[1].outcome for call in environment.send.call_args_list] == [
        ValidationOutcome.SUCCESS,
        ValidationOutcome.INTERRUPTED if is_updated else ValidationOutcome.SUCCESS,
    ]
