"""A large fleet's leader reviews its workers less often, and an overloaded one reads them late."""

import pytest

from livestage.coordinator.leader import fleet, membership
from livestage.coordinator.leader.fleet import Fleet
from livestage.protocol.messages import Heartbeat
from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.network import LinkFault
from tests.simulation.profiles import run_seed
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


@pytest.fixture
def longest_intervals(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(fleet, "REVIEW_INTERVAL_S_PER_WORKER", 1.0)
    monkeypatch.setattr(membership, "STEADY_INTERVAL_S_PER_WORKER", 10.0)


@pytest.mark.usefixtures("longest_intervals")
@pytest.mark.parametrize("seed", [0, 1, 1_000_000, 1_000_001])
def test_small_fleet_keeps_every_promise_with_the_longest_intervals(seed: int) -> None:
    assert run_seed(seed).violation is None


@pytest.mark.usefixtures("longest_intervals")
@pytest.mark.parametrize("offset_s", [0.0, 0.2, 0.4])
def test_crash_reaches_the_views_without_waiting_for_a_review(offset_s: float) -> None:
    with create_simulation(settings=Settings(server_count=6, step_period_s=0.01)) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(2 + offset_s)
        crashed, other, _ = simulation.cluster.get_holders(0)
        worker = other.process.machine.machine
        assert crashed.name in worker.view.get_other_holders()
        simulation.cluster.kill_node(crashed, is_power_loss=True)
        assert simulation.scheduler.run_until(
            lambda: simulation.scheduler.coverage["worker_unresponsive"], 0.6, 0.001
        )
        simulation.scheduler.run_for(TIMEOUTS.tick_s / 2)
        assert crashed.name not in worker.view.get_other_holders()


def count_silences_during_a_backlog() -> int:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        leader, start_s, term = cluster.get_leader(), scheduler.now, simulation.history.term
        leader.process.get_backlog_s = lambda: scheduler.now - start_s
        fault = LinkFault(
            None, frozenset([leader.name]), lambda item: isinstance(item, Heartbeat), is_holding=True
        )
        cluster.network.add_fault(fault)
        scheduler.run_for(2 * TIMEOUTS.silence_s)
        cluster.network.remove_fault(fault)
        scheduler.run_for(TIMEOUTS.tick_s)
        del leader.process.get_backlog_s
        simulation.require_progress("backlog")
        assert simulation.history.term == term
        return scheduler.coverage["worker_silent"]


def test_leader_blames_no_worker_for_its_own_backlog() -> None:
    assert count_silences_during_a_backlog() == 0
    with mutate(Substitution(Fleet.update_liveness, " + self._context.environment.get_backlog_s()", "")):
        assert count_silences_during_a_backlog() > 0
