"""Runs a job under constant seeded churn, on etcd with network namespaces, and looks for leaks.

    python benchmarks/soak.py --output /var/tmp/soak

The defaults are one hour, 18,000 steps, 20 reclaims and 14 workers, and fit 4 cores. The job has the features
of `examples/burnmoor.toml`, with `log_retention_steps` and `livestage backup --every`. Four workers and one
coordinator are paused and disconnected like the others but never restarted, so a leak accumulates in them.
The run appends to `samples.jsonl` as it goes, and `--analyze` prints the comparison for what is there so far.

The exit code is 0 only if no series grew, the history checker passes on the backup's log, and the trimmed log
replays from its base snapshot. The comparison starts at step 3,000, so a run needs about 15 minutes.
"""

import argparse
import filecmp
import json
import random
import statistics
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from livestage.testbed.namespaces import isolate_process
from livestage.testbed.scenarios.schema import (
    Scenario,
    ScenarioEvent,
    ScenarioFleet,
    ScenarioJob,
    validate_scenario,
)

if TYPE_CHECKING:
    from livestage.protocol.job import JobConfig
    from livestage.testbed.checking.recorder import Recorder
    from livestage.testbed.cluster import LocalCluster
    from livestage.testbed.scenarios.injector import Injector

PERMANENT_NODES = ("coordinator-0", "server-0", "server-1", "server-2", "server-3")
SAMPLES_FILE = "samples.jsonl"
TRIMMED_LOG_DIRECTORY = "trimmed-log"
SAMPLE_INTERVAL_S = 2.0
EVENT_INTERVAL_S = 6.0
QUIET_END_S = 15.0
RECLAIMED_SERVER_COUNT = 5
RECLAIM_NOTICE_S = 20.0
MICROBATCH_COUNT = 4
RETENTION_STEPS = 256
BACKUP_INTERVAL_S = 20.0
FIRST_COMPARED_STEP = 3000
"""By then the log has its largest size: 2,048 steps, twice `RETENTION_STEPS` and a snapshot interval."""
EARLY_WINDOW = (0.0, 0.25)
LATE_WINDOW = (0.75, 1.0)
"""Fractions of the time from `FIRST_COMPARED_STEP` to the last sample."""
MIN_WINDOW_SAMPLE_COUNT = 5
GROWTH_LIMITS = {
    "rss_mb": (1.0, 8.0),
    "etcd_rss_mb": (1.25, 16.0),
    "descriptors": (1.0, 8.0),
    "threads": (1.0, 4.0),
    "disk_mb": (1.25, 2.0),
    "files": (1.25, 20.0),
    "etcd_database_mb": (1.25, 2.0),
    "step_ms": (1.2, 2.0),
}
"""A series grew if its late level exceeds its early level times the first value plus the second."""
DISK_METRICS = ("disk_mb", "files", "etcd_database_mb")
"""Their level is the 90th percentile, since they rise and fall with checkpoints. Others use the median."""


def create_churn_round(generator: random.Random) -> list[tuple[dict[str, Any], dict[str, Any] | None]]:
    """Return every kind of event in random order, each with the start that undoes it, if it needs one."""
    holder = {"select": "holders", "count": 1}
    restartable = holder | {"exclude": PERMANENT_NODES}
    events: list[tuple[dict[str, Any], dict[str, Any] | None]] = [
        *[({"action": "leave", "notice_s": 8.0, **restartable}, {"disk": "keep"})] * 3,
        *[({"action": "kill", **restartable}, {"disk": disk}) for disk in ("keep", "empty", "stale")],
        ({"action": "kill", "select": "leader", "exclude": PERMANENT_NODES}, {"disk": "keep"}),
        ({"action": "pause", "select": "leader", "duration_s": 4.0}, None),
        ({"action": "pause", "duration_s": generator.uniform(1, 8), **holder}, None),
        ({"action": "export"}, None),
    ]
    for direction in ("both", generator.choice(["in", "out"])):
        drop = {"action": "drop_packets", "direction": direction, "duration_s": generator.uniform(1, 8)}
        events.append((drop | holder, None))
    generator.shuffle(events)
    return events


