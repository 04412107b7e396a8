"""A node's connections: one live and one bulk link per peer, dialed on demand and used in both directions.

A connection is *open* after the TCP handshake, *authenticated* after the TLS handshake, and *established*
once the peer's `Hello` is accepted. The dialer sends messages as soon as it has authenticated the peer.
It also adds stripes to a connection once either side sends a `Segment` on it.

After a node has moved, a process on its old host can connect with the same name. Only the process at the
node's address counts. If the `Hello` frames do not show which one that is, dialing the address does.
"""

import asyncio
import contextlib
import secrets
import socket
import time
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from typing import Any

from livestage.protocol.environment import DisplacedHeartbeat
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import (
    PROTOCOL_VERSION,
    BulkMessage,
    Heartbeat,
    Message,
    Vote,
)
from livestage.protocol.nodes import TlsConfig
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transport import sockets, stripes
from livestage.transport.bulk_gate import BulkGate
from livestage.transport.connection import SYSTEM_CALL_BYTES, Connection
from livestage.transport.frames import (
    TLS_RECORD_BYTES,
    Channel,
    EncodedFrame,
    Frame,
    Hello,
    Segment,
    decode_hello,
    decode_message,
    encode_frame,
)
from livestage.transport.identity import (
    CertificateRole,
    check_expiry,
    create_client_context,
    is_certificate_revoked,
    parse_identity,
)
from livestage.transport.links import ConnectionState, Link
from livestage.transport.listener import Listener
from livestage.transport.name_cache import NameCache
from livestage.transport.permissions import PERMITTED_TYPES
from livestage.transport.rate_limiter import RateLimiter
from livestage.transport.read_scheduler import ReadScheduler
from livestage.transport.tls_stream import TlsStream

MAX_WAITING_AGE_S = 1.0
"""A message that waits longer for a TCP connection is dropped, since its sender has a newer one."""
HANDSHAKE_TIMEOUT_S = 5.0
IDLE_TIMEOUT_S = 60.0
SIMULTANEOUS_DIAL_S = 1.0
SWEEP_INTERVAL_S = 1.0
ERROR_LOG_INTERVAL_S = 10.0
MAX_UNESTABLISHED_CONNECTIONS = 4096
MAX_CONNECTIONS_PER_LINK = 2

_DIAL_ERRORS = (OSError, ValueError, InvalidInputError)


