"""A holder's side of the forward passes on the fleet, with a fake executor."""

from collections import deque
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from livestage.protocol.digests import compute_digest
from livestage.protocol.inference import (
    ActivationRequest,
    ActivationResponse,
    ActivationSource,
    InferenceCall,
    InferenceOutcome,
    InferenceRequest,
    join_payloads,
)
from livestage.protocol.records import Revision, StepSpec
from livestage.protocol.state import StateImage, describe_state
from livestage.transfer.pins import PIN_LEASE_S
from livestage.worker.inference_server import InferenceServer

CLIENT = "operator/1"
VERSION = 8
SPEC = StepSpec(0, b"", 1, 1)
INPUT = memoryview(join_payloads([b"input"]))


class Holder:
    """It has the middle one of three stages."""

    def __init__(self, flipped_bits=0):
        self.sent, self.corruptions, self.time, self._tasks, self._request_id = [], [], 0.0, deque(), 0
        self.executor = Mock(
            prepare=lambda: None, forward=lambda index, activation: bytes(activation).upper()
        )
        image = StateImage(describe_state(b"\0"), memoryview(bytes([flipped_bits])))
        self.machine = SimpleNamespace(
            view=SimpleNamespace(stage=1, revision=None, downstream=[SimpleNamespace(name="downstream")]),
            session=SimpleNamespace(find_pinned_image=lambda _: image),
            is_last_stage=False,
        )
        environment = Mock(
            get_time=lambda: self.time,
            send=lambda *arguments: self.sent.append(arguments),
            submit=lambda lane, *callbacks: self._tasks.append(callbacks),
        )
        installations = Mock(create_inference_executor=lambda *_: self.executor)
        self.server = InferenceServer(environment, self.machine, installations, self.corruptions.append)

    def deliver_message(self, sender, message):
        """Return the messages that the holder sends."""
        self.sent.clear()
        self.server.handle_message(sender, message)
        while self._tasks:
            function, handle_result, handle_error = self._tasks.popleft()
            try:
                result = function()
            except Exception as error:
                handle_error(error)
            else:
                handle_result(result)
        return list(self.sent)

    def send_request(self, call, sender=CLIENT, **fields):
        self._request_id += 1
        fields = {"stage": 1, "version": VERSION, "spec": SPEC} | fields
        return self.deliver_message(
            sender, InferenceRequest(self._request_id, call, memoryview(b""), **fields)
        )

    def get_outcome(self, call, **fields):
        ((_, response),) = self.send_request(call, **fields)
        return response.outcome


@pytest.fixture
def loaded_holder():
    holder = Holder()
    for call in (InferenceCall.OPEN, InferenceCall.LOAD):
        assert holder.get_outcome(call) is InferenceOutcome.SUCCESS
    return holder


@pytest.mark.parametrize("is_updated", [False, True])
def test_step_is_loaded_only_with_the_current_revision(is_updated):
    holder = Holder()
    assert holder.get_outcome(InferenceCall.OPEN) is InferenceOutcome.SUCCESS
    if is_updated:
        holder.machine.view.revision = Mock(Revision, number=1)
    expected = InferenceOutcome.INTERRUPTED if is_updated else InferenceOutcome.SUCCESS
    assert holder.get_outcome(InferenceCall.LOAD) is expected


@pytest.mark.parametrize(
    ("flipped_bits", "outcome"), [(0, InferenceOutcome.SUCCESS), (1, InferenceOutcome.INTERRUPTED)]
)
def test_holder_loads_only_an_intact_image(flipped_bits, outcome):
    holder = Holder(flipped_bits)
    assert holder.get_outcome(InferenceCall.OPEN) is InferenceOutcome.SUCCESS
    assert holder.get_outcome(InferenceCall.LOAD) is outcome
    assert len(holder.corruptions) == flipped_bits


def test_pass_needs_the_weights_of_its_step(loaded_holder):
    outcome = loaded_holder.get_outcome(InferenceCall.FORWARD, version=VERSION + 1)
    assert outcome is InferenceOutcome.INTERRUPTED
    loaded_holder.executor.begin_step.assert_not_called()


def test_activations_come_from_the_named_source_and_stay_until_they_are_released(loaded_holder):
    deliver_message, send_request = loaded_holder.deliver_message, loaded_holder.send_request
    sent = send_request(InferenceCall.FORWARD, source=ActivationSource("upstream", 77))
    assert sent == [("upstream", ActivationRequest(CLIENT, 3, 77))]
    assert deliver_message("other", ActivationResponse(CLIENT, 3, INPUT)) == []
    assert deliver_message("upstream", ActivationResponse("operator/2", 3, INPUT)) == []
    assert send_request(InferenceCall.POLL, needed_ids=(3,))[0][1].active_ids == ()

    ((peer, response),) = deliver_message("upstream", ActivationResponse(CLIENT, 3, INPUT))
    assert (peer, response.request_id, response.outcome) == (CLIENT, 3, InferenceOutcome.SUCCESS)
    assert response.input_digest == compute_digest(INPUT)
    assert response.payload == compute_digest(join_payloads([b"INPUT"]))
    assert deliver_message("upstream", ActivationResponse(CLIENT, 3, INPUT)) == []

    overtaken = InferenceRequest(2, InferenceCall.POLL, memoryview(b""))
    assert deliver_message(CLIENT, overtaken) == []
    assert deliver_message("upstream", ActivationRequest(CLIENT, 5, 3)) == []
    assert deliver_message("downstream", ActivationRequest("operator/2", 5, 3)) == []
    assert deliver_message("downstream", ActivationRequest(CLIENT, 5, 3)) == [
        ("downstream", ActivationResponse(CLIENT, 5, memoryview(join_payloads([b"INPUT"]))))
    ]
    send_request(InferenceCall.POLL)
    assert deliver_message("downstream", ActivationRequest(CLIENT, 6, 3)) == []


def test_session_belongs_to_one_operator_until_it_expires(loaded_holder):
    assert loaded_holder.send_request(InferenceCall.CLOSE, sender="worker") == []
    assert loaded_holder.get_outcome(InferenceCall.OPEN, sender="operator/2") is InferenceOutcome.BUSY
    loaded_holder.time += PIN_LEASE_S
    loaded_holder.server.handle_tick()
    loaded_holder.executor.close.assert_called_once()
    assert loaded_holder.get_outcome(InferenceCall.OPEN, sender="operator/2") is InferenceOutcome.SUCCESS
