"""Runs a scenario on a local cluster, checks the history and writes the output directory."""

import contextlib
import gc
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from livestage.forecasting.jobs import create_sized_job, iterate_batches
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobConfig
from livestage.protocol.nodes import Priority
from livestage.protocol.status import JobState
from livestage.provisioning.fleet import WorkerSettings
from livestage.storage.files import lock_directory
from livestage.storage.log_format import LOG_DIRECTORY
from livestage.testbed import disks
from livestage.testbed.checking.checker import Violation, check_history
from livestage.testbed.checking.disk_inspection import (
    inspect_coordinator_log,
    inspect_membership,
    inspect_worker_disk,
)
from livestage.testbed.checking.evidence import collect_evidence
from livestage.testbed.checking.history import WARMUP_STEP_COUNT, Export, save_history
from livestage.testbed.checking.recorder import Recorder
from livestage.testbed.checking.timeline import Timeline
from livestage.testbed.cluster import LocalCluster, StoreKind
from livestage.testbed.scenarios import figures
from livestage.testbed.scenarios.figures import ResourceSample
from livestage.testbed.scenarios.injector import Injector
from livestage.testbed.scenarios.output_directory import (
    FINAL_SNAPSHOT_FILE,
    prepare_output_directory,
    write_json_lines,
)
from livestage.testbed.scenarios.schema import NETWORK_ACTIONS, Scenario

BACKLOG_TIMEOUT_S = 30.0
STARTUP_TIMEOUT_S = 300.0
FINAL_REQUEST_TIMEOUT_S = 30.0
EXPORT_TIMEOUT_S = 120.0
_TICK_S = 0.05
_SWITCH_INTERVAL_S = 0.001
"""Bounds how long another thread of the runner can delay the commit observer's timestamp."""


@dataclass(frozen=True, kw_only=True)
class RunOptions:
    output_directory: Path
    data_path: Path | None = None
    schema_path: Path | None = None
    store: StoreKind = "etcd"
    work_directory: Path | None = None
    """Where the nodes' data directories go. By default, into `output_directory`."""
    should_keep_disks: bool = False
    """Keep the nodes' data directories. Off because each holds a stage's state. Turn it on to debug a run."""
    is_loopback: bool = False
    """Replace the kernel's shaping by the workers' own bandwidth cap, which needs no network namespaces.

    Off because it allows no network faults. Turn it on where `unshare -Urn` fails.
    """
    core_count: int | None = None
    priority: Priority | None = None
    """By default "normal", since the nodes compete with each other. "idle" needs a core for each worker."""
    stopped_nodes: tuple[str, ...] = ()


def create_scenario_job(scenario: Scenario) -> JobConfig:
    job, scale = scenario.job, scenario.fleet.scale
    config = create_sized_job(
        job.stage_count,
        round(job.stage_state_mb * 1e6 / scale),
        round(job.activation_mb * 1e6 / scale),
        job.step_period_s,
        job.holders_per_stage,
        scenario.seed,
    )
    common_keys = set(job.__struct_fields__) & set(config.__struct_fields__)
    return msgspec.structs.replace(config, **{key: getattr(job, key) for key in common_keys})


