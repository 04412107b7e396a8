"""Placement with four shards in the simulator, which has no noise: stalls, drains and the leader's CPU time.

As in the reference job, a copy takes 8 s and a batch comes every 2 s. Gradients are tiny.
"""

import multiprocessing
import statistics
import time
from collections.abc import Callable
from typing import Annotated, Any

import typer

from livestage.protocol.messages import Role
from tests.simulation.executor import ModelShape
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation

SHARD_COUNT = 4
LEADING_COUNT = 2 * SHARD_COUNT
NOTICE_S = 120.0
CASES = ("crash-of-12", "crash-of-10", "crash-of-8", "leader-crash", "slow", "reclaim", "reclaim-backlog")


def create_settings(case: str, stage_count: int) -> Settings:
    holder_count = int(case.rpartition("-")[2]) if case.startswith("crash") else 10
    return Settings(
        shape=ModelShape(
            stage_count, 73 if case.startswith("reclaim") else 2, False, 32, 72 / max(24, stage_count), 0
        ),
        server_count=holder_count * stage_count,
        holders_per_stage=holder_count,
        data_parallel_size=SHARD_COUNT,
        microbatch_count=64,
        row_counts=(64,),
        zone_count=30,
        step_period_s=0.5 if case.endswith("backlog") else 2.0,
        max_pending_batches=8,
        link_bytes_per_s=(1.5e5,) if case.startswith("reclaim") else (1e7,),
        max_latency_s=0.001,
        checkpoint_interval_steps=1000,
        retained_record_bytes=1 << 20,
    )


def reclaim_servers(simulation: Simulation) -> dict[str, float]:
    cluster, scheduler, stages = (
        simulation.cluster,
        simulation.scheduler,
        range(simulation.settings.shape.stage_count),
    )
    leavers = simulation.random.sample(cluster.workers, len(cluster.workers) // 6)
    start_s, holder_counts, release_times_s = scheduler.now, [], {}
    simulation.operator.drain_workers([node.name for node in leavers], NOTICE_S)

    def are_all_released() -> bool:
        holder_counts.extend(len(cluster.get_holders(stage)) for stage in stages)
        for node in leavers:
            if node.process and simulation.history.members[node.name].role is Role.RELEASED:
                release_times_s[node] = scheduler.now - start_s
                cluster.kill_node(node)
        return len(release_times_s) == len(leavers)

    simulation.wait_until(are_all_released, NOTICE_S, "drain", "all releases")
    scheduler.run_for(4)
    start_s = scheduler.now
    cluster.start_stopped_nodes()
    simulation.require_full_stages()
    return {
        "fewest holders": min(holder_counts),
        "median release s": statistics.median(release_times_s.values()),
        "last release s": max(release_times_s.values()),
        "return s": scheduler.now - start_s,
    }


def measure_leader_cpu(simulation: Simulation) -> float:
    """Return the CPU seconds per step, with the simulated network and checkers that the leader calls."""
    leader = simulation.cluster.get_leader()
    assert leader is not None and leader.process is not None
    process, cpu_s, head = leader.process, 0.0, simulation.history.head

    def run_timed(callback: Callable[..., None], arguments: tuple[Any, ...] = ()) -> None:
        nonlocal cpu_s
        if process.is_running:
            start_s = time.process_time()
            callback(*arguments)
            cpu_s += time.process_time() - start_s

    process.run = run_timed  # type: ignore[method-assign]
    simulation.wait_until(lambda: simulation.history.head == head + 3, 60, "P4", "three commits")
    return cpu_s / 3


def measure_case(case: str, stage_count: int, seed: int) -> dict[str, float]:
    with create_simulation(seed, create_settings(case, stage_count)) as simulation:
        cluster, generator, scheduler = simulation.cluster, simulation.random, simulation.scheduler
        simulation.warm_up()
        figures = {"leader CPU s per step": measure_leader_cpu(simulation)}
        step_s = figures["step s"] = simulation.service_times_s[-1]
        scheduler.run_for(generator.uniform(0, 2.0))
        simulation.service_times_s.clear()
        if case.startswith("reclaim"):
            figures |= reclaim_servers(simulation)
        elif case == "slow":
            for node in generator.sample(cluster.workers, len(cluster.workers) // 20):
                node.compute_slowdown = 2.0
            scheduler.run_for(30)
            figures["last step s"] = simulation.service_times_s[-1]
        elif case == "leader-crash":
            cluster.kill_node(cluster.get_node(simulation.history.leader))
        else:
            holders = cluster.get_holders(generator.randrange(stage_count))
            holders.sort(key=lambda node: simulation.history.members[node.name].replica_index)
            cluster.kill_node(generator.choice(holders[:LEADING_COUNT]), is_power_loss=True)
        scheduler.run_for(8)
        return figures | {"longest stall s": max(simulation.service_times_s) - step_s}


def main(
    cases: Annotated[list[str] | None, typer.Argument(help=f"Of {', '.join(CASES)}.")] = None,
    stages: Annotated[int, typer.Option(min=2)] = 24,
    seeds: Annotated[int, typer.Option(min=1)] = 4,
    processes: int = 4,
) -> None:
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        for case in cases or CASES:
            runs = pool.starmap(measure_case, [(case, stages, seed) for seed in range(seeds)])
            values = {name: [run[name] for run in runs] for name in runs[0]}
            ranges = (f"{name} {min(items):.2f} to {max(items):.2f}" for name, items in values.items())
            print(f"{case}: {', '.join(ranges)}", flush=True)


if __name__ == "__main__":
    typer.run(main)
