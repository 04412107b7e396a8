"""The reference job, and a cache for its manifest, which takes over a minute to build at full size."""

import hashlib
import uuid
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

import livestage
from livestage.forecasting.jobs import create_dense_job, create_sized_job
from livestage.protocol.config_files import convert_document, load_manifest, save_manifest
from livestage.protocol.job import JobConfig, JobManifest

TOKENS_PER_ROW = 16
DEFAULT_MAX_MICROBATCH_COUNT = 24
TRIAL_WIDTH = 64
UNSCALED_STATE_BYTES, UNSCALED_ACTIVATION_BYTES = 1.5e9, 16e6


def create_job(options: Namespace, width: int) -> JobConfig:
    if scale := options.scale:
        state_bytes, activation_bytes = UNSCALED_STATE_BYTES / scale, UNSCALED_ACTIVATION_BYTES / scale
        job = create_sized_job(options.stages, round(state_bytes), round(activation_bytes), options.period)
    else:
        job = create_dense_job(options.stages, width, options.tokens, 1, 5, tokens_per_row=TOKENS_PER_ROW)
        row_count = options.tokens // TOKENS_PER_ROW
        job = replace(job, microbatch_count=min(DEFAULT_MAX_MICROBATCH_COUNT, row_count))
    document = msgspec.to_builtins(job)
    for key, value in options.job:
        table = document["options"] if key.startswith("options.") else document
        table[key.removeprefix("options.")] = value
    return convert_document(document, JobConfig, "--job")


def create_manifest(options: Namespace) -> JobManifest:
    """Return the manifest of a new job. The cache's key covers the job and the package's code."""
    package_directory = Path(livestage.__file__).parent
    paths = sorted(path for path in package_directory.rglob("*") if path.suffix in (".py", ".so"))
    key = msgspec.json.encode(create_job(options, options.width)) + b"".join(map(Path.read_bytes, paths))
    manifest = _load_or_build(options.cache_directory, key, lambda: _derive_manifest(options))
    return replace(manifest, job_id=uuid.uuid4().hex)


def _derive_manifest(options: Namespace) -> JobManifest:
    """Combine a trial of the job at `TRIAL_WIDTH` with the full-size stages, which many jobs share.

    Workers check their initial state against the stages' digests, so an outdated cache prevents the start.
    """
    from livestage.compute.manifest import build_manifest

    job = create_job(options, options.width)
    if options.scale:
        return build_manifest(job)
    trial = build_manifest(create_job(options, TRIAL_WIDTH))
    two_row_job = replace(
        job,
        options=job.options | {"batch_rows": 2},
        microbatch_count=2,
        data_parallel_size=2,
        computations_per_shard=2,
        holders_per_stage=4,
    )
    key = msgspec.json.encode(two_row_job)
    full_size = _load_or_build(options.cache_directory, key, lambda: build_manifest(two_row_job))
    stages = tuple(
        replace(stage, activation_bytes=trial_stage.activation_bytes * options.width // TRIAL_WIDTH)
        for stage, trial_stage in zip(full_size.stages, trial.stages, strict=True)
    )
    return replace(trial, config=replace(trial.config, options=job.options), stages=stages)


def _load_or_build(cache_directory: Path, key: bytes, build: Callable[[], JobManifest]) -> JobManifest:
    path = cache_directory / f"{hashlib.sha256(key).hexdigest()[:16]}.json"
    if not path.exists():
        cache_directory.mkdir(parents=True, exist_ok=True)
        save_manifest(path, build())
    return load_manifest(path)
