"""A slow holder loses its shard, pieces and sums race, and a wrong first result never commits."""

import statistics
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

import pytest

from livestage.coordinator import shard_votes
from livestage.coordinator.leader.assignments import Assignments
from livestage.protocol.messages import SUM_SHARD, GradientPayload
from livestage.protocol.shards import StageAssignment
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.gradient_fetcher import GradientFetcher
from livestage.worker.speed_meter import SpeedMeter
from tests.simulation.degradations import start_starvation
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.node import Node
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation
from tests.simulation.scenarios import stop_feed
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import Simulation

FLEET = ReferenceFleet(stage_count=2, holder_count=5, token_count=1280, microbatch_count=4)


@contextmanager
def start_fleet(holder_count: int, **changes: object) -> Iterator[Simulation]:
    fleet = replace(FLEET, holder_count=holder_count, **changes)
    with create_reference_simulation(0, fleet, data_parallel_size=2) as simulation:
        simulation.warm_up()
        yield simulation


def run_steps(simulation: Simulation, step_count: int) -> float:
    """Return the mean time of a step."""
    step = simulation.history.head + step_count
    simulation.wait_until(lambda: simulation.history.head >= step, 10 * step_count, "P4", f"step {step}")
    return statistics.fmean(simulation.service_times_s[-step_count:])


def get_assignment(simulation: Simulation) -> StageAssignment:
    """Return that of stage 1 in the next step."""
    leader = simulation.cluster.get_leader().process.machine.node.leader
    return leader.assignments.get_next_assignment(1)


def get_sources(simulation: Simulation) -> list[Node]:
    return [simulation.cluster.get_node(name) for name in get_assignment(simulation).sources[0]]


def slow_down(node: Node, resource: str) -> None:
    if resource == "cpu":
        node.compute_slowdown = 3.0
    elif resource == "link_rate":
        node.egress.bytes_per_s = node.ingress.bytes_per_s = node.egress.bytes_per_s / 10
    else:
        node.latency_s += 0.1


def check_slow_holder_loses_its_shard(resource: str, holder_count: int) -> None:
    with start_fleet(holder_count, period_s=3.0) as simulation:
        node = get_sources(simulation)[0]
        slow_down(node, resource)
        run_steps(simulation, 4)
        assert not any(node.name in names for names in get_assignment(simulation).reducers)
        slow_s = run_steps(simulation, 4)
        simulation.cluster.kill_node(node)
        run_steps(simulation, 4)
        assert slow_s < 1.05 * run_steps(simulation, 4)


@pytest.mark.parametrize("holder_count", [4, 5])
@pytest.mark.parametrize("resource", ["cpu", "link_rate", "link_delay"])
def test_slow_holder_costs_no_more_than_its_absence(resource: str, holder_count: int) -> None:
    check_slow_holder_loses_its_shard(resource, holder_count)


def measure_longest_step(inject_fault: Callable[[Node], object], holder_count: int) -> float:
    with start_fleet(holder_count) as simulation:
        inject_fault(get_sources(simulation)[0])
        return max(run_steps(simulation, 1) for _ in range(4))


@pytest.mark.parametrize("holder_count", [3, 5])
def test_starved_holder_costs_no_more_than_a_frozen_one(holder_count: int) -> None:
    frozen_s = measure_longest_step(lambda node: node.process.pause(), holder_count)
    assert measure_longest_step(start_starvation, holder_count) < frozen_s + TIMEOUTS.lag_s


def test_holder_that_is_fast_again_gets_a_shard_back() -> None:
    with start_fleet(4) as simulation:
        usual_s, node = run_steps(simulation, 2), get_sources(simulation)[0]
        slow_down(node, "cpu")
        assert run_steps(simulation, 6) > 1.2 * usual_s
        node.compute_slowdown = 1.0
        run_steps(simulation, 6)
        assert run_steps(simulation, 2) < 1.05 * usual_s


def test_status_has_the_rate_and_names_only_a_holder_that_commits_wait_for() -> None:
    with start_fleet(5, period_s=2.0) as simulation:
        slowest, slower = get_sources(simulation)[0], simulation.cluster.get_holders(0)[0]
        slow_down(slowest, "cpu")
        for node in simulation.cluster.get_holders(0):
            node.compute_slowdown = 1.1 if node is slower else 1.0
        run_steps(simulation, 20)
        status = simulation.cluster.get_status()
        assert status.rows_per_s == pytest.approx(80 / 2.0, rel=0.02)
        assert 0.35 < status.busy_share < 0.5
        assert status.slowest_stage.stage == 0
        stop_feed(simulation)
        simulation.scheduler.run_for(20)
        assert simulation.cluster.get_status().rows_per_s < 5


def test_holders_of_larger_shards_do_not_count_as_slow() -> None:
    with start_fleet(5, microbatch_count=3) as simulation:
        assignment = get_assignment(simulation)
        run_steps(simulation, 12)
        assert get_assignment(simulation) == assignment


def record_parts(simulation: Simulation) -> list[tuple[str, str, GradientPayload]]:
    sent: list[tuple[str, str, GradientPayload]] = []
    simulation.cluster.network.observers[GradientPayload] = lambda sender, peer, message: sent.append(
        (sender.name, peer, message)
    )
    return sent


