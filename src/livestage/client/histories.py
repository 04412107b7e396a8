"""Lists the coordinators' histories, and starts coordinators that wait for workers."""

from concurrent.futures import ThreadPoolExecutor

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.witness import HistorySummary

SUMMARY_TIMEOUT_S = 3.0
LEADER_TIMEOUT_S = 5.0


def collect_summaries(client: ApiClient) -> list[HistorySummary]:
    """Return the summaries of the coordinators that answer. Raise if none does."""
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(client.get_history_summary, endpoint.name, SUMMARY_TIMEOUT_S)
            for endpoint in client.session.discover_coordinators()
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
