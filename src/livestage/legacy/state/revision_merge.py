"""Continues a state in a revision with `compute_version` 2, also one that was written without any."""

import functools
from typing import Any

import torch
from msgspec.structs import replace

from livestage.compute.state.adam import is_plain_step
from livestage.compute.state.attributes import AttributeState
from livestage.compute.state.baseline import (
    AttributeKey,
    Baseline,
    InitialValues,
)
from livestage.compute.state.groups import (
    SCHEDULER_KEY,
    find_changed_keys,
    merge_groups,
)
from livestage.compute.state.image_values import (
    BASELINE_KEY,
    REGROUPED_KEY,
    UNSCHEDULED_KEY,
    UPDATE_COUNT_KEY,
)
from livestage.compute.state.images import ImageBuffer
from livestage.compute.state.module_state import ModuleState
from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.revision_merge import Differences, RevisionContext, RevisionMerge
from livestage.compute.state.values import decode_values
from livestage.legacy.state.estimates import (
    count_optimizer_steps,
    count_scheduler_steps,
    estimate_baseline,
    has_other_hyperparameters,
    has_pytorch_counter,
    list_counter_offsets,
    list_unscheduled_keys,
)
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.protocol.revisions import apply_patch

FAILED_SCHEDULER_KEY = "/failed"
"""Among the unscheduled keys: a step of an empty optimizer's scheduler has raised an exception."""


