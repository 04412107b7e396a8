"""Gives an image without `compute_version` what version 2 records, so that version 3 can continue it."""

from collections.abc import Collection

from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.state.revision_merge import RevisionContext
from livestage.legacy.executor import LegacyStageExecutor
from livestage.legacy.state.optimizer import ConvertingOptimizer
from livestage.legacy.state.resplit import create_legacy_resplit_image
from livestage.legacy.state.stage_state import LegacyStageState
from livestage.protocol.job import JobConfig
from livestage.protocol.state import StateImage
from livestage.storage.snapshots import SnapshotReader


class _ConvertingState(LegacyStageState):
    _optimizer_class = ConvertingOptimizer


def _build_state(config: JobConfig, stage: int, context: RevisionContext) -> LegacyStageState:
    executor = LegacyStageExecutor(
        replace(config, compute_version=2, initial_snapshot=None),
        stage,
        expects_pins=False,
        revision_number=context.number,
        legacy_revision=context.legacy_revision or UNSET,
    )
    executor.state_class = _ConvertingState
    executor.build_stage()
    executor.built.state.merge.keeps_reduced_rates = True
    return executor.built.state


def convert_image(
    config: JobConfig, context: RevisionContext, image: StateImage, is_successor: bool, step: int | None
) -> tuple[StateImage, bool]:
    """Also return whether the count of updates depends on `step`, which is the image's if that is known."""
    return _build_state(config, context.stage, context).convert_image(image, is_successor, step)


def read_resplit_image(
    config: JobConfig, context: RevisionContext, reader: SnapshotReader, other_layers: Collection[str]
) -> StateImage:
    return create_legacy_resplit_image(_build_state(config, context.stage, context), reader, other_layers)
