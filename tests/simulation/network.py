"""Links with latency and bandwidth. Every message is encoded and decoded, as on the wire.

Each pair of nodes has a live and a bulk connection, both first-in first-out unless a fault says
otherwise. They share each node's link, and bulk traffic delays live traffic by at most `MAX_QUEUE_S`.
To observers and faults, a `ViewDelta` is also the view that it stands for.
"""

import functools
import operator
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING

import msgspec

from livestage.protocol.messages import BulkMessage, Message, PinRelease, View, ViewDelta
from livestage.protocol.view_deltas import apply_delta
from tests.simulation.scheduler import Scheduler, format_value

if TYPE_CHECKING:
    from tests.simulation.node import Node

MAX_QUEUE_S = 0.05
FRAME_OVERHEAD_BYTES = 40
IDLE_TIMEOUT_S = 60.0
"""The transport closes a connection that is idle for this long."""


@dataclass(eq=False)
class LinkFault:
    """Affects messages from `senders` to `receivers`. `None` matches every node, or every message."""

    senders: frozenset[str] | None = None
    receivers: frozenset[str] | None = None
    matches: Callable[[Message], bool] | None = None
    loss_probability: float = 0.0
    duplicate_probability: float = 0.0
    delay_probability: float = 0.0
    max_delay_s: float = 0.0
    is_holding: bool = False
    """Keep the messages and deliver them when the fault ends, as TCP does after a short link drop."""
    transform: Callable[[Message], Message] | None = None

    def applies_to(self, sender: "Node", receiver: "Node", message: Message) -> bool:
        return (
            (self.senders is None or sender.name in self.senders)
            and (self.receivers is None or receiver.name in self.receivers)
            and (self.matches is None or self.matches(message))
        )


def _list_message_types(base: type[Message]) -> list[type[Message]]:
    return [kind for child in base.__subclasses__() for kind in (child, *_list_message_types(child))]


@functools.cache
def _get_decoder() -> msgspec.msgpack.Decoder[Message]:
    kinds = [kind for kind in _list_message_types(Message) if kind.__module__.startswith("livestage.")]
    return msgspec.msgpack.Decoder(functools.reduce(operator.or_, kinds))


