"""Holders that are slow, flapping or partly unreachable, and copies on narrow links."""

import time
from collections import Counter
from pathlib import Path

import pytest

from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.worker_disk import get_record_path
from livestage.testbed.checking.checker import PLANNED_STALL_LIMIT_S
from livestage.transfer.pins import PIN_LEASE_S
from tests.faults.harness import DRAIN_DEADLINE_S, run_fault_test, wait_for_partial_copy

pytestmark = pytest.mark.cluster


def count_copies(run):
    return sum(len(run.read_events(name, "copy_finished")) for name in run.cluster.worker_names)


def count_stuck_incidents(run):
    return sum(incident.kind == "stage_stuck" for incident in run.client.get_status().incidents)


class SecondCopyError(AssertionError):
    """A slow holder's stage has taken another stage's holder, which an unstable spare has replaced."""


@pytest.mark.xfail(strict=False, raises=SecondCopyError, reason="it depends on which holders become unstable")
def test_slow_and_flapping_holders_cause_no_stall_and_no_repeated_copy(tmp_path):
    def run_body(run):
        def count_demotions():
            return sum(event["role"] == "learner" for event in run.read_events(owner, "role_changed"))

        owner = run.get_holders(1)[0]
        with run.require_no_stall():
            for duration_s, direction in [(0.5, "both"), (2, "in"), (4, "both"), (2, "out"), (4, "in")] * 2:
                roles = [event["role"] for event in run.read_events(owner, "role_changed")]
                run.inject_event("drop_packets", [owner], duration_s=duration_s, direction=direction)
                time.sleep(1)
                if duration_s > TIMEOUTS.demotion_s and roles[-1:] != ["learner"]:
                    count = roles.count("learner")
                    run.wait_until(lambda count=count: count_demotions() > count, "the holder's demotion")
            # On a loaded host, the next drop can precede a promotion, and then causes no demotion.
            for _ in range(3 - count_demotions()):
                run.wait_until(lambda: owner in run.get_holders(1), "the promotion", PLANNED_STALL_LIMIT_S)
                run.inject_event("drop_packets", [owner], duration_s=4, direction="both")
                time.sleep(1)
        run.wait_until(lambda: count_demotions() >= 3, "three demotions")
        assert run.read_events(owner, "copy_started") == []
        with run.require_no_stall():
            run.start_nodes(run.stopped_nodes)
            run.wait_until(lambda: owner in run.get_spares(), "the replacement of the flapping holder")
        assert count_copies(run) <= 1
        run.wait_for_steady_state()

        for action, fields in [("throttle_cpu", {"cpu_share": 0.01}), ("set_link", {"link_mbps": 0.1})]:
            owner, copy_count = run.get_holders(1)[0], count_copies(run)
            with run.require_no_stall():
                first_step = run.recorder.head
                run.inject_event(action, [owner], duration_s=8, **fields)
                voters = [commit.summary.voters[1] for commit in run.history.commits[first_step:]]
                assert sum(owner in names for names in voters) < len(voters) / 2
            run.wait_for_steady_state()
            if action == "set_link" and count_copies(run) == copy_count + 2:
                raise SecondCopyError
            assert count_copies(run) <= copy_count + 1

    run_fault_test(tmp_path, run_body, stage_count=3, holders_per_stage=3, stopped_count=1)


@pytest.mark.parametrize("holder_count", [2, 3])
def test_holder_that_reaches_the_coordinators_but_not_its_neighbors(tmp_path, holder_count):
    """With two holders, commits need its replacement. With three, they do not stall."""

    def run_body(run):
        for is_own_stage_reachable in (True, False):
            run.wait_for_steady_state()
            holder, copy_count = run.get_holders(1)[0], count_copies(run)
            stuck_count = count_stuck_incidents(run)
            neighbors = run.get_holders(0) + run.get_holders(2)
            others = neighbors if is_own_stage_reachable else set(run.cluster.worker_names) - {holder}
            with run.block_traffic([holder], others):
                start_s = run.get_time()
                run.wait_for_commits(start_s)
                time.sleep(12)
                assert run.get_worker(holder).is_live
                assert holder not in run.history.commits[-1].summary.voters[1]
                if holder_count == 3:
                    assert run.get_longest_gap(start_s) < PLANNED_STALL_LIMIT_S
                with run.require_no_stall():
                    time.sleep(3)
                    if holder_count == 2:  # Retiring its replacement instead would stop commits again.
                        run.wait_until(lambda name=holder: name not in run.get_holders(1), "its retirement")
            assert count_copies(run) <= copy_count + 1
            assert count_stuck_incidents(run) <= stuck_count + (holder_count == 2)

    run_fault_test(tmp_path, run_body, stage_count=3, holders_per_stage=holder_count, has_exact_holders=True)


