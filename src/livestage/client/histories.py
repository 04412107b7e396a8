"""Starts coordinators that wait for workers, and carries over the batches of an abandoned history."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import BatchRecord
from livestage.protocol.witness import HistorySummary

SUMMARY_TIMEOUT_S = 3.0
LEADER_TIMEOUT_S = 5.0


def collect_summaries(client: ApiClient) -> list[HistorySummary]:
    """Return the summaries of the coordinators that answer. Raise if none does."""
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(client.get_history_summary, endpoint.name, SUMMARY_TIMEOUT_S)
            for endpoint in client.config.coordinators
        ]
    answered = [future for future in futures if not isinstance(future.exception(), UnavailableError)]
    return [future.result() for future in answered or futures]


def start_job(client: ApiClient, summaries: list[HistorySummary]) -> None:
    """Have these coordinators count without the workers that they have not heard."""
    if all(summary.is_blocked for summary in summaries):
        raise InvalidInputError(f"the job cannot start: {summaries[0].problem}")
    for summary in summaries:
        client.override_start(summary.coordinator)


def start_job_for_recovery(client: ApiClient) -> None:
    """Coordinators that have started wait for the holders of lost stages, which a recovery declares gone.

    It starts no new job, and none without enough workers to rebuild every stage on.
    """
    try:
        client.get_status(LEADER_TIMEOUT_S)
    except UnavailableError:
        summaries = collect_summaries(client)
        if any(summary.tail > 0 and summary.has_enough_workers for summary in summaries):
            start_job(client, summaries)


def carry_over_batches(client: ApiClient, other: StoppedJob) -> int:
    """Submit the batches of `other` that the running job lacks, and return their number."""
    if (job_id := client.get_manifest().job_id) != other.manifest.job_id:
        raise InvalidInputError(
            f"the data directories have job_id {other.manifest.job_id}, expected {job_id}. "
            "`livestage log resubmit` passes batches to a successor job"
        )
    records = _list_missing_batches(client, other)
    for record in records:
        other.read_batch(record)  # Submits none unless all are intact.
    for record in records:
        producer, sequence = record.producer, client.get_last_sequence(record.producer) + 1
        if sequence != record.sequence:
            producer = "carried-over"
            sequence = client.get_last_sequence(producer) + 1
        client.submit_batch(other.read_batch(record), producer, sequence)
    return len(records)


def _list_missing_batches(client: ApiClient, other: StoppedJob) -> list[BatchRecord]:
    """Compare the two histories' batches after their last common step, by digest."""
    status = client.get_status()
    for step in range(status.head + 1, status.tail + 1):  # The API lists only committed batches.
        client.wait_for_commit(step, client.timeout_s)
    common_step, records = other.head, other.list_queued_batches()[::-1]
    while common_step > 0:
        commit = other.read_record(common_step)
        own_commit = client.get_commit_record(common_step) if common_step <= status.tail else None
        if own_commit is not None and own_commit.compute_hash() == commit.compute_hash():
            break
        if not commit.spec.is_skipped:
            records.append(commit.batch)
        common_step -= 1
    digest_counts: Counter[str] = Counter()
    while (step := common_step + digest_counts.total() + 1) <= status.tail:
        digest_counts.update(summary.batch_digest for summary in client.get_commits(step))
    missing = []
    for record in reversed(records):
        digest_counts[record.batch_digest.hex()] -= 1
        if digest_counts[record.batch_digest.hex()] < 0:
            missing.append(record)
    return missing