class Network:
    """Create and use it on the event loop's thread."""

    def __init__(
        self,
        tls: TlsConfig,
        job_id: str,
        deliver: Callable[[str, Message], None],
        log_event: Callable[..., None],
        run_callback: Callable[..., None],
        max_bandwidth_mbps: float | None,
        is_client: bool,
    ) -> None:
        self._is_client = is_client
        self.run_callback = run_callback
        self.bulk_gate = BulkGate(run_callback)
        self.set_bandwidth_limit(max_bandwidth_mbps)
        self._dscp = 0
        self.ciphertext_buffer = memoryview(bytearray(SYSTEM_CALL_BYTES))
        self.plaintext_buffer = memoryview(bytearray(TLS_RECORD_BYTES))
        self._loop = asyncio.get_running_loop()
        self._tls = tls
        self._client_context = create_client_context(tls, checks_validity_period=False)
        self._client_context.check_hostname = False  # `handle_handshake` checks the name and the role.
        self._job_id = job_id
        self._session = secrets.token_hex(6)
        self._deliver = deliver
        self._log_event = log_event
        self._addresses: dict[str, str] = {}
        self._name_cache = NameCache()
        self._own_address = ""
        self._dialed_sessions: dict[str, str] = {}
        """Of the process that last answered at each peer's address."""
        self._revoked_names: frozenset[str] = frozenset()
        self._live_links: dict[str, Link] = {}
        self._bulk_links: dict[str, Link] = {}
        self._states: dict[Connection, ConnectionState] = {}
        self._unestablished: set[Connection] = set()
        self._errors: dict[str, str] = {}
        self._log_times: dict[tuple[str, str], float] = {}
        self._listener: Listener | None = None
        self.read_scheduler: ReadScheduler | None = None
        """If set, it reads all connections but those known to be of a coordinator or an operator."""
        self._last_sent: tuple[Message, EncodedFrame] | None = None
        """A message without a payload. One that goes to several peers in a row is encoded once."""
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False
        self._sweep_timer = self._loop.call_later(
            SWEEP_INTERVAL_S, self.run_callback, self._sweep_connections
        )

    def set_bandwidth_limit(self, rate_mbps: float | None) -> None:
        """The previous limiters still grant the turns that connections have requested from them."""
        self.send_limiter = RateLimiter(rate_mbps, self.run_callback) if rate_mbps else None
        self.receive_limiter = RateLimiter(rate_mbps, self.run_callback) if rate_mbps else None

    def set_dscp(self, dscp: int) -> None:
        self._dscp = dscp
        for connection in self._states:
            sockets.mark_packets(connection.socket, dscp)

    def listen(self, address: str, listen_host: str | None) -> int:
        """Accept connections, and return the port."""
        on_error = partial(self._log_problem, "accept_failed", "")
        self._listener = Listener(
            address, listen_host, self._tls, self._accept_stream, on_error, self.run_callback
        )
        self._own_address = f"{address.rpartition(':')[0]}:{self._listener.port}"
        return self._listener.port

    def close(self) -> None:
        self._is_closed = True
        self._sweep_timer.cancel()
        if self._listener is not None:
            self._listener.close()
        for task in self._tasks:
            task.cancel()
        for connection in list(self._states):
            connection.close()
        if self.read_scheduler is not None:
            self.read_scheduler.close()

    def set_address(self, peer: str, address: str) -> None:
        previous, self._addresses[peer] = self._addresses.get(peer), address
        if previous != address and not self._is_client:  # A client dials few of its addresses.
            self._name_cache.prefetch_address(address)
        if previous is None:
            self._order_connections(peer)
        elif previous != address:  # A process with that name can still run at the previous address.
            self._dialed_sessions.pop(peer, None)
            for link in self._list_links(peer):
                for connection in list(link.connections):
                    connection.close()

    def dial_peer(self, peer: str, address: str, on_result: Callable[[bool], None]) -> None:
        if not self._is_closed:
            self._start_task(self._test_address(Link(peer, Channel.BULK), address, on_result))

    def set_revoked(self, names: Sequence[str]) -> None:
        if self._revoked_names == frozenset(names):
            return
        self._revoked_names = frozenset(names)
        for connection, state in list(self._states.items()):
            if state.identity and state.certificate and is_certificate_revoked(state.certificate, names):
                connection.close(InvalidInputError(f"certificate name = {state.identity.name!r}: revoked"))

    def get_peer_error(self, peer: str) -> str | None:
        return self._errors.get(peer)

    def send(self, peer: str, message: Message) -> None:
        if self._is_closed or peer in self._revoked_names:
            return
        try:
            frame = self._encode_message(message)
        except InvalidInputError as error:
            self._log_problem("message_too_large", peer, f"{type(message).__name__}: {error}")
            return
        link = self._get_link(peer, Channel.BULK if isinstance(message, BulkMessage) else Channel.LIVE)
        if link.connections:
            if not self._send_frame(link.connections[0], frame):
                self._log_problem("send_queue_full", peer, f"dropped {type(message).__name__}")
        elif peer in self._addresses:
            now = time.monotonic()
            link.waiting.append((now, frame))
            link.waiting_bytes += frame.size
            link.drop_waiting_frames(now - MAX_WAITING_AGE_S)
            if link.dial_task is None:
                link.dial_task = self._start_task(self._dial_link(link))

    def handle_handshake(self, connection: Connection) -> None:
        state = self._states[connection]
        certificate = connection.stream.session.getpeercert() or {}
        identity = parse_identity(certificate)
        check_expiry(certificate, connection.stream.session.context)
        state.certificate = certificate
        if is_certificate_revoked(certificate, self._revoked_names):
            raise InvalidInputError(f"certificate name = {identity.name!r}: revoked")
        if identity.role not in PERMITTED_TYPES:
            raise InvalidInputError(f"certificate role = {identity.role.value!r}: not a role of the fleet")
        link = state.link
        if link is not None and (identity.name != link.peer or identity.role is CertificateRole.OPERATOR):
            raise InvalidInputError(
                f"certificate name = {identity.name!r}, role = {identity.role.value!r}: "
                f"expected the node {link.peer!r}"
            )
        state.identity, state.label, state.issuer = identity, identity.name, certificate["issuer"]
        if self.read_scheduler is not None and identity.role is not CertificateRole.WORKER:
            connection.set_read_scheduler(None)
        hello = Hello(
            protocol_version=PROTOCOL_VERSION,
            job_id=self._job_id,
            channel=connection.channel,
            session=self._session,
            connection_id=state.connection_id,
            is_stripe=state.is_stripe,
            is_client=self._is_client,
            address=self._own_address,
        )
        connection.send_frame(encode_frame(hello))
        if link is not None and not connection.is_closed and not state.is_stripe:
            self._attach_connection(connection, link)

    def handle_frame(self, connection: Connection, frame: Frame) -> None:
        state = self._states[connection]
        if state.permitted_types is None:
            self._accept_hello(connection, state, decode_hello(frame))
            return
        for envelope, message in state.last_messages.values():
            if envelope == frame.envelope and not frame.payload:
                self._deliver_message(state, message)
                return
        message = decode_message(frame)
        if type(message) in (Heartbeat, Vote) and len(frame.envelope) <= TLS_RECORD_BYTES:
            state.last_messages[type(message)] = (frame.envelope, message)
        if type(message) is not Segment:
            self._deliver_message(state, message)
            return
        for inner_frame in self._get_stripe_set(connection, state).receive_segment(message):
            if not connection.is_closed:
                self._deliver_message(state, decode_message(inner_frame))

    def handle_drained(self, connection: Connection) -> None:
        if (stripe_set := self._states[connection].stripe_set) is not None:
            stripe_set.schedule_segments()

    def handle_close(self, connection: Connection, error: Exception | None) -> None:
        state = self._states.pop(connection)
        self._unestablished.discard(connection)
        if state.handshake_ended is not None:
            state.handshake_ended.set()
        if state.link is not None and connection in state.link.connections:
            state.link.connections.remove(connection)
        if error is not None:
            is_refusal = isinstance(error, InvalidInputError)
            self._log_problem("connection_refused" if is_refusal else "connection_lost", state.label, error)
        for other in state.stripe_set.connections if state.stripe_set is not None else ():
            other.close()

    def _encode_message(self, message: Message) -> EncodedFrame:
        if self._last_sent is not None and self._last_sent[0] is message:
            return self._last_sent[1]
        frame = encode_frame(message)
        self._last_sent = None if hasattr(message, "payload") else (message, frame)
        return frame

    def _deliver_message(self, state: ConnectionState, message: Message) -> None:
        assert state.link is not None and state.permitted_types is not None
        if state.is_displaced and self._has_dialed_process(state.link.peer):
            problem = f"ignored its messages, since another process is at {self._addresses[state.link.peer]}"
            self._log_problem("connection_refused", state.label, problem)
            if type(message) is Heartbeat and Heartbeat in state.permitted_types:
                self._deliver(state.link.peer, DisplacedHeartbeat(message.address))
        elif type(message) in state.permitted_types:
            self._deliver(state.link.peer, message)
        else:
            problem = f"type = {type(message).__name__!r}: the certificate's role may not send it"
            self._log_problem("message_forbidden", state.label, problem)

    def _send_frame(self, connection: Connection, frame: EncodedFrame) -> bool:
        state = self._states[connection]
        if (state.stripe_set and state.stripe_set.is_sending) or stripes.needs_stripes(connection, frame):
            return self._get_stripe_set(connection, state).send_frame(frame)
        return connection.send_frame(frame)

    def _get_stripe_set(self, connection: Connection, state: ConnectionState) -> stripes.StripeSet:
        """The first call for a primary connection creates the set and, on the dialing side, its stripes."""
        if state.stripe_set is None:
            state.stripe_set = stripes.StripeSet(connection, self.run_callback)
            if state.link is not None and state.handshake_ended is not None:
                for _ in range(stripes.STRIPE_COUNT - 1):
                    self._start_task(self._dial_stripe(state.link, state.connection_id))
        return state.stripe_set

    def _accept_hello(self, connection: Connection, state: ConnectionState, hello: Hello) -> None:
        assert state.identity is not None
        name, role = state.identity
        if hello.protocol_version != PROTOCOL_VERSION:
            raise InvalidInputError(
                f"{name} has protocol_version = {hello.protocol_version}: expected {PROTOCOL_VERSION}"
            )
        if hello.job_id != self._job_id:
            raise InvalidInputError(f"{name} has job_id = {hello.job_id[:128]!r}: expected {self._job_id!r}")
        if hello.is_client and role is CertificateRole.COORDINATOR:
            role = CertificateRole.OPERATOR
        state.permitted_types, state.hello = PERMITTED_TYPES[role], hello
        self._unestablished.discard(connection)
        self._errors.pop(name, None)
        if state.link is None:
            peer = f"{name}/{hello.session}" if role is CertificateRole.OPERATOR else name
            connection.channel = hello.channel
            sockets.tune_socket(connection.socket, hello.channel)
            state.link = self._get_link(peer, hello.channel)
            state.connection_id, state.is_stripe = hello.connection_id, hello.is_stripe
            if not state.is_stripe:
                self._attach_connection(connection, state.link)
        elif not state.is_stripe and connection in state.link.connections:
            self._dialed_sessions[name] = hello.session
            self._order_connections(name)
        if state.is_stripe:
            self._attach_stripe(connection, state, state.link)

    def _attach_stripe(self, stripe: Connection, state: ConnectionState, link: Link) -> None:
        for primary in link.connections:
            if (primary_state := self._states[primary]).connection_id == state.connection_id:
                stripe_set = self._get_stripe_set(primary, primary_state)
                if len(stripe_set.connections) < stripes.STRIPE_COUNT:
                    state.stripe_set = stripe_set
                    stripe_set.add_connection(stripe)
                    return
        stripe.close()

    def _attach_connection(self, connection: Connection, link: Link) -> None:
        """Send on the newest connection, since a peer dials when it has lost the previous one.

        The exception is two nodes that dial each other at once, where a switch would reorder messages.
        """
        state = self._states[connection]
        if state.handshake_ended is not None:
            state.handshake_ended.set()
        is_simultaneous = (
            len(link.connections) == 1
            and self._states[link.connections[0]].open_time > state.open_time - SIMULTANEOUS_DIAL_S
        )
        link.connections.insert(int(is_simultaneous), connection)
        self._order_connections(link.peer)
        if state.is_displaced and link.dial_task is None:
            link.dial_task = self._start_task(self._probe_address(link))
        waiting, link.waiting, link.waiting_bytes = link.waiting, deque(), 0
        for _, frame in waiting:
            if link.connections:
                self._send_frame(link.connections[0], frame)

    def _order_connections(self, peer: str) -> None:
        """Put displaced connections last. They are used if the peer cannot be dialed, as behind a proxy."""
        links = self._list_links(peer)
        states = [self._states[connection] for link in links for connection in link.connections]
        has_one_process = len({state.hello.session for state in states if state.hello is not None}) == 1
        for state in states:
            if state.hello is None or peer not in self._addresses:
                continue
            is_dialed_process = state.hello.session == self._dialed_sessions.get(peer)
            has_address = state.handshake_ended is not None or state.hello.address == self._addresses[peer]
            state.is_displaced = not (is_dialed_process or (has_address and has_one_process))
        for link in links:
            preferred = [item for item in link.connections if not self._states[item].is_displaced]
            displaced = [item for item in link.connections if self._states[item].is_displaced]
            link.connections[:] = preferred + displaced
            for replaced in preferred[MAX_CONNECTIONS_PER_LINK:] + displaced[MAX_CONNECTIONS_PER_LINK:]:
                replaced.close()

    def _has_dialed_process(self, peer: str) -> bool:
        """Return whether the process that last answered at the address of `peer` is still sending."""
        limit_time = time.monotonic() - TIMEOUTS.demotion_s
        connections = (item for link in self._list_links(peer) for item in link.connections)
        hellos = (self._states[item].hello for item in connections if item.receive_time > limit_time)
        return any(hello and hello.session == self._dialed_sessions.get(peer) for hello in hellos)

    def _list_links(self, peer: str) -> list[Link]:
        return [links[peer] for links in (self._live_links, self._bulk_links) if peer in links]

    def _get_link(self, peer: str, channel: Channel) -> Link:
        links = self._live_links if channel is Channel.LIVE else self._bulk_links
        link = links.get(peer)
        if link is None:
            link = links[peer] = Link(peer, channel)
        return link

    async def _dial_link(self, link: Link) -> None:
        try:
            while link.waiting:
                if (delay_s := link.dial_time + sockets.DIAL_INTERVAL_S - time.monotonic()) > 0:
                    await asyncio.sleep(delay_s)
                if link.connections:
                    return
                link.dial_time = time.monotonic()
                try:
                    await self._dial_once(link)
                except _DIAL_ERRORS as error:
                    self._log_problem("dial_failed", link.peer, f"{self._addresses[link.peer]}: {error}")
                link.drop_waiting_frames(time.monotonic() - MAX_WAITING_AGE_S)
        finally:
            link.dial_task = None

    async def _probe_address(self, link: Link) -> None:
        """Dial although `link` has a connection, to reach the process that is at the peer's address now."""
        address = self._addresses[link.peer]
        try:
            tcp_socket = await sockets.connect_socket(address)  # A cached result could be the old host.
            if address == self._addresses[link.peer]:
                await self._finish_handshake(tcp_socket, link, is_stripe=False)
            else:
                tcp_socket.close()
        except _DIAL_ERRORS as error:
            self._log_problem("dial_failed", link.peer, f"{address}: {error}")
        finally:
            link.dial_task = None

    async def _test_address(self, link: Link, address: str, on_result: Callable[[bool], None]) -> None:
        """Both ends close a stripe without a primary connection, so no message is affected."""
        is_reached = False
        try:
            tcp_socket = await sockets.connect_socket(address)
            state = await self._finish_handshake(tcp_socket, link, is_stripe=True)
            is_reached = state.hello is not None
        except _DIAL_ERRORS as error:
            self._log_problem("dial_failed", link.peer, f"{address}: {error}")
        self.run_callback(on_result, is_reached)

    async def _finish_handshake(
        self, tcp_socket: socket.socket, link: Link, *, is_stripe: bool
    ) -> ConnectionState:
        state = self._start_handshake(tcp_socket, link, secrets.randbits(63), is_stripe=is_stripe)
        assert state.handshake_ended is not None
        await state.handshake_ended.wait()
        return state

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled():
            self.run_callback(task.result)

    async def _dial_once(self, link: Link) -> None:
        tcp_socket = await sockets.connect_socket(self._addresses[link.peer], self._name_cache)
        if link.connections:
            tcp_socket.close()
        else:
            await self._finish_handshake(tcp_socket, link, is_stripe=False)

    async def _dial_stripe(self, link: Link, connection_id: int) -> None:
        try:
            tcp_socket = await sockets.connect_socket(self._addresses[link.peer], self._name_cache)
            self._start_handshake(tcp_socket, link, connection_id, is_stripe=True)
        except _DIAL_ERRORS as error:  # The set works with fewer connections.
            self._log_problem("dial_failed", link.peer, f"{self._addresses[link.peer]}: {error}")

    def _start_handshake(
        self, tcp_socket: socket.socket, link: Link, connection_id: int, *, is_stripe: bool
    ) -> ConnectionState:
        sockets.tune_socket(tcp_socket, link.channel)
        state = ConnectionState(link.peer, link, time.monotonic(), asyncio.Event())
        state.connection_id, state.is_stripe = connection_id, is_stripe
        with contextlib.suppress(OSError):  # The handshake reports a connection that was reset.
            state.dialed_ip_address = tcp_socket.getpeername()[0]
        self._open_connection(TlsStream(tcp_socket, self._client_context), state).start_handshake()
        return state

    def _accept_stream(self, stream: TlsStream, host: str) -> None:
        if len(self._unestablished) < MAX_UNESTABLISHED_CONNECTIONS:
            self._open_connection(stream, ConnectionState(host, None, time.monotonic()))
        else:
            stream.socket.close()
            self._log_problem("accept_failed", "", f"{len(self._unestablished)} pending handshakes")

    def _open_connection(self, stream: TlsStream, state: ConnectionState) -> Connection:
        if self._dscp:
            sockets.mark_packets(stream.socket, self._dscp)
        connection = Connection(self, stream, Channel.LIVE if state.link is None else state.link.channel)
        if self.read_scheduler is not None:
            connection.set_read_scheduler(self.read_scheduler)
        self._states[connection] = state
        self._unestablished.add(connection)
        return connection

    def _sweep_connections(self) -> None:
        self._sweep_timer = self._loop.call_later(
            SWEEP_INTERVAL_S, self.run_callback, self._sweep_connections
        )
        try:
            if self._client_context.reload_files():
                self._log_event("certificates_reloaded")
        except InvalidInputError as error:
            self._log_problem("certificates_invalid", "", error)
        now = time.monotonic()
        for connection, state in list(self._states.items()):
            if state.issuer is not None and state.issuer not in self._client_context.authority_names:
                connection.close()
            elif state.dialed_ip_address and self._name_cache.has_moved(
                self._addresses.get(state.label, ""), state.dialed_ip_address
            ):
                self._dialed_sessions.pop(state.label, None)
                connection.close()
            elif state.permitted_types is None and now - state.open_time > HANDSHAKE_TIMEOUT_S:
                connection.close(TimeoutError(f"no handshake within {HANDSHAKE_TIMEOUT_S} s"))
            elif (
                not state.is_stripe
                and now - max(connection.receive_time, connection.send_time) > IDLE_TIMEOUT_S
            ):
                connection.close()
        for links in (self._live_links, self._bulk_links):
            for link in links.values():
                if link.connections and self._states[link.connections[0]].is_displaced and not link.dial_task:
                    link.dial_task = self._start_task(self._probe_address(link))
            for link in [link for link in links.values() if not link.connections and not link.dial_task]:
                if now - link.dial_time > IDLE_TIMEOUT_S:
                    del links[link.peer]
        self._log_times = {key: at for key, at in self._log_times.items() if now - at < ERROR_LOG_INTERVAL_S}

    def _log_problem(self, event: str, peer: str, error: object) -> None:
        if peer in self._addresses:
            self._errors[peer] = str(error)
        if (event, peer) not in self._log_times:
            self._log_times[event, peer] = time.monotonic()
            self._log_event(event, peer=peer, error=str(error))
