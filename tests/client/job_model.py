"""A model of a job that is both a client's cluster, and the source of a stopped job's data directory."""

import contextlib
import copy
from types import SimpleNamespace

from msgspec.structs import replace

from livestage.client.errors import ConflictError
from livestage.coordinator import schema
from livestage.coordinator.consensus.lineage import Lineage
from livestage.coordinator.schema import Retraining, Settings, StoredRollback, encode_value
from livestage.protocol.api import ProducerResponse
from livestage.protocol.batches import attach_cursor, read_cursor
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig, JobManifest, StageManifest
from livestage.protocol.origins import ImportedSource
from livestage.protocol.records import (
    EMPTY_BATCH,
    LEADER_PRODUCERS,
    ROLLBACK_PRODUCER,
    BatchRecord,
    CommitRecord,
    ControlKind,
    ControlRecord,
    LossMode,
    Reduction,
    Rollback,
    StageResult,
    StepPlan,
    StepSpec,
)
from livestage.protocol.summaries import summarize_commit
from livestage.storage.batch_index import BATCH_INDEX_FILE, BatchIndexWriter, read_block
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import LogEntry, LogWriter, compute_genesis_hash
from livestage.storage.log_pending import write_pending_batch
from livestage.storage.store_copy_file import CopyContents, StoreCopyWriter

STATE_DIGEST = bytes(16)
_LOSSES = {"spike": 100.0, "non_finite": float("nan")}


