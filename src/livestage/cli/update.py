"""`livestage update`."""

import signal
import sys
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, WorkDirectoryOption, create_client
from livestage.cli.output import escape_text, print_json, show_phases, show_progress
from livestage.client import Client
from livestage.client.updates import DEFAULT_UPDATE_TIMEOUT_S, apply_manifest, wait_for_checkpoints
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobConfig, JobManifest
from livestage.protocol.revisions import describe_changes
from livestage.protocol.state import StateImage
from livestage.protocol.text import format_names

if TYPE_CHECKING:
    from livestage.client.splits import SplitResult

app = typer.Typer()


def _change_split(
    client: Client,
    revised: JobManifest,
    allows_missing: bool,
    is_dry_run: bool,
    work_directory: Path | None,
    timeout_s: float,
) -> "SplitResult | None":
    """A first conversion, while training continues, finds most errors without a pause."""
    from livestage.client.splits import UnknownSplitError, apply_split
    from livestage.replay.splits import open_converter

    def create_images(version: int | None) -> list[StateImage]:
        converter.snapshot.unlink(missing_ok=True)
        if version not in (None, step := client.export_snapshot(converter.snapshot, full_state=True)):
            raise LivestageError(f"the job has continued from step {version} to {step}; repeat the command")
        return converter.create_images()

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory(prefix="livestage-update-", dir=work_directory) as directory,
        open_converter(revised, Path(directory).absolute() / "state.safetensors") as converter,
        show_phases() as show_phase,
    ):
        try:
            show_phase("Trying the conversion", 0, 1)
            if new_names := converter.check_tensors(create_images(None), allows_missing):
                print(escape_text(f"New tensors: {format_names(new_names)}"), file=sys.stderr)
            return None if is_dry_run else apply_split(client, revised, create_images, timeout_s, show_phase)
        except (LivestageError, OSError, KeyboardInterrupt) as error:
            if not isinstance(error, UnknownSplitError):
                print("The update was not applied, and the job continues as it was.", file=sys.stderr)
            raise


@app.command()
def update_job(
    job_file: Annotated[Path, typer.Argument(metavar="JOB.toml", help="The job's new configuration.")],
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Try the model on this host, and only print the differences.")
    ] = False,
    allows_missing: Annotated[
        bool, typer.Option("--initialize-missing", help="Start new tensors from their built values.")
    ] = False,
    work_directory: WorkDirectoryOption = None,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, help="Seconds to wait for the workers to load the new code.")
    ] = DEFAULT_UPDATE_TIMEOUT_S,
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Change the code or the settings of the running job. Run it with the new packages installed."""
    job = load_config(job_file, JobConfig)
    with create_client(config) as client:
        current = client.get_current_manifest()
        with show_progress("Trying each stage") as update_progress:
            from livestage.compute.manifest import build_revised_manifest

            revised = build_revised_manifest(
                current,
                job,
                lambda stage: update_progress(stage + 1, job.stage_count),
                allows_missing,
            )
        changes, step, pause_s = describe_changes(current, revised), None, None
        if not is_json:
            print(escape_text("\n".join(changes)) or "The job has this configuration and code.", flush=True)
        if changes and revised.has_new_split:
            if result := _change_split(
                client, revised, allows_missing, is_dry_run, work_directory, timeout_s
            ):
                step, pause_s = result
        elif changes and not is_dry_run:
            worker_count = len(client.get_status().workers)
            with show_progress("Loading on the workers") as update_progress:
                step = apply_manifest(
                    client,
                    revised,
                    timeout_s,
                    lambda waiting: update_progress(worker_count - len(waiting), worker_count),
                )
        # Without changes, this command can be the repeat of one that was interrupted while it waited.
        if not is_dry_run and not wait_for_checkpoints(client, timeout_s):
            message = "Some holders have no checkpoint of the new revision yet. Keep the old packages."
            print(message, file=sys.stderr)
    if is_json:
        number = (current if step is None else revised).revision or 0
        print_json(
            {"changes": changes, "revision": number, "step": step}
            | ({"pause_s": pause_s} if revised.has_new_split else {})
        )
    elif step is not None:
        print(f"Revision {revised.revision} applies from step {step}.")
        if pause_s is not None:
            print(f"Training paused for {pause_s:.1f} s.")
        elif revised.has_new_split:
            print("Some new stages have no two holders yet. See `livestage status`.", file=sys.stderr)
