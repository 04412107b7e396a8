"""An in-memory `BatchReceiver`, and a feed that submits to it."""

import random

import numpy as np

from livestage.client.errors import ConflictError
from livestage.compute.model import PipelineModel
from livestage.feed.cursors import list_cursors
from livestage.feed.files.csv_input import ReadOptions
from livestage.feed.files.identity import Declarations
from livestage.feed.notices import Notices
from livestage.feed.producer import StreamOptions, feed_stream, open_state
from livestage.feed.row_batcher import RowBatcher
from livestage.feed.schema import Schema
from livestage.feed.stream import ResumeOptions
from livestage.feed.submission import Submitter
from livestage.forecasting.batcher import create_batcher
from livestage.forecasting.jobs import create_forecaster_job
from livestage.forecasting.proposal import propose_series
from livestage.protocol.api import ProducerResponse
from livestage.protocol.batches import decode_batch, encode_batch, read_cursor

HEADER = "time,value\n"
ROWS_PER_BATCH = 4
JOB = create_forecaster_job(patch_count=2, patch_length=4, batch_rows=ROWS_PER_BATCH)
STATE_NAME = "test.sqlite"


class ValueModel(PipelineModel):
    """Only its mapping from rows to batches is used."""

    build_stage = get_inputs = compute_loss = None

    def create_example_batch(self):
        return {"value": np.zeros(ROWS_PER_BATCH, np.int64)}


class CrashError(Exception):
    pass


class FakeCluster:
    """Has the sequence rules of a coordinator. It can fail before or after it stores a batch."""

    def __init__(self, crash_probability=0.0, seed=0):
        self.batches = []
        self.errors = []
        self.crash_probability = crash_probability
        self.trimmed_count = 0
        self._random = random.Random(seed)

    def get_producer(self, producer):
        cursor = read_cursor(self.batches[-1]) if self.batches and self.batches[-1] else None
        return ProducerResponse(len(self.batches), cursor)

    def iterate_cursors(self):
        return [
            text for batch in filter(None, self.batches[self.trimmed_count :]) for text in list_cursors(batch)
        ]

    def submit_batch(self, batch, producer, sequence, timeout_s):
        self._crash_randomly()
        if self.errors:
            raise self.errors.pop()
        if sequence == len(self.batches) + 1:
            self.batches.append(batch)
        elif self.batches[sequence - 1 : sequence] != [batch]:
            raise ConflictError(f"sequence {sequence}")
        self._crash_randomly()
        return sequence

    def list_values(self):
        return [value for batch in self.batches for value in decode_batch(batch)["value"].tolist()]

    def list_tensors(self):
        """Return the batches without their cursors."""
        return [encode_batch(decode_batch(batch)) for batch in self.batches]

    def _crash_randomly(self):
        if self._random.random() < self.crash_probability:
            raise CrashError


def format_rows(start, stop):
    return "".join(f"{index},{1000 + index}\n" for index in range(start, stop))


def append_text(path, text):
    with path.open("a") as file:
        file.write(text)


def create_test_batcher(job=None, rows_per_batch=None, seed=0, report=print):
    """Without `job`, the batcher is that of `ValueModel`."""
    if job is None:
        return RowBatcher(ValueModel(), rows_per_batch, Notices(report))
    return create_batcher(job, rows_per_batch, seed, Notices(report))


def feed_source(
    path,
    cluster,
    state_directory=None,
    should_follow=False,
    *,
    job=None,
    rows_per_batch=None,
    seed=0,
    timeout_s=None,
    should_discard=False,
    should_forget=False,
    new_files=(),
    continued_files=(),
    predecessors=(),
    notices=None,
    schema=None,
    steps_per_second=None,
    **keys,
):
    """Return the batcher and the notices. `predecessors` has state directories and last sequence numbers."""
    notices = [] if notices is None else notices
    batcher = create_test_batcher(job, rows_per_batch, seed, notices.append)
    directories = [(state_directory, None), *predecessors] if state_directory else []
    options = StreamOptions(
        schema or Schema(**keys),
        ReadOptions(
            None if isinstance(batcher, RowBatcher) else propose_series,
            should_follow,
            Declarations(tuple(new_files), tuple(continued_files)),
        ),
        ResumeOptions(should_discard, should_forget, cluster.iterate_cursors),
        [(directory / STATE_NAME, sequence) for directory, sequence in directories],
        steps_per_second,
    )
    with open_state(options.state_paths) as state:
        submitter = Submitter(cluster, "test", notices.append, timeout_s=timeout_s)
        feed_stream(path, batcher, submitter, state, options)
    return batcher, notices
