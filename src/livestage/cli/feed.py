"""`livestage feed`: submits batches from a CSV file, a directory or standard input."""

import bisect
import contextlib
import dataclasses
import gc
import os
import re
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from livestage.cli.csv_options import DEFAULT_CSV_OPTIONS, TextColumnOption, add_csv_options
from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import print_json
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.file_names import COMPRESSION_SUFFIX
from livestage.feed.notices import Notices, print_notice
from livestage.protocol.api import PRODUCER_PATTERN
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.revisions import get_revision_number

if TYPE_CHECKING:
    from livestage.client.client import Client
    from livestage.feed.batch_sizes import LoggedSizes
    from livestage.feed.submission import FeedProgress
    from livestage.protocol.job import JobManifest

READ_LOG_SUFFIX = ".jsonl"
STEPS_MARKER_SUFFIX = ".steps"
BATCH_SIZES_SUFFIX = ".sizes"
MAX_LOGGED_RANGE_COUNT = 32
"""Limits the requests for a model whose `build_batch` drops rows, so that each batch has its own size."""
PROGRESS_INTERVAL_S = 2.0
GC_THRESHOLD = 200_000
"""Above the number of containers of one read, which have no cycles. See journal/feed-speed.md."""

app = typer.Typer()


class DigestReceiver:
    """The `BatchReceiver` of a dry run."""

    def __init__(self) -> None:
        import blake3

        self.hasher = blake3.blake3()

    def get_last_sequence(self, producer: str) -> int:
        return 0

    def submit_batch(self, batch: bytes, producer: str, sequence: int, timeout_s: float | None) -> int:
        self.hasher.update(batch)
        return sequence


class ProgressPrinter:
    def __init__(self) -> None:
        self._next_print_time = 0.0

    def print_progress(self, progress: "FeedProgress") -> None:
        if time.monotonic() >= self._next_print_time:
            self._next_print_time = time.monotonic() + PROGRESS_INTERVAL_S
            print_notice(f"batch {progress.last_sequence} is step {progress.last_step}")


def get_default_producer(source: Path, is_fixed: bool) -> str:
    """Use only the source's last name, so that data that is moved or compressed is not fed twice."""
    name = "stdin" if str(source) == "-" else COMPRESSION_SUFFIX.sub("", Path(os.path.abspath(source)).name)
    return f"{'steps' if is_fixed else 'feed'}-{re.sub(r'[^A-Za-z0-9._-]', '_', name)}"[:64]


def get_default_state_directory() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state") / "livestage" / "feed"


def report_missing_leader(client: "Client", timeout_s: float | None) -> None:
    """Say why the feed's first requests wait, which they do without a limit if `timeout_s` is `None`."""
    from livestage.client.errors import UnavailableError
    from livestage.feed.submission import SUBMIT_ATTEMPT_TIMEOUT_S

    if timeout_s is None:
        try:
            client.get_status(SUBMIT_ATTEMPT_TIMEOUT_S)
        except UnavailableError as error:
            print_notice(f"waiting for a leader: {error}")


def check_resubmission(
    client: "Client", manifest: "JobManifest", state_directory: Path, producer: str, is_producer_stated: bool
) -> None:
    """Until `log resubmit` has finished, a successor does not know which rows its snapshot was trained on.

    It then accepts only a stated producer that no other job had, which declares that the input is new. A job
    from a weights-only export need not be a successor, so there the producer need not be stated.
    """
    is_export = bool(manifest.initial_snapshot_digests) or manifest.initial_snapshot_step is not msgspec.UNSET
    if not is_export and manifest.config.initial_snapshot is None:
        return
    last_sequence = client.get_last_sequence(producer)
    if client.get_predecessor_job_ids():
        if last_sequence < (expected := (*client.get_predecessor_sequences(producer), 0)[0]):
            raise InvalidInputError(
                f"producer {producer!r} has {last_sequence} of the {expected} batches that it had in the "
                "predecessor job: let `livestage log resubmit` finish first"
            )
        return
    is_in_other_job = any(
        path.parent.name != manifest.job_id
        for suffix in (READ_LOG_SUFFIX, STEPS_MARKER_SUFFIX)
        for path in state_directory.glob(f"*/{producer}{suffix}")
    )
    is_new_input = not is_in_other_job and (is_producer_stated or not manifest.initial_snapshot_digests)
    if is_export and not is_new_input and not last_sequence:
        raise InvalidInputError(
            f"this job continues another job's state, and producer {producer!r} may have fed these rows "
            "there. Run `livestage log resubmit` first. To train on this source from its start, pass a "
            "--producer that no earlier job had"
        )


