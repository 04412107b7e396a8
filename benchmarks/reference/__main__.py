"""Runs the reference job from traffic files, through a reclaim and a return, and checks its history.

Run the same command on every machine, each with its own --index:

    python -m benchmarks.reference --data TRAFFIC --output OUTPUT --index INDEX --hosts HOST...

The first host is the client, which prints the figures. The next three are coordinators, and the rest workers.
A host can occur several times, with one command for each of its indexes.
Without --hosts, all of them run on this host. Times are seconds after the ten warm-up steps.

Set link limits from outside, and synchronize the clocks. Use a private network: the client serves the nodes'
keys without authentication. After a power loss, run the command again on the affected machines.
"""

import argparse
import contextlib
import json
import math
import os
import shlex
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from benchmarks.machines.observation import PORT
from benchmarks.reference.plan import FIRST_WORKER_INDEX
from livestage.executor.lifetime import exit_with_parent
from livestage.protocol.errors import LivestageError

DEFAULT_ABSENCE_S = 4.0
DEFAULT_FINAL_PHASE_S = 40.0


def parse_assignment(text: str) -> tuple[str, object]:
    key, value = text.split("=", 1)
    with contextlib.suppress(ValueError):
        return key, json.loads(value)
    return key, value


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.reference",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )

    def add_number(name: str, default: float, description: str) -> None:
        parser.add_argument(
            name, type=type(default), default=default, help=f"{description} (default: {default})"
        )

    add = parser.add_argument
    add("--hosts", nargs="+", help="the client, three coordinators, then the workers")
    add("--index", type=int, help="this machine's index in --hosts")
    add("--workers", type=int, help="the fleet size (default: all hosts, or three a stage on one host)")
    add("--listen-host", help="the interface to bind (default: the machine's entry in --hosts)")
    add_number("--port", PORT, "the first port; each machine takes the next four")
    add_number("--cores", 4, "threads of each worker")
    add_number("--zones", 30, "the zone count")
    add("--data", type=Path, help="a CSV file or directory, on the client")
    add(
        "--feed-options",
        type=shlex.split,
        default=[],
        help="further options of `livestage feed`, as one string",
    )
    add("--output", type=Path, help="receives the node's log, or the client's results and step log")
    add("--work-directory", type=Path, help="keeps the nodes' data (default: a temporary directory)")
    add(
        "--cache-directory",
        type=Path,
        default=Path.home() / ".cache/livestage/reference",
        help="for manifests",
    )
    add("--prepare", action="store_true", help="only build the job's manifest into --cache-directory")

    add_number("--stages", 24, "the stage count, with one block each")
    add_number("--width", 2624, "the blocks' width")
    add_number("--tokens", 128, "tokens a step, a multiple of 16")
    add_number(
        "--scale",
        0.0,
        "if not 0, replaces --width and --tokens: it divides 1.5 GB a stage, 16 MB a boundary, and "
        "links of 1 Gbit/s, which the workers limit themselves",
    )
    add_number("--period", 2.0, "seconds between batches; 0 saturates the pipeline")
    add(
        "--job",
        type=parse_assignment,
        nargs="+",
        action="extend",
        default=[],
        metavar="KEY=VALUE",
        help="keys of the job file, such as holders_per_stage=2 or options.log_scale=true",
    )

    add_number("--seed", 0, "selects the reclaimed and crashed holders, and their times")
    add_number("--reclaim", 6, "holders that are drained, killed at their deadline, and restarted")
    add_number("--reclaim-at", 20.0, "the time of the first drain")
    add_number("--spread", 0.0, "the interval over which the drains start")
    add_number("--notice", 60.0, "from a drain's start to its deadline")
    add("--return-at", type=float, help=f"default: {DEFAULT_ABSENCE_S} after the last possible deadline")
    add_number("--return-spread", 0.0, "the interval over which the servers return")
    add("--export-at", type=float, help="the time of an export")
    add_number("--crash", 0, "further holders that are killed without notice")
    add_number("--freeze", 0, "further holders that are stopped with SIGSTOP, on the schedule of the crashes")
    add("--crash-leader", action="store_true", help="kill the leader of time 0 and its etcd member")
    add_number("--crash-at", 10.0, "the time of the first crash")
    add_number("--crash-interval", 0.0, "between two crashes")
    add_number("--crash-duration", 10.0, "from a crash to the restart")
    add(
        "--duration",
        type=float,
        help=f"the end of the feed (default: {DEFAULT_FINAL_PHASE_S} after the last event)",
    )
    add_number("--time-limit", math.inf, "from the command's start; shortens the time after the last event")
    add_number("--settling-steps", 10, "steps before the warm-up, in which the leader orders the holders")
    add_number("--warmup-timeout", 180.0, "for the holders to start, and again for the warm-up steps")
    add_number("--backlog-timeout", 30.0, "for the remaining steps and the export, after the feed ends")
    add("--replay", action="store_true", help="compare exports with a replay; the client must fit all stages")
    add_number("--replay-steps", 0, "if not 0, export the full state, and replay this many steps from it")
    add("--trace", action="store_true", help="save a trace of the last steps")
    add(
        "--record-at", type=float, nargs="+", default=[], help="when to save traces for benchmarks.time_table"
    )
    add_number("--record-steps", 6, "the steps in each of those recordings")
    add("--trace-stall", type=float, help="at once, trace the first two steps that stall this many seconds")
    return parser


