"""The order of the columns that a job is trained on. `validate` and a new producer adopt it."""

from typing import TYPE_CHECKING, NamedTuple

import msgspec

from livestage.feed.cursors import Cursor, RowsCursor, StepsCursor
from livestage.feed.packing import unpack_value
from livestage.feed.used_schemas import unpack_column_orders
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import LEADER_PRODUCERS

if TYPE_CHECKING:
    from livestage.client.client import Client

SEARCHED_STEP_COUNT = 16
"""The latest steps, some of which may have the batches of the leader or of other programs."""


class TrainedOrder(NamedTuple):
    digests: tuple[int, int]
    """From `compute_order_digests`."""
    candidates: list[tuple[str, ...]]
    """One of them has `digests`, unless the cursor had no room for the names."""


def decode_trained_order(text: str | None) -> TrainedOrder | None:
    """Return `None` unless `text` is a feed's cursor that has an order."""
    try:
        cursor = msgspec.json.decode(text or "", type=Cursor)
    except msgspec.DecodeError:
        return None
    if isinstance(cursor, RowsCursor) and any(cursor.order_digests):
        return TrainedOrder(cursor.order_digests, unpack_column_orders(cursor.schemas))
    if isinstance(cursor, StepsCursor) and any(cursor.order_digests):
        packed = cursor.packed_order
        return TrainedOrder(cursor.order_digests, [unpack_value(packed, tuple[str, ...])] if packed else [])
    return None


def fetch_trained_order(client: "Client") -> TrainedOrder | None:
    """Return that of the feed whose batch was committed last."""
    while (log := client.get_log_info()).first_step <= log.head:
        first_step = max(log.first_step, log.head + 1 - SEARCHED_STEP_COUNT)
        try:
            commits = client.get_commits(first_step, SEARCHED_STEP_COUNT)
        except InvalidInputError:
            if client.get_log_info().first_step <= first_step:
                raise
            continue  # The steps were trimmed.
        for producer in dict.fromkeys(commit.producer for commit in reversed(commits)):
            cursor = None if producer in LEADER_PRODUCERS else client.get_producer(producer).cursor
            if order := decode_trained_order(cursor):
                return order
        break
    return None
