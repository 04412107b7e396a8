"""Reads what the coordinators' batch indexes keep of the steps behind a trim."""

from collections.abc import Iterator

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError
from livestage.client.log_transfer import list_live_coordinators
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import CommitRecord
from livestage.storage.batch_index import IndexRow, iterate_indexed_steps


def iterate_trimmed_steps(client: ApiClient, first_record: CommitRecord) -> Iterator[IndexRow]:
    """Yield the steps before `first_record`, the newest first, while some live coordinator has them."""
    names = list_live_coordinators(client)

    def fetch_blocks(first_step: int) -> Iterator[bytes]:
        for name in list(names):
            try:
                yield client.get_index_block(first_step, name)
            except (UnavailableError, InvalidInputError):  # An earlier release has no such route.
                names.remove(name)

    return iterate_indexed_steps(first_record, fetch_blocks)
