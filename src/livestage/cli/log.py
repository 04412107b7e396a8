"""`livestage log`."""

import contextlib
import datetime
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.cli.import_options import AcceptLossOption, SubmitUnknownOption, create_policy, print_omissions
from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import escape_text, format_table, print_json, show_progress
from livestage.protocol.errors import InvalidInputError, LivestageError

if TYPE_CHECKING:
    from livestage.client.log_sources import LogSource
    from livestage.protocol.job import JobManifest
    from livestage.protocol.records import CommitRecord

app = typer.Typer(
    no_args_is_help=True, help="Show, verify, copy or trim the step log, or resubmit its batches."
)

_LogDirectoryArgument = Annotated[
    Path | None,
    typer.Argument(metavar="[LOG_DIR]", help="A copy of the log. Default: the running cluster's."),
]
_TimeoutOption = Annotated[float, typer.Option("--timeout", min=0, help="Seconds to wait for a coordinator.")]
DEFAULT_TIMEOUT_S = 5.0


def check_initial_state(manifest: "JobManifest", snapshot: Path) -> None:
    """Raise unless `snapshot` gives the job's version 0. This imports PyTorch and the model."""
    try:
        from livestage.compute.manifest import create_initial_image

        for stage in range(len(manifest.stages)):
            create_initial_image(manifest, stage, snapshot)
    except (ImportError, LivestageError) as error:
        raise LivestageError(
            f"the steps are intact, but {snapshot.name} is not verified: {error}. An earlier release stored "
            "no checksum of it, so only the job's first model code can tell whether it is damaged. Install "
            "that code, or replace the file by a full-state export with `livestage log trim`"
        ) from error


@contextlib.contextmanager
def _open_sources(
    log_directory: Path | None, config: Path | None, timeout_s: float, is_every_replica: bool
) -> Iterator[Iterable["LogSource"]]:
    from livestage.client.log_sources import ClusterLog, DirectoryLog, iterate_cluster_logs

    if log_directory is not None:
        yield [DirectoryLog(log_directory, check_initial_state)]
        return
    with create_client(config, timeout_s) as client:
        if is_every_replica:
            yield iterate_cluster_logs(client, check_initial_state)
        else:
            yield [ClusterLog(client, check_initial_state)]


@app.command("show")
def show_log(
    log_directory: _LogDirectoryArgument = None,
    config: ConfigOption = None,
    first_step: Annotated[
        int | None, typer.Option("--from", min=1, help="The first step. Default: the newest steps.")
    ] = None,
    limit: Annotated[int, typer.Option(min=1, max=100_000, help="The number of steps.")] = 20,
    timeout_s: _TimeoutOption = DEFAULT_TIMEOUT_S,
    is_json: Annotated[bool, typer.Option("--json", help="Print one JSON object per step.")] = False,
) -> None:
    """List committed steps, with the operator commands that took effect at each."""
    import msgspec

    from livestage.protocol.schedule import get_shard_microbatches
    from livestage.protocol.summaries import summarize_commit

    rows = []
    with _open_sources(log_directory, config, timeout_s, is_every_replica=False) as (source,):
        steps = source.get_steps()
        if first_step is not None and first_step < steps.start:
            raise InvalidInputError(
                f"--from {first_step}: the log is trimmed, and starts at step {steps.start}"
            )
        for step in steps[-limit:] if first_step is None else steps[first_step - steps.start :][:limit]:
            record = source.read_record(step)
            if is_json:
                controls = [msgspec.structs.asdict(control) for control in record.controls]
                extra = {"learning_rate_scale": record.spec.learning_rate_scale, "controls": controls}
                shards = range(record.spec.shard_count)
                extra["shard_sizes"] = [len(get_shard_microbatches(record.spec, shard)) for shard in shards]
                print_json(msgspec.structs.asdict(summarize_commit(record)) | extra)
            else:
                rows.append(_format_record(record))
    if not is_json:
        print(format_table(("STEP", "COMMITTED (UTC)", "BATCH", "ROWS", "LOSS", "HASH", "NOTES"), rows))


def _format_record(record: "CommitRecord") -> tuple[object, ...]:
    from livestage.protocol.summaries import summarize_commit

    summary = summarize_commit(record)
    notes = [
        control.kind.value + ("" if control.value is None else f" {control.value:g}")
        for control in record.controls
    ]
    if summary.origin is not None:
        notes.append(f"origin {summary.origin.producer}#{summary.origin.sequence}")
    return (
        record.step,
        f"{datetime.datetime.fromtimestamp(record.committed_unix_s, datetime.UTC):%Y-%m-%d %H:%M:%S}",
        f"{summary.producer}#{summary.sequence}",
        record.batch.row_count,
        "-" if summary.loss is None else f"{summary.loss:.6g}",
        summary.record_hash[:12],
        ", ".join(notes if summary.is_update_applied else [*notes, "no update"]),
    )


