"""Times `livestage feed` on many series, from its start to its last submitted batch, and its peak memory.

python -m benchmarks.feed_series DIRECTORY --series 50000 --rows 348

A local cluster receives the batches, and the feed writes its state file. `--dry-run` omits both.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.forecast_series import LAYOUTS, prepare_source
from livestage.forecasting.jobs import create_forecaster_job
from livestage.protocol.config_files import save_config
from livestage.testbed.cluster import LocalCluster


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path, help="Keeps the sources between runs.")
    parser.add_argument("--layout", choices=LAYOUTS, default=LAYOUTS[0])
    parser.add_argument("--series", type=int, default=50_000)
    parser.add_argument("--rows", type=int, default=348)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--dry-run", action="store_true")
    parser.add_argument("--python", default=sys.executable, help="The interpreter of the version to time.")
    arguments = parser.parse_args()
    source, job = prepare_source(arguments), create_forecaster_job(1, 2)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        if arguments.dry_run:
            save_config(directory / "job.toml", job)
            options = ["--dry-run", directory / "job.toml"]
        else:
            cluster = stack.enter_context(LocalCluster(directory / "cluster", job, 2))
            options = ["--config", cluster.client_config_path, "--state-directory", directory / "state"]
        options += ["--rows-per-batch", str(arguments.series)]
        start_time = time.monotonic()
        process = subprocess.Popen([arguments.python, "-m", "livestage", "feed", source, *options])
        _, status, usage = os.wait4(process.pid, 0)
        duration_s = time.monotonic() - start_time
    if status:
        sys.exit(f"the command ended with wait status {status}")
    print(
        f"{arguments.layout}: {arguments.series * arguments.rows / duration_s:,.0f} rows a second, "
        f"{duration_s:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} s of CPU, "
        f"{usage.ru_maxrss * 1024 / 1e6:.0f} MB"
    )


if __name__ == "__main__":
    main()
