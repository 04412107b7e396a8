"""Operator commands, and the rule by which each takes effect once and in order.

A sender first takes a ticket from the leader, and sends it with every attempt. Tickets increase across
the terms of a history. The leader stores a receipt in the transaction that applies a command. It answers a
repeat from the receipt, and refuses a command that would undo one with a higher ticket.
"""

import enum

from msgspec import Struct

TICKETS_PER_SECOND = 1_000_000
"""Keeps tickets below 2^53, which every JSON parser reads exactly."""
MAX_HISTORY_SIZE = 2048
"""Of receipts and their targets together."""


class CommandKind(enum.Enum):
    PAUSE = "pause"
    RESUME = "resume"
    SCALE_LEARNING_RATE = "scale_learning_rate"
    SKIP_STEP = "skip_step"
    DRAIN = "drain"
    UNCORDON = "uncordon"
    RECOVER = "recover"


class Command(Struct, frozen=True, array_like=True):
    kind: CommandKind
    targets: tuple[str | int, ...] = ()
    """The workers, the stages to recover, or the step to skip."""
    value: float | None = None
    """The learning-rate scale, or a drain's timeout in seconds."""

    def can_undo(self, later: "Command") -> bool:
        """Return whether applying this command after `later` could reverse the effect of `later`."""
        kinds = {self.kind, later.kind}
        if kinds == {CommandKind.SCALE_LEARNING_RATE}:
            return self.value != later.value
        if kinds in ({CommandKind.DRAIN, CommandKind.UNCORDON}, {CommandKind.RECOVER}):
            return not set(self.targets).isdisjoint(later.targets)
        return kinds == {CommandKind.PAUSE, CommandKind.RESUME}


class CommandOrder(Struct, frozen=True, kw_only=True):
    """What a request shows of when its command was given. Without either field, that is at its arrival."""

    ticket: int | None = None
    sent_after: int | None = None
    """For a request without a ticket: one that was issued before the request was sent."""


class Receipt(Struct, frozen=True, array_like=True):
    ticket: int
    command: Command
    result: int | str
    """The first step that the command affects, or why it was refused."""


class CommandHistory(Struct, frozen=True):
    receipts: tuple[Receipt, ...] = ()
    """In the order applied."""
    expired_ticket: int = 0
    """The highest ticket whose receipt was dropped."""

    def find_receipt(self, ticket: int) -> Receipt | None:
        return next((receipt for receipt in self.receipts if receipt.ticket == ticket), None)

    def find_conflict(self, command: Command, sent_after: int) -> str | None:
        """Return why `command`, which was given after ticket `sent_after`, may not apply any more."""
        if sent_after < self.expired_ticket:
            return "the history of commands no longer reaches back to it"
        for receipt in self.receipts:
            if receipt.ticket > sent_after and command.can_undo(receipt.command):
                return f"it would undo a later {receipt.command.kind.value} command"
        return None

    def add_receipt(self, receipt: Receipt) -> "CommandHistory":
        receipts, expired_ticket = [*self.receipts, receipt], self.expired_ticket
        size = sum(1 + len(item.command.targets) for item in receipts)
        while size > MAX_HISTORY_SIZE and len(receipts) > 1:
            oldest = receipts.pop(0)
            size -= 1 + len(oldest.command.targets)
            expired_ticket = max(expired_ticket, oldest.ticket)
        return CommandHistory(tuple(receipts), expired_ticket)
