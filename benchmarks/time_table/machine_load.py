"""Samples a machine's CPU and disk counters, which show what the traces cannot: stolen and foreign time."""

import operator
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import astuple

SAMPLE_INTERVAL_S = 1.0


class LoadSample(msgspec.Struct, array_like=True):
    """Each counter is in seconds of one core since an arbitrary start."""

    unix_s: float
    busy_s: float
    idle_s: float
    stolen_s: float
    node_s: float
    """Of the node's processes, including the executor."""
    main_process_s: float


def start_sampling(path: Path, read_node_cpu: Callable[[], tuple[float, float]]) -> None:
    """Append samples to `path` until the process ends. `read_node_cpu` returns a sample's last two fields."""

    def append_samples() -> None:
        with path.open("ab", buffering=0) as file:
            while True:
                ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
                user, nice, system, idle, iowait, irq, softirq, stolen = ticks
                counters = (user + nice + system + irq + softirq, idle + iowait, stolen)
                busy_s, idle_s, stolen_s = (value / os.sysconf("SC_CLK_TCK") for value in counters)
                sample = LoadSample(time.time(), busy_s, idle_s, stolen_s, *read_node_cpu())
                file.write(msgspec.json.encode(sample) + b"\n")
                time.sleep(SAMPLE_INTERVAL_S)

    threading.Thread(target=append_samples, daemon=True).start()


def load_samples(path: Path) -> list[LoadSample]:
    return msgspec.json.Decoder(LoadSample).decode_lines(path.read_bytes())


def compute_shares(samples: list[LoadSample], start_unix_s: float, end_unix_s: float) -> dict[str, float]:
    """Return how the machine's cores were used between the samples that are nearest to the two times."""
    first, last = (
        min(samples, key=lambda sample: abs(sample.unix_s - time_s)) for time_s in (start_unix_s, end_unix_s)
    )
    _, busy_s, idle_s, stolen_s, node_s, worker_s = map(operator.sub, astuple(last), astuple(first))
    durations = {
        "executor": node_s - worker_s,
        "worker": worker_s,
        "other processes and the network": busy_s - node_s,
        "stolen by the host": stolen_s,
        "idle": idle_s,
    }
    return {name: value / (busy_s + idle_s + stolen_s) for name, value in durations.items()}
