"""Step time of a livestage cluster and of `torch.distributed.pipelining`, with the same cores per node.

python -m benchmarks.peers.steps compare dense-1024x256-1core link-bound
python -m benchmarks.peers.steps tune dense-1024x256-1core
python -m benchmarks.peers.steps livestage dense-1024x256-1core

`tune` times every schedule and microbatch count. `cases.toml` has the cases and their fastest settings.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import math
import os
import statistics
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from benchmarks.peers import launch
from benchmarks.peers.stock_pipeline import SCHEDULES
from benchmarks.peers.workload import Workload
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.network import ShapedNetwork

HOLDER_COUNT = 2
WARM_UP_STEP_COUNT = 2
WARM_UP_S = 8.0
"""Both systems first touch their memory during the warm-up."""
MIN_STEP_COUNT = 3
MAX_MICROBATCH_COUNT = 32
LOSS_TOLERANCE = 0.01
START_TIMEOUT_S = 300.0
PEER_TIMEOUT_S = 3600.0


@dataclasses.dataclass(frozen=True)
class Case:
    workload: Workload
    core_count: int
    microbatch_count: int
    peer_schedule: str
    peer_microbatch_count: int
    link_mbps: float | None = None
    precision: str = "float32"


def load_cases():
    tables = tomllib.loads(Path(__file__).with_name("cases.toml").read_text())
    return {
        name: Case(**table | {"workload": Workload(**table["workload"])}) for name, table in tables.items()
    }


def assign_cpus(node_count, core_count):
    """Return each node's CPUs, and the remaining ones. Nodes share all CPUs if there are too few."""
    cpus = sorted(os.sched_getaffinity(0))
    if node_count * core_count >= len(cpus):
        return [cpus] * node_count, cpus
    node_cpus = [cpus[index * core_count : (index + 1) * core_count] for index in range(node_count)]
    return node_cpus, cpus[node_count * core_count :]


def measure_livestage(case, directory, duration_s):
    """Return the mean time between commits, checkpoints included."""
    with launch.create_cluster(
        directory,
        case.workload,
        case.microbatch_count,
        HOLDER_COUNT,
        core_count=case.core_count,
        precision=case.precision,
        link_mbps=case.link_mbps,
    ) as cluster:
        cluster.wait_for_holders(START_TIMEOUT_S)
        node_cpus, other_cpus = assign_cpus(len(cluster.worker_names), case.core_count)
        for name, cpus in zip(cluster.worker_names, node_cpus, strict=True):
            for pid in cluster.list_pids(name):
                launch.pin_process(pid, cpus)
        for name in cluster.coordinator_names:
            for process in cluster.get_host_processes(name):
                launch.pin_process(process.pid, other_cpus)
        times, losses, start_s = [], [], time.monotonic() + WARM_UP_S
        for commit in launch.iterate_commits(cluster, case.workload):
            losses.append(commit.loss)
            if commit.step >= WARM_UP_STEP_COUNT and time.monotonic() >= start_s:
                times.append(commit.committed_unix_s)
            if len(times) > MIN_STEP_COUNT and times[-1] - times[0] >= duration_s:
                break
    intervals = [end - start for start, end in itertools.pairwise(times)]
    return {"step_s": statistics.mean(intervals), "median_s": statistics.median(intervals), "losses": losses}


def measure_peer(case, directory, settings, warm_up_step_count, step_count, copy_count=1):
    """Return a result for each (schedule, microbatch count) in `settings` that PyTorch accepts.

    `copy_count` independent pipelines run at once, and the results are those of the last.
    """
    hosts = [f"host-{index}" for index in range(copy_count * case.workload.stage_count)]
    network = case.link_mbps and ShapedNetwork(dict.fromkeys(hosts, case.link_mbps))
    node_cpus, _ = assign_cpus(len(hosts), case.core_count)
    request = {
        "workload": dataclasses.asdict(case.workload),
        "core_count": case.core_count,
        "settings": settings,
        "warm_up_step_count": warm_up_step_count,
        "step_count": step_count,
    }
    with contextlib.ExitStack() as stack:
        processes = {}
        for index, (host, cpus) in enumerate(zip(hosts, node_cpus, strict=True)):
            copy_index, rank = divmod(index, case.workload.stage_count)
            request |= {"rank": rank, "init_method": f"file://{directory}/store-{copy_index}"}
            command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), sys.executable]
            command += ["-m", "benchmarks.peers.stock_pipeline", json.dumps(request)]
            log_path = directory / f"{host}.log"
            processes[log_path] = stack.enter_context(launch.start_process(command, log_path, network, host))
        deadline_s = time.monotonic() + PEER_TIMEOUT_S
        while any(process.poll() != 0 for process in processes.values()):
            for path, process in processes.items():
                if process.poll() or time.monotonic() > deadline_s:
                    raise RuntimeError(
                        f"{path.stem} has exit code {process.poll()}: {path.read_text()[-3000:]}"
                    )
            time.sleep(0.2)
    return [json.loads(line) for line in log_path.read_text().splitlines() if line.startswith("{")]


