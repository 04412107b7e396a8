"""The stall of crashes and leaves at random moments of a step, in the simulator, which has no noise.

240 servers and 24 stages have the activations and links of scale 1:100. The state is small.
"""

import multiprocessing
import statistics
from typing import Annotated

import typer

from tests.simulation.executor import ModelShape
from tests.simulation.operations import Operations
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation

STAGE_COUNT = 24
CASES = ("mass-crash", "one-crash-of-5", "one-crash-of-3", "leaves")


def measure_stall(case: str, seed: int) -> tuple[float, float]:
    """Return the longest stall and the undisturbed step time."""
    settings = Settings(
        shape=ModelShape(STAGE_COUNT, 2, False, 20_000, 0.004, 0),
        server_count=240,
        holders_per_stage=3 if case.endswith("3") else 5,
        microbatch_count=8,
        row_counts=(8,),
        step_period_s=2.0,
        link_bytes_per_s=(1.25e6,),
        max_latency_s=0.0005,
        checkpoint_interval_steps=1000,
    )
    with create_simulation(seed, settings) as simulation:
        cluster, generator = simulation.cluster, simulation.random
        simulation.warm_up()
        baseline_s, batch_count = simulation.service_times_s[-1], len(simulation.batches.payloads)
        simulation.scheduler.run_until(lambda: len(simulation.batches.payloads) > batch_count, 10, 0.001)
        simulation.scheduler.run_for(generator.uniform(0, baseline_s))
        simulation.service_times_s.clear()
        leading = [node for stage in range(STAGE_COUNT) for node in cluster.get_holders(stage)[:2]]
        if case == "mass-crash":
            survivors = [
                n for stage in range(STAGE_COUNT) for n in generator.sample(cluster.get_holders(stage), 2)
            ]
            for node in generator.sample([node for node in cluster.workers if node not in survivors], 50):
                cluster.kill_node(node, is_power_loss=True)
        elif case == "leaves":
            for node in generator.sample(leading, 30):
                Operations(simulation).drain_worker(node, generator.choice((1, 60)), is_signal=True)
        else:
            cluster.kill_node(generator.choice(leading), is_power_loss=True)
        simulation.scheduler.run_for(7)
        return max(simulation.service_times_s) - baseline_s, baseline_s


def main(seeds: Annotated[int, typer.Option(min=1)] = 8, processes: int = 8) -> None:
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        for case in CASES:
            stalls_s, baselines_s = zip(
                *pool.starmap(measure_stall, [(case, seed) for seed in range(seeds)]), strict=True
            )
            print(
                f"{case}: step {statistics.median(baselines_s):.2f} s, "
                f"median stall {statistics.median(stalls_s):.2f} s, longest {max(stalls_s):.2f} s"
            )


if __name__ == "__main__":
    typer.run(main)
