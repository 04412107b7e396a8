"""Operators whose commands arrive late or several times. They use the HTTP API as docs/api.md describes it.

All attempts of a command record the same `given_times`: the interval in which it got its ticket, or in which
its connection was opened.
"""

import http.client
import json
import random
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from benchmarks.audit.history import Operation
from livestage.client import Client, ConflictError, UnavailableError
from livestage.protocol.errors import LivestageError

MAX_DELAY_S = 20.0
"""Long enough to span an election or a rebuild of the store."""
MAX_CONNECTION_DELAY_S = 4.0
PAUSE_S = 0.5
SCALE_RANGE = (0.5, 1.5)


@dataclass(frozen=True)
class DelayedCommands:
    record_call: Callable[..., Operation]
    is_stopped: threading.Event

    def send_scales(self, client: Client, generator: random.Random) -> None:
        """Send each command three times. Later commands overtake some of the first attempts."""
        pending: list[tuple[float, Callable[[], Operation]]] = []
        while not self.is_stopped.wait(0.1):
            now = time.monotonic()
            if generator.random() < 0.06:
                send_command = self._prepare_command(client, "scale", generator.uniform(*SCALE_RANGE))
                delays_s = (generator.expovariate(1.0), *(generator.uniform(0, MAX_DELAY_S) for _ in "ab"))
                pending += [(now + delay_s, send_command) for delay_s in delays_s]
                pending.sort(key=lambda item: item[0])
            if pending and pending[0][0] <= now:
                pending.pop(0)[1]()

    def send_scales_without_tickets(self, client: Client, generator: random.Random) -> None:
        tls = client.config.tls
        context = ssl.create_default_context(cafile=tls.authority)
        context.load_cert_chain(tls.certificate, tls.key)
        addresses = {endpoint.name: endpoint.api_address for endpoint in client.config.coordinators}
        while not self.is_stopped.wait(generator.uniform(0, 2)):
            try:
                address, start_time = addresses[client.get_status().leader], time.time()
                connection = http.client.HTTPSConnection(address, timeout=client.timeout_s, context=context)
                connection.connect()
            except (OSError, UnavailableError):
                continue
            given_times, scale = [start_time, time.time()], generator.uniform(*SCALE_RANGE)
            self.is_stopped.wait(generator.uniform(0, MAX_CONNECTION_DELAY_S))
            call = partial(_post_scale, connection, scale)
            self.record_call("scale", call, scale=scale, given_times=given_times)
            connection.close()

    def pause_and_resume(self, client: Client) -> None:
        """An older resume arrives during the pause. An older pause and a duplicate arrive after it."""
        kinds = ("pause", "resume", "pause", "resume")
        old_pause, old_resume, pause, resume = (self._prepare_command(client, kind) for kind in kinds)
        for send_command in (pause, old_resume, resume, old_pause, pause):
            time.sleep(PAUSE_S if send_command is resume else 0)
            while send_command().error == "UnavailableError":
                pass

    def _prepare_command(
        self, client: Client, kind: str, scale: float | None = None
    ) -> Callable[[], Operation]:
        ticket, given_times = request_ticket(client)
        body = {"kind": kind} if scale is None else {"kind": "scale_learning_rate", "value": scale}

        def post_command() -> int:
            return post_json(client, "/v1/controls", body | {"ticket": ticket})["step"]

        request = {"scale": scale, "ticket": ticket, "given_times": given_times}
        return partial(self.record_call, kind, post_command, **request)


def request_ticket(client: Client) -> tuple[int, list[float]]:
    """Return a ticket, and the interval in which it was issued."""
    while True:
        start_time = time.time()
        try:
            return post_json(client, "/v1/tickets", None)["ticket"], [start_time, time.time()]
        except UnavailableError:
            continue


def post_json(client: Client, path: str, body: dict[str, Any] | None) -> Any:
    payload = None if body is None else json.dumps(body).encode()
    deadline = time.monotonic() + client.timeout_s
    return client.session.send_request("POST", path, json.load, deadline=deadline, body=payload)


def _post_scale(connection: http.client.HTTPSConnection, scale: float) -> int:
    try:
        body = json.dumps({"kind": "scale_learning_rate", "value": scale})
        connection.request("POST", "/v1/controls", body, {"Content-Type": "application/json"})
        response = connection.getresponse()
        fields = json.load(response)
    except (OSError, http.client.HTTPException) as error:
        raise UnavailableError(repr(error)) from error
    if response.status != http.HTTPStatus.OK:
        errors = {"conflict": ConflictError, "unavailable": UnavailableError, "not_leader": UnavailableError}
        raise errors.get(fields["code"], LivestageError)(fields["message"])
    return fields["step"]
