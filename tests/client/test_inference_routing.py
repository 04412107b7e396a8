"""The client's routing of batches, against real `InferenceServer`s on a faulty network in virtual time."""

import asyncio
import random
from collections import Counter
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from livestage.client.inference import attempt, routing, sessions
from livestage.client.inference.attempt import Attempt
from livestage.client.inference.routing import MAX_RETAINED_COUNT
from livestage.client.inference.sessions import AttemptError
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.executors import ModelError
from livestage.protocol.inference import (
    ActivationRequest,
    ActivationResponse,
    InferenceCall,
    InferenceOptions,
    join_payloads,
    split_payloads,
)
from livestage.protocol.messages import PinRelease, PinRequest, PinResponse
from livestage.protocol.records import StepSpec
from livestage.protocol.state import StateImage, describe_state
from livestage.worker.inference_server import InferenceServer

CLIENT = "operator/1"
PASS_S = 0.2
STEP_S = 0.05


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__()
        self._now, select = 0.0, self._selector.select

        def advance_time(timeout_s):
            assert timeout_s is not None and self._now < 3600, "the attempt does not end"
            self._now += timeout_s
            return select(0)

        self._selector.select = advance_time

    def time(self):
        return self._now

    def run_in_executor(self, executor, function, *arguments):
        (future := self.create_future()).set_result(function(*arguments))
        return future


class Holder:
    """It is its server's environment and executor. A pass appends its stage and its weights' step."""

    def __init__(self, fleet, name, stage):
        self.fleet, self.name, self.stage, self.pass_s = fleet, name, stage, PASS_S
        self.pass_count, self.requested_step, self.pinned_step = 0, None, None
        downstream = [SimpleNamespace(name=item) for item in (*fleet.names, [])[stage + 1]]
        self.machine = SimpleNamespace(
            view=SimpleNamespace(stage=stage, revision=None, downstream=downstream),
            session=self,
            is_last_stage=stage == len(fleet.names) - 1,
        )
        self.server = InferenceServer(self, self.machine, self, None)
        self.get_time, self.send = fleet.loop.time, partial(fleet.transmit, name)
        self.log_event = self.prepare = self.close = lambda *arguments, **fields: None

    def create_inference_executor(self, *arguments):
        return self

    def find_pinned_image(self, version):
        data = memoryview(str(version).encode())
        return StateImage(describe_state(data), data) if version == self.pinned_step else None

    def load(self, image):
        self._weights = bytes(image.data)

    def begin_step(self, spec, batch):
        self._batch, self.pass_count = bytes(batch), self.pass_count + 1

    def forward(self, index, activation):
        return (bytes(activation) or self._batch) + b" %d@%s" % (self.stage, self._weights)

    def submit(self, lane, function, handle_result, handle_error):
        try:
            result = function()
        except ModelError as error:
            self.fleet.loop.call_later(self.pass_s, handle_error, error)
        else:
            self.fleet.loop.call_later(self.pass_s if result else PASS_S, handle_result, result)

    def handle_message(self, sender, message):
        if isinstance(message, PinRelease):
            self.requested_step = self.pinned_step = None
        elif isinstance(message, PinRequest):
            self.requested_step = message.min_version
            self.pinned_step = self.pinned_step if self.pinned_step == message.min_version else None
            self._offer_pin(message.min_version)
        else:
            self.server.handle_message(sender, message)

    def _offer_pin(self, step):
        if step == self.requested_step and step > self.fleet.get_head():
            self.fleet.loop.call_later(STEP_S / 2, self._offer_pin, step)
        elif step == self.requested_step:
            self.pinned_step = self.pinned_step or self.fleet.get_head()
            self.send(CLIENT, PinResponse(self.stage, self.pinned_step, None, 0, 0, 0.0))


class Fleet:
    """It is the client's API and environment. A step commits every `STEP_S`."""

    def __init__(self, monkeypatch, stage_count=3, holder_count=3, seed=0, quorum_size=1):
        self.quorum_size, self.hosts = quorum_size, {}
        self.loop, self.random = VirtualTimeLoop(), random.Random(seed)
        for module in (attempt, routing, sessions):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=self.loop.time))
        self.names = [[f"{stage}-{index}" for index in range(holder_count)] for stage in range(stage_count)]
        self.holders = {name: Holder(self, name, int(name[0])) for names in self.names for name in names}
        self.is_lost, self.crashed, self.max_retained_count = lambda *_: False, set(), 0
        self.send, self.get_peer_error = partial(self.transmit, CLIENT), lambda name: None
        self._arrival_times = Counter()

    def set_message_handler(self, handle_message):
        self._handle_client_message = handle_message

    def get_head(self):
        return 1 + int(self.loop.time() / STEP_S)

    def get_status(self, timeout_s):
        stages = [
            SimpleNamespace(holders=tuple({*names} - self.crashed), learners=()) for names in self.names
        ]
        return SimpleNamespace(head=self.get_head() - 1, stages=stages)

    def transmit(self, sender, recipient, message):
        self.max_retained_count = max(self.max_retained_count, len(getattr(message, "needed_ids", ())))
        if not (self.crashed & {sender, recipient} or self.is_lost(sender, recipient, message)):
            link, earliest = (sender, recipient), self.loop.time() + self.random.uniform(0.002, 0.02)
            self._arrival_times[link] = max(self._arrival_times[link] + 1e-6, earliest)
            handle = (
                self._handle_client_message if recipient == CLIENT else self.holders[recipient].handle_message
            )
            self.loop.call_at(self._arrival_times[link], handle, sender, message)

    def run_batches(self, batch_count):
        """Assert that each batch has passed each stage once, at the reported step. Return the duration."""
        batches = [(StepSpec(index, b"", 1, 1), b"%d" % index) for index in range(batch_count)]
        run = Attempt(self, self, self.names, self.hosts, self.quorum_size, 0, 300)
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            results = runner.run(run.run_batches(0, InferenceOptions(), batches))
        suffix = b"".join(b" %d@%d" % (stage, run.step) for stage in range(len(self.names)))
        assert [bytes(*split_payloads(item)) for item in results] == [batch + suffix for _, batch in batches]
        return self.loop.time()