def list_read_logs(
    client: "Client", job_id: str, state_directory: Path, producer: str
) -> dict[Path, int | None]:
    """Return the paths of the producer's read logs in this job and in its predecessors, newest first.

    Each has the producer's last sequence number in that job, if the job has ended and the number is stored.
    """
    name, predecessor_ids = producer + READ_LOG_SUFFIX, client.get_predecessor_job_ids()
    paths = {path.parent.name: path for path in state_directory.glob(f"*/{name}")}
    sequences = dict(zip(predecessor_ids, client.get_predecessor_sequences(producer), strict=False))
    predecessor_logs = {paths[item]: sequences.get(item) for item in predecessor_ids if item in paths}
    return {state_directory / job_id / name: None, **predecessor_logs}


def get_batch_revision(manifest: "JobManifest") -> int:
    """Return a revision that builds the batches of `manifest`. The revision of an upgrade changes none."""
    legacy, revision = manifest.legacy_revision, manifest.revision or 0
    is_upgrade = legacy is not msgspec.UNSET and not legacy.options_patch and revision == legacy.number + 1
    return revision - 1 if is_upgrade else revision


def update_steps_marker(client: "Client", path: Path, revision: int, progress: "FeedProgress") -> bool:
    """Return whether the model of `revision` built the producer's last batch.

    The marker has a revision and the last sequence number before its batches, since a running feed keeps its
    model across an update. It also records the producer for `check_resubmission`. `--steps` also runs without
    a writable directory.
    """
    sequence = progress.resumed_sequence
    try:
        marked_revision, marked_sequence = msgspec.json.decode(path.read_bytes(), type=tuple[int, int])
    except (OSError, msgspec.DecodeError):
        can_rebuild = not (revision and sequence) or has_batch_in_revision(
            client, progress.producer, revision
        )
    else:
        if marked_revision == revision:
            return sequence > marked_sequence
        can_rebuild = False
    with contextlib.suppress(OSError):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.json.encode((revision, 0 if can_rebuild else sequence)))
    return can_rebuild


def is_last_batch_inherited(client: "Client", progress: "FeedProgress") -> bool:
    """Whether the model of a predecessor job built the producer's last batch."""
    return progress.resumed_sequence in client.get_predecessor_sequences(progress.producer)[:1]


def has_batch_in_revision(client: "Client", producer: str, revision: int) -> bool:
    """Whether the log has a batch of `producer` in `revision` or a later one."""

    def get_revision(step: int) -> int:
        record = client.get_commit_record(step)
        return revision if record is None else get_revision_number(record.spec.full_plan.revision)

    status, first_step = client.get_status(), client.get_log_info().first_step
    step = max(status.revision_step, first_step)
    if revision < status.revision:
        step = bisect.bisect_left(range(step), revision, first_step, key=get_revision)
    while commits := client.get_commits(step):
        if any(commit.producer == producer for commit in commits):
            return True
        step = commits[-1].step + 1
    return False


def read_logged_sizes(client: "Client", progress: "FeedProgress") -> "LoggedSizes":
    """The size changes at most once in a revision, so a bisection finds each change."""
    from livestage.feed.batch_sizes import BatchRange, LoggedSizes

    def get_key(step: int) -> tuple[int, int]:
        if (record := client.get_commit_record(step)) is None:
            raise InvalidInputError(f"step {step} is no longer in the job's log; repeat the command")
        return get_revision_number(record.spec.full_plan.revision), record.batch.row_count

    step, sequences = client.get_log_info().first_step, dict[int, int]()
    while commits := client.get_commits(step):
        sequences |= {item.step: item.sequence for item in commits if item.producer == progress.producer}
        step = commits[-1].step + 1
        if next(reversed(sequences.values()), 0) >= progress.resumed_sequence:
            break
    if not (steps := [step for step in sequences if sequences[step] <= progress.resumed_sequence]):
        return LoggedSizes()
    index, last_sequence, ranges = 0, 0, list[BatchRange]()
    while index < len(steps):
        if len(ranges) == MAX_LOGGED_RANGE_COUNT:
            return LoggedSizes()
        key = get_key(steps[index])
        index = bisect.bisect_left(steps, True, index + 1, key=lambda step: get_key(step) != key)
        sequence = sequences[steps[index]] - 1 if index < len(steps) else progress.resumed_sequence
        earlier_count = ranges.pop().batch_count if ranges and ranges[-1].row_count == key[1] else 0
        ranges.append(BatchRange(earlier_count + sequence - last_sequence, key[1]))
        last_sequence = sequence
    # Before a job's first update, all its batches have one size.
    is_start_known = sequences[steps[0]] == 1 or not (
        get_key(steps[0])[0] or client.get_predecessor_job_ids()
    )
    return LoggedSizes(ranges, is_start_known and sequences[steps[-1]] == progress.resumed_sequence)


