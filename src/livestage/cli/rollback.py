"""`livestage rollback`."""

import signal
import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from livestage.cli.options import ConfigOption, JsonOption, WorkDirectoryOption, create_client, parse_steps
from livestage.cli.output import print_json, show_phases
from livestage.protocol.errors import InvalidInputError, LivestageError

app = typer.Typer()


@app.command()
def roll_back_job(
    to_step: Annotated[int, typer.Option(min=0, help="The step from whose state training continues.")],
    retrained: Annotated[
        list[str] | None,
        typer.Option("--retrain", metavar="FIRST-LAST", help="Train on these later steps' batches again."),
    ] = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask first.")] = False,
    from_snapshot: Annotated[
        Path | None, typer.Option(help="Replay from this full-state export, of that step or an earlier one.")
    ] = None,
    work_directory: WorkDirectoryOption = None,
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Continue the job from an earlier step's state. Run it on a host that has the model's packages."""
    with create_client(config) as client:
        status = client.get_status()
        if to_step > status.head:
            raise InvalidInputError(f"--to-step {to_step}: the last committed step is {status.head}")
        if to_step < (base_step := client.get_log_info().base_step or 0):
            raise InvalidInputError(f"--to-step {to_step}: the log was trimmed up to step {base_step}")
        if to_step < status.split_step:
            raise InvalidInputError(
                f"--to-step {to_step}: the job has a new split from step {status.split_step}"
            )
        ranges = [
            parse_steps("--retrain", text, range(to_step + 1, status.head + 1)) for text in retrained or ()
        ]
        if not is_confirmed:
            question = (
                f"Discard what job {status.job_name!r} has learned in steps {to_step + 1} to {status.head}, "
                "and skip the batches that are queued when the rollback starts?"
            )
            typer.confirm(question, abort=True, err=True)
        from livestage.client import rollback

        for signal_number in (signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(signal_number) == signal.SIG_DFL:
                signal.signal(signal_number, signal.default_int_handler)
        steps, batch_count, waiting_count = range(0), 0, 0

        def record_waiting_count(count: int) -> None:
            nonlocal waiting_count
            waiting_count = count
            report_progress("Queueing batches", batch_count - count, batch_count)

        try:
            from livestage.replay.load_trial import check_images_load
            from livestage.replay.recovery import rebuild_states

            with show_phases() as report_progress:
                manifest = client.get_current_manifest()
                ranges = rollback.check_retrained_steps(client, manifest, ranges)
                batch_count = waiting_count = sum(map(len, ranges))
                images = rebuild_states(
                    client, to_step, from_snapshot, work_directory, report_progress
                ).images
                check_images_load(manifest, to_step, images)
                steps = rollback.restore_images(
                    client,
                    to_step,
                    images,
                    manifest.revision or 0,
                    ranges,
                    partial(report_progress, "Loading"),
                )
                if not is_json:
                    print(
                        f"Step {steps.start} has the state of step {to_step}. "
                        f"Training continues at step {steps.stop}.",
                        flush=True,
                    )
                if batch_count:
                    rollback.wait_for_retraining(client, steps.start, record_waiting_count)
        except (rollback.UnknownOutcomeError, rollback.RetrainingSkippedError):
            raise
        except (LivestageError, OSError, KeyboardInterrupt):
            if not steps:  # Otherwise the leader queues the remaining batches without this command.
                print("The rollback was not applied, and the job is unchanged.", file=sys.stderr)
                raise
    if is_json:
        print_json(
            {"step": steps.start, "last_skipped_step": steps[-1], "retrained_batch_count": batch_count}
        )
    elif waiting_count:
        print(
            f"{batch_count} batches are trained on again. The leader adds the last {waiting_count} to the "
            "queue as it has space; `livestage status` counts them."
        )
    elif retrained:
        print(f"{batch_count} batches were submitted again.")
