"""No timer starts a second history. One that an operator or a whole old fleet starts yields, or is chosen."""

import contextlib
from collections.abc import Iterator

import pytest

from livestage.coordinator.errors import UnavailableError
from livestage.protocol.commands import CommandOrder
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.health import Severity
from livestage.protocol.records import ControlKind, ControlRecord
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.simulation import rollbacks
from tests.simulation.profiles import run_seed
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.support.simulated_rollbacks import assert_refusal
from tests.support.stopped_fleet import StoppedFleet

LONG_WAIT_S = 90.0


@pytest.fixture(params=range(2))
def fleet(request: pytest.FixtureRequest) -> Iterator[StoppedFleet]:
    with create_simulation(request.param, Settings(server_count=8, holders_per_stage=2)) as simulation:
        yield StoppedFleet(simulation)


@pytest.mark.parametrize("first_seed", range(0, 20, 10))
def test_random_boot_orders_keep_one_history(first_seed: int) -> None:
    results = [run_seed(seed, profile="boot_order") for seed in range(first_seed, first_seed + 10)]
    assert {result.seed: result.violation for result in results if result.violation} == {}


def test_old_coordinators_wait_for_each_stage_and_ignore_empty_members(fleet: StoppedFleet) -> None:
    fleet.boot_nodes([*fleet.cluster.coordinators, fleet.holders[0][0], *fleet.spares], "old", True)
    fleet.boot_nodes([fleet.holders[0][1], fleet.holders[1][0]], "empty")
    fleet.simulation.scheduler.run_for(LONG_WAIT_S)
    assert_refusal(
        fleet.simulation, f"none that has stage 1. Start {fleet.holders[1][1].name}. .*livestage start"
    )
    fleet.boot_nodes(fleet.holders[1][1:], "current")
    for machine in fleet.list_machines():
        machine.node.override_start()
    fleet.simulation.scheduler.run_for(10)
    assert_refusal(fleet.simulation, f"acknowledged data is missing.*head {fleet.head},")


def test_one_holder_of_each_stage_and_two_coordinators_suffice(fleet: StoppedFleet) -> None:
    fleet.boot_nodes([*fleet.cluster.coordinators[:2], fleet.holders[0][0], fleet.holders[1][0]], "current")
    fleet.boot_nodes(fleet.spares[:2], "empty")
    assert fleet.commit_batch("next") == fleet.head + 1


def test_empty_coordinators_wait_for_every_listed_worker(fleet: StoppedFleet) -> None:
    *others, last = fleet.cluster.workers
    fleet.boot_nodes(fleet.cluster.coordinators + others, "empty", True)
    fleet.simulation.scheduler.run_for(LONG_WAIT_S)
    assert_refusal(fleet.simulation, f"has no job on its disk.*Start {last.name}. .*`livestage start`")
    fleet.boot_nodes([last], "empty")
    fleet.assert_one_history(1)


@pytest.mark.parametrize("are_hosts_restored", [False, True])
def test_new_job_without_a_batch_yields(fleet: StoppedFleet, are_hosts_restored: bool) -> None:
    *emptied, intact = fleet.cluster.coordinators
    fleet.boot_nodes(emptied + fleet.spares, "empty", True)
    fleet.override_start()
    fleet.simulation.scheduler.run_for(5)
    assert all(len(stage.holders) == 2 for stage in fleet.get_status().stages)
    hosts = fleet.cluster.coordinators if are_hosts_restored else [intact]
    fleet.boot_nodes(hosts + fleet.holders[0] + fleet.holders[1], "current", are_hosts_restored)
    fleet.assert_one_history(fleet.head + 1)


@pytest.mark.parametrize("are_hosts_restored", [False, True])
def test_old_fleet_that_acknowledged_nothing_yields(fleet: StoppedFleet, are_hosts_restored: bool) -> None:
    *restored, intact = fleet.cluster.coordinators
    old_holders, current_holders = map(list, zip(*fleet.holders, strict=True))
    fleet.boot_nodes(restored + old_holders, "old", True)
    wait_until(fleet.simulation, fleet.get_status)
    fleet.simulation.scheduler.run_for(5)
    assert fleet.get_status().tail < fleet.head
    assert call_method(fleet.simulation, "issue_ticket", node=fleet.get_leader()) > 0
    hosts = fleet.cluster.coordinators if are_hosts_restored else [intact]
    fleet.boot_nodes(hosts + current_holders + fleet.spares, "current", are_hosts_restored)
    fleet.assert_one_history(fleet.head + 1)


@pytest.mark.parametrize("image", ["old", "empty"])
@pytest.mark.parametrize("is_first_chosen", [False, True])
def test_two_histories_stop_until_the_operator_chooses(
    fleet: StoppedFleet, image: str, is_first_chosen: bool
) -> None:
    simulation, (*second_hosts, first_host) = fleet.simulation, fleet.cluster.coordinators
    second_holders, first_holders = map(list, zip(*fleet.holders, strict=True))
    fleet.boot_nodes(second_hosts + second_holders + fleet.spares, image, True)
    fleet.override_start()
    second_head = fleet.commit_batch("second")
    simulation.scheduler.run_for(3)
    fleet.boot_nodes([first_host, *first_holders], "current")
    simulation.scheduler.run_for(30)
    assert_refusal(simulation, "acknowledged data is missing.*`livestage history show`")

    chosen, abandoned = (first_host, second_hosts) if is_first_chosen else (second_hosts[0], [first_host])
    chosen.process.machine.node.choose_own_history()
    simulation.scheduler.run_for(10)
    for node in abandoned:
        assert "history carry-over" in node.process.machine.node.find_refusal()
        assert node.process.machine.node.log.last_step == (second_head if is_first_chosen else fleet.head)
        fleet.boot_nodes([node], "empty")
    fleet.assert_one_history((fleet.head if is_first_chosen else second_head) + 1)
    for node in () if is_first_chosen else first_holders:
        (directory,) = (name for name in node.disk.list_directory("") if name.startswith("abandoned-"))
        assert any(name.endswith(".checkpoint") for name in node.disk.list_directory(directory))