class Network:
    def __init__(self, scheduler: Scheduler, generator: random.Random) -> None:
        self.nodes: dict[str, Node] = {}
        self.observers: dict[type[Message], Callable[[Node, str, Message], None]] = {}
        """Called for each sent message of a type, before any fault applies."""
        self.traced_types: tuple[str, ...] = ()
        self.payload_scale = 1.0
        """A byte of a message's `payload` occupies the links as this many."""
        self.undialable_names: set[str] = set()
        """These nodes receive messages only on connections that they have opened, as behind NAT."""
        self._connection_times: dict[tuple[object, object, bool], float] = {}
        """When each connection of such a node was last used, by dialing process, peer process and channel."""
        self._scheduler = scheduler
        self._random = generator
        self._faults: dict[LinkFault, list[tuple[Node, Node, Message, View | None]]] = {}
        self._last_views: dict[tuple[Node, str], View | None] = {}
        self._encode = msgspec.msgpack.Encoder().encode
        self._decode = _get_decoder().decode

    def add_fault(self, fault: LinkFault) -> LinkFault:
        self._faults[fault] = []
        return fault

    def remove_fault(self, fault: LinkFault) -> None:
        for held in self._faults.pop(fault, ()):
            self._apply_faults(*held)

    def remove_all_faults(self) -> None:
        for fault in list(self._faults):
            self.remove_fault(fault)

    def can_dial(self, sender: "Node", receiver: "Node") -> bool:
        """Return whether a handshake ends. Only a fault that stops all bulk traffic of a link prevents it."""
        is_blocked = any(
            (fault.is_holding or fault.loss_probability == 1.0) and fault.applies_to(*ends, PinRelease())
            for fault in self._faults
            for ends in ((sender, receiver), (receiver, sender))
        )
        is_listening = receiver.process is not None and receiver.process.is_running
        return is_listening and not (is_blocked or receiver.name in self.undialable_names)

    def send(self, sender: "Node", peer: str, message: Message) -> None:
        if observer := self.observers.get(type(message)):
            observer(sender, peer, message)
        if (view := self._track_view(sender, peer, message)) and (observer := self.observers.get(View)):
            observer(sender, peer, view)
        if self.traced_types and (type(message).__name__ in self.traced_types or "all" in self.traced_types):
            self._scheduler.trace(
                f"{self._scheduler.now:9.4f} {sender.name:<8} -> {peer} {format_value(message)}"
            )
        receiver = self.nodes.get(peer)
        if receiver is None or (
            self.undialable_names and not self._use_connection(sender, receiver, message)
        ):
            return
        if self._faults:
            self._apply_faults(sender, receiver, message, view)
        else:
            self._transmit(sender, receiver, message, 0.0)

    def _track_view(self, sender: "Node", peer: str, message: Message) -> View | None:
        """Return the view that `message` stands for, if it is a delta."""
        if type(message) is ViewDelta:
            view = self._last_views[sender, peer] = apply_delta(self._last_views.get((sender, peer)), message)
            return view
        if type(message) is View:
            self._last_views[sender, peer] = message
        return None

    def _use_connection(self, sender: "Node", receiver: "Node", message: Message) -> bool:
        """Return whether `sender` has a connection to `receiver` for `message`, or can open one."""
        now, is_bulk = self._scheduler.now, isinstance(message, BulkMessage)
        key = (sender.process, receiver.process, is_bulk)
        if receiver.name in self.undialable_names:
            key = (receiver.process, sender.process, is_bulk)
            if now - self._connection_times.get(key, -IDLE_TIMEOUT_S) >= IDLE_TIMEOUT_S:
                return False
        elif sender.name not in self.undialable_names:
            return True
        self._connection_times[key] = now
        return True

    def _apply_faults(self, sender: "Node", receiver: "Node", message: Message, view: View | None) -> None:
        draw, delay_s = self._random.random, 0.0
        for fault, held in self._faults.items():
            if not (
                fault.applies_to(sender, receiver, message)
                or (view is not None and fault.applies_to(sender, receiver, view))
            ):
                continue
            if fault.is_holding:
                held.append((sender, receiver, message, view))
                return
            if draw() < fault.loss_probability:
                return
            if fault.transform is not None:
                message = fault.transform(message)
            if draw() < fault.duplicate_probability:
                self._transmit(sender, receiver, message, draw() * fault.max_delay_s)
            if draw() < fault.delay_probability:
                delay_s += draw() * fault.max_delay_s
        self._transmit(sender, receiver, message, delay_s)

    def _transmit(self, sender: "Node", receiver: "Node", message: Message, delay_s: float) -> None:
        frame = self._encode(message)
        size = len(frame) + FRAME_OVERHEAD_BYTES
        if self.payload_scale > 1:
            size += round(len(getattr(message, "payload", b"")) * (self.payload_scale - 1))
        is_bulk = isinstance(message, BulkMessage)
        now = self._scheduler.now
        sent_s = sender.egress.enqueue(now, size, is_bulk)
        received_s = receiver.ingress.enqueue(now, size, is_bulk)
        arrival_s = (sent_s if sent_s > received_s else received_s) + sender.latency_s + receiver.latency_s
        self._scheduler.call_at(arrival_s + delay_s, receiver.receive, sender.name, self._decode(frame))


class LinkQueue:
    """One direction of a node's link."""

    __slots__ = ("_idle_s", "_live_idle_s", "bytes_per_s")

    def __init__(self, bytes_per_s: float) -> None:
        self.bytes_per_s = bytes_per_s
        self._idle_s = 0.0
        self._live_idle_s = 0.0

    def enqueue(self, now: float, size: int, is_bulk: bool) -> float:
        """Return the time at which the last of `size` bytes leaves the queue."""
        duration_s = size / self.bytes_per_s
        start_s = self._idle_s if self._idle_s > now else now
        self._idle_s = start_s + duration_s
        if is_bulk:
            return self._idle_s
        if start_s > now + MAX_QUEUE_S:
            start_s = max(now + MAX_QUEUE_S, self._live_idle_s)
        self._live_idle_s = start_s + duration_s
        return self._live_idle_s