class LegacyRevisionMerge(RevisionMerge):
    keeps_reduced_rates = False
    """Set for a conversion. Release 4c704af5 lost a plateau's reductions if the number of groups changed."""
    _is_upgrade = False
    """Whether the image is that of a legacy revision whose code and options are this one's."""

    def __init__(
        self,
        config: JobConfig,
        context: RevisionContext,
        module_state: ModuleState,
        optimizer: StageOptimizer,
        attributes: AttributeState,
        initial: InitialValues,
        global_variables: Any,
    ) -> None:
        super().__init__(config, context, module_state, optimizer, attributes, initial, global_variables)
        instance = optimizer.optimizer
        self._has_private_optimizer = (
            isinstance(instance, torch.optim.Optimizer)
            and is_plain_step(instance)
            and attributes.graph.paths[id(instance)] == "optimizer"
            and not any(item is instance for item in global_variables.objects.values())
        )
        """Whether only the scheduler can write to the parameter groups."""
        self._describe_legacy_build = functools.cache(self._build_legacy_baseline)

    def _find_baseline(
        self, values: dict[str, Any], keys: tuple[AttributeKey, ...], revision_number: int | None
    ) -> tuple[Baseline, set[str]]:
        if BASELINE_KEY in values:
            return super()._find_baseline(values, keys, revision_number)
        legacy, baseline = self._context.legacy_revision, self._initial.create_baseline(keys)
        is_unchanged = False
        if legacy is None or legacy.number != revision_number:
            baseline = estimate_baseline(baseline, self._optimizer, values, self.keeps_reduced_rates)
            if legacy is not None and legacy.options_patch and revision_number is not None:
                # No legacy update replaced a buffer, so all legacy revisions have the last one's.
                baseline = replace(baseline, buffers=self._describe_legacy_build(keys).buffers)
        elif not (is_unchanged := not legacy.options_patch):
            baseline = self._describe_legacy_build(keys)
        unscheduled_keys = (
            set() if self._has_private_optimizer else list_unscheduled_keys(values, is_unchanged)
        )
        self._is_upgrade = is_unchanged
        return baseline, unscheduled_keys

    def _build_legacy_baseline(self, keys: tuple[AttributeKey, ...]) -> Baseline:
        patch = {} if (legacy := self._context.legacy_revision) is None else legacy.options_patch
        config = replace(self._config, options=apply_patch(self._config.options, patch))
        return self._context.build_variant(config).initial.create_baseline(keys)

    def apply_differences(
        self, differences: Differences, values: dict[str, Any], update_count: int
    ) -> set[str]:
        """Set the attributes, the groups and the scheduler. Return the unscheduled keys that remain.

        A schedule that is a function of the position is recomputed, since its code may have changed.
        """
        optimizer, (_, continued, old_settings, unscheduled_keys) = self._optimizer, differences
        if self._has_irreproducible_scheduler(differences, values, update_count):
            unscheduled_keys = unscheduled_keys | {SCHEDULER_KEY}
        has_history = self._is_schedule_unchanged(values, old_settings) or not self._recompute_schedule(
            values, continued, SCHEDULER_KEY in unscheduled_keys, update_count
        )
        is_empty = optimizer.has_empty_optimizer()
        if has_history and FAILED_SCHEDULER_KEY in unscheduled_keys and not is_empty:
            raise InvalidInputError(
                "the scheduler failed while the stage was frozen, and its steps cannot be recomputed; "
                "start a successor with another stage_count, or from a weights-only export"
            )
        if has_history:
            self._schedule.restore_version(self._schedule.initial)
            self._attributes.restore(continued)
            self._continue_scheduler(values["scheduler"], old_settings["scheduler"])
        else:
            unscheduled_keys = unscheduled_keys - {SCHEDULER_KEY}
        continued_keys = merge_groups(
            optimizer.groups,
            self._settings["groups"],
            values["groups"],
            old_settings["groups"],
            None if has_history else unscheduled_keys,
            is_regrouped=REGROUPED_KEY in values,
        )
        if is_empty:
            continued_keys.add(FAILED_SCHEDULER_KEY)
        return unscheduled_keys & {*continued_keys, SCHEDULER_KEY}

    def find_update_count(
        self, differences: Differences, values: dict[str, Any], image: ImageBuffer, step: int | None
    ) -> tuple[int, bool]:
        """Return the count, and whether it depends on `step`, which is the image's if that is known."""
        if UPDATE_COUNT_KEY in values:
            return values[UPDATE_COUNT_KEY], False
        if self._optimizer.optimizer is None:
            return step or 0, True
        scheduler_count = count = count_scheduler_steps(values, differences.old_settings)
        if count is None or not has_pytorch_counter(values, self._optimizer.scheduler):
            count = count_optimizer_steps(values, image)
        estimate = next((item for item in (count, step, scheduler_count) if item is not None), 0)
        try:
            return self._correct_update_count(values, estimate), count is None
        except InvalidInputError:  # The schedule started later than the optimizer, or steps were skipped.
            return estimate if scheduler_count is None else scheduler_count, count is None

    def _correct_update_count(self, values: dict[str, Any], estimate: int) -> int:
        """Return the count at which the scheduler has a legacy image's counters, or else `estimate`."""
        for offset in self._list_counter_offsets(values, estimate):
            if estimate + offset >= 0 and not self._list_counter_offsets(values, estimate + offset):
                return estimate + offset
        return estimate

    def _has_legacy_scheduler(self, values: dict[str, Any]) -> bool:
        """Return whether the image is a legacy one with the classes of this optimizer and scheduler."""
        has_types = (
            self._optimizer.scheduler is not None and values["types"] == self._optimizer.get_type_names()
        )
        return has_types and BASELINE_KEY not in values

    def _list_counter_offsets(self, values: dict[str, Any], update_count: int) -> list[int]:
        if not self._has_legacy_scheduler(values):
            return []
        scheduler, stored = self._optimizer.scheduler, values["scheduler"]
        recomputed = decode_values(self._schedule.advance_scheduler(update_count).settings)["scheduler"]
        if has_pytorch_counter(values, scheduler) and has_other_hyperparameters(
            scheduler, stored, recomputed
        ):
            return []
        return list_counter_offsets(stored, self._settings["scheduler"], recomputed)

    def _has_irreproducible_scheduler(
        self, differences: Differences, values: dict[str, Any], update_count: int
    ) -> bool:
        """Return whether `update_count` steps miss a legacy image's values, although no setting differs."""
        if not self._has_legacy_scheduler(values):
            return False
        scheduler, stored = self._optimizer.scheduler, values["scheduler"]
        advanced = self._schedule.advance_scheduler(update_count)
        recomputed = decode_values(advanced.settings)
        if self._is_upgrade and advanced.is_deterministic and not has_pytorch_counter(values, scheduler):
            pairs = zip(values["groups"], recomputed["groups"], strict=False)
            keys = {key for pair in pairs for key in find_changed_keys(*pair)} - differences.unscheduled_keys
            return bool(keys or find_changed_keys(stored, recomputed["scheduler"]))
        return not has_other_hyperparameters(scheduler, stored, recomputed["scheduler"]) and bool(
            list_counter_offsets(stored, self._settings["scheduler"], recomputed["scheduler"])
        )

    def _is_schedule_unchanged(self, values: dict[str, Any], old_settings: dict[str, Any]) -> bool:
        return (
            BASELINE_KEY in values
            and FAILED_SCHEDULER_KEY not in values[UNSCHEDULED_KEY]
            and super()._is_schedule_unchanged(values, old_settings)
        )