def create_reclaim_events(duration_s: float, reclaim_count: int) -> Iterator[ScenarioEvent]:
    """Each reclaim lowers the shard count from three to two, until its servers return."""
    interval_s = duration_s / reclaim_count
    for index in range(reclaim_count):
        label = f"reclaim-{index}"
        yield ScenarioEvent(
            at_s=(index + 0.1) * interval_s,
            action="leave",
            select="all",
            exclude=PERMANENT_NODES,
            count=RECLAIMED_SERVER_COUNT,
            notice_s=RECLAIM_NOTICE_S,
            label=label,
        )
        yield ScenarioEvent(at_s=(index + 0.6) * interval_s, action="start", select=f"label:{label}")


def create_scenario(duration_s: float, step_period_s: float, reclaim_count: int, seed: int) -> Scenario:
    generator = random.Random(seed)
    events = list(create_reclaim_events(duration_s, reclaim_count))
    pending: list[tuple[dict[str, Any], dict[str, Any] | None]] = []
    at_s = 1.0
    while at_s < duration_s - QUIET_END_S:
        pending = pending or create_churn_round(generator)
        fields, start = pending.pop()
        label = f"event-{len(events)}"
        events.append(ScenarioEvent(at_s=at_s, label=label, **fields))
        if start is not None:
            delay_s = fields.get("notice_s", 0.0) + generator.uniform(1, 4)
            events.append(
                ScenarioEvent(at_s=at_s + delay_s, action="start", select=f"label:{label}", **start)
            )
        at_s += EVENT_INTERVAL_S * generator.uniform(0.75, 1.25)
    scenario = Scenario(
        name="soak",
        seed=seed,
        duration_s=duration_s,
        job=ScenarioJob(
            stage_count=2,
            stage_state_mb=0.6,
            activation_mb=0.016,
            step_period_s=step_period_s,
            holders_per_stage=6,
            data_parallel_size="auto",
            gradient_bits=2,
            matmul_precision="int8",
            boundary_bits=8,
            update_delay=1,
        ),
        fleet=ScenarioFleet(server_count=14, zone_count=4, link_mbps=(200.0,)),
        events=tuple(events),
    )
    validate_scenario(scenario)
    return scenario


def read_process(pid: int) -> dict[str, float]:
    directory = Path(f"/proc/{pid}")
    status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
    return {
        "rss_mb": int(status["VmRSS"].split()[0]) * 1024 / 1e6,
        "descriptors": len(list((directory / "fd").iterdir())),
        "threads": int(status["Threads"]),
    }


def read_disk(directory: Path) -> dict[str, float]:
    sizes = []
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return {"disk_mb": sum(sizes) / 1e6, "files": len(sizes)}


