"""Runs batches through one committed step, and starts again at a newer one if a stage loses all sessions."""

import random
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError
from livestage.client.inference.attempt import Attempt
from livestage.client.inference.sessions import AttemptError, BusyError
from livestage.client.peer import Peer
from livestage.protocol.batches import encode_batch, validate_batch, view_payload
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inference import InferenceOptions, ResultKind, split_payloads
from livestage.protocol.job import JobConfig, JobManifest
from livestage.protocol.quorum import QUORUM_SIZE, SEPARATE_HOSTS, Hosts, get_servers
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.protocol.schedule import limit_microbatch_count
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff
from livestage.transfer.export import rank_export_sources

DEFAULT_TIMEOUT_S = 300.0
MAX_RETRY_COUNT = 6

Batches = Iterable[Buffer | Mapping[str, Any]]
BatchSupplier = Batches | Callable[[JobManifest], Batches]


class InferenceResults(NamedTuple):
    step: int
    row_count: int
    payloads: list[list[memoryview]]
    """By batch and microbatch."""


def run_inference(
    client: ApiClient,
    batches: BatchSupplier,
    options: InferenceOptions,
    timeout_s: float,
    on_retry: Callable[[str], None],
) -> InferenceResults:
    """Use a step that is at least the current head.

    If `batches` is a function, each attempt calls it with the manifest of the revision that it runs.
    `timeout_s` limits each call on a holder, and the wait for other clients' sessions.
    """
    payloads = [] if callable(batches) else _encode_batches(batches)
    retry_count, busy_deadline = 0, time.monotonic() + timeout_s
    failure_counts = Counter[str]()
    while True:
        manifest = client.get_current_manifest()
        if callable(batches):
            payloads = _encode_batches(batches(manifest))
        try:
            return _run_attempt(client, manifest, payloads, options, timeout_s, failure_counts, retry_count)
        except AttemptError as error:
            is_busy = isinstance(error, BusyError)
            if time.monotonic() >= busy_deadline if is_busy else retry_count == MAX_RETRY_COUNT:
                activity = "validation" if options.result_kind is ResultKind.METRICS else "prediction"
                raise UnavailableError(f"{activity} failed: {error}") from None
            time.sleep(compute_backoff(TIMEOUTS.retry_s, retry_count) * random.uniform(1, 2))
            if not is_busy:
                retry_count += 1
                on_retry(str(error))


def _encode_batches(batches: Batches) -> list[bytes]:
    if isinstance(batches, Mapping | Buffer):
        raise InvalidInputError("batches is one batch; expected a list of batches")
    payloads = [_encode_payload(batch) for batch in batches]
    if not payloads:
        raise InvalidInputError("batches is empty; expected at least one batch")
    return payloads


def _encode_payload(batch: Buffer | Mapping[str, Any]) -> bytes:
    if isinstance(batch, Mapping):
        return encode_batch(batch)
    return batch if isinstance(batch, bytes) else view_payload(batch).tobytes()


def plan_batch(manifest: JobManifest, index: int, batch: bytes, options: InferenceOptions) -> StepSpec:
    """The seeds derive from `index`, so a model that draws random numbers gets the same at every step.

    A prediction has no loss, so its batch runs whole, and may lack the targets.
    """
    has_loss = options.result_kind is ResultKind.METRICS
    row_count = validate_batch(batch, manifest.batch_schema, allows_subset=not has_loss)
    count = (manifest.validation_microbatch_count or manifest.microbatch_count or 1) if has_loss else 1
    plan = StepPlan(
        limit_microbatch_count(count, row_count, manifest.min_microbatch_rows),
        LossMode.WHOLE_BATCH,
        matmul_precision=options.matmul_precision,
    )
    return StepSpec(index, b"", row_count, plan)


def get_quorum_size(job: JobConfig) -> int:
    """Return on how many servers a training step computes each row."""
    return job.computations_per_shard if job.max_shard_count > 1 else QUORUM_SIZE


def _select_holders(ranked_names: list[str], hosts: Hosts, server_count: int) -> list[str]:
    """Return the last ones, up to `server_count` servers."""
    selected: list[str] = []
    for name in reversed(ranked_names):
        if len(get_servers(selected, hosts)) < server_count:
            selected.append(name)
    return selected[::-1]


def _run_attempt(
    client: ApiClient,
    manifest: JobManifest,
    batches: list[bytes],
    options: InferenceOptions,
    timeout_s: float,
    failure_counts: Counter[str],
    retry_count: int,
) -> InferenceResults:
    """`failure_counts` has the number of attempts in which each holder's session failed.

    Each retry uses one more holder of each stage, which can decide between two that disagree.
    """
    planned = [(plan_batch(manifest, index, batch, options), batch) for index, batch in enumerate(batches)]
    status = client.get_status()
    hosts = status.get_worker_hosts() if status.stages[0].needs_two_hosts else SEPARATE_HOSTS
    quorum_size = get_quorum_size(manifest.config)
    count = quorum_size * len(batches) + retry_count
    holders = [
        _select_holders(sorted(names, key=failure_counts.__getitem__, reverse=True), hosts, count)
        for names in rank_export_sources(status)
    ]
    if indices := [
        index for index, names in enumerate(holders) if len(get_servers(names, hosts)) < quorum_size
    ]:
        raise AttemptError(
            f"stages {indices} have no live holders on {quorum_size} servers. Status: {status.summary}"
        )
    with Peer(client.config.tls, manifest.job_id) as peer:
        peer.update_addresses(status)
        attempt = peer.call(
            lambda: Attempt(client, peer.environment, holders, hosts, quorum_size, status.head, timeout_s)
        )
        try:
            results = peer.run_coroutine(attempt.run_batches(manifest.revision or 0, options, planned))
        except ExceptionGroup as group:
            failure_counts.update(attempt.list_failed_holders())
            raise _select_error(group) from None
        finally:
            peer.run_coroutine(attempt.close_sessions())
    row_count = sum(spec.row_count for spec, _ in planned)
    return InferenceResults(attempt.step, row_count, list(map(split_payloads, results)))


def _select_error(group: ExceptionGroup[Exception]) -> Exception:
    """Prefer one that another attempt would repeat."""
    return min(group.exceptions, key=lambda error: isinstance(error, AttemptError))
