"""Delays the forward passes of simulated holders."""

import math
from dataclasses import replace

from tests.simulation.scenarios import resume_feed, stop_feed
from tests.simulation.simulation import create_simulation
from tests.simulation.supervision import SimulatedExecutor
from tests.support.simulation_settings import TWO_HOLDERS

Delays = list[list[float]]
HANG_S = 1e9


def delay_forward_passes(executor: SimulatedExecutor, step: int, delays_s: Delays) -> None:
    forward, remaining_s, repeated_index = executor.forward, list(map(list, delays_s)), None

    def run_forward(index, activation):
        nonlocal repeated_index
        has_delay_ended = repeated_index == index and not executor.forward_delay_s
        repeated_index, attempts_s = None, remaining_s[index]
        if not (has_delay_ended or executor._has_exited) and executor._spec.step == step:
            executor.forward_delay_s = attempts_s.pop(0) if len(attempts_s) > 1 else attempts_s[0]
            repeated_index = index if executor.forward_delay_s else None
        return forward(index, activation)

    executor.forward = run_forward


def measure_delayed_step(delays_s: list[Delays]) -> tuple[float, int]:
    """Return a step's duration and its number of halts, with `delays_s` on a stage's holders and no spare."""
    settings = replace(TWO_HOLDERS, server_count=6, row_counts=(8,), microbatch_count=len(delays_s[0]))
    with create_simulation(settings=settings) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        stop_feed(simulation)
        head, start_time = simulation.history.head, scheduler.now
        for node, holder_delays_s in zip(cluster.get_holders(1), delays_s, strict=True):
            delay_forward_passes(cluster.executors[node.name], head + 1, holder_delays_s)
        resume_feed(simulation)
        has_committed = scheduler.run_until(lambda: simulation.history.head > head, 300)
        return scheduler.now - start_time if has_committed else math.inf, scheduler.coverage["halted"]
