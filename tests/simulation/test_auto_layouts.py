"""With `data_parallel_size` = "auto", shards follow the fleet, and no leader changes a listed layout."""

from dataclasses import replace

import pytest

from livestage.coordinator.leader import progress
from livestage.coordinator.leader.committer import Committer
from livestage.coordinator.leader.term import Leader
from livestage.protocol.messages import Role
from tests.simulation.executor import ModelShape
from tests.simulation.layouts import record_listed_specs, vary_speeds
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation
from tests.simulation.scheduler import Violation
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.support.simulated_commands import update_job

BACKLOG = Settings(
    shape=ModelShape(2, 2, False, 32, 2.0, 0),
    server_count=16,
    holders_per_stage=8,
    data_parallel_size="auto",
    microbatch_count=24,
    row_counts=(24,),
    step_period_s=0.05,
    max_pending_batches=6,
    link_bytes_per_s=(1e7,),
)
IMMEDIATE_LAYOUT = Substitution(
    progress.add_layout, "_shift_values(progress.shard_layouts, layout, job)", "(layout,)"
)
UNSTORED_FIRST_LAYOUT = Substitution(
    Leader._add_runnable_steps, " or self.assignments.layouts.is_first_layout_missing", ""
)
ANY_SPEC = Substitution(Committer.handle_vote, "vote.spec_digest != vote_set.spec_digest", "False")


def run_steps(simulation: Simulation, step_count: int) -> float:
    """Return the last step's time."""
    step = simulation.history.head + step_count
    simulation.wait_until(lambda: simulation.history.head >= step, 10 * step_count, "P4", f"step {step}")
    return simulation.service_times_s[-1]


def get_head_sizes(simulation: Simulation) -> tuple[int, ...]:
    return simulation.history.commits[simulation.history.head].spec.full_plan.shard_sizes


def test_shard_count_follows_a_reclaim_and_the_return() -> None:
    with create_simulation(settings=BACKLOG) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        full_s = run_steps(simulation, 4)
        assert get_head_sizes(simulation) == (6, 6, 6, 6)
        leavers = cluster.get_holders(0)[:4] + cluster.get_holders(1)[:4]
        simulation.service_times_s.clear()
        simulation.operator.drain_workers([node.name for node in leavers], 60)
        simulation.wait_until(
            lambda: all(simulation.history.members[node.name].role is Role.RELEASED for node in leavers),
            10,
            "drain",
            "all releases",
        )
        for node in leavers:
            cluster.kill_node(node)
        assert run_steps(simulation, 2) < 2 * full_s
        assert get_head_sizes(simulation) == (12, 12)
        assert max(simulation.service_times_s) < 2 * full_s
        assert cluster.get_status().data_parallel_size == 2
        cluster.start_stopped_nodes()
        simulation.require_full_stages()
        assert run_steps(simulation, 5) < 1.05 * full_s
        assert get_head_sizes(simulation) == (6, 6, 6, 6)


def test_slow_holders_share_a_smaller_shard() -> None:
    with create_simulation(settings=replace(BACKLOG, microbatch_count=48, row_counts=(48,))) as simulation:
        simulation.warm_up()
        slow = [simulation.cluster.get_holders(stage)[index] for stage in (0, 1) for index in (0, 5)]
        for node in slow:
            node.compute_slowdown = 1.5
        run_steps(simulation, 8)
        *sizes, last_size = get_head_sizes(simulation)
        assert len(sizes) == 3 and 1.5 * last_size <= min(sizes)
        names = {name for stage in simulation.cluster.get_status().stages for name in stage.shards[-1]}
        assert names == {node.name for node in slow}


