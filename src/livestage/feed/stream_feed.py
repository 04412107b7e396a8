"""Submits each batch as soon as its rows exist, and each row exactly once across restarts.

A run has three phases:

1. Replay the read log up to the cluster's last acknowledged batch.
2. If the log ends earlier, because it was lost or is old, regenerate the missing batches from the source.
   The cluster compares them. Nothing is logged until it has confirmed them all.
3. Write a checkpoint, and feed. Rows are logged before any batch with them is submitted.
"""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NoReturn

from msgspec import structs

from livestage.feed.batchers import Batcher
from livestage.feed.csv_reader.options import FILE_COLUMN
from livestage.feed.csv_reader.rows import Rows
from livestage.feed.file_identity import Declarations
from livestage.feed.model_updates import ModelCodeError
from livestage.feed.read_log import MAX_LEGACY_VERSION, Checkpoint, ReadLog, Update
from livestage.feed.read_log_v1 import Version1Replay
from livestage.feed.source_reader import Entry, SourceReader
from livestage.feed.sources import Source, SourceChangedError, StaleCursorError, escape_name
from livestage.feed.submission import Submitter
from livestage.protocol.errors import InvalidInputError

_MIN_SAME_PARSER_VERSION = 3
"""The oldest read log version whose parser states this release continues."""
_NO_DECLARATIONS = Declarations()


