"""A stage is not lost while a server can still read it, or could have copied it."""

import errno
import os
from collections.abc import Callable
from dataclasses import replace

import pytest

from livestage.protocol.messages import Role
from livestage.protocol.status import HaltReason
from livestage.storage.witness_file import WITNESS_FILE
from livestage.storage.worker_disk import CHECKPOINT_DIRECTORY, RECORD_DIRECTORY, get_record_path
from tests.simulation.floor_checker import check_floor_periodically
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.profiles import heal_and_require_progress
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.support.simulated_drains import convert_to_spares
from tests.support.simulation_state import get_halt_reason


def make_unreadable(node: Node, is_unreadable: Callable[[str], bool], error_number: int = errno.EIO) -> None:
    read = node.disk.read

    def read_or_fail(path: str, offset: int = 0, length: int | None = None) -> memoryview:
        if is_unreadable(path):
            raise OSError(error_number, os.strerror(error_number))
        return read(path, offset, length)

    node.disk.read = read_or_fail


def destroy_other_holders(simulation: Simulation, survivor: Node) -> None:
    cluster = simulation.cluster
    for node in cluster.get_holders(0):
        if node is not survivor:
            cluster.replace_disk(node)
    cluster.kill_node(survivor)
    wait_for_setup(simulation, lambda: get_halt_reason(simulation) is HaltReason.STAGE_LOST, "a halt")


@pytest.mark.parametrize("shard_count", [1, 2])
@pytest.mark.parametrize("is_signal", [False, True])
def test_holders_are_released_while_another_stage_is_lost(is_signal: bool, shard_count: int) -> None:
    settings = Settings(server_count=6 * shard_count, holders_per_stage=2, data_parallel_size=shard_count)
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        stop_feed(simulation)
        leavers = cluster.get_holders(0)
        simulation.faults.disconnect_nodes(cluster.get_holders(1))
        resume_feed(simulation)
        wait_for_setup(simulation, lambda: get_halt_reason(simulation) is HaltReason.STAGE_LOST, "a halt")
        for node in leavers:
            Operations(simulation).drain_worker(node, 60, is_signal)
        simulation.wait_until(
            lambda: all(history.members[node.name].role is Role.RELEASED for node in leavers),
            30,
            "drain",
            "the release of every holder",
        )
        for node in leavers:
            cluster.replace_disk(node)
        cluster.network.remove_all_faults()
        simulation.require_progress("the_links_return")
        heal_and_require_progress(simulation, "faults")


def drain_beside_lagging_survivor(simulation: Simulation) -> list[Node]:
    """Leave stage 0 only a disconnected holder that lags. Drain the holders of stage 1, and return them."""
    cluster = simulation.cluster
    (*others, survivor), leavers = cluster.get_holders(0), cluster.get_holders(1)
    simulation.faults.disconnect_nodes([survivor])
    simulation.scheduler.run_for(0.9)
    for node in others:
        cluster.replace_disk(node)
    wait_for_setup(simulation, lambda: get_halt_reason(simulation) is HaltReason.STAGE_LOST, "a halt")
    assert simulation.history.retention_floor < simulation.history.head
    for node in leavers:
        Operations(simulation).drain_worker(node, 60, is_signal=False)
    return leavers


def reclaim_released_holders(simulation: Simulation, leavers: list[Node]) -> None:
    simulation.wait_until(
        lambda: all(simulation.history.members[node.name].role is Role.RELEASED for node in leavers),
        30,
        "drain",
        "the release of every holder",
    )
    for node in leavers:
        simulation.cluster.replace_disk(node)


LAGGING_SURVIVOR_SETTINGS = Settings(server_count=10, holders_per_stage=3, step_period_s=0.15)


@pytest.mark.parametrize("shard_count", [1, 2])
@pytest.mark.parametrize("should_restart", [False, True])
def test_lagging_holder_of_a_lost_stage_survives_the_reclaim_of_the_adjacent_stage(
    shard_count: int, should_restart: bool
) -> None:
    settings = replace(
        LAGGING_SURVIVOR_SETTINGS, data_parallel_size=shard_count, server_count=10 * shard_count
    )
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        check_floor_periodically(simulation)
        reclaim_released_holders(simulation, drain_beside_lagging_survivor(simulation))
        for node in cluster.get_holders(1) if should_restart else ():
            cluster.kill_node(node)
            cluster.start_node(node)
        cluster.network.remove_all_faults()
        simulation.require_progress("the_link_returns")


