"""The scenario file. `docs/scenarios.md` describes every key."""

import random
import re
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct

from livestage.protocol.config_files import format_value, load_config
from livestage.protocol.coordinator_set import MAX_COORDINATOR_COUNT
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import (
    MAX_HOLDER_COUNT,
    MAX_STAGE_COUNT,
    BoundaryBits,
    DataParallelSize,
    GradientBits,
    MatmulPrecision,
)
from livestage.protocol.nodes import MAX_WORKER_COUNT
from livestage.testbed.disks import DiskMode
from livestage.testbed.network import DropDirection

MAX_EVENT_COUNT = 10_000
_MAX_SECONDS = 7 * 86400

Positive = Annotated[float, Meta(gt=0, le=1e6)]
Seconds = Annotated[float, Meta(ge=0, le=_MAX_SECONDS)]
Duration = Annotated[float, Meta(gt=0, le=_MAX_SECONDS)]
Action = Literal[
    "leave", "kill", "start", "pause", "throttle_cpu", "drop_packets", "partition", "set_link", "export"
]
ExpectedOutcome = Literal["completes", "halts", "halts_then_resumes"]

NETWORK_ACTIONS = ("drop_packets", "partition", "set_link")
_TARGET_FIELDS = ("count", "spread_s", "label", "exclude")
_ACTION_FIELDS: dict[str, tuple[tuple[str, ...], tuple[str, ...]]] = {
    "leave": (("select", "notice_s"), _TARGET_FIELDS),
    "kill": (("select",), _TARGET_FIELDS),
    "start": (("select",), (*_TARGET_FIELDS, "disk")),
    "pause": (("select", "duration_s"), _TARGET_FIELDS),
    "throttle_cpu": (("select", "duration_s", "cpu_share"), _TARGET_FIELDS),
    "drop_packets": (("select", "duration_s"), (*_TARGET_FIELDS, "direction")),
    "partition": (("select", "duration_s"), _TARGET_FIELDS),
    "set_link": (("select", "duration_s", "link_mbps"), _TARGET_FIELDS),
    "export": ((), _TARGET_FIELDS),
}
"""The required and the optional fields of each action."""
_PLAIN_SELECTORS = ("all", "random", "holders", "owners", "migration_source", "migration_target", "leader")
_NODE_NAME = re.compile(r"(server|coordinator)-(0|[1-9][0-9]{0,8})")
_INDEXED_SELECTOR = re.compile(r"(zone|holders|owner):([0-9]{1,9})")


class _Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class ScenarioJob(_Table, frozen=True, kw_only=True):
    stage_count: Annotated[int, Meta(ge=1, le=MAX_STAGE_COUNT)]
    stage_state_mb: Positive
    activation_mb: Positive = 16.0
    step_period_s: Annotated[float, Meta(ge=0, le=3600)]
    holders_per_stage: Annotated[int, Meta(ge=2, le=MAX_HOLDER_COUNT)] = 5
    data_parallel_size: DataParallelSize = 1
    computations_per_shard: Literal[1, 2] = 2
    gradient_bits: GradientBits = 32
    matmul_precision: MatmulPrecision = "float32"
    boundary_bits: BoundaryBits = 32
    update_delay: Literal[0, 1] = 0


class ScenarioFleet(_Table, frozen=True, kw_only=True):
    server_count: Annotated[int, Meta(ge=2, le=MAX_WORKER_COUNT)]
    zone_count: Annotated[int, Meta(ge=1)] = 1
    coordinator_count: Annotated[int, Meta(ge=1, le=MAX_COORDINATOR_COUNT)] = 3
    link_mbps: Annotated[tuple[Positive, ...], Meta(min_length=1)] = (1000.0,)
    link_weights: tuple[Annotated[float, Meta(ge=0, le=1e6)], ...] | None = None
    scale: Positive = 1.0


class ScenarioEvent(_Table, frozen=True, kw_only=True):
    at_s: Seconds
    action: Action
    select: str | Annotated[tuple[str, ...], Meta(min_length=1)] | None = None
    exclude: tuple[str, ...] | None = None
    count: Annotated[int, Meta(ge=1)] | None = None
    spread_s: Seconds | None = None
    label: Annotated[str, Meta(min_length=1)] | None = None
    notice_s: Seconds | None = None
    duration_s: Duration | None = None
    disk: DiskMode | None = None
    cpu_share: Annotated[float, Meta(gt=0, le=1)] | None = None
    direction: DropDirection | None = None
    link_mbps: Positive | None = None

    @property
    def selectors(self) -> tuple[str, ...]:
        return (self.select,) if isinstance(self.select, str) else self.select or ()


