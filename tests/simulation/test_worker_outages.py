"""P4: commits resume within 30 s of a worker's crash or link drop."""

import errno
from collections.abc import Sequence
from dataclasses import replace
from unittest.mock import Mock

import pytest

from livestage.executor import installations as installations_module
from livestage.protocol.digests import Buffer
from livestage.protocol.messages import View
from livestage.protocol.records import Reduction, StepSpec
from tests.known_bugs.stalls import assert_commits_resume, assert_no_stall, measure_normal_step
from tests.simulation import cluster as cluster_module
from tests.simulation.executor import HashExecutor, ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.profiles import run_seed
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.simulation.supervision import SimulatedExecutor
from tests.support.simulated_commands import update_job
from tests.support.simulated_drains import convert_to_spares
from tests.support.simulated_faults import crash_holder, cut_links
from tests.support.simulation_settings import LONG_COPIES, TWO_SPARES

"""One copy takes 17 s."""


def limit_disk_size(node: Node, byte_limit: float) -> None:
    write = node.disk.write

    def write_or_fail(path: str, offset: int, parts: Sequence[Buffer]) -> None:
        other_bytes = sum(len(inode.data) for name, inode in node.disk.iterate_files() if name != path)
        if other_bytes + offset + sum(map(len, parts)) > byte_limit:
            raise OSError(errno.ENOSPC, "No space left on device", path)
        write(path, offset, parts)

    node.disk.write = write_or_fail


def test_link_drop_after_an_outage() -> None:
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=2)) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        stop_feed(simulation)
        for node in cluster.get_holders(0):
            cluster.kill_node(node)
        cluster.kill_node(cluster.get_leader())
        resume_feed(simulation)
        simulation.producers[0].is_stopped = True
        scheduler.run_for(25)
        cluster.start_stopped_nodes()
        stop_feed(simulation)
        simulation.require_full_stages()
        scheduler.run_for(15)
        assert 0 < cluster.get_status().step_time_s < 5
        cut_links(simulation, cluster.get_holders(1)[:1], cluster.get_holders(0))
        resume_feed(simulation)
        assert_commits_resume(simulation)


