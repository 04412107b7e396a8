"""Chooses the executor for a revision's `compute_version` and `update_delay`."""

import importlib
from typing import Any

from livestage.compute.check.shape_audit import ShapeAudit
from livestage.compute.delay.executor import DelayedExecutor
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.state.images import ImagePool
from livestage.protocol.job import JobManifest
from livestage.protocol.releases import is_of_first_release


def create_stage_executor(
    manifest: JobManifest, stage: int, is_replaying: bool, image_pool: ImagePool | None = None
) -> TorchStageExecutor:
    """An earlier version's executor has the methods of `StageExecutor`, and only repeats committed steps."""
    options: dict[str, Any] = {
        "expects_pins": not is_replaying,
        "image_pool": image_pool,
        "revision_number": manifest.revision or 0,
        "legacy_revision": manifest.legacy_revision,
    }
    executor_class = DelayedExecutor if manifest.config.update_delay else TorchStageExecutor
    if manifest.config.needs_upgrade:
        executor_class = importlib.import_module("livestage.legacy.executor").LegacyStageExecutor
        options["is_of_first_release"] = is_of_first_release(manifest)
    else:
        options["initial_options_patch"] = manifest.initial_options_patch
    executor = executor_class(manifest.config, stage, **options)
    executor.is_replaying = is_replaying
    executor.check_rows = ShapeAudit(manifest.config).check_rows if stage == 0 else None
    return executor
