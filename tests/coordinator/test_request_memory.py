"""A refused request's body is freed with its error, and not by the garbage collector."""

import asyncio
import gc
import weakref

import pytest

from livestage.coordinator.api import http
from livestage.coordinator.errors import BackpressureError
from livestage.protocol.errors import LivestageError


class Body:
    pass


def pass_refusal(body, callback):
    callback(BackpressureError("the queue is full"))


def pass_raised_refusal(body, callback):
    try:
        raise BackpressureError("an update is changing the batch schema")
    except LivestageError as error:
        callback(error)


def pass_nothing(body, callback):
    pass


@pytest.mark.parametrize("submit", [pass_refusal, pass_raised_refusal, pass_nothing])
def test_refused_body_is_in_no_reference_cycle(monkeypatch, submit):
    async def handle_request():
        references.append(weakref.ref(body := Body()))
        await http.await_callback(lambda callback: submit(body, callback))

    async def is_body_freed():
        try:
            await handle_request()
        except LivestageError:
            pass
        else:
            pytest.fail("the request was not refused")
        await asyncio.sleep(0)  # The loop's current handle refers to a timeout's exception.
        return references[0]() is None

    references = []
    monkeypatch.setattr(http, "OPERATION_TIMEOUT_S", 0.01)
    gc.disable()
    try:
        assert asyncio.run(is_body_freed())
    finally:
        gc.enable()