@pytest.mark.parametrize("server_count", [5, 6], ids=["one_spare", "two_spares"])
def test_cut_stage_boundary(server_count: int) -> None:
    with create_simulation(settings=replace(TWO_SPARES, server_count=server_count)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        cut_links(simulation, cluster.get_holders(0), cluster.get_holders(1))
        assert_commits_resume(simulation)


def test_crash_with_a_stale_spare() -> None:
    settings = Settings(
        shape=ModelShape(2, 3, False, 64, 0.45, 0),
        server_count=5,
        holders_per_stage=2,
        step_period_s=1.0,
        retained_record_bytes=8 << 20,
    )
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        convert_to_spares(simulation, cluster.get_holders(0)[:1])
        simulation.scheduler.run_for(120)
        cluster.kill_node(cluster.get_holders(0)[-1])
        assert_commits_resume(simulation)


def test_crash_with_a_stale_spare_whose_syncs_take_longer_than_its_steps() -> None:
    settings = Settings(
        shape=ModelShape(1, 3, False, 64, 0.01, 0),
        server_count=3,
        holders_per_stage=2,
        step_period_s=0.1,
        retained_record_bytes=8 << 20,
    )
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        convert_to_spares(simulation, [spare := cluster.get_holders(0)[0]])
        spare.sync_s = 0.1
        simulation.scheduler.run_for(25)
        cluster.kill_node(cluster.get_holders(0)[-1])
        assert_commits_resume(simulation)


def test_two_crashes_with_former_holders_as_spares() -> None:
    with create_simulation(settings=LONG_COPIES) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        convert_to_spares(simulation, cluster.get_holders(0))
        simulation.scheduler.run_for(60)
        for stage in (0, 1):
            cluster.kill_node(cluster.get_holders(stage)[0])
        assert_commits_resume(simulation)


def test_crash_with_a_slow_spare() -> None:
    with create_simulation(settings=TWO_SPARES) as simulation:
        simulation.warm_up()
        fault_time = simulation.scheduler.now
        learner = crash_holder(simulation)
        learner.ingress.bytes_per_s /= 5
        assert_commits_resume(simulation, fault_time)


def test_crash_with_a_nearly_full_spare() -> None:
    with create_simulation(settings=TWO_SPARES) as simulation:
        simulation.warm_up()
        fault_time = simulation.scheduler.now
        learner = crash_holder(simulation)
        limit_disk_size(learner, 0.87 * TWO_SPARES.shape.state_bytes)
        assert_commits_resume(simulation, fault_time)


def test_crash_with_three_full_spares() -> None:
    settings = Settings(shape=ModelShape(1, 3, False, 64, 0.05, 0), server_count=5, holders_per_stage=2)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for node in cluster.workers:
            node.disk.is_full = node not in cluster.get_holders(0)
        fault_time = simulation.scheduler.now
        cluster.kill_node(cluster.get_holders(0)[0])
        simulation.scheduler.run_for(10)
        cluster.start_node(cluster.add_worker())
        assert_commits_resume(simulation, fault_time)


def test_lagging_survivor_with_a_read_only_disk() -> None:
    settings = Settings(server_count=6, max_lag_steps=64, step_period_s=0.15, checkpoint_interval_steps=1000)
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        (survivor, *others), head = cluster.get_holders(0), history.head
        survivor.disk.is_read_only = True
        wait_for_setup(simulation, lambda: history.head >= head + 45, "a lag of 45 steps")
        for node in others:
            cluster.kill_node(node)
        for _ in others:
            cluster.start_node(cluster.add_worker())
        assert_commits_resume(simulation)


def test_restart_during_an_update_imports_each_revision_once(monkeypatch: pytest.MonkeyPatch) -> None:
    """Each template imports the model. With a large library, three imports in series exceed 30 s."""
    create_template = Mock(return_value=Mock(wait_for_refusal=lambda: None))
    monkeypatch.setattr(installations_module, "ExecutorTemplate", create_template)
    with create_simulation(settings=Settings(server_count=6, checkpoint_interval_steps=1000)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        holder = cluster.get_holders(0)[0]
        cluster.network.add_fault(
            LinkFault(None, None, lambda message: isinstance(message, View) and bool(message.revision), 1.0)
        )
        update_job(simulation, max_lag_steps=2)
        for node in cluster.workers:
            cluster.kill_node(node)
        cluster.network.remove_all_faults()
        installations = installations_module.TemplateInstallations(cluster.manifest, 1, None, Mock(), None)

        def begin_step(executor: SimulatedExecutor, spec: StepSpec, batch: Buffer) -> None:
            if executor is cluster.executors[holder.name]:
                installations.find_refusal(spec.full_plan.revision)  # Starts the step's template.
            HashExecutor.begin_step(executor, spec, batch)

        monkeypatch.setattr(SimulatedExecutor, "begin_step", begin_step)
        with monkeypatch.context() as patch:
            patch.setattr(cluster_module, "SimulatedInstallations", lambda: installations)
            cluster.start_node(holder)
        cluster.start_stopped_nodes()
        resume_feed(simulation)
        simulation.require_progress("the_restart")
        revisions = [call.args[0].revision for call in create_template.call_args_list]
        assert len(revisions) == len(set(revisions)), f"imported revisions = {revisions}"


@pytest.mark.parametrize("stage", [0, 1])
def test_relayed_inputs_do_not_confirm_a_wrong_reduction(stage: int) -> None:
    """The simulator's checkers compare each commit with a reference run."""
    settings = Settings(shape=ModelShape(3, 3, False, 64, 0.05, 0), server_count=7, holders_per_stage=2)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        holders = [cluster.get_holders(index) for index in range(3)]
        (spare,) = (node for node in cluster.workers if not any(node in nodes for nodes in holders))
        cut_links(simulation, holders[stage], holders[stage + 1])
        assert_commits_resume(simulation)
        executor = cluster.executors[spare.name]

        def finish_faulty_backward() -> Reduction:
            del executor.finish_backward
            reduction = executor.finish_backward()
            return reduction.add(reduction)

        executor.finish_backward = finish_faulty_backward
        wait_for_setup(simulation, lambda: "finish_backward" not in vars(executor), "the fault")
        simulation.scheduler.run_for(5)
        cluster.network.remove_all_faults()
        assert_commits_resume(simulation)


def test_cut_stage_boundary_with_shards() -> None:
    settings = Settings(server_count=9, holders_per_stage=4, data_parallel_size=2)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        cut_links(simulation, cluster.get_holders(0), cluster.get_holders(1))
        end_time = simulation.scheduler.now + 60
        while simulation.scheduler.now < end_time:
            assert_commits_resume(simulation)


@pytest.mark.parametrize("computation_count", [1, 2])
def test_cut_stage_boundary_with_shards_and_one_spare(computation_count: int) -> None:
    settings = Settings(
        server_count=4, holders_per_stage=2, data_parallel_size=2, computations_per_shard=computation_count
    )
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        cut_links(simulation, cluster.get_holders(0), cluster.get_holders(1))
        cluster.start_node(cluster.add_worker())
        assert_commits_resume(simulation)


def test_cut_stage_boundary_with_shards_and_a_spare_that_already_runs() -> None:
    """With two computations per shard, the fifth server would start as a third holder."""
    settings = Settings(server_count=5, holders_per_stage=2, data_parallel_size=2, computations_per_shard=1)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        cut_links(simulation, cluster.get_holders(0), cluster.get_holders(1))
        assert_commits_resume(simulation)


def test_holder_that_needs_relayed_inputs_is_replaced() -> None:
    with create_simulation(settings=Settings(server_count=5, holders_per_stage=2)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        holder = cluster.get_holders(1)[0]
        cut_links(simulation, [holder], cluster.get_holders(0))
        simulation.scheduler.run_for(8)
        assert holder.name not in history.commits[history.head].voters[1]
        assert simulation.scheduler.run_until(lambda: holder not in cluster.get_holders(1), 15)


def test_drain_of_the_only_holder_that_a_sharded_neighbor_reaches() -> None:
    settings = Settings(server_count=5, holders_per_stage=3, data_parallel_size=2)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leaver, *others = cluster.get_holders(0)
        cut_links(simulation, others, cluster.get_holders(1)[:1])
        simulation.scheduler.run_for(20)
        normal_step_s = measure_normal_step(simulation)
        simulation.operator.drain_workers([leaver.name], 30)
        simulation.scheduler.run_for(120)
        assert_no_stall(simulation, normal_step_s)


@pytest.mark.parametrize("spare_count", [0, 2])
def test_cut_link_between_the_holders_of_a_sharded_stage(spare_count: int) -> None:
    settings = Settings(
        server_count=4 + spare_count, holders_per_stage=2, data_parallel_size=2, computations_per_shard=1
    )
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        first, second = simulation.cluster.get_holders(0)
        cut_links(simulation, [first], [second])
        simulation.scheduler.run_for(60)
        step_s = measure_normal_step(simulation)
        assert step_s < (1.0 if spare_count else 5.0)
        assert ({first, second} <= set(simulation.cluster.get_holders(0))) == (spare_count == 0)


@pytest.mark.parametrize("copy_s", [0, 4])
def test_reclaimed_stage_takes_the_stateless_learner_of_a_lost_stage(copy_s: float) -> None:
    with create_simulation(settings=replace(TWO_SPARES, server_count=5)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        crashed, leavers = cluster.get_holders(0), cluster.get_holders(1)
        learner = crash_holder(simulation)
        simulation.scheduler.run_for(copy_s)
        for node in crashed:
            cluster.kill_node(node)
        simulation.scheduler.run_for(5)
        simulation.operator.drain_workers([node.name for node in leavers], 70)
        simulation.scheduler.run_for(70)
        assert learner in cluster.get_holders(1)
        for node in leavers:
            cluster.replace_disk(node)
        cluster.start_stopped_nodes()
        simulation.require_progress("the_return")


@pytest.mark.parametrize("bytes_per_s", [1e6, 1e5], ids=["fast", "slow"])
def test_former_holders_copy_a_survivor_whose_disk_hangs(bytes_per_s: float) -> None:
    settings = replace(TWO_SPARES, checkpoint_interval_steps=1000, link_bytes_per_s=(bytes_per_s,))
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        convert_to_spares(simulation, cluster.get_holders(0))
        simulation.scheduler.run_for(10)
        survivor, other_holder = cluster.get_holders(0)
        survivor.disk_slowdown = 1e9
        cluster.kill_node(other_holder)
        assert_commits_resume(simulation)


def test_wrong_results_in_two_stages() -> None:
    with create_simulation(settings=LONG_COPIES) as simulation:
        simulation.warm_up()
        for stage in (0, 1):
            simulation.cluster.get_holders(stage)[0].has_faulty_processor = True
        assert_commits_resume(simulation)


def test_holder_copies_the_state_if_no_peer_has_its_damaged_record() -> None:
    assert run_seed(5595175).violation is None


def test_crash_just_after_the_survivor_became_undialable() -> None:
    with create_simulation(settings=Settings(server_count=5, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        survivor, other = cluster.get_holders(0)
        cluster.network.undialable_names.add(survivor.name)
        cluster.kill_node(other)
        assert_commits_resume(simulation)


def test_stage_whose_three_holders_all_differ_takes_a_server_of_another_stage() -> None:
    assert run_seed(1050032).violation is None
