"""Servers that are heard but do not work: slow or hung holders, and a leader without workers."""

from dataclasses import replace

import pytest

from livestage.protocol.messages import Vote
from livestage.protocol.records import ControlKind
from tests.simulation.executor import ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.operations import Operations
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import RESUME_LIMIT_S, Simulation, create_simulation
from tests.support.simulation_settings import TWO_HOLDERS


@pytest.mark.parametrize("stage", range(3))
@pytest.mark.parametrize("cause", ["compute", "disk", "link"])
def test_slow_holder_of_two_is_replaced(cause: str, stage: int) -> None:
    with create_simulation(settings=replace(TWO_HOLDERS, step_period_s=0.2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        node = cluster.get_holders(stage)[0]
        if cause == "link":
            node.ingress.bytes_per_s = 1e4
        else:
            setattr(node, f"{cause}_slowdown", 0.5 / (0.02 if cause == "compute" else 2 * node.sync_s))
        simulation.scheduler.run_for(8)
        assert len(simulation.batches.payloads) - simulation.history.head > 10
        simulation.scheduler.run_for(72)
        assert node not in cluster.get_holders(stage)
        assert len(simulation.batches.payloads) - simulation.history.head <= 2


@pytest.mark.parametrize("phase", range(10))
@pytest.mark.parametrize(("fault", "max_stall_s"), [("crash", 0.4), ("link", 0.2)])
def test_subscribers_leave_silent_sources(fault: str, max_stall_s: float, phase: int) -> None:
    """Two of the three pipeline replicas lose a source, so the commit needs a source switch."""
    settings = Settings(ModelShape(3, 3, False, 64, 0.05, 0), server_count=9)
    with create_simulation(phase, settings) as simulation:
        cluster, times_s = simulation.cluster, simulation.service_times_s
        simulation.warm_up()
        simulation.scheduler.run_for(20 + phase * settings.step_period_s / 10)
        step_count, usual_s = len(times_s), max(times_s[3:])
        holders = [stage.holders for stage in cluster.get_status().stages]
        for index in range(2):
            if fault == "crash":
                cluster.kill_node(cluster.get_node(holders[index][index]))
            else:
                ends = (frozenset([holders[stage][index]]) for stage in (0, 1))
                cluster.network.add_fault(LinkFault(*ends, loss_probability=1.0))
        simulation.scheduler.run_for(10)
        assert len(times_s) > step_count + 10
        assert max(times_s[step_count:]) - usual_s <= max_stall_s


def test_batch_that_hangs_the_model_is_reported_and_yields_to_a_skip() -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        holders = [set(cluster.get_holders(stage)) for stage in range(2)]

        def set_hanging(should_hang: bool) -> None:
            for node in holders[0]:
                cluster.executors[node.name].should_hang = should_hang

        simulation.wait_until(
            lambda: set_hanging(True) or cluster.get_status().slow_stages, RESUME_LIMIT_S, "test", "a report"
        )
        simulation.scheduler.run_until(lambda: set_hanging(True), 40, 0.01)
        status = cluster.get_status()
        assert (status.halt, status.slow_stages, status.severity.is_healthy) == (None, (0,), False)
        assert simulation.scheduler.coverage["executor_interrupted"] == 4  # One holder, every 10 s.
        simulation.require_export()
        set_hanging(False)
        simulation.apply_control(ControlKind.SKIP_STEP, status.head + 1)
        simulation.require_progress("skip")
        assert simulation.durations["resume_after_skip_s"] < 2
        assert [set(cluster.get_holders(stage)) for stage in range(2)] == holders


@pytest.mark.parametrize("spare_count", [1, 2])
@pytest.mark.parametrize(("adjacent_stage", "is_inbound"), [(0, False), (2, True)])
def test_spare_that_cannot_reach_an_adjacent_stage_replaces_no_holder(
    adjacent_stage: int, is_inbound: bool, spare_count: int
) -> None:
    with create_simulation(settings=replace(TWO_HOLDERS, server_count=7)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        spare = next(worker.name for worker in cluster.get_status().workers if worker.stage is None)
        ends = [frozenset([spare]), frozenset(node.name for node in cluster.get_holders(adjacent_stage))]
        senders, receivers = reversed(ends) if is_inbound else ends
        fault = cluster.network.add_fault(LinkFault(senders, receivers, loss_probability=1.0))
        leaver = cluster.get_holders(1)[0]
        Operations(simulation).drain_worker(leaver, 60, is_signal=False)
        simulation.scheduler.run_for(2)
        if spare_count == 2:
            cluster.start_node(cluster.add_worker())
        simulation.scheduler.run_for(15)
        holders = cluster.get_status().stages[1].holders
        assert spare not in holders
        assert (leaver.name in holders) == (spare_count == 1)
        assert len(simulation.batches.payloads) - simulation.history.head <= 2
        cluster.network.remove_fault(fault)
        simulation.scheduler.run_for(5)
        assert leaver.name not in cluster.get_status().stages[1].holders


def test_executor_that_is_killed_once_causes_no_halt() -> None:
    with create_simulation(settings=TWO_HOLDERS) as simulation:
        simulation.warm_up()
        simulation.cluster.executors[simulation.cluster.get_holders(1)[0].name].interrupt()
        simulation.require_progress("executor_exit")
        coverage = simulation.scheduler.coverage
        assert (coverage["step_failed"], coverage["halted"], coverage["copy_started"]) == (1, 0, 0)


@pytest.mark.parametrize("stages", [(0,), (0, 1)])
@pytest.mark.parametrize("seed", range(4))
def test_leader_that_is_cut_off_from_holders_reports_no_halt(seed: int, stages: tuple[int, ...]) -> None:
    with create_simulation(seed) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leader = frozenset([cluster.history.leader])
        holders = frozenset(node.name for stage in stages for node in cluster.get_holders(stage))
        cluster.network.add_fault(LinkFault(leader, holders, loss_probability=1.0))
        cluster.network.add_fault(LinkFault(holders, leader, loss_probability=1.0))
        simulation.require_progress("isolation")
        assert simulation.scheduler.coverage["halted"] == 0


def start_step_with_a_tie(simulation: Simulation) -> None:
    simulation.warm_up()
    stop_feed(simulation)
    simulation.cluster.get_holders(0)[0].has_faulty_processor = True
    resume_feed(simulation)
    wait_for_setup(simulation, lambda: simulation.scheduler.coverage["stage_stuck"], "an extra holder")


def test_cut_off_holder_is_replaced_in_a_step_that_also_had_a_tie() -> None:
    with create_simulation(settings=Settings(server_count=9, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        start_step_with_a_tie(simulation)
        isolated = frozenset([cluster.get_holders(1)[1].name])
        workers = frozenset(node.name for node in cluster.workers)
        cluster.network.add_fault(LinkFault(workers, isolated, loss_probability=1.0))
        simulation.require_progress("link_drop")


def test_stage_without_a_quorum_takes_the_extra_holder_of_a_resolved_tie() -> None:
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        start_step_with_a_tie(simulation)
        crashed = cluster.get_holders(1)[1]
        cluster.network.add_fault(
            LinkFault(frozenset([crashed.name]), None, lambda m: isinstance(m, Vote), 1.0)
        )
        wait_for_setup(simulation, lambda: simulation.scheduler.coverage["worker_released"], "a quarantine")
        cluster.kill_node(crashed)
        simulation.require_progress("crash")


def test_new_leader_does_not_list_a_dead_worker_as_live() -> None:
    with create_simulation() as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        spare = next(name for name, member in history.members.items() if member.stage is None)
        cluster.kill_node(cluster.get_node(spare))
        simulation.scheduler.run_for(4)
        cluster.kill_node(cluster.get_leader())
        wait_for_setup(simulation, cluster.get_status, "an election")
        assert [worker.name for worker in cluster.get_status().workers if not worker.is_live] == [spare]
