"""Drains simulated holders."""

import contextlib
import statistics
from collections.abc import Iterator

from livestage.protocol.messages import Role
from tests.simulation.node import Node
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import STALL_LIMIT_S, Simulation, create_simulation


def are_released(simulation: Simulation, nodes: list[Node]) -> bool:
    return all(simulation.history.members[node.name].role is Role.RELEASED for node in nodes)


def assert_drain_ends(simulation: Simulation, deadline_s: float, timeout_s: float) -> None:
    leaver = simulation.cluster.get_holders(0)[0]
    simulation.operator.drain_workers([leaver.name], deadline_s)
    is_released = simulation.scheduler.run_until(lambda: are_released(simulation, [leaver]), timeout_s)
    copy_events = {name: count for name, count in simulation.scheduler.coverage.items() if "copy_" in name}
    assert is_released, f"no release within {timeout_s} s: {copy_events}"


@contextlib.contextmanager
def create_job_with_long_steps(step_time_s: float) -> Iterator[Simulation]:
    settings = Settings(server_count=5, holders_per_stage=2, max_pending_batches=4)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for node in cluster.workers:
            if node not in cluster.get_holders(1):
                node.compute_slowdown = step_time_s / settings.shape.step_compute_s
        yield simulation


def assert_drain_within_three_long_steps(copy_s: float) -> None:
    """A step takes 25 s. The notice of 60 s arrives 2 s before a commit."""
    with create_job_with_long_steps(step_time_s=25) as simulation:
        cluster = simulation.cluster
        for _ in range(2):  # The leader needs some samples of the new step time.
            simulation.service_times_s.clear()
            simulation.wait_until(lambda: len(simulation.service_times_s) >= 5, 200, "scenario", "5 steps")
        normal_step_s = statistics.median(simulation.service_times_s)
        simulation.service_times_s.clear()
        for node in cluster.workers if copy_s else ():
            if simulation.history.members[node.name].stage is None:
                node.ingress.bytes_per_s = simulation.settings.shape.state_bytes / copy_s
        simulation.scheduler.run_for(23)
        leavers = cluster.get_holders(0)[:1]
        simulation.operator.drain_workers([leavers[0].name], 60)
        assert simulation.scheduler.run_until(lambda: are_released(simulation, leavers), 80)
        simulation.scheduler.run_for(4 * normal_step_s)
        stall_s = max(simulation.service_times_s) - normal_step_s
        assert stall_s <= STALL_LIMIT_S, f"a step took {stall_s:.1f} s more than {normal_step_s:.1f} s"


def convert_to_spares(simulation: Simulation, holders: list[Node]) -> None:
    """Drain and uncordon `holders`. They keep their checkpoints."""
    names = [node.name for node in holders]

    def have_role(role: Role) -> bool:
        return all(simulation.history.members[name].role is role for name in names)

    simulation.operator.drain_workers(names, 600)
    simulation.wait_until(lambda: have_role(Role.RELEASED), 120, "scenario", "the release")
    simulation.operator.uncordon_workers(names)
    wait_for_setup(simulation, lambda: have_role(Role.SPARE), "spares")