class Expectation(_Table, frozen=True, kw_only=True):
    outcome: ExpectedOutcome = "completes"


class Scenario(_Table, frozen=True, kw_only=True):
    name: Annotated[str, Meta(min_length=1, max_length=128)]
    seed: Annotated[int, Meta(ge=0, le=2**32 - 1)] = 0
    duration_s: Duration
    job: ScenarioJob
    fleet: ScenarioFleet
    events: Annotated[tuple[ScenarioEvent, ...], Meta(max_length=MAX_EVENT_COUNT)] = ()
    expect: Expectation = Expectation()

    def draw_link_rates(self) -> list[float]:
        """Return each server's rate in Mbit/s, after scaling."""
        generator = random.Random(f"{self.seed}/links")
        rates = generator.choices(self.fleet.link_mbps, self.fleet.link_weights, k=self.fleet.server_count)
        return [rate / self.fleet.scale for rate in rates]

    def sort_events(self) -> list[tuple[int, ScenarioEvent]]:
        """Return the events with their indices, by time and then in the order of the file."""
        return sorted(enumerate(self.events), key=lambda item: item[1].at_s)


def load_scenario(path: Path) -> Scenario:
    scenario = load_config(path, Scenario)
    try:
        validate_scenario(scenario)
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from None
    return scenario


def _check_field(condition: bool, field: str, value: object, problem: str) -> None:
    if not condition:
        value = list(value) if isinstance(value, tuple) else value
        raise InvalidInputError(f"{field} = {format_value(value)}: {problem}")


def validate_scenario(scenario: Scenario) -> None:
    """Check the rules that span several keys."""
    fleet, min_server_count = scenario.fleet, 2 * scenario.job.stage_count
    _check_field(
        fleet.server_count >= min_server_count,
        "fleet.server_count",
        fleet.server_count,
        f"job.stage_count = {scenario.job.stage_count} needs at least {min_server_count} servers",
    )
    if fleet.link_weights is not None:
        _check_field(
            len(fleet.link_weights) == len(fleet.link_mbps) and sum(fleet.link_weights) > 0,
            "fleet.link_weights",
            fleet.link_weights,
            f"expected one weight for each of the {len(fleet.link_mbps)} values of link_mbps, not all 0",
        )
    labels: set[str] = set()
    for index, event in scenario.sort_events():
        _validate_event(scenario, event, f"events[{index}]", labels)
        if event.label is not None:
            labels.add(event.label)


def _validate_event(scenario: Scenario, event: ScenarioEvent, prefix: str, labels: set[str]) -> None:
    _check_field(
        event.at_s <= scenario.duration_s,
        f"{prefix}.at_s",
        event.at_s,
        f"expected at most duration_s = {scenario.duration_s}",
    )
    required, optional = _ACTION_FIELDS[event.action]
    for field in event.__struct_fields__:
        value = getattr(event, field)
        if field in required:
            _check_field(
                value is not None, f"{prefix}.action", event.action, f"the field `{field}` is required"
            )
        elif field not in ("at_s", "action", *optional):
            _check_field(value is None, f"{prefix}.{field}", value, f"not a field of action {event.action!r}")
    counts = {"server": scenario.fleet.server_count, "coordinator": scenario.fleet.coordinator_count}
    for name in event.exclude or ():
        match = _NODE_NAME.fullmatch(name)
        is_node = match is not None and int(match[2]) < counts[match[1]]
        _check_field(is_node, f"{prefix}.exclude", name, "expected the name of a server or coordinator")
    for selector in event.selectors:
        if selector.startswith("label:"):
            is_valid, problem = selector.removeprefix("label:") in labels, "no earlier event has this label"
        elif match := _INDEXED_SELECTOR.fullmatch(selector):
            is_zone = match[1] == "zone"
            limit = scenario.fleet.zone_count if is_zone else scenario.job.stage_count
            is_valid = int(match[2]) < limit
            problem = (
                f"expected an index below {'fleet.zone_count' if is_zone else 'job.stage_count'} = {limit}"
            )
        else:
            is_valid = selector in _PLAIN_SELECTORS
            problem = (
                f"expected {', '.join(_PLAIN_SELECTORS)}, zone:N, holders:STAGE, owner:STAGE or label:NAME"
            )
        _check_field(is_valid, f"{prefix}.select", selector, problem)
