"""Time how long `livestage feed` takes to read a file, and to restart after feeding it.

python benchmarks/feed.py --rows 1000 200000 1000000

The file has a time, 4 hosts and 17 value columns. Each figure is the wall and the CPU time of one command.
"""

import argparse
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd

from livestage.forecasting.jobs import create_forecaster_job
from livestage.protocol.config_files import save_config
from livestage.testbed.cluster import LocalCluster

HOST_COUNT = 4
VALUE_COLUMN_COUNT = 17


def write_table(path, row_count):
    values = np.random.default_rng(0).lognormal(6, 2, (row_count, VALUE_COLUMN_COUNT)).round(1)
    indices = np.arange(row_count)
    table = pd.DataFrame(values).add_prefix("metric")
    table.insert(0, "host", indices % HOST_COUNT)
    table.insert(0, "time", pd.to_datetime(1_700_000_000 + 60 * (indices // HOST_COUNT), unit="s"))
    table.to_csv(path, index=False)


def time_feed(*arguments):
    start_time, start_cpu_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    command = [sys.executable, "-m", "livestage", "feed", *map(str, arguments)]
    subprocess.run(command, check=True, capture_output=True)
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s
    return f"{time.monotonic() - start_time:.2f} s ({cpu_s:.2f})"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 200_000])
    job = create_forecaster_job(1, 2)
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster"), job, 2) as cluster:
        save_config(Path(name, "job.toml"), job)
        for row_count in parser.parse_args().rows:
            write_table(path := Path(name, f"{row_count}.csv"), row_count)
            read = time_feed(path, "--steps=1", "--dry-run", Path(name, "job.toml"))
            options = [
                f"--config={cluster.client_config_path}",
                f"--state-directory={name}",
                "--rows-per-batch=1000",
            ]
            feed, restart = time_feed(path, *options), time_feed(path, *options)
            state_mb = Path(name, cluster.manifest.job_id, f"feed-{path.name}.sqlite").stat().st_size / 1e6
            print(f"{row_count} rows: read {read}, feed {feed}, restart {restart}, state {state_mb:.2f} MB")


if __name__ == "__main__":
    main()
