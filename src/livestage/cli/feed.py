"""`livestage feed`: submits batches from files, standard input or a URL."""

import contextlib
import dataclasses
import os
import re
import tempfile
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from livestage.cli.csv_options import DEFAULT_SCHEMA, add_csv_options
from livestage.cli.feed_restart import restart_after_restore
from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import print_json
from livestage.feed.files.names import remove_compression_suffix
from livestage.feed.locations import SOURCE_HELP, Location, parse_location
from livestage.feed.notices import Notices, print_notice
from livestage.feed.schema import Schema
from livestage.protocol.api import PRODUCER_PATTERN, ProducerResponse
from livestage.protocol.batches import decode_batch, encode_batch, validate_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.revisions import get_batch_revision

if TYPE_CHECKING:
    from livestage.client.client import Client
    from livestage.feed.batcher import Batcher
    from livestage.feed.proposer.proposal import SeriesProposer
    from livestage.feed.source import Lag
    from livestage.feed.submission import FeedProgress
    from livestage.protocol.job import JobConfig, JobManifest, TensorSchema

STEPS_MARKER_SUFFIX = ".steps"
"""An empty file that records a `--steps` producer for `check_resubmission`."""
PRODUCER_SUFFIXES = (".sqlite", ".jsonl", STEPS_MARKER_SUFFIX)
PROGRESS_INTERVAL_S = 2.0
MAX_STEPS_PER_SECOND = 1000

app = typer.Typer()


class DigestReceiver:
    """The `BatchReceiver` of a dry run. It checks each batch as a coordinator does."""

    def __init__(self, batch_schema: "dict[str, TensorSchema] | None") -> None:
        import blake3

        self.hasher = blake3.blake3()
        self._batch_schema = batch_schema

    def get_producer(self, producer: str) -> ProducerResponse:
        return ProducerResponse(0)

    def submit_batch(self, batch: bytes, producer: str, sequence: int, timeout_s: float | None) -> int:
        if self._batch_schema is not None:
            validate_batch(batch, self._batch_schema)
        self.hasher.update(encode_batch(decode_batch(batch)))  # The cursor has the names of files.
        return sequence


def compute_batch_schema(job: "JobConfig") -> "dict[str, TensorSchema] | None":
    """The built-in forecaster's batches come from its options, and its dry run needs no PyTorch."""
    from livestage.forecasting.options import FORECASTER_MODEL

    if job.model == FORECASTER_MODEL:
        return None
    from livestage.compute.check.trial import create_batch_schema
    from livestage.compute.model import load_model

    model = load_model(job)
    return create_batch_schema(model, encode_batch(model.create_example_batch()))


class ProgressPrinter:
    def __init__(self) -> None:
        self._next_print_time = 0.0

    def print_progress(self, progress: "FeedProgress", lag: "Lag | None") -> None:
        if time.monotonic() >= self._next_print_time:
            self._next_print_time = time.monotonic() + PROGRESS_INTERVAL_S
            suffix = f", and the source's lag is {lag}" if lag else ""
            print_notice(f"batch {progress.last_sequence} is step {progress.last_step}{suffix}")


def parse_batch_range(text: str) -> tuple[int, int]:
    if not (match := re.fullmatch(r"([1-9][0-9]{0,17})x([1-9][0-9]{0,17})", text)):
        raise InvalidInputError(f"--earlier-batches is {text!r}, expected COUNTxROWS, such as 100x32")
    return int(match[1]), int(match[2])


def get_default_producer(source: Location, is_fixed: bool) -> str:
    """Use only the source's last name, so that data that is moved or compressed is not fed twice."""
    name = Path(os.path.abspath(source)).name if isinstance(source, Path) else source.name
    name = "stdin" if str(source) == "-" else remove_compression_suffix(name)
    return f"{'steps' if is_fixed else 'feed'}-{re.sub(r'[^A-Za-z0-9._-]', '_', name)}"[:64]


