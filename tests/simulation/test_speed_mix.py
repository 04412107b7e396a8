"""The reconciler shares the fast servers among the stages, and moves one only for a lasting gain."""

from dataclasses import replace

import pytest

from livestage.coordinator.leader import speeds
from tests.simulation.executor import ModelShape
from tests.simulation.node import Node
from tests.simulation.settings import Settings
from tests.simulation.simulation import STALL_LIMIT_S, Simulation, create_simulation

SETTINGS = Settings(
    shape=ModelShape(2, 2, False, 32, 1.2, 0),
    server_count=12,
    coordinator_count=1,
    holders_per_stage=6,
    data_parallel_size=2,
    microbatch_count=2,
    row_counts=(2,),
    step_period_s=5.0,
)


def count_fast_holders(simulation: Simulation) -> list[int]:
    stages = map(simulation.cluster.get_holders, range(simulation.settings.shape.stage_count))
    return [sum(node.compute_slowdown == 1 for node in holders) for holders in stages]


def slow_down_holders(simulation: Simulation, count: int, slowdown: float = 3.0) -> list[Node]:
    nodes = simulation.cluster.get_holders(0)[:count]
    for node in nodes:
        node.compute_slowdown = slowdown
    return nodes


@pytest.mark.parametrize(
    ("slow_count", "spare_count", "expected_fast_counts", "expected_copy_count"),
    [(2, 0, [4, 6], 0), (4, 0, [4, 4], 4), (3, 2, [4, 6], 1)],
)
def test_stage_whose_slow_holders_lead_gets_fast_servers_once(
    slow_count: int, spare_count: int, expected_fast_counts: list[int], expected_copy_count: int
) -> None:
    with create_simulation(settings=replace(SETTINGS, server_count=12 + spare_count)) as simulation:
        simulation.warm_up()
        coverage, usual_s = simulation.scheduler.coverage, simulation.service_times_s[-1]
        old_copy_count = coverage["learner_added"]
        simulation.service_times_s.clear()
        slow_down_holders(simulation, slow_count)
        simulation.scheduler.run_for(100)
        assert count_fast_holders(simulation) == expected_fast_counts
        assert [len(simulation.cluster.get_holders(stage)) for stage in range(2)] == [6, 6]
        assert coverage["learner_added"] - old_copy_count == expected_copy_count
        assert simulation.service_times_s[-1] < 1.05 * usual_s
        assert max(simulation.service_times_s) - usual_s < STALL_LIMIT_S


def count_copies_after_a_slow_episode() -> int:
    with create_simulation(settings=SETTINGS) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(50)
        old_copy_count = simulation.scheduler.coverage["learner_added"]
        nodes = slow_down_holders(simulation, 3)
        simulation.scheduler.run_for(35)
        for node in nodes:
            node.compute_slowdown = 1.0
        simulation.scheduler.run_for(10)
        return simulation.scheduler.coverage["learner_added"] - old_copy_count


def test_slow_episode_moves_no_server(monkeypatch: pytest.MonkeyPatch) -> None:
    assert count_copies_after_a_slow_episode() == 0
    monkeypatch.setattr(speeds, "_MIN_LASTING_SAMPLE_COUNT", 1)
    monkeypatch.setattr(speeds, "_MAX_LASTING_SAMPLE_COUNT", 1)
    assert count_copies_after_a_slow_episode() > 0


def test_very_fast_holder_moves_no_server() -> None:
    with create_simulation(settings=replace(SETTINGS, server_count=13)) as simulation:
        simulation.warm_up()
        old_copy_count = simulation.scheduler.coverage["learner_added"]
        slow_down_holders(simulation, 1, slowdown=0.3)
        simulation.scheduler.run_for(80)
        assert simulation.scheduler.coverage["learner_added"] == old_copy_count


def test_moves_end_although_no_server_is_fast_enough_for_a_stage(monkeypatch: pytest.MonkeyPatch) -> None:
    """Stage 0 has three times the work and one very fast holder, so every other server is slow there."""
    monkeypatch.setattr(speeds, "_MIN_LASTING_SAMPLE_COUNT", 1)
    monkeypatch.setattr(speeds, "_MAX_LASTING_SAMPLE_COUNT", 1)
    with create_simulation(settings=replace(SETTINGS, server_count=8, holders_per_stage=4)) as simulation:
        simulation.warm_up()
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        fast_node, copy_counts = cluster.get_holders(0)[0], [coverage["learner_added"]]

        def apply_stage_work() -> None:
            for stage, slowdown in enumerate((3.0, 1.0)):
                for node in cluster.get_holders(stage):
                    node.compute_slowdown = 1.0 if node is fast_node else slowdown
            simulation.scheduler.call_later(0.5, apply_stage_work)

        apply_stage_work()
        for duration_s in (100, 50):
            simulation.scheduler.run_for(duration_s)
            copy_counts.append(coverage["learner_added"])
        assert copy_counts[0] < copy_counts[1] == copy_counts[2]


def test_stage_keeps_every_fast_learner_that_it_lacks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(speeds, "_MIN_LASTING_SAMPLE_COUNT", 1)
    shape = replace(SETTINGS.shape, chunk_count=24)  # The two copies overlap.
    settings = replace(SETTINGS, shape=shape, server_count=14, link_bytes_per_s=(1e5,))
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        slow_down_holders(simulation, 4)
        assert simulation.scheduler.run_until(lambda: count_fast_holders(simulation) == [4, 6], 80)
        assert not simulation.scheduler.coverage["learner_cancelled"]
