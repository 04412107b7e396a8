"""Times `livestage forecast` from a small snapshot on a large CSV source, and measures its peak memory.

The layouts are one file ordered by time, one ordered by series, and one file for each hour with counters.
"""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import safetensors.torch

from livestage.forecasting.model import TrafficForecaster

INTERVAL_S = 900
START_TIME = 1_767_225_600
LAYOUTS = ("by-time", "by-series", "hourly-counters")


def write_source(directory, layout, series_count, row_count, seed):
    generator = np.random.default_rng(seed)
    names = pa.array([f"cell-{index:06d}" for index in generator.permutation(series_count)])
    phases = np.arange(row_count)[:, None] * 2 * np.pi / 96 + generator.uniform(0, 6, series_count)
    values = generator.lognormal(5, 1.5, series_count) * (2 + np.sin(phases))
    values = (values * generator.lognormal(0, 0.1, values.shape)).round(2)
    slots, series = np.indices(values.shape)
    column, parts = "traffic", [np.s_[:]]
    if layout == "by-series":
        slots, series, values = slots.T, series.T, values.T
    elif layout == "hourly-counters":
        column, values = "ifHCInOctets", (1000 * values).astype(np.int64).cumsum(axis=0)
        parts = [np.s_[start : start + 4] for start in range(0, row_count, 4)]
    directory.mkdir(parents=True)
    for index, part in enumerate(parts):
        times = START_TIME + INTERVAL_S * slots[part].ravel()
        if layout == "hourly-counters":
            times += generator.integers(0, 20, len(times))
        columns = {"time": times.astype("datetime64[s]"), "cell": names.take(series[part].ravel())}
        table = pa.table(columns | {column: values[part].ravel()})
        if layout == "hourly-counters":
            table = table.filter(generator.random(len(table)) > 0.01)
        options = pyarrow.csv.WriteOptions(quoting_style="none")
        pyarrow.csv.write_csv(table, directory / f"polls-{index:04d}.csv", options)


def prepare_source(arguments):
    source = arguments.directory / f"{arguments.layout}-{arguments.series}-{arguments.rows}-{arguments.seed}"
    if not source.exists():
        if os.fork() == 0:  # The command's process would inherit this one's peak memory.
            write_source(source, arguments.layout, arguments.series, arguments.rows, arguments.seed)
            os._exit(0)
        os.wait()
    return source


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="Keeps the sources between runs.")
    parser.add_argument("--layout", choices=LAYOUTS, default=LAYOUTS[0])
    parser.add_argument("--series", type=int, default=50_000)
    parser.add_argument("--rows", type=int, default=348)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--python", default=sys.executable, help="The interpreter of the version to time.")
    arguments = parser.parse_args()
    source = prepare_source(arguments)
    snapshot, output = arguments.directory / "snapshot.safetensors", source.with_suffix(".out")
    safetensors.torch.save_file(TrafficForecaster().build_stage(0, 1).state_dict(), snapshot)
    command = [arguments.python, "-m", "livestage", "forecast", snapshot, "--data", source, "-o", output]
    start_time = time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen(command).pid, 0)
    if status:
        sys.exit(f"the command ended with wait status {status}")
    with output.open("rb") as file:
        row_count = sum(1 for _ in file) - 1
    print(
        f"{arguments.layout}: {time.monotonic() - start_time:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} s "
        f"of CPU, {usage.ru_maxrss * 1024 / 1e6:.0f} MB, {row_count} rows"
    )


if __name__ == "__main__":
    main()
