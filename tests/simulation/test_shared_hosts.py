"""Two copies are two servers, also if a server runs several workers."""

from dataclasses import replace

import pytest

from livestage.coordinator.leader import fleet
from livestage.coordinator.placement import reconciler
from livestage.coordinator.placement.roster import Roster
from livestage.coordinator.stop_safety import assess_stop
from livestage.protocol.health import ConditionKind
from livestage.protocol.messages import Role
from livestage.protocol.status import JobState
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.executor import ModelShape
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.profiles import run_seed
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import ONE_STAGE, Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.support.simulation_settings import LONG_COPIES


def get_host(simulation: Simulation, node: Node) -> str:
    return simulation.cluster.get_address(node.name).partition(":")[0]


def list_workers(simulation: Simulation, host: str) -> list[Node]:
    return [node for node in simulation.cluster.workers if get_host(simulation, node) == host]


def count_voter_hosts(simulation: Simulation) -> list[int]:
    """Return the number for each stage of the last commit."""
    voters, get_node = simulation.history.commits[simulation.history.head].voters, simulation.cluster.get_node
    return [len({get_host(simulation, get_node(name)) for name in names}) for names in voters]


def drain_nodes(simulation: Simulation, nodes: list[Node]) -> None:
    for node in nodes:
        Operations(simulation).drain_worker(node, 600, is_signal=False)


def are_released(simulation: Simulation, nodes: list[Node]) -> bool:
    return all(simulation.history.members[node.name].role is Role.RELEASED for node in nodes)


