"""F3: once faults and copies have ended, a node holds no more than an undisturbed one."""

import functools
import gc
import types
from collections import deque
from collections.abc import Iterator

from livestage.protocol.records import Reduction, StageCommit, StageResult, StepPlan, StepSpec
from livestage.protocol.state import StateImage
from livestage.transfer.pins import PIN_LEASE_S, PinServer
from tests.simulation.cluster import Cluster
from tests.simulation.node import Node
from tests.simulation.scheduler import Violation

SETTLE_S = PIN_LEASE_S + 5
MAX_REQUEST_DELAY_S = 25.0
"""A `PinRequest` that overlapping faults delayed can start a lease well after they have ended."""
MAX_IMAGE_COUNT = 1
MAX_CHECKPOINT_COUNT = 2
MAX_STORE_KEYS_PER_NODE = 4
MAX_QUEUE_LENGTH = 2
MAX_TIMERS_PER_NODE = 8
_CONTAINERS = (dict, list, tuple, set, deque, functools.partial, types.MethodType, types.CellType)


def find_leak(cluster: Cluster) -> str | None:
    """Call this `SETTLE_S` after the last fault, the last commit and the last `PinRequest`."""
    nodes = cluster.coordinators + cluster.workers
    if cluster.scheduler.get_pending_count() > MAX_TIMERS_PER_NODE * len(cluster.network.nodes):
        return f"{cluster.scheduler.get_pending_count()} timers and messages are pending"
    if len(cluster.store.values) > MAX_STORE_KEYS_PER_NODE * len(nodes) + 16:
        return f"the metadata store has {len(cluster.store.values)} keys"
    for node in nodes:
        if node.process is not None and (leak := _find_node_leak(node)):
            return f"{node.name} has {leak}"
    return None


def check_resources(cluster: Cluster) -> None:
    scheduler, start_s = cluster.scheduler, cluster.scheduler.now
    scheduler.run_for(MAX_REQUEST_DELAY_S)
    request_s = max(start_s, *(node.last_pin_request_s for node in cluster.workers))
    scheduler.run_for(request_s + SETTLE_S - scheduler.now)
    if leak := find_leak(cluster):
        raise Violation("F3", leak)


def count_objects(node: Node) -> int:
    """Count what the node's protocol logic keeps alive, apart from its bounded cache of commits."""
    cached_types = (StageCommit, StageResult, StepPlan, StepSpec, Reduction)
    return sum(not isinstance(item, cached_types) for item in _iterate_objects(node.process.machine))


def _find_node_leak(node: Node) -> str | None:
    paths = [path for path, _ in node.disk.iterate_files()]
    if temporary := [path for path in paths if path.endswith((".tmp", ".partial"))]:
        return f"the temporary files {temporary}"
    if sum(path.endswith(".checkpoint") for path in paths) > MAX_CHECKPOINT_COUNT:
        return f"the files {paths}"
    if max(map(len, node.process.lanes.values())) > MAX_QUEUE_LENGTH:
        return "queued work"
    objects = list(_iterate_objects(node.process.machine))
    if any(item.get_pinned_versions() for item in objects if isinstance(item, PinServer)):
        return "a pin"
    image_count = sum(isinstance(item, StateImage) for item in objects)
    return f"{image_count} state images in memory" if image_count > MAX_IMAGE_COUNT else None


def _iterate_objects(root: object) -> Iterator[object]:
    """Yield what `root` keeps alive, without entering the simulator's objects or any module."""
    seen, stack = {id(root)}, [root]
    while stack:
        item = stack.pop()
        yield item
        children = (
            (item.__closure__ or ()) if isinstance(item, types.FunctionType) else gc.get_referents(item)
        )
        for child in children:
            is_product = type(child).__module__.startswith("livestage.") or (
                isinstance(child, types.FunctionType) and child.__module__.startswith("livestage.")
            )
            if id(child) not in seen and (is_product or isinstance(child, _CONTAINERS)):
                seen.add(id(child))
                stack.append(child)