def run_measurement(arguments, function, case, *parameters):
    with tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory:
        return run_isolated(lambda: function(case, Path(directory), *parameters))


def compute_link_bound_s(case):
    """Return the shortest step that the links allow, with no compute time. See journal/step-speed.md."""
    workload, bytes_per_s = case.workload, case.link_mbps * 1e6 / 8
    payload_bytes = workload.token_count // case.microbatch_count * workload.width * 4
    tls_bytes = payload_bytes + 22 * math.ceil(payload_bytes / 16384)
    # A segment has 1,448 payload bytes and 66 header bytes. The shaper lets two frames pass at once.
    transfer_s = (tls_bytes + 66 * math.ceil(tls_bytes / 1448)) / bytes_per_s
    hop_s = transfer_s - 2 * 1514 / bytes_per_s
    return (2 * workload.stage_count - 4) * hop_s + (2 * case.microbatch_count - 1) * transfer_s


def tune_case(arguments, name, case):
    row_count = case.workload.row_count
    counts = arguments.microbatches or [
        count for count in range(1, MAX_MICROBATCH_COUNT + 1) if row_count % count == 0
    ]
    settings = [
        (schedule, count)
        for schedule, (_, stages_per_rank) in SCHEDULES.items()
        for count in counts
        if case.workload.blocks_per_stage % stages_per_rank == 0
    ]
    results = run_measurement(arguments, measure_peer, case, settings, 1, arguments.tuning_steps)
    results.sort(key=lambda result: result["step_s"])
    print(name, *(f"{item['schedule']}/{item['microbatch_count']}={item['step_s']:.3f}" for item in results))


def time_livestage(arguments, name, case):
    for count in arguments.microbatches or [case.microbatch_count]:
        variant = dataclasses.replace(case, microbatch_count=count)
        result = run_measurement(arguments, measure_livestage, variant, arguments.duration_s)
        print(f"{name} livestage/{count} mean {result['step_s']:.4f} s, median {result['median_s']:.4f} s")


def compare_case(arguments, name, case):
    own_times, peer_times = [], []
    for _ in range(arguments.runs):
        own = run_measurement(arguments, measure_livestage, case, arguments.duration_s)
        step_count = max(2, len(own["losses"]) // 4)
        settings = [(case.peer_schedule, case.peer_microbatch_count)]
        (peer,) = run_measurement(
            arguments, measure_peer, case, settings, WARM_UP_STEP_COUNT, step_count, arguments.peer_copies
        )
        # The third loss depends on two updates of every stage.
        if not math.isclose(own["losses"][2], peer["losses"][2], rel_tol=LOSS_TOLERANCE):
            raise RuntimeError(f"{name}: the losses differ: {own['losses'][:3]}, {peer['losses'][:3]}")
        own_times.append(own["step_s"])
        peer_times.append(peer["step_s"])
    speedup = statistics.median(peer_times) / statistics.median(own_times)
    own_text, peer_text = (" ".join(f"{value:.3f}" for value in times) for times in (own_times, peer_times))
    bound_text = f" | link bound {compute_link_bound_s(case):.3f}" if case.link_mbps else ""
    print(f"{name} | livestage {own_text} | peer {peer_text} | {speedup:.2f}x{bound_text}")


def main():
    commands = {"compare": compare_case, "tune": tune_case, "livestage": time_livestage}
    cases = load_cases()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=commands)
    parser.add_argument("cases", nargs="*", help=f"default: all of {', '.join(cases)}")
    parser.add_argument("--runs", type=int, default=3, help="alternating runs of each system")
    parser.add_argument("--duration-s", type=float, default=30, help="timed period of a livestage run")
    parser.add_argument("--tuning-steps", type=int, default=3, help="timed steps per setting")
    parser.add_argument("--microbatches", type=int, nargs="+", help="counts for `tune` and `livestage`")
    parser.add_argument(
        "--peer-copies", type=int, default=1, help="2 makes the peer load the host as livestage's holders do"
    )
    parser.add_argument("--precision", choices=["float32", "int8"], default="float32", help="of livestage")
    parser.add_argument("--work-directory", type=Path, help="where the nodes' disks are")
    arguments = parser.parse_intermixed_args()
    if unknown := set(arguments.cases) - set(cases):
        parser.error(f"cases.toml has no case {sorted(unknown)}")
    sys.stdout.reconfigure(line_buffering=True)
    for name in arguments.cases or cases:
        case = dataclasses.replace(cases[name], precision=arguments.precision)
        commands[arguments.command](arguments, name, case)


if __name__ == "__main__":
    main()
