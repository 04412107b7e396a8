"""Runs a scenario's job on separate machines, and checks it with the history checker.

The scenario gives the job, the fleet's size and the planned events: `leave` drains, `start` uncordons and
`export` exports. Link limits, power losses and partitions come from whatever controls the machines.

    python -m benchmarks.machines prepare SCENARIO FLEET HOST... --data-root /data
    python -m benchmarks.machines observe OUTPUT --listen-host CLIENT    # on the client machine
    python -m benchmarks.machines node FLEET HOST --observer CLIENT      # on each other machine and boot
    python -m benchmarks.machines run SCENARIO FLEET OUTPUT              # on the client machine
    python -m benchmarks.machines report FLEET HOST --observer CLIENT    # on each, once its node is killed
    python -m benchmarks.machines check SCENARIO OUTPUT

`prepare` takes the coordinators' hosts first, then the servers'. Each new fleet needs a new observer,
which lets each etcd member create its data only once.
"""

import gc
import json
import random
import secrets
import subprocess
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import typer

from benchmarks.machines import observation
from livestage.client import Client
from livestage.protocol.config_files import load_config, load_manifest
from livestage.protocol.errors import LivestageError
from livestage.provisioning.etcd_config import ETCD_CONFIG_NAME, ETCD_NEW_CONFIG_NAME
from livestage.provisioning.fleet import (
    FLEET_NAME,
    FleetConfig,
    FleetCoordinator,
    FleetWorker,
    WorkerSettings,
    create_fleet,
)
from livestage.testbed.checking.disk_inspection import inspect_coordinator_log, inspect_worker_disk
from livestage.testbed.checking.history import Export, load_history, save_history
from livestage.testbed.scenarios.schema import Scenario, load_scenario

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
WARMUP_TIMEOUT_S = 420.0
BACKLOG_TIMEOUT_S = 60.0
RUN_FILE = "run.json"


@app.command("prepare")
def prepare_fleet(
    scenario_path: Path,
    directory: Path,
    hosts: list[str],
    data_root: str = "/data",
    core_count: int = 1,
) -> None:
    from livestage.compute.manifest import build_manifest
    from livestage.testbed.scenarios.runner import create_scenario_job

    scenario = load_scenario(scenario_path)
    count = scenario.fleet.coordinator_count
    fleet = FleetConfig(
        coordinators=tuple(
            FleetCoordinator(name=f"coordinator-{index}", host=hosts[index], listen_host="0.0.0.0")
            for index in range(count)
        ),
        workers=tuple(
            FleetWorker(
                name=f"server-{index}",
                host=hosts[count + index],
                zone=str(index % scenario.fleet.zone_count),
            )
            for index in range(scenario.fleet.server_count)
        ),
        worker_defaults=WorkerSettings(listen_host="0.0.0.0", core_count=core_count),
        data_root=data_root,
    )
    create_fleet(directory, build_manifest(create_scenario_job(scenario)), fleet)


@app.command("observe")
def observe_machines(output: Path, listen_host: str = "127.0.0.1") -> None:
    observation.serve_observer(listen_host, output)


def find_node(directory: Path, host: str) -> tuple[str, bool, Path]:
    """Return the machine's node name, whether it is a coordinator, and its data directory."""
    fleet = load_config(directory / FLEET_NAME, FleetConfig)
    node = next(node for node in (*fleet.coordinators, *fleet.workers) if node.host == host)
    return node.name, node in fleet.coordinators, Path(fleet.data_root, node.name)


