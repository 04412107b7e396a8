"""The typed, synchronous client of the coordinators' HTTP API."""

import numbers
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO, NoReturn, Self, TypeVar

import msgspec
from urllib3 import BaseHTTPResponse

from livestage.client.errors import WaitTimeoutError
from livestage.client.session import ApiSession, compute_deadline
from livestage.protocol import api
from livestage.protocol.backups import BackupRecord, RestoreReport, RestoreRequest, StoreState
from livestage.protocol.coordinator_set import (
    CoordinatorChangeProgress,
    CoordinatorChangeRequest,
    CoordinatorSet,
)
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.health import StopAssessment
from livestage.protocol.history import CurvePoint, Event
from livestage.protocol.inheritance import Inheritance
from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import ClientConfig
from livestage.protocol.records import BatchRecord, CommitRecord, ControlKind
from livestage.protocol.status import ClusterStatus, CommitSummary, DrainStatus
from livestage.protocol.validation import ValidationResult
from livestage.protocol.witness import HistorySummary

T = TypeVar("T")
Numbered = TypeVar("Numbered", Event, ValidationResult)

DEFAULT_TIMEOUT_S = 30.0
DEFAULT_DRAIN_DEADLINE_S = 60.0
LONG_POLL_S = 2.0
DRAIN_POLL_INTERVAL_S = 0.1


@dataclass(frozen=True)
class TrimmedCommit:
    """A committed step whose record is trimmed. The other fields of `CommitSummary` are unknown."""

    step: int

    def __getattr__(self, name: str) -> NoReturn:
        if name != "step" and name in CommitSummary.__struct_fields__:
            raise InvalidInputError(f"step {self.step} is committed, but its {name} is trimmed from the log")
        raise AttributeError(name)


def _convert_scalar(value: object) -> int | float | str:
    """Return the built-in equivalent of a scalar that msgspec does not encode, such as NumPy's."""
    if isinstance(value, numbers.Real):
        return int(value) if isinstance(value, numbers.Integral) else float(value)
    if isinstance(value, str):
        return str(value)
    raise InvalidInputError(f"the argument {value!r:.200} is a {type(value)}, expected a number or a string")


