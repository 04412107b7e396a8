"""An operator who runs `livestage rollback`, and sometimes interrupts or kills it."""

from collections.abc import Callable

from msgspec.structs import replace

from livestage.protocol.api import RollbackProgress, RollbackRequest
from livestage.protocol.records import CommitRecord, Rollback
from livestage.transfer.offers import OFFER_INTERVAL_S
from livestage.transfer.rollback_offers import RollbackServer
from tests.simulation.clients import ApiClient
from tests.simulation.cluster import Cluster
from tests.simulation.scheduler import Violation

CLIENT_BYTES_PER_S = 1e7
KILL_PROBABILITY = INTERRUPT_PROBABILITY = 0.02
MAX_RETRAINED_STEPS = 6
"""Of one range."""


class RollbackCommand:
    """One run of the command. Checks that the log agrees with the result that it gets."""

    def __init__(self, cluster: Cluster, version: int, ranges: tuple[tuple[int, int], ...] = ()) -> None:
        generator, status = (
            cluster.create_generator(f"rollback {cluster.scheduler.now}"),
            cluster.get_status(),
        )
        attempt_id = 1 + generator.getrandbits(32)
        self.request = RollbackRequest(version, attempt_id, status.last_rollback_id, status.revision, ranges)
        self.result: RollbackProgress | Exception | None = None
        self.on_progress: Callable[[], None] = lambda: None
        self.api = ApiClient(cluster, generator)
        self.node = cluster.add_node(f"operator/{attempt_id}", CLIENT_BYTES_PER_S)
        self._cluster = cluster
        self._target = Rollback(version, cluster.reference.state_digests[version])
        self._process = self.node.create_process()
        self._server = RollbackServer(self._process, version, cluster.reference.rebuild_images(version))
        self._process.machine = self._server
        cluster.history.retrained_steps[attempt_id] = [s for a, b in ranges for s in range(a, b + 1)]
        cluster.scheduler.call_later(0, self._send_request)

    def interrupt_command(self) -> None:
        self.request = replace(self.request, is_cancelled=True)
        self.node.kill()

    def _send_request(self) -> None:
        request, target = self.request, self._target
        if self.node.process is not None or request.is_cancelled:
            self.api.call(
                lambda machine, done: machine.request_rollback(request, target, done), self._handle_result
            )

    def _handle_result(self, result: RollbackProgress | Exception) -> None:
        cluster = self._cluster
        if isinstance(result, Exception) or result.step or result.failure:
            self.result = result
            self.node.kill()
            self._check_result(result)
        else:
            if self.node.process is not None and (status := cluster.get_status()):
                for worker in status.workers:
                    self._process.set_address(worker.name, worker.address)
                self._server.send_offers(status, result.offered_workers)
            cluster.scheduler.call_later(OFFER_INTERVAL_S, self._send_request)
        self.on_progress()

    def _check_result(self, result: RollbackProgress | Exception) -> None:
        cluster, history = self._cluster, self._cluster.history

        def check_commit(record: CommitRecord) -> None:
            if record.spec.rollback is not None and history.rollback_id == self.request.attempt_id:
                raise Violation("rollback", f"step {record.step} commits {self.request} after {result}")

        if isinstance(result, Exception):
            return
        if result.step != history.rollback_steps.get(self.request.attempt_id, 0):
            raise Violation(
                "rollback", f"{self.request} got {result}, but the log has {history.rollback_steps}"
            )
        if not result.step:
            cluster.scheduler.log_event("operator", "simulator.rollback_cancelled", failure=result.failure)
            history.commit_listeners.append(check_commit)
            return
        cluster.scheduler.log_event("operator", "simulator.rollback", step=result.step)
        if cluster.reference.state_digests[result.step] != self._target.state_digests:
            raise Violation("rollback", f"step {result.step} is not version {self.request.version}")


class RollbackOperator:
    """Gives one command after another, and calls `trim_log` before, during and after them."""

    def __init__(self, cluster: Cluster, trim_log: Callable[[], None]) -> None:
        self.is_stopped = False
        self._cluster = cluster
        self._trim_log = trim_log
        self._random = cluster.create_generator(f"rollbacks {cluster.scheduler.now}")
        cluster.history.has_rollbacks = True
        self._schedule_rollback()

    def _schedule_rollback(self) -> None:
        self._cluster.scheduler.call_later(self._random.uniform(0, 5), self._start_rollback)

    def _start_rollback(self) -> None:
        cluster, generator = self._cluster, self._random
        if (status := cluster.get_status()) is None:
            self._schedule_rollback()
        elif not self.is_stopped:
            version = generator.randint(min(status.head, max(0, cluster.trimmed_step - 1)), status.head)
            command = RollbackCommand(cluster, version, self._choose_ranges(version, status.head))
            command.api.loss_probability = command.api.delay_probability = 0.02
            command.on_progress = lambda: self._handle_progress(command)
            if generator.random() < 0.5:
                cluster.scheduler.call_later(generator.expovariate(0.5), self._trim_log)

    def _choose_ranges(self, last_step: int, head: int) -> tuple[tuple[int, int], ...]:
        ranges = []
        while last_step < head and len(ranges) < 2 and self._random.random() < 0.6:
            first_step = self._random.choice((last_step + 1, self._random.randint(last_step + 1, head)))
            last_step = min(head, first_step + self._random.randrange(MAX_RETRAINED_STEPS))
            ranges.append((first_step, last_step))
        batches = self._cluster.history.batches
        return tuple((a, b) for a, b in ranges if all(batches[step].row_count for step in range(a, b + 1)))

    def _handle_progress(self, command: RollbackCommand) -> None:
        if command.result is not None:
            self._schedule_rollback()
        elif command.request.is_cancelled:
            return
        elif self.is_stopped or self._random.random() < KILL_PROBABILITY:
            command.node.kill()
            self._schedule_rollback()
        elif self._random.random() < INTERRUPT_PROBABILITY:
            command.interrupt_command()
