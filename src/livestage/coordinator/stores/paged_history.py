"""A history of numbered items, in the metadata store, where every coordinator reads and appends it.

Its keys are apart from the job's, and no transaction of the job compares them. A value that does not
decode counts as lost, like all of them after a loss of the store, so that it cannot stop the coordinators.
"""

import asyncio
import secrets
from collections.abc import Sequence
from typing import Generic, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from livestage.coordinator.schema import decode_value, encode_value
from livestage.coordinator.stores.base import AsyncioStore
from livestage.protocol.history import Event
from livestage.protocol.metadata import Transaction, TransactionResult
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.validation import ValidationResult

T = TypeVar("T")
Item = TypeVar("Item", Event, ValidationResult)
Observation = TypeVar("Observation")
"""A value that each append replaces."""

ITEMS_PER_PAGE = 50
MAX_PAGE_COUNT = 400
MAX_APPENDED_ITEMS = 100
"""Keeps a transaction within the store's size limit."""


def decode_intact_value(values: dict[str, bytes], key: str, value_type: type[T], default: T) -> T:
    try:
        return decode_value(values, key, value_type, default)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return default


class HistoryHead(NamedTuple, Generic[Observation]):
    version: bytes | None
    item_count: int
    observation: Observation


class PagedHistory(Generic[Item, Observation]):
    """Each method waits for as long as the store is unavailable."""

    def __init__(
        self,
        store: AsyncioStore,
        writer: str,
        prefix: str,
        page_type: type[list[Item]],
        observation_type: type[Observation],
    ) -> None:
        self._store = store
        self._prefix = prefix
        self._page_type: type[list[Item]] = page_type
        self._observation_type = observation_type
        self._head_prefix = f"{prefix}/head/"
        self._version_key = f"{prefix}/head/version"
        """A random value, which each append compares and replaces."""
        self._count_key = f"{prefix}/head/count"
        self._observation_key = f"{prefix}/head/observation"
        self._writer_key = f"{prefix}/writer/{writer}"
        """The last version that this coordinator wrote, which settles an unknown outcome."""

    async def read_head(self) -> HistoryHead[Observation]:
        values = (await self._execute(Transaction(reads=(self._head_prefix,)))).values
        return HistoryHead(
            values.get(self._version_key),
            decode_intact_value(values, self._count_key, int, 0),
            decode_intact_value(
                values, self._observation_key, self._observation_type, self._observation_type()
            ),
        )

    async def read_items(self, after: int, before: int, limit: int) -> list[Item]:
        """Return the newest `limit` items with `after < number < before`, the oldest first."""
        values = (await self._execute(Transaction(reads=(self._count_key,)))).values
        last = min(before - 1, decode_intact_value(values, self._count_key, int, 0))
        numbers = range(max(after, last - limit) + 1, last + 1)
        pages = await self._read_pages(numbers)
        return [item for page in pages.values() for item in page if item.number in numbers]

    async def append_items(
        self, head: HistoryHead[Observation], items: Sequence[Item], observation: Observation
    ) -> bool:
        """Return whether the history was still at `head`. If not, nothing is stored."""
        numbers = range(head.item_count + 1, head.item_count + 1 + len(items))
        pages = await self._read_pages(numbers)
        for page in pages.values():  # After a loss of the count, a page has items of these numbers.
            page[:] = [item for item in page if item.number < numbers.start]
        for number, item in zip(numbers, items, strict=True):
            pages[self._get_page_key(number)].append(replace(item, number=number))
        version, retained_count = secrets.token_bytes(8), ITEMS_PER_PAGE * MAX_PAGE_COUNT
        values = {self._count_key: numbers.stop - 1, self._observation_key: observation, **pages}
        transaction = Transaction(
            compares={self._version_key: head.version},
            puts={key: encode_value(value) for key, value in values.items()}
            | {self._version_key: version, self._writer_key: version},
            deletes=tuple({self._get_page_key(n - retained_count) for n in numbers if n > retained_count}),
            reads=(self._writer_key,),
        )
        return (await self._execute(transaction)).values.get(self._writer_key) == version

    async def _read_pages(self, numbers: range) -> dict[str, list[Item]]:
        keys = tuple(dict.fromkeys(map(self._get_page_key, numbers)))
        values = (await self._execute(Transaction(reads=keys))).values if keys else {}
        return {key: decode_intact_value(values, key, self._page_type, []) for key in keys}

    async def _execute(self, transaction: Transaction) -> TransactionResult:
        while True:
            results: asyncio.Queue[TransactionResult | None] = asyncio.Queue()
            self._store.execute(transaction, results.put_nowait)
            if (result := await results.get()) is not None:
                return result
            await asyncio.sleep(TIMEOUTS.retry_s)

    def _get_page_key(self, number: int) -> str:
        return f"{self._prefix}/page/{(number - 1) // ITEMS_PER_PAGE:012d}"
