"""The kinds of run. A seed chooses one, along with the fleet, the model and the faults."""

import contextlib
import random
import statistics
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from livestage.protocol.status import HaltReason, JobState
from livestage.storage.worker_disk import CHECKPOINT_DIRECTORY
from tests.simulation import degradation_scenarios
from tests.simulation.coordinator_changes import CoordinatorOperator
from tests.simulation.floor_checker import check_floor_periodically
from tests.simulation.joins import run_joins
from tests.simulation.layouts import add_auto_layout, vary_speeds
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.recovery import offer_recovered_state
from tests.simulation.resources import check_resources
from tests.simulation.restores import RollbackOperator
from tests.simulation.revisions import Updater
from tests.simulation.scheduler import Violation
from tests.simulation.settings import add_shards, add_update_delay, add_zones, draw_settings, share_hosts
from tests.simulation.simulation import (
    CONVERGENCE_LIMIT_S,
    DRAIN_NOTICE_S,
    RESUME_LIMIT_S,
    STALL_LIMIT_S,
    Simulation,
    create_simulation,
)
from tests.simulation.splits import run_splits

RESOURCE_CHECK_PROBABILITY = 0.1
EXPORT_CHECK_PROBABILITY = 0.1
FIRST_SHARDED_SEED = 1_000_000
"""From this seed on, the job has several shards."""
FIRST_SINGLE_COMPUTATION_SEED = 2_000_000
"""Up to the next group, it also has `computations_per_shard` = 1."""
FIRST_REVISED_SEED = 3_000_000
"""From this seed on, an operator also updates the job every few seconds, until the faults heal."""
FIRST_ROLLBACK_SEED = 4_000_000
"""From this seed on, an operator also rolls the job back during the faults, and trims the log meanwhile."""
SEEDS_PER_GROUP = 1_000_000
FIRST_SHARED_HOST_OFFSET = 900_000
"""From this offset in each group of seeds on, several workers share each host."""
FIRST_HALTED_RECLAIM_OFFSET = 800_000
"""From this offset on, a fifth of the seeds has the profile `halted_reclaim`."""
AUTO_LAYOUT_OFFSETS = range(700_000, 800_000)
"""In a group with shards, these have `data_parallel_size` = "auto", and servers of different speeds."""
COORDINATOR_CHANGE_SEEDS = range(5_000_000, 6_000_000)
"""These have the profile `coordinators`, and neither shards, updates nor rollbacks."""
DEGRADATION_SEEDS = range(100_000_000, 102_000_000)
"""These have one of `DEGRADATION_PROFILES`, and no updates or rollbacks. The second million has shards."""
PHASE_CRASH_SEEDS = range(200_000_000, 202_000_000)
"""These have one of `PHASE_CRASH_PROFILES`. The second million has shards."""
DELAY_SEED_OFFSET = 1_000_000_000
"""Added to a seed with shards, it gives a seed of the same group with `update_delay` = 1."""


@dataclass(frozen=True)
class RunResult:
    seed: int
    profile: str
    violation: tuple[str, str] | None
    """The kind and the detail."""
    commit_count: int
    virtual_s: float
    cpu_s: float
    coverage: dict[str, int]
    durations: dict[str, float]


def has_updates(seed: int) -> bool:
    seed %= DELAY_SEED_OFFSET
    own_ranges = (COORDINATOR_CHANGE_SEEDS, DEGRADATION_SEEDS, PHASE_CRASH_SEEDS)
    return seed >= FIRST_REVISED_SEED and not any(seed in seeds for seeds in own_ranges)


def has_shards(seed: int) -> bool:
    seed %= DELAY_SEED_OFFSET
    first_seed = next((seeds.start for seeds in (DEGRADATION_SEEDS, PHASE_CRASH_SEEDS) if seed in seeds), 0)
    return seed - first_seed >= FIRST_SHARDED_SEED and seed not in COORDINATOR_CHANGE_SEEDS


