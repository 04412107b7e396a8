"""Measures the pause of `livestage update` with a new split, on stages of the reference job's shape."""

import argparse
import json
import statistics
import tempfile
from pathlib import Path

from msgspec.structs import replace

from benchmarks.updates import WARM_UP_STEPS, iterate_latencies, run_command
from livestage.forecasting.jobs import create_dense_job
from livestage.protocol.config_files import save_config
from livestage.testbed.cluster import LocalCluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, default=6)
    parser.add_argument("--width", type=int, default=2272, help="A block then has 0.75 GB of state.")
    parser.add_argument("--stages", type=int, nargs="+", default=[2, 3, 2, 3], help="The splits, in order.")
    options = parser.parse_args()
    job = replace(create_dense_job(options.blocks, options.width, 256), stage_count=options.stages[0])
    job = replace(job, matmul_precision="int8")
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), job, 2 * max(options.stages)) as cluster,
    ):
        cluster.wait_for_holders(300)
        latencies = iterate_latencies(cluster, period_s=8.0)
        baseline_s = statistics.median(next(latencies) for _ in range(WARM_UP_STEPS))
        for stage_count in options.stages[1:]:
            save_config(path := Path(directory, "job.toml"), replace(job, stage_count=stage_count))
            duration_s, longest_s = run_command(cluster, latencies, "update", path)
            state_bytes = cluster.client.get_current_manifest().state_bytes
            figures = {"stage_gb": state_bytes / stage_count / 1e9, "duration_s": duration_s}
            figures["stall_s"] = longest_s - baseline_s
            print(
                json.dumps({"stages": stage_count} | {k: round(v, 2) for k, v in figures.items()}), flush=True
            )


if __name__ == "__main__":
    main()
