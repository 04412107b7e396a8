"""P4's worst crash in the simulator: all holders of a stage of the reference job vanish, except one.

That one is slow, and lacks the last committed steps. See journal/overlapped-steps.md.
"""

import itertools
import multiprocessing
from typing import Annotated

import typer

from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation
from tests.simulation.survivor import measure_survivor_stall


def run_case(fleet: ReferenceFleet, update_delay: int, slowdown: float, lag: int, seed: int) -> float:
    with create_reference_simulation(seed, fleet, update_delay=update_delay) as simulation:
        return measure_survivor_stall(simulation, slowdown, lag)


def main(
    update_delay: Annotated[list[int] | None, typer.Option(min=0, max=1)] = None,
    slowdown: Annotated[list[float] | None, typer.Option(help="Of the survivor's processor.")] = None,
    lag: Annotated[list[int] | None, typer.Option(help="Committed steps that the survivor lacks.")] = None,
    stages: Annotated[int, typer.Option(min=3)] = 4,
    tokens: int = 8192,
    seeds: Annotated[int, typer.Option(min=1)] = 1,
    processes: int = 4,
) -> None:
    """Prints the seconds from the crash to the next commit."""
    fleet = ReferenceFleet(stages, token_count=tokens, microbatch_count=128)
    cases = list(itertools.product(update_delay or (0, 1), slowdown or (1.0, 2.0, 3.0), lag or (0, 1, 2)))
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        runs = [[pool.apply_async(run_case, (fleet, *case, seed)) for seed in range(seeds)] for case in cases]
        for case, results in zip(cases, runs, strict=True):
            durations = " ".join(f"{result.get():.1f}" for result in results)
            print("update_delay {}, slowdown {:g}, lag {}:".format(*case), durations, flush=True)


if __name__ == "__main__":
    typer.run(main)
