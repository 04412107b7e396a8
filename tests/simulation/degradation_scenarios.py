"""One lasting degradation in each scenario, and what must hold while it lasts."""

from livestage.protocol.messages import Role
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import CONVERGENCE_LIMIT_S, DRAIN_NOTICE_S, Simulation

MAX_ELECTION_COUNT = 4
"""Until the takeover timeout has adapted to slow coordinators."""


def _add_spares(simulation: Simulation, count: int) -> None:
    cluster, config = simulation.cluster, simulation.cluster.manifest.config
    missing_count = config.stage_count * config.target_holder_count - len(cluster.workers)
    for _ in range(max(0, missing_count) + count):
        cluster.start_node(cluster.add_worker())
    simulation.require_full_stages()
    simulation.scheduler.run_for(simulation.random.uniform(1, 4))


def _choose_holders(simulation: Simulation) -> list[Node]:
    return simulation.cluster.get_holders(simulation.random.randrange(simulation.settings.shape.stage_count))


def run_undialable_holder(simulation: Simulation) -> None:
    """P4: nobody can dial one holder. Much later, a further server of its stage crashes."""
    cluster, generator = simulation.cluster, simulation.random
    simulation.warm_up()
    _add_spares(simulation, 2)
    node = generator.choice(_choose_holders(simulation))
    stage = simulation.history.members[node.name].stage
    simulation.faults.start_until_heal(lambda: simulation.faults.refuse_connections(node))
    simulation.require_progress("undialable_holder")
    simulation.scheduler.run_for(DRAIN_NOTICE_S)
    if others := [other for other in cluster.get_holders(stage) if other is not node]:
        cluster.kill_node(generator.choice(others), is_power_loss=True)
    simulation.require_progress("crash_beside_undialable_holder")


def run_drain_with_changing_delay(simulation: Simulation) -> None:
    """A drain that the links can serve keeps its stage, although the delay of its holders changes."""
    cluster, generator, history = simulation.cluster, simulation.random, simulation.history
    simulation.warm_up()
    _add_spares(simulation, 2)
    leavers = _choose_holders(simulation)
    stage = history.members[leavers[0].name].stage
    deadline_s = simulation.scheduler.now + DRAIN_NOTICE_S
    for node in leavers:
        Operations(simulation).drain_worker(node, DRAIN_NOTICE_S, is_signal=False)
    simulation.scheduler.run_for(generator.uniform(0, 0.5 + simulation.settings.max_copy_wire_s / 2))
    simulation.faults.start_until_heal(lambda: simulation.faults.change_delay(leavers))
    simulation.scheduler.run_until(
        lambda: all(history.members[node.name].role is Role.RELEASED for node in leavers),
        deadline_s - simulation.scheduler.now,
    )
    if set(cluster.get_holders(stage)) <= set(leavers):
        raise Violation("stage_lost", f"stage {stage} has no staying holder at the drain's deadline")
    for node in leavers:
        cluster.replace_disk(node)
    simulation.require_progress("drain_with_changing_delay")


def run_lost_large_packets(simulation: Simulation) -> None:
    """P4: a holder or the leader loses its large packets for good."""
    cluster, generator = simulation.cluster, simulation.random
    simulation.warm_up()
    _add_spares(simulation, 1)
    is_leader_fault = len(cluster.coordinators) > 1 and generator.random() < 0.5
    leader = cluster.get_node(simulation.history.leader)
    node = leader if is_leader_fault else generator.choice(_choose_holders(simulation))
    simulation.faults.start_until_heal(lambda: simulation.faults.lose_large_packets(node))
    simulation.require_progress("lost_large_packets")


def run_zone_outages(simulation: Simulation) -> None:
    """P4: each zone in turn fails and returns. Between the outages, every stage spans two zones again."""
    cluster, faults = simulation.cluster, simulation.faults
    stages = range(simulation.settings.shape.stage_count)

    def is_spread() -> bool:
        return all(len(set(map(cluster.get_zone, simulation.get_running_holders(s)))) > 1 for s in stages)

    simulation.warm_up()
    zones = sorted(set(map(cluster.get_zone, cluster.workers)))
    for zone in simulation.random.sample(zones, len(zones)):
        simulation.wait_until(is_spread, CONVERGENCE_LIMIT_S, "zones", "holders of each stage in two zones")
        nodes = [node for node in cluster.workers if cluster.get_zone(node) == zone]
        faults.start_until_heal(lambda nodes=nodes: faults.stop_servers(nodes))
        simulation.require_progress("zone_outage")
        simulation.scheduler.run_for(simulation.random.choice((0, 10, 90)))
        faults.heal()
        simulation.scheduler.run_for(5)
        simulation.require_full_stages()


def run_starved_servers(simulation: Simulation) -> None:
    """P4: any servers are starved for good, if each stage keeps or can get two others. One may crash too."""
    cluster, generator = simulation.cluster, simulation.random
    simulation.warm_up()
    holders = _choose_holders(simulation)
    nodes = generator.choice((holders, holders[1:], holders[:1], generator.sample(cluster.workers, 2)))
    for _ in range(len(nodes) + 1 if simulation.settings.host_worker_count > 1 else 0):
        cluster.start_node(cluster.add_worker())
    while len(cluster.workers) - len(nodes) <= 2 * simulation.settings.shape.stage_count:
        cluster.start_node(cluster.add_worker())
    simulation.scheduler.run_for(generator.uniform(1, 6))
    simulation.faults.start_until_heal(lambda: simulation.faults.starve_servers(nodes))
    simulation.require_progress("starvation")
    simulation.scheduler.run_for(generator.choice((0, 5, 40)))
    if len(others := [node for node in _choose_holders(simulation) if node not in nodes]) > 1:
        cluster.kill_node(generator.choice(others), is_power_loss=True)
        simulation.require_progress("crash_beside_starved_servers")
    if simulation.scheduler.coverage["executor_interrupted"] or simulation.scheduler.coverage["halted"]:
        raise Violation("starvation", "starved time counted as a hang")


def run_slow_coordinators(simulation: Simulation) -> None:
    """P4: the leader's event loop, or that of every coordinator, is late by up to 2 s. Elections end."""
    cluster, history = simulation.cluster, simulation.history
    simulation.warm_up()
    nodes = simulation.random.choice((cluster.coordinators, [cluster.get_node(history.leader)]))
    term = history.term
    simulation.faults.start_until_heal(lambda: simulation.faults.slow_down_processes(nodes))
    end_s = simulation.scheduler.now + DRAIN_NOTICE_S
    while simulation.scheduler.now < end_s:
        simulation.require_progress("slow_coordinators")
    if history.term - term > MAX_ELECTION_COUNT:
        raise Violation("elections", f"slow coordinators caused {history.term - term} elections")