def list_connections(run, name, peers):
    """Return the local and remote address of the node's established TCP connections to `peers`."""
    hosts = {bytes(map(int, run.network.get_address(peer).split(".")))[::-1].hex().upper() for peer in peers}
    rows = [
        line.split() for line in Path(f"/proc/{run.cluster.get_pid(name)}/net/tcp").read_text().splitlines()
    ]
    return {(row[1], row[2]) for row in rows[1:] if row[3] == "01" and row[2].split(":")[0] in hosts}


def test_silently_dropped_control_traffic_is_noticed_and_reconnected(tmp_path):
    """F13, from a holder to all coordinators and then from the leader to all workers."""

    def run_body(run):
        holder, coordinators = run.get_holders(1)[0], run.cluster.coordinator_names
        connections = list_connections(run, holder, coordinators)
        assert len(connections) >= len(coordinators)
        with run.require_no_stall():
            with run.block_traffic([holder], coordinators):
                run.wait_until(lambda: not run.get_worker(holder).is_live, "the leader to notice", 5)
                run.wait_until(
                    lambda: not list_connections(run, holder, coordinators), "the sockets to close"
                )
            run.wait_until(lambda: run.get_worker(holder).is_live, "the reconnection", PLANNED_STALL_LIMIT_S)
        assert list_connections(run, holder, coordinators).isdisjoint(connections)
        run.wait_for_steady_state()
        leader = run.cluster.get_leader()
        with run.block_traffic([leader], run.cluster.worker_names):
            run.wait_for_commits()
            assert run.cluster.get_leader() != leader
        run.wait_for_steady_state()
        assert count_copies(run) == 0

    run_fault_test(tmp_path, run_body, holders_per_stage=3, spare_count=0)


def test_handoffs_that_compete_with_activations_keep_the_bits(tmp_path):
    """The pipeline is saturated and limited by its links, and the checker allows no stall over 5 s.

    F8: after two handoffs during the warm-up no original holder is left, and the replay has the same bits.
    """
    link_mbps = 10.0

    def run_body(run):
        originals = run.get_holders(1)
        for leaver in originals:
            start_s, sent_bytes = run.get_time(), run.network.read_traffic()[leaver][0]
            run.client.drain_worker(leaver, 60)
            run.client.wait_for_release([leaver], 60)
            sent_bits = 8 * (run.network.read_traffic()[leaver][0] - sent_bytes)
            assert sent_bits / (run.get_time() - start_s) > 0.4 * link_mbps * 1e6
            run.stop_worker(leaver)
        run.wait_for_commits()
        assert set(run.history.commits[-1].summary.voters[1]).isdisjoint(originals)
        assert run.history.faults == []

    settings = {"stage_count": 3, "spare_count": 2, "row_count": 256, "hidden_width": 2048}
    report = run_fault_test(
        tmp_path, run_body, **settings, has_exact_holders=True, step_period_s=0, link_mbps=link_mbps
    )
    assert [migration["completed"] for migration in report["migrations"]] == [True, True]


def has_next_record(run, learner):
    """Return whether a holder of stage 1 has the step record after the version that `learner` copies."""
    version = run.read_events(learner, "copy_round_started")[-1]["version"]
    directories = map(run.cluster.get_data_directory, run.get_holders(1))
    return any((directory / get_record_path(1, version + 1)).exists() for directory in directories)


@pytest.mark.parametrize("holder_count", [2, 4])
def test_copy_that_outlasts_the_timeouts_finishes_once_or_fails_clearly(tmp_path, holder_count):
    """F1. One copy outlasts the pin lease and the idle timeout. Another is blocked.

    With two holders, the leaver's release waits for the copy, and the leader delays the steps, which
    preserves the records. With four, it delays none, and the copy also outlasts the record retention.
    """

    def run_body(run):
        slow_learner, blocked_learner = run.stopped_nodes
        leavers = [run.get_holders(stage)[0] for stage in range(2)]
        run.cluster.start_node(slow_learner)
        with run.limit_links([slow_learner], 0.15):
            run.client.drain_worker(leavers[1], DRAIN_DEADLINE_S)
            migration, start_s = wait_for_partial_copy(run, slow_learner), run.get_time()
            heal = run.network.block_routes(run.get_holders(0) + run.get_holders(1), [blocked_learner])
            run.cluster.start_node(blocked_learner)
            run.client.drain_worker(leavers[0], DRAIN_DEADLINE_S)
            run.wait_for_incident("migration_failed", blocked_learner, "no progress", timeout_s=90)
            assert "no progress" in run.get_worker(blocked_learner).problem
            assert len(run.read_events(blocked_learner, "copy_started")) == 1
            heal()
            assert run.get_time() - start_s > 2 * PIN_LEASE_S
            if holder_count == 2:
                run.client.cancel_drain(leavers[:1])
                assert leavers[1] in run.get_holders(1)
            else:
                run.wait_until(lambda: not has_next_record(run, slow_learner), "the end of the retention")
            assert not run.read_events(slow_learner, "copy_finished")
        deadline = run.get_time() + 30
        run.client.wait_for_release(leavers[1:], 30)
        run.wait_until(lambda: slow_learner in run.get_holders(1), "its promotion", deadline - run.get_time())
        (finished,) = run.get_migrations(slow_learner)
        assert (finished.migration_id, finished.is_completed) == (migration.migration_id, True)
        assert len(run.read_events(slow_learner, "copy_finished")) == 1
        assert finished.chunk_bytes <= 2 * finished.state_bytes

    # With 8 bits, a sharded step's record is as large as an unsharded one.
    settings = {"spare_count": 2, "stopped_count": 2, "row_count": 512, "gradient_bits": 8}
    run_fault_test(tmp_path, run_body, holders_per_stage=holder_count, has_exact_holders=True, **settings)