def parse_options() -> argparse.Namespace:
    parser = create_parser()
    options = parser.parse_args()
    for name, value in vars(options).items():
        if isinstance(value, int | float) and not value >= 0:
            parser.error(f"--{name.replace('_', '-')} is {value}, expected at least 0")
    if options.prepare:
        return options
    if options.data is None or options.output is None:
        parser.error("--data and --output are required")
    if options.hosts is None:
        options.hosts = ["127.0.0.1"] * (FIRST_WORKER_INDEX + (options.workers or 3 * options.stages))
    elif options.index is None or options.index >= len(options.hosts):
        parser.error(f"--index is {options.index}, expected an index of the {len(options.hosts)} --hosts")
    max_worker_count = len(options.hosts) - FIRST_WORKER_INDEX
    min_worker_count = 2 * options.stages + options.reclaim
    options.workers = options.workers or max_worker_count
    if not min_worker_count <= options.workers <= max_worker_count:
        parser.error(
            f"--workers is {options.workers}: --stages {options.stages}, --reclaim {options.reclaim} need "
            f"{min_worker_count}, and there are hosts for {max_worker_count}"
        )
    del options.hosts[FIRST_WORKER_INDEX + options.workers :]

    deadline_s = options.reclaim_at + options.spread + options.notice
    if options.return_at is None:
        options.return_at = deadline_s + DEFAULT_ABSENCE_S
    elif options.return_at <= deadline_s:
        parser.error(
            f"--return-at is {options.return_at}, expected a time after the last deadline, {deadline_s}"
        )
    if options.replay_steps and options.export_at is None:
        parser.error("--replay-steps requires --export-at")
    fault_count = options.crash + options.freeze + options.crash_leader
    last_fault_s = options.crash_at + (fault_count - 1) * options.crash_interval
    options.last_event_s = max(
        options.return_at + options.return_spread if options.reclaim else 0,
        last_fault_s + options.crash_duration if fault_count else 0,
        options.export_at or 0,
    )
    if options.duration is None:
        options.duration = options.last_event_s + DEFAULT_FINAL_PHASE_S
    elif options.duration <= options.last_event_s:
        parser.error(
            f"--duration is {options.duration}, expected a time after the last event, {options.last_event_s}"
        )
    return options


def run_machine(options: argparse.Namespace) -> int:
    """Return the exit code. Each part imports only its own modules, so that a server starts quickly."""
    if options.prepare:
        from benchmarks.reference.job import create_manifest

        create_manifest(options)
        return 0
    options.output.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as resources:
        if options.work_directory is None:  # /tmp can be in memory, where writes are not counted.
            options.work_directory = Path(
                resources.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp"))
            )
        if options.index:
            from benchmarks.reference.server import run_server

            if options.index < len(options.hosts):
                run_server(options)
            return 0
        from benchmarks.reference.client import run_client

        if options.index is None:
            for index in range(1, len(options.hosts)):
                arguments = [*sys.argv[1:], f"--index={index}", f"--work-directory={options.work_directory}"]
                process = subprocess.Popen(
                    [sys.executable, "-m", "benchmarks.reference", *arguments],
                    preexec_fn=partial(exit_with_parent, os.getpid()),
                )
                resources.enter_context(process)
                resources.callback(process.kill)
        return run_client(options)


if __name__ == "__main__":
    try:
        sys.exit(run_machine(parse_options()))
    except LivestageError as error:
        sys.exit(f"error: {error}")
