"""`livestage update`."""

import sys
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import escape_text, print_json, show_progress
from livestage.client.updates import DEFAULT_UPDATE_TIMEOUT_S, apply_manifest, wait_for_checkpoints
from livestage.protocol.config_files import load_config
from livestage.protocol.job import JobConfig
from livestage.protocol.revisions import describe_changes

app = typer.Typer()


@app.command()
def update_job(
    job_file: Annotated[Path, typer.Argument(metavar="JOB.toml", help="The job's new configuration.")],
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Try the model on this host, and only print the differences.")
    ] = False,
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
            )
        changes, step = describe_changes(current, revised), None
        if not is_json:
            print(escape_text("\n".join(changes)) or "The job has this configuration and code.", flush=True)
        if changes and not is_dry_run:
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
        print_json({"changes": changes, "revision": number, "step": step})
    elif step is not None:
        print(f"Revision {revised.revision} applies from step {step}.")
