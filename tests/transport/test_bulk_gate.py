"""The bulk gate, with a loopback TCP connection and a clock that the test advances."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import pytest

from livestage.transport import bulk_gate
from livestage.transport.environment import run_event_loop
from tests.transport.nodes import wait_until


class Sender:
    """A node with one subscriber and two readers, `first` and `second`."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.time_s = 1000.0
        self.writes: list[str] = []
        self.gate = bulk_gate.BulkGate(lambda callback: callback())
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        self.live_socket = stack.enter_context(socket.create_connection(listener.getsockname()))
        self.live_socket.setblocking(False)
        self._subscriber_socket = stack.enter_context(listener.accept()[0])
        self._bulk_sockets = {name: stack.enter_context(socket.socket()) for name in ("first", "second")}
        self._unread_bytes = 0

    def send_tensor(self) -> None:
        """Exceed the subscriber's receive window, so that bytes stay unacknowledged."""
        with contextlib.suppress(BlockingIOError):
            while True:
                self._unread_bytes += self.live_socket.send(bytes(1 << 20))
        self.gate.record_tensor(self.live_socket)

    def receive_tensor(self) -> None:
        while self._unread_bytes:
            self._unread_bytes -= len(self._subscriber_socket.recv(1 << 20))

    def request_writes(self, *readers: str) -> None:
        for reader in readers:
            self.gate.request_write(self._bulk_sockets[reader], lambda name=reader: self.writes.append(name))

    async def advance_time(self, duration_s: float) -> None:
        self.time_s += duration_s
        await asyncio.sleep(0.02)  # The gate's next poll is due earlier.

    async def hold_writes(self) -> None:
        self.request_writes("first", "second")
        self.writes.clear()
        self.send_tensor()
        self.request_writes("second", "first")
        await self.advance_time(bulk_gate.MAX_HOLD_S / 2)
        assert self.writes == []


def run_with_sender(test):
    def run_test(monkeypatch: pytest.MonkeyPatch) -> None:
        async def run_and_close() -> None:
            with contextlib.ExitStack() as stack:
                sender = Sender(stack)
                monkeypatch.setattr(bulk_gate, "time", SimpleNamespace(monotonic=lambda: sender.time_s))
                await test(sender)

        run_event_loop(run_and_close())

    return run_test


@run_with_sender
async def test_writes_are_immediate_without_a_tensor_in_flight(sender: Sender) -> None:
    sender.request_writes("first", "second", "first")
    assert sender.writes == ["first", "second", "first"]


@run_with_sender
async def test_single_reader_is_not_held(sender: Sender) -> None:
    sender.request_writes("first", "second")
    await sender.advance_time(2.0)
    sender.send_tensor()
    sender.request_writes("first", "first")
    assert sender.writes == ["first", "second", "first", "first"]


@run_with_sender
async def test_held_writes_resume_in_order_when_the_tensor_is_acknowledged(sender: Sender) -> None:
    await sender.hold_writes()
    sender.receive_tensor()
    await wait_until(lambda: sender.writes)
    assert sender.writes == ["second", "first"]


@run_with_sender
async def test_writes_get_one_turn_after_the_maximum_hold(sender: Sender) -> None:
    await sender.hold_writes()
    await sender.advance_time(bulk_gate.MAX_HOLD_S)
    assert sender.writes == ["second", "first"]
    await sender.advance_time(bulk_gate.MAX_HOLD_S / 10)
    sender.request_writes("second")
    assert sender.writes == ["second", "first"]


@run_with_sender
async def test_frozen_subscriber_does_not_hold_writes(sender: Sender) -> None:
    sender.send_tensor()
    await sender.advance_time(0.5)
    sender.request_writes("first", "second", "first")
    assert sender.writes == ["first", "second", "first"]


@run_with_sender
async def test_closed_connection_releases_held_writes(sender: Sender) -> None:
    await sender.hold_writes()
    sender.gate.forget_socket(sender.live_socket)
    sender.live_socket.close()
    await sender.advance_time(0.0)
    assert sender.writes == ["second", "first"]
