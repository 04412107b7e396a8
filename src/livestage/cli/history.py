"""`livestage history`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.cli.import_options import AcceptLossOption, SubmitUnknownOption, create_policy, print_omissions
from livestage.cli.options import ConfigOption, JsonOption, create_client
from livestage.cli.output import escape_text, format_table, print_json

if TYPE_CHECKING:
    from livestage.protocol.witness import HistorySummary

app = typer.Typer(no_args_is_help=True, help="Choose between two histories of a job, and keep all batches.")


@app.command("show")
def show_histories(config: ConfigOption = None, is_json: JsonOption = False) -> None:
    """List what each coordinator has on its disk. It needs no leader."""
    from livestage.client.histories import collect_all_summaries

    with create_client(config) as client:
        summaries = collect_all_summaries(client.config)
    if is_json:
        print_json(summaries)
        return
    print(_format_summaries(summaries))
    if any(summary.has_conflict and not summary.is_behind_log for summary in summaries):
        print(
            "\nFirst start every node that still has its disk. If the problem remains, "
            "`livestage history choose COORDINATOR` continues with what that coordinator has."
        )


@app.command("choose")
def choose_history(
    coordinator: Annotated[str, typer.Argument(help="A coordinator that has the history to continue.")],
    config: ConfigOption = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask first.")] = False,
) -> None:
    """Continue with one coordinator's history, and abandon the steps, batches and commands that it lacks."""
    from livestage.client.histories import collect_all_summaries

    with create_client(config) as client:
        if not is_confirmed:
            print(_format_summaries(collect_all_summaries(client.config)))
            typer.confirm(f"\nAbandon all steps, batches and commands that {coordinator} lacks?", abort=True)
        summary = client.choose_history(coordinator)
    print(
        f"The job continues from {coordinator}'s step {summary.head}. `livestage status` says what is left "
        "to do, and `livestage history carry-over` submits the other history's batches.\n"
        "Do not start an etcd member that was down while the others ran from old images: it can stop the "
        "job. Replace it with `livestage change-coordinators --replace-etcd`."
    )


@app.command("carry-over")
def carry_over_history(
    data_directories: Annotated[
        list[Path],
        typer.Argument(
            metavar="DATA_DIR...", help="The data directories of the abandoned history's coordinators."
        ),
    ],
    is_loss_accepted: AcceptLossOption = False,
    submitted_steps: SubmitUnknownOption = None,
    config: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Submit the batches that only an abandoned history has. Repeating it submits none twice."""
    from livestage.client.batch_selection import describe_step_ranges
    from livestage.client.carry_over import carry_over_batches

    policy = create_policy(is_loss_accepted, submitted_steps)
    with create_client(config) as client:
        result = carry_over_batches(client, data_directories, policy)
    if is_json:
        print_json({"batch_count": result.batch_count})
    else:
        is_uncertain = policy.losses or policy.skipped_steps
        summary = "" if is_uncertain else " The job now has every batch of those directories."
        print(f"Submitted {result.batch_count} batches.{summary}")
    if result.rolled_back_steps:
        print(
            f"The abandoned history rolled back {describe_step_ranges(result.rolled_back_steps)}, as this "
            "job numbers them, and this job still has their updates. To undo them, run `livestage rollback` "
            "with --retrain for the other steps after the first.",
            file=sys.stderr,
        )
    print_omissions(policy)
    raise typer.Exit(int(bool(policy.losses) and not is_loss_accepted))


def _format_summaries(summaries: list["HistorySummary"]) -> str:
    rows = [(s.coordinator, s.position.term, s.head, s.tail, s.worker_count) for s in summaries]
    table = format_table(("COORDINATOR", "TERM", "STEPS", "BATCHES", "WORKERS"), rows)
    return "\n".join(
        [table, *(escape_text(f"\n{s.coordinator}: {s.problem}.") for s in summaries if s.problem)]
    )