def read_resources(run, name):
    return sum((Counter(read_process_resources(pid)) for pid in run.cluster.list_pids(name)), Counter())


def read_process_resources(pid):
    directory = Path(f"/proc/{pid}")
    status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
    return {
        "resident_mb": int(status["VmRSS"].split()[0]) / 1024,
        "mappings": len((directory / "maps").read_text().splitlines()),
        "descriptors": len(list((directory / "fd").iterdir())),
        "threads": int(status["Threads"]),
    }


def test_hundreds_of_aborted_migrations_leak_nothing(tmp_path):
    """F3. A state is 1.6 MB, so one leaked pin or buffer per abort would exceed the margins many times."""
    margins = {"resident_mb": 24, "mappings": 40, "descriptors": 6, "threads": 2}

    def run_body(run):
        learners, leavers = run.get_spares(), [run.get_holders(stage)[0] for stage in range(4)]

        def count_rounds():
            return Counter({name: len(run.read_events(name, "copy_round_started")) for name in learners})

        def abort_migrations(round_count):
            for _ in range(round_count):
                counts = count_rounds()
                run.client.drain_workers(leavers, DRAIN_DEADLINE_S)
                run.wait_until(lambda old=counts: len(count_rounds() - old) == len(learners), "the copies")
                run.client.cancel_drain(leavers)
                run.wait_until(lambda: set(run.get_spares()) == set(learners), "the cancellation")
            time.sleep(3)  # Workers free closed sessions every 2 s.
            return {name: read_resources(run, name) for name in run.cluster.node_names}

        with run.limit_links(learners, 2.0):
            early, late = abort_migrations(10), abort_migrations(50)
        assert count_rounds().total() >= 240
        assert count_copies(run) == 0
        for name in run.cluster.node_names:
            for key, margin in margins.items():
                assert late[name][key] <= early[name][key] + margin, (name, early[name], late[name])
        for name in learners:
            assert list(run.cluster.get_data_directory(name).glob("*/*")) == []
        # Leaked pins would use up a holder's limit until their leases expire.
        start_s = run.get_time()
        run.export_snapshot()
        run.client.drain_workers(leavers, DRAIN_DEADLINE_S)
        run.client.wait_for_release(leavers, PIN_LEASE_S / 2)
        assert run.get_time() - start_s < PIN_LEASE_S / 2

    run_fault_test(tmp_path, run_body, stage_count=4, spare_count=4, step_period_s=0.4)


def test_forty_joiners_spread_over_the_current_holders(tmp_path):
    """F4. Four of the joiners have a stale copy. The checker allows no stall over 5 s."""

    def run_body(run):
        cluster, joiners = run.cluster, run.stopped_nodes
        originals = [run.get_holders(stage) for stage in range(4)]
        for joiner, holders in zip(joiners, originals, strict=False):
            cluster.save_disk_image(holders[0])
            (cluster.directory / "images" / holders[0]).rename(cluster.directory / "images" / joiner)
        run.wait_for_commits()
        run.network.set_links(dict.fromkeys(joiners, 8.0))
        for index, joiner in enumerate(joiners):
            cluster.start_node(joiner, "stale" if index < 4 else "empty")
        sources, peak_copy_count = {}, 0

        def check_copies():
            nonlocal peak_copy_count
            status = run.client.get_status()
            running = [item for item in status.migrations if item.ended_unix_s is None and item.sources]
            peak_copy_count = max(peak_copy_count, len(running))
            for stage in status.stages:
                copies = [item for item in running if item.stage == stage.stage]
                assert len(copies) <= len(stage.holders)
                for item in copies:
                    assert set(item.sources) <= set(stage.holders)
                    sources.setdefault(item.learner, set()).update(item.sources)
            return all(len(stage.holders) == 12 for stage in status.stages)

        cluster.wait_until(check_copies, 60, "twelve holders per stage", 0.1)
        assert peak_copy_count >= 8
        assert len(sources) >= 30
        assert len(set().union(*sources.values()) & set(joiners)) >= 8
        assert run.history.faults == []

    settings = {"stage_count": 4, "holders_per_stage": 12, "spare_count": 0, "stopped_count": 40}
    run_fault_test(tmp_path, run_body, **settings, step_period_s=0.8)
