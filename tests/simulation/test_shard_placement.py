"""The leader's part of a sharded job: assignments, their repair, placement and blame."""

from collections import Counter
from dataclasses import replace

import pytest

from livestage.cli.status import format_details
from livestage.coordinator.members import DrainKind
from livestage.protocol.messages import Announce, Role, StreamPayload
from tests.simulation.executor import RAISING_BATCH, ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.profiles import destroy_all_but
from tests.simulation.settings import Settings
from tests.simulation.simulation import STALL_LIMIT_S, Simulation, create_simulation

SHARDED = Settings(
    ModelShape(3, 3, False, 64, 1.0, 1),
    server_count=15,
    holders_per_stage=5,
    data_parallel_size=2,
    microbatch_count=4,
    row_counts=(8,),
    step_period_s=2.0,
)
BACKLOG = replace(SHARDED, step_period_s=0.1, max_pending_batches=4)
FOUR_HOLDERS = replace(SHARDED, server_count=12, holders_per_stage=4)


def get_slots(simulation: Simulation, stage: int) -> list[Node]:
    members = simulation.history.members
    return sorted(simulation.cluster.get_holders(stage), key=lambda node: members[node.name].replica_index)


def count_holders(simulation: Simulation) -> list[int]:
    return [len(simulation.cluster.get_holders(s)) for s in range(simulation.settings.shape.stage_count)]


def count_most_shard_starts(simulation: Simulation, first_step: int) -> int:
    """Return the most shards that one executor has started in one step."""
    executors = simulation.cluster.executors.items()
    starts = Counter((name, step) for name, item in executors for step, _ in item.shard_starts)
    return max(count for (_, step), count in starts.items() if step >= first_step)


def list_quarantined(simulation: Simulation) -> list[str]:
    return [m.name for m in simulation.history.members.values() if m.drain is DrainKind.QUARANTINE]


def drain_workers(simulation: Simulation, nodes: list[Node], notice_s: float = 120.0) -> int:
    """Wait for the releases, and return the fewest holders that a stage had meanwhile."""
    counts = []

    def are_released() -> bool:
        counts.extend(count_holders(simulation))
        return all(simulation.history.members[node.name].role is Role.RELEASED for node in nodes)

    simulation.operator.drain_workers([node.name for node in nodes], notice_s)
    simulation.wait_until(are_released, min(15.0, notice_s), "drain", "all releases")
    return min(counts)


def test_target_covers_all_shards_whatever_holders_per_stage_is() -> None:
    with create_simulation(settings=replace(SHARDED, holders_per_stage=2)) as simulation:
        simulation.warm_up()
        status = simulation.cluster.get_status()
        assert count_holders(simulation) == [4, 4, 4] and status.configured_holders == 4
        assert status.useful_compute_share == 6 / 15
        assert "Shards        2, on 2+2 holders in stages 0" in "\n".join(format_details(status))
        assert count_most_shard_starts(simulation, 1) == 1


@pytest.mark.parametrize("settings", [SHARDED, BACKLOG])
def test_reclaim_without_spares_moves_servers_before_the_leavers_go(settings: Settings) -> None:
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        head, leavers = simulation.history.head, get_slots(simulation, 1)[:3]
        assert drain_workers(simulation, leavers) == 4
        assert count_holders(simulation) == [4, 4, 4]
        simulation.operator.uncordon_workers([node.name for node in leavers])
        simulation.require_full_stages()
        simulation.require_progress("return")
        assert count_most_shard_starts(simulation, head) == 1
        assert simulation.history.generation == 0


@pytest.mark.parametrize("notice_s", [3.0, 120.0])
def test_leaver_without_a_replacement_does_not_wait(notice_s: float) -> None:
    with create_simulation(settings=replace(BACKLOG, server_count=12)) as simulation:
        simulation.warm_up()
        assert drain_workers(simulation, get_slots(simulation, 1)[:1], notice_s) == 3
        simulation.require_progress("drain")
        status = simulation.cluster.get_status()
        assert [stage.count_serial_shards() for stage in status.stages] == [1, 2, 1]
        assert status.useful_compute_share == 3 / 11


@pytest.mark.parametrize("holder_count", [4, 5, 6])
@pytest.mark.parametrize("slot", [0, 3])
def test_step_commits_before_a_frozen_holder_is_demoted(holder_count: int, slot: int) -> None:
    settings = replace(BACKLOG, server_count=3 * holder_count, holders_per_stage=holder_count)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(0.3)
        head, frozen = simulation.history.head, get_slots(simulation, 1)[slot]
        frozen.process.pause()
        simulation.wait_until(lambda: simulation.history.head > head, STALL_LIMIT_S, "P4", "a commit")
        assert frozen in simulation.cluster.get_holders(1)
        simulation.require_progress("freeze")
        assert simulation.history.generation == 0
        first_step = head if holder_count == 6 else head + 2
        assert count_most_shard_starts(simulation, first_step) == (2 if holder_count == 4 else 1)


def test_new_leader_keeps_the_assignment() -> None:
    with create_simulation(settings=BACKLOG) as simulation:
        simulation.warm_up()
        drain_workers(simulation, [get_slots(simulation, stage)[stage] for stage in range(3)])
        simulation.require_progress("drain")
        simulation.cluster.kill_node(simulation.cluster.get_leader())
        simulation.require_progress("leader_crash")
        assert count_most_shard_starts(simulation, 1) == 1


