"""Calls of the executor that are slow on every holder, or hang on one."""

from dataclasses import replace

import pytest

from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.executor import HashExecutor
from tests.simulation.profiles import run_seed
from tests.simulation.scenarios import resume_feed, stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation
from tests.support.delayed_steps import HANG_S, Delays, measure_delayed_step
from tests.support.simulation_settings import SHARDED, TWO_HOLDERS


@pytest.mark.parametrize("delays_s", [(24, 24), (15, 35), (35, 15), (200, 300), (24, 24, 24)])
def test_call_that_is_slow_on_every_holder_is_left_running(delays_s: tuple[int, ...]) -> None:
    """One holder restarts it until another returns, which delays the commit only if it needs that holder."""
    settings = replace(TWO_HOLDERS, holders_per_stage=len(delays_s), server_count=3 * len(delays_s) + 2)
    duration_s = sum(delays_s) if len(delays_s) == 2 else max(delays_s)
    with create_simulation(settings=settings) as simulation:
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        simulation.warm_up()
        stop_feed(simulation)
        head = simulation.history.head
        for node, delay_s in zip(cluster.get_holders(1), delays_s, strict=True):
            cluster.executors[node.name].forward_delay_s = delay_s
        resume_feed(simulation)
        simulation.scheduler.run_for(min(delays_s) - 1)
        assert cluster.get_status().slow_stages == (1,)
        assert "every holder of stage 1" in cluster.get_status().advice
        timeout_s = duration_s - min(delays_s) + 5
        simulation.wait_until(lambda: simulation.history.head > head, timeout_s, "test", "a commit")
        assert 1 <= coverage["executor_interrupted"] <= max(delays_s) // TIMEOUTS.trend_s
        assert coverage["halted"] == 0


def test_shard_that_is_slow_on_each_of_its_holders_is_left_running(monkeypatch: pytest.MonkeyPatch) -> None:
    with create_simulation(settings=replace(SHARDED, server_count=15)) as simulation:
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        simulation.warm_up()
        stop_feed(simulation)
        step, begin_shard = simulation.history.head + 1, HashExecutor.begin_shard

        def begin_slow_shard(executor: HashExecutor, shard: int, batch: bytes) -> None:
            begin_shard(executor, shard, batch)
            if (executor._stage, executor.shard_starts[-1]) == (1, (step, 0)):
                executor.forward_delay_s = 30

        monkeypatch.setattr(HashExecutor, "begin_shard", begin_slow_shard)
        resume_feed(simulation)
        simulation.scheduler.run_for(6)
        assert not simulation.scheduler.run_until(lambda: cluster.get_status().slow_stages != (1,), 18, 0.1)
        simulation.wait_until(lambda: simulation.history.head >= step, 45, "test", "a commit")
        assert (coverage["step_failed"], coverage["halted"]) == (3, 0)


@pytest.mark.parametrize("stages", [(0,), (1,), (2,), (0, 2)])
@pytest.mark.parametrize("settings", [TWO_HOLDERS, replace(TWO_HOLDERS, holders_per_stage=3), SHARDED])
def test_calls_that_hang_on_every_holder_are_restarted(settings: Settings, stages: tuple[int, ...]) -> None:
    """No spare exists."""
    with create_simulation(
        settings=replace(settings, server_count=3 * settings.holders_per_stage)
    ) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        for stage in stages:
            for node in simulation.cluster.get_holders(stage):
                simulation.cluster.executors[node.name].should_hang = True
        resume_feed(simulation)
        simulation.require_progress("hangs")


@pytest.mark.parametrize("method", ["forward", "load"])
def test_call_that_hangs_on_one_holder_is_interrupted(method: str) -> None:
    """No spare exists. The second hang must not inherit a longer timeout from the first."""
    with create_simulation(settings=replace(TWO_HOLDERS, server_count=6)) as simulation:
        simulation.warm_up()
        executor = simulation.cluster.executors[simulation.cluster.get_holders(1)[0].name]
        for hang_count in (1, 2):
            if method == "load":
                executor.should_hang_in_load = True
                executor.interrupt()
            else:
                executor.should_hang = True
            head = simulation.history.head
            simulation.scheduler.run_for(RESUME_LIMIT_S)
            assert simulation.history.head > head + 3
            assert simulation.scheduler.coverage["executor_interrupted"] == hang_count


