"""`safe-to-stop`, the status, the drain forecast and an alert agree with the fleet's state."""

import shutil
from dataclasses import replace

import pytest
from msgspec import structs

from livestage.coordinator.errors import ConflictError
from livestage.coordinator.health import FEED_IDLE_NOTICE_S
from livestage.coordinator.readiness import MAX_EVIDENCE_WAIT_S
from livestage.coordinator.stop_safety import assess_stop
from livestage.protocol.coordinator_set import CoordinatorChangeRequest
from livestage.protocol.executors import ExecutorExitError
from livestage.protocol.health import ConditionKind
from livestage.protocol.messages import Role, WorkerCounters
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR
from tests.coordinator.calls import call_method, get_followers
from tests.known_bugs.stalls import measure_normal_step
from tests.operations.facts import create_facts
from tests.simulation.disk import VirtualDisk
from tests.simulation.executor import ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.settings import SLOW_COPIES, Settings
from tests.simulation.simulation import STALL_LIMIT_S, create_simulation
from tests.support.alerts import create_alert_test, run_promtool
from tests.support.simulated_faults import HUNG_DISK_SLOWDOWN, cut_links

FIVE_SHARDED_SERVERS = Settings(server_count=5, holders_per_stage=3, data_parallel_size=2)


def is_stop_approved(simulation, node):
    evidence = simulation.cluster.get_leader().process.machine.request_evidence([node.name])
    simulation.scheduler.run_for(2.25)
    return assess_stop(simulation.cluster.get_status(), [node.name], evidence.find_problems()).is_safe


def assert_approved_stop_keeps_commits(simulation, node):
    """The stop of `node` is refused, or two further steps commit within the limit of a planned change."""
    if not is_stop_approved(simulation, node):
        return
    if call_method(simulation, "confirm_with_majority") is not None:
        return
    simulation.cluster.kill_node(node)
    if simulation.producers[0].is_stopped:
        resume_feed(simulation)
    head, timeout_s = simulation.history.head, STALL_LIMIT_S + 2 * simulation.settings.step_period_s
    has_committed = simulation.scheduler.run_until(lambda: simulation.history.head > head + 1, timeout_s)
    assert has_committed, f"commits stalled for {timeout_s} s after the approved stop of {node.name}"


def list_condition_kinds(simulation):
    return [condition.kind for condition in simulation.cluster.get_status().conditions]


def get_worker_status(simulation, node):
    return next(worker for worker in simulation.cluster.get_status().workers if worker.name == node.name)


def measure_drain(simulation, nodes):
    """Drain `nodes`, and return the seconds until their release."""
    start_s = simulation.scheduler.now
    call_method(simulation, "drain_workers", [node.name for node in nodes], 120.0, False)
    wait_for_setup(
        simulation,
        lambda: all(get_worker_status(simulation, node).role is Role.RELEASED for node in nodes),
        "every release",
    )
    return simulation.scheduler.now - start_s


def test_safe_stop_beside_cut_off_holder():
    with create_simulation(settings=replace(SLOW_COPIES, server_count=7, holders_per_stage=3)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stopped, _, isolated = cluster.get_holders(0)
        groups = frozenset([isolated.name]), frozenset(node.name for node in cluster.get_holders(1))
        for senders, receivers in (groups, groups[::-1]):
            cluster.network.add_fault(LinkFault(senders, receivers, loss_probability=1.0))
        simulation.scheduler.run_for(20)
        assert_approved_stop_keeps_commits(simulation, stopped)


@pytest.mark.parametrize("cut_count", [0, 1, 2])
def test_holder_through_which_the_adjacent_stage_is_reached_is_unsafe_to_stop(cut_count):
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=3)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        leaver, *others = cluster.get_holders(0)
        groups = [
            frozenset(node.name for node in nodes) for nodes in (others, cluster.get_holders(1)[:cut_count])
        ]
        for senders, receivers in (groups, groups[::-1]):
            cluster.network.add_fault(LinkFault(senders, receivers, loss_probability=1.0))
        assert is_stop_approved(simulation, leaver) == (cut_count < 2)


