"""Reads what the coordinators' batch indexes keep of the steps behind a trim."""

from collections.abc import Iterator

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError
from livestage.client.log_transfer import list_live_coordinators
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import CommitRecord
from livestage.storage.batch_index import IndexBlock, IndexRow, decode_block
from livestage.storage.log_format import get_segment_start


def iterate_trimmed_steps(client: ApiClient, first_record: CommitRecord) -> Iterator[IndexRow]:
    """Yield the steps before `first_record`, the newest first, while some live coordinator has them."""
    names = list_live_coordinators(client)
    last_step, last_hash = first_record.step - 1, first_record.previous_hash
    while last_step > 0 and (block := _fetch_block(client, names, get_segment_start(last_step), last_hash)):
        yield from reversed(block.rows)
        last_step, last_hash = block.rows[0].step - 1, block.previous_hash


def _fetch_block(client: ApiClient, names: list[str], first_step: int, last_hash: bytes) -> IndexBlock | None:
    """A block of another history has another `last_hash`. A failing coordinator is removed from `names`."""
    for name in list(names):
        try:
            block = decode_block(client.get_index_block(first_step, name), first_step)
        except (UnavailableError, InvalidInputError):  # An earlier release has no such route.
            names.remove(name)
            continue
        if block is not None and last_hash.startswith(block.rows[-1].record_hash):
            return block
    return None
