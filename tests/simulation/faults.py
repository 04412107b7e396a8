"""Random faults. They stay within the promises' condition: one holder per stage and one log survive."""

import itertools
import math
import random
from collections.abc import Callable

import msgspec

from livestage.protocol.messages import (
    BulkMessage,
    GradientPayload,
    Message,
    ReadResponse,
    StreamPayload,
    View,
    Vote,
)
from livestage.protocol.state import StateImage
from tests.simulation.cluster import Cluster
from tests.simulation.disk import VirtualDisk
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.scheduler import ProcessKilled


def flip_payload_bit(message: Message, generator: random.Random) -> Message:
    payload = bytearray(message.payload)
    payload[generator.randrange(len(payload))] ^= 1 << generator.randrange(8)
    return msgspec.structs.replace(message, payload=memoryview(payload))


class FaultInjector:
    """Each `inject_*` method is one kind of fault. A fault ends by itself, or at `heal`."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._scheduler = cluster.scheduler
        self._random = cluster.create_generator("faults")
        self._undo_actions: dict[int, Callable[[], None]] = {}
        self._undo_ids = itertools.count()
        self._default_duration_s: float | None = None
        self._disk_images: dict[str, VirtualDisk] = {}
        self._is_coordinator_disk_damaged = False

    def list_faults(self) -> list[Callable[[], None]]:
        return [getattr(self, name) for name in dir(self) if name.startswith("inject_")]

    def heal(self) -> None:
        self._scheduler.log_event("faults", "simulator.heal")
        self._scheduler.on_event = None
        self._cluster.on_capture = lambda node, image: None
        for undo_id in list(self._undo_actions):
            self._run_undo(undo_id)
        for node in self._cluster.network.nodes.values():
            node.disk.before_operation = None
        self._cluster.start_stopped_nodes()

    def list_intact_holders(self, stage: int) -> list[Node]:
        """Return the stage's holders whose disk no fault has changed since the start of that incarnation."""
        cluster = self._cluster
        return [
            node
            for node in cluster.get_holders(stage)
            if cluster.history.get_process_start(node.name) >= cluster.disk_fault_times.get(node.name, -1.0)
            and not node.disk.has_corrupt_file()
        ]

    def start_until_heal(self, start_fault: Callable[[], None]) -> None:
        self._default_duration_s = math.inf
        start_fault()
        self._default_duration_s = None

    def start_permanent_fault(self, node: Node) -> None:
        """Make `node` useless in one way until `heal`."""
        names = frozenset([node.name])
        others = frozenset(other.name for other in self._cluster.workers) - names
        faults = (
            lambda: self._crash(node),
            lambda: self._pause(node),
            lambda: self._cut_links(names, None),
            lambda: self._cut_links(names, others),
        )
        if node in self._cluster.workers:
            faults += (
                lambda: self._set_temporarily(node.disk, "is_full", True, False),
                lambda: self._set_temporarily(node, "disk_slowdown", 20_000, 1.0),
                lambda: self._set_temporarily(node, "compute_slowdown", 1000, 1.0),
            )
            if self._are_computations_compared():
                faults += (lambda: self._set_temporarily(node, "has_faulty_processor", True, False),)
        self.start_until_heal(self._random.choice(faults))

    def disconnect_nodes(self, nodes: list[Node]) -> None:
        """Disconnect `nodes` from all others, until `heal`."""
        names = frozenset(node.name for node in nodes)
        faults = LinkFault(names, loss_probability=1.0), LinkFault(None, names, loss_probability=1.0)
        self.start_until_heal(lambda: self._add_link_faults("two_way_partition", *faults))

    def crash_nodes(self, nodes: list[Node]) -> None:
        """Each restarts after a random time."""
        for node in nodes:
            self._crash(node)

    def crash_between_file_operations(self, node: Node, operation_count: int) -> None:
        remaining = iter(range(operation_count, -1, -1))

        def count_operation() -> None:
            if next(remaining) == 0:
                self._log("crash_between_file_operations", node=node.name)
                self._crash(node)
                raise ProcessKilled

        if node.process is not None:
            node.disk.before_operation = count_operation

    def start_migration_fault(self, node: Node) -> None:
        """Keep `node` from copying a state until `heal`, while the coordinators hear it."""
        names = frozenset([node.name])
        others = frozenset(other.name for other in self._cluster.workers) - names
        corruption = LinkFault(others, names, lambda m: isinstance(m, ReadResponse) and len(m.payload) > 0)
        corruption.transform = lambda message: flip_payload_bit(message, self._random)
        faults = (
            lambda: self._cut_links(names, others),
            lambda: self._add_link_faults("corrupt_chunks", corruption),
            lambda: self._set_temporarily(node.disk, "is_full", True, False),
        )
        self.start_until_heal(self._random.choice(faults))

    # Processes.

    def inject_crash(self) -> None:
        self._crash(self._choose_node())

    def inject_mass_crash(self) -> None:
        workers = self._cluster.workers
        for node in self._random.sample(workers, max(1, len(workers) // 6)):
            self._crash(node)

    def inject_stage_crash(self) -> None:
        for node in self._cluster.get_holders(self._choose_stage()):
            self._crash(node)

    def inject_fleet_power_loss(self) -> None:
        self._log("fleet_power_loss")
        for node in self._cluster.coordinators + self._cluster.workers:
            self._cluster.kill_node(node, is_power_loss=True)
            self._undo_later(lambda node=node: self._cluster.start_node(node), self._random.uniform(0.1, 3))

    def inject_crash_between_file_operations(self) -> None:
        node = self._choose_node()
        self.crash_between_file_operations(node, self._random.randrange(self._random.choice((4, 30))))

    def inject_crash_at_event(self) -> None:
        """Crash a node just after one of the next protocol events, and so in every phase of each protocol."""
        remaining = iter(range(self._random.randrange(8), -1, -1))

        def crash_unless_healed(node: Node) -> None:
            if self._scheduler.on_event is ignore_event:
                self._crash(node)

        def ignore_event(source: str, event: str) -> None:
            pass

        def count_event(source: str, event: str) -> None:
            if not event.startswith("simulator.") and next(remaining) == 0:
                self._scheduler.on_event = ignore_event
                is_source = self._random.random() < 0.5 and source in self._cluster.network.nodes
                node = self._cluster.get_node(source) if is_source else self._choose_node()
                if node in self._cluster.coordinators or node in self._cluster.workers:
                    self._scheduler.call_later(self._random.expovariate(100), crash_unless_healed, node)

        self._scheduler.on_event = count_event

    def inject_pause(self) -> None:
        self._pause(self._choose_node())

    def inject_lagging_holder(self) -> None:
        if holders := self._cluster.get_holders(self._choose_stage()):
            self._set_temporarily(self._random.choice(holders), "compute_slowdown", 25, 1.0)

    def inject_slow_compute(self) -> None:
        self._set_temporarily(
            self._choose_worker(), "compute_slowdown", self._random.choice((3, 10, 40)), 1.0
        )

    def inject_executor_exit(self) -> None:
        node = self._choose_worker()
        if executor := self._cluster.executors.get(node.name):
            self._log("executor_exit", node=node.name)
            executor.interrupt()

    def inject_executor_hang(self) -> None:
        node = self._choose_worker()
        if executor := self._cluster.executors.get(node.name):
            self._log("executor_hang", node=node.name)
            executor.should_hang = True
            self._undo_later(lambda: setattr(executor, "should_hang", False))

    def inject_clock_jump(self) -> None:
        node = self._choose_node()
        self._log("clock_jump", node=node.name)
        node.unix_offset_s += self._random.choice((-1, 1)) * self._random.choice((5, 100, 86400))
        if node.process is not None and self._random.random() < 0.3:
            node.process.clock_offset_s += self._random.choice((1, 10, 1000))

    # Network.

    def inject_link_drop(self) -> None:
        self._cut_links(frozenset([self._choose_node().name]), None)

    def inject_partition(self) -> None:
        names = [node.name for node in self._cluster.coordinators + self._cluster.workers]
        side = frozenset(self._random.sample(names, self._random.randint(1, len(names) // 2)))
        self._cut_links(side, frozenset(names) - side)

    def inject_isolation_from_workers(self) -> None:
        workers = frozenset(node.name for node in self._cluster.workers)
        self._cut_links(frozenset([self._choose_node().name]), workers)

    def inject_isolation_from_coordinators(self) -> None:
        coordinators = frozenset(node.name for node in self._cluster.coordinators)
        self._cut_links(frozenset([self._choose_node().name]), coordinators)

    def inject_flapping_link(self) -> None:
        names, network = frozenset([self._choose_worker().name]), self._cluster.network
        faults = [LinkFault(names, loss_probability=1.0), LinkFault(None, names, loss_probability=1.0)]
        is_active = [True]

        def toggle_link(is_down: bool) -> None:
            for fault in faults:
                (network.add_fault if is_down and is_active else network.remove_fault)(fault)
            if is_active:
                self._scheduler.call_later(self._random.uniform(0.2, 3), toggle_link, not is_down)

        self._log("flapping_link", nodes=sorted(names))
        toggle_link(True)
        self._undo_later(lambda: (is_active.clear(), toggle_link(False)), 15.0)

    def inject_unreliable_network(self) -> None:
        choose = self._random.choice
        fault = LinkFault(
            loss_probability=choose((0, 0.02, 0.3)),
            duplicate_probability=choose((0, 0.05, 0.3)),
            delay_probability=choose((0, 0.05, 0.5)),
            max_delay_s=choose((0.02, 0.5, 8.0)),
        )
        self._add_link_faults("unreliable_network", fault)

    def inject_lagging_views(self) -> None:
        names = frozenset([self._choose_worker().name, self._choose_worker().name])
        fault = LinkFault(None, names, lambda message: isinstance(message, View), is_holding=True)
        self._add_link_faults("lagging_views", fault)

    def inject_late_votes(self) -> None:
        names = frozenset([self._choose_worker().name])
        fault = LinkFault(names, None, lambda message: isinstance(message, Vote), is_holding=True)
        self._add_link_faults("late_votes", fault)

    def inject_bulk_outage(self) -> None:
        fault = LinkFault(matches=lambda message: isinstance(message, BulkMessage), loss_probability=1.0)
        self._add_link_faults("bulk_outage", fault)

    def inject_payload_bit_flip(self) -> None:
        gradient_types = (GradientPayload,) * 2 if self._cluster.settings.data_parallel_size != 1 else ()
        kind = self._random.choice((ReadResponse, ReadResponse, StreamPayload, *gradient_types))

        def flip_once(message: Message) -> Message:
            fault.matches = lambda message: False
            self._log("payload_bit_flipped", kind=kind.__name__)
            return flip_payload_bit(message, self._random)

        fault = LinkFault(matches=lambda message: isinstance(message, kind) and len(message.payload) > 0)
        fault.transform = flip_once
        self._add_link_faults("payload_fault", fault)

    # The metadata store.

    def inject_store_outage(self) -> None:
        names = [node.name for node in self._cluster.coordinators]
        names = self._random.choice((names, [self._cluster.history.leader or names[0]]))
        self._log("store_outage", nodes=names)
        unreachable = self._cluster.store.unreachable_from
        unreachable.extend(names)
        self._undo_later(lambda: [unreachable.remove(name) for name in names])

    def inject_unknown_outcomes(self) -> None:
        self._set_temporarily(
            self._cluster.store, "unknown_probability", self._random.choice((0.1, 0.5)), 0.0
        )

    # Disks and memory.

    def inject_full_disk(self) -> None:
        self._set_temporarily(self._choose_node().disk, "is_full", True, False)

    def inject_transient_disk_errors(self) -> None:
        node, probability = self._choose_node(), self._random.choice((0.05, 0.3, 1.0))
        self._set_temporarily(
            node.disk, "has_transient_error", lambda: self._random.random() < probability, None
        )

    def inject_slow_disk(self) -> None:
        self._set_temporarily(self._choose_node(), "disk_slowdown", self._random.choice((20, 200, 600)), 1.0)

    def inject_empty_disk(self) -> None:
        node = self._choose_node()
        if self._reserve_disk_fault(node):
            self._cluster.replace_disk(node)
            self._undo_later(lambda: self._cluster.start_node(node))

    def inject_old_disk(self) -> None:
        """Take an image of some disks, and put an earlier image back."""
        node = self._choose_node()
        if node.name in self._disk_images and self._reserve_disk_fault(node):
            self._cluster.replace_disk(node, self._disk_images.pop(node.name))
            self._undo_later(lambda: self._cluster.start_node(node))
        for other in self._cluster.coordinators + self._cluster.workers[:20]:
            if other.name not in self._disk_images:
                self._disk_images[other.name] = other.disk.copy_durable()

    def inject_disk_bit_flip(self) -> None:
        node = self._choose_node()
        is_other_corrupt = any(other.disk.has_corrupt_file() for other in self._cluster.workers[:50])
        if not is_other_corrupt and self._reserve_disk_fault(node):
            self._log("disk_bit_flip", node=node.name, path=node.disk.flip_bit(self._random))
            self._cluster.disk_fault_times[node.name] = self._scheduler.now
            if self._random.random() < 0.7:
                self._crash(node)

    def inject_memory_bit_flip(self) -> None:
        node = self._choose_worker()
        if executor := self._cluster.executors.get(node.name):
            self._log("memory_bit_flip", node=node.name)
            executor.flip_memory_bit(self._random)

    def inject_wrong_output(self) -> None:
        node = self._choose_worker()
        if (executor := self._cluster.executors.get(node.name)) and self._are_computations_compared():
            self._log("wrong_output", node=node.name)
            fault, kind = self._random.randbytes(8), "output_fault"
            if self._cluster.settings.data_parallel_size != 1:
                kind = self._random.choice((kind, "piece_fault", "sum_fault"))
            setattr(executor, kind, fault)

    def inject_image_bit_flip(self) -> None:
        target = self._choose_worker()

        def flip_once(node: Node, image: StateImage) -> None:
            if node is target:
                self._cluster.on_capture = lambda node, image: None
                self._log("image_bit_flip", node=node.name)
                image.data[self._random.randrange(len(image.data))] ^= 1

        self._cluster.on_capture = flip_once

    # Helpers.

    def _choose_stage(self) -> int:
        return self._random.randrange(self._cluster.settings.shape.stage_count)

    def _are_computations_compared(self) -> bool:
        """Otherwise the promises exclude faulty processors."""
        return self._cluster.settings.computations_per_shard > 1

    def _choose_worker(self) -> Node:
        """Prefer the first pipeline replica and learners, whose faults matter most."""
        cluster, stage = self._cluster, self._choose_stage()
        holders = cluster.get_holders(stage)
        learners = [cluster.get_node(name) for name in cluster.history.get_learners()]
        candidates = self._random.choice((holders[:1], holders, learners, cluster.workers))
        return self._random.choice(candidates or cluster.workers)

    def _choose_node(self) -> Node:
        draw = self._random.random()
        if draw < 0.2 and self._cluster.history.leader:
            return self._cluster.get_node(self._cluster.history.leader)
        return self._random.choice(self._cluster.coordinators) if draw < 0.3 else self._choose_worker()

    def _reserve_disk_fault(self, node: Node) -> bool:
        """Return whether the promises still hold if the data on `node` is lost."""
        cluster = self._cluster
        if node in cluster.coordinators:
            if self._is_coordinator_disk_damaged or len(cluster.coordinators) == 1:
                return False
            self._is_coordinator_disk_damaged = True
            return True
        if any(".split" in path for path, _ in node.disk.iterate_files()):
            return False  # A commit can rely on it before the membership says so.
        member = cluster.history.members.get(node.name)
        if member is None or member.stage is None:
            return True
        return any(other is not node for other in self.list_intact_holders(member.stage))

    def _crash(self, node: Node) -> None:
        self._cluster.kill_node(node, is_power_loss=self._random.random() < 0.6)
        self._undo_later(lambda: self._cluster.start_node(node))

    def _pause(self, node: Node) -> None:
        if node.process is not None:
            self._log("pause", node=node.name)
            node.process.pause()
            self._undo_later(node.process.resume)

    def _cut_links(self, side: frozenset[str], other_side: frozenset[str] | None) -> None:
        is_holding = self._random.random() < 0.4
        outgoing = LinkFault(side, other_side, loss_probability=1.0, is_holding=is_holding)
        incoming = LinkFault(other_side, side, loss_probability=1.0, is_holding=is_holding)
        faults = self._random.choice(((outgoing, incoming), (outgoing, incoming), (outgoing,), (incoming,)))
        self._add_link_faults("two_way_partition" if len(faults) == 2 else "one_way_partition", *faults)

    def _add_link_faults(self, name: str, *faults: LinkFault) -> None:
        network = self._cluster.network
        self._log(
            name, senders=sorted(faults[0].senders or "*"), receivers=sorted(faults[0].receivers or "*")
        )
        for fault in faults:
            network.add_fault(fault)

        def remove_faults() -> None:
            self._log(f"{name}_ended")
            for fault in faults:
                network.remove_fault(fault)

        self._undo_later(remove_faults)

    def _set_temporarily(self, target: object, attribute: str, value: object, normal_value: object) -> None:
        owners = [node.name for node in self._cluster.network.nodes.values() if target in (node, node.disk)]
        self._log(attribute, nodes=owners, value=callable(value) or value)
        setattr(target, attribute, value)
        self._undo_later(lambda: setattr(target, attribute, normal_value))

    def _undo_later(self, action: Callable[[], object], delay_s: float | None = None) -> None:
        delay_s = delay_s or self._default_duration_s
        if delay_s is None:
            delay_s = self._random.random() * self._random.choice((0.5, 3.0, 8.0, 25.0))
        undo_id = next(self._undo_ids)
        self._undo_actions[undo_id] = action
        self._scheduler.call_later(delay_s, self._run_undo, undo_id)

    def _run_undo(self, undo_id: int) -> None:
        if action := self._undo_actions.pop(undo_id, None):
            action()

    def _log(self, event: str, **fields: object) -> None:
        self._scheduler.log_event("faults", f"simulator.{event}", **fields)
