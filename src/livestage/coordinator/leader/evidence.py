"""Probes the nodes that would remain after a stop, and lists those that do not count yet."""

from collections.abc import Sequence

from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.leader.neighbor_links import find_dependent_stage, probe_adjacent_stages
from livestage.coordinator.leader.term import Leader


class StopEvidence:
    def __init__(self, leader: Leader, peers: Peers, nodes: Sequence[str]) -> None:
        """Probe the stages at and beside the workers in `nodes`, and for other names the coordinators."""
        readiness, workers = leader.context.readiness, leader.fleet.workers
        stages = {workers[name].member.stage for name in nodes if name in workers}
        self._leader = leader
        self._peers = peers
        self._head, self._tail = leader.state.head, leader.state.tail
        self._stage_times = {
            stage: readiness.request_stage_probe(stage) for stage in stages if stage is not None
        }
        self._stopped_names = set(nodes)
        for stage in self._stage_times:
            probe_adjacent_stages(leader.fleet, readiness, stage)
        self.has_only_workers = workers.keys() >= set(nodes)
        self._coordinator_time = 0.0 if self.has_only_workers else readiness.request_coordinator_probe()

    def find_problems(self) -> dict[str, str]:
        """Return by name why a remaining node does not count, or why a stopped holder is needed."""
        readiness = self._leader.context.readiness
        problems: dict[str, str | None] = {}
        for stage, request_time in self._stage_times.items():
            fleet = self._leader.fleet
            draining = {worker.member.name for worker in fleet.stages[stage].holders if worker.member.drain}
            dependent = find_dependent_stage(
                fleet, readiness, stage, self._stopped_names | draining, request_time
            )
            for worker in fleet.stages[stage].get_live_holders():
                if worker.member.name in self._stopped_names:
                    if dependent is not None:
                        problems[worker.member.name] = (
                            f"may be needed by stage {dependent}, too few of whose holders reach another "
                            f"holder of stage {stage}"
                        )
                    continue
                lag = f"has not reached step {self._head}" if worker.version < self._head else None
                problems[worker.member.name] = (
                    readiness.find_holder_problem(worker.report, request_time) or lag
                )
        if not self.has_only_workers:
            for name, heartbeat in self._peers.get_live_coordinators().items():
                problems[name] = readiness.find_coordinator_problem(
                    heartbeat, self._coordinator_time, self._head, self._tail
                )
        return {name: problem for name, problem in problems.items() if problem is not None}
