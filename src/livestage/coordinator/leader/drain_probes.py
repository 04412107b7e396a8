"""Collects for each stage with draining holders the evidence that `safe-to-stop` requires too."""

from dataclasses import dataclass, field

from livestage.coordinator.context import Context
from livestage.coordinator.leader.fleet import Fleet
from livestage.coordinator.leader.neighbor_links import find_dependent_stage, probe_adjacent_stages
from livestage.coordinator.placement.roster import Roster
from livestage.coordinator.readiness import PROBE_OVERDUE_S


@dataclass
class _StageProbe:
    leavers: set[str]
    request_time: float
    """Of the probe that followed the newest drain."""
    sources: set[str] = field(default_factory=set)
    """The other live holders, when the adjacent stages were last probed."""
    adjacent_request_time: float = 0.0
    blocking_stage: int | None = None
    """An adjacent stage that has had `PROBE_OVERDUE_S` to reach `sources`, and still needs `leavers`."""
    has_all_answers: bool = False
    """The holders of `blocking_stage` have passed their probe, so they lack links, and are not just slow."""


class DrainProbes:
    def __init__(self, context: Context, fleet: Fleet) -> None:
        self._context = context
        self._fleet = fleet
        self._probes: dict[int, _StageProbe] = {}

    def has_blocking_stage(self) -> bool:
        return any(probe.blocking_stage is not None for probe in self._probes.values())

    def find_partly_reached_stages(self) -> set[int]:
        """Return the stages on both sides of each boundary whose links block a drain."""
        stages: set[int] = set()
        for index, probe in self._probes.items():
            if probe.blocking_stage is not None and probe.has_all_answers:
                stages |= {index, probe.blocking_stage}
        return stages

    def probe_stages(self, roster: Roster) -> None:
        """Request the probes that are due, and record in `roster` which evidence is missing."""
        previous_probes, self._probes = self._probes, {}
        for index, stage in enumerate(roster.stages):
            if names := {server.member.name for server in stage.holders if server.member.drain}:
                probe = previous_probes.get(index)
                if probe is None or not names <= probe.leavers:
                    probe = _StageProbe(names, self._context.readiness.request_stage_probe(index))
                self._probes[index], probe.leavers = probe, names
                self._observe_readiness(roster, index, probe.request_time)
                stage.dependent_stage = self._probe_links(index, probe)

    def observe_overdue_probes(self, roster: Roster) -> None:
        """Record in `roster` only the evidence that is overdue, as a forecast needs it.

        The drains of a dry run exist only in `roster`. Its caller has probed their stages and neighbors.
        """
        fleet, readiness = self._fleet, self._context.readiness
        leavers = {name for name, server in roster.servers.items() if server.member.drain}
        for index, stage in enumerate(roster.stages):
            overdue_time = readiness.find_overdue_time(index)
            self._observe_readiness(roster, index, overdue_time)
            stage.dependent_stage = self._probes[index].blocking_stage if index in self._probes else None
            holders = fleet.stages[index].get_live_holders()
            if overdue_time and any(w.member.name in leavers and not w.member.drain for w in holders):
                stage.dependent_stage = find_dependent_stage(fleet, readiness, index, leavers, overdue_time)

    def _probe_links(self, index: int, probe: _StageProbe) -> int | None:
        """Return the dependent stage. Only a new probe shows a new holder or a restored link."""
        fleet, readiness, now = self._fleet, self._context.readiness, self._context.get_time()
        sources = {worker.member.name for worker in fleet.stages[index].get_live_holders()} - probe.leavers
        dependent = find_dependent_stage(fleet, readiness, index, probe.leavers, probe.request_time)
        has_new_source = not sources <= probe.sources
        if dependent is None or not sources:
            probe.blocking_stage, probe.sources = None, set()
        elif has_new_source or now - probe.adjacent_request_time >= PROBE_OVERDUE_S:
            probe.blocking_stage = None if has_new_source else dependent
            holders = [] if dependent is None else fleet.stages[dependent].get_live_holders()
            probe.has_all_answers = not any(
                readiness.find_holder_problem(worker.report, probe.adjacent_request_time)
                for worker in holders
            )
            probe.sources, probe.adjacent_request_time = sources, now
            probe_adjacent_stages(fleet, readiness, index)
        return dependent

    def _observe_readiness(self, roster: Roster, index: int, request_time: float) -> None:
        for worker in self._fleet.stages[index].holders + self._fleet.stages[index].learners:
            problem = self._context.readiness.find_holder_problem(worker.report, request_time)
            roster.servers[worker.member.name].is_ready = problem is None