class ApiClient:
    """Repeats each request across leader changes until its timeout. It still takes effect once.

    A `timeout_s` of `None` never expires. Methods without that parameter use the constructor's.
    """

    def __init__(self, config: ClientConfig, timeout_s: float | None = DEFAULT_TIMEOUT_S) -> None:
        self._config = config
        self.timeout_s = timeout_s
        self.session = ApiSession(config)

    @property
    def config(self) -> ClientConfig:
        """The configuration, with the coordinators that the job had at the last request to its leader."""
        return msgspec.structs.replace(self._config, coordinators=self.session.list_coordinators())

    @classmethod
    def from_file(cls, path: str | os.PathLike[str], timeout_s: float | None = DEFAULT_TIMEOUT_S) -> Self:
        """Create a client from the `client.toml` that `livestage init` wrote."""
        from livestage.protocol.config_files import load_config

        return cls(load_config(Path(path), ClientConfig), timeout_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Make calls in other threads, and later calls, raise `UnavailableError`."""
        self.session.close()

    # Batches and commits.

    def submit_batch(
        self,
        batch: Buffer | Mapping[str, Any],
        producer: str,
        sequence: int,
        timeout_s: float | None = DEFAULT_TIMEOUT_S,
        *,
        cursor: str | None = None,
    ) -> int:
        """Store `batch` durably and return its step.

        `batch` is a safetensors payload or a mapping of NumPy arrays. A producer numbers its batches 1,
        2, 3 and submits them in order. Repeating a call returns the same step, so repeat it after
        `UnavailableError` or `BackpressureError`, which are raised only once `timeout_s` has passed.

        `cursor` is the producer's position after the batch, which `get_producer` returns. It becomes part of
        the batch, so a repeat must have the same one.
        """
        from livestage.protocol.batches import MAX_BATCH_BYTES, attach_cursor, encode_batch, view_payload

        payload = encode_batch(dict(batch)) if isinstance(batch, Mapping) else batch
        view = view_payload(payload)
        if (size := view.nbytes) > MAX_BATCH_BYTES:
            raise InvalidInputError(f"the batch has {size} bytes, and the limit is {MAX_BATCH_BYTES}")
        if not isinstance(payload, bytes):  # Such as an array, or a view with strides.
            payload = view.tobytes()
        if cursor is not None:
            payload = attach_cursor(payload, cursor)
        query = {"producer": producer, "sequence": sequence}
        deadline = compute_deadline(timeout_s)
        return self._call("POST", "/v1/batches", api.SubmitResponse, query, payload, deadline).step

    def import_batch(self, payload: Buffer, record: BatchRecord) -> int:
        """Submit a batch of another job or history with the producer, number and origin of `record`."""
        path, query = "/v1/batches", {"producer": record.producer, "sequence": record.sequence}
        if (origin := record.imported_origin) is not None:
            path += "/import"
            query |= {"origin_producer": origin.producer, "origin_sequence": origin.sequence}
        return self._call("POST", path, api.SubmitResponse, query, bytes(payload)).step

    def get_producer(self, producer: str) -> api.ProducerResponse:
        """Return the sequence number and the cursor of the producer's last acknowledged batch."""
        return self._call("GET", "/v1/producer", api.ProducerResponse, {"producer": producer})

    def get_last_sequence(self, producer: str) -> int:
        """Return the sequence number of the producer's last acknowledged batch, or 0."""
        return self.get_producer(producer).last_sequence

    def get_predecessor_job_ids(self) -> tuple[str, ...]:
        """Return the jobs whose producers `livestage log resubmit` carried over, the newest first."""
        return self._call("GET", "/v1/predecessors", tuple[str, ...])

    def get_predecessor_sequences(self, producer: str) -> tuple[int, ...]:
        """Return the producer's last sequence number in the first jobs of `get_predecessor_job_ids`."""
        return self.get_producer(producer).predecessor_sequences

    def inherit_producers(self, inheritance: Inheritance) -> None:
        """Advance producers to their sequence numbers in a predecessor job. A repeat is harmless."""
        self._post("/v1/predecessors", dict[str, Any], inheritance)

    def get_commits(
        self, first_step: int, limit: int = api.MAX_COMMITS_PER_RESPONSE, wait_s: float = 0.0
    ) -> list[CommitSummary]:
        """Return up to `limit` consecutive commits, waiting up to `wait_s` for `first_step` to commit."""
        timeout_s = None if self.timeout_s is None else self.timeout_s + wait_s
        return self._poll_commits(first_step, limit, compute_deadline(wait_s), compute_deadline(timeout_s))

    def wait_for_commit(self, step: int, timeout_s: float | None = None) -> CommitSummary | TrimmedCommit:
        """Return the commit of `step`. Raise `WaitTimeoutError` if it does not exist within `timeout_s`."""
        deadline = compute_deadline(timeout_s)
        try:
            commits = self._poll_commits(step, 1, deadline, deadline)
        except InvalidInputError:
            if step not in range(1, self._call("GET", "/v1/log", api.LogInfo, deadline=deadline).first_step):
                raise
            return TrimmedCommit(int(step))
        if not commits:
            raise WaitTimeoutError(f"step {step} was not committed within timeout_s={timeout_s}")
        return commits[0]

    def get_commit_record(self, step: int, coordinator: str | None = None) -> CommitRecord | None:
        """Return the complete record of `step`, or `None` if it is not committed yet."""
        return self._call(
            "GET", "/v1/record", api.RecordResponse, {"step": step}, coordinator=coordinator
        ).record

    def get_status(self, timeout_s: float | None = None) -> ClusterStatus:
        """Return the leader's status. `timeout_s` defaults to the constructor's."""
        deadline = None if timeout_s is None else compute_deadline(timeout_s)
        return self._call("GET", "/v1/status", ClusterStatus, deadline=deadline)

    def iterate_events(self) -> Iterator[Event]:
        """Yield the event history, the newest first."""
        return self._iterate_history("/v1/events", list[Event])

    def iterate_validations(self) -> Iterator[ValidationResult]:
        """Yield the stored validation results, the newest first."""
        return self._iterate_history("/v1/validations", list[ValidationResult])

    def store_validation(self, result: ValidationResult) -> ValidationResult:
        """Return `result` with its number."""
        return self._post("/v1/validations", ValidationResult, result)

    def get_curve(self, first_step: int = 1) -> list[CurvePoint]:
        """Return at most 256 points that summarize the log from `first_step` to the head."""
        return self._call("GET", "/v1/curve", list[CurvePoint], {"first_step": first_step})

    def get_manifest(self, coordinator: str | None = None) -> JobManifest:
        """Return the manifest with which the job started."""
        return self._call("GET", "/v1/manifest", JobManifest, coordinator=coordinator)

    def get_current_manifest(self, timeout_s: float | None = None) -> JobManifest:
        """Return the manifest with the changes of `livestage update`."""
        deadline = None if timeout_s is None else compute_deadline(timeout_s)
        return self._call("GET", "/v1/revision", JobManifest, deadline=deadline)

    def propose_revision(
        self, manifest: JobManifest, attempt_id: int, should_apply: bool
    ) -> api.RevisionProgress:
        """One request of `client.updates.apply_manifest`."""
        return self.request_revision(api.RevisionRequest(manifest, attempt_id, should_apply))

    def request_revision(self, request: api.RevisionRequest) -> api.RevisionProgress:
        return self._post("/v1/revision", api.RevisionProgress, request)

    def request_rollback(self, request: api.RollbackRequest) -> api.RollbackProgress:
        """One request of `client.rollback.restore_images`."""
        return self._post("/v1/rollback", api.RollbackProgress, request)

    # Servers.

    def assess_stop(self, nodes: Sequence[str]) -> StopAssessment:
        """Return whether these workers, coordinators and etcd members may be stopped together now."""
        return self._post("/v1/safe-to-stop", StopAssessment, api.NodesRequest(tuple(nodes)))

    def drain_workers(
        self, workers: Sequence[str], deadline_s: float = DEFAULT_DRAIN_DEADLINE_S, is_dry_run: bool = False
    ) -> list[DrainStatus]:
        """Start draining `workers`, which will be taken in `deadline_s` seconds, and return at once."""
        request = api.DrainRequest(tuple(workers), deadline_s, is_dry_run)
        send_request = self._post if is_dry_run else self._send_command
        return send_request("/v1/drain", list[DrainStatus], request)

    def drain_worker(
        self, worker: str, deadline_s: float = DEFAULT_DRAIN_DEADLINE_S, is_dry_run: bool = False
    ) -> DrainStatus:
        return self.drain_workers([worker], deadline_s, is_dry_run)[0]

    def get_drain_statuses(self, workers: Sequence[str]) -> list[DrainStatus]:
        return self._post("/v1/drain/status", list[DrainStatus], api.WorkersRequest(tuple(workers)))

    def wait_for_release(
        self,
        workers: Sequence[str],
        timeout_s: float | None = None,
        on_progress: Callable[[list[DrainStatus]], None] | None = None,
    ) -> list[DrainStatus]:
        """Return once all `workers` are safe to take. Raise `WaitTimeoutError` after `timeout_s`."""
        deadline = compute_deadline(timeout_s)
        while True:
            statuses = self.get_drain_statuses(workers)
            if on_progress is not None:
                on_progress(statuses)
            remaining = [status.worker for status in statuses if not status.is_released]
            if not remaining:
                return statuses
            if time.monotonic() >= deadline:
                raise WaitTimeoutError(f"not released within timeout_s={timeout_s}: {', '.join(remaining)}")
            time.sleep(DRAIN_POLL_INTERVAL_S)

    def uncordon_workers(self, workers: Sequence[str]) -> None:
        """Return drained or quarantined `workers` to service."""
        self._send_command("/v1/uncordon", dict[str, Any], api.UncordonRequest(tuple(workers)))

    def cancel_drain(self, workers: Sequence[str]) -> list[str]:
        """Cancel the drains of `workers`. One that is already released becomes a spare.

        Return those that are quarantined, which stay out.
        """
        request, query = api.UncordonRequest(tuple(workers)), {"keep_quarantines": "true"}
        return list(self._send_command("/v1/uncordon", api.UncordonResponse, request, query).quarantined)

    def revoke_certificate(self, name: str) -> None:
        """Make all nodes refuse every certificate with this `name`, permanently."""
        self._post("/v1/revoke", dict[str, Any], api.RevokeRequest(name))

    def store_obsolete_keys(self, request: api.ObsoleteKeysRequest) -> api.ObsoleteKeysResponse:
        """Send the keys that `livestage init --update` has withdrawn."""
        return self._post("/v1/obsolete-keys", api.ObsoleteKeysResponse, request)

    def request_token(self, request: api.TokenRequest) -> api.CertificateResponse:
        """Ask for the certificate of `livestage token`."""
        return self._post("/v1/tokens", api.CertificateResponse, request)

    def request_coordinator_change(self, request: CoordinatorChangeRequest) -> CoordinatorChangeProgress:
        """Ask for one step of `livestage change-coordinators`."""
        return self._post("/v1/coordinators", CoordinatorChangeProgress, request)

    # Logged commands. Each returns the first step that it affects.

    def pause_training(self) -> int:
        return self._send_control(api.ControlRequest(ControlKind.PAUSE))

    def resume_training(self) -> int:
        return self._send_control(api.ControlRequest(ControlKind.RESUME))

    def scale_learning_rate(self, scale: float) -> int:
        """Multiply the schedule's learning rate by `scale`, which replaces any earlier scale."""
        return self._send_control(api.ControlRequest(ControlKind.SCALE_LEARNING_RATE, value=scale))

    def skip_step(self, step: int) -> int:
        """Commit `step`, at which the job must be halted, without an update. Its batch stays in the log."""
        return self._send_control(api.ControlRequest(ControlKind.SKIP_STEP, step=step))

    def start_recovery(self, stages: Sequence[int]) -> None:
        """Have the leader assign learners to lost `stages`, to which `livestage recover` offers a state."""
        self._send_command("/v1/recover", dict[str, Any], api.RecoverRequest(tuple(stages)))

    # Requests to one coordinator, which need no leader.

    def get_history_summary(
        self, coordinator: str, timeout_s: float | None = DEFAULT_TIMEOUT_S
    ) -> HistorySummary:
        deadline = compute_deadline(timeout_s)
        return self._call("GET", "/v1/history", HistorySummary, deadline=deadline, coordinator=coordinator)

    def get_coordinator_set(self, coordinator: str, timeout_s: float | None) -> CoordinatorSet:
        """Return the job's coordinators as `coordinator` knows them."""
        return self.get_leader_response(coordinator, timeout_s).coordinators

    def get_leader_response(self, coordinator: str, timeout_s: float | None) -> api.LeaderResponse:
        """Return what `coordinator`, which can be a follower, knows of the leader."""
        deadline = compute_deadline(timeout_s)
        return self._call("GET", "/v1/leader", api.LeaderResponse, deadline=deadline, coordinator=coordinator)

    def override_start(self, coordinator: str) -> HistorySummary:
        """Have `coordinator` count without the workers that it waits for, as `livestage start` does."""
        return self._call("POST", "/v1/history/start", HistorySummary, coordinator=coordinator)

    def choose_history(self, coordinator: str) -> HistorySummary:
        """Abandon the steps, batches and commands that `coordinator` lacks."""
        return self._call("POST", "/v1/history/choose", HistorySummary, coordinator=coordinator)

    # The requests of `livestage.backup`.

    def get_store_state(self) -> StoreState:
        return self._call("GET", "/v1/backup/state", StoreState)

    def get_queued_batch(self, step: int) -> bytes | None:
        """Return `None` if `step` is committed."""
        return self._call("GET", "/v1/backup/batch", bytes | None, {"step": step})  # type: ignore[arg-type]

    def record_backup(self, record: BackupRecord | None) -> None:
        body = None if record is None else msgspec.json.encode(record)
        self._call("DELETE" if record is None else "POST", "/v1/backup", dict[str, Any], body=body)

    def assess_restore(self, coordinator: str, action: str, request: RestoreRequest) -> RestoreReport:
        """`action` is `check`, or `prepare`, after which a coordinator without data no longer leads."""
        body = msgspec.msgpack.encode(request)
        return self._call("POST", f"/v1/restore/{action}", RestoreReport, body=body, coordinator=coordinator)

    def upload_restored_file(self, coordinator: str, path: str, file: BinaryIO, digest: bytes) -> None:
        query = {"path": path, "digest": digest.hex()}
        self._call(
            "PUT",
            "/v1/restore/file",
            dict[str, Any],
            query,
            file,
            wait_s=api.MAX_WAIT_S,
            coordinator=coordinator,
        )

    def install_backup(self, coordinator: str, request: RestoreRequest) -> None:
        body = msgspec.msgpack.encode(request)
        self._call("POST", "/v1/restore/install", dict[str, Any], body=body, coordinator=coordinator)

    # The log.

    def get_log_info(self, coordinator: str | None = None) -> api.LogInfo:
        """Describe the log of `coordinator`, or of the leader."""
        return self._call("GET", "/v1/log", api.LogInfo, coordinator=coordinator)

    def get_log_entries(
        self, first_step: int, last_step: int, coordinator: str | None = None
    ) -> list[tuple[CommitRecord, memoryview]]:
        """Return a non-empty prefix of a range of committed steps, as records and batches."""
        query = {"first_step": first_step, "last_step": last_step}
        return self._call(
            "GET", "/v1/log/entries", api.EntriesResponse, query, coordinator=coordinator
        ).entries

    def get_index_block(self, first_step: int, coordinator: str) -> bytes:
        """Return the unchecked block of `coordinator`'s batch index for the segment at `first_step`."""
        return self._call("GET", "/v1/log/index", bytes, {"step": first_step}, coordinator=coordinator)

    def _iterate_history(self, path: str, page_type: type[list[Numbered]]) -> Iterator[Numbered]:
        before = api.MAX_INTEGER
        while items := self._call("GET", path, page_type, {"before": before}):
            yield from reversed(items)
            before = items[0].number

    def _send_control(self, request: api.ControlRequest) -> int:
        return self._send_command("/v1/controls", api.ControlResponse, request).step

    def _send_command(
        self,
        path: str,
        response_type: type[T],
        request: api.OrderedRequest,
        query: Mapping[str, object] | None = None,
    ) -> T:
        ticket = self._call("POST", "/v1/tickets", api.TicketResponse).ticket
        return self._post(path, response_type, msgspec.structs.replace(request, ticket=ticket), query)

    def _poll_commits(
        self, first_step: int, limit: int, wait_deadline: float, deadline: float
    ) -> list[CommitSummary]:
        while True:
            wait_s = min(LONG_POLL_S, max(0.0, wait_deadline - time.monotonic()))
            query = {"first_step": first_step, "limit": limit, "wait_s": f"{wait_s:.3f}"}
            commits = self._call("GET", "/v1/commits", list[CommitSummary], query, None, deadline, wait_s)
            if commits or time.monotonic() >= wait_deadline:
                return commits

    def _post(
        self,
        path: str,
        response_type: type[T],
        request: msgspec.Struct,
        query: Mapping[str, object] | None = None,
    ) -> T:
        body = msgspec.json.encode(request, enc_hook=_convert_scalar)
        return self._call("POST", path, response_type, query, body)

    def _call(
        self,
        method: str,
        path: str,
        response_type: type[T],
        query: Mapping[str, object] | None = None,
        body: Buffer | BinaryIO | None = None,
        deadline: float | None = None,
        wait_s: float = 0.0,
        coordinator: str | None = None,
    ) -> T:
        def decode_response(response: BaseHTTPResponse) -> T:
            is_binary = response.headers.get("Content-Type") == api.MSGPACK_CONTENT_TYPE
            decode = msgspec.msgpack.decode if is_binary else msgspec.json.decode
            return decode(response.read(), type=response_type)

        return self.session.send_request(
            method,
            path,
            decode_response,
            deadline=compute_deadline(self.timeout_s) if deadline is None else deadline,
            query=query,
            body=body,
            wait_s=wait_s,
            coordinator=coordinator,
        )