@app.command("verify")
def verify_log(
    log_directory: _LogDirectoryArgument = None,
    config: ConfigOption = None,
    timeout_s: _TimeoutOption = DEFAULT_TIMEOUT_S,
    is_json: JsonOption = False,
) -> None:
    """Check the manifest, batches, hash chain and snapshots of every coordinator's log, or of LOG_DIR.

    A log that lacks committed steps fails, and so does a job that has lost acknowledged data.
    It recomputes no step: `livestage replay` does that.
    """
    from livestage.client.log_sources import verify_sources

    with (
        _open_sources(log_directory, config, timeout_s, is_every_replica=True) as sources,
        show_progress("Verifying") as update_progress,
    ):
        results = verify_sources(sources, update_progress)
    if is_json:
        print_json(results)
    else:
        for result in results:
            steps = f"steps {result.first_step} to {result.last_step}" if result.last_step else "no steps"
            print(escape_text(f"{result.name}: {result.problem or f'intact, {steps}'}"))
    raise typer.Exit(int(any(result.problem for result in results)))


@app.command("copy")
def copy_log(
    output_directory: Annotated[Path, typer.Argument(metavar="LOG_DIR", help="A new or empty directory.")],
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Copy the log up to the head, with all that `livestage replay` needs."""
    from livestage.storage.initial_snapshot import has_initial_snapshot_digest
    from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE

    with create_client(config) as client, show_progress("Copying steps") as update_progress:
        head = client.copy_log(output_directory, update_progress)
        if (output_directory / INITIAL_SNAPSHOT_FILE).exists() and not has_initial_snapshot_digest(
            client.get_manifest()
        ):
            print(
                f"An earlier release stored no checksum of {INITIAL_SNAPSHOT_FILE}. Run `livestage log "
                "verify` on the copy, with the job's first model code.",
                file=sys.stderr,
            )
    if is_json:
        print_json({"head": head, "path": str(output_directory)})
    else:
        print(f"Copied the log up to step {head} to {output_directory}")


@app.command("trim")
def trim_log(
    snapshot: Annotated[Path, typer.Argument(help="A file from `livestage export --full-state`.")],
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Store a snapshot on every coordinator, and delete all but the last 2,048 steps before it.

    The deleted batches cannot be restored. Run `livestage log copy` first to keep them.
    """
    with create_client(config) as client, show_progress("Coordinators trimmed") as update_progress:
        first_step = client.trim_log(snapshot, update_progress)
    if is_json:
        print_json({"first_step": first_step})
    else:
        print(f"The log has the snapshot, and now starts at step {first_step}.")


@app.command("resubmit")
def resubmit_batches(
    data_directories: Annotated[
        list[Path],
        typer.Argument(metavar="DATA_DIR...", help="Each old coordinator's data directory."),
    ],
    snapshot: Annotated[
        Path,
        typer.Option(
            "--after-snapshot", help="The full-state export of the step that this job started from."
        ),
    ],
    coordinator_count: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="The old job's, for directories of version 0.1. Default: this job's, and at least 3.",
        ),
    ] = None,
    is_loss_accepted: AcceptLossOption = False,
    submitted_steps: SubmitUnknownOption = None,
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Submit a stopped job's batches after a snapshot to its successor. Repeating it submits none twice."""
    from livestage.client import resubmission
    from livestage.client.stopped_job import StoppedJob

    policy = create_policy(is_loss_accepted, submitted_steps)
    with create_client(config) as client:
        job = StoppedJob(data_directories, coordinator_count or max(3, len(client.config.coordinators)))
        if (gap := job.find_gap()) is not None:
            policy.report_damage(gap)
        plan = resubmission.plan_resubmission(job, snapshot, policy)
        with show_progress("Submitting batches") as update_progress:
            resubmission.submit_batches(client, plan, update_progress)
    batch_count = len(plan.list_submitted_records())
    print_omissions(policy)
    if is_json:
        print_json({"batch_count": batch_count})
    else:
        quantity = (
            f"{batch_count} intact"
            if policy.losses or policy.skipped_steps
            else f"all {batch_count} remaining"
        )
        print(f"This job has accepted {quantity} batches of job {job.manifest.job_id}.")
