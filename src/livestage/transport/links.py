"""What `Network` records about each link and each connection."""

import asyncio
import math
from collections import deque
from dataclasses import dataclass, field
from typing import Any

from livestage.protocol.digests import Buffer
from livestage.protocol.messages import Message
from livestage.transport import stripes
from livestage.transport.connection import MAX_QUEUED_BYTES, MAX_QUEUED_FRAMES, Connection
from livestage.transport.frames import (
    Channel,
    EncodedFrame,
    Hello,
)
from livestage.transport.identity import (
    Identity,
)


@dataclass(eq=False, slots=True)
class Link:
    peer: str
    channel: Channel
    connections: list[Connection] = field(default_factory=list)
    """The first one carries outgoing messages. Those to the process at the peer's address come first."""
    waiting: deque[tuple[float, EncodedFrame]] = field(default_factory=deque)
    waiting_bytes: int = 0
    dial_task: asyncio.Task[None] | None = None
    dial_time: float = -math.inf

    def drop_waiting_frames(self, before_time: float) -> None:
        while self.waiting and (
            self.waiting[0][0] < before_time
            or len(self.waiting) > MAX_QUEUED_FRAMES
            or self.waiting_bytes - self.waiting[-1][1].size > MAX_QUEUED_BYTES
        ):
            self.waiting_bytes -= self.waiting.popleft()[1].size


@dataclass(eq=False, slots=True)
class ConnectionState:
    label: str
    """The peer's name or, until it is known, its host."""
    link: Link | None
    open_time: float
    handshake_ended: asyncio.Event | None = None
    """Set on the dialing side."""
    dialed_ip_address: str | None = None
    identity: Identity | None = None
    issuer: object = None
    certificate: dict[str, Any] | None = None
    permitted_types: frozenset[type[Message]] | None = None
    """Set once the connection is established."""
    hello: Hello | None = None
    is_displaced: bool = False
    """The process that dialed has the peer's name, and is not known to be the one at the peer's address."""
    connection_id: int = 0
    is_stripe: bool = False
    stripe_set: stripes.StripeSet | None = None
    last_messages: dict[type[Message], tuple[Buffer, Message]] = field(default_factory=dict)
    """With their envelopes. Most heartbeats and many votes repeat the last one, and are not decoded again."""
