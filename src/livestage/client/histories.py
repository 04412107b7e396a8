"""Lists the coordinators' histories, and starts coordinators that wait for workers."""

from concurrent.futures import Future, ThreadPoolExecutor

from msgspec.structs import replace

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import ClientConfig, CoordinatorEndpoint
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


def collect_all_summaries(config: ClientConfig) -> list[HistorySummary]:
    """Like `collect_summaries`, with each coordinator that `config` or another coordinator names.

    A client follows the leader's set, which lacks a coordinator that only an abandoned history added.
    """

    def query_coordinator(endpoint: CoordinatorEndpoint) -> tuple[HistorySummary, CoordinatorSet]:
        with ApiClient(replace(config, coordinators=(endpoint,))) as client:
            summary = client.get_history_summary(endpoint.name, SUMMARY_TIMEOUT_S)
            return summary, client.get_coordinator_set(endpoint.name, SUMMARY_TIMEOUT_S)

    futures: dict[CoordinatorEndpoint, Future[tuple[HistorySummary, CoordinatorSet]]] = {}
    endpoints = list(config.coordinators)
    with ThreadPoolExecutor() as executor:
        while new_endpoints := dict.fromkeys(item for item in endpoints if item not in futures):
            futures |= {item: executor.submit(query_coordinator, item) for item in new_endpoints}
            results = [future.result() for future in futures.values() if future.exception() is None]
            endpoints = [item for _, coordinator_set in results for item in coordinator_set.endpoints]
    # A removed coordinator's key can be revoked, and its address reused.
    return [summary for summary, _ in results or [future.result() for future in futures.values()]]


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