@contextlib.contextmanager
def run_rollbacks(simulation: Simulation) -> Iterator[None]:
    """Have an operator roll the job back repeatedly, if the seed's range has rollbacks."""
    seed, operator = simulation.cluster.seed % DELAY_SEED_OFFSET, None
    if seed >= FIRST_ROLLBACK_SEED and has_updates(seed):
        operator = RollbackOperator(simulation.cluster, Operations(simulation).perform_log_trim)
    yield
    if operator is not None:
        operator.is_stopped = True


def disturb_cluster(
    simulation: Simulation, duration_s: float, extra_faults: Sequence[Callable[[], None]] = ()
) -> None:
    """Inject a random subset of the kinds of fault, so that no kind always masks another."""
    generator, scheduler = simulation.random, simulation.scheduler
    actions = simulation.faults.list_faults() + Operations(simulation).list_operations()
    actions = generator.sample(actions, generator.choice((2, 4, 8, len(actions)))) + list(extra_faults)
    mean_gap_s, end_s = generator.choice((0.3, 1.0, 2.5)), scheduler.now + duration_s
    with run_rollbacks(simulation):
        while scheduler.now < end_s:
            generator.choice(actions)()
            scheduler.run_for(min(generator.expovariate(1 / mean_gap_s), duration_s))


def heal_and_require_progress(simulation: Simulation, cause: str) -> None:
    cluster, operations = simulation.cluster, Operations(simulation)
    is_active = True

    def return_workers() -> None:
        """Drains and quarantines that began during the faults can end after them."""
        if is_active:
            cluster.start_stopped_nodes()
            if cordoned := cluster.history.get_cordoned():
                operations.uncordon_workers([cluster.get_node(name) for name in cordoned])
            simulation.scheduler.call_later(1.0, return_workers)

    simulation.heal()
    return_workers()
    simulation.require_progress(cause)
    simulation.require_full_stages()
    if simulation.random.random() < EXPORT_CHECK_PROBABILITY:
        simulation.require_export()
    simulation.finish()
    if simulation.random.random() < RESOURCE_CHECK_PROBABILITY:
        check_resources(cluster)
    is_active = False


def run_chaos(simulation: Simulation) -> None:
    """Overlapping faults of every kind, sometimes from the first instant on."""
    if simulation.random.random() < 0.1:
        simulation.start()
    else:
        simulation.warm_up()
    disturb_cluster(simulation, simulation.random.uniform(5, 25))
    heal_and_require_progress(simulation, "faults")


def destroy_all_but(simulation: Simulation, survivors: list[Node], has_power_loss: bool) -> None:
    cluster = simulation.cluster
    simulation.scheduler.log_event("faults", "simulator.one_holder_left", nodes=survivors)
    for node in cluster.workers:
        if node not in survivors:
            cluster.replace_disk(node)
    if has_power_loss:
        for node in cluster.coordinators + survivors:
            cluster.kill_node(node, is_power_loss=True)


def run_one_survivor(simulation: Simulation) -> None:
    """P1: any one holder per stage is enough, at any moment, also after a power loss."""
    generator = simulation.random
    simulation.warm_up()
    for _ in range(generator.choice((0, 1, 3))):
        simulation.faults.inject_lagging_holder()
    disturb_cluster(simulation, generator.uniform(1, 12))
    stages = range(simulation.settings.shape.stage_count)
    candidates = [simulation.faults.list_intact_holders(stage) for stage in stages]
    if all(candidates):
        # Half of the runs choose the holders that are furthest behind.
        choose = generator.choice((generator.choice, lambda nodes: min(nodes, key=_get_version)))
        destroy_all_but(simulation, [choose(nodes) for nodes in candidates], generator.random() < 0.5)
        if generator.random() < 0.5:  # The destroyed servers return later, and spares arrive first.
            for _ in range(generator.randrange(4)):
                simulation.cluster.start_node(simulation.cluster.add_worker())
            if generator.random() < 0.5:
                disturb_cluster(simulation, generator.uniform(0, 6))
            else:
                simulation.scheduler.run_for(generator.uniform(0, 6))
    heal_and_require_progress(simulation, "one_survivor")


def _get_version(node: Node) -> int:
    session = node.process and node.process.machine.machine.session
    return session.stepper.version if session else -1