@pytest.mark.parametrize("cut_count", [0, 1, 2])
def test_holder_through_which_the_adjacent_stage_is_reached_is_released_after_its_replacement(cut_count):
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=3)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        leaver, *others = cluster.get_holders(0)
        cut_links(simulation, others, cluster.get_holders(1)[:cut_count])
        call_method(simulation, "drain_workers", [leaver.name], 120.0, False)
        simulation.scheduler.run_for(5)
        assert (get_worker_status(simulation, leaver).role is Role.RELEASED) == (cut_count < 2)
        assert bool(cluster.get_status().drains_at_risk) == (cut_count == 2)
        cluster.start_node(cluster.add_worker())
        simulation.scheduler.run_for(5)
        assert get_worker_status(simulation, leaver).role is Role.RELEASED


@pytest.mark.parametrize("is_frozen", [False, True], ids=["control", "frozen"])
def test_approved_stop_beside_an_idle_executor_causes_no_stall(is_frozen: bool) -> None:
    settings = Settings(ModelShape(1, 3, False, 64, 0.05, 0), server_count=3)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        normal_step_s = measure_normal_step(simulation)
        stop_feed(simulation)
        stopped, _, remaining = cluster.get_holders(0)
        cluster.executors[remaining.name].should_hang = is_frozen
        evidence = cluster.get_leader().process.machine.request_evidence([stopped.name])
        simulation.scheduler.run_for(MAX_EVIDENCE_WAIT_S)
        if not assess_stop(cluster.get_status(), [stopped.name], evidence.find_problems()).is_safe:
            assert is_frozen, "the stop was refused without a fault"
            return
        cluster.kill_node(stopped)
        head, start_time = simulation.history.head, simulation.scheduler.now
        resume_feed(simulation)
        wait_for_setup(simulation, lambda: simulation.history.head > head, "a commit")
        stall_s = simulation.scheduler.now - start_time - normal_step_s
        assert stall_s <= STALL_LIMIT_S, f"no commit for {stall_s:.1f} s after an approved stop"


def test_idle_executor_that_has_exited_is_restarted_by_the_probe():
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=3)) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        leaver, _, remaining = simulation.cluster.get_holders(0)
        executor = simulation.cluster.executors[remaining.name]
        executor.interrupt()
        assert is_stop_approved(simulation, leaver)
        executor.capture()  # It raises `ExecutorExitError` until a state is loaded.


def cut_neighbor_from_staying_holders(simulation):
    """Return a holder of stage 0 in an idle job, and a holder of stage 1 that reaches only that one."""
    simulation.warm_up()
    stop_feed(simulation)
    (leaver, *others), (neighbor, _) = map(simulation.cluster.get_holders, (0, 1))
    cut_links(simulation, others, [neighbor])
    return leaver, neighbor


def test_slow_neighbor_does_not_make_a_needed_holder_safe_to_stop():
    with create_simulation(settings=FIVE_SHARDED_SERVERS) as simulation:
        leaver, neighbor = cut_neighbor_from_staying_holders(simulation)
        neighbor.disk_slowdown = HUNG_DISK_SLOWDOWN
        assert not is_stop_approved(simulation, leaver)


def test_drain_keeps_the_holder_that_a_slow_neighbor_needs():
    with create_simulation(settings=FIVE_SHARDED_SERVERS) as simulation:
        leaver, neighbor = cut_neighbor_from_staying_holders(simulation)
        neighbor.disk_slowdown = HUNG_DISK_SLOWDOWN
        call_method(simulation, "drain_workers", [leaver.name], 120.0, False)
        simulation.scheduler.run_for(4)
        assert get_worker_status(simulation, leaver).role is not Role.RELEASED


def test_frozen_executor_in_an_adjacent_stage_blocks_no_stop():
    with create_simulation(settings=FIVE_SHARDED_SERVERS) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        cluster.executors[cluster.get_holders(1)[0].name].should_hang = True
        assert is_stop_approved(simulation, cluster.get_holders(0)[0])


