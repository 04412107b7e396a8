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

import torch

from livestage.compute.check.placeholders import Placeholders
from livestage.compute.check.unsplit import UnsplitModel, UnsplitModelError
from livestage.compute.contract.row_audit import RowAudit
from livestage.compute.contract.stage_contract import create_row_error
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.step.losses import declares_loss_weight
from livestage.protocol.job import JobConfig
from livestage.storage.memory import release_freed_memory

_MIN_ROW_COUNT = 7


def _find_prime(minimum: int, sizes: Collection[int]) -> int:
    """Return the first prime from `minimum` on that divides none of `sizes`."""
    return next(
        count
        for count in itertools.count(minimum)
        if all(count % item for item in range(2, math.isqrt(count) + 1))
        and all(size % count for size in sizes if size)
    )


class ShapeAudit:
    def __init__(self, config: JobConfig) -> None:
        self._config = config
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
                # A cache could keep a placeholder, whose zeros the real passes would then read.
                self._unsplit.global_variables.undo_writes(),
            ):
                actual = self._audit_rows(rows, row_count)
                row_count = _find_prime(max(row_count, _MIN_ROW_COUNT), actual.sizes)
                audit = self._audit_rows(rows, row_count)
                missed = actual.call_sites.keys() - audit.call_sites.keys()
                if missed:  # The first run may have filled a cache.
                    missed &= self._audit_rows(rows, actual_count).call_sites.keys()
        except UnsplitModelError as error:
            raise create_row_error(
                f"the model fails on {row_count} rows with {error}, in the audit's pass without weights"
            ) from error
        findings = audit.findings + [
            f"{line} runs on a microbatch but not on {row_count} rows, so the audit cannot verify it"
            for site, line in actual.call_sites.items()
            if site in missed
        ]
        if findings:
            raise create_row_error(findings[0])
        self.audited_shapes.add(shapes)
        return True

    def _audit_rows(self, rows: Mapping[str, torch.Tensor], row_count: int) -> RowAudit:
        # `torch.func` and sparse tensors do not allow this context.
        with contextlib.suppress(UnsplitModelError), self._placeholders.replace_saved_tensors():
            return self._run_forward(rows, row_count)
        return self._run_forward(rows, row_count)

    def _run_forward(self, rows: Mapping[str, torch.Tensor], row_count: int) -> RowAudit:
        unsplit, audit = self._unsplit, RowAudit(row_count)
        batch = {name: item[torch.arange(row_count) % len(item)] for name, item in rows.items()}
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
        return audit
