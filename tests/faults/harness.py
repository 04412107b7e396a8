"""Runs a test body against a fed cluster on etcd and network namespaces, then runs the history checker."""

import contextlib
import itertools
import json
import os
import signal
import time
from collections import deque
from dataclasses import dataclass, field

import pytest

from livestage.protocol.batches import encode_batch
from livestage.protocol.job import JobConfig
from livestage.storage.worker_disk import RECORD_DIRECTORY
from livestage.testbed import linux
from livestage.testbed.checking.checker import PLANNED_STALL_LIMIT_S, RECOVERY_LIMIT_S
from livestage.testbed.checking.disk_inspection import inspect_coordinator_log
from livestage.testbed.checking.history import Export, Fault
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.scenarios.runner import RunOptions, ScenarioRunner
from livestage.testbed.scenarios.schema import Scenario, ScenarioEvent, ScenarioFleet, ScenarioJob
from tests.commands import ROOT, build_command, run_command
from tests.faults import model

MAX_DURATION_S = 400.0
LINK_MBPS = 200.0
POLL_INTERVAL_S = 0.01
FINAL_FEED_S = 0.5
DRAIN_DEADLINE_S = 300.0
DEFAULT_SHARD_COUNT = 1
"""The option `--sharded` raises it."""
PRIORITY = "normal"
"""The option `--idle-priority` replaces it by the workers' default."""


@dataclass(frozen=True)
class Setup:
    stage_count: int = 2
    holders_per_stage: int = 2
    has_exact_holders: bool = False
    """The test needs `holders_per_stage` holders with shards too, for example to make each vote necessary."""
    spare_count: int = 1
    stopped_count: int = 0
    """That many of the servers are not started."""
    step_period_s: float = 0.2
    row_count: int = 16
    width: int = 64
    hidden_width: int = 1024
    """With `width`, gives the first stage 1 MB of state and the others 1.6 MB."""
    link_mbps: float = LINK_MBPS
    shard_count: int = field(default_factory=lambda: DEFAULT_SHARD_COUNT)
    gradient_bits: int = 4

    def get_replay_phase(self, phase):
        """Return a gate that the replay of a step record reaches. A sharded record has no passes."""
        return phase if self.shard_count == 1 else "step_end"

    @property
    def holder_count(self):
        """Of a stage. Where the leader would promote the spares, each shard gets `holders_per_stage`."""
        if self.spare_count == 0 or self.has_exact_holders or self.holders_per_stage >= 2 * self.shard_count:
            return self.holders_per_stage
        return self.holders_per_stage * self.shard_count

    def get_job_keys(self):
        if self.shard_count == 1:
            return {"model": f"{model.__name__}:GatedModel"}
        module_name = "tests.faults.exact_holders" if self.has_exact_holders else model.__name__
        return {
            "model": f"{module_name}:ShardedGatedModel",
            "data_parallel_size": self.shard_count,
            "gradient_bits": self.gradient_bits,
            "matmul_precision": "int8",
            "boundary_bits": 16,
        }


def run_fault_test(output_directory, body, **settings):
    """Call `body(run)` under load. Return the report, once the checker has found no violation in it."""

    def run_body():
        linux.unshare(linux.CLONE_NEWNS)
        try:
            return FaultRun(output_directory, Setup(**settings), body).run()
        except pytest.fail.Exception as error:  # It cannot be pickled.
            raise AssertionError(str(error)) from error

    report = run_isolated(run_body)
    assert report["violations"] == []
    assert report["replay_matches"] is True
    assert report["outcome"] in ("completes", "halts_then_resumes")
    return report


def prepare_empty_spare(run):
    run.wait_for_steady_state()
    (spare,) = run.get_spares()
    start_count = len(run.read_events(spare, "role_changed"))
    run.stop_worker(spare)
    run.cluster.start_node(spare, "empty")
    run.wait_until(lambda: len(run.read_events(spare, "role_changed")) > start_count + 1, "the spare's view")
    return spare


def wait_for_partial_copy(run, learner):
    def find_copy():
        running = [item for item in run.get_migrations(learner) if item.ended_unix_s is None]
        return next((item for item in running if item.chunk_bytes > 0 and item.sources), None)

    migration = run.wait_until(find_copy, "the first chunks")
    assert migration.chunk_bytes < migration.state_bytes
    return migration


def read_blocked_step(arrival):
    return json.loads(arrival.read_text())["step"]


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        (value,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([value ^ 0x10]), offset)