def test_drain_keeps_the_holder_that_a_neighbor_with_a_reported_disk_stall_needs():
    with create_simulation(settings=FIVE_SHARDED_SERVERS) as simulation:
        leaver, neighbor = cut_neighbor_from_staying_holders(simulation)
        neighbor.disk_slowdown = HUNG_DISK_SLOWDOWN
        call_method(simulation, "drain_workers", [leaver.name], 120.0, False)
        wait_for_setup(simulation, lambda: get_worker_status(simulation, neighbor).problem, "a disk problem")
        simulation.scheduler.run_for(4)
        assert get_worker_status(simulation, leaver).role is not Role.RELEASED


@pytest.mark.parametrize("is_frozen", [False, True], ids=["control", "frozen"])
def test_linked_neighbor_with_a_frozen_executor_does_not_replace_an_unlinked_one(is_frozen):
    with create_simulation(settings=replace(FIVE_SHARDED_SERVERS, server_count=6)) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        (leaver, *others), (unlinked, linked, _) = map(simulation.cluster.get_holders, (0, 1))
        cut_links(simulation, others, [unlinked])
        simulation.cluster.executors[linked.name].should_hang = is_frozen
        assert is_stop_approved(simulation, leaver) != is_frozen
        (status,) = call_method(simulation, "drain_workers", [leaver.name], 120.0, True)
        assert (status.risk is not None) == is_frozen


def test_dry_run_reports_missing_adjacent_links():
    with create_simulation(settings=FIVE_SHARDED_SERVERS) as simulation:
        leaver, _ = cut_neighbor_from_staying_holders(simulation)
        is_stop_approved(simulation, leaver)  # The API requests this probe before a dry run.
        (status,) = call_method(simulation, "drain_workers", [leaver.name], 120.0, True)
        assert status.risk is not None


@pytest.mark.parametrize("is_fault_permanent", [False, True])
def test_failed_reload_after_a_probe_halts_only_a_job_with_a_batch(monkeypatch, is_fault_permanent):
    def fail_load(image):
        raise ExecutorExitError("killed by SIGKILL")

    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        leaver, remaining = cluster.get_holders(0)
        cluster.executors[remaining.name].interrupt()
        monkeypatch.setattr(cluster.executors[remaining.name], "load", fail_load)
        assert not is_stop_approved(simulation, leaver)
        simulation.scheduler.run_for(10)
        assert cluster.get_status().halt is None
        if is_fault_permanent:
            resume_feed(simulation)
            assert simulation.scheduler.run_until(lambda: cluster.get_status().halt is not None, 10)
        else:
            monkeypatch.undo()
            resume_feed(simulation)
            simulation.require_progress("the_reload")


def test_safe_stop_beside_hung_holder():
    settings = Settings(shape=replace(Settings().shape, stage_count=1), server_count=3)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        stopped, _, hung = simulation.cluster.get_holders(0)
        hung.disk_slowdown = HUNG_DISK_SLOWDOWN
        resume_feed(simulation)
        simulation.scheduler.run_for(0.6)
        stop_feed(simulation)
        simulation.scheduler.run_for(30)
        assert_approved_stop_keeps_commits(simulation, stopped)


def test_safe_stop_beside_hung_coordinator():
    with create_simulation() as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        stopped, hung = get_followers(simulation)
        hung.disk_slowdown = HUNG_DISK_SLOWDOWN
        simulation.scheduler.run_for(65)
        assert_approved_stop_keeps_commits(simulation, stopped)