@app.command("node")
def run_node(directory: Path, host: str, observer: str = "127.0.0.1", check_disk: bool = True) -> None:
    name, is_coordinator, data_directory = find_node(directory, host)
    boot_id, has_data = secrets.token_hex(8), data_directory.exists()
    arguments = (observer, name, boot_id, "keep" if has_data else "empty")
    threading.Thread(target=observation.send_heartbeats, args=arguments, daemon=True).start()
    node_directory = directory / "nodes" / name
    if is_coordinator:
        is_new = not has_data and observation.claim_first_boot(observer, name, boot_id)
        config_name = ETCD_NEW_CONFIG_NAME if is_new else ETCD_CONFIG_NAME
        subprocess.Popen(["etcd", "--config-file", config_name], cwd=node_directory)
    elif has_data and check_disk:
        report = {
            "kind": "disk",
            "boot_id": boot_id,
            "contents": inspect_worker_disk(name, data_directory, 0.0),
        }
        threading.Thread(target=observation.send_report, args=(observer, report), daemon=True).start()
    kind = "coordinator" if is_coordinator else "worker"
    config_path = node_directory / f"{kind}.toml"
    exit_code = subprocess.call([sys.executable, "-m", "livestage", kind, "--config", str(config_path)])
    print(json.dumps({"event": "node_exited", "exit_code": exit_code}), flush=True)


@app.command("report")
def report_disk(directory: Path, host: str, observer: str = "127.0.0.1") -> None:
    name, is_coordinator, data_directory = find_node(directory, host)
    if is_coordinator:
        report = {"kind": "log", "node": name, "hashes": inspect_coordinator_log(data_directory)}
    else:
        report = {"kind": "disk", "boot_id": None, "contents": inspect_worker_disk(name, data_directory, 0.0)}
    observation.send_report(observer, report)


class PlannedEvents:
    def __init__(self, scenario: Scenario, recorder, client: Client, output: Path) -> None:
        self.drains: list[dict] = []
        self._scenario, self._recorder, self._client, self._output = scenario, recorder, client, output
        self._labels: dict[str, set[str]] = defaultdict(set)
        self._leavers: set[str] = set()

    def run_events(self) -> None:
        from livestage.testbed.scenarios.selectors import select_targets

        recorder = self._recorder
        for index, event in self._scenario.sort_events():
            time.sleep(max(0.0, event.at_s - recorder.get_time()))
            generator = random.Random(f"{self._scenario.seed}/events/{index}")
            if event.action == "export":
                self._call_later(0.0, self._export_snapshot, index)
            elif event.action in ("leave", "start"):
                running = {
                    worker.name for worker in recorder.status.workers if worker.is_live
                } - self._leavers
                for name in select_targets(event, recorder.status, running, (), self._labels, generator):
                    self._labels[event.label or ""].add(name)
                    delay_s = generator.uniform(0, event.spread_s or 0)
                    if event.action == "leave":
                        self._leavers.add(name)
                        self._call_later(delay_s, self._drain_worker, name, event.notice_s)
                    else:
                        self._call_later(delay_s, self._client.uncordon_workers, [name])

    def _call_later(self, delay_s: float, function, *arguments) -> None:
        timer = threading.Timer(delay_s, function, arguments)
        timer.daemon = True
        timer.start()

    def _drain_worker(self, name: str, notice_s: float) -> None:
        drain = {"node": name, "start_s": self._recorder.get_time(), "notice_s": notice_s, "duration_s": None}
        self.drains.append(drain)
        self._client.drain_worker(name, notice_s)
        self._client.wait_for_release([name])
        drain["duration_s"] = self._recorder.get_time() - drain["start_s"]

    def _export_snapshot(self, index: int) -> None:
        export = Export(path=f"export-{index}.safetensors", requested_s=self._recorder.get_time())
        self._recorder.history.exports.append(export)
        try:
            export.step = self._client.export_snapshot(self._output / export.path)
        except LivestageError as error:
            export.error = str(error)
        export.ended_s = self._recorder.get_time()