class Sampler:
    """Writes one line per sample. A worker's series is per role and stage, because a spare holds no state."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._next_sample_s = 0.0
        self._sampled_step = 0
        path.write_text("")

    def write_sample(self, cluster: "LocalCluster", recorder: "Recorder", backup_pid: int) -> None:
        if not recorder.has_warmed_up.is_set() or (time_s := recorder.get_time()) < self._next_sample_s:
            return
        self._next_sample_s = time_s + SAMPLE_INTERVAL_S
        values = dict(self._read_nodes(cluster, recorder))
        with suppress(OSError, KeyError):  # The end of the run reports an exit.
            values["backup"] = read_process(backup_pid)
        history, head = recorder.history, recorder.head
        service_times = [
            history.commits[index].observed_s
            - max(history.submissions[index].due_s, history.commits[index - 1].observed_s)
            for index in range(max(1, self._sampled_step), head)
        ]
        self._sampled_step = head
        if service_times:
            values["job"] = {"step_ms": 1000 * statistics.median(service_times)}
        with self._path.open("a") as file:
            print(json.dumps({"time_s": time_s, "step": head, "values": values}), file=file)

    def _read_nodes(
        self, cluster: "LocalCluster", recorder: "Recorder"
    ) -> Iterator[tuple[str, dict[str, float]]]:
        assert recorder.status is not None
        roles = {w.name: f"{w.role.value} {w.stage}".removesuffix(" None") for w in recorder.status.workers}
        for name in filter(cluster.is_running, cluster.node_names):
            directory = cluster.get_data_directory(name)
            with suppress(OSError, KeyError):  # The process exited meanwhile.
                processes = [read_process(pid) for pid in {cluster.get_pid(name), *cluster.list_pids(name)}]
                values = {key: sum(process[key] for process in processes) for key in processes[0]}
                if name in cluster.worker_names:
                    yield f"{name} {roles[name]}", values | read_disk(directory)
                    continue
                yield name, values | read_disk(directory)
                values = read_process(cluster.get_pid(f"{name}-etcd"))
                database = directory.with_name("data-etcd") / "member" / "snap" / "db"
                sizes = {"etcd_rss_mb": values["rss_mb"], "etcd_database_mb": database.stat().st_size / 1e6}
                yield f"{name} etcd", sizes | {"descriptors": values["descriptors"]}


def compare_windows(path: Path) -> list[str]:
    """Print the early and the late level of each series, and return the failures."""
    samples = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
    samples = [sample for sample in samples if sample["step"] >= FIRST_COMPARED_STEP]
    if len(samples) < 2:
        return [f"{len(samples)} samples are from step {FIRST_COMPARED_STEP} or later"]
    start_s, end_s = samples[0]["time_s"], samples[-1]["time_s"]
    windows: dict[tuple[str, str], tuple[list[float], list[float]]] = defaultdict(lambda: ([], []))
    for sample in samples:
        fraction = (sample["time_s"] - start_s) / (end_s - start_s)
        for index, (start, end) in enumerate((EARLY_WINDOW, LATE_WINDOW)):
            for series, values in sample["values"].items() if start <= fraction <= end else ():
                name = series.split()[0]
                for metric, value in values.items():
                    if name in (*PERMANENT_NODES, "job", "backup"):
                        windows[series, metric][index].append(value)
                    elif metric in DISK_METRICS:
                        kind = "workers" if name.startswith("server") else "coordinators"
                        windows[f"restarted {kind}", metric][index].append(value)
    failures, compared = [], set()
    print(f"{'series':24}{'metric':20}{'early':>10}{'late':>10}{'limit':>10}")
    for (series, metric), window_values in sorted(windows.items()):
        if min(map(len, window_values)) < MIN_WINDOW_SAMPLE_COUNT:
            continue
        index = 8 if metric in DISK_METRICS else 4
        early, late = (statistics.quantiles(values, n=10)[index] for values in window_values)
        factor, margin = GROWTH_LIMITS[metric]
        limit = early * factor + margin
        print(
            f"{series:24}{metric:20}{early:10.1f}{late:10.1f}{limit:10.1f}{'  GREW' if late > limit else ''}"
        )
        compared.add(series)
        if late > limit:
            failures.append(f"{metric} of {series} grew from {early:.1f} to {late:.1f}")
    if not any("holder" in series for series in compared):
        failures.append("no permanent worker was a holder in both windows")
    for series in {"job", "backup", "coordinator-0", "coordinator-0 etcd"} - compared:
        failures.append(f"{series} has fewer than {MIN_WINDOW_SAMPLE_COUNT} samples in a window")
    return failures


def create_command(*arguments: object) -> list[str]:
    return [sys.executable, "-m", "livestage", *map(str, arguments)]


def check_trimmed_log(output: Path) -> list[str]:
    """Replay the coordinators' log from its base snapshot, and compare the result with the final weights."""
    from livestage.storage.log_reader import LogReader
    from livestage.testbed.scenarios.output_directory import FINAL_SNAPSHOT_FILE

    reader = LogReader.open_directory(output / TRIMMED_LOG_DIRECTORY)
    print(f"The coordinators' log has steps {reader.first_step} to {reader.last_step}", flush=True)
    failures = [] if reader.first_step > 1 else ["retention deleted no step"]
    weights_path = output / "replayed.safetensors"
    result = subprocess.run(
        create_command("replay", output / TRIMMED_LOG_DIRECTORY, "--output", weights_path)
    )
    if result.returncode != 0 or not filecmp.cmp(weights_path, output / FINAL_SNAPSHOT_FILE, shallow=False):
        failures.append("the replay from the base snapshot does not give the final weights")
    return failures


