"""Runs a scenario's job on separate machines, and checks it with the history checker.

The scenario gives the job, the fleet's size and the planned events: `leave` drains, `start` uncordons and
`export` exports. Link limits, power losses and partitions come from whatever controls the machines.

    python -m benchmarks.machines prepare SCENARIO FLEET HOST... --data-root /data
    python -m benchmarks.machines observe OUTPUT --listen-host CLIENT    # on the client machine
    python -m benchmarks.machines node FLEET HOST --observer CLIENT      # on each other machine and boot
    python -m benchmarks.machines run SCENARIO FLEET OUTPUT              # on the client machine
    python -m benchmarks.machines report FLEET HOST --observer CLIENT    # on each, once its node is killed
    python -m benchmarks.machines check SCENARIO OUTPUT --isolated NODE  # for each paused or partitioned node

`prepare` takes the coordinators' hosts first, then the servers'. Each new fleet needs a new observer,
which lets each etcd member create its data only once.
"""

import json
import random
import threading
import time
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import typer

from benchmarks.machines import observation
from benchmarks.machines.node import Node
from livestage.protocol.config_files import load_config, load_manifest
from livestage.provisioning.fleet import (
    FLEET_NAME,
    FleetConfig,
    FleetCoordinator,
    FleetWorker,
    WorkerSettings,
    create_fleet,
)
from livestage.testbed.scenarios.schema import Scenario, load_scenario
from livestage.testbed.scenarios.selectors import select_targets

if TYPE_CHECKING:
    from benchmarks.machines.recorded_run import RecordedRun

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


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
    observation.Observer((listen_host, observation.PORT), output)
    threading.Event().wait()


def find_node(directory: Path, host: str, observer: str) -> Node:
    fleet = load_config(directory / FLEET_NAME, FleetConfig)
    name = next(node.name for node in (*fleet.coordinators, *fleet.workers) if node.host == host)
    return Node(name, directory / "nodes" / name, Path(fleet.data_root, name), (observer, observation.PORT))


@app.command("node")
def run_node(directory: Path, host: str, observer: str = "127.0.0.1", check_disk: bool = True) -> None:
    exit_code = find_node(directory, host, observer).start_processes(check_disk).wait()
    print(json.dumps({"event": "node_exited", "exit_code": exit_code}), flush=True)


@app.command("report")
def report_disk(directory: Path, host: str, observer: str = "127.0.0.1") -> None:
    find_node(directory, host, observer).report_disk()


def run_events(scenario: Scenario, run: "RecordedRun") -> None:
    recorder, labels, leavers = run.recorder, defaultdict(set), set()
    for index, event in scenario.sort_events():
        time.sleep(max(0.0, event.at_s - recorder.get_time()))
        generator = random.Random(f"{scenario.seed}/events/{index}")
        if event.action == "export":
            run.schedule_call(event.at_s, run.export_snapshot, f"export-{index}.safetensors")
        elif event.action in ("leave", "start"):
            running = {worker.name for worker in recorder.status.workers if worker.is_live} - leavers
            for name in select_targets(event, recorder.status, running, (), labels, generator):
                labels[event.label or ""].add(name)
                time_s = event.at_s + generator.uniform(0, event.spread_s or 0)
                if event.action == "leave":
                    leavers.add(name)
                    run.schedule_call(time_s, run.drain_worker, name, event.notice_s)
                else:
                    run.schedule_call(time_s, run.client.uncordon_workers, [name])


@app.command("run")
def run_load(scenario_path: Path, directory: Path, output: Path, export: bool = True) -> None:
    from benchmarks.machines.recorded_run import RecordedRun
    from livestage.forecasting.jobs import iterate_batches
    from livestage.testbed.checking.recorder import Recorder

    scenario, manifest = load_scenario(scenario_path), load_manifest(directory / "manifest.json")
    create_recorder = partial(
        Recorder,
        batches=iterate_batches(manifest.config, None, scenario.seed),
        step_period_s=scenario.job.step_period_s,
        duration_s=scenario.duration_s,
    )
    run = RecordedRun(directory, output, create_recorder)
    run.run_warmup()
    threading.Thread(target=run_events, args=(scenario, run), daemon=True).start()
    run.finish_recording("final.safetensors" if export else None)
    print("finished", flush=True)


@app.command("check")
def check_output(
    scenario_path: Path, output: Path, replay: bool = True, isolated: list[str] | None = None
) -> None:
    from benchmarks.machines.recorded_run import check_run, load_run

    timeline, results = load_run(output, isolated or ())
    summary = check_run(load_scenario(scenario_path), output, timeline, results, replay)
    print(msgspec.json.encode(summary).decode())
    raise typer.Exit(int(bool(summary["violations"] or results["client_errors"])))


if __name__ == "__main__":
    app()
