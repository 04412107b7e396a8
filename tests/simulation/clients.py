"""Producers and the operator. They call a coordinator's methods as the HTTP API does, and retry."""

import random
from collections.abc import Callable
from typing import Any

from livestage.coordinator.errors import ConflictError, NotLeaderError
from livestage.coordinator.machine import Coordinator
from livestage.protocol.errors import InvalidInputError, LivestageError
from tests.simulation.cluster import Cluster
from tests.simulation.executor import NORMAL_BATCH
from tests.simulation.scheduler import Violation

REQUEST_TIMEOUT_S = 2.0
RETRY_DELAY_S = 0.2
LATENCY_S = 0.001
MAX_DELAY_S = 15.0

Request = Callable[[Coordinator, Callable[[Any], None]], None]


class ApiClient:
    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self.loss_probability = 0.0
        """Of each response."""
        self.delay_probability = 0.0
        """That a request reaches the leader of a much later time, in half of the cases as a duplicate."""
        self.is_cut_off = False
        self._cluster = cluster
        self._random = generator
        self._target = cluster.coordinators[0]

    def call(self, request: Request, on_result: Callable[[Any], None]) -> None:
        """Repeat `request` until it succeeds or is refused for good. Pass the result or that error."""
        scheduler, process = self._cluster.scheduler, None if self.is_cut_off else self._target.process
        is_settled = False
        response_count = 0

        def settle(result: Any) -> None:
            nonlocal is_settled
            if is_settled:
                return
            is_settled = True
            if isinstance(result, InvalidInputError | ConflictError) or not isinstance(
                result, LivestageError
            ):
                on_result(result)
                return
            if isinstance(result, NotLeaderError):
                leader = self._cluster.network.nodes.get(result.leader)
                self._target = leader or self._random.choice(self._cluster.get_voters())
            elif self._target not in self._cluster.get_voters():
                self._target = self._random.choice(self._cluster.get_voters())
            scheduler.call_later(RETRY_DELAY_S, self.call, request, on_result)

        def respond(result: Any) -> None:
            nonlocal response_count
            response_count += 1
            if response_count > 1:
                raise Violation("api_contract", f"a request was answered twice, last with {result!r}")
            if self._random.random() >= self.loss_probability:
                scheduler.call_later(LATENCY_S, settle, result)

        is_delayed = self.delay_probability > 0 and self._random.random() < self.delay_probability
        if is_delayed:
            scheduler.call_later(self._random.uniform(0, MAX_DELAY_S), self._deliver_late, request)
        if process is not None and not (is_delayed and self._random.random() < 0.5):
            process.call_later(LATENCY_S, request, process.machine, respond)
        scheduler.call_later(REQUEST_TIMEOUT_S if process else LATENCY_S, settle, NotLeaderError(None))

    def _deliver_late(self, request: Request) -> None:
        if (leader := self._cluster.get_leader()) is not None:
            leader.process.log_event("simulator.late_request")
            leader.process.call_later(0, request, leader.process.machine, lambda result: None)


class Producer:
    """Submits one batch per period, in order, and sometimes an acknowledged one again."""

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        on_submit: Callable[[str, int, bytes], None],
        on_acknowledge: Callable[[str, int, int], None],
    ) -> None:
        self.name = name
        self.is_stopped = False
        self.next_kind = NORMAL_BATCH
        self._random = cluster.create_generator(name)
        self.api = ApiClient(cluster, self._random)
        self._cluster = cluster
        self._period_s = cluster.settings.step_period_s * cluster.settings.producer_count
        self._batches: list[tuple[bytes, int]] = []
        self._on_submit = on_submit
        self._on_acknowledge = on_acknowledge

    def submit_next_batch(self) -> None:
        if self.is_stopped:
            return
        payload = self.next_kind + self._random.randbytes(self._random.randrange(16, 200))
        self.next_kind = NORMAL_BATCH
        self._batches.append((payload, self._random.choice(self._cluster.settings.row_counts)))
        self._on_submit(self.name, len(self._batches), payload)
        scheduler = self._cluster.scheduler
        due_s = scheduler.now + self._period_s

        def schedule_next_batch() -> None:
            scheduler.call_at(max(due_s, scheduler.now), self.submit_next_batch)

        self._submit_batch(len(self._batches), schedule_next_batch)

    def resubmit_batch(self) -> None:
        """Repeat a recent batch, as a restarted producer does."""
        if self._batches:
            self._submit_batch(max(1, len(self._batches) - self._random.choice((0, 0, 1, 5))), lambda: None)

    def _submit_batch(self, sequence: int, on_done: Callable[[], None]) -> None:
        payload, row_count = self._batches[sequence - 1]

        def handle_result(result: int | LivestageError) -> None:
            is_acknowledged = sequence < len(self._batches)
            if isinstance(result, InvalidInputError) and is_acknowledged and self._cluster.trimmed_step:
                return  # The log no longer says which step it has.
            if isinstance(result, LivestageError):
                raise Violation("P6", f"batch {sequence} of {self.name} was refused: {result}")
            self._on_acknowledge(self.name, sequence, result)
            on_done()

        self.api.call(
            lambda machine, respond: machine.submit_batch(self.name, sequence, payload, row_count, respond),
            handle_result,
        )
