"""What every machine derives from the command line: the fleet, and when each node is stopped."""

import random
from argparse import Namespace
from typing import Literal, NamedTuple

from msgspec import Struct

from livestage.provisioning.fleet_config import FleetConfig, FleetCoordinator, FleetWorker, WorkerSettings

COORDINATOR_COUNT = 3
FIRST_WORKER_INDEX = 1 + COORDINATOR_COUNT
"""The machine with index 0 is the client."""
PORTS_PER_MACHINE = 4
UNSCALED_LINK_MBPS = 1000
START_KEY, END_KEY = "start", "end"
"""The observer's keys for the `RunStart` and for the end of the run. A node's files are under its name."""


class RunStart(Struct, frozen=True):
    """The cluster at time 0."""

    unix_s: float
    holders: list[str]
    leader: str


class Outage(NamedTuple):
    kind: Literal["reclaim", "crash", "freeze"]
    event_s: float
    """The time of the drain request or of the fault."""
    stop_s: float
    restart_s: float


def get_node_name(index: int) -> str:
    return (
        f"coordinator-{index - 1}" if index < FIRST_WORKER_INDEX else f"server-{index - FIRST_WORKER_INDEX}"
    )


def create_fleet_config(options: Namespace) -> FleetConfig:
    """Each machine has its own ports, so that a host can occur several times."""
    coordinators, workers = [], []
    for index, host in enumerate(options.hosts[1:], start=1):
        name, port = get_node_name(index), options.port + PORTS_PER_MACHINE * index
        if index < FIRST_WORKER_INDEX:
            ports = {
                "port": port,
                "api_port": port + 1,
                "etcd_client_port": port + 2,
                "etcd_peer_port": port + 3,
            }
            coordinators.append(
                FleetCoordinator(name=name, host=host, listen_host=options.listen_host, **ports)
            )
        else:
            workers.append(
                FleetWorker(name=name, host=host, port=port, zone=str(len(workers) % options.zones))
            )
    return FleetConfig(
        coordinators=tuple(coordinators),
        workers=tuple(workers),
        worker_defaults=WorkerSettings(
            listen_host=options.listen_host,
            core_count=options.cores,
            max_bandwidth_mbps=UNSCALED_LINK_MBPS / options.scale if options.scale else None,
        ),
    )


def plan_outages(options: Namespace, start: RunStart) -> dict[str, Outage]:
    """Return at most one outage for each node name. Equal arguments give equal results."""
    generator = random.Random(options.seed)
    names = generator.sample(start.holders, len(start.holders))
    outages = {}
    for name in names[: options.reclaim]:
        drain_s = options.reclaim_at + generator.uniform(0, options.spread)
        return_s = options.return_at + generator.uniform(0, options.return_spread)
        outages[name] = Outage("reclaim", drain_s, drain_s + options.notice, return_s)
    failing_names = names[options.reclaim :][: options.crash + options.freeze]
    for index, name in enumerate(failing_names + [start.leader] * options.crash_leader):
        time_s = options.crash_at + index * options.crash_interval
        is_frozen = name in failing_names[options.crash :]
        outages[name] = Outage(
            "freeze" if is_frozen else "crash", time_s, time_s, time_s + options.crash_duration
        )
    return outages
