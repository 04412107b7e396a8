"""Saves the raw traces of a running job's last steps.

python -m benchmarks.time_table.recording CLIENT_CONFIG PATH STEP_COUNT
"""

import gzip
import sys
import time
from pathlib import Path

import msgspec

from livestage.client import Client
from livestage.client.tracing.collection import collect_traces
from livestage.client.tracing.timeline import WorkerTrace


class Recording(msgspec.Struct):
    unix_offset_s: float
    """The Unix time minus the traces' common clock."""
    voters: dict[int, list[str]]
    """Of each recorded step."""
    traces: list[WorkerTrace]


def save_recording(config_path: Path, path: Path, step_count: int) -> None:
    with Client.from_file(config_path) as client:
        status = client.get_status()
        steps = range(max(1, status.head - step_count), status.head)
        traces, _ = collect_traces(client.config.tls, status.job_id, status.workers, steps)
        records = {step: client.get_commit_record(step) for step in steps}
    voters = {
        step: [name for names in item.voters for name in names] for step, item in records.items() if item
    }
    recording = Recording(time.time() - time.monotonic(), voters, traces)
    path.write_bytes(gzip.compress(msgspec.msgpack.encode(recording), compresslevel=1))


def load_recording(path: Path) -> Recording:
    return msgspec.msgpack.decode(gzip.decompress(path.read_bytes()), type=Recording)


if __name__ == "__main__":
    save_recording(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]))
