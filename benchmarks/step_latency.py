"""The latency and the period of overlapped steps, in the simulator with the call times of Zen 5 machines.

The phases are those of `benchmarks.time_table`, so they can be compared with a run on real machines.
Time is virtual, so a seed always gives the same figures. See journal/step-latency.md.
"""

import multiprocessing
import statistics
import tomllib
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from benchmarks.slow_servers import SPEEDS, set_speeds
from benchmarks.time_table.accounting import PHASES, StepRecord
from livestage.client.tracing.timeline import Timeline, WorkerTrace
from livestage.protocol.trace import TraceEvent
from tests.simulation.reference_fleet import ZEN5_DURATIONS, ReferenceFleet, create_reference_simulation
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import Simulation

WARMUP_STEP_COUNT = 4
SPEEDS_PATH = str(Path(__file__).with_name("zen5_speeds.csv"))
"""Of the holders that added slices in four steps on 240 machines."""
ROUND_TRIP_S = 0.018
"""The links' 10 ms, and what TLS and the kernel added to a tensor on real machines."""


def collect_timeline(simulation: Simulation, steps: range) -> Timeline:
    return Timeline(
        [
            WorkerTrace(
                node.name,
                stage,
                node.process.get_time() - simulation.scheduler.now,
                msgspec.msgpack.decode(
                    node.process.machine._trace.encode_events(steps[0], steps[-1]), type=list[TraceEvent]
                ),
            )
            for stage in range(simulation.settings.shape.stage_count)
            for node in simulation.cluster.get_holders(stage)
        ]
    )


def measure_steps(
    fleet: ReferenceFleet, speeds: str, step_count: int, settings: dict[str, Any], seed: int
) -> dict[str, float]:
    """`step_count` should be even, since the periods of overlapped steps alternate."""
    steps = range(WARMUP_STEP_COUNT + 1, WARMUP_STEP_COUNT + step_count + 1)
    with create_reference_simulation(seed, fleet, update_delay=1, **settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        commit_times_s = [0.0]
        history.commit_listeners.append(lambda _: commit_times_s.append(simulation.scheduler.now))
        set_speeds(simulation, speeds)
        simulation.start()
        for node in cluster.workers + cluster.coordinators:
            node.process.check_invariants = lambda: None  # They take half of the run's time.
        try:
            simulation.wait_until(lambda: history.head >= steps[-1], 30 * steps[-1], "P4", "the last step")
        except Violation as violation:  # It is no `Exception`, so the pool would wait forever.
            raise RuntimeError(f"seed {seed}: {violation}") from violation
        timeline = collect_timeline(simulation, steps)
    records = [StepRecord(timeline, step) for step in steps]
    return {
        "period, s": (commit_times_s[steps[-1]] - commit_times_s[WARMUP_STEP_COUNT]) / step_count,
        "latency, s": statistics.fmean(commit_times_s[item.step] - item.start_time for item in records),
        **{
            f"{name}, half": statistics.fmean(
                statistics.median(item.list_end_times(event_name)) for item in records
            )
            for name, event_name in PHASES.items()
        },
    }


def main(
    speeds: Annotated[str, typer.Option(help=f"One of {', '.join(SPEEDS)}, or a CSV file.")] = SPEEDS_PATH,
    job: Annotated[list[str] | None, typer.Option(help="A field of `Settings`, as KEY=TOML_VALUE.")] = None,
    stages: Annotated[int, typer.Option(min=2)] = 24,
    holders: int = 10,
    tokens: int = 8192,
    microbatches: int = 128,
    period: Annotated[float, typer.Option(help="Seconds between batches.")] = ReferenceFleet.period_s,
    steps: Annotated[int, typer.Option(min=2)] = 6,
    seeds: Annotated[int, typer.Option(min=1)] = 3,
    processes: int = 4,
) -> None:
    fleet = ReferenceFleet(
        stages, holders, tokens, microbatches, period, round_trip_s=ROUND_TRIP_S, durations=ZEN5_DURATIONS
    )
    measure_seed = partial(measure_steps, fleet, speeds, steps, tomllib.loads("\n".join(job or ())))
    with multiprocessing.get_context("fork").Pool(processes) as pool:
        runs = pool.map(measure_seed, range(seeds))
    for name in runs[0]:
        print(f"{name:24}", *(f"{run[name]:6.2f}" for run in runs))


if __name__ == "__main__":
    typer.run(main)