"""For each microbatch, the duration of each attempt of its forward pass. The last one repeats."""


@pytest.mark.parametrize("other_delays_s", [[[HANG_S, 0], [HANG_S, 0]], [[HANG_S, HANG_S, 0], [0]]])
def test_second_call_that_hangs_in_a_step_is_restarted(other_delays_s: Delays) -> None:
    """The second hangs start with the first restart."""
    duration_s, _ = measure_delayed_step([other_delays_s, [[HANG_S, 0], [HANG_S, 0]]])
    assert duration_s <= TIMEOUTS.trend_s + RESUME_LIMIT_S


@pytest.mark.parametrize("first_delays_s", [[40], [HANG_S, 0]], ids=["slow_call", "hang"])
@pytest.mark.parametrize("delays_s", [(40, 50), (50, 40)])
def test_slow_call_is_left_running_after_another(
    first_delays_s: list[float], delays_s: tuple[int, int]
) -> None:
    duration_s, halt_count = measure_delayed_step([[first_delays_s, [delay_s]] for delay_s in delays_s])
    first_slow_s = first_delays_s[-1] or min(delays_s)  # Only this call is computed twice in sequence.
    hang_s = (len(first_delays_s) - 1) * TIMEOUTS.trend_s
    assert duration_s <= first_slow_s + first_delays_s[-1] + max(delays_s) + hang_s + 5
    assert halt_count == 0


def test_batch_with_many_slow_calls_is_restarted_once() -> None:
    delays_s: Delays = [[12]] * 8
    duration_s, halt_count = measure_delayed_step([delays_s, delays_s])
    assert duration_s <= 8 * 12 + TIMEOUTS.trend_s + 5
    assert halt_count == 0


def test_both_holders_hang_twice_in_one_step() -> None:
    assert run_seed(2840286).violation is None


@pytest.mark.parametrize("delays_s", [(75, 100), (100, 75)])
def test_very_slow_call_takes_at_most_the_sum_of_its_durations(delays_s: tuple[int, int]) -> None:
    """One holder keeps restarting it, but only until the other's call has returned."""
    duration_s, halt_count = measure_delayed_step([[[delay_s], [0]] for delay_s in delays_s])
    assert duration_s <= sum(delays_s) + 5
    assert halt_count == 0


@pytest.mark.parametrize(
    ("hanging_holder_count", "hang_count", "timeouts_s"), [(1, 3, [20, 40]), (2, 3, [20])]
)
def test_call_that_hangs_repeatedly_is_restarted_until_it_returns(
    hanging_holder_count: int, hang_count: int, timeouts_s: list[int]
) -> None:
    """With two such holders, the second starts its own attempts once the first has shown a hang."""
    delays_s = [[[HANG_S] * hang_count * (index < hanging_holder_count) + [0], [0]] for index in range(2)]
    duration_s, _ = measure_delayed_step(delays_s)
    assert duration_s <= TIMEOUTS.hang_s + hanging_holder_count * sum(timeouts_s) + 5


@pytest.mark.parametrize("hang_counts", [(2, 2), (2, 0), (0, 2)])
def test_same_call_hangs_twice(hang_counts: tuple[int, int]) -> None:
    duration_s, _ = measure_delayed_step([[[HANG_S] * count + [0], [0]] for count in hang_counts])
    assert duration_s <= (TIMEOUTS.trend_s if all(hang_counts) else TIMEOUTS.hang_s) + RESUME_LIMIT_S


@pytest.mark.parametrize("seed", [550029, 5893011])
def test_executor_hangs_cause_no_lasting_model_error(seed: int) -> None:
    assert run_seed(seed).violation is None