def start_race(simulation: Simulation) -> tuple[Node, Node]:
    """Slow down shard 0's second source between two steps. Return both leading sources."""
    run_steps(simulation, 1)
    first, second, *_ = get_sources(simulation)
    first.compute_slowdown, second.compute_slowdown = 0.8, 3.0
    return first, second


def check_parts_race() -> None:
    with start_fleet(4, period_s=4.0) as simulation:
        first, second = start_race(simulation)
        peer, sent = get_assignment(simulation).sources[1][1], record_parts(simulation)
        run_steps(simulation, 1)
        taken = {(name, item.part[0]) for sender, name, item in sent if sender == first.name}
        assert {(peer, 0), (peer, SUM_SHARD), (second.name, 0)} <= taken
        assert not simulation.scheduler.coverage["gradient_sources_replaced"]


def test_first_computation_supplies_pieces_and_sums_also_of_a_reducers_own_shard() -> None:
    check_parts_race()


def check_few_parts_are_sent_twice() -> None:
    with start_fleet(4, link_mbps=400.0) as simulation:
        for index, node in enumerate(simulation.cluster.workers):
            node.compute_slowdown = 1 + index / 50
        sent = record_parts(simulation)
        run_steps(simulation, 6)
        counts = Counter((name, item.step, item.part) for _, name, item in sent)
        assert counts.total() < 1.03 * len(counts)
        assert not simulation.scheduler.coverage["gradient_sources_replaced"]


def test_close_race_sends_few_parts_twice() -> None:
    check_few_parts_are_sent_twice()


def check_wrong_first_result_is_refused(fault: str, holder_count: int) -> None:
    """The checkers compare each commit with the reference execution."""
    with start_fleet(holder_count, period_s=4.0) as simulation:
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        first, second = start_race(simulation)
        peer, sent = get_assignment(simulation).sources[1][1], record_parts(simulation)
        step = simulation.history.head + 1
        others = set(cluster.get_holders(1)) - {first}
        setattr(cluster.executors[first.name], fault, b"fault")
        run_steps(simulation, 3)
        # The fault is in slice 0, which `first` and `second` add.
        raced = (peer, (SUM_SHARD, 0)) if fault == "sum_fault" else (second.name, (0, 0))
        assert raced in {
            (name, item.part) for sender, name, item in sent if (sender, item.step) == (first.name, step)
        }
        assert coverage["votes_disagree"] or coverage["quarantine"]
        assert others <= set(cluster.get_holders(1))


@pytest.mark.parametrize("holder_count", [4, 6])
@pytest.mark.parametrize("fault", ["output_fault", "piece_fault", "sum_fault"])
def test_wrong_first_result_never_commits(fault: str, holder_count: int) -> None:
    check_wrong_first_result_is_refused(fault, holder_count)


MUTATIONS: dict[str, tuple[Substitution, Callable[[], None], type[BaseException]]] = {
    "sums_cite_the_agreed_pieces": (
        Substitution(shard_votes.StageTally._create_agreements, "item.input_digest == input_digest", "True"),
        lambda: check_wrong_first_result_is_refused("piece_fault", 6),
        Violation,
    ),
    "second_computation_of_a_raced_sum": (
        Substitution(shard_votes._Computations.list_agreed_results, ">= computation_count", ">= 0 or True"),
        lambda: check_wrong_first_result_is_refused("sum_fault", 4),
        Violation,
    ),
    "race": (
        Substitution(GradientFetcher.handle_inventory, "if moved:", "if False:"),
        check_parts_race,
        AssertionError,
    ),
    "race_for_own_pieces": (
        Substitution(GradientFetcher.handle_offer, "part not in contested", "False"),
        check_parts_race,
        AssertionError,
    ),
    "poll_before_a_move": (
        Substitution(
            GradientFetcher.handle_offer, "part not in contested and not outputs.is_complete(part[0])", "True"
        ),
        check_few_parts_are_sent_twice,
        AssertionError,
    ),
    "second_shard_on_a_fast_holder": (
        Substitution(Assignments._find_slow_holders, "return slow if", "return [] if"),
        lambda: check_slow_holder_loses_its_shard("cpu", 4),
        AssertionError,
    ),
    "round_trips": (
        Substitution(SpeedMeter.estimate_speed, "_ROUND_TRIPS_PER_STEP", "0"),
        lambda: check_slow_holder_loses_its_shard("link_delay", 5),
        AssertionError,
    ),
    "queue_delay": (
        Substitution(SpeedMeter.estimate_speed, "self._queue.duration_s", "0"),
        lambda: check_slow_holder_loses_its_shard("link_rate", 5),
        AssertionError,
    ),
}


@pytest.mark.parametrize("name", MUTATIONS)
def test_scenario_fails_without_the_rule(name: str) -> None:
    substitution, run_scenario, expected_error = MUTATIONS[name]
    with (
        mutate(substitution),
        pytest.raises(expected_error, match="P2|unconfirmed" if expected_error is Violation else None),
    ):
        run_scenario()