@app.command()
@add_csv_options
def feed_batches(
    source: Annotated[
        Path | None, typer.Argument(help="A CSV file, a directory of them, or - for standard input.")
    ] = None,
    config: ConfigOption = None,
    data: Annotated[Path | None, typer.Option(help="The source, as an option.")] = None,
    follow: Annotated[
        bool, typer.Option("--follow", "-f", help="Keep reading new rows and new files.")
    ] = False,
    steps: Annotated[
        int | None, typer.Option(min=1, help="Read all data first, then submit this many batches from it.")
    ] = None,
    train_fraction: Annotated[float, typer.Option(help="With --steps: use only this leading share.")] = 1.0,
    rows_per_batch: Annotated[
        int | None, typer.Option(min=1, help="CSV rows per batch. Default: the rows of the example batch.")
    ] = None,
    earlier_batches: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COUNTxROWS", help="With --steps: the earlier batch sizes, if the feed asks for them."
        ),
    ] = None,
    seed: Annotated[int, typer.Option(min=0, help="Forecaster: the seed that draws the windows.")] = 0,
    period: Annotated[float, typer.Option(min=0, max=86400, help="Minimum seconds between batches.")] = 0.0,
    timeout: Annotated[
        float | None, typer.Option(min=1, help="Fail if a batch is blocked this many seconds. Default: wait.")
    ] = None,
    wait: Annotated[bool, typer.Option("--wait", help="Exit only when the last batch is committed.")] = False,
    producer: Annotated[
        str | None, typer.Option(help="The name under which batches are counted. Default: from the source.")
    ] = None,
    state_directory: Annotated[
        Path | None, typer.Option(help="Holds the read log. Default: $XDG_STATE_HOME/livestage/feed.")
    ] = None,
    discard_removed: Annotated[
        bool,
        typer.Option(
            "--discard-removed", help="Drop the rows that were read from deleted files but not submitted."
        ),
    ] = False,
    new_file: Annotated[
        list[str] | None,
        typer.Option(metavar="PATTERN", help="A file whose identity is in doubt is new: feed all its rows."),
    ] = None,
    continue_file: Annotated[
        list[str] | None,
        typer.Option(
            metavar="PATTERN",
            help="A file whose identity is in doubt was fed: skip as many rows as were read.",
        ),
    ] = None,
    dry_run: Annotated[
        Path | None,
        typer.Option(
            metavar="JOB.toml", help="Use no cluster: print the count and digest of this job's batches."
        ),
    ] = None,
    csv_options: CsvOptions = DEFAULT_CSV_OPTIONS,
    text_column: TextColumnOption = None,
    is_json: JsonOption = False,
) -> None:
    """Submit batches made from CSV rows. Run it again to resume, with no batch repeated or skipped."""
    from livestage.feed.batch_sizes import LoggedSizes, parse_batch_range
    from livestage.feed.batchers import Batcher
    from livestage.feed.file_identity import Declarations
    from livestage.feed.model_updates import ModelTracker, check_model_code
    from livestage.feed.read_log import ReadLog
    from livestage.feed.sources import open_source
    from livestage.feed.stream_feed import resume_feed
    from livestage.feed.submission import BatchReceiver, Submitter, feed_steps
    from livestage.forecasting.batcher import create_batcher
    from livestage.protocol.config_files import load_config
    from livestage.protocol.job import JobConfig

    path = source or data
    if path is None or (source and data):
        raise InvalidInputError("expected one source: a CSV file, a directory, or - for standard input")
    if follow and steps:
        raise InvalidInputError(f"--steps {steps} needs all data first, so it excludes --follow")
    if not 0 < train_fraction <= 1 or (train_fraction != 1 and not steps):
        raise InvalidInputError(
            f"--train-fraction is {train_fraction}, expected a value in (0, 1] with --steps"
        )
    if (stated_ranges := list(map(parse_batch_range, earlier_batches or ()))) and not steps:
        raise InvalidInputError("--earlier-batches applies only with --steps")
    is_producer_stated = producer is not None
    producer = get_default_producer(path, bool(steps)) if producer is None else producer
    if not re.fullmatch(PRODUCER_PATTERN, producer):
        raise InvalidInputError(f"--producer is {producer!r}, expected a match of {PRODUCER_PATTERN}")
    csv_options = msgspec.structs.replace(csv_options, text_columns=tuple(text_column or ()))
    opened_source = open_source(path)
    gc.set_threshold(GC_THRESHOLD)

    with contextlib.ExitStack() as resources:
        receiver: BatchReceiver
        logs: list[ReadLog] = []
        end_sequences: dict[Path, int | None] = {}
        size_paths: list[Path] = []
        revision, has_earlier_model = 0, False
        if dry_run is not None:
            job, client = load_config(dry_run, JobConfig), None
            receiver = digests = DigestReceiver()
        else:
            receiver = client = resources.enter_context(create_client(config, timeout))
            report_missing_leader(client, timeout)
            manifest = client.get_current_manifest()
            check_model_code(manifest)
            job, revision = manifest.config, manifest.revision or 0
            root = state_directory or get_default_state_directory()
            check_resubmission(client, manifest, root, producer, is_producer_stated)
            marker_path = root / manifest.job_id / (producer + STEPS_MARKER_SUFFIX)
            job_ids = (manifest.job_id, *client.get_predecessor_job_ids())
            size_paths = [root / job_id / (producer + BATCH_SIZES_SUFFIX) for job_id in job_ids]
            has_earlier_model = revision > 0 or len(job_ids) > 1
            if not steps:
                # The lock precedes the query, so that no earlier feed still advances the sequence number.
                end_sequences = list_read_logs(client, manifest.job_id, root, producer)
                logs = [resources.enter_context(ReadLog(log_path)) for log_path in end_sequences]
        notices = Notices()

        def batcher_factory(job: JobConfig = job) -> Batcher:
            batcher = create_batcher(job, csv_options, rows_per_batch, seed, notices)
            batcher.may_columns_differ = has_earlier_model
            return batcher

        def track_updates(batcher: Batcher) -> None:
            if client is not None:
                tracker = ModelTracker(manifest, client.get_current_manifest, batcher, batcher_factory)
                submitter.refresh_model = tracker.refresh_model

        on_progress = ProgressPrinter().print_progress if client else lambda _: None
        submitter = Submitter(receiver, producer, print_notice, period, timeout, on_progress)
        progress = submitter.progress
        if progress.resumed_sequence:
            print_notice(f"producer {producer!r} resumes after batch {progress.resumed_sequence}")

        if steps:
            can_rebuild = client is None or (
                update_steps_marker(client, marker_path, get_batch_revision(manifest), progress)
                and not is_last_batch_inherited(client, progress)
            )
            track_updates(batcher := batcher_factory())
            feed_steps(
                opened_source,
                batcher,
                submitter,
                steps,
                train_fraction,
                can_rebuild,
                size_paths,
                lambda: read_logged_sizes(client, progress) if client else LoggedSizes(),
                stated_ranges,
            )
        else:
            declarations = Declarations(new_file or (), continue_file or ())
            feed = resume_feed(
                opened_source,
                batcher_factory,
                submitter,
                logs,
                discard_removed,
                revision,
                declarations,
                follow,
                end_sequences,
            )
            track_updates(feed.batcher)
            feed.run(follow)
            feed.batcher.check_usable(str(path))
            if row_count := feed.batcher.waiting_row_count:
                print_notice(f"the last {row_count} rows await a full batch of {feed.batcher.rows_per_batch}")
        if wait and client is not None:
            status = client.get_status()
            # After an upgrade or in a successor, the last batch's step is unknown until one is submitted.
            # A committed step is not read, since it can be trimmed.
            if (step := progress.last_step or status.tail) > status.head:
                print_notice(f"waiting for step {step} to commit")
                client.wait_for_commit(step)

    if client is None:
        count, digest = progress.last_sequence, digests.hasher.hexdigest(16)
        if is_json:
            print_json({"batch_count": count, "digest": digest})
        else:
            print(f"{count} batches, digest {digest}")
    elif is_json:
        print_json(dataclasses.asdict(progress))
    else:
        count = progress.last_sequence - progress.resumed_sequence
        last_batch = f" Batch {progress.last_sequence} is step {progress.last_step}."
        print(f"Submitted {count} batches.{last_batch if progress.last_step else ''}")
