"""Applies `RowAudit` to the whole model, once for each shape of a microbatch.

Only a batch shows where its rows are, and a branch on a shape can be in any stage. So `check` and the first
stage's holders run all stages, with placeholders for the weights. See journal/model-contract.md.
"""

import contextlib
import itertools
import math
import warnings
from collections.abc import Collection, Mapping
from functools import cached_property

import safetensors.torch
import torch
from torch.nn.modules.batchnorm import _NormBase

from livestage.compute.check.placeholders import Placeholders
from livestage.compute.check.trial import ExampleStep
from livestage.compute.check.unsplit import UnsplitModel, UnsplitModelError
from livestage.compute.contract.errors import get_package
from livestage.compute.contract.row_audit import RowAudit
from livestage.compute.contract.row_dependence import RowDependence
from livestage.compute.contract.stage_contract import create_row_error
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.guards.uninitialized import zero_new_arrays
from livestage.compute.model import PipelineModel
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.compute.step.losses import declares_loss_weight
from livestage.protocol.job import JobConfig
from livestage.protocol.schedule import get_microbatch_rows
from livestage.storage.memory import release_freed_memory

_MIN_ROW_COUNT = 7
_MAX_MICROBATCH_COUNT = 16
"""Limits the audit of the whole batch, whose masks take memory."""


def _find_prime(minimum: int, sizes: Collection[int]) -> int:
    """Return the first prime from `minimum` on that divides none of `sizes`."""
    return next(
        count
        for count in itertools.count(minimum)
        if all(count % item for item in range(2, math.isqrt(count) + 1))
        and all(size % count for size in sizes if size)
    )


