"""Commands take effect once and in order, and a skip needs a halt. Each rule has a mutation check."""

from collections.abc import Callable, Iterator
from dataclasses import replace

import pytest

from livestage.coordinator.errors import ConflictError, UnavailableError
from livestage.coordinator.leader import commands
from livestage.coordinator.leader.controls import Controls
from livestage.protocol.commands import (
    MAX_HISTORY_SIZE,
    Command,
    CommandHistory,
    CommandKind,
    Receipt,
)
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import StreamPayload
from livestage.protocol.records import ControlKind, ControlRecord
from livestage.protocol.status import HaltReason
from tests.simulation.checkers import resolve_replies
from tests.simulation.commands import Operator
from tests.simulation.executor import RAISING_BATCH
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.network import LinkFault
from tests.simulation.profiles import heal_and_require_progress
from tests.simulation.scenarios import hold_votes, resume_feed, stop_feed, wait_for_setup
from tests.simulation.scheduler import Violation
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.support.simulated_commands import send_request

OPPOSITE_REQUESTS = [
    ("pause", "resume"),
    ("resume", "pause"),
    ("scale_10", "scale_2"),
    ("drain", "uncordon"),
    ("uncordon", "drain"),
    ("recover", "recover"),
]


@pytest.fixture
def simulation() -> Iterator[Simulation]:
    with create_simulation() as simulation:
        simulation.warm_up()
        yield simulation


def get_commanded_state(simulation: Simulation) -> tuple[object, ...]:
    simulation.scheduler.run_for(3)
    status = simulation.cluster.get_status()
    return status.state, status.learning_rate_scale, simulation.history.get_cordoned()


def replace_leader(simulation: Simulation) -> None:
    cluster, old_leader = simulation.cluster, simulation.cluster.get_leader()
    cluster.kill_node(old_leader)
    wait_for_setup(simulation, cluster.get_status, "a new leader")
    cluster.start_node(old_leader)


@pytest.mark.parametrize("was_applied", [False, True])
@pytest.mark.parametrize(("earlier", "later"), OPPOSITE_REQUESTS)
def test_late_request_undoes_no_command_of_a_later_leader(
    simulation: Simulation, earlier: str, later: str, was_applied: bool
) -> None:
    ticket = send_request(simulation, "ticket")
    first_reply = send_request(simulation, earlier, ticket=ticket) if was_applied else None
    replace_leader(simulation)
    send_request(simulation, later, ticket=send_request(simulation, "ticket"))
    expected = get_commanded_state(simulation)
    replace_leader(simulation)
    reply = send_request(simulation, earlier, ticket=ticket)
    assert get_commanded_state(simulation) == expected
    assert isinstance(reply, type(first_reply) if was_applied else ConflictError)
    assert not was_applied or earlier == "drain" or reply == first_reply


@pytest.mark.parametrize("has_ticket", [False, True])
def test_order_survives_a_leader_whose_clock_is_ahead(simulation: Simulation, has_ticket: bool) -> None:
    leader = simulation.cluster.get_leader()
    leader.unix_offset_s += 86400
    ticket = send_request(simulation, "ticket" if has_ticket else "scale_10")
    leader.unix_offset_s -= 86400
    replace_leader(simulation)
    send_request(simulation, "scale_2", ticket=send_request(simulation, "ticket"))
    if has_ticket:
        assert isinstance(send_request(simulation, "scale_10", ticket=ticket), ConflictError)
    assert get_commanded_state(simulation)[1] == 2


@pytest.mark.parametrize(("earlier", "later"), OPPOSITE_REQUESTS)
def test_late_request_without_a_ticket_must_be_repeated(
    simulation: Simulation, earlier: str, later: str
) -> None:
    machine = simulation.cluster.get_leader().process.machine
    sent_after = machine.get_last_ticket()
    send_request(simulation, later)
    expected = get_commanded_state(simulation)
    assert isinstance(send_request(simulation, earlier, sent_after=sent_after), UnavailableError)
    assert get_commanded_state(simulation) == expected
    assert not isinstance(send_request(simulation, earlier, sent_after=machine.get_last_ticket()), Exception)


@pytest.mark.parametrize(
    ("earlier", "later"), [("drain_other", "uncordon"), ("drain", "drain"), ("scale_2", "pause")]
)
def test_late_request_applies_if_it_undoes_nothing(simulation: Simulation, earlier: str, later: str) -> None:
    ticket = send_request(simulation, "ticket")
    send_request(simulation, later, ticket=send_request(simulation, "ticket"))
    assert not isinstance(send_request(simulation, earlier, ticket=ticket), Exception)


