"""Promotions and retirements that overlap a fault. journal/one-watermark.md has the causes."""

from livestage.protocol.messages import Role
from tests.simulation.operations import Operations
from tests.simulation.scenarios import resume_feed, stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def test_leaver_returns_when_only_one_holder_confirms_its_retirement() -> None:
    with create_simulation(settings=Settings(server_count=5)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        leaver, crashed, _ = cluster.get_holders(0)
        cluster.kill_node(crashed)
        Operations(simulation).drain_worker(leaver, 600, is_signal=False)
        simulation.scheduler.run_for(5)
        assert simulation.history.members[leaver.name].role is Role.HOLDER
        resume_feed(simulation)
        simulation.require_progress("crash")


def test_tied_stage_gets_a_server_of_another_stage_when_there_is_no_spare() -> None:
    with create_simulation(settings=Settings(server_count=5)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        assert [len(cluster.get_holders(stage)) for stage in (0, 1)] == [3, 2]
        cluster.get_holders(1)[0].has_faulty_processor = True
        simulation.require_progress("faulty_processor")


def test_holder_that_is_stuck_one_step_behind_does_not_block_a_promotion() -> None:
    with create_simulation(settings=Settings(server_count=9)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        crashed, _, stuck = cluster.get_holders(0)
        stuck.disk.is_full = True
        resume_feed(simulation)
        stop_feed(simulation)
        cluster.kill_node(crashed)
        resume_feed(simulation)
        simulation.require_progress("crash")
