"""Refuses a successor that draws an attribute again, of which its predecessor's image has no digest.

A number has none, because it may come from the host, as a start time does. So the old stages are rebuilt.
"""

from collections.abc import Callable

from msgspec.structs import replace

from livestage.compute.state.baseline import Baseline, list_stored_prefixes
from livestage.compute.state.image_values import BASELINE_KEY
from livestage.compute.state.revision_merge import NewBuild, create_random_attribute_error
from livestage.compute.state.stage_state import StageState
from livestage.compute.state.values import decode_values
from livestage.protocol.job import JobConfig
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import BUILD_VERSION_KEY


def check_random_attributes(
    state: StageState,
    config: JobConfig,
    stage: int,
    reader: SnapshotReader,
    build_stage: Callable[[JobConfig, int], NewBuild],
) -> None:
    """Call it once `state` has continued from the full-state export `reader`."""
    stored = [decode_values(reader.get_trailer(index).values) for index in range(reader.stage_count)]
    seeds = (Baseline.decode(values[BASELINE_KEY]).seed for values in stored if BASELINE_KEY in values)
    seed = next((item for item in seeds if item is not None), config.seed)
    # The export lacks the `stage_layers` of a `ModuleModel`.
    stage_count = config.stage_count if config.stage_layers else reader.stage_count
    old_config = replace(config, seed=seed, stage_count=stage_count)
    if (seed, stage_count) == (config.seed, config.stage_count):
        return
    if stored[0].get(BUILD_VERSION_KEY, 0) != (config.build_version or 0):
        return

    def describe_build(variant: JobConfig, index: int = stage) -> dict[str, str]:
        return build_stage(variant, index).initial.describe_constants()

    own, other = state.initial.describe_constants(), describe_build(replace(config, seed=config.seed + 1))
    prefixes = list_stored_prefixes((path, name) for path, name, _ in state.stored_attributes.values)
    paths = [path for path in own if other.get(path) != own[path] and not f"{path}.".startswith(prefixes)]
    repeated = describe_build(config) if paths else {}  # An address or a time differs in every build.
    if not (paths := [path for path in paths if repeated.get(path) == own[path]]):
        return
    stages = [stage] if stage_count == config.stage_count else range(stage_count)
    try:
        old_builds = [describe_build(old_config, index) for index in stages]
    except Exception as error:  # The new code may reject the old `stage_count`.
        raise create_random_attribute_error(paths[0]) from error
    for path in paths:
        old_values = {build[path] for build in old_builds if path in build}
        if old_values and own[path] not in old_values:
            raise create_random_attribute_error(path)
