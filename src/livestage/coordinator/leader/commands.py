"""Adds an operator's command to a transaction, by the rule of `protocol.commands`.

Every answer, also a refusal, leaves only after the transaction has applied, which shows that the stored
state on which it rests was current.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.errors import ConflictError, ResultCallback, UnavailableError
from livestage.coordinator.schema import Settings, StoredState, decode_value, encode_value
from livestage.coordinator.transactions import Draft
from livestage.protocol.commands import TICKETS_PER_SECOND, Command, CommandOrder, Receipt
from livestage.protocol.errors import InvalidInputError, LivestageError

MAX_TICKET_OFFSET = 1 << 28
MAX_TICKET_GAPS = 256


class CommandRequest(NamedTuple):
    command: Command
    order: CommandOrder
    arrival_ticket: int
    """Issued when the request arrived."""
    callback: ResultCallback[int]
    """Receives the first step that the command affects."""


class TicketIssuer:
    """A term's tickets are consecutive, and start at a random offset above the stored counter.

    Nothing can order the tickets of two histories. The store therefore has the ranges that this one skipped,
    in which those of another one fall.
    """

    def __init__(self, context: Context, state: StoredState) -> None:
        self._context = context
        self._state = state
        self._last_ticket = self.get_stored_ticket()
        self._gaps = state.ticket_gaps
        self._has_issued_ticket = False
        self._replies: list[Callable[[], None]] = []

    def get_stored_ticket(self) -> int:
        return self._state.counters[schema.TICKET_KEY]

    def create_ticket(self) -> int:
        """Return a ticket, which the next transaction stores."""
        if not self._has_issued_ticket:
            self._has_issued_ticket, environment = True, self._context.environment
            # The clock exceeds the receipts of a release that stored no counter.
            start = max(self._last_ticket, int(environment.get_unix_time() * TICKETS_PER_SECOND))
            start += environment.random.randrange(MAX_TICKET_OFFSET)
            self._gaps += ((self._last_ticket, start + 1),)
            if len(self._gaps) > MAX_TICKET_GAPS:  # The tickets of the oldest term expire.
                self._gaps = ((0, self._gaps[1][1]), *self._gaps[2:])
            self._last_ticket = start
        self._last_ticket += 1
        return self._last_ticket

    def request_ticket(self, callback: Callable[[int], None]) -> None:
        """Pass a ticket once it is stored, so that every later leader issues higher ones."""
        self._replies.append(partial(callback, self.create_ticket()))

    def add_tickets(self, draft: Draft) -> None:
        if self._last_ticket > self.get_stored_ticket():
            draft.counters[schema.TICKET_KEY] = self._last_ticket
            draft.on_applied += self._replies
            self._replies = []
            if self._gaps != self._state.ticket_gaps:
                draft.puts[schema.TICKET_GAPS_KEY] = encode_value(self._gaps)
                draft.on_applied.append(self._apply_gaps)

    def _apply_gaps(self) -> None:
        self._state.ticket_gaps = self._gaps


def add_command_once(
    draft: Draft, state: StoredState, request: CommandRequest, add_effect: Callable[[], int]
) -> None:
    """Call `add_effect` and store a receipt, unless the command has one or would undo a later command.

    `add_effect` returns the first affected step, or raises a `LivestageError` before it changes anything.
    """
    result: int | LivestageError
    try:
        result = _apply_command(draft, state, request, add_effect)
    except LivestageError as error:
        result = error
    draft.on_applied.append(lambda: request.callback(result))


def add_settings(draft: Draft, state: StoredState, **changes: object) -> None:
    """Change fields of the stored settings, on top of the changes that `draft` already has."""
    settings = replace(_get_draft_settings(draft, state), **changes)
    draft.counters[schema.SETTINGS_VERSION_KEY] = state.counters[schema.SETTINGS_VERSION_KEY] + 1
    draft.puts[schema.SETTINGS_KEY] = encode_value(settings)

    def apply_settings() -> None:
        state.settings = settings

    draft.on_applied.append(apply_settings)


def _get_draft_settings(draft: Draft, state: StoredState) -> Settings:
    return decode_value(draft.puts, schema.SETTINGS_KEY, Settings, state.settings)


def _is_ticket_issued(state: StoredState, ticket: int) -> bool:
    is_skipped = any(start < ticket < end for start, end in state.ticket_gaps)
    return 0 < ticket <= state.counters[schema.TICKET_KEY] and not is_skipped


def _apply_command(
    draft: Draft, state: StoredState, request: CommandRequest, add_effect: Callable[[], int]
) -> int:
    command, order, arrival_ticket, _ = request
    ticket = order.ticket or arrival_ticket
    history = _get_draft_settings(draft, state).commands
    if (receipt := history.find_receipt(ticket)) is not None:
        if receipt.command != command:
            raise ConflictError(f"ticket = {ticket}: it was used for a different command")
        if isinstance(receipt.result, str):
            raise ConflictError(receipt.result)
        return receipt.result
    if order.ticket and not _is_ticket_issued(state, order.ticket):
        raise InvalidInputError(
            f"ticket = {ticket}: no recent leader of this history has issued it, so the command's order is "
            "unknown. Give the command again"
        )
    sent_after = ticket - 1 if order.ticket or order.sent_after is None else order.sent_after
    if conflict := history.find_conflict(command, sent_after):
        if order.ticket:
            raise ConflictError(f"{command.kind.value} was not applied: {conflict}")
        raise UnavailableError(
            f"{command.kind.value} was not applied: it has no ticket, and if it was delayed on its "
            f"connection, {conflict}. Repeat it"
        )
    try:
        step = add_effect()
    except (ConflictError, InvalidInputError) as error:
        # A refusal is final, so a delayed copy must not apply once the state allows it.
        add_settings(draft, state, commands=history.add_receipt(Receipt(ticket, command, str(error))))
        raise
    add_settings(draft, state, commands=history.add_receipt(Receipt(ticket, command, step)))
    return step
