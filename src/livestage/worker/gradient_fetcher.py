"""Requests the pieces and sums that a worker lacks from the members of its own stage.

The assignment names each part's source, which sends it unasked. The part's other computations *race* with it:
when one offers the part, the worker polls the source, and takes from the offer what the source still lacks.
So a part is sent twice only if its source computes it within that round trip. See journal/slow-servers.md.

While nothing arrives, the worker polls all members for their parts, which shows what the leader cannot see.
An answer follows the parts that its sender has sent. So:

- A source that announces a missing part has lost a message, and is asked again.
- A source whose answer is overdue has a broken link, and one that still lacks the part after `TIMEOUTS.lag_s`
  is late. Either is replaced by a member that has the part.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from livestage.protocol.messages import (
    SUM_SHARD,
    GradientInventory,
    GradientOffer,
    GradientPart,
    GradientPayload,
    GradientPoll,
    GradientRequest,
    View,
)
from livestage.protocol.shards import StageAssignment
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.context import StageContext
from livestage.worker.link_probes import LinkProbes
from livestage.worker.routing import get_shard_replica_index, rank_replicas
from livestage.worker.step_outputs import StepOutputs
from livestage.worker.stepper import Stepper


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
        self._outputs: StepOutputs | None = None
        self._raced_parts: dict[str, list[GradientPart]] = {}
        """By member, the parts that it computes too, and has not offered yet."""
        self._offers: dict[GradientPart, str] = {}
        """The first offer of each part whose source was polled for it."""
        self._inventories: dict[str, set[GradientPart]] = {}
        """The answers since the last tick."""
        self._probes = LinkProbes()
        self._request_count = 0
        self._avoided_sources: dict[str, float] = {}
        """Members that did not answer a poll, each with the time until which it is chosen last."""
        self._progress_time = -math.inf

    @property
    def has_silent_source(self) -> bool:
        now = self._context.outbox.now
        return any(self._probes.is_silent(name, now) for name in _group_parts(self._sources))

    def fetch_parts(
        self, view: View, outputs: StepOutputs, slices: tuple[int, ...], stepper: Stepper
    ) -> None:
        """Request the pieces of `slices`, and the sums of all others."""
        spec, old = outputs.spec, self._plan
        attempt = (view.generation, spec.step, stepper.discard_count)
        if (step_assignment := view.get_assignment(spec.step)) is not None:
            assignment = step_assignment.own
        else:
            assignment = old.assignment if old is not None and old.attempt == attempt else StageAssignment()
        plan = _Plan(attempt, assignment, slices, [peer.name for peer in view.get_other_members()])
        if plan == old:
            return
        groups: dict[GradientPart, tuple[str, ...]] = {}
        # A committed step has no assignment, so polls show who has its pieces.
        shard_sources = assignment.sources or ((),) * spec.shard_count * (not stepper.failed_attempt_count)
        for index in range(spec.slice_count):
            if index in slices:
                groups |= {(shard, index): names for shard, names in enumerate(shard_sources)}
            else:
                groups[SUM_SHARD, index] = assignment.get_reducers(index)
        replica_index, sources = get_shard_replica_index(view, assignment), {}
        raced_parts: dict[str, list[GradientPart]] = {}
        for part, names in groups.items():
            if part in outputs.parts:
                continue
            if part[0] == SUM_SHARD or view.recipient not in names:
                # A holder beyond the group's replicas spreads its requests over all of them.
                offset = part[1] // spec.shard_count if replica_index >= len(names) else 0
                ranked = [
                    name for name in rank_replicas(names, replica_index + offset) if name in plan.members
                ]
                sources[part] = min(ranked, key=self._is_avoided, default=None)
            for name in names if slices and view.is_compute_bound else ():
                if name in plan.members and name != sources.get(part):
                    raced_parts.setdefault(name, []).append(part)
        self._plan, self._outputs, self._offers = plan, outputs, {}
        is_restart = old is None or old.attempt != attempt
        if is_restart:
            self._sources, self._raced_parts = {}, {}
            if self._context.speed_meter.start_probe(plan.members, self._context.outbox.now):
                self._send_polls(plan, plan.members)
            self._avoided_sources = {
                n: time for n, time in self._avoided_sources.items() if self._is_avoided(n)
            }
            self._probes.retain_members(plan.members)
            self._probes.decay_timeout()
        self._set_sources(plan, sources, plan.members if is_restart else (), raced_parts)

    def stop(self) -> None:
        if self._plan is not None:
            self._set_sources(self._plan, {}, raced_parts={})
        self._plan, self._outputs = None, None

    def accept_part(self, sender: str, message: GradientPayload) -> bool:
        """Return whether the part is missing, and `sender` may supply it."""
        plan, now = self._plan, self._context.outbox.now
        if plan is None or message.step != plan.attempt[1] or sender not in plan.members:
            return False
        self._context.speed_meter.record_payload(sender, message, now)
        if message.part not in self._sources:
            return False
        del self._sources[message.part]
        self._progress_time = now
        self._probes.record_payload(sender, now)
        return True

    def handle_offer(self, sender: str, message: GradientOffer) -> None:
        """A part without a source is one of this worker's own pieces, which it computes in any case."""
        plan, outputs = self._plan, self._outputs
        if plan is None or outputs is None or (message.generation, message.step) != plan.attempt[:2]:
            return
        raced, offered = self._raced_parts.get(sender, []), set(message.parts)
        parts = [part for part in raced if part in offered and part not in outputs.parts]
        raced[:] = [part for part in raced if part not in offered]
        contested = {part: self._sources[part] for part in parts if self._sources.get(part) is not None}
        new_sources = {part: sender for part in contested if part not in self._offers}
        self._offers |= new_sources
        self._send_polls(plan, _group_parts({part: contested[part] for part in new_sources}))
        if unclaimed := [
            part for part in parts if part not in contested and not outputs.is_complete(part[0])
        ]:
            self._set_sources(plan, self._sources | dict.fromkeys(unclaimed, sender))

    def handle_inventory(self, sender: str, message: GradientInventory, view: View) -> None:
        plan, now = self._plan, self._context.outbox.now
        if not any(peer.name == sender for peer in view.members):
            return
        self._probes.record_answer(sender, now, view.step_time_s)
        self._context.speed_meter.record_answer(sender, message, now)
        if plan is None or message.step != plan.attempt[1]:
            return
        parts = set(message.parts)
        if message.request_count == self._request_count:
            self._inventories[sender] = parts
        moved = {
            part: name
            for part, name in self._offers.items()
            if self._sources.get(part) == sender != name and part not in parts
        }
        if moved:
            self._set_sources(plan, self._sources | moved)

    def handle_tick(self, is_awaited: bool) -> None:
        """`is_awaited` is false during the worker's first shard, when its peers have no parts either."""
        plan, outbox = self._plan, self._context.outbox
        if (outputs := self._outputs) is not None:
            self._sources = {part: name for part, name in self._sources.items() if part not in outputs.parts}
        if plan is None or not self._sources or not is_awaited:
            self._progress_time = outbox.now
        elif outbox.now - self._progress_time >= TIMEOUTS.tick_s and not self._replace_sources(plan):
            for name in plan.members:
                self._probes.record_request(name, outbox.now)
            self._send_polls(plan, plan.members)

    def _send_polls(self, plan: _Plan, names: Collection[str]) -> None:
        outbox = self._context.outbox
        for name in names:
            round_trip_s = self._context.speed_meter.get_round_trip_s(name)
            outbox.send(
                name,
                GradientPoll(
                    self._context.stage, *plan.attempt[:2], self._request_count, outbox.now, round_trip_s
                ),
            )

    def _is_avoided(self, name: str) -> bool:
        return self._context.outbox.now < self._avoided_sources.get(name, -math.inf)

    def _replace_sources(self, plan: _Plan) -> bool:
        """Return whether any part was requested again."""
        outbox, inventories = self._context.outbox, self._inventories
        is_late = outbox.now - self._progress_time >= TIMEOUTS.lag_s
        sources, restarted = dict(self._sources), set()
        for part, source in self._sources.items():
            if not (suppliers := [name for name, parts in inventories.items() if part in parts]):
                continue
            if source in suppliers:
                restarted.add(source)
            elif source is not None and self._probes.is_answer_overdue(source, outbox.now):
                sources[part] = outbox.random.choice(suppliers)
                self._avoided_sources[source] = outbox.now + TIMEOUTS.trend_s
            elif source is None or (is_late and source in inventories):
                sources[part] = outbox.random.choice(suppliers)
        self._inventories = {}
        if not restarted and sources == self._sources:
            return False
        outbox.log_event("gradient_sources_replaced", step=plan.attempt[1])
        self._set_sources(plan, sources, restarted)
        return True

    def _set_sources(
        self,
        plan: _Plan,
        sources: dict[GradientPart, str | None],
        restarted: Collection[str | None] = (),
        raced_parts: dict[str, list[GradientPart]] | None = None,
    ) -> None:
        """Without `raced_parts`, they stay as they are."""
        old_raced = self._raced_parts
        self._raced_parts = old_raced if raced_parts is None else raced_parts
        old_parts, new_parts = _group_parts(self._sources), _group_parts(sources)
        self._sources, self._progress_time, self._inventories = sources, self._context.outbox.now, {}
        self._request_count += 1
        for name in old_parts | new_parts | self._raced_parts:
            parts, raced, is_restart = (
                new_parts.get(name, []),
                self._raced_parts.get(name, []),
                name in restarted,
            )
            if is_restart or (parts, raced) != (old_parts.get(name, []), old_raced.get(name, [])):
                request = GradientRequest(
                    self._context.stage, *plan.attempt[:2], tuple(parts), is_restart, tuple(raced)
                )
                self._context.outbox.send(name, request)


def _group_parts(sources: dict[GradientPart, str | None]) -> dict[str, list[GradientPart]]:
    parts: dict[str, list[GradientPart]] = {}
    for part, name in sources.items():
        if name is not None:
            parts.setdefault(name, []).append(part)
    return parts