class FaultRun(ScenarioRunner):
    """Every method that injects a fault records it in the history. Every wait has the promise's limit."""

    def __init__(self, output_directory, setup, body):
        self.output_directory, self.setup, self._body = output_directory, setup, body
        self.next_batches = deque()
        """Replace the next generated batches."""
        self._gate_directory = output_directory / "gates"
        self._gate_directory.mkdir()
        server_count = setup.stage_count * setup.holder_count + setup.spare_count
        job = ScenarioJob(
            stage_count=setup.stage_count,
            stage_state_mb=1.0,
            step_period_s=setup.step_period_s,
            holders_per_stage=setup.holder_count,
        )
        fleet = ScenarioFleet(server_count=server_count, link_mbps=(setup.link_mbps,))
        scenario = Scenario(name=body.__name__, duration_s=MAX_DURATION_S, job=job, fleet=fleet)
        self.stopped_nodes = [f"server-{i}" for i in range(server_count - setup.stopped_count, server_count)]
        options = RunOptions(
            output_directory=output_directory, priority=PRIORITY, stopped_nodes=tuple(self.stopped_nodes)
        )
        super().__init__(scenario, options, lambda message: print(message, flush=True))

    def _create_workload(self):
        setup = self.setup
        job = JobConfig(
            name="faults",
            stage_count=setup.stage_count,
            microbatch_count=model.MICROBATCH_COUNT * setup.shard_count,
            holders_per_stage=setup.holder_count,
            options={
                "gate_directory": str(self._gate_directory),
                "width": setup.width,
                "hidden_width": setup.hidden_width,
            },
            **setup.get_job_keys(),
        )
        return job, map(self._create_batch, itertools.count(1))

    def _create_batch(self, sequence):
        if self.next_batches:
            return encode_batch(self.next_batches.popleft())
        return encode_batch(model.create_batch(sequence, self.setup.row_count))

    def _inject_faults(self, recorder, injector):
        self.recorder, self.history, self._injector = recorder, recorder.history, injector
        self.client, self.network = self.cluster.client, self.cluster.network
        self._body(self)
        recorder.duration_s = self.get_time() + FINAL_FEED_S

    # Observations.

    def get_time(self):
        return self.recorder.get_time()

    def get_holders(self, stage):
        return list(self.cluster.get_holders(stage))

    def get_spares(self):
        workers = self.client.get_status().workers
        return [worker.name for worker in workers if worker.is_live and worker.role.value == "spare"]

    def get_worker(self, name):
        return next(worker for worker in self.client.get_status().workers if worker.name == name)

    def get_followers(self):
        leader = self.cluster.get_leader()
        return [name for name in self.cluster.coordinator_names if name != leader]

    def get_recorded_step(self, name):
        """Return the newest step whose record is durable on the worker's disk."""
        paths = (self.cluster.get_data_directory(name) / RECORD_DIRECTORY).glob("*.record")
        return max((int(path.stem.split("-")[1]) for path in paths), default=0)

    def wait_for_complete_log(self, name):
        """Wait until the coordinator's disk has every step that is committed now."""
        steps, directory = set(range(1, self.recorder.head + 1)), self.cluster.get_data_directory(name)
        self.cluster.wait_until(
            lambda: steps <= inspect_coordinator_log(directory).keys(), RECOVERY_LIMIT_S, "the log", 0.2
        )

    def read_events(self, name, event):
        lines = self.cluster.get_log_path(name).read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if f'"event":"{event}"' in line]

    def get_migrations(self, name):
        return [item for item in self.client.get_status().migrations if item.learner == name]

    def get_longest_gap(self, start_s):
        """Return the longest time without a commit since `start_s`."""
        times = [commit.observed_s for commit in self.history.commits if commit.observed_s > start_s]
        return max(end - start for start, end in itertools.pairwise([start_s, *times, self.get_time()]))

    # Waits.

    def wait_until(self, condition, description, timeout_s=RECOVERY_LIMIT_S):
        return self.cluster.wait_until(condition, timeout_s, description, POLL_INTERVAL_S)

    def wait_for_status(self, predicate, description, timeout_s=RECOVERY_LIMIT_S):
        return self.cluster.wait_for_status(predicate, timeout_s, description)

    def wait_for_incident(self, kind, *texts, timeout_s=RECOVERY_LIMIT_S):
        def find_incident():
            incidents = [item for item in self.recorder.incidents.copy() if item.kind == kind]
            return next((item for item in incidents if all(text in item.message for text in texts)), None)

        return self.wait_until(find_incident, f"a {kind} incident with {texts}", timeout_s)

    def wait_for_commits(self, start_s=None, limit_s=RECOVERY_LIMIT_S):
        """Require three more commits within `limit_s` of `start_s`. Two can have been in flight."""
        start_s, step = self.get_time() if start_s is None else start_s, self.recorder.head + 3
        self.wait_until(
            lambda: self.recorder.head >= step, f"step {step}", start_s + limit_s - self.get_time()
        )
        print(f"{self.get_time():6.1f} s  step {step}, after {self.get_time() - start_s:.1f} s", flush=True)

    def wait_for_steady_state(self):
        """Wait for all nodes, exactly the target of holders, no backlog, and the recorder to have seen it."""

        def is_steady():
            status, cluster = self.client.get_status(), self.cluster
            holder_count = self.setup.holder_count
            live_names = {*status.live_coordinators, *(w.name for w in status.workers if w.is_live)}
            return (
                live_names == set(filter(cluster.is_running, cluster.node_names))
                and all(len(s.holders) == holder_count and not s.learners for s in status.stages)
                and self.history.samples[-1].stages == status.stages
                and status.tail - status.head <= 4
            )

        self.wait_for_commits()
        self.cluster.wait_until(is_steady, 2 * RECOVERY_LIMIT_S, "the steady state", 0.1)

    def wait_for_blocked_head(self, arrivals):
        """Return the first step that a gate blocks, once the step before it is committed."""
        step = min(map(read_blocked_step, arrivals))
        self.wait_until(lambda: self.recorder.head == step - 1, f"step {step - 1}")
        return step

    def assert_no_commit(self, duration_s):
        """Observe for `duration_s`, of which steps in flight get the first third."""
        time.sleep(duration_s / 3)
        head = self.recorder.head
        time.sleep(duration_s * 2 / 3)
        assert self.recorder.head == head
        return head

    @contextlib.contextmanager
    def require_no_stall(self):
        start_s = self.get_time()
        yield
        self.wait_for_commits(limit_s=PLANNED_STALL_LIMIT_S)
        assert self.get_longest_gap(start_s) < PLANNED_STALL_LIMIT_S

    # Crashes and restarts.

    def inject_event(self, action, names, **fields):
        """Return the time at which the event began."""
        start_s = self.get_time()
        self._injector.inject_event(ScenarioEvent(at_s=start_s, action=action, **fields), names)
        return start_s

    def kill_nodes(self, names):
        start_s = self.inject_event("kill", names)
        self.cluster.kill_nodes(names)
        return start_s

    def start_nodes(self, names, disk="keep"):
        return self.inject_event("start", names, disk=disk)

    def start_damaged_node(self, name, damage_disk):
        """Call `damage_disk(data_directory)` once the checker has read the killed node's disk."""
        fault = [fault for fault in self.history.faults if fault.node == name and fault.kind == "crash"][-1]
        if name in self.cluster.worker_names:
            disks = self.history.crash_disks
            self.wait_until(lambda: (name, fault.start_s) in [(d.node, d.time_s) for d in disks], "the disk")
        damage_disk(self.cluster.get_data_directory(name))
        start_s = self.start_nodes([name])
        fault.disk = "corrupt"
        return start_s

    def stop_worker(self, name):
        """A planned leave."""
        self.cluster.terminate_node(name)
        assert self.cluster.wait_for_exit(name) == 0

    # Faults that last for a `with` block.

    @contextlib.contextmanager
    def record_fault(self, names, kind):
        faults = [Fault(node=name, kind=kind, start_s=self.get_time()) for name in names]
        self.history.faults += faults
        yield
        for fault in faults:
            fault.end_s = self.get_time()

    def slow_down_passes(self):
        """Make the job compute-bound, so that its holders race."""
        (self._gate_directory / "slow").touch()
        step = 2 * self.recorder.head + 4
        self.wait_until(lambda: self.recorder.head >= step, "a majority of slow steps", MAX_DURATION_S)

    @contextlib.contextmanager
    def hold_at_gate(self, names, phase, should_wait=True):
        """Block the workers' model code in `phase`. Yield the files that they write on arrival."""
        gates = [self._gate_directory / f"{self.cluster.get_pid(name)}.{phase}" for name in names]
        arrivals = [gate.with_name(f"{gate.name}.reached") for gate in gates]
        with self.record_fault(names, "impaired"):
            for gate, arrival in zip(gates, arrivals, strict=True):
                arrival.unlink(missing_ok=True)
                gate.touch()
            if should_wait:
                self.wait_until(lambda: all(path.exists() for path in arrivals), f"{names} to reach {phase}")
            yield arrivals
            for gate in gates:
                gate.unlink()

    @contextlib.contextmanager
    def freeze_processes(self, process_names):
        """`coordinator-0` and `coordinator-0-etcd` are separate processes."""
        processes = [self.cluster.get_process(name) for name in process_names]
        with self.record_fault({name.removesuffix("-etcd") for name in process_names}, "unreachable"):
            for process in processes:
                process.send_signal(signal.SIGSTOP)
            yield
            for process in processes:
                process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def block_traffic(self, names, others):
        """Silently drop the packets between the two groups. All other routes work."""
        with self.record_fault(names, "impaired"), contextlib.ExitStack() as stack:
            stack.callback(self.network.block_routes(names, others))
            stack.callback(self.network.block_routes(others, names))
            yield

    @contextlib.contextmanager
    def limit_links(self, names, link_mbps):
        """Slow links are not a fault, so the 5 s limit still applies."""
        self.network.set_links(dict.fromkeys(names, link_mbps))
        yield
        self.network.set_links(dict.fromkeys(names, self.setup.link_mbps))

    # Operator actions.

    def export_snapshot(self, **options):
        """The checker compares the file with the replay of its step."""
        export = Export(path=f"exports/{len(self.history.exports)}.safetensors", requested_s=self.get_time())
        self.history.exports.append(export)
        try:
            export.step = self.client.export_snapshot(self.output_directory / export.path, **options)
        finally:
            export.ended_s = self.get_time()
        return self.output_directory / export.path

    def create_command(self, *arguments):
        return {"args": build_command(*arguments, cluster=self.cluster), "cwd": ROOT}

    def run_command(self, *arguments):
        return run_command(*arguments, cluster=self.cluster).stdout
