"""Fleets with `data_parallel_size` = "auto", whose servers keep changing their speeds."""

import random
from dataclasses import replace

from livestage.protocol.messages import View
from livestage.protocol.records import StepSpec
from tests.simulation.cluster import Cluster
from tests.simulation.settings import Settings, share_hosts

SLOWDOWNS = (0.2, 0.5, 1.0, 1.0)
"""At most 1, so that the drawn step times still keep the limits of P4."""


def add_auto_layout(settings: Settings, generator: random.Random) -> Settings:
    if settings.server_count < 50 and settings.shape.stage_count <= 3 and generator.random() < 0.6:
        holder_count = generator.randint(5, 8)
        server_count = settings.shape.stage_count * holder_count + generator.randint(-2, 2)
        settings = replace(settings, holders_per_stage=holder_count, server_count=server_count)
    settings = replace(settings, data_parallel_size="auto", microbatch_count=generator.choice((1, 6, 8, 12)))
    return share_hosts(settings, generator) if generator.random() < 0.1 else settings


def vary_speeds(cluster: Cluster) -> None:
    """Redraw one worker's speed every half second, unless a fault has slowed that worker."""
    generator = cluster.create_generator("speeds")

    def change_speed() -> None:
        if (node := generator.choice(cluster.workers)).compute_slowdown <= 1:
            node.compute_slowdown = generator.choice(SLOWDOWNS)
        cluster.scheduler.call_later(0.5, change_speed)

    change_speed()


def record_listed_specs(cluster: Cluster) -> dict[tuple[int, int], set[StepSpec]]:
    """Return the specs that views list from now on, by generation and step."""
    specs: dict[tuple[int, int], set[StepSpec]] = {}

    def record_view(sender: object, peer: str, view: View) -> None:
        for spec in view.pending:
            specs.setdefault((view.generation, spec.step), set()).add(spec)

    cluster.network.observers[View] = record_view
    return specs
