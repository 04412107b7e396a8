"""What the tests of `log resubmit` and `history carry-over` share."""

import contextlib
from types import SimpleNamespace

import numpy
import pytest

from livestage.client import batch_import, resubmission
from livestage.client.batch_import import ImportPolicy
from livestage.client.carry_over import carry_over_batches
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import LEADER_PRODUCERS
from livestage.storage import log_format
from livestage.storage.files import LocalFileSystem
from livestage.storage.snapshot_check import SnapshotSummary
from tests.client.job_model import STATE_DIGEST

SEED_COUNT = 150
NO_STEPS, ALL_STEPS = [], [range(1, 1000)]
PAYLOAD = encode_batch({"x": numpy.ones(1)})
"""Unlike other bytes, it can carry a cursor."""


def use_fast_files(monkeypatch):
    """A snapshot is represented by its step, and a batch by any bytes."""
    monkeypatch.setattr(log_format, "STEPS_PER_SEGMENT", 4)
    monkeypatch.setattr(LocalFileSystem, "sync_file", lambda *_: None)
    monkeypatch.setattr(LocalFileSystem, "sync_directory", lambda *_: None)
    monkeypatch.setattr(resubmission, "verify_snapshot", lambda step: SnapshotSummary(step, [STATE_DIGEST]))
    monkeypatch.setattr(batch_import, "validate_batch", lambda payload, schema: 1)


def add_batches(job, numbers, producer="a", should_commit=True):
    for number in numbers:
        job.append_batch(b"%d" % number, producer)
    if should_commit:
        job.commit_queue()
    return job


def list_numbers(job):
    job.commit_queue()
    return [int(payload) for payload in job.states[-1]]


def get_sequences(job):
    return {name: record.sequence for name, record in job.producers.items() if name not in LEADER_PRODUCERS}


def run_with_interruption(job, generator, command):
    job.request_limit = generator.randrange(12)
    with contextlib.suppress(InterruptedError):
        command()
    job.request_limit = None
    return command()


def flip_bit(path, pattern):
    data = bytearray(path.read_bytes())
    data[data.index(pattern)] ^= 1
    path.write_bytes(data)


def run_carry_over(job, directories, is_loss_accepted=False, submitted_ranges=None):
    policy = ImportPolicy(is_loss_accepted, submitted_ranges)
    result = carry_over_batches(job, directories, policy)
    return SimpleNamespace(**vars(result), losses=policy.losses, skipped_steps=policy.skipped_steps)


def check_refusal(job, directories, message=""):
    """Assert that the command names the remedy, and submits nothing."""
    job.commit_queue()
    producers = dict(job.producers)
    with pytest.raises(InvalidInputError, match=f"{message}.*--submit-unknown"):
        run_carry_over(job, directories, is_loss_accepted=True)
    assert job.producers == producers


def run_confirming_repeats(job, directories):
    """Answer that equal bytes under another origin are meant to repeat. Any other refusal is raised."""
    try:
        return run_carry_over(job, directories)
    except InvalidInputError as error:
        if "another producer or sequence number" not in str(error) or ". Also, " in str(error):
            raise
    return [run_carry_over(job, [path], submitted_ranges=ALL_STEPS) for path in directories][-1]