@pytest.mark.parametrize("image", ["old", "empty"])
def test_acknowledged_choice_survives_an_immediate_power_loss(fleet: StoppedFleet, image: str) -> None:
    chosen = fleet.fork_history(image)
    assert call_method(fleet.simulation, "choose_own_history", node=chosen) is None
    fleet.stop_nodes(fleet.cluster.coordinators)
    fleet.cluster.start_node(chosen)
    fleet.boot_nodes([node for node in fleet.cluster.coordinators if node is not chosen], "empty")
    fleet.assert_one_history(fleet.head + 1)


def test_choice_fails_until_the_store_is_reachable(fleet: StoppedFleet) -> None:
    chosen = fleet.fork_history("old")
    fleet.cluster.store.unreachable_from.append(chosen.name)
    for _ in range(2):
        assert isinstance(call_method(fleet.simulation, "choose_own_history", node=chosen), UnavailableError)
    fleet.cluster.store.unreachable_from.clear()
    for _ in range(2):
        assert call_method(fleet.simulation, "choose_own_history", node=chosen) is None


def test_idle_leader_stores_a_choice(fleet: StoppedFleet) -> None:
    fleet.boot_nodes(fleet.cluster.coordinators + fleet.spares, "empty", True)
    fleet.override_start()
    fleet.commit_batch("second")
    fleet.boot_nodes(fleet.holders[0], "current")
    fleet.stop_nodes(fleet.holders[0])
    fleet.simulation.scheduler.run_for(30)
    assert call_method(fleet.simulation, "choose_own_history", node=fleet.get_leader()) is None
    assert all(machine.node.copy.lineage.abandoned_terms for machine in fleet.list_machines())


@pytest.mark.parametrize("other_image", ["old", "empty"])
@pytest.mark.parametrize(("other_election_count", "other_clock_offset_s"), [(1, 0), (3, 0), (1, 60)])
def test_ticket_of_another_history_undoes_no_later_command(
    fleet: StoppedFleet, other_image: str, other_election_count: int, other_clock_offset_s: float
) -> None:
    """The other history's term is lower than, equal to or higher than that of the receipts."""
    simulation, nodes = fleet.simulation, fleet.cluster.coordinators + fleet.cluster.workers

    def issue_ticket() -> int:
        return call_method(simulation, "issue_ticket", node=fleet.get_leader())

    def send_scale(scale: float, ticket: int) -> object:
        results: list[object] = []
        machine, order = fleet.get_leader().process.machine, CommandOrder(ticket=ticket)
        machine.apply_control(ControlKind.SCALE_LEARNING_RATE, scale, results.append, order=order)
        wait_until(simulation, lambda: results)
        return results[0]

    fleet.boot_nodes(nodes, "current", True)
    assert isinstance(send_scale(2.0, issue_ticket()), ControlRecord)
    fleet.stop_nodes(nodes)
    fleet.save_images("current")
    fleet.boot_nodes(nodes, other_image, True)
    for _ in range(other_election_count - 1):
        fleet.stop_nodes([leader := fleet.get_leader()])
        fleet.cluster.start_node(leader)
    (leader := fleet.get_leader()).unix_offset_s += other_clock_offset_s
    other_ticket = issue_ticket()
    leader.unix_offset_s -= other_clock_offset_s
    fleet.stop_nodes(nodes)
    fleet.boot_nodes(nodes, "current", True)

    assert isinstance(send_scale(5.0, issue_ticket()), ControlRecord)
    simulation.scheduler.run_for(other_clock_offset_s)
    assert "Give the command again" in str(send_scale(4.0, other_ticket))
    fleet.commit_batch("next")
    assert fleet.get_status().learning_rate_scale == 5.0


def test_holders_of_another_history_are_a_critical_condition_and_keep_their_state(
    fleet: StoppedFleet,
) -> None:
    holders = fleet.holders[0] + fleet.holders[1]
    fleet.boot_nodes(fleet.cluster.coordinators + fleet.spares, "empty", True)
    fleet.override_start()
    assert fleet.commit_batch("second") == 1
    expected_files = [node.disk.list_directory("checkpoints") for node in holders]
    fleet.boot_nodes(holders, "current")
    fleet.simulation.scheduler.run_for(30)
    status = fleet.get_status()
    assert status.severity is Severity.CRITICAL and "two histories" in status.summary
    assert [node.disk.list_directory("checkpoints") for node in holders] == expected_files
    for machine in fleet.list_machines():
        error = pytest.raises(InvalidInputError, match=f"{status.leader} leads")
        with contextlib.nullcontext() if machine.is_leader else error:
            machine.node.choose_own_history()
    fleet.assert_one_history(2)
    assert fleet.get_status().store_problem is None


@pytest.mark.parametrize("seed", range(3))
def test_empty_follower_neither_stores_nor_forwards_a_false_witness(seed: int) -> None:
    with create_simulation(seed) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        spare = next(name for name, member in simulation.history.members.items() if member.stage is None)
        rollbacks.report_false_witness(simulation, spare)
        follower, other = get_followers(simulation)
        cluster.replace_disk(follower)
        cluster.store.unreachable_from.append(follower.name)  # It hears the spare before it has the key.
        cluster.start_node(follower)
        simulation.scheduler.run_for(2)
        cluster.store.unreachable_from.clear()
        rollbacks.wait_for_complete_coordinators(simulation)
        cluster.kill_node(other)
        simulation.require_progress("false_witness")