class StreamFeed:
    def __init__(
        self,
        source: Source,
        batcher: Batcher,
        submitter: Submitter,
        read_log: ReadLog | None,
        job_revision: int,
        declarations: Declarations,
    ) -> None:
        self._reader = SourceReader(
            source, batcher.options, batcher.select_columns, batcher.notices, batcher.requires_times
        )
        self._reader.identifier.declarations = declarations
        self._table = self._reader.table
        self._job_revision = job_revision
        self._source_path = escape_name(str(source.path.absolute()))
        self.batcher = batcher
        self._submitter = submitter
        self._progress = submitter.progress
        self._read_log = read_log
        self._queue: deque[Entry] = deque()
        """Rows that the batcher has not received."""
        self._inspected_entry: Entry | None = None
        """The rest of the last entry that the batcher has inspected."""
        self._batch_entries: list[Entry] = []
        """The rows of the batch after the last acknowledged one, and those that the batcher has refused."""
        self._can_rebuild_batch = True
        self._is_logging = False

    def replay_log(
        self, log: ReadLog, end_sequence: int | None, should_discard_removed: bool, should_follow: bool
    ) -> None:
        """Replay this feed's read log, or that of a job which this one succeeds.

        The batches after a predecessor's `end_sequence` are not in its log, and can have another size.
        """
        last_sequence = self._progress.resumed_sequence if end_sequence is None else end_sequence
        if log.read_version() == 1:
            self._replay_version_1(log, last_sequence)
        else:
            self._reader.identifier.should_follow = should_follow
            self._replay_checkpoint(log, last_sequence, should_discard_removed)

    def run(self, should_follow: bool = False) -> None:
        """Rows that complete no batch are left for the next run."""
        self._write_due_checkpoint()
        self._submit_queue()
        reported_row_count = 0
        for entry in self._reader.iterate_entries(should_follow):
            entries = [entry] if entry else []
            positions = self._table.pop_updated_positions()
            if self._read_log is not None and self._is_logging and positions:
                self._read_log.append_update(Update.from_entries(positions, entries))
            self._queue += entries
            self._submit_queue()
            if entry is None:
                self._submitter.check_resumed()
            # A pipe has no point at which it is exhausted for now.
            is_waiting = entry is None or not self._reader.source.is_seekable
            if is_waiting and self.batcher.row_count > 2 * reported_row_count:
                reported_row_count = self.batcher.row_count
                self.batcher.report_unused_data()
        self.batcher.report_unused_data()

    def _submit_queue(self) -> None:
        while True:
            try:
                if not self._fill_batch():
                    return
            except InvalidInputError as error:
                self._reject_files({self._batch_entries[-1].file_id}, error)
            try:
                # Without the read log, an equal last batch does not prove the order of a directory's files.
                self._submitter.submit_next(self.batcher.build_batch, self._reader.source.is_directory)
            except (SourceChangedError, ModelCodeError):
                raise
            except InvalidInputError as error:
                self._reject_files(self._find_invalid_files(), error)
            self._can_rebuild_batch = True
            self._batch_entries.clear()
            self._write_due_checkpoint()

    def _find_invalid_files(self) -> set[int]:
        """Return the files that cause the error of the current batch, as far as that can be determined."""
        parts: dict[int, list[Rows]] = {}
        for entry in self._batch_entries:
            parts.setdefault(entry.file_id, []).append(entry.rows)
        if len(parts) == 1:
            return set(parts)
        invalid_ids = {file_id for file_id, rows in parts.items() if not self.batcher.are_rows_valid(rows)}
        return invalid_ids if len(invalid_ids) < len(parts) else set()

    def _reject_files(self, file_ids: set[int], error: InvalidInputError) -> NoReturn:
        present_ids = self._table.get_present_ids()
        if self._read_log is not None and self._is_logging:
            self._read_log.append_update(
                Update({}, (), frozenset(file_ids & present_ids), frozenset(file_ids - present_ids))
            )
        if (file_ids or {entry.file_id for entry in self._batch_entries}) <= present_ids:
            raise error
        raise InvalidInputError(
            f"{error}. If the batch's rows from a removed file are the cause, pass --discard-removed"
        ) from error

    def _fill_batch(self, is_replay: bool = False) -> bool:
        """Move rows from the queue to the batcher until a batch is complete. Return whether one is."""
        while self._queue:
            entry = self._queue.popleft()
            self._batch_entries.append(entry)
            if entry is not self._inspected_entry:
                self.batcher.inspect_rows(entry.rows, is_replay)
            row_count, is_complete = self.batcher.add_rows(entry.rows)
            if row_count < len(entry.rows):
                self._batch_entries[-1] = entry._replace(rows=entry.rows[:row_count])
                self._inspected_entry = entry.skip_rows(row_count)
                self._queue.appendleft(self._inspected_entry)
            if is_complete:
                return True
        return False

    def _write_due_checkpoint(self) -> None:
        """Call it only when the batcher has no row after the last acknowledged batch."""
        log, batcher, sequence = self._read_log, self.batcher, self._progress.last_sequence
        if log is None or sequence < self._progress.resumed_sequence:
            return
        # The checkpoint at batch 1 lets a restart notice a job that lacks this producer's batches.
        if not self._is_logging or sequence == 1 or log.is_checkpoint_due():
            self._table.pop_updated_positions()
            state = batcher.encode_state()
            log.write_checkpoint(
                Checkpoint(
                    sequence,
                    self._can_rebuild_batch,
                    self._source_path,
                    batcher.options,
                    batcher.rows_per_batch,
                    state,
                    self._job_revision,
                ),
                Update.from_entries(self._table.positions, self._queue),
            )
            self._is_logging = True

    def _replay_checkpoint(self, log: ReadLog, last_sequence: int, should_discard_removed: bool) -> None:
        checkpoint, updates = log.read_checkpoint()
        batcher, progress, is_own_log = self.batcher, self._progress, log is self._read_log
        self._check_checkpoint(checkpoint, log, last_sequence)
        is_legacy = (log.read_version() or 0) <= MAX_LEGACY_VERSION
        for update in updates:
            positions = update.positions
            if is_legacy:
                positions = {
                    i: structs.replace(p, legacy_row_count=p.prefix.row_count) for i, p in positions.items()
                }
            self._table.set_positions(positions)
            self._queue += update.decode_entries()

        rows_per_batch, batcher.rows_per_batch = batcher.rows_per_batch, checkpoint.rows_per_batch
        if checkpoint.sequence:
            batcher.restore_state(checkpoint.batcher_state)
        sequence = checkpoint.sequence
        while sequence < last_sequence and self._fill_batch(is_replay=True):
            sequence += 1
        batcher.rows_per_batch = rows_per_batch
        self._batch_entries.clear()
        self._submitter.skip_batches(sequence)
        if is_legacy:
            batcher.discard_shifted_rows(
                filter(None, (p.get_header() for p in self._table.positions.values())), self._reader.source
            )
        has_new_file_ids = (
            checkpoint.sequence > 0
            and FILE_COLUMN in set(batcher.options.id_columns) - set(checkpoint.options.id_columns)
            and batcher.add_file_ids(name for p in self._table.positions.values() for name in p.list_names())
        )
        # A running feed can ask for --counter-column or --id-column file. Neither changes a batch's last row.
        self._can_rebuild_batch = (
            is_own_log
            and not has_new_file_ids
            and self._has_same_revision(checkpoint)
            and (log.read_version() or 0) >= batcher.min_rebuild_version
            and checkpoint.options.counter_columns == batcher.options.counter_columns
            and (checkpoint.can_rebuild_batch or sequence > checkpoint.sequence)
        )
        if self._can_rebuild_batch and sequence == progress.resumed_sequence > 0:
            self._submitter.verify_last_batch(batcher.build_batch)

        version, rejected_ids = log.read_version() or 0, set(updates[-1].rejected_file_ids)
        if checkpoint.job_revision is None and len(rejected_ids) > 1:
            rejected_ids.clear()  # Earlier releases rejected the valid files of the batch too.
        names = sorted({entry.start.name for entry in self._queue if entry.file_id in rejected_ids})
        self._reader.notices.report_names(
            "after the error, the unsubmitted rows are fed only if they are still in", names
        )
        self._rewind_files(rejected_ids)
        is_new_path = not is_own_log and checkpoint.source_path != self._source_path
        is_old_release = version < _MIN_SAME_PARSER_VERSION
        self._reconcile_files(is_old_release or checkpoint.options != batcher.options, is_new_path)
        if is_legacy and self._reader.source.is_seekable:
            self._rewind_files(self._table.get_present_ids())
        if should_discard_removed:
            removed_ids = {entry.file_id for entry in self._queue} - self._table.get_present_ids()
            row_count = self._rewind_files(removed_ids & updates[-1].invalid_removed_ids or removed_ids)
            self._reader.notices.report_once(f"discarded {row_count} rows of removed files")

    def _reconcile_files(self, may_parse_differently: bool, is_new_path: bool) -> None:
        """Verify the files. Queued rows are read again if they were corrected or may be read differently."""
        identifier, table = self._reader.identifier, self._table
        if not self._reader.source.is_seekable:
            if not identifier.declarations.new_files:
                self._rewind_files(table.get_present_ids())
        elif is_new_path:
            identifier.remove_replaced_files()  # A successor's new input may reuse the names of the old one.
        errors = identifier.scan_files()
        queued_ids = {entry.file_id for entry in self._queue} & table.get_present_ids()
        # The queued rows of a file that was replaced are in no file any more.
        edited_ids = {
            i for i in queued_ids if (identifier.is_edited(i) if i in errors else self._has_extended_row(i))
        }
        if row_count := self._rewind_files(edited_ids):
            self._reader.notices.report_once(
                f"{row_count} rows that were not submitted are read again from changed files"
            )
            errors = identifier.scan_files()
        self._reader.resolve_scan_errors(errors)
        if may_parse_differently and self._reader.source.is_seekable:
            self._rewind_files(table.get_present_ids())
            self._reader.reparse_files()

    def _has_extended_row(self, file_id: int) -> bool:
        """Whether the file's last row was read without a terminator, and has other values now."""
        position = self._table.positions[file_id]
        if position.is_complete or position.content is None or position.get_end():
            return False
        try:
            self._reader.identifier.open_reader(position)
        except (InvalidInputError, FileNotFoundError, StaleCursorError) as error:
            return isinstance(error, SourceChangedError)
        return False

    def _has_same_revision(self, checkpoint: Checkpoint) -> bool:
        """An update may change the batches. Earlier releases did not record the revision."""
        return (checkpoint.job_revision or 0) == self._job_revision

    def _check_checkpoint(self, checkpoint: Checkpoint, log: ReadLog, last_sequence: int) -> None:
        progress, batcher = self._progress, self.batcher
        if checkpoint.sequence > last_sequence:
            raise InvalidInputError(
                f"{log.path} records that batch {checkpoint.sequence} of producer {progress.producer!r} was "
                f"acknowledged, but the job has only {last_sequence}. In a successor job, let "
                "`livestage log resubmit` finish first"
            )
        # With a stated id column, --merge-files changes no batch.
        if (
            progress.resumed_sequence
            and checkpoint.options.merge_files != batcher.options.merge_files
            and not batcher.options.get_id_names()
        ):
            raise SourceChangedError("--merge-files differs from the earlier run")
        # The model of a successor or of an update may need another number of rows.
        if (
            progress.resumed_sequence
            and log is self._read_log
            and self._has_same_revision(checkpoint)
            and checkpoint.rows_per_batch != batcher.rows_per_batch
        ):
            raise SourceChangedError(
                f"--rows-per-batch is {batcher.rows_per_batch}, but it was {checkpoint.rows_per_batch}"
            )

    def _rewind_files(self, file_ids: set[int]) -> int:
        """Make the queued rows of these files unread, and return their number."""
        rewound = [entry for entry in self._queue if entry.file_id in file_ids]
        self._queue = deque(entry for entry in self._queue if entry.file_id not in file_ids)
        for file_id, start, _ in reversed(rewound):
            end = self._table.positions.get(file_id, start)
            anchor = start.anchor or end.invalidate_anchor().anchor
            self._table.set_positions(
                {
                    file_id: structs.replace(
                        end,
                        prefix=start.prefix,
                        first_row=start.first_row,
                        head=start.head,
                        anchor=anchor,
                        is_complete=False,
                        legacy_row_count=min(end.legacy_row_count, start.prefix.row_count),
                    )
                }
            )
        return sum(len(entry.rows) for entry in rewound)

    def _replay_version_1(self, log: ReadLog, last_sequence: int) -> None:
        replay = Version1Replay(self._reader, self.batcher.select_v1_layouts)
        for parts in replay.iterate_batches(log, last_sequence):
            self.batcher.restore_batch(parts)
            self._submitter.skip_batches(1)
        self._queue += replay.list_remaining_entries()
        self._can_rebuild_batch = False


def resume_feed(
    source: Source,
    create_batcher: Callable[[], Batcher],
    submitter: Submitter,
    logs: Sequence[ReadLog],
    should_discard_removed: bool = False,
    job_revision: int = 0,
    declarations: Declarations = _NO_DECLARATIONS,
    should_follow: bool = False,
    end_sequences: Mapping[Path, int | None] | None = None,
) -> StreamFeed:
    """`logs` are the producer's read logs in this job and in its predecessors, newest first.

    `end_sequences` has the producer's last sequence number in the job of each predecessor's log.
    """
    progress, own_log = submitter.progress, logs[0] if logs else None
    for log in logs:
        if log.read_version() is not None:
            feed = StreamFeed(source, create_batcher(), submitter, own_log, job_revision, declarations)
            end_sequence = (end_sequences or {}).get(log.path)
            feed.replay_log(log, end_sequence, should_discard_removed, should_follow)
            # A log without any acknowledged batch was started before its job inherited the producer.
            if progress.last_sequence or not progress.resumed_sequence:
                return feed
    return StreamFeed(source, create_batcher(), submitter, own_log, job_revision, declarations)
