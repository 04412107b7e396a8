"""The reference job through an export, a reclaim and a return, in the simulator: stalls, copies and writes.

Time is virtual, so a seed always gives the same figures. See journal/planned-stalls.md.
"""

import multiprocessing
import statistics
from functools import partial

import pytest
import typer

from benchmarks.slow_servers import set_speeds
from livestage.worker import pin_source
from tests.simulation import node as node_module
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation

PERIOD_S, NOTICE_S, RETURN_SPREAD_S, RETURN_S = 2.0, 36.0, 10.0, 46.0
DISK_BYTES_PER_S = 1e9
EVENTS = ("checkpoint_written", "pin_spilled", "copy_switched_version")


def measure_seed(fleet: ReferenceFleet, speeds: str, slowdown: float, seed: int) -> dict[str, float]:
    with (
        pytest.MonkeyPatch.context() as patch,
        create_reference_simulation(seed, fleet, data_parallel_size="auto", update_delay=1) as simulation,
    ):
        cluster, scheduler, generator = simulation.cluster, simulation.scheduler, simulation.random
        patch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
        patch.setattr(node_module, "DISK_BYTES_PER_S", DISK_BYTES_PER_S / cluster.network.payload_scale)
        set_speeds(simulation, speeds)
        for node in cluster.workers:
            node.compute_slowdown *= slowdown
        simulation.start()
        for node in cluster.workers + cluster.coordinators:
            node.process.check_invariants = lambda: None  # They take half of the run's time.
        simulation.wait_until(lambda: simulation.history.head >= 14, 120, "P4", "step 14")
        usual_s = statistics.median(simulation.service_times_s[-6:])
        start_times_s: dict[str, float] = {}
        copy_times_s: list[float] = []

        def record_copy(source: str, event: str) -> None:
            if event == "copy_started":
                start_times_s.setdefault(source, scheduler.now)
            elif event == "role_changed" and source in start_times_s:
                copy_times_s.append(scheduler.now - start_times_s.pop(source))

        def measure_stall(duration_s: float) -> float:
            simulation.service_times_s.clear()
            scheduler.run_for(duration_s)
            return max(simulation.service_times_s) - usual_s

        scheduler.on_event, old_events = record_copy, scheduler.coverage.copy()
        results = {"undisturbed stall s": measure_stall(4 * PERIOD_S)}
        leavers = generator.sample(cluster.workers, len(cluster.workers) // 6)
        simulation.operator.drain_workers([node.name for node in leavers], NOTICE_S)
        results["reclaim stall s"] = measure_stall(NOTICE_S)
        for node in leavers:
            cluster.replace_disk(node)
            scheduler.call_later(4 + generator.uniform(0, RETURN_SPREAD_S), cluster.start_node, node)
        simulation.operator.uncordon_workers([node.name for node in leavers])
        simulation.start_export()
        copy_times_s.clear()
        results["return stall s"] = measure_stall(RETURN_S)
        return results | {
            "median migration s": statistics.median(copy_times_s),
            "longest migration s": max(copy_times_s),
            "unfinished migrations": len(start_times_s),
            **{name: scheduler.coverage[name] - old_events[name] for name in EVENTS},
        }


def main(
    stages: int = 4,
    microbatches: int = 32,
    speeds: str = "equal",
    slowdown: float = 0.7,
    page_fault_ms: float = 0.3,
    seeds: int = 4,
) -> None:
    """`slowdown` scales the call times of Zen 4 servers. The default suits Zen 5."""
    fleet = ReferenceFleet(stages, 10, 8192, microbatches, PERIOD_S, page_fault_s=page_fault_ms / 1e3)
    with multiprocessing.get_context("fork").Pool(4) as pool:
        runs = pool.map(partial(measure_seed, fleet, speeds, slowdown), range(seeds))
    for name in runs[0]:
        print(f"{name:24}", *(f"{run[name]:7.2f}" for run in runs))


if __name__ == "__main__":
    typer.run(main)
