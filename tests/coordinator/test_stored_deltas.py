"""What a transaction stores, hashes and decodes follows its changes, and equals the result for the whole."""

import random
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus import integrity
from livestage.coordinator.consensus.integrity import is_store_intact
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.members import Member
from livestage.coordinator.schema import StoredState
from livestage.protocol.records import ControlKind
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def change_members_randomly(member_count: int) -> float:
    """Return the bytes written by 500 changes, divided by those of as many whole memberships."""
    generator, values, base, size = random.Random(0), {}, (), 0
    members = {f"w{index}": Member(name=f"w{index}") for index in range(member_count)}
    for epoch in range(500):
        for name in (f"w{generator.randrange(member_count + 2)}" for _ in range(generator.randint(1, 2))):
            members[name] = replace(members.get(name, Member(name=name)), epoch=epoch % 3)
            if generator.random() < 0.2:
                del members[name]
        puts, base = schema.encode_members(base, tuple(members.values()))
        values, size = values | puts, size + sum(map(len, puts.values()))
        state = StoredState.decode(values)
        assert {member.name: member for member in state.members} == members and state.base_members == base
        base = state.base_members  # As for a new leader.
    return size / 500 / len(schema.encode_value(base))


@pytest.mark.parametrize(("member_count", "max_share"), [(5, 2.0), (400, 0.2)])
def test_stored_membership_equals_the_changed_one(member_count: int, max_share: float) -> None:
    assert change_members_randomly(member_count) < max_share


@pytest.mark.parametrize(
    "substitution",
    [
        Substitution(schema.encode_members, "tuple(previous))", "())"),
        Substitution(schema.encode_members, ", MEMBERSHIP_DELTA_KEY: encode_value(_MembershipDelta())", ""),
    ],
    ids=["removals", "reset"],
)
def test_wrong_membership_delta_is_detected(substitution: Substitution) -> None:
    with mutate(substitution), pytest.raises(AssertionError):
        change_members_randomly(5)


def test_work_of_a_commit_is_independent_of_the_queue(monkeypatch: pytest.MonkeyPatch) -> None:
    queue_length = 300
    settings = Settings(server_count=4, step_period_s=0.001, max_pending_batches=queue_length)
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        simulation.apply_control(ControlKind.PAUSE)
        simulation.wait_until(
            lambda: len(history.batches) - history.head == queue_length, 60, "test", "a queue"
        )
        simulation.apply_control(ControlKind.RESUME)
        simulation.require_progress("pause")
        counter, head = Mock(), history.head
        for owner, name in (
            (msgspec.msgpack, "decode"),
            (integrity, "compute_digest"),
            (PendingBatches, "is_missing_on_disk"),
        ):
            function = getattr(owner, name)
            monkeypatch.setattr(owner, name, lambda *a, f=function, **k: counter() and f(*a, **k))
        simulation.wait_until(lambda: history.head >= head + 20, 30, "test", "commits")
        assert counter.call_count / (history.head - head) < queue_length
        assert is_store_intact(cluster.store.values)
        for copy in (node.process.machine.node.copy for node in cluster.coordinators):
            assert copy.get_state() == StoredState.decode(copy.values)
            assert len(copy.get_state().batches) > queue_length / 2