class ScenarioRunner:
    """Unless `is_loopback` is set, the process must be isolated: see `namespaces`."""

    cluster: LocalCluster
    """Set before the first call of `on_tick`."""

    def __init__(
        self,
        scenario: Scenario,
        options: RunOptions,
        on_message: Callable[[str], None] = lambda _: None,
        on_tick: Callable[[Recorder], None] = lambda _: None,
    ) -> None:
        self._scenario = scenario
        self._options = options
        self._output = options.output_directory.absolute()
        self._on_message = on_message
        self._on_tick = on_tick
        self._errors: list[str] = []
        self._link_rates = scenario.draw_link_rates()
        self._imaged_roles: dict[str, int | None] = {}
        """The nodes that have a disk image, and the stage that each held when it was taken."""
        for index, event in enumerate(scenario.events):
            if options.is_loopback and event.action in NETWORK_ACTIONS:
                raise InvalidInputError(
                    f"events[{index}].action = {event.action!r}: it needs network namespaces"
                )

    def run(self) -> dict[str, Any]:
        """Return the contents of `report.json`."""
        job, batches = self._create_workload()
        self._output.mkdir(parents=True, exist_ok=True)
        with lock_directory(self._output):
            prepare_output_directory(self._output, self._scenario)
            return self._run_job(job, batches)

    def _create_workload(self) -> tuple[JobConfig, Iterator[bytes]]:
        job = create_scenario_job(self._scenario)
        return job, iterate_batches(
            job, self._options.data_path, self._scenario.seed, self._options.schema_path
        )

    def _inject_faults(self, recorder: Recorder, injector: Injector) -> None:
        """Called at time 0. A subclass can block here, to inject faults that depend on the status."""

    def _run_job(self, job: JobConfig, batches: Iterator[bytes]) -> dict[str, Any]:
        scenario = self._scenario
        self._on_message(f"Starting {scenario.fleet.server_count} servers for {job.stage_count} stages")
        with (
            self._create_work_directory() as work_directory,
            self._create_cluster(work_directory, job) as cluster,
        ):
            self.cluster = cluster
            cluster.wait_for_holders(STARTUP_TIMEOUT_S)
            recorder = Recorder(
                lambda: cluster.create_client(timeout_s=None),
                cluster.coordinator_names,
                batches,
                scenario.job.step_period_s,
                scenario.duration_s,
            )
            injector = Injector(
                scenario,
                cluster,
                recorder,
                self._output,
                lambda event: self._on_message(f"{event.at_s:6.1f} s  {figures.describe_event(event)}"),
            )
            report = self._run_cluster(cluster, recorder, injector)
            self._collect_disks(cluster, recorder)
        save_history(self._output, recorder.history)
        return self._write_report(report, recorder, injector)

    @contextlib.contextmanager
    def _create_work_directory(self) -> Iterator[Path]:
        directory = self._output / "cluster"
        if (parent := self._options.work_directory) is not None:
            parent.mkdir(parents=True, exist_ok=True)
            directory = Path(tempfile.mkdtemp(prefix="livestage-", dir=parent))
        try:
            yield directory
        finally:
            if self._options.should_keep_disks:
                self._on_message(f"The nodes' disks are in {directory}")
            else:
                shutil.rmtree(directory, ignore_errors=True)

    def _create_cluster(self, directory: Path, job: JobConfig) -> LocalCluster:
        fleet, options = self._scenario.fleet, self._options
        return LocalCluster(
            directory,
            job,
            fleet.server_count,
            coordinator_count=fleet.coordinator_count,
            zone_count=fleet.zone_count,
            store=options.store,
            link_mbps=self._link_rates,
            is_loopback=options.is_loopback,
            worker_settings=WorkerSettings(core_count=options.core_count, priority=options.priority),
            log_directory=self._output / "node-logs",
            stopped_nodes=options.stopped_nodes,
        )

    def _run_cluster(self, cluster: LocalCluster, recorder: Recorder, injector: Injector) -> dict[str, Any]:
        with contextlib.ExitStack() as stack:
            # With PyTorch imported, a full collection would stop the commit observer for over 0.1 s.
            gc.freeze()
            stack.callback(gc.unfreeze)
            stack.callback(sys.setswitchinterval, sys.getswitchinterval())
            sys.setswitchinterval(_SWITCH_INTERVAL_S)
            recorder.start()
            stack.callback(recorder.stop)
            stack.callback(injector.stop)
            self._warm_up(cluster, recorder)
            injector.start()
            start = ResourceSample.read(cluster, recorder)
            self._inject_faults(recorder, injector)
            duration_s = recorder.duration_s
            while (time_s := recorder.get_time()) < duration_s + BACKLOG_TIMEOUT_S and not recorder.errors:
                if time_s >= duration_s and recorder.has_drained:
                    break
                self._run_tick(cluster, recorder)
                time.sleep(_TICK_S)
            recorder.history.end_s = recorder.get_time()
            end = ResourceSample.read(cluster, recorder)
            recorder.stop_feed()
            report = self._compute_figures(cluster, recorder, injector, start, end)
            injector.stop(EXPORT_TIMEOUT_S)
            self._collect_results(cluster, recorder)
        return report

    def _warm_up(self, cluster: LocalCluster, recorder: Recorder) -> None:
        self._on_message(f"Warming up with {WARMUP_STEP_COUNT} steps")

        def has_warmed_up() -> bool:
            if recorder.errors:
                raise LivestageError(recorder.errors[0])
            self._run_tick(cluster, recorder)
            return recorder.has_warmed_up.wait(_TICK_S)

        timeout_s = STARTUP_TIMEOUT_S + WARMUP_STEP_COUNT * self._scenario.job.step_period_s
        cluster.wait_until(has_warmed_up, timeout_s, "the warm-up", interval_s=0)

    def _run_tick(self, cluster: LocalCluster, recorder: Recorder) -> None:
        self._on_tick(recorder)
        if recorder.head > 0 and recorder.status and any(e.disk == "stale" for e in self._scenario.events):
            stages = {name: stage.stage for stage in recorder.status.stages for name in stage.holders}
            for name in filter(cluster.is_running, cluster.node_names):
                stage = stages.get(name)
                if name not in self._imaged_roles or stage not in (None, self._imaged_roles[name]):
                    cluster.save_disk_image(name)
                    self._imaged_roles[name] = stage

    def _compute_figures(
        self,
        cluster: LocalCluster,
        recorder: Recorder,
        injector: Injector,
        start: ResourceSample,
        end: ResourceSample,
    ) -> dict[str, Any]:
        scenario = msgspec.structs.replace(self._scenario, duration_s=recorder.duration_s)
        timeline, stages = Timeline(recorder.history), cluster.manifest.stages
        link_mbps = dict(zip(cluster.worker_names, self._link_rates, strict=True))
        return {
            "outcome": figures.determine_outcome(timeline),
            "expected_outcome": scenario.expect.outcome,
            "events_not_exercised": injector.list_unexercised_events(),
            **figures.compute_step_figures(scenario, timeline),
            "stage_state_bytes": max(stage.state_bytes for stage in stages),
            "activation_bytes": max(stage.activation_bytes for stage in stages),
            "store": self._options.store,
            "network": "loopback" if self._options.is_loopback else "namespaces",
            "host_core_count": len(os.sched_getaffinity(0)),
            "time_zero_unix_s": time.time() - recorder.get_time(),
            "slowest_steps": figures.list_slowest_steps(timeline, injector.events),
            "migrations": figures.list_migrations(recorder, timeline, link_mbps),
            **figures.compute_drain_figures(injector.drains, recorder.history.end_s),
            "incidents": [
                {"at_s": recorder.convert_unix_time(item.unix_s), "kind": item.kind, "message": item.message}
                for item in sorted(recorder.incidents, key=lambda item: item.unix_s)
            ],
            **figures.compute_resource_figures(timeline, start, end),
        }

    def _collect_results(self, cluster: LocalCluster, recorder: Recorder) -> None:
        self._on_message("Exporting the final weights and the log")
        history = recorder.history
        with cluster.create_client(FINAL_REQUEST_TIMEOUT_S) as client:
            try:
                status = client.get_status()
                history.final_tail = status.tail
                if status.state is not JobState.HALTED:
                    # Queued batches would otherwise move the head past the export.
                    last_step = client.pause_training() - 1 if status.head < status.tail else status.head
                    with contextlib.suppress(TimeoutError):
                        client.wait_for_commit(last_step, FINAL_REQUEST_TIMEOUT_S)
                    export = Export(path=FINAL_SNAPSHOT_FILE, requested_s=recorder.get_time())
                    history.final_export = export
                    export.step = client.export_snapshot(self._output / export.path)
                    export.ended_s = recorder.get_time()
            except LivestageError as error:
                self._errors.append(f"the final export failed: {error}")
            try:
                head = client.copy_log(self._output / LOG_DIRECTORY)
                deadline = time.monotonic() + FINAL_REQUEST_TIMEOUT_S
                while recorder.head < head and time.monotonic() < deadline:
                    time.sleep(_TICK_S)
            except LivestageError as error:
                self._errors.append(f"copying the log failed: {error}")

    def _collect_disks(self, cluster: LocalCluster, recorder: Recorder) -> None:
        history, time_s = recorder.history, recorder.get_time()
        cluster.kill_nodes(cluster.node_names)
        self._errors += [process.describe_exit() for process in cluster.pop_failed_processes()]
        for name in cluster.worker_names:
            history.final_disks.append(inspect_worker_disk(name, cluster.get_data_directory(name), time_s))
        logs = {
            name: inspect_coordinator_log(cluster.get_data_directory(name)) for name in history.coordinators
        }
        history.coordinator_logs = logs
        history.final_memberships = [inspect_membership(cluster.get_data_directory(name)) for name in logs]
        if not (self._output / LOG_DIRECTORY).exists():
            directory = cluster.get_data_directory(max(logs, key=lambda name: len(logs[name])))
            disks.copy_disk(directory / LOG_DIRECTORY, self._output / LOG_DIRECTORY)

    def _write_report(
        self, measured: dict[str, Any], recorder: Recorder, injector: Injector
    ) -> dict[str, Any]:
        from livestage.testbed.scenarios.report_page import render_report  # Matplotlib takes 0.5 s to import.

        history, timeline = recorder.history, Timeline(recorder.history)
        events = sorted(injector.events, key=lambda event: event.at_s)
        write_json_lines(self._output / "commits.jsonl", figures.iterate_commit_lines(timeline))
        write_json_lines(self._output / "events.jsonl", events)
        self._on_message(f"Replaying {len(history.commits)} steps and checking the history")
        evidence = collect_evidence(self._output, history)
        violations = check_history(history, evidence)
        errors = [*self._errors, *recorder.errors, *injector.errors]
        for export in history.exports:
            if export.step is None and not (timeline.no_copy_intervals or timeline.find_quorum_losses()):
                errors.append(f"{export.path} was not written: {export.error or 'the export did not end'}")
        violations += [Violation("run", message) for message in errors]
        report = {
            "name": self._scenario.name,
            "seed": self._scenario.seed,
            "passed": not violations and measured["outcome"] == measured["expected_outcome"],
            "violations": msgspec.to_builtins(violations),
            "replay_matches": evidence.is_snapshot_equal.get(FINAL_SNAPSHOT_FILE),
            **measured,
            "exports": msgspec.to_builtins(history.exports),
        }
        (self._output / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
        (self._output / "report.html").write_text(render_report(report, timeline, events), encoding="utf-8")
        return report
