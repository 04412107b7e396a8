"""P4 on a server with the default `priority`, which a `LocalCluster` replaces, and a busy competitor."""

import contextlib
import os
import subprocess
import sys
from functools import partial

import pytest

from livestage.executor.lifetime import exit_with_parent
from livestage.executor.priority import MAX_NICENESS
from livestage.testbed.checking.checker import RECOVERY_LIMIT_S
from tests.executor.processes import list_children
from tests.faults.harness import DRAIN_DEADLINE_S, run_fault_test

pytestmark = pytest.mark.cluster
IDLE_TIMEOUT_S = 200.0
"""Until the other tests leave some CPU time too."""


@contextlib.contextmanager
def run_competitor(core):
    command, set_lifetime = [sys.executable, "-c", "while True: pass"], partial(exit_with_parent, os.getpid())
    with subprocess.Popen(command, start_new_session=True, preexec_fn=set_lifetime) as process:
        try:
            os.sched_setaffinity(process.pid, [core])
            yield
        finally:
            process.kill()


def start_on_core(run, name, core):
    run.start_nodes([name])
    pid = run.cluster.get_pid(name)
    os.sched_setaffinity(pid, [core])
    os.sched_setaffinity(run.wait_until(lambda: list_children(pid), "the template")[0], [core])


def set_cores(run, name, cores):
    pids = [run.cluster.get_pid(name)]
    for pid in pids:
        with contextlib.suppress(OSError):  # An executor or a thread has exited.
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                os.sched_setaffinity(int(thread_id), cores)
            pids += list_children(pid)


def restart_with_default_priority(run, name):
    run.cluster.configure_worker(name, priority="idle")
    run.kill_nodes([name])
    run.start_nodes([name])


def wait_for_idle_executor(run, name):
    (template_pid,) = list_children(run.cluster.get_pid(name))

    def list_nicenesses():
        return [os.getpriority(os.PRIO_PROCESS, pid) for pid in list_children(template_pid)]

    run.wait_until(lambda: list_nicenesses() == [MAX_NICENESS], "the idle priority")


def test_busy_server_takes_over_a_drained_stage_and_returns_after_a_crash(tmp_path):
    """Every commit after the drain needs that server. With `--sharded`, it computes both shards."""

    def run_body(run):
        run.wait_for_steady_state()
        (name,), core = run.stopped_nodes, max(os.sched_getaffinity(0))
        run.cluster.configure_worker(name, priority="idle")
        with run_competitor(core), run.record_fault([name], "impaired"):
            start_on_core(run, name, core)
            run.wait_until(lambda: name in run.get_spares(), "the spare")
            leaver = run.get_holders(0)[0]
            run.client.drain_worker(leaver, DRAIN_DEADLINE_S)
            run.client.wait_for_release([leaver], RECOVERY_LIMIT_S)
            wait_for_idle_executor(run, name)
            crash_s = run.kill_nodes([name])
            start_on_core(run, name, core)
            run.wait_for_commits(crash_s)
            wait_for_idle_executor(run, name)
            # Other tests compete too, and would keep an idle executor from the backlog.
            run.cluster.configure_worker(name, priority="normal")
            run.kill_nodes([name])
            run.start_nodes([name])
            run.wait_for_commits()

    run_fault_test(tmp_path, run_body, stage_count=1, has_exact_holders=True, stopped_count=1)


@pytest.mark.parametrize("shard_count", [1, 2])
def test_idle_spare_replaces_a_starved_holder_which_returns_after_the_load(tmp_path, shard_count):
    """The other workers keep the normal priority, since other tests would starve them too."""

    def list_starved_workers(status):
        return {worker.name for worker in status.workers if worker.is_starved}

    def run_body(run):
        run.wait_for_steady_state()
        cores, (busy_spare, idle_spare) = os.sched_getaffinity(0), run.stopped_nodes
        busy_holder, idle_holder = run.get_holders(0)
        restart_with_default_priority(run, busy_holder)
        run.wait_for_commits()
        wait_for_idle_executor(run, busy_holder)
        run.cluster.configure_worker(busy_spare, priority="idle")
        run.start_nodes([busy_spare])
        run.wait_until(lambda: run.get_spares() == [busy_spare], "the spare")
        busy_names = {busy_holder, busy_spare}
        with run.record_fault(busy_names, "impaired"):
            core = sorted(cores)[shard_count % len(cores)]  # Each test has a competitor on another core.
            with run_competitor(core):
                for name in busy_names:
                    set_cores(run, name, [core])
                status = run.wait_for_status(
                    lambda item: list_starved_workers(item) == busy_names, "starvation"
                )
                assert any(busy_holder in condition.message for condition in status.conditions)
                run.start_nodes([idle_spare])
                run.wait_until(
                    lambda: set(run.get_holders(0)) == {idle_holder, idle_spare}, "the replacement"
                )
                run.wait_for_commits()
                assert not run.get_migrations(busy_spare)
                assert not run.read_events(busy_holder, "executor_interrupted")
            for name in busy_names:
                set_cores(run, name, cores)
            run.wait_for_status(lambda item: not list_starved_workers(item), "idle CPU time", IDLE_TIMEOUT_S)
            run.wait_for_commits(run.kill_nodes([idle_spare]))
            for name in busy_names:  # Other tests would keep an idle executor from the backlog.
                run.cluster.configure_worker(name, priority="normal")
                run.kill_nodes([name])
                run.start_nodes([name])
                run.wait_for_commits()

    settings = {"has_exact_holders": True, "spare_count": 2, "stopped_count": 2, "shard_count": shard_count}
    run_fault_test(tmp_path, run_body, stage_count=1, **settings)
