"""The longest gap between steps when a server is replaced, in livestage, torchrun elastic and torchft.

python -m benchmarks.peers.fleet_changes

All train three stages of 15 MB, one per host, on 10 Mbit/s links, with a spare waiting. A trial lasts from
the event until the spare trains. The first run installs the peers into a virtual environment of their own.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.peers import launch
from benchmarks.peers.workload import Workload
from livestage.testbed.namespaces import run_isolated
from livestage.testbed.network import ShapedNetwork

WORKLOAD = Workload("dense", width=320, token_count=64)
MICROBATCH_COUNT = 4
LINK_MBPS = 10.0
SERVICE_LINK_MBPS = 10_000.0
EVENTS = {"planned": signal.SIGTERM, "SIGKILL": signal.SIGKILL, "SIGSTOP": signal.SIGSTOP}
REPLICA_COUNT = 3
WARM_UP_STEP_COUNT = 4
PHASE_TIMEOUT_S = 180.0
RANK_MODULE = "benchmarks.peers.elastic_ranks"


def wait_until(condition, description):
    deadline_s = time.monotonic() + PHASE_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"{PHASE_TIMEOUT_S} s passed while waiting for {description}")
        time.sleep(0.05)


def wait_for_steps(read_times, count):
    target_count = len(read_times()) + count
    wait_until(lambda: len(read_times()) >= target_count, f"{count} more steps")


def read_step_times(directory, pipeline_index=0):
    """Return when each step first finished. A step that is repeated after a restart is no progress."""
    path = directory / f"steps-{pipeline_index}.txt"
    times = {}
    for line in path.read_text().splitlines() if path.exists() else ():
        finished_s, step = line.split()
        times.setdefault(step, float(finished_s))
    return list(times.values())


def run_event(read_times, inject_event, wait_for_replacement):
    """Inject the event at a random time within a step. Return the usual gap, and the gaps from then on."""
    wait_for_steps(read_times, WARM_UP_STEP_COUNT)
    step_s = statistics.median(end - start for start, end in itertools.pairwise(read_times()))
    time.sleep(random.uniform(0, step_s))
    first_index = len(read_times()) - 1
    inject_event()
    wait_for_replacement()
    wait_for_steps(read_times, 1)
    return step_s, [end - start for start, end in itertools.pairwise(read_times()[first_index:])]


def run_livestage(arguments, directory, event, holder_count):
    with launch.create_cluster(
        directory, WORKLOAD, MICROBATCH_COUNT, holder_count, spare_count=1, link_mbps=LINK_MBPS
    ) as cluster:
        cluster.wait_for_holders(PHASE_TIMEOUT_S)
        times = []

        def record_commits():
            # It ends with an error when the cluster closes. An earlier error makes `run_event` time out.
            with contextlib.suppress(Exception):
                for _ in launch.iterate_commits(cluster, WORKLOAD):
                    times.append(time.time())

        threading.Thread(target=record_commits, daemon=True).start()
        holders = cluster.get_holders(1)

        def is_replaced():
            current = cluster.get_holders(1)
            return holders[0] not in current and len(current) == holder_count

        return run_event(
            times.copy,
            partial(cluster.send_signal, holders[0], EVENTS[event]),
            partial(wait_until, is_replaced, "the promotion of the spare"),
        )


class PeerFleet(contextlib.ExitStack):
    """Hosts on slow links, and a `service` host on a fast link, like that of a livestage coordinator."""

    def __init__(self, arguments, directory, host_count):
        super().__init__()
        rates = {f"host-{index}": LINK_MBPS for index in range(host_count)}
        self.network = ShapedNetwork(rates | {"service": SERVICE_LINK_MBPS})
        self.service_address = self.network.get_address("service")
        self._bin_directory = arguments.peer_environment / "bin"
        self._directory = directory

    def start_program(self, host, program, *options):
        # Both peers advertise their host name, so each process gets its address as its host name.
        command = [
            "unshare",
            "--uts",
            "sh",
            "-c",
            'hostname "$0" && exec "$@"',
            self.network.get_address(host),
        ]
        command += [str(self._bin_directory / program), *options]
        environment = {
            "OMP_NUM_THREADS": "1",
            "TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1",
            "TORCHFT_USE_OTEL": "false",
            "no_proxy": "*",
        }
        log_path = self._directory / f"{host}.log"
        return self.enter_context(launch.start_process(command, log_path, self.network, host, environment))

    def encode_request(self, **fields):
        fields |= {"workload": dataclasses.asdict(WORKLOAD), "microbatch_count": MICROBATCH_COUNT}
        return json.dumps(fields | {"directory": str(self._directory)})


def run_torchrun(arguments, directory, event):
    with PeerFleet(arguments, directory, WORKLOAD.stage_count + 1) as fleet:
        fleet.start_program("service", "python", "-m", "http.server", "8000", "--directory", str(directory))
        request = fleet.encode_request(
            system="torchrun",
            checkpoint_url=f"http://{fleet.service_address}:8000",
            timeout_s=arguments.torchrun_timeout_s,
        )

        def start_agent(index):
            settings = f"is_host={int(index == 0)},keep_alive_interval=1,keep_alive_max_attempt=3"
            return fleet.start_program(
                f"host-{index}",
                "torchrun",
                f"--nnodes={WORKLOAD.stage_count}",
                "--max-restarts=100",
                "--rdzv-backend=c10d",
                f"--rdzv-endpoint={fleet.network.get_address('host-0')}:29400",
                f"--rdzv-conf={settings}",
                f"--local-addr={fleet.network.get_address(f'host-{index}')}",
                *("-m", RANK_MODULE, request),
            )

        read_times = partial(read_step_times, directory)
        agents = [start_agent(index) for index in range(WORKLOAD.stage_count)]
        wait_for_steps(read_times, 1)
        start_agent(WORKLOAD.stage_count)
        wait_for_steps(read_times, 20)  # Meanwhile the spare joins the wait list.
        spare_pattern = f"*-{fleet.network.get_address(f'host-{WORKLOAD.stage_count}')}.pt"
        return run_event(
            read_times,
            partial(launch.signal_process_tree, agents[1], EVENTS[event]),
            partial(wait_until, lambda: any(directory.glob(spare_pattern)), "a checkpoint of the spare"),
        )


def run_torchft(arguments, directory, event):
    stage_count = WORKLOAD.stage_count
    with PeerFleet(arguments, directory, (REPLICA_COUNT + 1) * stage_count) as fleet:
        # A short join timeout lets the spare form a quorum with one pipeline, which leaves the other behind.
        options = ("--min_replicas=2", "--heartbeat_timeout_ms=1000")
        fleet.start_program("service", "torchft_lighthouse", *options)
        processes = []
        for index in range((REPLICA_COUNT + 1) * stage_count):
            pipeline_index, rank = divmod(index, stage_count)
            request = fleet.encode_request(
                system="torchft",
                pipeline_index=pipeline_index,
                rank=rank,
                store_host=fleet.network.get_address(f"host-{index - rank}"),
                store_port=29500,
                lighthouse_url=f"http://{fleet.service_address}:29510",
                timeout_s=arguments.torchft_timeout_s,
            )
            processes.append(fleet.start_program(f"host-{index}", "python", "-m", RANK_MODULE, request))
        wait_until(lambda: len(list(directory.glob("ready-*"))) == len(processes), "all ranks")
        for pipeline_index in range(REPLICA_COUNT):
            (directory / f"start-{pipeline_index}").touch()
        read_times = partial(read_step_times, directory)
        leaver_index = REPLICA_COUNT - 1

        def inject_event():
            # The whole pipeline is hit, which spares torchft the failure detection inside it.
            if event == "planned":
                (directory / f"leave-{leaver_index}").touch()
            else:
                for process in processes[leaver_index * stage_count :][:stage_count]:
                    process.send_signal(EVENTS[event])

        def join_spare():
            # The join follows the recovery, so that their delays do not add up in one gap.
            wait_for_steps(read_times, 2)
            (directory / f"start-{REPLICA_COUNT}").touch()
            wait_until(lambda: len(read_step_times(directory, REPLICA_COUNT)) >= 2, "two steps of the spare")

        return run_event(read_times, inject_event, join_spare)


SYSTEMS = {
    "livestage": partial(run_livestage, holder_count=REPLICA_COUNT),
    "livestage-2-holders": partial(run_livestage, holder_count=2),
    "torchrun": run_torchrun,
    "torchft": run_torchft,
}


def run_trial(arguments, system, event):
    with tempfile.TemporaryDirectory(dir=arguments.work_directory) as name:
        directory = (
            arguments.output / f"{system}-{event}-{time.time_ns()}" if arguments.output else Path(name)
        )
        directory.mkdir(parents=True, exist_ok=True)
        try:
            step_s, gaps = run_isolated(lambda: SYSTEMS[system](arguments, directory.absolute(), event))
        except TimeoutError as error:
            return f"{system} {event}: {error}"
    first_gap_s = max(gaps[:2])
    return (
        f"{system} {event}: longest gap {max(gaps):.2f} s, at the event {first_gap_s:.2f}, usual {step_s:.2f}"
    )


def install_peers(environment):
    requirements = Path(__file__).with_name("requirements.txt")
    if not (environment / "bin" / "torchft_lighthouse").exists():
        subprocess.run([sys.executable, "-m", "venv", environment], check=True)
        subprocess.run([environment / "bin" / "pip", "install", "--quiet", "-r", requirements], check=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--parallel", type=int, default=1, help="trials at once; each needs about 3 cores")
    parser.add_argument("--torchrun-timeout-s", type=float, default=2)
    parser.add_argument("--torchft-timeout-s", type=float, default=7)
    parser.add_argument("--peer-environment", type=Path, default=Path.home() / ".cache" / "livestage-peers")
    parser.add_argument("--work-directory", type=Path, help="where the nodes' disks are")
    parser.add_argument("--output", type=Path, help="keep each trial's logs and disks in this directory")
    arguments = parser.parse_args()
    if any(system.startswith("torch") for system in arguments.systems):
        install_peers(arguments.peer_environment)
    trials = list(itertools.product(arguments.events, arguments.systems)) * arguments.runs
    with ProcessPoolExecutor(arguments.parallel) as executor:
        for future in [executor.submit(run_trial, arguments, system, event) for event, system in trials]:
            print(future.result(), flush=True)


if __name__ == "__main__":
    main()
