"""An export client around the production `Exporter`, and the checker of P3."""

from collections.abc import Sequence

from livestage.protocol.digests import Buffer
from livestage.protocol.errors import LivestageError
from livestage.protocol.state import StateDescriptor, describe_state
from livestage.transfer.export import Exporter, ExportPhase, rank_export_sources
from tests.simulation.cluster import Cluster
from tests.simulation.scheduler import Violation

STATUS_INTERVAL_S = 0.25
API_LATENCY_S = 0.01


class SnapshotChecker:
    """An `ExportSink`. P3: every stage of a finished snapshot is the reference's state of one step."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def begin(self, step: int, descriptors: Sequence[StateDescriptor]) -> None:
        self._step, self._descriptors = step, descriptors
        self._states = [bytearray(descriptor.size) for descriptor in descriptors]
        # Like the real sink, fetch each stage's first chunk before the others.
        self._rounds = [[range(1)] * len(descriptors), [range(1, item.chunk_count) for item in descriptors]]

    def select_chunks(self) -> Sequence[Sequence[int]]:
        return self._rounds.pop(0) if self._rounds else []

    def write_chunk(self, stage: int, index: int, data: Buffer) -> None:
        self._states[stage][self._descriptors[stage].get_chunk_range(index)] = data

    def finish(self) -> None:
        digests = tuple(describe_state(state).compute_state_digest() for state in self._states)
        if [digests] != self._cluster.reference.state_digests[self._step : self._step + 1]:
            raise Violation("P3", f"the snapshot of step {self._step} is not that step's committed state")
        self._cluster.scheduler.log_event("export", "simulator.export_finished", step=self._step)


class ExportClient:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._stage_count = cluster.settings.shape.stage_count
        self.node = cluster.add_node(f"operator/export{len(cluster.network.nodes)}")
        self._process = self.node.create_process()
        self.exporter = self._process.machine = Exporter(
            self._process, self._stage_count, SnapshotChecker(cluster), self._fetch_digests
        )
        self._process.log_event("simulator.export_started")
        self._poll_status()

    @property
    def is_ended(self) -> bool:
        return self.exporter.phase in (ExportPhase.DONE, ExportPhase.FAILED)

    def _poll_status(self) -> None:
        if self.is_ended:
            self.node.kill()
            return
        if (status := self._cluster.get_status()) and self._check_stage_count(len(status.stages)):
            for worker in status.workers:
                self._process.set_address(worker.name, worker.address)
            members = rank_export_sources(status)
            self._process.call_later(
                API_LATENCY_S,
                self.exporter.update_cluster,
                status.head,
                members,
                status.throttle_s > 0 and status.halt is None,
            )
            self._fetch_digests()
        self._process.call_later(STATUS_INTERVAL_S, self._poll_status)

    def _fetch_digests(self) -> None:
        step, cluster = self.exporter.unverified_step, self._cluster
        if step == 0:
            digests = [stage.initial_digest for stage in cluster.manifest.stages]
        elif step in cluster.history.commits:
            digests = [result.state_digest for result in cluster.history.commits[step].results]
        else:
            return
        if self._check_stage_count(len(digests)):
            self._process.call_later(API_LATENCY_S, self.exporter.set_state_digests, step, digests)

    def _check_stage_count(self, stage_count: int) -> bool:
        """Like the command, fail after a new split into another number of stages."""
        if stage_count != self._stage_count:
            self.exporter.fail(LivestageError("an update has given the job a new split"))
        return stage_count == self._stage_count
