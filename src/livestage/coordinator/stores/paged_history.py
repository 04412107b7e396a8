"""A history of numbered items, in the metadata store, where every coordinator reads and appends it.

Its keys are apart from the job's, and no transaction of the job compares them. A damaged item or
observation counts as lost, like all of them after a loss of the store, and does not stop the coordinators.
Items that an earlier release stored have no digests.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Sequence
from typing import Generic, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from livestage.coordinator.schema import decode_value, encode_value
from livestage.coordinator.stores.base import AsyncioStore
from livestage.protocol.digests import DIGEST_SIZE, compute_digest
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
_VERSION_RANDOM_BYTES = 8
_DIGESTS_SUFFIX = "/digests"


def decode_intact_value(values: dict[str, bytes], key: str, value_type: type[T], default: T) -> T:
    try:
        return decode_value(values, key, value_type, default)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return default


def _is_digest_valid(digests: bytes, index: int, value: bytes) -> bool:
    """Return whether the digest at `index` in the concatenated `digests` is that of `value`, or is absent."""
    return digests[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE] in (b"", compute_digest(value))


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
        item_type: type[Item],
        observation_type: type[Observation],
    ) -> None:
        self._store = store
        self._prefix = prefix
        self._item_type: type[Item] = item_type
        self._observation_type = observation_type
        self._head_prefix = f"{prefix}/head/"
        self._version_key = f"{prefix}/head/version"
        """Random bytes and the digests of the count and the observation. Each append replaces it."""
        self._count_key = f"{prefix}/head/count"
        self._observation_key = f"{prefix}/head/observation"
        self._writer_key = f"{prefix}/writer/{writer}"
        """The last version that this coordinator wrote, which settles an unknown outcome."""

    async def read_head(self) -> HistoryHead[Observation]:
        values = (await self._execute(Transaction(reads=(self._head_prefix,)))).values
        digests = values.get(self._version_key, b"")[_VERSION_RANDOM_BYTES:]
        for index, key in enumerate((self._count_key, self._observation_key)):
            if key in values and not _is_digest_valid(digests, index, values[key]):
                del values[key]
        item_count = decode_intact_value(values, self._count_key, int, -1)
        return HistoryHead(
            values.get(self._version_key),
            item_count if item_count >= 0 else await self._find_last_number(),
            decode_intact_value(
                values, self._observation_key, self._observation_type, self._observation_type()
            ),
        )

    async def read_items(self, after: int, before: int, limit: int) -> list[Item]:
        """Return the newest `limit` items with `after < number < before`, the oldest first."""
        last = min(before - 1, (await self.read_head()).item_count)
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
        puts = {
            self._count_key: encode_value(numbers.stop - 1),
            self._observation_key: encode_value(observation),
        }
        version = secrets.token_bytes(_VERSION_RANDOM_BYTES) + b"".join(map(compute_digest, puts.values()))
        for key, page in pages.items():
            puts[key] = encode_value(page)
            puts[key + _DIGESTS_SUFFIX] = b"".join(compute_digest(encode_value(item)) for item in page)
        retained_count = ITEMS_PER_PAGE * MAX_PAGE_COUNT
        expired_keys = {self._get_page_key(n - retained_count) for n in numbers if n > retained_count}
        transaction = Transaction(
            compares={self._version_key: head.version},
            puts=puts | {self._version_key: version, self._writer_key: version},
            deletes=tuple(key + suffix for key in expired_keys for suffix in ("", _DIGESTS_SUFFIX)),
            reads=(self._writer_key,),
        )
        return (await self._execute(transaction)).values.get(self._writer_key) == version

    async def _read_pages(self, numbers: range) -> dict[str, list[Item]]:
        keys = tuple(dict.fromkeys(map(self._get_page_key, numbers)))
        values = (await self._execute(Transaction(reads=keys))).values if keys else {}
        return {key: self._decode_page(values, key) for key in keys}

    async def _find_last_number(self) -> int:
        """Return the number of the newest intact item, which replaces a damaged or absent count."""
        values = (await self._execute(Transaction(reads=(f"{self._prefix}/page/",)))).values
        for key in sorted((key for key in values if not key.endswith(_DIGESTS_SUFFIX)), reverse=True):
            page = self._decode_page(values, key)
            if page and self._get_page_key(page[-1].number) == key:
                return page[-1].number
        return 0

    def _decode_page(self, values: dict[str, bytes], key: str) -> list[Item]:
        """Return the intact items."""
        items, digests = [], values.get(key + _DIGESTS_SUFFIX, b"")
        for index, data in enumerate(map(bytes, decode_intact_value(values, key, list[msgspec.Raw], []))):
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                if _is_digest_valid(digests, index, data):
                    items.append(msgspec.msgpack.decode(data, type=self._item_type))
        return items

    async def _execute(self, transaction: Transaction) -> TransactionResult:
        while True:
            results: asyncio.Queue[TransactionResult | None] = asyncio.Queue()
            self._store.execute(transaction, results.put_nowait)
            if (result := await results.get()) is not None:
                return result
            await asyncio.sleep(TIMEOUTS.retry_s)

    def _get_page_key(self, number: int) -> str:
        return f"{self._prefix}/page/{(number - 1) // ITEMS_PER_PAGE:012d}"
