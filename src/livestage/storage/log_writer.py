"""Appends to, repairs and trims a log directory."""

import contextlib
import errno
import posixpath
from collections.abc import Sequence

import msgspec

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.manifest_file import encode_manifest
from livestage.storage import log_format
from livestage.storage.files import BLOCK_SIZE, DAMAGE_ERRNOS, write_file_atomically, write_over_bad_sector
from livestage.storage.log_format import LogDamageError, LogEntry
from livestage.storage.log_segments import LogSegments
from livestage.storage.snapshots import MAX_HEADER_BYTES


class _SnapshotHeader(msgspec.Struct):
    metadata: dict[str, str] = msgspec.field(name="__metadata__")


def _is_torn_entry(data: memoryview, step: int) -> bool:
    """Return whether the end of a segment, from the entry of `step` on, has nothing that a repair can use."""
    with contextlib.suppress(LogDamageError):
        if len(data) >= log_format.decode_header(data, step).entry_size:
            return False
    is_correctable = log_format.correct_header(data[: log_format.HEADER_SIZE]) is not None
    return not is_correctable and log_format.ENTRY_MAGIC not in bytes(data[1:])


class LogWriter:
    """Creates or opens a log. Methods block, and one thread calls them.

    `last_step` is durable. `last_hash` is its record's hash, or `None` if that record is trimmed or
    damaged. `problems` lists the damage that opening found.
    """

    def __init__(
        self, file_system: FileSystem, manifest: JobManifest, directory: str = log_format.LOG_DIRECTORY
    ) -> None:
        self._file_system = file_system
        self._directory = directory
        self._job_id = manifest.job_id
        self._manifest_data = encode_manifest(manifest)
        self._genesis_hash = log_format.compute_genesis_hash(manifest.job_id)
        self.segments = LogSegments(file_system, directory)
        self.problems: list[str] = []
        if directory:
            file_system.create_directory(directory)
        try:
            self.first_step = self._read_first_step()
        except CorruptDataError:
            self.first_step = min(self.segments.list_segment_starts(), default=1)
        self.last_step = self.first_step - 1
        self.last_hash = self._genesis_hash if self.first_step == 1 else None
        self._check_job()
        self.problems += self.repair_metadata()
        self._recover_tail()

    def append_entries(self, entries: Sequence[LogEntry]) -> None:
        """Durably add the entries that follow `last_step`. Earlier ones are ignored."""
        self.restore_entries([entry for entry in entries if entry.record.step > self.last_step])

    def repair_entries(self, entries: Sequence[LogEntry]) -> None:
        """Durably rewrite consecutive entries in place. Those past `last_step` are ignored."""
        self.restore_entries([entry for entry in entries if entry.record.step <= self.last_step])

    def restore_entries(self, entries: Sequence[LogEntry]) -> None:
        """Repair and append in one write, which can replace an unreadable block that has both kinds."""
        repaired = [entry for entry in entries if self.first_step <= entry.record.step <= self.last_step]
        entries = [entry for entry in entries if entry.record.step > self.last_step]
        for entry in repaired:
            log_format.check_batch(entry)
        previous_hash = self.last_hash
        for step, entry in enumerate(entries, self.last_step + 1):
            if entry.record.step != step or previous_hash not in (None, entry.record.previous_hash):
                raise LogDamageError(entry.record.step, f"the new entry does not follow step {step - 1}")
            log_format.check_batch(entry)
            previous_hash = entry.record.compute_hash()
        self._write_entries(repaired + entries)
        if entries:
            self.last_step, self.last_hash = entries[-1].record.step, previous_hash
            self._adopt_valid_entries()

    def repair_header(self, step: int) -> bool:
        """Correct one flipped bit in the header of `step`, without a peer. Return whether there was one."""
        header = self._find_corrected_header(step)
        if header is not None:
            path = log_format.get_segment_path(self._directory, step)
            self._file_system.write(path, self.segments.find_offset(step), [header])
            self._sync_segment(step)
        return header is not None

    def skip_damaged_entry(self) -> None:
        """Continue the log after the entry that follows `last_step`, or else at the next intact one."""
        step = self.last_step + 1
        if self._has_entry_bytes(step) or (self.repair_header(step) and self._has_entry_bytes(step)):
            if not self._adopt_entry(step):
                self.last_step, self.last_hash = step, None
            self._sync_segment(step)
            self._adopt_valid_entries()
        elif (next_step := self.segments.locate_next_entry(step)) is not None:
            self.last_step, self.last_hash = next_step - 1, None
            self._adopt_valid_entries()

    def bypass_damaged_header(self, step: int) -> None:
        """Make the segment's later entries readable, if the header of `step` is the first damaged one."""
        with contextlib.suppress(LogDamageError):
            self.segments.find_offset(step)
            if not self._has_entry_bytes(step):
                self.segments.locate_next_entry(step)

    def repair_metadata(self) -> list[str]:
        """Rewrite the manifest and the trim marker where they are absent or wrong. Return the damage."""
        problems = []
        path = self._get_path(log_format.MANIFEST_FILE)
        stored = self._read_manifest()
        is_intact = stored is not None and encode_manifest(stored.manifest) == self._manifest_data
        if not is_intact and log_format.MANIFEST_FILE in self._file_system.list_directory(self._directory):
            problems.append(f"{path} differed from the job's manifest, and was rewritten")
        if stored is None or not (is_intact and stored.has_checksum) or stored.copy is not None:
            write_file_atomically(self._file_system, path, [self._manifest_data])
        try:
            is_marker_valid = self.segments.read_first_step() == self.first_step
        except CorruptDataError:
            is_marker_valid = False
        if not is_marker_valid:
            problems.append(f"{self._get_path(log_format.TRIM_FILE)} was damaged, and was rewritten")
            self._write_first_step(self.first_step)
        return problems

    def read_base_step(self) -> int:
        """Return the step of the base snapshot."""
        path = self._get_path(log_format.BASE_SNAPSHOT_FILE)
        try:
            header_size = int.from_bytes(self._file_system.read(path, 0, 8), "little")
            data = self._file_system.read(path, 8, min(header_size, MAX_HEADER_BYTES))
            return int(msgspec.json.decode(data, type=_SnapshotHeader).metadata["step"])
        except (FileNotFoundError, msgspec.DecodeError, KeyError, ValueError) as error:
            raise InvalidInputError(f"{path} is not a snapshot with a step: {error!r}") from error

    def trim_segments(self, margin_steps: int = 0) -> int:
        """Delete the segments over `margin_steps` before the base snapshot. Return the new `first_step`."""
        base_step = self.read_base_step()
        if base_step > self.last_step:
            raise InvalidInputError(
                f"base snapshot has step {base_step}, but the log ends at {self.last_step}"
            )
        self.discard_prefix(log_format.get_segment_start(max(1, base_step - margin_steps)))
        return self.first_step

    def discard_prefix(self, first_step: int) -> None:
        """Make the log start at `first_step`, a segment's first step. The caller has a base snapshot."""
        if first_step <= self.first_step:
            return
        self._write_first_step(first_step)
        if self.last_step < first_step:
            self.last_step, self.last_hash = first_step - 1, None
        for start in self.segments.list_segment_starts():
            if start < first_step:
                self._file_system.delete(log_format.get_segment_path(self._directory, start))

    def skip_prefix(self, first_step: int) -> None:
        """Make an empty, temporary log start at any step. Its offsets then differ from a replica's."""
        self.discard_prefix(first_step)
        if steps := range(log_format.get_segment_start(first_step), first_step):
            path = log_format.get_segment_path(self._directory, first_step)
            self._file_system.write(path, 0, [b"".join(map(log_format.encode_placeholder, steps))])

    def _get_path(self, name: str) -> str:
        return posixpath.join(self._directory, name)

    def _read_first_step(self) -> int:
        """If the trim marker is lost, the absent segments that the base snapshot covers count as trimmed."""
        if (first_step := self.segments.read_first_step()) > 1:
            return first_step
        try:
            covered_step = max(1, self.read_base_step() - log_format.TRIM_MARGIN_STEPS)
        except (InvalidInputError, OSError):
            return 1
        first_start = min(self.segments.list_segment_starts(), default=1)
        return min(first_start, log_format.get_segment_start(covered_step))

    def _write_first_step(self, first_step: int) -> None:
        data = msgspec.json.encode(log_format.create_trim_marker(first_step))
        write_file_atomically(self._file_system, self._get_path(log_format.TRIM_FILE), [data])
        self.first_step = first_step

    def _read_manifest(self) -> log_format.ManifestFile | None:
        """Return `None` if the file is absent or damaged."""
        try:
            data = self._file_system.read(self._get_path(log_format.MANIFEST_FILE))
            return log_format.decode_manifest_file(data)
        except (OSError, LivestageError) as error:
            if isinstance(error, OSError) and error.errno not in (errno.ENOENT, *DAMAGE_ERRNOS):
                raise
            return None

    def _check_job(self) -> None:
        """Refuse another job's log, and a manifest that differs from the log's verified one."""
        path, stored = self._get_path(log_format.MANIFEST_FILE), self._read_manifest()
        job_id = None if stored is None else stored.manifest.job_id
        try:
            is_foreign = self.segments.read_record(1).previous_hash != self._genesis_hash
        except LogDamageError:
            is_foreign = self.first_step > 1 and job_id not in (None, self._job_id)
        if is_foreign:
            raise InvalidInputError(f"the log at {path} has job_id {job_id!r}, expected {self._job_id!r}")
        is_verified = stored is not None and stored.has_checksum and job_id == self._job_id
        if stored is not None and is_verified and encode_manifest(stored.manifest) != self._manifest_data:
            raise InvalidInputError(
                f"the node's manifest differs from {path} in its data_directory; replace the one that "
                f"differs from another node's {log_format.MANIFEST_FILE}"
            )

    def _recover_tail(self) -> None:
        """Find `last_step` from the newest segment that starts with a valid entry."""
        for start in reversed(self.segments.list_segment_starts()):
            if start >= self.first_step and self._adopt_entry(start):
                break
        self._adopt_valid_entries()
        step = self.last_step + 1
        offset = self.segments.find_offset(step)
        remaining_size = self.segments.get_segment_size(step) - offset
        if remaining_size > 0:
            self.problems.append(f"log entry of step {step} is torn or damaged")
            # Valid entries after the damage stay, and are adopted once the damaged one is rewritten.
            with contextlib.suppress(log_format.UnreadableEntryError):
                if _is_torn_entry(self.segments.read_bytes(step, offset, remaining_size), step):
                    self._file_system.truncate(log_format.get_segment_path(self._directory, step), offset)
        # The previous process may have stopped between a write and its sync.
        self._sync_segment(self.last_step)

    def _find_corrected_header(self, step: int) -> bytes | None:
        try:
            data = self.segments.read_bytes(step, self.segments.find_offset(step), log_format.HEADER_SIZE)
        except LogDamageError:
            return None
        return log_format.correct_header(data)

    def _has_entry_bytes(self, step: int) -> bool:
        """Return whether `step` has an intact header, and as many bytes as that header states."""
        try:
            self.segments.read_header(step, self.segments.find_offset(step))
        except LogDamageError:
            return False
        return self.segments.has_complete_entry(step)

    def _adopt_valid_entries(self) -> None:
        previous_step = self.last_step
        while self._adopt_entry(self.last_step + 1):
            pass
        if self.last_step > previous_step:
            self._sync_segment(self.last_step)

    def _adopt_entry(self, step: int) -> bool:
        try:
            record = self.segments.read_entry(step).record
        except LogDamageError:
            return False
        self.last_step, self.last_hash = step, record.compute_hash()
        return True

    def _sync_segment(self, step: int) -> None:
        if step >= self.first_step:
            self._file_system.sync_file(log_format.get_segment_path(self._directory, step))
            self._file_system.sync_directory(self._directory)

    def _write_entries(self, entries: Sequence[LogEntry]) -> None:
        """Write one segment at a time, so that only the last segment can have a torn tail."""
        by_segment: dict[int, list[LogEntry]] = {}
        for entry in entries:
            by_segment.setdefault(log_format.get_segment_start(entry.record.step), []).append(entry)
        for group in by_segment.values():
            step = group[0].record.step
            path = log_format.get_segment_path(self._directory, step)
            offset = self.segments.find_offset(step)
            parts = [part for entry in group for part in log_format.encode_entry(entry)]
            try:
                write_over_bad_sector(self._file_system, path, offset, parts)
            except OSError as error:
                if error.errno in DAMAGE_ERRNOS:
                    self._check_first_block(step, offset)
                raise
            self._file_system.sync_file(path)
            if offset == 0:
                self._file_system.sync_directory(self._directory)

    def _check_first_block(self, step: int, offset: int) -> None:
        """If `step` starts inside an unreadable block, raise `LogDamageError` for the first entry in it."""
        if length := offset % BLOCK_SIZE:
            while self.segments.find_offset(step) > offset - length:
                step -= 1
            self.segments.read_bytes(step, offset - length, length)