def test_holders_get_batches_in_proportion_to_their_speed(monkeypatch):
    fleet = Fleet(monkeypatch)
    fleet.holders["1-0"].pass_s = 4 * PASS_S
    assert fleet.run_batches(450) < 1.1 * 450 * PASS_S / 2.25
    assert [fleet.holders[name].pass_count for name in fleet.names[1]] == pytest.approx([50, 200, 200], abs=5)
    assert fleet.max_retained_count <= MAX_RETAINED_COUNT


@pytest.mark.parametrize("quorum_size", [1, 2])
def test_holder_without_idle_time_delays_only_its_first_batches(monkeypatch, quorum_size):
    fleet = Fleet(monkeypatch, quorum_size=quorum_size)
    fleet.holders["1-0"].pass_s = 200
    assert fleet.run_batches(100) < quorum_size * 100 * PASS_S / 2 + 5


def test_holders_whose_connection_takes_longer_than_a_message_waits_get_batches(monkeypatch):
    fleet = Fleet(monkeypatch, quorum_size=2)
    fleet.is_lost = lambda sender, recipient, message: recipient in fleet.names[2] and fleet.loop.time() < 1.2
    fleet.run_batches(30)
    assert all(holder.pass_count > 0 for holder in fleet.holders.values())


def test_long_passes_are_not_repeated(monkeypatch):
    fleet = Fleet(monkeypatch)
    for holder in fleet.holders.values():
        holder.pass_s = 30
    fleet.run_batches(7)
    assert sum(holder.pass_count for holder in fleet.holders.values()) == 3 * 7


@pytest.mark.parametrize("quorum_size", [1, 2])
def test_holder_that_no_peer_reaches_is_dropped(monkeypatch, quorum_size):
    fleet = Fleet(monkeypatch, quorum_size=quorum_size)
    fleet.is_lost = lambda sender, recipient, message: recipient == "0-1" and sender != CLIENT
    assert fleet.run_batches(100) < quorum_size * 60


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("quorum_size", [1, 2])
def test_lost_messages_and_crashes_change_no_result(monkeypatch, seed, quorum_size):
    def is_lost(sender, recipient, message):
        is_pass = getattr(message, "call", None) is InferenceCall.FORWARD
        is_transfer = isinstance(message, ActivationRequest | ActivationResponse)
        return (
            is_pass or is_transfer or fleet.holders["0-0"].pass_count > 3
        ) and fleet.random.random() < 0.02

    crash_count = seed % 3
    fleet = Fleet(monkeypatch, 1 + seed % 4, quorum_size + crash_count, seed, quorum_size)
    fleet.is_lost = is_lost
    for name in (name for names in fleet.names for name in fleet.random.sample(names, crash_count)):
        fleet.loop.call_later(fleet.random.uniform(0, 12), fleet.crashed.add, name)
    fleet.run_batches(100)


def corrupt_outputs(holder):
    compute_output = holder.forward
    holder.forward = lambda index, activation: compute_output(index, activation) + b" corrupt"


@pytest.mark.parametrize("name", ["0-0", "1-0", "2-2"])
def test_miscomputing_holder_changes_no_result(monkeypatch, name):
    fleet = Fleet(monkeypatch, quorum_size=2)
    corrupt_outputs(fleet.holders[name])
    fleet.run_batches(30)
    assert 0 < fleet.holders[name].pass_count < 10


def raise_on_batch(holder, batch):
    def begin_step(spec, data):
        if spec.step == batch:
            raise ModelError("IndexError")
        Holder.begin_step(holder, spec, data)

    holder.begin_step = begin_step


