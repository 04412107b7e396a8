"""Metadata stores for tests without an event loop."""

import asyncio
from collections.abc import Iterator

from livestage.coordinator.stores import open_store
from livestage.protocol.metadata import Transaction, TransactionResult
from livestage.protocol.validation import ValidationResult
from tests.coordinator.etcd_faults import ANSWER_TIMEOUT_S
from tests.support.bit_flips import flip_bit

RESULT = ValidationResult(name="a", step=3, loss=0.5, metrics={"error": 0.25}, row_count=8, unix_time=9.0)


class MemoryStore:
    def __init__(self) -> None:
        self.values: dict[str, bytes] = {}

    def execute(self, transaction: Transaction, callback) -> None:
        assert all(self.values.get(key) == value for key, value in transaction.compares.items())
        self.values |= transaction.puts
        values = {key: value for key, value in self.values.items() if key.startswith(transaction.reads)}
        callback(TransactionResult(is_applied=True, values=values))

    def flip_each_bit(self) -> Iterator[str]:
        """Yield the key of each flipped bit."""
        intact_values = dict(self.values)
        for key, value in intact_values.items():
            for bit in range(8 * len(value)):
                self.values = intact_values | {key: flip_bit(value, bit)}
                yield key


class BlockingStore:
    def __init__(self, runner, config, job_id):
        self.runner = runner
        self.store = runner.run(self._open(config, job_id))

    async def _open(self, config, job_id):
        return open_store(config, job_id)

    async def attempt(self, **fields):
        future = asyncio.get_running_loop().create_future()
        self.store.execute(Transaction(**fields), future.set_result)
        assert not future.done()
        return await future

    async def retry(self, **fields):
        async with asyncio.timeout(ANSWER_TIMEOUT_S):
            while (result := await self.attempt(**fields)) is None:
                pass
        return result

    def execute(self, **fields):
        return self.runner.run(self.retry(**fields))

    def read_all(self):
        return self.execute(reads=("",)).values