def check_reclaims(output: Path, reclaim_count: int) -> list[str]:
    """A server that another event kills during its notice returns with that event's start."""
    events = [json.loads(line) for line in (output / "events.jsonl").read_text().splitlines()]
    print("events:", dict(Counter(event["action"] for event in events)))
    absent_names: list[set[str]] = []
    for event in events:
        is_reclaim = event["parameters"].get("label", "").startswith("reclaim-")
        if is_reclaim and len(event["nodes"]) == RECLAIMED_SERVER_COUNT:
            absent_names.append(set(event["nodes"]))
        elif absent_names and event["action"] == "start":
            absent_names[-1] -= set(event["nodes"])
    complete_count = absent_names.count(set())
    message = (
        f"{RECLAIMED_SERVER_COUNT} servers left and returned in {complete_count} of {reclaim_count} reclaims"
    )
    print(message)
    return [] if complete_count == reclaim_count else [message]


def run_soak(options: argparse.Namespace) -> list[str]:
    isolate_process()  # Before NumPy starts threads.
    from livestage.storage.log_format import LOG_DIRECTORY
    from livestage.testbed.disks import erase_disk
    from livestage.testbed.scenarios.progress import format_summary
    from livestage.testbed.scenarios.runner import RunOptions, ScenarioRunner

    output, backup_directory = options.output.absolute(), options.output.absolute() / "backups"

    class SoakRunner(ScenarioRunner):
        def _create_workload(self) -> tuple["JobConfig", Iterator[bytes]]:
            job, batches = super()._create_workload()
            return replace(
                job, microbatch_count=MICROBATCH_COUNT, log_retention_steps=RETENTION_STEPS
            ), batches

        def _inject_faults(self, recorder: "Recorder", injector: "Injector") -> None:
            erase_disk(backup_directory)
            erase_disk(output / TRIMMED_LOG_DIRECTORY)
            config_path = self.cluster.client_config_path
            self._backup_command = create_command("backup", backup_directory, "--config", config_path)
            with (output / "backup.log").open("wb") as log_file:
                command = [*self._backup_command, "--every", str(BACKUP_INTERVAL_S)]
                self._backup = subprocess.Popen(command, stdout=log_file, stderr=log_file)
            cleanup.callback(self._backup.kill)

        def _run_tick(self, cluster: "LocalCluster", recorder: "Recorder") -> None:
            super()._run_tick(cluster, recorder)
            if hasattr(self, "_backup"):
                sampler.write_sample(cluster, recorder, self._backup.pid)

        def _collect_results(self, cluster: "LocalCluster", recorder: "Recorder") -> None:
            """The checker needs every step, so it gets the log of a last backup."""
            if self._backup.poll() is not None:
                self._errors.append(f"`backup --every` exited with {self._backup.returncode}: see backup.log")
            self._backup.terminate()
            self._backup.wait()
            super()._collect_results(cluster, recorder)
            (output / LOG_DIRECTORY).rename(output / TRIMMED_LOG_DIRECTORY)
            restore_command = create_command(
                "restore", backup_directory, "--log-only", output / LOG_DIRECTORY
            )
            for command in (self._backup_command, restore_command):
                if exit_code := subprocess.run(command).returncode:
                    self._errors.append(f"{command} exited with {exit_code}")

    output.mkdir(parents=True, exist_ok=True)
    sampler = Sampler(output / SAMPLES_FILE)
    scenario = create_scenario(options.duration_s, options.step_period_s, options.reclaim_count, options.seed)
    run_options = RunOptions(output_directory=output, work_directory=options.work_directory, priority="idle")
    with ExitStack() as cleanup:
        report = SoakRunner(scenario, run_options, lambda message: print(message, flush=True)).run()
    print(format_summary(report))
    failures = [] if report["passed"] else ["the history checker failed: see report.json"]
    return failures + check_reclaims(output, options.reclaim_count) + check_trimmed_log(output)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, help="for the nodes' disks; default: the output")
    parser.add_argument("--duration-s", type=float, default=3600.0)
    parser.add_argument("--step-period-s", type=float, default=0.2)
    parser.add_argument("--reclaim-count", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--analyze", action="store_true", help="only compare the samples in --output")
    options = parser.parse_args()
    if not 0 < options.reclaim_count <= options.duration_s / (3 * RECLAIM_NOTICE_S):
        parser.error(
            f"--reclaim-count: expected at least 1, and at most one for each {3 * RECLAIM_NOTICE_S:g} s"
        )
    failures = [] if options.analyze else run_soak(options)
    failures += compare_windows(options.output / SAMPLES_FILE)
    print("\n".join(f"FAILED: {failure}" for failure in failures) or "PASSED")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
