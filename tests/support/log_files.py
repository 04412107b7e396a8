"""Writes and reads logs of synthetic entries."""

from pathlib import Path

from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.job import JobConfig, JobManifest, StageManifest
from livestage.protocol.records import BatchRecord, CommitRecord, Reduction, StageResult, StepSpec
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import LogEntry, LogReader, LogWriter, compute_genesis_hash

MANIFEST = JobManifest(
    job_id="job",
    config=JobConfig(name="job", model="module:Model", stage_count=1),
    numerics_profile="profile",
    fingerprint={},
    batch_schema={},
    stages=(StageManifest(bytes(16), 1, 1),),
)


def create_entries(count: int) -> list[LogEntry]:
    entries, previous_hash = [], compute_genesis_hash(MANIFEST.job_id)
    for step in range(1, count + 1):
        batch = bytes([step]) * (3 * step)
        digest = compute_secure_digest(batch)
        record = CommitRecord(
            previous_hash,
            BatchRecord(step, digest, 1, "feed", step),
            StepSpec(step, digest, 1, 1),
            Reduction(0.5, 2.0),
            (StageResult(b"a", b"b", b"c", b"d", b"e"),),
            (("w0", "w1"),),
            (),
            1,
            0,
            100.0 + step,
        )
        entries.append(LogEntry(record, batch))
        previous_hash = record.compute_hash()
    return entries


def open_writer(directory: Path, manifest: JobManifest = MANIFEST) -> LogWriter:
    return LogWriter(LocalFileSystem(directory), manifest, "")


def read_entries(directory: Path) -> list[LogEntry]:
    return list(LogReader.open_directory(directory).iterate_entries())