def run_single_fault(simulation: Simulation) -> None:
    """P4: training resumes within 30 s of a crash, a freeze or a link drop that never ends."""
    cluster, generator = simulation.cluster, simulation.random
    simulation.warm_up()
    cluster.add_worker()
    cluster.start_stopped_nodes()
    simulation.scheduler.run_for(generator.uniform(1, 6))
    holders = cluster.get_holders(generator.randrange(simulation.settings.shape.stage_count))
    is_leader_fault = len(cluster.coordinators) > 1 and generator.random() < 0.3
    node = cluster.get_node(cluster.history.leader) if is_leader_fault else generator.choice(holders)
    simulation.faults.start_permanent_fault(node)
    simulation.require_progress("one_fault")
    heal_and_require_progress(simulation, "faults")


def add_replacement_hosts(simulation: Simulation, count: int) -> None:
    """If workers share hosts, enough remaining workers can still be too few hosts after `count` have left."""
    for _ in range(count if simulation.settings.host_worker_count > 1 else 0):
        simulation.cluster.start_node(simulation.cluster.add_worker())


def run_two_faults(simulation: Simulation) -> None:
    """Two holders become useless or drain, close together and permanently. P4 allows 30 s."""
    cluster, generator, history = simulation.cluster, simulation.random, simulation.history
    simulation.warm_up()
    stages = range(simulation.settings.shape.stage_count)
    add_replacement_hosts(simulation, 2)
    while len(cluster.workers) < 2 * len(stages) + 2:
        cluster.start_node(cluster.add_worker())
    simulation.scheduler.run_for(generator.uniform(1, 4))
    survivors = [generator.choice(cluster.get_holders(stage)) for stage in stages]
    candidates = [node for stage in stages for node in cluster.get_holders(stage) if node not in survivors]
    for node in generator.sample(candidates, min(2, len(candidates))):
        if generator.random() < 0.25:
            Operations(simulation).drain_worker(node, 10 * DRAIN_NOTICE_S, generator.random() < 0.5)
        else:
            simulation.faults.start_permanent_fault(node)
        simulation.scheduler.run_for(generator.choice((0, 0.3, 1, 2.5)))
    head = history.head
    simulation.wait_until(lambda: history.head > head + 2, RESUME_LIMIT_S, "P4", "commits after two faults")
    heal_and_require_progress(simulation, "faults")


