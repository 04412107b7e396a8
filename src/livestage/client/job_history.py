"""Reads the origins of a running job's batches, from its log and from the coordinators' batch indexes."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError
from livestage.client.log_transfer import list_live_coordinators
from livestage.protocol.api import MAX_COMMITS_PER_RESPONSE
from livestage.protocol.records import CommitRecord
from livestage.protocol.status import CommitSummary
from livestage.storage.batch_index import IndexRow, create_row, iterate_indexed_steps


class Divergence(NamedTuple):
    """A job's steps that another history of it may lack."""

    common_step: int
    """0 if no step is known to be in both."""
    rows: list[IndexRow]
    """The steps after it, the newest first."""
    is_complete: bool
    """False if `rows` ends early, at steps that are in neither the log nor an index."""


def read_divergence(
    client: ApiClient, head: int, find_other_hash: Callable[[int], bytes | None]
) -> Divergence:
    """Read the steps from `head` backward, until one has the record hash of the other history."""
    first_step, rows = client.get_log_info().first_step, list[IndexRow]()
    for row in _iterate_logged_steps(client, first_step, head):
        if (find_other_hash(row.step) or b"").startswith(row.record_hash):
            return Divergence(row.step, rows, True)
        rows.append(row)
    if first_step > 1 and (first_record := client.get_commit_record(first_step)) is not None:
        if find_other_hash(first_step - 1) == first_record.previous_hash:
            return Divergence(first_step - 1, rows, True)
        for row in iterate_trimmed_steps(client, first_record):
            if (find_other_hash(row.step) or b"").startswith(row.record_hash):
                return Divergence(row.step, rows, True)
            rows.append(row)
    return Divergence(0, rows, len(rows) == head)


def _iterate_logged_steps(client: ApiClient, first_step: int, head: int) -> Iterator[IndexRow]:
    for start in reversed(range(first_step, head + 1, MAX_COMMITS_PER_RESPONSE)):
        count, commits = min(MAX_COMMITS_PER_RESPONSE, head + 1 - start), list[CommitSummary]()
        while len(commits) < count:
            commits += client.get_commits(start + len(commits), count - len(commits))
        yield from map(create_row, reversed(commits))


def iterate_trimmed_steps(client: ApiClient, first_record: CommitRecord) -> Iterator[IndexRow]:
    """Yield the steps before `first_record`, the newest first, while some live coordinator has them."""
    names = list_live_coordinators(client)

    def fetch_blocks(first_step: int) -> Iterator[bytes]:
        for name in list(names):
            try:
                yield client.get_index_block(first_step, name)
            except UnavailableError:
                names.remove(name)

    return iterate_indexed_steps(first_record, fetch_blocks)