@pytest.mark.parametrize("name", ["0-0", "1-0", "2-1"])
def test_exception_on_one_holder_is_outvoted(monkeypatch, name):
    fleet = Fleet(monkeypatch, quorum_size=2)
    fleet.holders[name].forward = mock.Mock(side_effect=ModelError("IndexError"))
    fleet.run_batches(30)
    assert fleet.holders[name].forward.called


def test_exception_on_one_of_two_holders_ends_only_the_attempt(monkeypatch):
    fleet = Fleet(monkeypatch, holder_count=2, quorum_size=2)
    raise_on_batch(fleet.holders["1-0"], 0)
    with pytest.RaisesGroup(pytest.RaisesExc(AttemptError, match="disagree")):
        fleet.run_batches(1)


@pytest.mark.parametrize(("holder_count", "quorum_size"), [(1, 1), (2, 2), (3, 2)])
def test_exception_on_a_quorum_fails_the_call(monkeypatch, holder_count, quorum_size):
    fleet = Fleet(monkeypatch, holder_count=holder_count, quorum_size=quorum_size)
    for name in fleet.names[1]:
        raise_on_batch(fleet.holders[name], 7)
    with pytest.raises(ExceptionGroup) as group:
        fleet.run_batches(30)
    assert group.group_contains(InvalidInputError, match="stage 1 .* IndexError")


@pytest.mark.parametrize("method", ["prepare", "load"])
def test_exception_in_the_build_or_load_of_one_holder_ends_only_the_attempt(monkeypatch, method):
    fleet = Fleet(monkeypatch, holder_count=2, quorum_size=2)
    setattr(fleet.holders["1-0"], method, mock.Mock(side_effect=ModelError("MemoryError")))
    with pytest.raises(ExceptionGroup) as group:
        fleet.run_batches(3)
    assert group.group_contains(AttemptError, match="1-0 failed: MemoryError")
    assert not group.group_contains(InvalidInputError)


@pytest.mark.parametrize("method", ["prepare", "load"])
@pytest.mark.parametrize(("holder_count", "quorum_size"), [(1, 1), (2, 2), (3, 2)])
def test_exception_in_the_build_or_load_of_a_quorum_fails_the_call(
    monkeypatch, method, holder_count, quorum_size
):
    fleet = Fleet(monkeypatch, holder_count=holder_count, quorum_size=quorum_size)
    for index, name in enumerate(fleet.names[1]):
        fleet.holders[name].pass_s = 1 + 2 * index
        setattr(fleet.holders[name], method, mock.Mock(side_effect=ModelError("IndexError")))
    with pytest.raises(ExceptionGroup) as group:
        fleet.run_batches(3)
    assert group.group_contains(InvalidInputError, match="stage 1 .* IndexError")


def test_activations_that_change_after_their_digest_change_no_result(monkeypatch):
    def send_corrupt_activations(recipient, message):
        if isinstance(message, ActivationResponse):
            message = replace(message, payload=memoryview(join_payloads([b"corrupt"])))
        fleet.transmit("0-0", recipient, message)

    fleet = Fleet(monkeypatch, holder_count=4, quorum_size=2)
    fleet.holders["0-0"].send = send_corrupt_activations
    fleet.run_batches(30)


def test_holders_on_one_host_do_not_confirm_each_other(monkeypatch):
    fleet = Fleet(monkeypatch, holder_count=4, quorum_size=2)
    fleet.hosts = {"1-0": "faulty", "1-1": "faulty"}
    for name in fleet.hosts:
        corrupt_outputs(fleet.holders[name])
    fleet.run_batches(30)


def test_two_holders_that_disagree_give_no_result(monkeypatch):
    fleet = Fleet(monkeypatch, holder_count=2, quorum_size=2)
    corrupt_outputs(fleet.holders["1-0"])
    with pytest.RaisesGroup(pytest.RaisesExc(AttemptError, match=r"\['1-0', '1-1'\] disagree")):
        fleet.run_batches(1)


def test_holders_that_keep_their_stage_in_a_split_with_more_stages_still_return_results(monkeypatch):
    fleet = Fleet(monkeypatch, quorum_size=2)
    for name in fleet.names[-1]:
        fleet.loop.call_at(2, setattr, fleet.holders[name].machine, "is_last_stage", False)
    assert fleet.run_batches(30) > 2


def test_split_with_fewer_stages_ends_the_attempt(monkeypatch):
    fleet = Fleet(monkeypatch, quorum_size=2)
    fleet.loop.call_at(2, fleet.names.pop)
    with pytest.RaisesGroup(pytest.RaisesExc(AttemptError, match="new split")):
        fleet.run_batches(100)


def test_quorums_use_all_holders_and_cost_no_further_passes(monkeypatch):
    fleet = Fleet(monkeypatch, holder_count=5, quorum_size=2)
    fleet.holders["1-0"].pass_s = 4 * PASS_S
    assert fleet.run_batches(340) < 1.15 * 2 * 340 * PASS_S / 4.25
    assert sum(holder.pass_count for holder in fleet.holders.values()) == 2 * 3 * 340
    assert fleet.max_retained_count <= MAX_RETAINED_COUNT
