"""Most views travel as deltas. Whatever the network does, a worker has only views that a leader built."""

from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from livestage.coordinator.leader.view_sender import ViewSender
from livestage.protocol.messages import View, ViewDelta
from livestage.protocol.view_deltas import apply_delta, create_delta
from livestage.worker.machine import WorkerMachine
from tests.simulation.executor import ModelShape
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.network import LinkFault
from tests.simulation.scheduler import Violation
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation

FAST_STEPS = Settings(shape=ModelShape(2, 3, False, 64, 0.001, 0), server_count=6, step_period_s=0.04)


def get_view(simulation: Simulation, stage: int = 0) -> View:
    return simulation.cluster.get_holders(stage)[0].process.machine.machine.view


def check_views(monkeypatch: pytest.MonkeyPatch) -> None:
    """Compare each view that a worker handles with the one that the leader built."""
    built_views: set[bytes] = set()
    send_view, handle_view = ViewSender.send_view, WorkerMachine._handle_view

    def record_view(self, worker, shared_view, own_fields):
        built_views.add(msgspec.msgpack.encode(replace(shared_view, **own_fields)))
        send_view(self, worker, shared_view, own_fields)

    def check_view(self, sender, view):
        if msgspec.msgpack.encode(view) not in built_views:
            raise Violation("view", f"{view.recipient} has a view {view.sequence} that no leader built")
        handle_view(self, sender, view)

    monkeypatch.setattr(ViewSender, "send_view", record_view)
    monkeypatch.setattr(WorkerMachine, "_handle_view", check_view)


def run_unreliable_views(seed: int) -> None:
    with create_simulation(seed, Settings(server_count=7)) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        cluster.network.add_fault(
            LinkFault(None, None, lambda message: isinstance(message, View | ViewDelta), 0.2, 0.2, 0.2, 2.0)
        )
        for node in (cluster.get_holders(0)[0], cluster.get_node(simulation.history.leader)):
            scheduler.run_for(3)
            cluster.kill_node(node, is_power_loss=True)
            scheduler.run_for(seed)
            cluster.start_node(node)
            simulation.require_progress("a restart")
        cluster.network.remove_all_faults()
        simulation.require_full_stages()
        simulation.finish()


def run_lost_delta() -> None:
    """Views follow each other faster than the leader repeats one, and commits do not need this holder."""
    with create_simulation(settings=FAST_STEPS) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        name = cluster.get_holders(0)[0].name
        fault = LinkFault(None, frozenset([name]), lambda message: isinstance(message, ViewDelta), 1.0)
        cluster.network.add_fault(fault)
        scheduler.run_for(0.09)
        cluster.network.remove_fault(fault)
        head = simulation.history.head
        assert get_view(simulation).head < head
        simulation.wait_until(lambda: get_view(simulation).head >= head, 0.09, "view", "a whole view")


@pytest.mark.parametrize("seed", range(4))
def test_deltas_survive_loss_duplication_reordering_and_restarts(
    monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    check_views(monkeypatch)
    run_unreliable_views(seed)


@pytest.mark.parametrize(
    "substitution",
    [
        Substitution(apply_delta, "base.sequence) !=", "delta.base_sequence) !="),
        Substitution(ViewSender.send_view, " and base.own_fields == own_fields", ""),
    ],
    ids=["base_sequence", "own_fields"],
)
def test_delta_for_another_view_is_detected(
    monkeypatch: pytest.MonkeyPatch, substitution: Substitution
) -> None:
    with mutate(substitution), pytest.raises(Violation, match="that no leader built"):
        check_views(monkeypatch)
        run_unreliable_views(0)


def test_worker_asks_for_the_view_after_a_lost_delta() -> None:
    run_lost_delta()
    mutation = Substitution(ViewSender.repeat_view, "is_missed or ", "")
    with mutate(mutation), pytest.raises(Violation, match="a whole view"):
        run_lost_delta()


def test_delta_is_exact_and_applies_to_no_view_of_another_leader() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        base = replace(get_view(simulation), step_time_s=0.0)
    view = replace(base, sequence=base.sequence + 1, step_time_s=-0.0)
    delta = create_delta(base, view)
    assert msgspec.msgpack.encode(apply_delta(base, delta)) == msgspec.msgpack.encode(view)
    for other in (None, replace(base, term=base.term + 1), replace(base, leader_incarnation=1)):
        assert apply_delta(other, delta) is None


def test_undisturbed_steps_send_few_whole_views() -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(5)
        counts: Counter[type] = Counter()
        for kind in (View, ViewDelta):
            simulation.cluster.network.observers[kind] = lambda _, peer, item: counts.update([type(item)])
        simulation.scheduler.run_for(10)
        assert counts[ViewDelta] > 0.9 * counts[View] > 0