@pytest.mark.parametrize("fault", [None, "hung_disk", "full_disk", "cut_link"])
@pytest.mark.parametrize("command", ["safe-to-stop", "drain"])
def test_idle_holder_does_not_count_right_after_a_fault(command, fault):
    with create_simulation(settings=replace(SLOW_COPIES, server_count=6, holders_per_stage=3)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(5)
        leaver, _, faulty = cluster.get_holders(0)
        faulty.disk_slowdown = HUNG_DISK_SLOWDOWN if fault == "hung_disk" else 1.0
        faulty.disk.is_full = fault == "full_disk"
        if fault == "cut_link":
            neighbors = frozenset(node.name for node in cluster.get_holders(1))
            cluster.network.add_fault(LinkFault(neighbors, frozenset([faulty.name]), loss_probability=1.0))
        if command == "drain":
            call_method(simulation, "drain_workers", [leaver.name], 1.0, False)
            simulation.scheduler.run_for(1.5)
            assert (get_worker_status(simulation, leaver).role is Role.HOLDER) == (fault is not None)
        else:
            assert is_stop_approved(simulation, leaver) == (fault is None)
            (forecast,) = call_method(simulation, "drain_workers", [leaver.name], 1.0, True)
            assert (forecast.risk is None) == (fault is None)


@pytest.mark.parametrize("fault", [None, "hung_disk", "cut_link"])
def test_leader_is_neither_stopped_nor_removed_right_after_a_fault_of_a_follower(fault):
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        leader, followers = cluster.get_leader(), get_followers(simulation)
        names = frozenset(node.name for node in followers)
        followers[0].disk_slowdown = HUNG_DISK_SLOWDOWN if fault == "hung_disk" else 1.0
        if fault == "cut_link":
            cluster.network.add_fault(LinkFault(names, names, loss_probability=1.0))
        assert is_stop_approved(simulation, leader) == (fault is None)
        request = CoordinatorChangeRequest(tuple(item for item in cluster.endpoints if item.name in names))
        request, results = structs.replace(request, version=0), []
        while len(results) < 30 and leader.process.machine.is_leader:
            results.append(call_method(simulation, "change_coordinators", request))
            simulation.scheduler.run_for(0.2)
        assert (
            isinstance(results[-1], ConflictError) == leader.process.machine.is_leader == (fault is not None)
        )


@pytest.mark.parametrize("is_worker", [True, False], ids=["holder", "coordinator"])
def test_idle_node_whose_data_directory_has_become_empty_does_not_count(is_worker):
    with create_simulation() as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(3)
        stopped, faulty = simulation.cluster.get_holders(0)[:2] if is_worker else get_followers(simulation)
        faulty.disk.directories = VirtualDisk().directories
        assert not is_stop_approved(simulation, stopped)


def test_hung_coordinator_majority_is_unhealthy():
    with create_simulation() as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        for node in get_followers(simulation):
            node.disk_slowdown = HUNG_DISK_SLOWDOWN
        resume_feed(simulation)
        simulation.scheduler.run_for(60)
        status = simulation.cluster.get_status()
        assert status is None or not status.severity.is_healthy, status.summary


def test_quarantine_survives_restart():
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        node = cluster.get_holders(1)[0]
        node.has_faulty_processor = True

        def is_quarantined():
            worker = get_worker_status(simulation, node)
            return worker.is_quarantined and worker.role is Role.RELEASED

        wait_for_setup(simulation, is_quarantined, "a quarantine")
        node.has_faulty_processor = False
        simulation.scheduler.run_for(2)
        cluster.kill_node(node)
        cluster.start_node(node)
        simulation.scheduler.run_for(15)
        assert is_quarantined()


def test_dead_feed_is_reported_after_two_outages():
    with create_simulation() as simulation:
        simulation.warm_up()
        for _ in range(2):
            stop_feed(simulation)
            simulation.scheduler.run_for(25)
            resume_feed(simulation)
            simulation.scheduler.run_for(5)
        stop_feed(simulation)
        simulation.scheduler.run_for(2 * FEED_IDLE_NOTICE_S)
        assert ConditionKind.FEED_IDLE in list_condition_kinds(simulation)


@pytest.mark.parametrize("offset_s", [-3600, 3600])
def test_idle_time_is_independent_of_a_step_of_the_leaders_clock(offset_s):
    with create_simulation() as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(5)
        simulation.cluster.get_leader().unix_offset_s += offset_s
        simulation.scheduler.run_for(5)
        assert ConditionKind.FEED_IDLE not in list_condition_kinds(simulation)
        simulation.scheduler.run_for(FEED_IDLE_NOTICE_S)
        assert ConditionKind.FEED_IDLE in list_condition_kinds(simulation)


def test_holder_is_not_named_for_computing_a_further_shard():
    fleet = ReferenceFleet(stage_count=2, holder_count=3, token_count=1280, microbatch_count=4)
    with create_reference_simulation(0, fleet, data_parallel_size=2) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(25)
        leader = simulation.cluster.get_leader().process.machine.node.leader
        assert min(leader.committer.quorum_waits_s.values()) > leader.clock.step_time_s / OVERDUE_STEP_FACTOR
        assert simulation.cluster.get_status().slow_holder is None


@pytest.mark.parametrize("changes", [{}, {"data_parallel_size": 2, "row_counts": (8,)}], ids=["one", "two"])
def test_slow_holder_is_named_while_it_delays_the_commits(changes):
    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2, **changes)) as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_holders(1)[1]
        node.compute_slowdown = 25
        simulation.scheduler.run_for(25)
        status = simulation.cluster.get_leader().process.machine.get_status()
        assert status.slow_holder.worker == node.name
        node.compute_slowdown = 1
        simulation.scheduler.run_for(25)
        assert ConditionKind.SLOW_HOLDER not in list_condition_kinds(simulation)


