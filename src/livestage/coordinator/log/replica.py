"""Keeps this coordinator's log complete: appends, backfill from peers, scrubbing and repair."""

from collections.abc import Iterable

from livestage.coordinator.context import Context
from livestage.coordinator.log.access import LogAccess, read_entry_range
from livestage.coordinator.log.base_snapshot import BaseSnapshot
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.peers import Peers
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import MAX_COMMITS_PER_MESSAGE, BatchRequest, BatchResponse
from livestage.protocol.records import CommitRecord
from livestage.protocol.replication import BatchStored, CommitRecords, LogEntries, LogRequest, StoreBatch
from livestage.storage.log import LogEntry

REQUEST_INTERVAL_S = 0.3
APPEND_RETRY_DELAY_S = 0.5
MAX_REQUESTED_BATCHES = 8
SCRUB_INTERVAL_S = 0.5
SCRUB_PASS_INTERVAL_S = 30.0
SCRUB_STEP_COUNT = 64
ARCHIVED_BATCH_SLACK = 4
"""A coordinator whose log lags keeps the batches of this many archived steps."""


class LogReplica:
    def __init__(
        self,
        context: Context,
        peers: Peers,
        log: LogAccess,
        pending: PendingBatches,
        base_snapshot: BaseSnapshot,
    ) -> None:
        self._context = context
        self._environment = context.environment
        self._peers = peers
        self._log = log
        self._pending = pending
        self._base_snapshot = base_snapshot
        self._is_writing = self._is_scrubbing = False
        self._append_s = self._backfill_s = self._repair_s = self._scrub_s = 0.0
        self._scrub_step = 1

    def add_records(self, records: Iterable[CommitRecord]) -> None:
        self._log.add_records(records)
        self._append_ready_entries()

    def handle_tick(self, known_head: int, archived_step: int) -> None:
        now_s = self._context.get_time()
        self._pending.discard_batches(max(self._log.last_step, archived_step - ARCHIVED_BATCH_SLACK))
        self._append_ready_entries()
        if self._is_writing or self._log.last_step >= known_head:
            self._backfill_s = now_s + REQUEST_INTERVAL_S / 2
        elif now_s >= self._backfill_s:
            self._request_backfill()
        if self._log.damaged_steps and now_s >= self._repair_s:
            self._request_repair()
        if not self._is_scrubbing and now_s >= self._scrub_s:
            self._scrub_entries()

    def handle_store_batch(self, sender: str, message: StoreBatch) -> None:
        if compute_secure_digest(message.payload) != message.batch_digest:
            self._context.report_incident(
                "batch_corrupt", f"the batch of step {message.step} from {sender} is corrupt"
            )
            return
        reply = BatchStored(self._context.incarnation, message.step, message.batch_digest)
        self._pending.store_batch(
            message.step,
            message.batch_digest,
            message.payload,
            sender,
            lambda: self._environment.send(sender, reply),
        )
        self._append_ready_entries()

    def request_batch(self, step: int, batch_digest: bytes) -> None:
        for peer in self._peers.get_live_peers():
            self._environment.send(peer, BatchRequest(step, batch_digest))

    def handle_batch_request(self, sender: str, request: BatchRequest) -> None:
        def send_payload(payload: memoryview) -> None:
            if sender in self._context.peer_names:
                self._environment.send(sender, StoreBatch(request.step, request.batch_digest, payload))
            else:
                self._environment.send(sender, BatchResponse(request.step, payload))

        def handle_entries(entries: list[LogEntry] | LivestageError) -> None:
            if (
                isinstance(entries, list)
                and entries
                and entries[0].record.batch.batch_digest == request.batch_digest
            ):
                send_payload(memoryview(entries[0].batch))

        payload = self._pending.get_payload(request.step, request.batch_digest)
        if payload is not None:
            send_payload(payload)
        else:
            self._log.read_entries(request.step, request.step, handle_entries)

    def handle_log_request(self, sender: str, request: LogRequest) -> None:
        def send_entries(entries: list[LogEntry] | LivestageError) -> None:
            if isinstance(entries, list) and entries:
                message = LogEntries.create([e.record for e in entries], [e.batch for e in entries])
                self._environment.send(sender, message)
            elif records := self._log.get_recent_records(request.first_step, request.last_step):
                self._environment.send(sender, CommitRecords(tuple(records[:SCRUB_STEP_COUNT])))

        self._log.read_entries(request.first_step, request.last_step, send_entries)

    def handle_log_entries(self, message: LogEntries) -> None:
        entries = [LogEntry(*pair) for pair in zip(message.records, message.split_batches(), strict=True)]
        if entries[0].record.step in self._log.damaged_steps:
            self._repair_entries(entries)
        elif (
            not self._is_writing
            and entries[0].record.step <= self._log.last_step + 1 <= entries[-1].record.step
        ):
            self._environment.log_event("log_backfilled", last_step=entries[-1].record.step)
            self._log.add_records(message.records)
            self._append_entries(entries, is_backfill=True)

    def _append_ready_entries(self) -> None:
        if self._is_writing or self._context.get_time() < self._append_s:
            return
        entries = []
        for record in self._log.get_recent_records(self._log.last_step + 1, self._log.head):
            payload = self._pending.get_payload(record.step, record.batch.batch_digest)
            if payload is None:
                break
            entries.append(LogEntry(record, payload))
        if entries:
            self._append_entries(entries, is_backfill=False)

    def _append_entries(self, entries: list[LogEntry], is_backfill: bool) -> None:
        def handle_result(result: LivestageError | None) -> None:
            self._is_writing = False
            if result is not None:
                self._append_s = self._backfill_s = self._context.get_time() + APPEND_RETRY_DELAY_S
                return
            self._append_ready_entries()
            if is_backfill and not self._is_writing:
                self._request_backfill()

        self._is_writing = True
        self._log.run_operation(lambda writer: writer.append_entries(entries), handle_result)

    def _request_backfill(self) -> None:
        self._backfill_s = self._context.get_time() + REQUEST_INTERVAL_S
        step = self._log.last_step + 1
        if not self._context.peer_names:
            self._skip_damaged_entry(step)
            return
        peers = self._peers.get_live_peers()
        sources = self._find_sources(step)
        if not sources:
            records = self._log.get_recent_records(step, step + MAX_REQUESTED_BATCHES - 1)
            for record in records:
                self.request_batch(record.step, record.batch.batch_digest)
            trimmed_peers = [name for name, peer in peers.items() if peer.first_log_step > step]
            if trimmed_peers:
                self._base_snapshot.request_chunk(trimmed_peers)
            elif not records:
                sources = [name for name, peer in peers.items() if peer.head >= step]
        if sources:
            request = LogRequest(step, step + MAX_COMMITS_PER_MESSAGE - 1)
            self._environment.send(self._environment.random.choice(sources), request)

    def _skip_damaged_entry(self, step: int) -> None:
        """Without peers nothing can repair `step`, and waiting would keep all later steps out of the log."""
        record = self._log.records.get(step)
        if record is not None and self._pending.get_payload(step, record.batch.batch_digest) is not None:
            return

        def handle_result(_: LivestageError | None) -> None:
            self._is_writing, self._scrub_step, self._scrub_s = False, step, 0.0

        self._is_writing = True
        self._log.run_operation(lambda writer: writer.skip_damaged_entry(), handle_result)

    def _find_sources(self, step: int) -> list[str]:
        peers = self._peers.get_live_peers()
        return [name for name, peer in peers.items() if peer.first_log_step <= step <= peer.last_log_step]

    def _request_repair(self) -> None:
        self._repair_s = self._context.get_time() + REQUEST_INTERVAL_S
        self._log.damaged_steps = {step for step in self._log.damaged_steps if step >= self._log.first_step}
        for step in sorted(self._log.damaged_steps)[:MAX_REQUESTED_BATCHES]:
            if sources := self._find_sources(step):
                request = LogRequest(step, step + SCRUB_STEP_COUNT - 1)
                self._environment.send(self._environment.random.choice(sources), request)
            elif not self._context.peer_names:
                self._repair_header(step)

    def _repair_header(self, step: int) -> None:
        def handle_result(result: bool | LivestageError) -> None:
            if result is True:
                self._log.damaged_steps.discard(step)
                message = f"{self._context.name} corrected a bit in the header of step {step}"
                self._context.report_incident("log_repaired", message)

        self._log.run_operation(lambda writer: writer.repair_header(step), handle_result)

    def _repair_entries(self, entries: list[LogEntry]) -> None:
        step = entries[0].record.step
        self._log.damaged_steps.difference_update(entry.record.step for entry in entries)

        def handle_result(result: LivestageError | None) -> None:
            if result is None:
                self._context.report_incident(
                    "log_repaired", f"{self._context.name} repaired step {step} from a peer"
                )
                self._scrub_step, self._scrub_s = step, 0.0

        self._log.run_operation(lambda writer: writer.repair_entries(entries), handle_result)

    def _report_problems(self, problems: list[str] | LivestageError) -> None:
        for problem in problems if isinstance(problems, list) else ():
            self._context.report_disk_problem(problem)

    def _scrub_entries(self) -> None:
        first_step = max(self._scrub_step, self._log.first_step)
        last_step = min(self._log.last_step, first_step + SCRUB_STEP_COUNT - 1)
        if first_step > last_step:
            self._scrub_step, self._scrub_s = 1, self._context.get_time() + SCRUB_PASS_INTERVAL_S
            self._log.run_operation(lambda writer: writer.repair_metadata(), self._report_problems)
            return

        def handle_result(entry_count: int | LivestageError) -> None:
            self._is_scrubbing = False
            self._scrub_step = first_step + (entry_count if isinstance(entry_count, int) else 1)
            self._scrub_s = self._context.get_time() + SCRUB_INTERVAL_S

        self._is_scrubbing = True
        self._log.run_operation(
            lambda writer: len(read_entry_range(writer, first_step, last_step)), handle_result
        )
