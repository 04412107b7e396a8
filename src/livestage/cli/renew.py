"""`livestage renew`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.protocol.errors import LivestageError

if TYPE_CHECKING:
    from livestage.provisioning.renewal import ServerProblem

_STEP_SUMMARIES = {
    1: "the files add a new authority",
    2: "the files have new keys and certificates",
    3: "the files remove the old authority",
}

app = typer.Typer()


@app.command()
def renew_certificates(
    directory: Annotated[
        Path, typer.Argument(metavar="[FLEET_DIRECTORY]", help="The output directory of `livestage init`.")
    ] = Path("fleet"),
    skipped_names: Annotated[
        list[str] | None,
        typer.Option(
            "--skip", metavar="NAME", help="Continue although this node lacks the last step's files."
        ),
    ] = None,
    should_skip_unreachable: Annotated[
        bool, typer.Option("--skip-unreachable", help="Skip every node that does not answer.")
    ] = False,
) -> None:
    """Replace every authority, certificate and key of a fleet while it trains, in three steps.

    Each run checks that the running nodes have the files of the last step, and writes those of the next.
    """
    from livestage.provisioning.renewal import Renewal, Step

    renewal = Renewal(directory)
    result = renewal.run_next_step(skipped_names or (), should_skip_unreachable)
    for problem in result.skipped:
        print(f"Skipped: {_describe_problem(problem)}")
    if result.step is None:
        scope = "Only the skipped nodes can still accept" if result.skipped else "No node accepts"
        print(f"The renewal is complete. {scope} an earlier key. Back up {directory}.")
        return
    for problem in result.blocking:
        print(_describe_problem(problem))
    print(f"Step {result.step} of {len(Step)}: {_STEP_SUMMARIES[result.step]}.")
    print(f"  Copy *.crt and *.key from {directory / 'nodes'}/NAME to each machine. Nodes reload them.")
    print(f"  Do the same wherever these clients' files are in use: {', '.join(renewal.fleet.client_names)}.")
    if renewal.fleet.has_own_etcd and result.step is not Step.ISSUE:
        print("  Restart etcd on one coordinator at a time, since it reads its authorities only at start.")
        if renewal.has_expired_certificates(result.step):
            print("  The certificates have expired, so no node answers `safe-to-stop`. Do not wait for it.")
    print("  Then run this command again.", flush=True)
    if result.blocking:
        raise LivestageError(f"step {result.step} is incomplete on the servers above")


def _describe_problem(problem: "ServerProblem") -> str:
    prefix = "etcd on " if problem.credential.file_prefix else ""
    return f"{prefix}{problem.credential.name} {problem.description}"
