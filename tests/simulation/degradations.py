"""Faults that leave a node running and mostly reachable, so that no heartbeat shows them."""

import math
from collections.abc import Callable

import msgspec

from livestage.protocol.messages import Message
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.actions import StarvationChanged
from tests.simulation.faults import FaultInjector
from tests.simulation.network import LinkFault
from tests.simulation.node import Node, Process

MAX_PACKET_BYTES = 1400
RUN_INTERVAL_S = 0.1
"""For this long a slow coordinator runs between two pauses."""
STARVED_SLOWDOWN = 70.0
"""An executor with idle priority gets 1.4% of a core beside a busy process."""


def start_starvation(node: Node) -> Callable[[], None]:
    """Let other processes use all CPU time of `node`. Return the function that ends that.

    Like `StarvationMeter`, each process of the node reports the start and the end a few ticks later.
    """
    scheduler, end_s, slowdown = node.scheduler, math.inf, node.compute_slowdown
    reported: tuple[Process | None, bool] = (None, False)

    def report_starvation() -> None:
        nonlocal reported
        is_starved, process = scheduler.now < end_s + TIMEOUTS.retry_s, node.process
        if process is not None and reported != (process, is_starved):
            reported = (process, is_starved)
            process.run(process.machine.handle_event, (StarvationChanged(is_starved, float(is_starved)),))
        if is_starved:
            scheduler.call_later(TIMEOUTS.tick_s, report_starvation)
        else:
            node.is_starved = False

    def end_starvation() -> None:
        nonlocal end_s
        end_s, node.compute_slowdown = scheduler.now, min(1.0, slowdown)
        scheduler.log_event(node.name, "simulator.starvation_ended")

    scheduler.log_event(node.name, "simulator.starvation")
    node.compute_slowdown, node.is_starved = STARVED_SLOWDOWN, True
    scheduler.call_later(TIMEOUTS.lag_s + TIMEOUTS.tick_s, report_starvation)
    return end_starvation


class DegradationInjector(FaultInjector):
    """`list_faults` omits these faults, so that a seed without them keeps its run."""

    def list_degradations(self) -> list[Callable[[], None]]:
        choose, cluster = self._random.choice, self._cluster
        return [
            lambda: self.refuse_connections(self._choose_worker()),
            lambda: self.change_delay(choose(([self._choose_node()], self._choose_zone()))),
            lambda: self.lose_large_packets(self._choose_node()),
            lambda: self.stop_servers(self._choose_zone()),
            lambda: self.slow_down_processes(choose((cluster.coordinators, [choose(cluster.coordinators)]))),
        ]

    def starve_servers(self, nodes: list[Node]) -> None:
        for node in nodes:
            if not node.is_starved:
                self._undo_later(start_starvation(node))

    def list_starvations(self) -> list[Callable[[], None]]:
        choose, cluster = self._random.choice, self._cluster
        return [
            lambda: self.starve_servers([self._choose_worker()]),
            lambda: self.starve_servers(choose((self._choose_zone(), cluster.workers))),
        ]

    def refuse_connections(self, node: Node) -> None:
        """Let `node` dial others, but nobody dial it."""
        names = self._cluster.network.undialable_names
        self._log("undialable", node=node.name)
        names.add(node.name)
        self._undo_later(lambda: names.discard(node.name))

    def change_delay(self, nodes: list[Node]) -> None:
        """Add a one-way delay that is constant, alternates with none, or varies within a round trip."""
        max_delay_s = self._random.choice((0.01, 0.03, 0.07))
        interval_s = self._random.choice((0.01, 2.0, None))
        added_s = 0.0

        def set_delay(delay_s: float) -> None:
            nonlocal added_s
            for node in nodes:
                node.latency_s += delay_s - added_s
            added_s = delay_s

        def vary_delay() -> float:
            is_jitter = interval_s is not None and interval_s <= max_delay_s
            set_delay(self._random.uniform(0, max_delay_s) if is_jitter else max_delay_s - added_s)
            return interval_s or float("inf")

        self._log("delay_change", nodes=nodes, max_delay_s=max_delay_s, interval_s=interval_s)
        self._repeat_until_undone(vary_delay, lambda: set_delay(0.0))

    def lose_large_packets(self, node: Node) -> None:
        """As with a wrong MTU. Unlike in TCP, a lost message does not hold back the smaller ones after it."""

        def is_large(message: Message) -> bool:
            return len(msgspec.msgpack.encode(message)) > MAX_PACKET_BYTES

        names = frozenset([node.name])
        outgoing, incoming = LinkFault(names, None, is_large, 1.0), LinkFault(None, names, is_large, 1.0)
        faults = self._random.choice(((outgoing, incoming), (outgoing,), (incoming,)))
        self._add_link_faults("lost_large_packets", *faults)

    def stop_servers(self, nodes: list[Node]) -> None:
        """Cut the power or the uplink of all `nodes` at once."""
        self._log("zone_outage", nodes=nodes)
        names = frozenset(node.name for node in nodes)
        if self._random.random() < 0.5:
            others = frozenset(self._cluster.network.nodes) - names
            faults = (LinkFault(a, b, loss_probability=1.0) for a, b in ((names, others), (others, names)))
            self._add_link_faults("two_way_partition", *faults)
            return
        for node in nodes:
            self._crash(node)

    def slow_down_processes(self, nodes: list[Node]) -> None:
        """Delay the event loop of each node again and again, as a busy host does."""
        max_pause_s = self._random.choice((0.5, 1.2, 2.0))
        self._log("slow_processes", nodes=nodes, max_pause_s=max_pause_s)
        for node in nodes:

            def resume_process(node: Node = node) -> None:
                if node.process is not None:
                    node.process.resume()

            def toggle_process(node: Node = node) -> float:
                if node.process is not None and node.process.is_running:
                    node.process.pause()
                    return max_pause_s * self._random.uniform(0.5, 1.0)
                resume_process(node)
                return RUN_INTERVAL_S

            self._repeat_until_undone(toggle_process, resume_process)

    def _choose_zone(self) -> list[Node]:
        cluster = self._cluster
        zone = cluster.get_zone(self._random.choice(cluster.workers))
        return [node for node in cluster.workers if cluster.get_zone(node) == zone]

    def _repeat_until_undone(self, action: Callable[[], float], undo: Callable[[], None]) -> None:
        """`action` returns the time until its next call."""
        is_active = True

        def repeat_action() -> None:
            if is_active:
                self._scheduler.call_later(action(), repeat_action)

        def end_fault() -> None:
            nonlocal is_active
            is_active = False
            undo()

        repeat_action()
        self._undo_later(end_fault)
