"""An in-memory `BatchReceiver`, and a feed that submits to it."""

import contextlib
import random

import numpy as np

from livestage.client.errors import ConflictError
from livestage.compute.model import PipelineModel
from livestage.feed.batchers import RowBatcher
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.file_identity import Declarations
from livestage.feed.notices import Notices
from livestage.feed.read_log import ReadLog
from livestage.feed.stream_feed import resume_feed
from livestage.feed.submission import Submitter
from livestage.forecasting.batcher import create_batcher
from livestage.forecasting.jobs import create_forecaster_job
from livestage.protocol.batches import decode_batch

HEADER = "time,value\n"
ROWS_PER_BATCH = 4
JOB = create_forecaster_job(patch_count=2, patch_length=4, batch_rows=ROWS_PER_BATCH)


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
        self._random = random.Random(seed)

    def get_last_sequence(self, producer):
        return len(self.batches)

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

    def _crash_randomly(self):
        if self._random.random() < self.crash_probability:
            raise CrashError


def format_rows(start, stop):
    return "".join(f"{index},{1000 + index}\n" for index in range(start, stop))


def append_text(path, text):
    with path.open("a") as file:
        file.write(text)


def create_test_batcher(job=None, rows_per_batch=None, seed=0, report=print, **options):
    """Without `job`, the batcher is that of `ValueModel`."""
    if job is None:
        return RowBatcher(ValueModel(), CsvOptions(**options), rows_per_batch, Notices(report))
    return create_batcher(job, CsvOptions(**options), rows_per_batch, seed, Notices(report))


def feed_source(
    source,
    cluster,
    log_paths,
    should_follow=False,
    timeout_s=None,
    should_discard=False,
    job_revision=0,
    new_files=(),
    continued_files=(),
    end_sequences=None,
    **options,
):
    """Return the feed's batcher and its notices. `options` are those of `create_test_batcher`."""
    notices = []
    with contextlib.ExitStack() as resources:
        logs = [resources.enter_context(ReadLog(path)) for path in log_paths]
        submitter = Submitter(cluster, "test", notices.append, timeout_s=timeout_s)
        feed = resume_feed(
            source,
            lambda: create_test_batcher(report=notices.append, **options),
            submitter,
            logs,
            should_discard,
            job_revision,
            Declarations(new_files, continued_files),
            should_follow,
            end_sequences,
        )
        feed.run(should_follow)
    return feed.batcher, notices
