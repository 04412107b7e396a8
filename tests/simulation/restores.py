"""An operator who keeps running `livestage rollback`, and sometimes kills it."""

from livestage.protocol.api import RollbackProgress, RollbackRequest
from livestage.protocol.records import Rollback
from livestage.transfer.offers import OFFER_INTERVAL_S
from livestage.transfer.rollback_offers import RollbackServer
from tests.simulation.clients import ApiClient
from tests.simulation.cluster import Cluster
from tests.simulation.node import Process
from tests.simulation.scheduler import Violation

CLIENT_BYTES_PER_S = 1e7
KILL_PROBABILITY = 0.01


class RollbackOperator:
    def __init__(self, cluster: Cluster) -> None:
        self.is_stopped = False
        self._cluster = cluster
        self._random = cluster.create_generator(f"rollbacks {cluster.scheduler.now}")
        self._api = ApiClient(cluster, self._random)
        self._api.loss_probability = 0.02
        self._schedule_rollback()

    def _schedule_rollback(self) -> None:
        self._cluster.scheduler.call_later(self._random.uniform(0, 5), self._start_rollback)

    def _start_rollback(self) -> None:
        if (status := self._cluster.get_status()) is None:
            self._schedule_rollback()
        elif not self.is_stopped:
            version, attempt_id = self._random.randint(0, status.head), 1 + self._random.getrandbits(32)
            process = self._cluster.add_node(f"operator/{attempt_id}", CLIENT_BYTES_PER_S).create_process()
            self._send_request(process, RollbackRequest(version, attempt_id, status.last_rollback_id))

    def _send_request(
        self, process: Process, request: RollbackRequest, server: RollbackServer | None = None
    ) -> None:
        cluster = self._cluster
        target = Rollback(request.version, cluster.reference.state_digests[request.version])

        def handle_result(result: RollbackProgress | Exception) -> None:
            nonlocal server
            if isinstance(result, RollbackProgress) and result.step:
                cluster.scheduler.log_event("operator", "simulator.rollback", step=result.step)
                if cluster.reference.state_digests[result.step] != target.state_digests:
                    raise Violation("rollback", f"step {result.step} is not version {request.version}")
            if (
                isinstance(result, Exception)
                or result.step
                or self.is_stopped
                or self._random.random() < KILL_PROBABILITY
            ):
                process.node.kill()
                self._schedule_rollback()
                return
            if server is None and result.spec is not None:
                images = cluster.reference.rebuild_images(request.version)
                server = process.machine = RollbackServer(process, result.spec, images)
            if server is not None and (status := cluster.get_status()):
                for worker in status.workers:
                    process.set_address(worker.name, worker.address)
                server.send_offers(status)
            cluster.scheduler.call_later(OFFER_INTERVAL_S, self._send_request, process, request, server)

        self._api.call(lambda machine, done: machine.request_rollback(request, target, done), handle_result)
