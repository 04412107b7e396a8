"""The event history, in the metadata store, where every coordinator reads and appends it.

Its keys are apart from the job's, and no transaction of the job compares them.
"""

import asyncio
import secrets
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from livestage.coordinator.events import Observation
from livestage.coordinator.schema import decode_value, encode_value
from livestage.coordinator.stores.base import AsyncioStore
from livestage.protocol.history import Event
from livestage.protocol.metadata import Transaction, TransactionResult
from livestage.protocol.timeouts import TIMEOUTS

EVENTS_PER_PAGE = 50
MAX_PAGE_COUNT = 400
MAX_APPENDED_EVENTS = 100
"""Keeps a transaction within the store's size limit."""

_HEAD_PREFIX = "events/head/"
_VERSION_KEY = "events/head/version"
"""A random value, which each append compares and replaces."""
_COUNT_KEY = "events/head/count"
_OBSERVATION_KEY = "events/head/observation"
_WRITER_PREFIX = "events/writer/"
"""The last version that each coordinator wrote, which settles an unknown outcome."""


class HistoryHead(NamedTuple):
    version: bytes | None
    event_count: int
    observation: Observation


class EventHistory:
    """Each method waits for as long as the store is unavailable."""

    def __init__(self, store: AsyncioStore, writer: str) -> None:
        self._store = store
        self._writer_key = _WRITER_PREFIX + writer

    async def read_head(self) -> HistoryHead:
        values = (await self._execute(Transaction(reads=(_HEAD_PREFIX,)))).values
        return HistoryHead(
            values.get(_VERSION_KEY),
            decode_value(values, _COUNT_KEY, int, 0),
            decode_value(values, _OBSERVATION_KEY, Observation, Observation()),
        )

    async def read_events(self, after: int, before: int, limit: int) -> list[Event]:
        """Return the newest `limit` events with `after < number < before`, the oldest first."""
        values = (await self._execute(Transaction(reads=(_COUNT_KEY,)))).values
        last = min(before - 1, decode_value(values, _COUNT_KEY, int, 0))
        numbers = range(max(after, last - limit) + 1, last + 1)
        pages = await self._read_pages(numbers)
        return [event for page in pages.values() for event in page if event.number in numbers]

    async def append_events(
        self, head: HistoryHead, events: Sequence[Event], observation: Observation
    ) -> bool:
        """Return whether the history was still at `head`. If not, nothing is stored."""
        numbers = range(head.event_count + 1, head.event_count + 1 + len(events))
        pages = await self._read_pages(numbers)
        for number, event in zip(numbers, events, strict=True):
            pages[_get_page_key(number)].append(replace(event, number=number))
        version, retained_count = secrets.token_bytes(8), EVENTS_PER_PAGE * MAX_PAGE_COUNT
        values = {_COUNT_KEY: numbers.stop - 1, _OBSERVATION_KEY: observation, **pages}
        transaction = Transaction(
            compares={_VERSION_KEY: head.version},
            puts={key: encode_value(value) for key, value in values.items()}
            | {_VERSION_KEY: version, self._writer_key: version},
            deletes=tuple({_get_page_key(n - retained_count) for n in numbers if n > retained_count}),
            reads=(self._writer_key,),
        )
        return (await self._execute(transaction)).values.get(self._writer_key) == version

    async def _read_pages(self, numbers: range) -> dict[str, list[Event]]:
        keys = tuple(dict.fromkeys(map(_get_page_key, numbers)))
        values = (await self._execute(Transaction(reads=keys))).values if keys else {}
        return {key: decode_value(values, key, list[Event], []) for key in keys}

    async def _execute(self, transaction: Transaction) -> TransactionResult:
        while True:
            results: asyncio.Queue[TransactionResult | None] = asyncio.Queue()
            self._store.execute(transaction, results.put_nowait)
            if (result := await results.get()) is not None:
                return result
            await asyncio.sleep(TIMEOUTS.retry_s)


def _get_page_key(number: int) -> str:
    return f"events/page/{(number - 1) // EVENTS_PER_PAGE:012d}"
