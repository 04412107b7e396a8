"""Building a job's manifest, and checking that this server computes what the manifest describes."""

import functools
import gc
import importlib
import importlib.util
import sys
import uuid
from collections.abc import Callable
from pathlib import Path

import msgspec

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.model import PipelineModel, load_model
from livestage.compute.numerics import (
    NUMERICS_PROFILE,
    activate_profile,
    compute_fingerprint,
    find_unportable_operators,
    get_core_count,
)
from livestage.compute.registry import TensorRegistry
from livestage.compute.trial import (
    ExampleStep,
    create_example_step,
    report_model_errors,
    run_stage_alone,
)
from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobConfig, JobManifest, StageManifest
from livestage.protocol.records import Reduction
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.snapshots import SnapshotReader

EXECUTOR_VERSION = "1"
"""Changes whenever the executor gives other bits for the same model and operators."""
MODEL_CODE_PROBE = "model_code"
_MAX_REPORTED_DIFFERENCES = 8
_COLLECTED_STATE_BYTES = 64 << 20


def build_manifest(config: JobConfig, on_stage: Callable[[int], None] | None = None) -> JobManifest:
    """Try each stage on the example batch, and return the manifest of a new job.

    Raises `InvalidInputError` for a model that fails or that uses an unportable operator. Holds one
    stage in memory at a time, and calls `on_stage` after each.
    """
    activate_profile(get_core_count())
    if config.initial_snapshot is not None:
        config = msgspec.structs.replace(
            config, initial_snapshot=str(Path(config.initial_snapshot).absolute())
        )
    model = load_model(config)
    with report_model_errors("create_example_batch"):
        example = create_example_step(config, model)
    registry = TensorRegistry()
    stages = []
    payloads: list[Buffer] = [b""] * example.spec.microbatch_count
    for stage in range(config.stage_count):
        with report_model_errors(f"stage {stage}"):
            stage_manifest, payloads = _try_stage(config, model, stage, example, payloads, registry)
        stages.append(stage_manifest)
        if stage_manifest.state_bytes >= _COLLECTED_STATE_BYTES:
            gc.collect()  # Modules and optimizers have reference cycles.
        if on_stage is not None:
            on_stage(stage)
    if config.initial_snapshot is not None:
        _check_all_tensors_used(Path(config.initial_snapshot), registry)
    return JobManifest(
        job_id=uuid.uuid4().hex,
        config=config,
        numerics_profile=NUMERICS_PROFILE,
        fingerprint=_compute_job_fingerprint(type(model)),
        batch_schema=example.schema,
        stages=tuple(stages),
    )


def _try_stage(
    config: JobConfig,
    model: PipelineModel,
    stage: int,
    example: ExampleStep,
    inputs: list[Buffer],
    registry: TensorRegistry,
) -> tuple[StageManifest, list[Buffer]]:
    executor = TorchStageExecutor(config, stage, model, expects_pins=False)
    with find_unportable_operators() as unportable:
        with registry.record_parameters():
            initial_digest = executor.initialize()
        registry.add_stage(stage, executor.module)
        image = executor.capture()
        outputs = run_stage_alone(executor, example, inputs).outputs
        if not executor.has_fixed_layout:  # The optimizer's operators and state size are not known yet.
            executor.finish_backward()
            executor.apply(Reduction())
        else:
            executor.check_parameters_unchanged()
    if unportable:
        raise InvalidInputError(f"operators {sorted(unportable)} can give different bits on different CPUs")
    if describe_state(image.data) != image.descriptor:
        raise InvalidInputError("the forward or backward pass wrote a parameter; only the optimizer may")
    return StageManifest(initial_digest, executor.capture().descriptor.size, sum(map(len, outputs))), outputs


def _check_all_tensors_used(path: Path, registry: TensorRegistry) -> None:
    with SnapshotReader(path) as reader:
        unused = sorted(set(reader.tensor_names) - registry.stages_by_name.keys())
        if unused and not reader.is_full_state:
            raise InvalidInputError(
                f"initial_snapshot {str(path)!r} has {len(unused)} tensors that the model lacks: "
                f"{unused[:_MAX_REPORTED_DIFFERENCES]}"
            )


