"""The reference job on uneven servers, in the simulator: step times, traffic and reactions.

A step's service time starts at its submission or at the previous commit, whichever is later.
Time is virtual, so a seed always gives the same figures. See journal/slow-servers.md.
"""

import itertools
import multiprocessing
import statistics
import tomllib
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import typer

from livestage.protocol.messages import GradientPayload, Role
from livestage.protocol.records import CommitRecord
from livestage.protocol.schedule import get_shard_microbatches
from tests.simulation import server_speeds
from tests.simulation.node import Node
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import Simulation

SPEEDS = ("fitted", "lasting", "equal", "third-slow")
FAULTS = ("none", "cpu", "link", "delay", "off", "zone-delay", "zone-off", "freeze", "reclaim")
EVENTS = ("source_switched", "gradient_sources_replaced", "slow_holder_replaced", "step_resumed")
WARMUP_STEP_COUNT = 4
NOTICE_S = 120.0


@dataclass(frozen=True)
class Case:
    fleet: ReferenceFleet
    speeds: str
    fault: str
    step_count: int
    reclaim_count: int
    settings: dict[str, Any]


def set_speeds(simulation: Simulation, speeds: str) -> None:
    cluster, generator = simulation.cluster, simulation.cluster.create_generator("speeds")
    if speeds == "third-slow":
        for node in generator.sample(cluster.workers, len(cluster.workers) // 3):
            node.compute_slowdown = 3.0
    elif speeds in ("fitted", "lasting"):
        for node in cluster.workers:
            node_generator = cluster.create_generator(f"speed of {node.name}")
            server_speeds.apply_slowdowns(
                node, server_speeds.draw_slowdowns(node_generator, speeds == "fitted")
            )
    elif speeds != "equal":
        recorded = server_speeds.read_slowdowns(Path(speeds))
        generator.shuffle(recorded)
        for node, slowdowns in zip(cluster.workers, itertools.cycle(recorded)):
            server_speeds.apply_slowdowns(node, server_speeds.repeat_slowdowns(slowdowns))


def inject_fault(simulation: Simulation, case: Case) -> None:
    cluster, generator = simulation.cluster, simulation.cluster.create_generator("fault")
    holders = cluster.get_holders(generator.randrange(case.fleet.stage_count))
    holders.sort(key=lambda node: simulation.history.members[node.name].replica_index)
    nodes = [generator.choice(holders[:8])]
    if case.fault.startswith("zone"):
        nodes = [node for node in cluster.workers if cluster.get_zone(node) == cluster.get_zone(nodes[0])]
    if case.fault == "reclaim":
        nodes = generator.sample(cluster.workers, case.reclaim_count or len(cluster.workers) // 6)
        simulation.operator.drain_workers([node.name for node in nodes], NOTICE_S)
    for node in nodes:
        match case.fault.removeprefix("zone-"):
            case "cpu":
                node.compute_slowdown *= 3
            case "link":
                node.egress.bytes_per_s = node.ingress.bytes_per_s = node.egress.bytes_per_s / 10
            case "delay":
                node.latency_s += 0.045
            case "off":
                cluster.kill_node(node)
            case "freeze":
                node.process.pause()
            case "reclaim":
                stop_when_released(simulation, node)


def stop_when_released(simulation: Simulation, node: Node) -> None:
    if simulation.history.members[node.name].role is Role.RELEASED:
        simulation.cluster.kill_node(node)
    else:
        simulation.scheduler.call_later(1.0, stop_when_released, simulation, node)


def measure_holder_times(simulation: Simulation, record: CommitRecord) -> dict[str, float]:
    """Return each leading holder's time for its shards. A median server's quarter batch is 1."""
    cluster, spec, times = simulation.cluster, record.spec, {}
    for stage in range(simulation.settings.shape.stage_count):
        assignment = cluster.get_leader().process.machine.node.leader.assignments.get_next_assignment(stage)
        for name in itertools.chain(*assignment.reducers):
            count = sum(len(get_shard_microbatches(spec, shard)) for shard in assignment.list_shards(name))
            times[name] = cluster.get_node(name).compute_slowdown * 4 * count / spec.microbatch_count
    return times


def measure_case(case: Case, seed: int) -> dict[str, float]:
    with create_reference_simulation(seed, case.fleet, **case.settings) as simulation:
        cluster, scheduler, history = simulation.cluster, simulation.scheduler, simulation.history
        commit_times_s: list[float] = []
        history.commit_listeners.append(lambda _: commit_times_s.append(scheduler.now))
        step_times: list[dict[str, float]] = []
        history.commit_listeners.append(
            lambda record: step_times.append(measure_holder_times(simulation, record))
        )
        counts: Counter[str] = Counter()
        cluster.network.observers[GradientPayload] = lambda _, __, message: counts.update(
            gradient_bytes=len(message.payload)
        )
        history.promotion_listeners.append(lambda *_: counts.update(copies=1))

        def run_steps(step_count: int) -> None:
            step = history.head + step_count
            simulation.wait_until(lambda: history.head >= step, 30 * step_count, "P4", f"step {step}")

        set_speeds(simulation, case.speeds)
        simulation.start()
        for node in cluster.workers + cluster.coordinators:
            node.process.check_invariants = lambda: None  # They take half of the run's time.
        run_steps(WARMUP_STEP_COUNT)
        scheduler.run_for(simulation.random.uniform(0, 1))
        first_step, start_s, old_events = history.head, scheduler.now, scheduler.coverage.copy()
        counts.clear()
        inject_fault(simulation, case)
        run_steps(case.step_count)
        periods_s = [end - start for start, end in itertools.pairwise(commit_times_s[first_step - 1 :])]
        settled_s = statistics.fmean(periods_s[len(periods_s) // 2 :])
        holder_step_count = len(periods_s) * len(cluster.workers)
        gradient_mb = counts["gradient_bytes"] * cluster.network.payload_scale / 1e6
        events = scheduler.coverage - old_events
        times = step_times[first_step:]
        return {
            "tokens/s": case.fleet.token_count / statistics.fmean(periods_s),
            "mean s": statistics.fmean(periods_s),
            "median s": statistics.median(periods_s),
            "second half s": settled_s,
            "slowest stage, medians": statistics.fmean(max(step.values()) for step in times),
            "the same, sustained": max(
                statistics.fmean(step.get(node.name, 0.0) for step in times) for node in cluster.workers
            ),
            "longest s": max(periods_s),
            "service s": statistics.median(simulation.service_times_s[first_step:]),
            "gradient MB/holder/step": gradient_mb / holder_step_count,
            "copies/stage/10 min": counts["copies"]
            * 600
            / case.fleet.stage_count
            / (scheduler.now - start_s),
            **{f"{name}/step": events[name] / len(periods_s) for name in EVENTS},
        }


def run_case(case: Case, seed: int) -> dict[str, float]:
    """A `Violation` is no `Exception`, so it would end a process of the pool without a result."""
    try:
        return measure_case(case, seed)
    except Violation as violation:
        raise RuntimeError(f"seed {seed} of {case}: {violation}") from violation


def main(
    speeds: Annotated[list[str] | None, typer.Option(help=f"Of {', '.join(SPEEDS)}, or a CSV file.")] = None,
    fault: Annotated[list[str] | None, typer.Option(help=f"Of {', '.join(FAULTS)}.")] = None,
    job: Annotated[list[str] | None, typer.Option(help="A field of `Settings`, as KEY=TOML_VALUE.")] = None,
    stages: Annotated[int, typer.Option(min=2)] = 24,
    holders: int = 10,
    tokens: int = 2560,
    shards: int = 4,
    microbatches: int = 80,
    period: Annotated[float, typer.Option(help="Seconds between batches.")] = ReferenceFleet.period_s,
    link_mbps: float = 1000.0,
    reclaim: Annotated[int, typer.Option(help="Servers of the fault `reclaim`. 0 is a sixth.")] = 0,
    page_fault_ms: Annotated[float, typer.Option(help="For each token in new memory. Measured: 0.3.")] = 0.0,
    steps: Annotated[int, typer.Option(min=2)] = 16,
    seeds: Annotated[int, typer.Option(min=1)] = 3,
    processes: int = 4,
) -> None:
    """The CSV file has the columns server, forward_ms, backward_ms and piece_ms."""
    for name in set(fault or ()).difference(FAULTS):
        raise typer.BadParameter(f"--fault is {name!r}, expected one of {', '.join(FAULTS)}")
    fleet = ReferenceFleet(
        stages, holders, tokens, microbatches, period, link_mbps, page_fault_s=page_fault_ms / 1e3
    )
    settings = {"data_parallel_size": shards, **tomllib.loads("\n".join(job or ()))}
    cases = [
        Case(fleet, *names, steps, reclaim, settings)
        for names in itertools.product(speeds or ["fitted"], fault or ["none"])
    ]
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        results = [[pool.apply_async(run_case, (case, seed)) for seed in range(seeds)] for case in cases]
        for case, pending in zip(cases, results, strict=True):
            runs = [result.get() for result in pending]
            print(f"speeds {case.speeds}, fault {case.fault}:")
            for name in runs[0]:
                print(f"  {name:32}", *(f"{run[name]:8.2f}" for run in runs), flush=True)


if __name__ == "__main__":
    typer.run(main)
