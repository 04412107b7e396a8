"""Writes the log that a cluster would commit for a list of batches."""

from msgspec.structs import replace

from livestage.protocol.batches import encode_batch
from livestage.protocol.records import BatchRecord, CommitRecord
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import LogEntry, LogWriter, compute_genesis_hash


def create_entry(pipeline, batch, **options):
    """Run one step. The entry's `previous_hash` is set by `write_log`."""
    total = pipeline.run_step(batch, **options)
    spec = pipeline.spec
    batch_record = BatchRecord(spec.step, spec.batch_digest, spec.row_count, "producer", spec.step)
    voters = (("a", "b"),) * len(pipeline.results)
    record = CommitRecord(b"", batch_record, spec, total, pipeline.results, voters, (), 1, 1, 0.0)
    return LogEntry(record, encode_batch(batch))


def write_log(directory, manifest, entries):
    previous_hash = compute_genesis_hash(manifest.job_id)
    chained = []
    for record, batch in entries:
        chained.append(LogEntry(replace(record, previous_hash=previous_hash), batch))
        previous_hash = chained[-1].record.compute_hash()
    writer = LogWriter(LocalFileSystem(directory), manifest, "")
    writer.append_entries(chained)
    return writer