class JobModel:
    """`states[step]` has the batches whose updates that version includes, in order."""

    timeout_s = 1.0
    has_old_releases = False
    """Whether random rollbacks can be those of a release without origins."""
    index_directories = ()
    """Those of the coordinators that have a batch index."""
    config = SimpleNamespace(coordinators=["c1"])

    def __init__(self, job_id):
        config = JobConfig(name="job", model="module:Model", stage_count=1)
        self.manifest = JobManifest(
            job_id=job_id,
            config=config,
            numerics_profile="profile",
            fingerprint={},
            batch_schema={},
            stages=(StageManifest(STATE_DIGEST, 1, 1),),
        )
        self.records, self.payloads, self.commits, self.states = [], [], [], [()]
        self.producers, self.predecessor_job_ids, self.predecessor_sequences = {}, (), {}
        self.settings, self.lineage, self.first_step = Settings(), Lineage(1, 1, 1), 1
        self.request_limit, self.cursors = None, {}

    @property
    def head(self):
        return len(self.commits)

    def fork_history(self, incarnation):
        fork, lineage = copy.deepcopy(self), self.lineage
        fork.lineage = Lineage(lineage.term + 1, 1, incarnation, (*lineage.ended_terms, lineage.position))
        return fork

    def append_batch(self, payload, producer, origin=None, cursor=None):
        source = producer if origin is None else ImportedSource(producer, origin)
        record = BatchRecord(0, b"", 0, source, self.get_last_sequence(producer) + 1)
        self.import_batch(payload if cursor is None else attach_cursor(payload, cursor), record)

    def commit_step(self, outcome="applied", rollback=None):
        step, settings = self.head + 1, self.settings
        batch, payload = self.records[step - 1], self.payloads[step - 1]
        is_skipped = (
            outcome == "skipped" or payload == EMPTY_BATCH or any(c.step == step for c in settings.controls)
        )
        is_skipped |= step <= settings.last_skipped_step
        plan = StepPlan(
            int(not is_skipped), LossMode.WHOLE_BATCH, rollback=rollback, spike_limit=Reduction(10.0, 10.0)
        )
        previous_hash = (
            self.commits[-1].compute_hash() if self.commits else compute_genesis_hash(self.manifest.job_id)
        )
        spec = StepSpec(step, batch.batch_digest, batch.row_count, plan)
        results = (StageResult(b"", b"", b"", b"", STATE_DIGEST),)
        reduction, term = Reduction(_LOSSES.get(outcome, 1.0), 1.0), self.lineage.incarnation
        self.commits.append(
            CommitRecord(previous_hash, batch, spec, reduction, results, (), (), term, 0, float(step))
        )
        parent = self.states[rollback.version if rollback else -1]
        self.states.append((*parent, payload) if outcome == "applied" and not is_skipped else parent)

    def begin_rollback(self, version):
        step = self.head + 1
        stored = StoredRollback(1, Rollback(version, (STATE_DIGEST,)), step, max(step, len(self.records)))
        self.settings = replace(self.settings, rollback=stored)

    def commit_rollback(self, version, retrained_steps, is_old_release):
        """Release 5548648 had the command submit the batches to retrain, without their origins."""
        self.begin_rollback(version)
        if self.head == len(self.records):
            self.append_batch(EMPTY_BATCH, ROLLBACK_PRODUCER)
        self.commit_step(rollback=self.settings.rollback.target)
        producer = f"retrain-{self.head}"
        retraining = Retraining(producer, 0, tuple((step, step) for step in retrained_steps))
        self.settings = replace(self.settings, retraining=retraining)
        if is_old_release:
            self.queue_retrained_batches(has_origins=False)
            self.settings = replace(self.settings, retraining=None)

    def queue_retrained_batches(self, limit=None, has_origins=True):
        if (retraining := self.settings.retraining) is not None:
            for steps in retraining.list_ranges(self.get_last_sequence(retraining.producer))[:limit]:
                origin = self.records[steps.start - 1].origin if has_origins else None
                self.append_batch(self.payloads[steps.start - 1], retraining.producer, origin)

    def commit_queue(self):
        if (rollback := self.settings.rollback) is not None and rollback.step > self.head:
            self.settings = replace(self.settings, rollback=replace(rollback, is_cancelled=True))
        self.queue_retrained_batches()
        while self.head < len(self.records):
            self.commit_step()

    def run_random_operations(self, generator, count):
        for _ in range(count):
            producer, choice = generator.choice("ab"), generator.random()
            has_queue = self.head < len(self.records)
            if choice < 0.4:
                self.append_batch(generator.randbytes(8), producer)
            elif choice < 0.75 and has_queue:
                self.commit_step(generator.choice(["applied"] * 5 + ["skipped", *_LOSSES]))
            elif choice < 0.8 and has_queue:
                self.settings = replace(
                    self.settings, controls=(ControlRecord(ControlKind.SKIP_STEP, self.head + 1),)
                )
            elif choice < 0.84:
                sequence = self.get_last_sequence(producer) + generator.randint(1, 3)
                self.producers[producer] = BatchRecord(0, b"", 0, producer, sequence)
            elif choice < 0.92:
                self.queue_retrained_batches(1)
            elif self.head > self.settings.last_skipped_step:
                version = generator.randint(max(0, self.head - 8), self.head)
                # An operator retrains no batch twice, and none that the restored version has.
                steps = {self.payloads[step - 1]: step for step in range(version + 1, self.head + 1)}
                steps = [step for payload, step in steps.items() if payload not in self.states[version]]
                retrained_steps = sorted(generator.sample(steps, generator.randint(0, len(steps))))
                is_old_release = generator.random() < 0.5 and self.has_old_releases
                self.commit_rollback(version, retrained_steps, is_old_release)

    def write_directory(self, directory):
        """Write the data directory of the job's only coordinator, with one record of the copy per batch."""
        directory.mkdir()
        file_system = LocalFileSystem(directory)
        writer = LogWriter(file_system, self.manifest)
        writer.append_entries([LogEntry(*entry) for entry in zip(self.commits, self.payloads, strict=False)])
        if self.first_step > 1:
            writer.discard_prefix(self.first_step)
        values = {
            schema.TRANSACTION_KEY: self.lineage,
            schema.HEAD_KEY: self.head,
            schema.SETTINGS_KEY: self.settings,
            **{schema.get_step_key(schema.COMMIT_PREFIX, item.step): item for item in self.commits[-1:]},
        }
        copy_writer = StoreCopyWriter(file_system, 0)
        file_system.create_directory("pending")
        for step in range(self.head, len(self.records) + 1):
            values[schema.TAIL_KEY] = step
            if step > self.head:
                values[schema.get_step_key(schema.BATCH_PREFIX, step)] = record = self.records[step - 1]
                write_pending_batch(file_system, step, record.batch_digest, self.payloads[step - 1])
            encoded = {key: encode_value(value) for key, value in values.items()}
            for name, last in self.producers.items():
                encoded[schema.get_producer_key(name)] = schema.encode_producer(last, self.cursors.get(name))
            copy_writer.write_contents(
                CopyContents(coordinator="c1", coordinator_count=1, values=encoded), False
            )
        return directory

    def write_index(self, directory):
        """Add a coordinator that has indexed the log from `first_step` on."""
        writer = BatchIndexWriter(LocalFileSystem(self.write_directory(directory)))
        for start in writer.list_pending_segments(self.first_step, self.head):
            writer.index_segment(start)
        self.index_directories += (directory,)
        return directory / BATCH_INDEX_FILE

    # The methods of `Client`.

    def get_index_block(self, first_step, coordinator):
        return read_block(LocalFileSystem(coordinator), first_step)

    def import_batch(self, payload, record):
        self._count_request()
        producer, sequence, digest = record.producer, record.sequence, compute_secure_digest(payload)
        if sequence <= self.get_last_sequence(producer):
            earlier = next(
                (r for r in self.records if (r.producer, r.sequence) == (producer, sequence)), None
            )
            if earlier is not None and (earlier.batch_digest, earlier.origin) != (digest, record.origin):
                raise ConflictError(f"sequence {sequence} of {producer} has a different batch")
            return 0 if earlier is None else earlier.step
        assert sequence == self.get_last_sequence(producer) + 1
        step, row_count = len(self.records) + 1, int(payload != EMPTY_BATCH)
        self.producers[producer] = replace(record, step=step, batch_digest=digest, row_count=row_count)
        self.records.append(self.producers[producer])
        self.payloads.append(bytes(payload))
        with contextlib.suppress(InvalidInputError):  # Most tests use any bytes for a batch.
            self.cursors[producer] = None if record.imported_origin else read_cursor(payload)
        return step

    def inherit_producers(self, inheritance):
        self._count_request()
        self.predecessor_job_ids = inheritance.predecessor_job_ids or self.predecessor_job_ids
        self.predecessor_sequences |= inheritance.predecessor_sequences
        for record in inheritance.last_batches:
            assert record.producer not in LEADER_PRODUCERS
            if record.sequence > self.get_last_sequence(record.producer):
                self.producers[record.producer] = replace(record, step=0)
                self.cursors[record.producer] = inheritance.cursors.get(record.producer)

    def get_last_sequence(self, producer):
        return self.producers[producer].sequence if producer in self.producers else 0

    def get_producer(self, producer):
        last_sequence = self.get_last_sequence(producer)
        sequences = set(range(1, last_sequence + 1))
        sequences -= {record.sequence for record in self.records if record.producer == producer}
        ranges = tuple((sequence, sequence) for sequence in sorted(sequences))
        return ProducerResponse(last_sequence, self.cursors.get(producer), (), ranges)

    def get_predecessor_job_ids(self):
        return self.predecessor_job_ids

    def get_manifest(self):
        return self.manifest

    def get_current_manifest(self):
        return self.manifest

    def get_status(self):
        self.commit_queue()
        coordinators = [
            SimpleNamespace(name=path, is_live=True, is_writable=True) for path in self.index_directories
        ]
        return SimpleNamespace(
            head=self.head,
            tail=self.head,
            retrain_batch_count=0,
            coordinators=coordinators,
            leader=None,
            rollbacks=[(c.spec.rollback.version, c.step) for c in self.commits if c.spec.rollback],
        )

    def get_log_info(self):
        return SimpleNamespace(first_step=self.first_step)

    def get_commit_record(self, step):
        assert step >= self.first_step
        return self.commits[step - 1]

    def get_commits(self, first_step, limit):
        assert first_step >= self.first_step
        return [summarize_commit(record) for record in self.commits[first_step - 1 :][: min(5, limit)]]

    def _count_request(self):
        if self.request_limit == 0:
            self.request_limit = None
            raise InterruptedError
        if self.request_limit is not None:
            self.request_limit -= 1