def test_stage_survives_the_loss_of_a_host_after_a_drain() -> None:
    settings = Settings(server_count=8, holders_per_stage=2, host_worker_count=2)
    with create_simulation(1, settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leavers = cluster.get_holders(0)
        drain_nodes(simulation, leavers)
        wait_for_setup(simulation, lambda: are_released(simulation, leavers), "the release")
        Operations(simulation).uncordon_workers(leavers)
        for node in list_workers(simulation, get_host(simulation, cluster.get_holders(0)[0])):
            cluster.replace_disk(node)
        simulation.require_progress("the_loss_of_a_host")


@pytest.mark.parametrize("shard_count", [1, 2])
def test_holders_on_one_host_commit_nothing_and_release_nobody(shard_count: int) -> None:
    settings = Settings(
        server_count=8, holders_per_stage=4, host_worker_count=4, data_parallel_size=shard_count
    )
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        leavers = list_workers(simulation, "w4")
        assert not assess_stop(cluster.get_status(), [node.name for node in leavers]).is_safe
        drain_nodes(simulation, leavers)
        simulation.scheduler.run_for(20)
        assert not are_released(simulation, leavers) and cluster.get_status().drains_at_risk
        for node in leavers:
            cluster.kill_node(node)
        simulation.scheduler.run_for(2)
        head = history.head
        simulation.scheduler.run_for(20)
        status = cluster.get_status()
        assert (history.head, status.state) == (head, JobState.DEGRADED)
        assert "on separate hosts" in status.summary
        for _ in range(2):
            cluster.start_node(cluster.add_worker())
        simulation.require_progress("further_hosts")


def ignore_hosts(patch: pytest.MonkeyPatch) -> None:
    """Count each worker as a server, as an earlier release did."""
    patch.setattr(fleet, "has_hosts_for_quorums", lambda addresses, stage_count: False)
    patch.setattr(fleet, "has_several_hosts", lambda addresses: False)


def place_workers(patch: pytest.MonkeyPatch, stages: dict[str, int]) -> None:
    """Give the workers `stages`, whatever their hosts."""

    def plan_assignments(roster: Roster) -> dict[str, int]:
        spares = (name for name, server in roster.servers.items() if server.member.stage is None)
        return {name: stages[name] for name in spares if name in stages}

    patch.setattr(reconciler, "plan_assignments", plan_assignments)


def test_stage_gets_a_holder_of_another_stage_if_the_only_spare_shares_its_host() -> None:
    settings = Settings(server_count=5, holders_per_stage=2, host_worker_count=2)
    with create_simulation(settings=settings) as simulation:
        with pytest.MonkeyPatch.context() as patch:
            simulation.cluster.add_worker()
            place_workers(patch, {"w0": 0, "w2": 0, "w4": 1, "w5": 1})
            simulation.warm_up()
        for node in list_workers(simulation, "w2"):
            simulation.cluster.replace_disk(node)
        simulation.require_progress("the_loss_of_a_host")


@pytest.mark.parametrize("is_crash", [False, True])
def test_holder_is_replaced_with_one_copy_if_the_only_spare_shares_the_other_host(is_crash: bool) -> None:
    settings = replace(LONG_COPIES, server_count=7, host_worker_count=2)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        with pytest.MonkeyPatch.context() as patch:
            place_workers(patch, {"w0": 0, "w2": 0, "w4": 1, "w6": 1})
            simulation.warm_up()
            for name in ("w3", "w5"):
                cluster.kill_node(cluster.get_node(name))
            simulation.scheduler.run_for(5)
        simulation.scheduler.run_for(60)
        leaver = cluster.get_node("w2")
        if is_crash:
            cluster.kill_node(leaver)
            assert_commits_resume(simulation)
        else:
            drain_nodes(simulation, [leaver])
            simulation.scheduler.run_for(2)
            assert not cluster.get_status().drains_at_risk
            assert simulation.scheduler.run_until(lambda: are_released(simulation, [leaver]), 30)


@pytest.mark.parametrize(("server_count", "stage_count"), [(4, 2), (6, 3), (8, 2)])
def test_placement_of_an_earlier_release_is_repaired(server_count: int, stage_count: int) -> None:
    shape = ModelShape(stage_count, 3, False, 64, 0.05, 0)
    settings = Settings(shape=shape, server_count=server_count, holders_per_stage=2, host_worker_count=2)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        with pytest.MonkeyPatch.context() as patch:
            ignore_hosts(patch)
            patch.setattr(Settings, "has_two_hosts_per_stage", False)
            place_workers(patch, {f"w{index}": index // 2 for index in range(2 * stage_count)})
            simulation.warm_up()
            assert count_voter_hosts(simulation) == [1] * stage_count
            assert cluster.get_status().conditions[0].kind is ConditionKind.LOW_REDUNDANCY
            patch.undo()
            patch.setattr(Settings, "has_two_hosts_per_stage", False)
            cluster.kill_node(cluster.get_leader())
            wait_for_setup(simulation, lambda: count_voter_hosts(simulation) == [2] * stage_count, "a repair")
        simulation.require_progress("the_repair")


def test_stage_commits_on_two_servers_once_a_second_host_has_joined() -> None:
    """The copy to the second host takes 12 s, and a step starts every 2 s."""
    settings = replace(ONE_STAGE, server_count=2, holders_per_stage=2, host_worker_count=2)
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        cluster.start_node(node := cluster.add_worker())
        wait_for_setup(
            simulation,
            lambda: node.name in history.members and history.members[node.name].role is Role.LEARNER,
            "a learner on the second host",
        )
        host_counts = []
        for _ in range(3):
            head = history.head
            wait_for_setup(simulation, lambda head=head: history.head > head, "a commit")
            host_counts += count_voter_hosts(simulation)
        assert host_counts[1:] == [2, 2]  # The first step may have started before the host joined.


def test_fleet_on_one_host_trains_and_then_waits_for_the_hosts_that_it_gains() -> None:
    settings = Settings(server_count=5, holders_per_stage=2, host_worker_count=5)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        assert cluster.get_status().severity.is_healthy
        for _ in range(2):
            cluster.start_node(cluster.add_worker())
        states = set()
        wait_for_setup(
            simulation,
            lambda: states.add(cluster.get_status().state) or count_voter_hosts(simulation) == [2, 2],
            "two hosts for each stage",
        )
        assert states == {JobState.RUNNING, JobState.DEGRADED}
        for node in list_workers(simulation, "w0"):
            cluster.replace_disk(node)
        for _ in range(2):
            cluster.start_node(cluster.add_worker())
        simulation.require_progress("the_loss_of_a_host")


@pytest.mark.parametrize("evidence", ["coordinators", "fleet_file", "worker"])
def test_fleet_with_several_hosts_never_commits_on_one(evidence: str) -> None:
    settings = Settings(
        server_count=4,
        holders_per_stage=2,
        host_worker_count=4,
        has_remote_coordinators=evidence == "coordinators",
    )
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        cluster.remote_workers = ("w4", "w5") if evidence == "fleet_file" else ()
        if evidence == "worker":
            cluster.add_worker()  # It gives only one of the two stages a second host.
        simulation.start()
        simulation.scheduler.run_for(30)
        status, membership = cluster.get_status(), dict(history.members)
        assert history.head == 0 < status.tail
        assert "on separate hosts" in status.summary
        simulation.scheduler.run_for(30)
        assert history.members == membership
        while len(cluster.workers) < 6:
            cluster.start_node(cluster.add_worker())
        simulation.require_progress("further_hosts")
        assert count_voter_hosts(simulation) == [2, 2]


@pytest.mark.parametrize("is_released", [False, True])
def test_fleet_on_one_host_ignores_the_hosts_that_it_has_left(is_released: bool) -> None:
    settings = Settings(server_count=6, holders_per_stage=2, host_worker_count=6)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        with (
            pytest.MonkeyPatch.context() as patch
        ):  # An earlier release leaves both stages on the first host.
            ignore_hosts(patch)
            leavers = [cluster.add_worker() for _ in range(2)]
            cluster.start_stopped_nodes()
            simulation.scheduler.run_for(5)
            if is_released:
                drain_nodes(simulation, leavers)
            else:
                for node in leavers:
                    cluster.kill_node(node)
            simulation.scheduler.run_for(5)
        cluster.kill_node(cluster.get_leader())
        simulation.require_progress("the_upgrade")
        assert count_voter_hosts(simulation) == [1, 1]
        kinds = [condition.kind for condition in cluster.get_status().conditions]
        assert (ConditionKind.LOW_REDUNDANCY in kinds) == (not is_released)
        cluster.kill_node(cluster.get_holders(0)[0])
        simulation.require_progress("a_crash")
        leavers = cluster.get_holders(1)[:1]
        drain_nodes(simulation, leavers)
        simulation.wait_until(lambda: are_released(simulation, leavers), 30, "drain", "the release")


def test_holder_that_moves_to_the_other_holders_host_commits_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    settings = Settings(ModelShape(1, 3, False, 64, 0.05, 0), server_count=3, holders_per_stage=2)
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        monkeypatch.setattr(Settings, "has_two_hosts_per_stage", False)
        staying, moving = cluster.get_holders(0)
        (spare,) = set(cluster.workers) - {staying, moving}
        for node in (moving, spare):
            cluster.kill_node(node)
        simulation.scheduler.run_for(5)
        head, get_address = history.head, cluster.get_address
        monkeypatch.setattr(
            cluster,
            "get_address",
            lambda name: f"{staying.name}:2" if name == moving.name else get_address(name),
        )
        cluster.start_node(moving)
        simulation.scheduler.run_for(10)
        cluster.kill_node(cluster.get_leader())
        simulation.scheduler.run_for(15)
        assert history.head == head
        cluster.start_node(spare)
        simulation.require_progress("a_second_host")
        assert count_voter_hosts(simulation) == [2]


def test_fleet_on_one_host_continues_at_another_address(monkeypatch: pytest.MonkeyPatch) -> None:
    shape = ModelShape(1, 3, False, 64, 0.05, 0)
    settings = Settings(shape, server_count=3, holders_per_stage=2, host_worker_count=3)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        ports, get_address = {n.name: i for i, n in enumerate(cluster.get_holders(0))}, cluster.get_address
        holders = cluster.get_holders(0)
        for node in cluster.workers:
            cluster.kill_node(node)
        simulation.scheduler.run_for(5)
        monkeypatch.setattr(
            cluster,
            "get_address",
            lambda name: f"moved:{ports[name]}" if name in ports else get_address(name),
        )
        for node in holders:
            cluster.start_node(node)
        simulation.require_progress("the_move")


def test_only_holder_serves_a_learner_on_another_host_first() -> None:
    shape = replace(LONG_COPIES.shape, stage_count=1)
    settings = replace(LONG_COPIES, shape=shape, server_count=4, holders_per_stage=4, host_worker_count=2)
    with create_simulation(1, settings) as simulation:
        simulation.warm_up()
        for node in simulation.cluster.workers[1:]:
            simulation.cluster.replace_disk(node)
        simulation.cluster.start_stopped_nodes()
        simulation.require_progress("the_loss_of_three_disks")


def test_learners_of_one_host_do_not_replace_each_other() -> None:
    assert run_seed(5950063).violation is None
