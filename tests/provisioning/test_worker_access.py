"""What a worker's own key reads from a running fleet and writes to it, in each role."""

import contextlib
import time

import pytest

from livestage.client.peer import Peer
from livestage.protocol import messages
from livestage.protocol.messages import Direction, ObjectKind
from livestage.transport.certificates import get_tls_paths
from tests.faults.harness import DRAIN_DEADLINE_S, run_fault_test

pytestmark = pytest.mark.cluster

STAGE_COUNT = 4
OBSERVATION_S = 2.0
REQUEST_INTERVAL_S = 0.1
READS = [(kind, stage) for kind in ObjectKind for stage in range(STAGE_COUNT)]
"""A `ReadRequest.request_id` is an index into this list."""


class KeyUser:
    """Sends messages with the key in a node's or operator's directory, and keeps what it receives."""

    def __init__(self, run, peer):
        self.received = []
        self._run, self._peer = run, peer
        peer.call(
            lambda: peer.environment.set_message_handler(lambda _, message: self.received.append(message))
        )
        for endpoint in run.client.config.coordinators:
            peer.call(lambda endpoint=endpoint: peer.environment.set_address(endpoint.name, endpoint.address))

    def send_messages(self, recipients, outgoing):
        pairs = [(name, message) for message in outgoing for name in recipients]
        self._peer.call(lambda: [self._peer.environment.send(*pair) for pair in pairs])

    def repeat_messages(self, recipients, create_messages, condition=lambda: True):
        """Send for `OBSERVATION_S`, and until `condition` holds."""
        self._peer.update_addresses(self._run.client.get_status())
        deadline = time.monotonic() + OBSERVATION_S

        def send_and_check():
            self.send_messages(recipients, create_messages())
            time.sleep(REQUEST_INTERVAL_S)
            return time.monotonic() > deadline and condition()

        self._run.wait_until(send_and_check, "the permitted responses")

    def list_received(self, *message_types):
        return [message for message in self.received.copy() if isinstance(message, message_types)]


@contextlib.contextmanager
def use_key(run, directory):
    with Peer(get_tls_paths(run.cluster.directory / directory), run.cluster.manifest.job_id) as peer:
        yield KeyUser(run, peer)


def create_requests(run, user):
    commit = run.history.commits[-1].summary
    step, digest = commit.step, bytes.fromhex(commit.batch_digest)
    pins = {(ObjectKind.STATE, pin.stage): pin.version for pin in user.list_received(messages.PinResponse)}
    for index, (kind, stage) in enumerate(READS):
        yield messages.ReadRequest(index, stage, kind, pins.get((kind, stage), step), 0, 64, digest)
    for stage in range(STAGE_COUNT):
        yield messages.PinRequest(stage, 0)
        yield messages.CommitRequest(stage, step, step)
        for direction in Direction:
            yield messages.Subscribe(stage, direction, 0, step, 0, is_restart=True, is_overdue=True)


def list_obtained_data(user):
    obtained = set()
    for message in user.received.copy():
        match message:
            case messages.ReadResponse() if message.object_size is not None:
                kind, stage = READS[message.request_id]
                obtained.add(kind if kind is ObjectKind.BATCH else (kind, stage))
            case messages.BatchResponse():
                obtained.add(ObjectKind.BATCH)
            case messages.PinResponse():
                obtained.add(("pin", message.stage))
            case messages.CommitResponse():
                obtained.add(("commits", message.stage))
            case messages.StreamPayload():
                obtained.add((message.direction.name, message.source_stage))
    return obtained


def list_own_data(stage):
    return {(kind, stage) for kind in ("pin", "commits", ObjectKind.STATE, ObjectKind.STEP_RECORD)}


def check_reads(run, name, expected):
    recipients = [node for node in run.cluster.node_names if run.cluster.is_running(node)]
    with use_key(run, f"nodes/{name}") as user:
        with contextlib.suppress(TimeoutError):
            user.repeat_messages(
                recipients, lambda: create_requests(run, user), lambda: list_obtained_data(user) >= expected
            )
        assert list_obtained_data(user) == expected, name


def create_wrong_tensors(run):
    """Announce and send stage 3's inputs for the next steps, before their true source has them."""
    head = run.recorder.head
    yield messages.Announce(2, Direction.FORWARD, 0, 1, head + 3, 0, is_waiting_for_input=False)
    for step in (head + 1, head + 2):
        for generation in (0, messages.VERIFIED_GENERATION):
            yield messages.StreamPayload(
                2, Direction.FORWARD, generation, step, 0, 0.0, memoryview(bytes(64))
            )


def check_writes(run, names):
    """Only an operator's offer makes a learner of stage 3 read, although it reaches no other source."""
    holders, (learner,) = run.get_holders(3), run.stopped_nodes
    with run.block_traffic([learner], holders), use_key(run, "operator") as operator:

        def get_offer():
            operator.send_messages(holders[:1], [messages.PinRelease(), messages.PinRequest(3, 0)])
            return operator.list_received(messages.PinResponse)[-1:]

        run.cluster.start_node(learner)
        run.wait_for_status(lambda status: learner in status.stages[3].learners, "the learner")
        operator.repeat_messages([], get_offer, lambda: operator.received)
        run.kill_nodes(list(filter(run.cluster.is_running, names)))
        for name in names:
            with use_key(run, f"nodes/{name}") as user, run.require_no_stall():
                user.repeat_messages([*holders, learner], lambda: [*get_offer(), *create_wrong_tensors(run)])
                assert not user.list_received(messages.ReadRequest, messages.Subscribe), name
        operator.repeat_messages([learner], get_offer, lambda: operator.list_received(messages.ReadRequest))
    assert not [event for name in holders for event in run.read_events(name, "step_failed")]


def test_worker_key_gives_only_what_its_role_needs(tmp_path):
    def run_body(run):
        run.wait_for_steady_state()
        (spare,), (first, middle, released) = (
            run.get_spares(),
            (run.get_holders(stage)[-1] for stage in (0, 1, 3)),
        )
        run.kill_nodes([spare])
        check_reads(run, spare, set())
        run.client.drain_worker(released, DRAIN_DEADLINE_S)
        run.client.wait_for_release([released], 30)
        run.stop_worker(released)
        run.wait_for_commits()
        check_reads(run, released, set())
        check_writes(run, [spare, released, first, middle])
        check_reads(run, first, {*list_own_data(0), ("BACKWARD", 1), ObjectKind.BATCH})
        check_reads(run, middle, {*list_own_data(1), ("FORWARD", 0), ("BACKWARD", 2)})

    run_fault_test(
        tmp_path, run_body, stage_count=STAGE_COUNT, holders_per_stage=3, spare_count=2, stopped_count=1
    )
