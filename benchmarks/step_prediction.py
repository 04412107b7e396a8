"""Compares the step time that `livestage check` predicts with a saturated cluster's, on shaped links."""

import argparse
import itertools
import statistics
import tempfile
from pathlib import Path

from msgspec.structs import replace

from livestage.cli.fleet_estimate import Link, Workload, estimate_step_s
from livestage.protocol.job import JobManifest
from livestage.provisioning.fleet_config import WorkerSettings
from livestage.testbed.namespaces import isolate_process

WARMUP_STEP_COUNT = 4
SETTINGS: dict[str, dict[str, object]] = {
    "float32": {},
    "int8": {"matmul_precision": "int8", "boundary_bits": 16},
    "2 shards, 32 bits": {"data_parallel_size": 2},
    "2 shards, 8 bits": {"data_parallel_size": 2, "gradient_bits": 8, "holders_per_stage": 6},
    "3 shards, 4 bits, int8": {"data_parallel_size": 3, "gradient_bits": 4, "matmul_precision": "int8"},
}


def measure_step_s(manifest: JobManifest, link_mbps: float, step_count: int) -> float:
    """Return the median time between commits."""
    from livestage.forecasting.jobs import iterate_batches
    from livestage.testbed.cluster import LocalCluster

    config, settings = manifest.config, WorkerSettings(core_count=1)
    worker_count = config.stage_count * config.target_holder_count
    with (
        tempfile.TemporaryDirectory() as path,
        LocalCluster(
            Path(path), manifest, worker_count, link_mbps=link_mbps, worker_settings=settings
        ) as cluster,
    ):
        cluster.wait_for_holders()
        batches = itertools.islice(iterate_batches(config, None, 0), WARMUP_STEP_COUNT + step_count)
        steps = [cluster.client.submit_batch(batch, "feed", index) for index, batch in enumerate(batches, 1)]
        times = [cluster.client.wait_for_commit(step, 120).committed_unix_s for step in steps]
    return statistics.median(
        later - earlier for earlier, later in itertools.pairwise(times[WARMUP_STEP_COUNT:])
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"stages": 3, "width": 512, "tokens": 768, "microbatches": 12, "link-mbps": 100, "steps": 12}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    isolate_process()  # Before the imports that start threads.

    from livestage.compute.check.job_check import profile_job
    from livestage.forecasting.jobs import create_dense_job

    job = create_dense_job(options.stages, options.width, options.tokens, options.microbatches)
    for name, settings in SETTINGS.items():
        profile = profile_job(replace(job, **settings))
        workload = Workload(profile.manifest.config, profile.row_count, profile.batch_bytes, profile.stages)
        predicted_s = estimate_step_s(workload, Link(options.link_mbps, 0))
        measured_s = measure_step_s(profile.manifest, options.link_mbps, options.steps)
        error = predicted_s / measured_s - 1
        print(
            f"{name:<24} predicted {predicted_s:.3f} s, measured {measured_s:.3f} s, {error:+.0%}", flush=True
        )


if __name__ == "__main__":
    main()