def test_former_holders_replace_the_holders_beside_a_lagging_survivor() -> None:
    """Their checkpoints precede the oldest step record, and their copies follow the retention floor."""
    settings = replace(LAGGING_SURVIVOR_SETTINGS, server_count=9, retained_record_bytes=1)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        convert_to_spares(simulation, simulation.cluster.get_holders(1))
        simulation.scheduler.run_for(20)
        reclaim_released_holders(simulation, drain_beside_lagging_survivor(simulation))
        for _ in range(2):
            simulation.cluster.start_node(simulation.cluster.add_worker())
        simulation.cluster.network.remove_all_faults()
        simulation.require_progress("the_link_returns")


@pytest.mark.parametrize("should_restart", [False, True])
def test_interrupted_backfill_is_repeated(should_restart: bool) -> None:
    with create_simulation(settings=LAGGING_SURVIVOR_SETTINGS) as simulation:
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        simulation.warm_up()
        check_floor_periodically(simulation)
        leavers = drain_beside_lagging_survivor(simulation)
        wait_for_setup(simulation, lambda: coverage["backfill_started"], "a backfill")
        assert not cluster.get_status().drains_at_risk
        for node in map(cluster.get_node, simulation.history.get_learners()) if should_restart else ():
            cluster.kill_node(node)
            cluster.start_node(node)
        cluster.replace_disk(leavers[0])
        reclaim_released_holders(simulation, leavers[1:])
        cluster.network.remove_all_faults()
        simulation.require_progress("the_link_returns")


@pytest.mark.parametrize("lag_step_count", [0, 2])
@pytest.mark.parametrize("shard_count", [1, 2])
def test_survivor_with_a_read_only_disk_is_copied(lag_step_count: int, shard_count: int) -> None:
    settings = Settings(server_count=6 * shard_count, data_parallel_size=shard_count)
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        stop_feed(simulation)
        survivor, head = cluster.get_holders(0)[-1], history.head
        cluster.kill_node(survivor)
        survivor.disk.write(get_record_path(0, head + 1) + ".tmp", 0, [b"incomplete"])
        survivor.disk.is_read_only = True
        resume_feed(simulation)
        wait_for_setup(simulation, lambda: history.head >= head + lag_step_count, "a lag")
        assert survivor in cluster.get_holders(0)
        destroy_other_holders(simulation, survivor)
        for node in (survivor, cluster.add_worker(), cluster.add_worker()):
            cluster.start_node(node)
        simulation.require_progress("the_survivor_returns")


def test_survivor_starts_with_unreadable_small_files() -> None:
    with create_simulation(settings=Settings(server_count=8)) as simulation:
        simulation.warm_up()
        survivor = simulation.cluster.get_holders(0)[0]
        destroy_other_holders(simulation, survivor)
        make_unreadable(survivor, {WITNESS_FILE, "identity"}.__contains__)
        simulation.cluster.start_node(survivor)
        simulation.require_progress("the_survivor_returns")


@pytest.mark.parametrize("index", [0, 1])
def test_survivor_loads_its_other_checkpoint_if_one_is_unreadable(index: int) -> None:
    with create_simulation(settings=Settings(server_count=8)) as simulation:
        simulation.warm_up()
        survivor = simulation.cluster.get_holders(0)[0]

        def list_checkpoints() -> list[str]:
            names = survivor.disk.list_directory(CHECKPOINT_DIRECTORY)
            return [f"{CHECKPOINT_DIRECTORY}/{name}" for name in names if name.endswith(".checkpoint")]

        assert simulation.scheduler.run_until(lambda: len(list_checkpoints()) == 2, 30, poll_s=0.005)
        destroy_other_holders(simulation, survivor)
        make_unreadable(survivor, list_checkpoints()[index].__eq__)
        simulation.cluster.start_node(survivor)
        simulation.require_progress("the_survivor_returns")


@pytest.mark.parametrize("error_number", [errno.EUCLEAN, errno.EBADMSG])
def test_files_with_damaged_file_system_metadata_are_replaced(error_number: int) -> None:
    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        simulation.warm_up()
        holder = simulation.cluster.get_holders(0)[0]
        simulation.cluster.kill_node(holder)
        damaged_inodes = dict(holder.disk.iterate_files())

        def is_damaged(path: str) -> bool:
            return (path, damaged_inodes.get(path)) in holder.disk.iterate_files()

        make_unreadable(holder, is_damaged, error_number)
        simulation.cluster.start_node(holder)
        simulation.require_progress("the_holder_returns")


def test_survivor_repeats_a_step_whose_record_is_unreadable() -> None:
    with create_simulation(settings=Settings(server_count=8, checkpoint_interval_steps=1000)) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        survivor = simulation.cluster.get_holders(0)[0]
        destroy_other_holders(simulation, survivor)
        last_name = survivor.disk.list_directory(RECORD_DIRECTORY)[-1]
        make_unreadable(survivor, f"{RECORD_DIRECTORY}/{last_name}".__eq__)
        simulation.cluster.start_node(survivor)
        resume_feed(simulation)
        simulation.require_progress("the_survivor_returns")
