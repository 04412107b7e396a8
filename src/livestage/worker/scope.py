"""An environment whose pending work can be cancelled as a whole."""

import random
from collections.abc import Callable, Sequence
from typing import TypeVar

from livestage.protocol.environment import Environment, Lane
from livestage.protocol.messages import Message

T = TypeVar("T")


class _ClosedScopeError(Exception):
    pass


class Scope:
    """After `close`, queued functions are skipped and no callback runs. A running function finishes."""

    def __init__(self, parent: Environment, after_callback: Callable[[], None] | None = None) -> None:
        self.is_closed = False
        self._parent = parent
        self._after_callback = after_callback

    def close(self) -> None:
        self.is_closed = True
        self._after_callback = None

    @property
    def random(self) -> random.Random:
        return self._parent.random

    def get_time(self) -> float:
        return self._parent.get_time()

    def get_unix_time(self) -> float:
        return self._parent.get_unix_time()

    def set_address(self, peer: str, address: str) -> None:
        self._parent.set_address(peer, address)

    def set_revoked(self, names: Sequence[str]) -> None:
        self._parent.set_revoked(names)

    def send(self, peer: str, message: Message) -> None:
        self._parent.send(peer, message)

    def get_receive_time(self, peer: str) -> float:
        return self._parent.get_receive_time(peer)

    def log_event(self, event: str, **fields: object) -> None:
        self._parent.log_event(event, **fields)

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._parent.call_later(delay_s, lambda: self._run_callback(callback))

    def submit(
        self,
        lane: Lane,
        function: Callable[[], T],
        on_success: Callable[[T], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        def run_function() -> T:
            if self.is_closed:
                raise _ClosedScopeError
            return function()

        self._parent.submit(
            lane,
            run_function,
            lambda result: self._run_callback(on_success, result),
            lambda error: self._run_callback(on_error, error),
        )

    def _run_callback(self, callback: Callable[..., None], *arguments: object) -> None:
        if not self.is_closed:
            callback(*arguments)
            if self._after_callback is not None:
                self._after_callback()


def ignore_result(_result: object = None) -> None:
    """A callback for work whose completion only needs to wake the scope."""
