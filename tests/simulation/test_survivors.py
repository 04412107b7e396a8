"""One holder per stage survives while its role changes. journal/simulation.md has the causes."""

from dataclasses import replace

import pytest

from livestage.protocol.messages import Heartbeat, Message, ReadResponse, Role, StreamPayload, View, Vote
from livestage.transfer.pins import PinServer
from tests.simulation.executor import ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.profiles import destroy_all_but, heal_and_require_progress
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation


def commit_one_step(simulation: Simulation) -> None:
    resume_feed(simulation)
    stop_feed(simulation)


def hold_votes(simulation: Simulation) -> LinkFault:
    """Run one step on all running holders, and return the fault that holds its votes."""
    fault = LinkFault(matches=lambda message: isinstance(message, Vote), is_holding=True)
    simulation.cluster.network.add_fault(fault)
    resume_feed(simulation)
    simulation.producers[0].is_stopped = True
    simulation.scheduler.run_for(0.4)
    return fault


def get_version(node: Node) -> int:
    return node.process.machine.machine.session.stepper.version


def test_commit_by_crashed_holders_keeps_the_inputs_of_a_restarted_survivor() -> None:
    with create_simulation(
        settings=Settings(server_count=6, max_lag_steps=1, step_period_s=0.1)
    ) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        survivor = cluster.get_holders(1)[-1]
        cluster.kill_node(survivor)
        simulation.scheduler.run_for(1.2)
        stop_feed(simulation)
        fault, head = hold_votes(simulation), history.head
        assert survivor in cluster.get_holders(1)
        destroy_all_but(simulation, [*cluster.get_holders(0), survivor], has_power_loss=False)
        survivor.compute_slowdown = 10
        cluster.start_node(survivor)
        wait_for_setup(simulation, lambda: survivor not in cluster.get_holders(1), "a registration")
        cluster.network.remove_fault(fault)
        wait_for_setup(simulation, lambda: history.head > head, "the commit of the held votes")
        survivor.compute_slowdown = 1
        resume_feed(simulation)
        heal_and_require_progress(simulation, "one_survivor")


def test_adjacent_holder_stays_when_the_survivor_is_demoted_just_after_a_crash() -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        survivor, leaver = cluster.get_holders(1)[-1], cluster.get_holders(0)[0]
        cluster.kill_node(survivor)
        commit_one_step(simulation)
        simulation.scheduler.run_for(2.7 - 2 * simulation.settings.step_period_s - 0.2)
        assert survivor in cluster.get_holders(1)
        destroy_all_but(simulation, [leaver, survivor], has_power_loss=False)
        wait_for_setup(simulation, lambda: survivor not in cluster.get_holders(1), "a demotion")
        Operations(simulation).drain_worker(leaver, 60, is_signal=False)
        simulation.scheduler.run_for(2)
        assert leaver in cluster.get_holders(0)
        resume_feed(simulation)
        heal_and_require_progress(simulation, "one_survivor")


def test_learner_is_not_promoted_with_a_base_version_that_its_copy_replaces() -> None:
    def is_input(message: Message) -> bool:
        return isinstance(message, ReadResponse | StreamPayload)

    with create_simulation(settings=Settings(server_count=6, retained_record_bytes=1)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        learner, lagging = cluster.get_holders(1)[-1], cluster.get_holders(0)[-1]
        cluster.kill_node(learner)
        faults = [LinkFault(None, frozenset([node.name]), is_input, 1.0) for node in (learner, lagging)]
        for fault in faults:
            cluster.network.add_fault(fault)
        commit_one_step(simulation)
        cluster.start_node(learner)
        simulation.scheduler.run_for(0.5)
        assert get_version(learner) == get_version(lagging) == simulation.history.head - 1
        cluster.network.remove_fault(faults[0])
        wait_for_setup(simulation, lambda: get_version(learner) == simulation.history.head, "a catch-up")
        wait_for_setup(simulation, lambda: learner in cluster.get_holders(1), "a promotion")
        survivor = lagging if lagging in cluster.get_holders(0) else cluster.get_holders(0)[0]
        destroy_all_but(simulation, [survivor, learner], has_power_loss=False)
        cluster.network.remove_fault(faults[1])
        resume_feed(simulation)
        heal_and_require_progress(simulation, "one_survivor")


def test_restarted_survivors_of_a_long_pipeline_choose_their_sources_concurrently() -> None:
    shape = ModelShape(12, 2, False, 64, 0.01, 0)
    with create_simulation(settings=replace(Settings(), shape=shape, server_count=36)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        survivors = [cluster.get_holders(stage)[-(stage % 2)] for stage in range(shape.stage_count)]
        for node in survivors:
            cluster.kill_node(node)
        commit_one_step(simulation)
        destroy_all_but(simulation, survivors, has_power_loss=False)
        resume_feed(simulation)
        heal_and_require_progress(simulation, "one_survivor")
        assert simulation.durations["resume_after_one_survivor_s"] < 8


@pytest.mark.parametrize("delayed_type", [View, Heartbeat])
def test_copy_does_not_replace_the_base_version_of_a_promotion_in_flight(delayed_type: type[Message]) -> None:
    """The learner downloads a whole copy between a promotable heartbeat and the view that answers it."""
    with create_simulation(settings=Settings(server_count=6, retained_record_bytes=8 << 20)) as simulation:
        cluster, network = simulation.cluster, simulation.cluster.network
        simulation.warm_up()
        stop_feed(simulation)
        learner, lagging = cluster.get_holders(1)[-1], cluster.get_holders(0)[-1]
        cluster.kill_node(learner)
        network.add_fault(
            LinkFault(
                frozenset(node.name for node in cluster.workers),
                frozenset([learner.name, lagging.name]),
                loss_probability=1.0,
            )
        )
        commit_one_step(simulation)
        head = simulation.history.head
        cluster.start_node(learner)
        worker = learner.process.machine.machine

        def is_delayed(message: Message) -> bool:
            if not isinstance(message, delayed_type) or message.incarnation != worker.incarnation:
                return False
            if isinstance(message, View):
                return message.role is Role.HOLDER
            return message.durable_version == head - 1

        def is_report_of_head(message: Message) -> bool:
            return isinstance(message, Heartbeat) and message.durable_version == head

        delay_fault = network.add_fault(LinkFault(matches=is_delayed, is_holding=True))
        network.add_fault(LinkFault(frozenset([learner.name]), None, is_report_of_head, 1.0))
        wait_for_setup(simulation, lambda: worker.session and get_version(learner) == head - 1, "a replay")
        simulation.scheduler.run_for(0.05)
        source = cluster.add_node("operator/recovery").create_process()
        source.machine = PinServer(source, 1, lambda version, index: None)
        source.machine.set_current(head, cluster.reference.executors[1].capture())
        source.set_address(learner.name, "")
        source.machine.send_offer(learner.name, head)
        simulation.scheduler.run_for(0.6)
        assert worker.view.role is Role.LEARNER and worker.session.get_progress().chunk_bytes > 0
        network.remove_fault(delay_fault)
        simulation.scheduler.run_for(0.1)
        assert lagging in cluster.get_holders(0) and get_version(lagging) == head - 1
        survivor = learner if learner in cluster.get_holders(1) else cluster.get_holders(1)[0]
        destroy_all_but(simulation, [lagging, survivor], has_power_loss=False)
        network.remove_all_faults()
        resume_feed(simulation)
        heal_and_require_progress(simulation, "one_survivor")