@app.command("run")
def run_load(scenario_path: Path, directory: Path, output: Path, export: bool = True) -> None:
    from livestage.forecasting.jobs import iterate_batches
    from livestage.testbed.checking.recorder import Recorder
    from livestage.testbed.checking.timeline import Timeline
    from livestage.testbed.scenarios import figures

    scenario, manifest = load_scenario(scenario_path), load_manifest(directory / "manifest.json")
    fleet = load_config(directory / FLEET_NAME, FleetConfig)

    def create_client() -> Client:
        return Client.from_file(directory / "operator" / "client.toml", timeout_s=None)

    client, deadline = create_client(), time.monotonic() + WARMUP_TIMEOUT_S
    holder_count = min(scenario.job.holders_per_stage, len(fleet.workers) // scenario.job.stage_count)
    while any(len(stage.holders) < holder_count for stage in client.get_status(WARMUP_TIMEOUT_S).stages):
        if time.monotonic() > deadline:
            raise SystemExit(f"the stages did not get their holders: {client.get_status().summary}")
        time.sleep(1)
    batches = iterate_batches(manifest.config, None, scenario.seed)
    names = [coordinator.name for coordinator in fleet.coordinators]
    recorder = Recorder(create_client, names, batches, scenario.job.step_period_s, scenario.duration_s)
    gc.freeze()
    recorder.start()
    if not recorder.has_warmed_up.wait(WARMUP_TIMEOUT_S):
        raise SystemExit(f"the warm-up did not end: {recorder.errors} {client.get_status().summary}")
    print("time 0", flush=True)
    events = PlannedEvents(scenario, recorder, create_client(), output)
    threading.Thread(target=events.run_events, daemon=True).start()
    while not recorder.has_drained and recorder.get_time() < scenario.duration_s + BACKLOG_TIMEOUT_S:
        time.sleep(0.1)
    history = recorder.history
    history.end_s = recorder.get_time()
    recorder.stop_feed()
    status = client.get_status(BACKLOG_TIMEOUT_S)
    history.final_tail = status.tail
    if export and recorder.has_drained:
        history.final_export = Export(path="final.safetensors", requested_s=recorder.get_time())
        history.final_export.step = client.export_snapshot(output / history.final_export.path)
    client.copy_log(output / "log")
    recorder.stop()
    save_history(output, history)
    results = {
        "time_zero_unix_s": time.time() - recorder.get_time(),
        "client_errors": recorder.errors,
        "drains": events.drains,
        "migrations": figures.list_migrations(recorder, Timeline(history), defaultdict(lambda: None)),
        "incidents": sorted(recorder.incidents, key=lambda incident: incident.unix_s),
        "workers": status.workers,
    }
    (output / RUN_FILE).write_bytes(msgspec.json.encode(results))
    print("finished", flush=True)


@app.command("check")
def check_run(scenario_path: Path, output: Path, replay: bool = True) -> None:
    from livestage.testbed.checking.checker import check_history
    from livestage.testbed.checking.evidence import collect_evidence
    from livestage.testbed.checking.timeline import Timeline
    from livestage.testbed.scenarios import figures

    history, results = load_history(output), json.loads((output / RUN_FILE).read_text())
    observation.add_observations(history, output, results["time_zero_unix_s"])
    timeline = Timeline(history)
    evidence = collect_evidence(output, history, should_replay=replay)
    summary = {
        "outcome": figures.determine_outcome(timeline),
        "violations": check_history(history, evidence),
        "snapshots_match_replay": evidence.is_snapshot_equal,
        "export_errors": [export.error for export in history.exports if export.step is None],
        "crash_disk_count": len(history.crash_disks),
        "final_disk_count": len(history.final_disks),
        "fault_count": len(history.faults),
        **figures.compute_step_figures(load_scenario(scenario_path), timeline),
    }
    details = {
        "faults": history.faults,
        "slowest_steps": figures.list_slowest_steps(timeline, ()),
        "steps": [(timing.due_s, timing.start_s, timing.end_s) for timing in timeline.steps],
    }
    (output / "report.json").write_bytes(msgspec.json.encode(summary | details | results))
    print(msgspec.json.encode(summary).decode())
    raise typer.Exit(int(bool(summary["violations"] or results["client_errors"])))


if __name__ == "__main__":
    app()