@contextlib.contextmanager
def open_default_state_directory() -> Iterator[Path]:
    """A container may have no writable home. The job has the feed's position, so no row is fed twice."""
    if base := os.environ.get("XDG_STATE_HOME"):
        yield Path(base) / "livestage" / "feed"
        return
    with contextlib.ExitStack() as resources:
        try:
            (path := Path.home() / ".local" / "state" / "livestage" / "feed").mkdir(
                parents=True, exist_ok=True
            )
        except (OSError, RuntimeError) as error:
            print_notice(
                f"the state is temporary, so a restart rereads the source: {error}; see --state-directory"
            )
            path = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="livestage-feed-")))
        yield path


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
    from weights that are no export need not be a successor, so there the producer need not be stated.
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
        for suffix in PRODUCER_SUFFIXES
        for path in state_directory.glob(f"*/{producer}{suffix}")
    )
    is_new_input = not is_in_other_job and (is_producer_stated or not is_export)
    if not is_new_input and not last_sequence:
        raise InvalidInputError(
            f"this job continues another job's state, and producer {producer!r} may have fed these rows "
            "there. Run `livestage log resubmit` first. To train on this source from its start, pass a "
            "--producer that no earlier job had"
        )


def list_state_paths(
    client: "Client", job_id: str, state_directory: Path, producer: str
) -> list[tuple[Path, int | None]]:
    """See `StreamOptions.state_paths`."""
    from livestage.feed.state import STATE_SUFFIX

    job_ids = client.get_predecessor_job_ids()
    sequences = dict(zip(job_ids, client.get_predecessor_sequences(producer), strict=False))
    return [
        (state_directory / key / f"{producer}{STATE_SUFFIX}", sequences.get(key))
        for key in (job_id, *job_ids)
    ]


def iterate_cursors(client: "Client", producer: str) -> Iterator[str]:
    """Yield the producer's cursors in the job's log, which only an operator's certificate may read."""
    from livestage.client.errors import AccessDeniedError
    from livestage.feed.cursors import list_cursors

    try:
        step, status = client.get_log_info().first_step, client.get_status()
        if status.tail > status.head:
            print_notice(f"waiting for step {status.tail} to commit")
            client.wait_for_commit(status.tail)
        while step <= status.tail:
            for record, batch in (entries := client.get_log_entries(step, status.tail)):
                if record.batch.producer == producer:
                    yield from list_cursors(batch)
            step += len(entries)
    except AccessDeniedError:
        print_notice("this certificate may not read the job's log. Run the feed once with an operator's")


def select_proposer(batcher: "Batcher", stated: Schema, job: "JobConfig") -> "SeriesProposer | None":
    from livestage.feed.batcher import SeriesBatcher
    from livestage.forecasting.proposal import propose_series

    if isinstance(batcher, SeriesBatcher):
        return propose_series
    keys = (
        stated.time_column,
        stated.id_columns,
        stated.value_columns,
        stated.counter_columns,
        stated.file_id,
    )
    if any(key is not None for key in keys):
        raise InvalidInputError(
            "--time-column, --id-column, --value-column, --counter-column and --merge-files apply to the "
            f"built-in forecaster and a WindowModel, but the job's model is {job.model!r}, whose build_batch "
            "selects columns"
        )
    return None


def create_job_batcher(
    job: "JobConfig", rows_per_batch: int | None, seed: int, notices: Notices, has_earlier_model: bool
) -> "Batcher":
    from livestage.feed.row_batcher import RowBatcher
    from livestage.forecasting.batcher import create_batcher

    if isinstance(batcher := create_batcher(job, rows_per_batch, seed, notices), RowBatcher):
        batcher.may_columns_differ = has_earlier_model
    return batcher