def run_mass_crash(simulation: Simulation) -> None:
    """P4: up to a third of the servers vanish for good, and leave every stage at least one holder."""
    cluster, generator = simulation.cluster, simulation.random
    simulation.warm_up()
    stages = range(simulation.settings.shape.stage_count)
    count = generator.randint(1, max(1, len(cluster.workers) // 3))
    add_replacement_hosts(simulation, count)
    while len(cluster.workers) - count < 2 * len(stages):
        cluster.start_node(cluster.add_worker())
    simulation.scheduler.run_for(generator.uniform(1, 6))
    survivors = [generator.choice(cluster.get_holders(stage)) for stage in stages]
    for node in generator.sample([node for node in cluster.workers if node not in survivors], count):
        cluster.kill_node(node, is_power_loss=True)
        simulation.scheduler.run_for(generator.choice((0, 0, 1 / count)))
    simulation.require_progress("mass_crash")
    heal_and_require_progress(simulation, "faults")


def run_planned_changes(simulation: Simulation) -> None:
    """P4: joins and leaves with notice stall no step for more than 5 s."""
    cluster, generator, operations = simulation.cluster, simulation.random, Operations(simulation)
    simulation.warm_up()
    baseline_s = statistics.median(simulation.service_times_s[1:])
    simulation.service_times_s.clear()
    leavers = generator.sample(cluster.workers, generator.randint(1, max(2, len(cluster.workers) // 6)))
    if generator.random() < 0.3:
        leavers = cluster.get_holders(generator.randrange(simulation.settings.shape.stage_count))
    add_replacement_hosts(simulation, len(leavers))
    for node in leavers:
        if generator.random() < 0.5 or len(cluster.workers) - len(leavers) < 2 * len(cluster.manifest.stages):
            cluster.start_node(cluster.add_worker())
        operations.drain_worker(node, DRAIN_NOTICE_S, is_signal=True)
        simulation.scheduler.run_for(generator.uniform(0, min(1.0, 10 / len(leavers))))
    start_s = simulation.scheduler.now
    simulation.wait_until(
        lambda: not any(node.process for node in leavers), DRAIN_NOTICE_S + 2, "drain", "the leavers' exit"
    )
    simulation.record_duration("drain_s", simulation.scheduler.now - start_s)
    simulation.require_progress("leaves")
    heal_and_require_progress(simulation, "joins")
    stall_s = max(simulation.service_times_s) - baseline_s
    simulation.record_duration("planned_stall_s", stall_s)
    if stall_s > STALL_LIMIT_S:
        raise Violation("P4", f"planned changes stalled a step for {stall_s:.1f} s")


def _has_stage_files(node: Node, stage: int) -> bool:
    return any(
        path.startswith(f"{CHECKPOINT_DIRECTORY}/{stage:03d}") for path, _ in node.disk.iterate_files()
    )


def run_stage_loss(simulation: Simulation) -> None:
    """P5: with only old copies of a stage, training halts and says so. A recovery offer resumes it."""
    cluster, generator, history = simulation.cluster, simulation.random, simulation.history
    simulation.warm_up()
    stage = generator.randrange(simulation.settings.shape.stage_count)
    # A model of one stage has all its inputs in the log, so any old disk rolls forward.
    probability = 0.5 if simulation.settings.shape.stage_count > 1 else 0.0
    old_disks = {
        node: node.disk.copy_durable() for node in cluster.workers if generator.random() < probability
    }
    # Later than this, the adjacent stages no longer have the inputs that would roll an old disk forward.
    last_step = history.head + simulation.settings.max_lag_steps + 2
    simulation.wait_until(lambda: history.head > last_step, RESUME_LIMIT_S, "P4", "commits without a fault")
    simulation.scheduler.run_for(generator.uniform(1, 3))
    members = [cluster.get_node(name) for name in history.get_members(stage)]
    if simulation.updater is not None:  # Fewer shards retire holders, whose disks are recent copies too.
        members += [node for node in cluster.workers if node not in members and _has_stage_files(node, stage)]
    disks = [node.disk for node in members]
    for node in members:
        cluster.replace_disk(node, old_disks.get(node))
        if generator.random() < 0.5:
            cluster.start_node(node)
    last_possible_step = history.head + 1

    def is_halt_reported() -> bool:
        status = cluster.get_status()
        halt = status.halt if status and status.state is JobState.HALTED else None
        expected = (HaltReason.STAGE_LOST, (stage,), history.head)
        return halt is not None and (halt.reason, halt.stages, halt.last_committed_step) == expected

    with run_rollbacks(simulation):
        simulation.wait_until(is_halt_reported, RESUME_LIMIT_S, "P5", f"a halt that names stage {stage}")
        simulation.scheduler.run_for(generator.uniform(0, 8))
    if history.head > last_possible_step:
        raise Violation("P5", f"step {history.head} was committed without a copy of stage {stage}")
    if generator.random() < 0.4:
        for node, disk in zip(members, disks, strict=True):
            disk.lose_power(generator)
            cluster.replace_disk(node, disk)
    else:
        cluster.start_stopped_nodes()
        offer_recovered_state(simulation, stage)
        if generator.random() < 0.5:
            simulation.scheduler.run_for(generator.uniform(0, 1))
            simulation.faults.inject_crash()
            simulation.heal()
        # P4's 30 s start when the stage has a copy again. Two learners share the client's link.
        simulation.wait_until(
            lambda: simulation.faults.list_intact_holders(stage),
            RESUME_LIMIT_S + 2 * simulation.settings.max_copy_wire_s,
            "P5",
            "a recovered holder",
        )
    if generator.random() < 0.3:
        disturb_cluster(simulation, generator.uniform(1, 4))
    heal_and_require_progress(simulation, "stage_loss")


def run_halted_reclaim(simulation: Simulation) -> None:
    """All holders of a stage are reclaimed with ample notice while another stage's links are down."""
    cluster, generator, operations = simulation.cluster, simulation.random, Operations(simulation)
    simulation.warm_up()
    stages = range(simulation.settings.shape.stage_count)
    *halted_stages, reclaimed_stage = generator.sample(stages, min(2, len(stages)))
    missing_count = len(stages) * cluster.manifest.config.target_holder_count - len(cluster.workers)
    for _ in range(max(0, missing_count) + 2):  # Two remain spares.
        cluster.start_node(cluster.add_worker())
    simulation.scheduler.run_for(generator.uniform(1, 4))
    for stage in halted_stages:
        simulation.faults.disconnect_nodes(
            [cluster.get_node(name) for name in cluster.history.get_members(stage)]
        )
    simulation.scheduler.run_for(generator.choice((0, 0.5, 5)))
    leavers = cluster.get_holders(reclaimed_stage)
    for node in leavers:
        operations.drain_worker(node, DRAIN_NOTICE_S, is_signal=True)
    simulation.wait_until(
        lambda: not any(node.process for node in leavers), DRAIN_NOTICE_S + 2, "drain", "the leavers' exit"
    )
    for node in leavers:
        cluster.replace_disk(node)
    heal_and_require_progress(simulation, "halted_reclaim")


def run_failed_migration(simulation: Simulation) -> None:
    """F1: a migration that cannot succeed is reported and ended, and its server can be used again."""
    cluster, generator, coverage = simulation.cluster, simulation.random, simulation.scheduler.coverage
    simulation.warm_up()
    node = generator.choice(cluster.get_holders(generator.randrange(simulation.settings.shape.stage_count)))
    cluster.replace_disk(node)
    cluster.start_node(node)
    simulation.faults.start_migration_fault(node)

    def has_failed() -> bool:
        is_removed = simulation.history.members[node.name].stage is None
        return bool(coverage["migration_failed"] or (is_removed and coverage["disk_error"]))

    with run_rollbacks(simulation):
        simulation.wait_until(has_failed, CONVERGENCE_LIMIT_S, "F1", "a reported failure")
    if generator.random() < 0.5:
        disturb_cluster(simulation, generator.uniform(1, 8))
    heal_and_require_progress(simulation, "failed_migration")


def run_coordinator_changes(simulation: Simulation) -> None:
    """Coordinators are added, removed and moved among faults. The removed ones keep running."""
    simulation.warm_up()
    operator = CoordinatorOperator(simulation)
    operator.start_random_changes()
    for _ in range(simulation.random.randint(1, 3)):
        disturb_cluster(simulation, simulation.random.uniform(5, 20))
        simulation.scheduler.run_for(simulation.random.choice((0, 5)))
    operator.is_stopped = True
    simulation.heal()
    operator.wait_for_result()
    heal_and_require_progress(simulation, "coordinator_changes")


def run_degraded_chaos(simulation: Simulation) -> None:
    """Degradations overlap with faults of every other kind."""
    simulation.warm_up()
    disturb_cluster(simulation, simulation.random.uniform(5, 25), simulation.faults.list_degradations())
    heal_and_require_progress(simulation, "faults")


def run_backups(simulation: Simulation) -> None:
    from tests.simulation import backups  # It loads the client, and with that asyncio.

    backups.run_backups(simulation)


def run_starved_chaos(simulation: Simulation) -> None:
    """Starvation overlaps with faults of every other kind."""
    simulation.warm_up()
    disturb_cluster(simulation, simulation.random.uniform(5, 25), simulation.faults.list_starvations())
    heal_and_require_progress(simulation, "faults")


def end_with_healing(run_scenario: Callable[[Simulation], None]) -> Callable[[Simulation], None]:
    def run_profile(simulation: Simulation) -> None:
        run_scenario(simulation)
        heal_and_require_progress(simulation, "faults")

    return run_profile


DEGRADATION_PROFILES = {
    "degraded_chaos": run_degraded_chaos,
    "undialable_holder": end_with_healing(degradation_scenarios.run_undialable_holder),
    "changing_delay": end_with_healing(degradation_scenarios.run_drain_with_changing_delay),
    "lost_large_packets": end_with_healing(degradation_scenarios.run_lost_large_packets),
    "zone_outages": end_with_healing(degradation_scenarios.run_zone_outages),
    "slow_coordinators": end_with_healing(degradation_scenarios.run_slow_coordinators),
}
PHASE_CRASH_PROFILES = {
    "splits": end_with_healing(run_splits),
    "joins": end_with_healing(run_joins),
    "backups": end_with_healing(run_backups),
}
PROFILES: dict[str, tuple[int, Callable[[Simulation], None]]] = {
    "chaos": (39, run_chaos),
    "one_survivor": (25, run_one_survivor),
    "single_fault": (9, run_single_fault),
    "two_faults": (6, run_two_faults),
    "mass_crash": (5, run_mass_crash),
    "planned": (8, run_planned_changes),
    "stage_loss": (6, run_stage_loss),
    "failed_migration": (2, run_failed_migration),
    "halted_reclaim": (0, run_halted_reclaim),
    "coordinators": (0, run_coordinator_changes),
    **{name: (0, run_profile) for name, run_profile in (DEGRADATION_PROFILES | PHASE_CRASH_PROFILES).items()},
    "starved_servers": (0, end_with_healing(degradation_scenarios.run_starved_servers)),
    "starved_chaos": (0, run_starved_chaos),
}
"""Name to percentage of seeds, and function."""


def run_seed(
    seed: int,
    server_count: int | None = None,
    profile: str | None = None,
    trace: Callable[[str], None] | None = None,
    traced_messages: tuple[str, ...] = (),
) -> RunResult:
    start_s, generator = time.process_time(), random.Random(seed)
    drawn_profile = generator.choices(list(PROFILES), [weight for weight, _ in PROFILES.values()])[0]
    if seed % SEEDS_PER_GROUP >= FIRST_HALTED_RECLAIM_OFFSET and seed % 5 == 0:
        drawn_profile = "halted_reclaim"
    group_seed = seed % DELAY_SEED_OFFSET
    if seed in COORDINATOR_CHANGE_SEEDS:
        drawn_profile = "coordinators"
    if group_seed in DEGRADATION_SEEDS:
        drawn_profile = list(DEGRADATION_PROFILES)[seed % len(DEGRADATION_PROFILES)]
    if group_seed in PHASE_CRASH_SEEDS:
        drawn_profile = list(PHASE_CRASH_PROFILES)[seed % len(PHASE_CRASH_PROFILES)]
    profile, settings, violation = profile or drawn_profile, draw_settings(generator, server_count), None
    if has_shards(seed):
        is_computed_once = FIRST_SINGLE_COMPUTATION_SEED <= group_seed < FIRST_REVISED_SEED
        settings = add_shards(settings, generator, 1 if is_computed_once else 2)
    if seed >= DELAY_SEED_OFFSET:
        settings = add_update_delay(settings, generator)
    if seed % SEEDS_PER_GROUP >= FIRST_SHARED_HOST_OFFSET:
        settings = share_hosts(settings, generator)
    if has_shards(seed) and seed % SEEDS_PER_GROUP in AUTO_LAYOUT_OFFSETS:
        settings = add_auto_layout(settings, generator)
    if profile == "zone_outages":
        settings = add_zones(settings)
    if trace is not None:
        trace(f"seed {seed}, {profile}, {settings}")
    with create_simulation(seed, settings, trace) as simulation:
        simulation.cluster.network.traced_types = traced_messages
        try:
            check_floor_periodically(simulation)
            if settings.data_parallel_size == "auto":
                vary_speeds(simulation.cluster)
            if has_updates(seed):
                # A lower target of holders would end the migration that must fail.
                simulation.updater = Updater(simulation.cluster, keeps_target=profile == "failed_migration")
            PROFILES[profile][1](simulation)
        except Violation as error:
            violation = (error.kind, error.detail)
        except Exception as error:
            frame = traceback.extract_tb(error.__traceback__)[-1]
            violation = ("exception", f"{error!r} in {frame.name}, line {frame.lineno}")
            if trace is not None:
                trace(traceback.format_exc())
    scheduler = simulation.scheduler
    return RunResult(
        seed,
        profile,
        violation,
        simulation.history.head,
        scheduler.now,
        time.process_time() - start_s,
        dict(scheduler.coverage),
        simulation.durations,
    )