def test_feed_without_any_batch_is_reported():
    with create_simulation() as simulation:
        simulation.cluster.start_stopped_nodes()
        simulation.require_full_stages()
        simulation.scheduler.run_for(2 * FEED_IDLE_NOTICE_S)
        assert ConditionKind.FEED_IDLE in list_condition_kinds(simulation)


def test_drain_forecast_follows_slower_links():
    shape = replace(SLOW_COPIES.shape, stage_count=1)
    settings = replace(SLOW_COPIES, shape=shape, server_count=3, holders_per_stage=2, link_bytes_per_s=(1e6,))
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        permanent_holder = cluster.get_holders(0)[0]

        def get_leaver():
            return next(node for node in cluster.get_holders(0) if node is not permanent_holder)

        for bytes_per_s in (1e6, 1e6, 1e5, 1e5):
            for node in cluster.workers:
                node.egress.bytes_per_s = node.ingress.bytes_per_s = bytes_per_s
            drain_s = measure_drain(simulation, [leaver := get_leaver()])
            cluster.replace_disk(leaver)
            cluster.start_node(leaver)
            simulation.scheduler.run_for(5)
        (forecast,) = call_method(simulation, "drain_workers", [get_leaver().name], drain_s / 2, True)
        assert forecast.risk, f"expected_release_s = {forecast.expected_release_s}, drain_s = {drain_s}"


def test_drain_forecast_after_holder_restart():
    settings = replace(
        SLOW_COPIES,
        server_count=7,
        holders_per_stage=3,
        step_period_s=1.0,
        link_bytes_per_s=(1e7,),
        checkpoint_interval_steps=1000,
        retained_record_bytes=8 << 20,
    )
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        simulation.scheduler.run_for(5)
        cluster.kill_node(restarted := cluster.get_holders(1)[-1])
        simulation.scheduler.run_for(4)
        cluster.start_node(restarted)
        simulation.require_full_stages()
        simulation.scheduler.run_for(10)
        leavers = cluster.get_holders(0)[:2]
        forecasts = call_method(simulation, "drain_workers", [node.name for node in leavers], 120.0, True)
        drain_s = measure_drain(simulation, leavers)
        assert [forecast for forecast in forecasts if forecast.risk] == [], f"drain_s = {drain_s}"


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
def test_corruption_alert_fires_under_new_leader(tmp_path):
    series = []
    for leader, corruption_count, pattern in (("c0", 0, "{}x4 stale"), ("c1", 1, "_x5 {}x4")):
        facts = create_facts(
            {"w0": {"counters": WorkerCounters(corruption_count=corruption_count)}}, leader=leader
        )
        for sample in create_alert_test(facts, None)["input_series"]:
            name, _, labels = sample["series"].partition("{")
            series.append(
                {
                    "series": f'{name}{{job="livestage",instance="{leader}",{labels or "}"}',
                    "values": pattern.format(sample["values"].partition("+0x")[0]),
                }
            )
    query = {
        "expr": 'max(ALERTS{alertname="LivestageCorruption",alertstate="firing"})',
        "eval_time": "9m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    run_promtool(tmp_path, [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}])
