"""Refuses a successor whose constants depend on the release that started its predecessor."""

from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.check.trial import free_stage
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.model import seeding_module_names
from livestage.compute.state.image_values import BASELINE_KEY
from livestage.compute.state.values import decode_values
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import TensorKind


def check_import_seeds_known(config: JobConfig) -> None:
    """An export without `compute_version` does not say whether its job had `uses_import_seeds`."""
    if (
        config.initial_snapshot is None
        or config.has_build_fixes
        or config.uses_import_seeds is not UNSET
        or config.model.partition(":")[0] not in seeding_module_names
    ):
        return
    with SnapshotReader(Path(config.initial_snapshot)) as reader:
        if (has_buffers := reader.is_full_state) and BASELINE_KEY in decode_values(
            reader.get_trailer(0).values
        ):
            return
    for stage in range(config.stage_count):
        own, other, repeated = (
            _describe_constants(replace(config, uses_import_seeds=value), stage, has_buffers)
            for value in (False, True, False)  # An address differs in every build.
        )
        for path, value in own.items():
            if repeated.get(path) == value != other.get(path):
                raise InvalidInputError(
                    f"{path} is drawn from a generator that the model's import seeds, and initial_snapshot "
                    "does not store it; set uses_import_seeds = true in the job file if version 0.1 started "
                    "the exported job and no update of release 5548648 changed it, and otherwise false"
                )


def _describe_constants(config: JobConfig, stage: int, has_buffers: bool) -> dict[str, str | None]:
    """Describe the built values that an export lacks. With `has_buffers`, it has the non-persistent ones."""
    executor = TorchStageExecutor(replace(config, initial_snapshot=None), stage, expects_pins=False)
    executor.initialize()
    state = executor.built.state
    digests = state.initial.create_baseline().buffers
    descriptions = state.initial.describe_constants() | {
        entry.name: digests.get(entry.name)
        for entry in state.module_state.buffers
        if entry.kind is TensorKind.BUFFER and not has_buffers
    }
    del state
    free_stage(executor)
    return descriptions
