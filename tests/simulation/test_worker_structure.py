"""A worker serves only what a peer's role needs, and frees a session without the garbage collector."""

import gc
import weakref

import pytest

from livestage.protocol import messages
from livestage.protocol.messages import Direction, ObjectKind
from tests.simulation.operations import Operations
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import SLOW_COPIES
from tests.simulation.simulation import create_simulation


@pytest.mark.parametrize(
    ("reader_stage", "expected"),
    [(None, set()), (0, {"PinResponse", "ReadResponse"}), (1, {"Announce", "StreamPayload"})],
)
def test_holder_answers_only_what_the_peers_role_needs(reader_stage: int | None, expected: set[str]) -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        holder = cluster.get_holders(0)[-1]
        members = simulation.history.members
        reader = next(
            name for name, member in members.items() if member.stage == reader_stage and name != holder.name
        )
        version, answers = holder.process.machine.machine.session.stepper.version, set()

        def record_answer(sender: object, peer: str, message: messages.Message) -> None:
            if (sender, peer) == (holder, reader) and len(getattr(message, "payload", "no payload field")):
                answers.add(type(message).__name__)

        for kind in (messages.PinResponse, messages.ReadResponse, messages.Announce, messages.StreamPayload):
            cluster.network.observers[kind] = record_answer
        for request in (
            messages.PinRequest(0, 0),
            messages.ReadRequest(1, 0, ObjectKind.STATE, version, 0, 64),
            messages.ReadRequest(2, 0, ObjectKind.STEP_RECORD, version, 0, 64),
            messages.AnnounceRequest(Direction.FORWARD),
            messages.Subscribe(0, Direction.FORWARD, 0, version, 0, is_restart=True, is_overdue=True),
        ):
            holder.receive(reader, request)
        simulation.scheduler.run_for(2)
        assert answers == expected


@pytest.mark.parametrize("is_copying", [False, True])
def test_closed_session_is_freed_without_the_garbage_collector(is_copying: bool) -> None:
    with create_simulation(settings=SLOW_COPIES) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        node = cluster.get_holders(0)[-1]
        if is_copying:
            cluster.replace_disk(node)
            cluster.start_node(node)
            wait_for_setup(simulation, lambda: simulation.scheduler.coverage["copy_round_started"], "a copy")
        session = node.process.machine.machine.session
        state = session._catch_up.copy.partial if is_copying else session.stepper.image
        references = [
            weakref.ref(item) for item in (session, session.stepper, session._inputs, session._keeper, state)
        ]
        del session, state
        gc.disable()
        try:
            Operations(simulation).drain_worker(node, 60, is_signal=False)
            simulation.scheduler.run_for(5)
            assert [reference() for reference in references] == [None] * len(references)
        finally:
            gc.enable()