def test_odd_holder_adds_speed_and_can_leave_or_crash() -> None:
    settings = replace(BACKLOG, server_count=10, holders_per_stage=5, microbatch_count=20, row_counts=(20,))
    with create_simulation(settings=replace(settings, update_delay=1)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        ring_s = run_steps(simulation, 5)
        assert get_head_sizes(simulation) == (8, 4, 4, 4)
        cluster.kill_node(cluster.get_holders(0)[-1])
        simulation.require_progress("crash")
        leaver = cluster.get_holders(1)[-1]
        simulation.operator.drain_workers([leaver.name], 60)
        assert ring_s < 0.9 * run_steps(simulation, 6)
        assert get_head_sizes(simulation) == (10, 10)
        assert simulation.history.members[leaver.name].role is Role.RELEASED


def test_ring_ends_while_its_third_holder_is_very_slow() -> None:
    settings = replace(BACKLOG, server_count=6, holders_per_stage=4, update_delay=1)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        ring_s, node = run_steps(simulation, 5), simulation.cluster.get_holders(1)[0]
        assert get_head_sizes(simulation) == (8, 8, 8)
        node.compute_slowdown = 5.0
        assert run_steps(simulation, 10) < 1.6 * ring_s
        assert get_head_sizes(simulation) == (12, 12)
        node.compute_slowdown = 1.0
        assert run_steps(simulation, 14) < 1.1 * ring_s


@pytest.mark.parametrize(("update_delay", "slowdown", "step_count"), [(0, 3.0, 3), (1, 8.0, 26)])
def test_slow_third_holder_has_no_leading_slot(update_delay: int, slowdown: float, step_count: int) -> None:
    """With the delay, it misses a step, is avoided for 60 s, and then finds a layout for too few holders."""
    fleet = ReferenceFleet(stage_count=2, holder_count=3, token_count=4096, microbatch_count=16)
    changes = {"data_parallel_size": "auto", "update_delay": update_delay}
    with create_reference_simulation(1, fleet, **changes) as simulation:
        simulation.start()
        run_steps(simulation, 4)
        simulation.cluster.get_holders(0)[2].compute_slowdown = slowdown
        run_steps(simulation, 8)
        simulation.service_times_s.clear()
        run_steps(simulation, step_count)
        assert max(simulation.service_times_s) < 3.6  # Two holders alone need 3.0 to 3.2 s.


def test_update_switches_between_an_integer_and_auto() -> None:
    with create_simulation(settings=replace(BACKLOG, data_parallel_size=2)) as simulation:
        simulation.warm_up()
        assert get_head_sizes(simulation) == ()
        update_job(simulation, data_parallel_size="auto")
        run_steps(simulation, 1)
        assert get_head_sizes(simulation) == (6, 6, 6, 6)


def run_leader_changes(update_delay: int = 0) -> None:
    """Start with fewer holders than the job allows, and change the speeds and the leader."""
    with create_simulation(settings=replace(BACKLOG, holders_per_stage=10)) as simulation:
        cluster = simulation.cluster
        specs = record_listed_specs(cluster)
        vary_speeds(cluster)
        simulation.warm_up()
        if update_delay:
            update_job(simulation, update_delay=update_delay)
        for _ in range(3):
            run_steps(simulation, 6)
            cluster.kill_node(cluster.get_leader())
            simulation.require_progress("crash")
            cluster.start_stopped_nodes()
        if changed := [key for key, items in specs.items() if len(items) > 1]:
            raise Violation("changed_spec", f"generation and step {changed[0]}")
        assert len({record.spec.full_plan.shard_sizes for record in simulation.history.commits.values()}) > 3


@pytest.mark.parametrize("update_delay", [0, 1])
def test_every_leader_lists_the_stored_layout(update_delay: int) -> None:
    run_leader_changes(update_delay)


@pytest.mark.parametrize(
    ("removal", "expected_violation"),
    [
        ((IMMEDIATE_LAYOUT, ANY_SPEC), "differs from the reference execution"),
        ((IMMEDIATE_LAYOUT,), "changed_spec|P4"),
        ((UNSTORED_FIRST_LAYOUT,), "changed_spec|P4"),
    ],
)
def test_each_rule_is_needed(removal: tuple[Substitution, ...], expected_violation: str) -> None:
    """If a listed layout changes, only the digest in the votes keeps the log replayable."""
    with mutate(*removal), pytest.raises(Violation, match=expected_violation):
        run_leader_changes()
