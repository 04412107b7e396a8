"""Operators whose requests are delayed and duplicated, and the check of their replies against the log."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from livestage.coordinator.machine import Coordinator
from livestage.coordinator.members import DrainKind
from livestage.protocol.commands import Command, CommandKind, CommandOrder
from livestage.protocol.records import CommitRecord, ControlKind, ControlRecord
from tests.simulation.checkers import resolve_replies
from tests.simulation.clients import ApiClient
from tests.simulation.cluster import Cluster
from tests.simulation.scheduler import Violation

FAULT_PROBABILITY = 0.25
_DRAIN_KINDS = (CommandKind.DRAIN, CommandKind.UNCORDON)

OnResult = Callable[[Any], None]


@dataclass(eq=False)
class Call:
    command: Command
    start_time: float
    send_time: float = math.inf
    """When the command was first sent, with its ticket."""
    reply_time: float = math.inf
    result: Any = None


class CommandChecker:
    """Each command takes effect once, at the step of its reply, and never after one that was given later."""

    def __init__(self, cluster: Cluster, failed_steps: set[int]) -> None:
        self.calls: list[Call] = []
        self._failed_steps = failed_steps
        self._history = cluster.history
        self._logged: list[ControlRecord] = []
        self._drain_calls: dict[str, list[Call]] = {}
        self._incarnations: dict[str, int | None] = {}
        """Each worker's incarnation when the last command for it was given."""
        cluster.history.commit_listeners.append(self._check_commit)

    def add_call(self, call: Call) -> None:
        self.calls.append(call)
        for name in call.command.targets if call.command.kind in _DRAIN_KINDS else ():
            self._drain_calls.setdefault(name, []).append(call)
            member = self._history.members.get(name)
            self._incarnations[name] = member and member.incarnation

    def check_replies(self) -> None:
        """Every logged control is that of one call, whose reply names its step or is still to come."""
        for kind, value in {(control.kind.value, control.value) for control in self._logged}:
            calls = [c for c in self.calls if (c.command.kind.value, c.command.value) == (kind, value)]
            logged = Counter(c for c in self._logged if (c.kind.value, c.value) == (kind, value))
            replies = resolve_replies([call.result for call in calls], self._logged, self._failed_steps)
            unexplained = logged - Counter(replies)
            if calls and unexplained.total() > sum(call.reply_time == math.inf for call in calls):
                raise Violation("command_once", f"the log has {list(unexplained)}, which no reply names")

    def _check_commit(self, record: CommitRecord) -> None:
        if record.controls:
            self._logged += record.controls
            self.check_replies()
            self._check_scale_order()
        for name, calls in self._drain_calls.items():
            self._check_drain(name, calls)

    def _check_scale_order(self) -> None:
        calls = [call for call in self.calls if call.command.kind is CommandKind.SCALE_LEARNING_RATE]
        latest_start_time = -math.inf
        for control in self._logged:
            matches = [call for call in calls if call.command.value == control.value]
            if len(matches) == 1:
                if matches[0].send_time < latest_start_time:
                    raise Violation("command_order", f"{control} replaced a scale that was given later")
                latest_start_time = max(latest_start_time, matches[0].start_time)

    def _check_drain(self, name: str, calls: list[Call]) -> None:
        *earlier_calls, last = calls
        is_decisive = (
            last.reply_time < math.inf
            and not isinstance(last.result, Exception)
            and all(call.send_time < last.start_time for call in earlier_calls)
        )
        member = self._history.members.get(name)
        if not is_decisive or member is None or member.incarnation != self._incarnations[name]:
            return  # A restart ends a drain.
        if member.drain is (None if last.command.kind is CommandKind.DRAIN else DrainKind.OPERATOR):
            raise Violation("command_order", f"{name} has drain = {member.drain} after {last.command}")


class Operator:
    """Sends commands as `Client` does: it takes a ticket, and repeats the request with it."""

    def __init__(self, cluster: Cluster, name: str, checker: CommandChecker) -> None:
        self.api = ApiClient(cluster, cluster.create_generator(name))
        self._scheduler = cluster.scheduler
        self._checker = checker

    def set_fault_probability(self, probability: float) -> None:
        self.api.loss_probability = self.api.delay_probability = probability

    def apply_control(self, kind: ControlKind, value: float | None, on_result: OnResult) -> None:
        """`value` is the scale, or the step to skip."""
        scale, step = (None, value) if kind is ControlKind.SKIP_STEP else (value, None)
        self._send_command(
            Command(CommandKind(kind.value), value=scale),
            lambda machine, respond, order: machine.apply_control(kind, scale, respond, step, order),
            on_result,
        )

    def drain_workers(self, names: list[str], timeout_s: float) -> None:
        self._send_command(
            Command(CommandKind.DRAIN, tuple(names), timeout_s),
            lambda machine, respond, order: machine.drain_workers(names, timeout_s, False, respond, order),
        )

    def uncordon_workers(self, names: list[str]) -> None:
        self._send_command(
            Command(CommandKind.UNCORDON, tuple(names)),
            lambda machine, respond, order: machine.uncordon_workers(names, respond, order),
        )

    def _send_command(
        self,
        command: Command,
        request: Callable[[Coordinator, OnResult, CommandOrder], None],
        on_result: OnResult = lambda result: None,
    ) -> None:
        call = Call(command, self._scheduler.now)
        self._checker.add_call(call)

        def send_request(ticket: int) -> None:
            call.send_time, order = self._scheduler.now, CommandOrder(ticket=ticket)
            self.api.call(lambda machine, respond: request(machine, respond, order), finish_call)

        def finish_call(result: Any) -> None:
            call.reply_time, call.result = self._scheduler.now, result
            self._checker.check_replies()
            on_result(result)

        self.api.call(lambda machine, respond: machine.issue_ticket(respond), send_request)