def test_ticket_is_refused_if_it_was_never_issued_or_belongs_to_another_command(
    simulation: Simulation,
) -> None:
    ticket = send_request(simulation, "ticket")
    assert isinstance(send_request(simulation, "scale_2", ticket=ticket + 1), InvalidInputError)
    assert isinstance(send_request(simulation, "scale_2", ticket=ticket - 1), InvalidInputError)
    assert isinstance(send_request(simulation, "scale_2", ticket=ticket << 20), InvalidInputError)
    send_request(simulation, "scale_2", ticket=ticket)
    assert isinstance(send_request(simulation, "scale_10", ticket=ticket), ConflictError)
    assert get_commanded_state(simulation)[1] == 2


def test_tickets_outlive_their_term_until_its_gap_is_dropped(
    simulation: Simulation, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(commands, "MAX_TICKET_GAPS", 2)
    tickets = []
    for _ in range(3):
        tickets.append(send_request(simulation, "ticket"))
        replace_leader(simulation)
    assert not isinstance(send_request(simulation, "scale_2", ticket=tickets[2]), Exception)
    assert isinstance(send_request(simulation, "pause", ticket=tickets[0]), InvalidInputError)


def test_history_is_bounded_and_refuses_a_ticket_whose_receipt_it_dropped() -> None:
    history, command = CommandHistory(), Command(CommandKind.DRAIN, ("w0",))
    for ticket in range(1, MAX_HISTORY_SIZE + 1):
        history = history.add_receipt(Receipt(ticket, command, 1))
    assert len(history.receipts) == MAX_HISTORY_SIZE // 2
    for ticket in range(1, MAX_HISTORY_SIZE + 1):
        assert history.find_receipt(ticket) or history.find_conflict(command, ticket - 1)
    assert history.find_conflict(command, MAX_HISTORY_SIZE) is None


def test_skip_is_refused_while_the_step_runs_and_while_a_stage_is_lost(simulation: Simulation) -> None:
    cluster = simulation.cluster
    fault = hold_votes(simulation)
    assert "not halted" in str(send_request(simulation, "skip"))
    for node in cluster.workers:
        cluster.kill_node(node)
    wait_for_setup(simulation, lambda: (status := cluster.get_status()) and status.halt, "a halt")
    assert HaltReason.STAGE_LOST.value in str(send_request(simulation, "skip"))
    cluster.network.remove_fault(fault)
    heal_and_require_progress(simulation, "faults")
    assert not any(record.spec.is_skipped for record in simulation.history.commits.values())


def test_refused_skip_stays_refused_when_its_step_halts(simulation: Simulation) -> None:
    stop_feed(simulation)
    ticket = send_request(simulation, "ticket")
    refusal = send_request(simulation, "skip", ticket=ticket)
    simulation.is_control_pending = True  # The simulation's own operator would skip the step.
    simulation.producers[0].next_kind = RAISING_BATCH
    resume_feed(simulation)
    wait_for_setup(simulation, lambda: simulation.cluster.get_status().halt, "a halt")
    assert str(send_request(simulation, "skip", ticket=ticket)) == str(refusal)
    assert send_request(simulation, "skip").kind is ControlKind.SKIP_STEP


@pytest.mark.parametrize("update_delay", [0, 1])
def test_scale_during_a_halt_replaces_an_older_one_of_a_later_step(update_delay: int) -> None:
    shape = replace(Settings().shape, raising_stage=1)
    settings = replace(Settings(), shape=shape, data_parallel_size=2, update_delay=update_delay)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        streams = LinkFault(matches=lambda message: isinstance(message, StreamPayload), is_holding=True)
        simulation.cluster.network.add_fault(streams)
        history, step, replies = simulation.history, len(simulation.batches.payloads) + 1, []
        simulation.is_control_pending = True  # The simulation's own operator would skip the step.
        simulation.producers[0].next_kind = RAISING_BATCH
        resume_feed(simulation)
        wait_for_setup(simulation, lambda: step in history.batches, "the raising batch")
        simulation.operator.apply_control(ControlKind.SCALE_LEARNING_RATE, 10, replies.append)
        wait_for_setup(simulation, lambda: replies, "the first reply")
        simulation.cluster.network.remove_fault(streams)
        wait_for_setup(simulation, lambda: simulation.cluster.get_status().halt, "a halt")
        simulation.operator.apply_control(ControlKind.SCALE_LEARNING_RATE, 0.5, replies.append)
        wait_for_setup(simulation, lambda: len(replies) == 2, "the replies")
        assert replies[0].step > replies[1].step == step
        for reply in replies:
            simulation.controls.record_acknowledgement(reply)
        simulation.is_control_pending = False
        wait_for_setup(simulation, lambda: history.head > replies[0].step, "the older command's step")
        assert [control.value for control in history.commits[step].controls] == [10, 0.5, None]
        assert history.commits[history.head].spec.learning_rate_scale == 0.5


def test_checkers_detect_a_scale_that_precedes_its_step_without_a_halt(simulation: Simulation) -> None:
    stop_feed(simulation)
    late_reply = Substitution(
        Controls._add_scale, "SCALE_LEARNING_RATE, scale)\n", "SCALE_LEARNING_RATE, scale) + 1\n"
    )
    with mutate(late_reply):
        scale_learning_rate(simulation.operator, 10)
        simulation.scheduler.run_for(1)
    scale_learning_rate(simulation.operator, 2)
    simulation.scheduler.run_for(1)
    resume_feed(simulation)
    with pytest.raises(Violation, match="command_once"):
        simulation.scheduler.run_for(10)


def test_replaced_scale_accounts_for_one_reply() -> None:
    moved, pending, lost = (ControlRecord(ControlKind.SCALE_LEARNING_RATE, step, 10) for step in (5, 7, 90))
    logged = [moved, ControlRecord(ControlKind.SCALE_LEARNING_RATE, 5, 2)]
    assert resolve_replies([pending, lost], logged, {5}) == [moved, lost]
    assert resolve_replies([moved, lost], logged, {5}) == [moved, lost]


@pytest.mark.parametrize("seed", range(6))
def test_replies_to_concurrent_operators_agree_with_the_log(seed: int) -> None:
    """Three operators give commands over a network that delays, duplicates and loses, while leaders fail."""
    with create_simulation(seed) as simulation:
        generator = simulation.random
        simulation.warm_up()
        operators = [Operator(simulation.cluster, f"o{index}", simulation.commands) for index in range(3)]
        for index in range(40):
            operator = generator.choice(operators)
            operator.set_fault_probability(0.4)
            operator.apply_control(ControlKind.SCALE_LEARNING_RATE, generator.random(), lambda result: None)
            if index % 4 == 0:
                operator.drain_workers(["w0"], 600.0)
            elif index % 4 == 1:
                operator.uncordon_workers(["w0"])
            elif index % 16 == 7:
                replace_leader(simulation)
            simulation.scheduler.run_for(generator.uniform(0.5, 2.5))
        for operator in operators:
            operator.set_fault_probability(0.0)
        heal_and_require_progress(simulation, "faults")


def scale_learning_rate(operator: Operator, scale: float) -> None:
    operator.apply_control(ControlKind.SCALE_LEARNING_RATE, scale, lambda result: None)


def run_lost_reply(simulation: Simulation, operator: Operator) -> None:
    scale_learning_rate(operator, 10)
    (call,), scheduler = simulation.commands.calls, simulation.scheduler
    assert scheduler.run_until(lambda: call.send_time <= scheduler.now, 5, poll_s=0.0005)
    operator.api.loss_probability = 1.0
    scheduler.run_for(1)
    replace_leader(simulation)
    operator.api.loss_probability = 0.0


def run_delayed_scale(simulation: Simulation, operator: Operator) -> None:
    scale_learning_rate(operator, 10)
    operator.api.is_cut_off = True  # Its request for a ticket is already on its way.
    simulation.scheduler.run_for(1)
    scale_learning_rate(simulation.operator, 2)


def run_delayed_uncordon(simulation: Simulation, operator: Operator) -> None:
    operator.uncordon_workers(["w0"])
    operator.api.is_cut_off = True
    simulation.scheduler.run_for(1)
    simulation.operator.drain_workers(["w0"], 60.0)


MUTATIONS = {
    run_lost_reply: (
        Substitution(commands._apply_command, "history.find_receipt(ticket)", "None"),
        "command_once",
    ),
    run_delayed_scale: (
        Substitution(Command.can_undo, "self.value != later.value", "False"),
        "command_order: .* replaced a scale",
    ),
    run_delayed_uncordon: (
        Substitution(Command.can_undo, "not set(self.targets).isdisjoint(later.targets)", "False"),
        "command_order: w0 has drain",
    ),
}


@pytest.mark.parametrize("scenario", MUTATIONS)
def test_scenario_passes_only_with_its_rule(scenario: Callable[[Simulation, Operator], None]) -> None:
    def run_scenario() -> None:
        with create_simulation() as simulation:
            simulation.warm_up()
            operator = Operator(simulation.cluster, "remote", simulation.commands)
            scenario(simulation, operator)
            simulation.scheduler.run_for(3)
            operator.api.is_cut_off = False
            simulation.scheduler.run_for(10)
            assert all(call.reply_time < simulation.scheduler.now for call in simulation.commands.calls)

    run_scenario()
    substitution, expected = MUTATIONS[scenario]
    with mutate(substitution), pytest.raises(Violation, match=expected):
        run_scenario()