def create_initial_image(manifest: JobManifest, stage: int, snapshot: Path | None = None) -> StateImage:
    """Return version 0 of `stage`. `snapshot` replaces the path of the job's `initial_snapshot`."""
    return create_initial_executor(manifest, stage, snapshot).capture()


def create_initial_executor(manifest: JobManifest, stage: int, snapshot: Path | None) -> TorchStageExecutor:
    config = manifest.config
    if snapshot is not None:
        config = msgspec.structs.replace(config, initial_snapshot=str(snapshot))
    executor = TorchStageExecutor(config, stage, expects_pins=False)
    digest, expected = executor.initialize(), manifest.stages[stage].initial_digest
    if digest != expected:
        raise InvalidInputError(
            f"version 0 of stage {stage}, from initial_snapshot {config.initial_snapshot!r} and seed "
            f"{config.seed}, has digest {digest.hex()}, but the manifest has {expected.hex()}"
        )
    return executor


def find_refusal(manifest: JobManifest) -> str | None:
    """Return why this server must not compute new steps of the job, or `None`."""
    try:
        return find_fingerprint_differences(manifest)
    except LivestageError as error:
        return str(error)


def find_fingerprint_differences(manifest: JobManifest) -> str | None:
    """Describe how this installation differs from the job's. Later calls, also after fork, are quick.

    Raises `LivestageError` if the numerics profile or the model cannot be loaded.
    """
    activate_profile(get_core_count())
    with report_model_errors("loading the model"):
        actual = _compute_job_fingerprint(type(load_model(manifest.config)))
    # The first optimizer imports this, which takes a second. A spare must not pay that when given a stage.
    importlib.import_module("torch._dynamo")
    if manifest.numerics_profile != NUMERICS_PROFILE:
        return f"numerics profile is {NUMERICS_PROFILE}, but the job uses {manifest.numerics_profile}"
    differences = [
        f"{name} is {actual.get(name)}, but the job has {manifest.fingerprint.get(name)}"
        for name in manifest.fingerprint | actual
        if actual.get(name) != manifest.fingerprint.get(name)
    ]
    return "; ".join(differences[:_MAX_REPORTED_DIFFERENCES]) or None


def _compute_job_fingerprint(model_class: type[PipelineModel]) -> dict[str, str]:
    own = {MODEL_CODE_PROBE: compute_code_digest(model_class), "executor": EXECUTOR_VERSION}
    return own | compute_fingerprint()


@functools.cache
def compute_code_digest(model_class: type[PipelineModel]) -> str:
    """Hash the model's Python files and their paths within their package, wherever it is installed."""
    digests = []
    for name in sorted(model_class.source_modules or [_find_top_level_package(model_class.__module__)]):
        spec = importlib.util.find_spec(name)
        if spec is None or spec.origin is None or not spec.has_location:
            raise InvalidInputError(f"source_modules has {name!r}, which is not a module with a source file")
        origin = Path(spec.origin)
        paths = [origin] if spec.submodule_search_locations is None else origin.parent.rglob("*.py")
        for path in sorted(paths):
            relative_path = path.relative_to(origin.parent)
            # Editors and notebooks keep copies under names that cannot be imported.
            if all(part.partition(".")[0].isidentifier() for part in relative_path.parts):
                digests.append(f"{name}/{relative_path}:".encode() + compute_secure_digest(path.read_bytes()))
    return compute_secure_digest(b"".join(digests)).hex()[:32]


def _find_top_level_package(module_name: str) -> str:
    """Return the outermost package with an `__init__.py` around `module_name`, or else the module itself."""
    parts = module_name.split(".")
    names = (".".join(parts[:length]) for length in range(1, len(parts)))
    return next((name for name in names if getattr(sys.modules.get(name), "__file__", None)), module_name)
