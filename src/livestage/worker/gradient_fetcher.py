"""Requests the pieces and sums that a worker lacks from the members of its own stage.

The assignment names each part's source. Like a subscription, this polls for what the leader cannot see:
if nothing arrives, it asks all members for their parts, and a tick later turns to those that have them.
"""

import math
from typing import NamedTuple

from livestage.protocol.messages import (
    SUM_SHARD,
    GradientInventory,
    GradientPart,
    GradientPoll,
    GradientRequest,
    View,
)
from livestage.protocol.shards import StageAssignment
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.context import StageContext
from livestage.worker.routing import get_shard_replica_index, rank_replicas
from livestage.worker.step_outputs import StepOutputs


class _Plan(NamedTuple):
    """The sources are chosen again when any of this changes."""

    attempt: tuple[int, int, int]
    """The generation, the step and the stepper's `discard_count`."""
    assignment: StageAssignment
    slices: tuple[int, ...]
    members: list[str]


class GradientFetcher:
    def __init__(self, context: StageContext) -> None:
        self._context = context
        self._plan: _Plan | None = None
        self._sources: dict[GradientPart, str | None] = {}
        """Of the missing parts."""
        self._inventories: dict[str, set[GradientPart]] | None = None
        """The answers to a poll since which no part has arrived."""
        self._avoided_sources: dict[str, float] = {}
        """Members that did not answer a poll, each with the time until which it is chosen last."""
        self._progress_time = -math.inf

    def fetch_parts(
        self, view: View, outputs: StepOutputs, slices: tuple[int, ...], discard_count: int
    ) -> None:
        """Request the pieces of `slices`, and the sums of all others."""
        spec, old = outputs.spec, self._plan
        attempt = (view.generation, spec.step, discard_count)
        if (step_assignment := view.get_assignment(spec.step)) is not None:
            assignment = step_assignment.own
        else:
            assignment = old.assignment if old is not None and old.attempt == attempt else StageAssignment()
        plan = _Plan(attempt, assignment, slices, [peer.name for peer in view.get_other_members()])
        if plan == old:
            return
        groups: dict[GradientPart, tuple[str, ...]] = {}
        for index in range(spec.slice_count):
            if index in slices:
                shards = enumerate(assignment.sources)
                groups |= {(shard, index): names for shard, names in shards if view.recipient not in names}
            else:
                groups[SUM_SHARD, index] = assignment.get_reducers(index)
        replica_index, sources = get_shard_replica_index(view, assignment), {}
        for part, names in groups.items():
            if part not in outputs.parts:
                # A holder beyond the group's replicas spreads its requests over all of them.
                offset = part[1] // spec.shard_count if replica_index >= len(names) else 0
                ranked = [
                    name for name in rank_replicas(names, replica_index + offset) if name in plan.members
                ]
                sources[part] = min(ranked, key=self._is_avoided, default=None)
        self._plan = plan
        is_restart = old is None or old.attempt != attempt
        if is_restart:
            self._sources = {}
        self._set_sources(plan, sources, is_restart)

    def stop(self) -> None:
        if self._plan is not None:
            self._set_sources(self._plan, {}, is_restart=False)
        self._plan = None

    def accept_part(self, sender: str, step: int, part: GradientPart) -> bool:
        """Return whether `part` is missing, and `sender` may supply it."""
        plan = self._plan
        if plan is None or step != plan.attempt[1] or sender not in plan.members or part not in self._sources:
            return False
        del self._sources[part]
        self._progress_time, self._inventories = self._context.outbox.now, None
        return True

    def handle_inventory(self, sender: str, message: GradientInventory) -> None:
        plan = self._plan
        is_current = (
            plan and plan.attempt[:2] == (message.generation, message.step) and sender in plan.members
        )
        if is_current and self._inventories is not None:
            self._inventories[sender] = set(message.parts)

    def handle_tick(self, is_awaited: bool) -> None:
        """`is_awaited` is false during the worker's first shard, when its peers have no parts either."""
        plan, outbox = self._plan, self._context.outbox
        if plan is None or not self._sources or not is_awaited:
            self._progress_time, self._inventories = outbox.now, None
        elif outbox.now - self._progress_time >= TIMEOUTS.tick_s and not self._replace_sources(plan):
            self._inventories = {}
            for name in plan.members:
                outbox.send(name, GradientPoll(self._context.stage, *plan.attempt[:2]))

    def _is_avoided(self, name: str) -> bool:
        return self._context.outbox.now < self._avoided_sources.get(name, -math.inf)

    def _replace_sources(self, plan: _Plan) -> bool:
        """Return whether a member has announced a missing part. A source that did has lost a message."""
        outbox, inventories = self._context.outbox, self._inventories or {}
        replacements = {}
        for part, source in self._sources.items():
            if suppliers := [name for name, parts in inventories.items() if part in parts]:
                replacements[part] = source if source in suppliers else outbox.random.choice(suppliers)
                if source is not None and source not in inventories:
                    self._avoided_sources[source] = outbox.now + TIMEOUTS.trend_s
        if replacements:
            outbox.log_event("gradient_sources_replaced", step=plan.attempt[1], part_count=len(replacements))
            self._set_sources(plan, self._sources | replacements, is_restart=True)
        return bool(replacements)

    def _set_sources(self, plan: _Plan, sources: dict[GradientPart, str | None], is_restart: bool) -> None:
        old_parts, new_parts = _group_parts(self._sources), _group_parts(sources)
        self._sources, self._progress_time, self._inventories = sources, self._context.outbox.now, None
        for name in old_parts | new_parts:
            parts = new_parts.get(name, [])
            if is_restart or parts != old_parts.get(name):
                request = GradientRequest(self._context.stage, *plan.attempt[:2], tuple(parts), is_restart)
                self._context.outbox.send(name, request)


def _group_parts(sources: dict[GradientPart, str | None]) -> dict[str, list[GradientPart]]:
    parts: dict[str, list[GradientPart]] = {}
    for part, name in sources.items():
        if name is not None:
            parts.setdefault(name, []).append(part)
    return parts