def test_slowest_holder_becomes_a_third_source() -> None:
    with create_simulation(settings=SHARDED) as simulation:
        simulation.warm_up()
        step_s, slow = simulation.service_times_s[-1], get_slots(simulation, 1)[1]
        slow.compute_slowdown = 2.0
        simulation.scheduler.run_for(30)
        slots = [get_slots(simulation, stage) for stage in range(3)]
        simulation.service_times_s.clear()
        simulation.scheduler.run_for(30)
        assert slots[1][-1] is slow and slots == [get_slots(simulation, stage) for stage in range(3)]
        assert max(simulation.service_times_s) == pytest.approx(step_s, rel=0.1)


def test_holder_that_is_cut_off_from_an_adjacent_stage_loses_its_shard() -> None:
    with create_simulation(settings=FOUR_HOLDERS) as simulation:
        simulation.warm_up()
        upstream = frozenset(node.name for node in get_slots(simulation, 0))
        simulation.cluster.network.add_fault(
            LinkFault(upstream, frozenset({get_slots(simulation, 1)[0].name}), loss_probability=1.0)
        )
        for _ in range(5):
            simulation.require_progress("link_drop")
        assert max(simulation.service_times_s[3:]) < STALL_LIMIT_S


@pytest.mark.parametrize("fault", ["output_fault", "piece_fault", "sum_fault"])
@pytest.mark.parametrize("settings", [SHARDED, FOUR_HOLDERS])
@pytest.mark.parametrize("slot", [0, 3])
def test_only_the_faulty_holder_is_quarantined(fault: str, settings: Settings, slot: int) -> None:
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        faulty = get_slots(simulation, 1)[slot]

        def repeat_fault() -> None:
            setattr(simulation.cluster.executors[faulty.name], fault, b"fault")
            simulation.scheduler.call_later(0.05, repeat_fault)

        repeat_fault()
        simulation.require_progress("wrong_result")
        assert list_quarantined(simulation) == [faulty.name]


def test_batch_that_raises_halts_the_job_until_it_is_skipped() -> None:
    with create_simulation(settings=SHARDED) as simulation:
        simulation.warm_up()
        simulation.producers[0].next_kind = RAISING_BATCH
        simulation.require_progress("raising_batch")
        assert sum(record.spec.is_skipped for record in simulation.history.commits.values()) == 1
        assert not list_quarantined(simulation)


@pytest.mark.parametrize("resource", ["disk_slowdown", "compute_slowdown"])
def test_holder_that_hangs_but_sends_heartbeats_delays_one_step(resource: str) -> None:
    with create_simulation(settings=SHARDED) as simulation:
        simulation.warm_up()
        step_s = simulation.service_times_s[-1]
        simulation.service_times_s.clear()
        setattr(get_slots(simulation, 1)[0], resource, 20_000)
        for _ in range(2):
            simulation.require_progress("hang")
        assert sum(time_s > 3 * step_s for time_s in simulation.service_times_s) == 1


def test_lagging_survivor_reaches_the_head_through_a_rerun() -> None:
    trace: list[str] = []
    with create_simulation(settings=SHARDED, trace=trace.append) as simulation:
        simulation.warm_up()
        survivors, head = [get_slots(simulation, stage)[-1] for stage in range(3)], simulation.history.head
        simulation.scheduler.run_for(0.5)
        survivors[1].process.pause()
        simulation.wait_until(lambda: simulation.history.head > head, STALL_LIMIT_S, "P4", "a commit")
        destroy_all_but(simulation, survivors, has_power_loss=True)
        simulation.cluster.start_stopped_nodes()
        simulation.require_progress("one_survivor")
        changes = [line.split()[-1] for line in trace if "rerun_step_changed" in line]
        assert changes == [f"step={head + 1}", "step=0"]


@pytest.mark.parametrize("slot", [0, 1])
def test_step_commits_if_the_only_sources_of_two_shards_supply_nothing(slot: int) -> None:
    with create_simulation(settings=replace(SHARDED, server_count=6)) as simulation:
        simulation.warm_up()
        senders = frozenset({get_slots(simulation, 0)[slot].name, get_slots(simulation, 1)[1 - slot].name})
        simulation.cluster.network.add_fault(
            LinkFault(
                senders,
                matches=lambda message: isinstance(message, Announce | StreamPayload),
                loss_probability=1.0,
            )
        )
        simulation.require_progress("link_drop")


@pytest.mark.parametrize("slots", [(0, 0), (0, 1), (2, 1)])
def test_no_server_moves_for_hung_holders_that_their_stages_can_replace(slots: tuple[int, int]) -> None:
    trace: list[str] = []
    with create_simulation(settings=replace(SHARDED, server_count=9), trace=trace.append) as simulation:
        simulation.warm_up()
        for stage, slot in enumerate(slots):
            simulation.cluster.executors[get_slots(simulation, stage)[slot].name].should_hang = True
        simulation.require_progress("hangs")
        assert sum(time_s > 4.0 for time_s in simulation.service_times_s[3:]) == 1
        assert not [line for line in trace if "member_moving" in line]


def test_slow_copy_to_a_stage_with_enough_holders_delays_no_step() -> None:
    settings = replace(BACKLOG, shape=replace(BACKLOG.shape, chunk_count=73), link_bytes_per_s=(2.5e4,))
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        node = get_slots(simulation, 1)[-1]
        simulation.cluster.replace_disk(node)
        simulation.cluster.start_node(node)
        simulation.require_full_stages()
        assert simulation.scheduler.coverage["copy_finished"] == 1
        assert not simulation.scheduler.coverage["throttle_changed"]