def adopt_trained_order(batcher: "Batcher", client: "Client", producer: str | None = None) -> None:
    """A producer that has batches keeps its own order, so that it builds the same ones again."""
    from livestage.feed.row_batcher import RowBatcher
    from livestage.feed.trained_order import decode_trained_order, fetch_trained_order

    if not isinstance(batcher, RowBatcher):
        return
    if producer is not None and (last := client.get_producer(producer)).last_sequence:
        batcher.trained_order = decode_trained_order(last.cursor)
    else:
        batcher.trained_order = fetch_trained_order(client)


@app.command()
@add_csv_options
@restart_after_restore
def feed_batches(
    source: Annotated[str | None, typer.Argument(help=SOURCE_HELP)] = None,
    config: ConfigOption = None,
    data: Annotated[str | None, typer.Option(help="The source, as an option.")] = None,
    follow: Annotated[
        bool, typer.Option("--follow", "-f", help="Keep reading new rows and new files.")
    ] = False,
    steps: Annotated[
        int | None, typer.Option(min=1, help="Read all data first, then submit this many batches from it.")
    ] = None,
    train_fraction: Annotated[float, typer.Option(help="With --steps: use only this leading share.")] = 1.0,
    rows_per_batch: Annotated[
        int | None, typer.Option(min=1, help="Rows per batch. Default: the rows of the example batch.")
    ] = None,
    earlier_batches: Annotated[
        list[str] | None,
        typer.Option(
            metavar="COUNTxROWS", help="With --steps: an earlier release's batch sizes, if the feed asks."
        ),
    ] = None,
    seed: Annotated[int, typer.Option(min=0, help="Forecaster: the seed that draws the windows.")] = 0,
    period: Annotated[float, typer.Option(min=0, max=86400, help="Minimum seconds between batches.")] = 0.0,
    steps_per_second: Annotated[
        float | None,
        typer.Option(help="Forecaster, with --follow: draw batches at this rate, however many rows arrive."),
    ] = None,
    timeout: Annotated[
        float | None, typer.Option(min=1, help="Fail if a batch is blocked this many seconds. Default: wait.")
    ] = None,
    wait: Annotated[bool, typer.Option("--wait", help="Exit only when the last batch is committed.")] = False,
    producer: Annotated[
        str | None, typer.Option(help="The name under which batches are counted. Default: from the source.")
    ] = None,
    state_directory: Annotated[
        Path | None, typer.Option(help="Holds the state file. Default: $XDG_STATE_HOME/livestage/feed.")
    ] = None,
    discard_removed: Annotated[
        bool,
        typer.Option(
            "--discard-removed", help="Drop the rows that were read from deleted files but not submitted."
        ),
    ] = False,
    forget_positions: Annotated[
        bool, typer.Option("--forget-positions", help="Continue without lost positions, if the feed asks.")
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
    metrics_port: Annotated[
        int | None,
        typer.Option(min=1, max=65535, help="Serve the lag to Prometheus on this port of 127.0.0.1."),
    ] = None,
    dry_run: Annotated[
        Path | None,
        typer.Option(
            metavar="JOB.toml", help="Use no cluster: print the count and digest of this job's batches."
        ),
    ] = None,
    stated_schema: Schema = DEFAULT_SCHEMA,
    is_json: JsonOption = False,
) -> None:
    """Submit batches made from rows. Run it again to resume, with no batch repeated or skipped."""
    from livestage.feed.files.csv_input import ReadOptions
    from livestage.feed.files.identity import Declarations
    from livestage.feed.files.opening import check_path, open_source
    from livestage.feed.migration import migrate_steps
    from livestage.feed.model_updates import ModelTracker, check_model_code
    from livestage.feed.producer import StreamOptions, feed_stream, open_state
    from livestage.feed.steps import FixedBatches, feed_steps
    from livestage.feed.stream import ResumeOptions
    from livestage.feed.submission import BatchReceiver, Submitter
    from livestage.protocol.config_files import load_config
    from livestage.protocol.job import JobConfig

    if not (text := source or data) or (source and data):
        raise InvalidInputError("expected one source: a file, a directory, a URL, or - for standard input")
    path = parse_location(text)
    if follow and steps:
        raise InvalidInputError(f"--steps {steps} needs all data first, so it excludes --follow")
    if steps_per_second is not None and not (
        follow and 0 < steps_per_second <= MAX_STEPS_PER_SECOND and not (rows_per_batch or period)
    ):
        raise InvalidInputError(
            f"--steps-per-second is {steps_per_second}, expected a value in (0, {MAX_STEPS_PER_SECOND}] with "
            "--follow, and without --rows-per-batch and --period"
        )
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
    check_path(path)

    with contextlib.ExitStack() as resources:
        receiver: BatchReceiver
        state_paths: list[tuple[Path, int | None]] = []
        resume_options, has_earlier_model = ResumeOptions(discard_removed, forget_positions), False
        if dry_run is not None:
            job, client = load_config(dry_run, JobConfig), None
            receiver = digests = DigestReceiver(compute_batch_schema(job))
        else:
            receiver = client = resources.enter_context(create_client(config, timeout))
            report_missing_leader(client, timeout)
            manifest = client.get_current_manifest()
            check_model_code(manifest)
            job = manifest.config
            root = state_directory or resources.enter_context(open_default_state_directory())
            check_resubmission(client, manifest, root, producer, is_producer_stated)
            state_paths = list_state_paths(client, manifest.job_id, root, producer)
            has_earlier_model = bool(manifest.revision) or len(state_paths) > 1
            resume_options = resume_options._replace(
                iterate_cursors=partial(iterate_cursors, client, producer)
            )
        create_batcher = partial(
            create_job_batcher,
            rows_per_batch=rows_per_batch,
            seed=seed,
            notices=Notices(),
            has_earlier_model=has_earlier_model,
        )
        batcher = create_batcher(job)
        stated_schema = batcher.extend_schema(stated_schema)
        proposer = select_proposer(batcher, stated_schema, job)
        state = resources.enter_context(open_state([] if steps else state_paths))
        on_progress = ProgressPrinter().print_progress if client else lambda *_: None
        submitter = Submitter(receiver, producer, print_notice, period, timeout, on_progress)
        if metrics_port is not None:
            from livestage.feed.metrics import serve_metrics

            resources.enter_context(serve_metrics(submitter, metrics_port))
        if client is not None:
            if steps or submitter.resumed_cursor is None:  # A stream restores its own order.
                adopt_trained_order(batcher, client, producer)
            tracker = ModelTracker(manifest, client.get_current_manifest, batcher, create_batcher)
            submitter.refresh_model = tracker.refresh_model
        if (progress := submitter.progress).resumed_sequence:
            print_notice(f"producer {producer!r} resumes after batch {progress.resumed_sequence}")

        if steps:
            paths = [state_path for state_path, _ in state_paths]
            for marker_path in (item.with_suffix(STEPS_MARKER_SUFFIX) for item in paths[:1]):
                with contextlib.suppress(OSError):  # `--steps` also runs without a writable directory.
                    marker_path.parent.mkdir(parents=True, exist_ok=True)
                    marker_path.touch()
            opened_source = open_source(path, stated_schema, batcher.notices, proposer)
            batches = FixedBatches(opened_source, batcher, train_fraction)
            is_updated = client is not None and (len(paths) > 1 or get_batch_revision(manifest) > 0)
            stop = migrate_steps(batches, submitter, paths, stated_ranges, is_updated)
            feed_steps(batches, submitter, steps, tracker.describe_model if client else str, stop)
        else:
            declarations = Declarations(tuple(new_file or ()), tuple(continue_file or ()))
            reading = ReadOptions(proposer, follow, declarations)
            options = StreamOptions(stated_schema, reading, resume_options, state_paths, steps_per_second)
            stream = feed_stream(path, batcher, submitter, state, options)
            if row_count := stream.finish_run():
                print_notice(f"the last {row_count} rows await a full batch of {batcher.rows_per_batch}")
        if wait and client is not None:
            status = client.get_status()
            # The step of an earlier run's last batch is unknown.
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
