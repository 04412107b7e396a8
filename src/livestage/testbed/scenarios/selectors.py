"""Resolves a scenario event's `select` to node names."""

import random
from collections.abc import Collection, Mapping

from livestage.protocol.status import ClusterStatus
from livestage.testbed.scenarios.schema import ScenarioEvent

MIGRATION_SELECTORS = ("migration_source", "migration_target")


def select_targets(
    event: ScenarioEvent,
    status: ClusterStatus,
    running: Collection[str],
    under_notice: Collection[str],
    labels: Mapping[str, Collection[str]],
    generator: random.Random,
) -> list[str]:
    """Return the nodes on which the event's action is possible, at most `count` of them."""
    candidates: set[str] = set()
    excluded = set(event.exclude or ())
    for selector in event.selectors:
        if selector.startswith("label:"):
            candidates.update(set(labels.get(selector.removeprefix("label:"), ())) - excluded)
            continue
        names = sorted(set(_match_selector(selector, status, running)).intersection(running) - excluded)
        if event.action == "leave":
            names = [name for name in names if name not in under_notice]
        is_single = selector == "random" and event.count is None
        candidates.update(generator.sample(names, min(1, len(names))) if is_single else names)
    if event.action == "start":
        # With a spread, a node that still runs now can have stopped when its time comes.
        eligible = [
            name for name in candidates if name not in running or (name in under_notice and event.spread_s)
        ]
    else:
        eligible = [name for name in candidates if name in running]
    if event.action == "leave":
        eligible = [name for name in eligible if name not in under_notice]
    return generator.sample(sorted(eligible), min(len(eligible), event.count or len(eligible)))


def _match_selector(selector: str, status: ClusterStatus, running: Collection[str]) -> list[str]:
    kind, _, argument = selector.partition(":")
    stages = [status.stages[int(argument)]] if argument and kind != "zone" else status.stages
    copies = [item for item in status.migrations if item.ended_unix_s is None and item.learner in running]
    match kind:
        case "all" | "random":
            return [worker.name for worker in status.workers]
        case "zone":
            return [worker.name for worker in status.workers if worker.zone == str(int(argument))]
        case "holders":
            return [name for stage in stages for name in (*stage.holders, *stage.learners, *stage.offline)]
        case "owner" | "owners":
            return [
                name for stage in stages for name in [name for name in stage.holders if name in running][:1]
            ]
        case "migration_source":
            return [name for migration in copies for name in migration.sources]
        case "migration_target":
            return [migration.learner for migration in copies]
        case _:
            return [status.leader]


def describe_role(name: str, status: ClusterStatus) -> str:
    """Return `leader`, `coordinator`, `spare`, `released`, `owner:N`, `holder:N` or `learner:N`."""
    worker = next((worker for worker in status.workers if worker.name == name), None)
    if worker is None:
        return "leader" if name == status.leader else "coordinator"
    if worker.stage is None:
        return str(worker.role.value)
    is_owner = status.stages[worker.stage].holders[:1] == (name,)
    return f"{'owner' if is_owner else worker.role.value}:{worker.stage}"
