"""What `livestage log resubmit` and `livestage history carry-over` share."""

import sys
from typing import TYPE_CHECKING, Annotated

import typer

from livestage.cli.options import parse_steps

if TYPE_CHECKING:
    from livestage.client.batch_import import ImportPolicy

AcceptLossOption = Annotated[
    bool,
    typer.Option("--accept-loss", help="Continue although acknowledged batches may be missing for good."),
]
SubmitUnknownOption = Annotated[
    list[str] | None,
    typer.Option(
        "--submit-unknown",
        metavar="FIRST-LAST|none",
        help="Of the steps that the command cannot decide, submit these and omit the others.",
    ),
]


def create_policy(is_loss_accepted: bool, submitted_steps: list[str] | None) -> "ImportPolicy":
    from livestage.client.batch_import import ImportPolicy
    from livestage.protocol.api import MAX_INTEGER

    if not submitted_steps:
        return ImportPolicy(is_loss_accepted)
    texts = [] if submitted_steps == ["none"] else submitted_steps
    ranges = [parse_steps("--submit-unknown", text, range(1, MAX_INTEGER)) for text in texts]
    return ImportPolicy(is_loss_accepted, ranges)


def print_omissions(policy: "ImportPolicy") -> None:
    from livestage.client.batch_selection import describe_step_ranges

    if steps := policy.skipped_steps:
        print(f"--submit-unknown omitted the batches of {describe_step_ranges(steps)}.", file=sys.stderr)
    for loss in policy.losses:
        print(f"Acknowledged data may be missing: {loss}.", file=sys.stderr)
