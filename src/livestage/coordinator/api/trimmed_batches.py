"""Answers the repeat of a batch whose step is trimmed, from this coordinator's batch index."""

import asyncio
from functools import partial
from pathlib import Path

from livestage.coordinator.api.http import await_callback
from livestage.coordinator.api.log_routes import run_file_operation
from livestage.coordinator.errors import TrimmedBatchError, UnavailableError
from livestage.coordinator.leader.sequencer import create_batch_conflict
from livestage.coordinator.machine import Coordinator
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.origins import RETRAIN_PREFIX
from livestage.protocol.records import BatchRecord, CommitRecord
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.batch_index import (
    IndexRow,
    compute_producer_key,
    iterate_indexed_steps,
    read_block,
)
from livestage.storage.files import LocalFileSystem


async def find_trimmed_step(coordinator: Coordinator, data_directory: Path, error: TrimmedBatchError) -> int:
    """Return the step of the batch of `error`, or raise `error` if the index lacks that step."""
    if error.later_batch.producer.startswith(RETRAIN_PREFIX):  # All such producers have one key.
        raise error
    first_record, later_batch = await _find_first_batch(coordinator, error.later_batch)
    count = error.inherited.count_steps(error.sequence - 1, later_batch.sequence - 1)
    try:
        async with asyncio.timeout(TIMEOUTS.hang_s):
            row = await run_file_operation(_find_row, data_directory, first_record, later_batch, count)
    except TimeoutError:
        raise UnavailableError(f"the batch index was not read within {TIMEOUTS.hang_s} s") from None
    if row is None:
        raise error
    if not error.batch_digest.startswith(row.key.batch_digest):
        await await_callback(coordinator.confirm_leadership)  # The conflict names the last sequence number.
        raise create_batch_conflict(later_batch.producer, error.sequence, row.step, error.last_sequence)
    return row.step


async def _find_first_batch(
    coordinator: Coordinator, later_batch: BatchRecord
) -> tuple[CommitRecord, BatchRecord]:
    """Return the log's first record, and the producer's first batch in the log or else `later_batch`."""

    async def read_records(step: int) -> list[CommitRecord]:
        try:
            return await await_callback(partial(coordinator.read_commits, step, coordinator.get_head()))
        except InvalidInputError as error:  # A trim has advanced the first step.
            raise UnavailableError(str(error)) from None

    last_step = min(coordinator.get_head(), later_batch.step or coordinator.get_head())
    if not (records := await read_records(coordinator.get_first_log_step())):
        raise UnavailableError("this coordinator's log has no step yet")
    first_record = records[0]
    while True:
        for record in records:
            if record.batch.producer == later_batch.producer and record.step <= last_step:
                return first_record, record.batch
        if records[-1].step >= last_step:
            return first_record, later_batch
        records = await read_records(records[-1].step + 1)


def _find_row(
    data_directory: Path, first_record: CommitRecord, later_batch: BatchRecord, count: int
) -> IndexRow | None:
    """Return the producer's row number `count`, backward from `first_record` or an earlier `later_batch`."""
    file_system, producer_key = LocalFileSystem(data_directory), compute_producer_key(later_batch.producer)
    for row in iterate_indexed_steps(first_record, lambda step: [read_block(file_system, step)]):
        if row.producer_key == producer_key and not 0 < later_batch.step <= row.step:
            count -= 1
            if count == 0:
                return row
    return None
