"""Health facts that several coordinators contribute: a waiting step, disks and links."""

import itertools

import pytest

from livestage.coordinator.api.routes import LINK_DETECTION_S
from livestage.coordinator.stop_safety import assess_stop
from livestage.protocol.health import ConditionKind, Severity
from livestage.protocol.records import ControlKind
from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.network import LinkFault
from tests.simulation.scenarios import hold_votes, wait_for_setup
from tests.simulation.simulation import Simulation, create_simulation


def is_stuck(simulation: Simulation) -> bool:
    status = simulation.cluster.get_status()
    return any(condition.kind is ConditionKind.STEP_STUCK for condition in status.conditions)


def test_stuck_step_is_reported_at_once_by_the_next_leader_too() -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        fault = hold_votes(simulation)
        assert not is_stuck(simulation)
        simulation.scheduler.run_for(16)
        assert is_stuck(simulation)
        cluster.kill_node(cluster.get_leader())
        wait_for_setup(simulation, cluster.get_status, "a new leader")
        assert is_stuck(simulation)
        cluster.network.remove_fault(fault)
        simulation.require_progress("faults")
        assert not is_stuck(simulation)


def test_replacement_starts_when_the_reported_delay_ends() -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        cluster.kill_node(crashed := cluster.get_holders(0)[0])
        simulation.scheduler.run_for(5)
        status = cluster.get_status()
        (delay_s,) = filter(None, (worker.replacement_delay_s for worker in status.workers))
        assert f"s for {crashed.name}," in status.advice
        simulation.scheduler.run_for(delay_s - 1)
        assert not cluster.get_status().stages[0].learners and len(cluster.get_holders(0)) == 2
        simulation.scheduler.run_for(2)
        stage = cluster.get_status().stages[0]
        assert len(stage.holders + stage.learners) == 3


@pytest.mark.parametrize("disk", ["current", "old", "empty"])
def test_stage_is_reported_as_loading_only_while_its_disks_may_suffice(disk: str) -> None:
    with create_simulation() as simulation:
        cluster, halts = simulation.cluster, []
        simulation.warm_up()
        old_disks = {node: node.disk.copy_durable() for node in cluster.get_holders(0)}
        simulation.scheduler.run_for(15)
        for node, old_disk in old_disks.items():
            cluster.replace_disk(node, {"current": node.disk, "old": old_disk}.get(disk))
            cluster.start_node(node)
        for _ in range(100 * round(TIMEOUTS.restart_s + 5)):
            simulation.scheduler.run_for(0.01)
            halts.append((status := cluster.get_status()).halt)
        phases = [stages for stages, _ in itertools.groupby(halt.loading_stages for halt in halts if halt)]
        assert phases == {"current": [(0,)], "old": [(0,), ()], "empty": [()]}[disk]
        assert sum(bool(halt and halt.loading_stages) for halt in halts) * 0.01 < TIMEOUTS.demotion_s
        assert ("no live server has" in status.summary) == (disk != "current")
        assert all(migration.ended_unix_s for migration in status.migrations)


def test_time_in_a_pause_does_not_make_a_step_stuck() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        simulation.apply_control(ControlKind.PAUSE)
        simulation.scheduler.run_for(30)
        simulation.apply_control(ControlKind.RESUME)
        assert not simulation.scheduler.run_until(lambda: is_stuck(simulation), 1, poll_s=0.005)


def test_full_coordinator_disks_are_critical_until_space_is_freed() -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        simulation.apply_control(ControlKind.PAUSE)
        simulation.scheduler.run_for(1)
        for node in cluster.coordinators:
            node.disk.is_full = True
        simulation.scheduler.run_for(10)
        status = cluster.get_status()
        assert status.severity is Severity.CRITICAL and "No space left" in status.summary
        for node in cluster.coordinators:
            node.disk.is_full = False
        simulation.scheduler.run_for(2)
        assert all(coordinator.is_writable for coordinator in cluster.get_status().coordinators)


@pytest.mark.parametrize("sender_group", ["followers", "workers"])
def test_leader_is_not_safe_to_stop_while_its_followers_lack_links(sender_group: str) -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leader = cluster.get_status().leader
        followers = frozenset(node.name for node in cluster.coordinators) - {leader}
        workers = frozenset(node.name for node in cluster.workers)
        senders = followers if sender_group == "followers" else workers
        fault = cluster.network.add_fault(LinkFault(senders, followers, loss_probability=1.0))
        simulation.scheduler.run_for(LINK_DETECTION_S)
        status = cluster.get_status()
        assert status.conditions[0].kind is ConditionKind.COORDINATOR_LINK_DOWN
        assert not assess_stop(status, [leader]).is_safe
        assert assess_stop(status, [min(followers)]).is_safe
        cluster.network.remove_fault(fault)
        simulation.scheduler.run_for(2)
        assert assess_stop(cluster.get_status(), [leader]).is_safe