class ShapeAudit:
    def __init__(self, config: JobConfig, example_row_count: int | None = None) -> None:
        """`example_row_count` is set in the trial of a new job or revision, which is stricter."""
        self._config, self._example_row_count = config, example_row_count
        self._placeholders = Placeholders()
        self.audited_shapes: set[tuple[torch.Size, ...]] = set()

    @cached_property
    def _unsplit(self) -> UnsplitModel:
        unsplit = UnsplitModel(self._config, chains_stages=True, run_build=self._placeholders.run_build)
        release_freed_memory()  # The build may have loaded a checkpoint.
        return unsplit

    def check_rows(self, rows: Mapping[str, torch.Tensor]) -> bool:
        """Return whether the shapes were new, so that model code ran. A finding is an `UnsplittableError`."""
        shapes = tuple(item.shape for item in rows.values())
        if shapes in self.audited_shapes:
            return False
        row_count = actual_count = max(2, shapes[0][0])
        try:
            with (
                suppress_output(),
                warnings.catch_warnings(action="ignore"),
                zero_new_arrays(),
                # A cache could keep a placeholder, whose zeros the real passes would then read.
                self._unsplit.global_variables.undo_writes(),
            ):
                actual = self._audit_rows(rows, row_count)
                row_count = _find_prime(max(row_count, _MIN_ROW_COUNT), actual.sizes)
                audit = self._audit_rows(rows, row_count, actual, has_unique_row_count=True)
                missed = actual.call_sites.keys() - audit.call_sites.keys()
                if missed:  # The first run may have filled a cache.
                    missed &= self._audit_rows(rows, actual_count).call_sites.keys()
                further_findings = self._list_layer_findings(audit) or self._compare_whole_batch(rows, actual)
        except UnsplitModelError as error:
            raise create_row_error(
                f"the model fails on {row_count} rows with {error}, in the audit's pass without weights"
            ) from error
        findings = audit.findings + [
            f"{line} runs on a microbatch but not on {row_count} rows, so the audit cannot verify it"
            for site, line in actual.call_sites.items()
            if site in missed
        ]
        if findings := findings + audit.dependence_findings + further_findings:
            raise create_row_error(findings[0])
        self.audited_shapes.add(shapes)
        return True

    def _list_layer_findings(self, audit: RowAudit) -> list[str]:
        """A job that an earlier release accepted with these layers in microbatches keeps its microbatches."""
        is_trial = self._example_row_count is not None
        return audit.layer_findings if audit.layer_findings and (is_trial or self._is_example_clean) else []

    @cached_property
    def _is_example_clean(self) -> bool:
        rows = {name: torch.tensor(item) for name, item in self._unsplit.model.create_example_batch().items()}
        with contextlib.suppress(UnsplitModelError):
            row_count = _find_prime(_MIN_ROW_COUNT, self._audit_rows(rows, 2).sizes)
            return not self._audit_rows(rows, row_count).layer_findings
        return False

    def _compare_whole_batch(self, rows: Mapping[str, torch.Tensor], actual: RowAudit) -> list[str]:
        """Find a branch on the number of rows that only the whole batch takes."""
        if self._example_row_count is None:
            return []
        row_count = min(self._example_row_count, _MAX_MICROBATCH_COUNT * len(next(iter(rows.values()))))
        try:
            whole = self._audit_rows(rows, row_count, actual)
            if sites := whole.call_sites.keys() - actual.call_sites.keys():  # It may have extended a cache.
                sites &= self._audit_rows(rows, row_count).call_sites.keys()
        except UnsplitModelError:  # No unsplit result is defined.
            return []
        return whole.dependence_findings + [
            f"{line} runs on {row_count} rows but not on a microbatch"
            for site, line in whole.call_sites.items()
            if site in sites
        ]

    def _audit_rows(
        self,
        rows: Mapping[str, torch.Tensor],
        row_count: int,
        reference: RowAudit | None = None,
        has_unique_row_count: bool = False,
    ) -> RowAudit:
        """`reference` is the audit of another `row_count`."""

        def run_audit() -> RowAudit:
            batch = {name: item[torch.arange(row_count) % len(item)] for name, item in rows.items()}
            scalars = reference.dependence.scalars if reference else {}
            dependence = RowDependence(
                row_count, batch.values(), self._placeholders.contains_tensor, scalars, has_unique_row_count
            )
            return self._run_forward(batch, RowAudit(row_count, dependence))

        # `torch.func` and sparse tensors do not allow this context.
        with contextlib.suppress(UnsplitModelError), self._placeholders.replace_saved_tensors():
            return run_audit()
        return run_audit()

    def _list_layer_buffers(self) -> dict[str, tuple[torch.Tensor, int]]:
        """Return the persistent buffers of PyTorch's layers with their versions. Steps observe the others."""
        return {
            f"{path}.{name}": (buffer, buffer._version)
            for path, layer in self._unsplit.module.named_modules()
            if isinstance(layer, _NormBase) or get_package(type(layer)) == "torch"
            for name, buffer in layer._buffers.items()
            if buffer is not None and name not in layer._non_persistent_buffers_set
        }

    def _run_forward(self, batch: dict[str, torch.Tensor], audit: RowAudit) -> RowAudit:
        unsplit, buffers = self._unsplit, self._list_layer_buffers()
        # With weights, the last stage may return a microbatch's loss, but no other stage an aggregate.
        may_return_loss = declares_loss_weight(unsplit.model)
        with contextlib.ExitStack() as stack:
            for layer in unsplit.list_sending_layers() if may_return_loss else ():
                stack.enter_context(
                    layer.register_forward_hook(lambda _, __, item: audit.check_outputs(item))
                )
            with self._placeholders, audit:
                output = unsplit.compute_output(batch)
        audit.check_outputs((batch, None if may_return_loss else output))
        audit.check_loss(output if may_return_loss else None)
        audit.layer_findings += [
            f"each microbatch writes the buffer {name!r}"
            for name, (buffer, version) in self._list_layer_buffers().items()
            if name in buffers and (buffers[name][0] is not buffer or buffers[name][1] != version)
        ]
        return audit


def audit_example(config: JobConfig, model: PipelineModel, example: ExampleStep) -> None:
    """Raise `UnsplittableError` if a new job of `model` may have neither microbatches nor shards."""
    if not (model.allows_microbatch_effects or is_built_in_forecaster(model)):
        rows = example.resize(len(get_microbatch_rows(example.spec, 0)), 1).batch
        audit = ShapeAudit(config, example.spec.row_count)
        audit.check_rows(dict(sorted(safetensors.torch.load(rows).items())))
