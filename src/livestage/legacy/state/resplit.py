"""Assembles a stage's image from a snapshot with another split, as earlier releases did."""

from collections.abc import Collection, Sequence
from typing import Any

from livestage.compute.state.groups import Group
from livestage.compute.state.image_values import BASELINE_KEY
from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.resplit import Resplit
from livestage.compute.state.values import encode_values
from livestage.legacy.state.reconfiguration import select_running_values
from livestage.legacy.state.stage_state import LegacyStageState
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.state import StateImage
from livestage.storage.snapshots import SnapshotReader


class _LegacyResplit(Resplit):
    _state: LegacyStageState

    def _merge_values(self) -> dict[str, Any]:
        state = self._state
        if state.has_compute_fixes and all(BASELINE_KEY in stored for stored in self._stored_values):
            return super()._merge_values()
        values = self._merge_optimizer_values()
        if trained := self._select_trained_stages():
            stored_groups, groups = (
                [stored["groups"] for stored in trained],
                state.optimizer.get_settings()["groups"],
            )
            values["groups"] = [_select_group(state.optimizer, group, stored_groups) for group in groups]
            values["optimizer"] = dict(values["optimizer"])
        return values

    def _is_merged_by_value(self, path: str) -> bool:
        return self._state.has_compute_fixes and super()._is_merged_by_value(path)

    def _encode_values(self, values: dict[str, Any]) -> str:
        return encode_values(
            values if self._state.has_compute_fixes else self._state.reconfigure_values(values)
        )


def create_legacy_resplit_image(
    state: LegacyStageState, reader: SnapshotReader, other_layers: Collection[str]
) -> StateImage:
    return _LegacyResplit(state, reader, other_layers).create_image()


def _select_group(
    optimizer: StageOptimizer, group: Group, groups_by_stage: Sequence[Sequence[Group]]
) -> Group:
    """A snapshot does not list a group's parameters, so it continues those with the most equal values."""
    sources = [item for groups in groups_by_stage for item in groups] or [group]
    if any(len(groups) > 1 for groups in (optimizer.groups, *groups_by_stage)):
        scores = [len(_encode_items(item) & _encode_items(group)) for item in sources]
        sources = [item for item, score in zip(sources, scores, strict=True) if score == max(scores)]
    sources = [{key: value for key, value in item.items() if key != "param_names"} for item in sources]
    first, *others = (_encode_items(select_running_values(optimizer.optimizer, item)) for item in sources)
    if keys := {key for other in others for key, _ in first ^ other}:
        raise InvalidInputError(
            f"the optimizer's group value {min(keys)!r} differs between the stages of initial_snapshot; "
            "keep its split, or start from a weights-only export"
        )
    return sources[0]


def _encode_items(group: Group) -> set[tuple[str, str]]:
    return {(key, encode_values({key: value})) for key, value in group.items()}
