"""The simulated reference job's rate with all servers, after a reclaim of half, and after their return.

Each rate is that of `MEASURED_STEP_COUNT` steps, from `SETTLING_S` after the holders have last changed.
"""

import multiprocessing
import tomllib
from typing import Annotated, Any

import typer

from benchmarks.slow_servers import NOTICE_S, SPEEDS, set_speeds, stop_when_released
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation
from tests.simulation.scheduler import Violation

SETTLING_S, MEASURED_STEP_COUNT, TIMEOUT_S = 15.0, 6, 600.0


def measure_rates(
    fleet: ReferenceFleet, speeds: str, settings: dict[str, Any], seed: int
) -> dict[str, float]:
    with create_reference_simulation(seed, fleet, **settings) as simulation:
        cluster, scheduler, history = simulation.cluster, simulation.scheduler, simulation.history

        def wait_for_holders(holder_count: int) -> float:
            def has_holders() -> bool:
                stages = range(fleet.stage_count)
                return all(len(simulation.get_running_holders(stage)) == holder_count for stage in stages)

            start_s = scheduler.now
            simulation.wait_until(has_holders, TIMEOUT_S, "placement", f"{holder_count} holders a stage")
            return scheduler.now - start_s

        def run_steps(step_count: int) -> float:
            step, start_s = history.head + step_count, scheduler.now
            simulation.wait_until(lambda: history.head >= step, TIMEOUT_S, "P4", f"step {step}")
            return scheduler.now - start_s

        def measure_rate() -> float:
            scheduler.run_for(SETTLING_S)
            run_steps(1)
            return fleet.token_count * MEASURED_STEP_COUNT / run_steps(MEASURED_STEP_COUNT)

        set_speeds(simulation, speeds)
        simulation.start()
        run_steps(1)
        full_rate = measure_rate()
        leavers = simulation.random.sample(cluster.workers, fleet.stage_count * (fleet.holder_count // 2))
        simulation.service_times_s.clear()
        simulation.operator.drain_workers([node.name for node in leavers], NOTICE_S)
        for node in leavers:
            stop_when_released(simulation, node)
        remaining_count = fleet.holder_count - fleet.holder_count // 2
        reclaim_s, half_rate = wait_for_holders(remaining_count), measure_rate()
        cluster.start_stopped_nodes()
        return_s, returned_rate = wait_for_holders(fleet.holder_count), measure_rate()
        return {
            "tokens/s with all": full_rate,
            "with half, of the proportional rate": half_rate
            / full_rate
            * fleet.holder_count
            / remaining_count,
            "after the return, of the first rate": returned_rate / full_rate,
            "reclaim s": reclaim_s,
            "return s": return_s,
            "longest step s": max(simulation.service_times_s),
        }


def run_seed(fleet: ReferenceFleet, speeds: str, settings: dict[str, Any], seed: int) -> dict[str, float]:
    """A `Violation` is no `Exception`, so it would end a process of the pool without a result."""
    try:
        return measure_rates(fleet, speeds, settings, seed)
    except Violation as violation:
        raise RuntimeError(f"seed {seed}: {violation}") from violation


def main(
    speeds: Annotated[str, typer.Option(help=f"Of {', '.join(SPEEDS)}, or a CSV file.")] = "equal",
    job: Annotated[list[str] | None, typer.Option(help="A field of `Settings`, as KEY=TOML_VALUE.")] = None,
    stages: Annotated[int, typer.Option(min=2)] = 6,
    holders: Annotated[int, typer.Option(min=4)] = 10,
    tokens: int = 8192,
    seeds: Annotated[int, typer.Option(min=1)] = 3,
) -> None:
    fleet = ReferenceFleet(stages, holders, tokens)
    settings = {"data_parallel_size": "auto", **tomllib.loads("\n".join(job or ()))}
    with multiprocessing.get_context("fork").Pool(seeds) as pool:
        runs = pool.starmap(run_seed, [(fleet, speeds, settings, seed) for seed in range(seeds)])
    for name in runs[0]:
        print(f"{name:40}", *(f"{run[name]:8.2f}" for run in runs))


if __name__ == "__main__":
    typer.run(main)
