"""A model, growing series files, and requests to the server of `livestage forecast --listen`."""

import contextlib
import http.client
import json
import time

import numpy as np
from torch import nn

from livestage.compute.model import split_sequential
from livestage.forecasting.live_series import follow_series
from livestage.forecasting.window_model import WindowModel

INTERVAL_S = 600


class SqueezingForecaster(WindowModel):
    """Its forecast is a part of its output, and has no row dimension for a batch of one row."""

    source_modules = (__name__,)
    context_length, horizon = 24, 4

    def build_stage(self, stage, stage_count):
        return split_sequential([lambda: nn.Linear(24, 16), lambda: nn.Linear(16, 6)], stage, stage_count)

    def get_forecast(self, output):
        return output[:, 2:].squeeze()


def append_rows(path, names, slots, end_time):
    """Slot 0 is at `end_time`. A series' values depend only on its name and on the slot."""
    lines = [] if path.exists() else ["time,cell,load\n"]
    for slot in slots:
        for name in names:
            number = int(name.removeprefix("cell"))
            value = (number + 50) * (3 + np.sin(slot / 7 + number)) + (slot * number) % 11
            lines.append(f"{end_time + slot * INTERVAL_S},{name},{value:.2f}\n")
    with path.open("a") as file:
        file.write("".join(lines))


def follow_source(path, schema, options, **keywords):
    """Return a context manager. A thread that outlives its test runs the actions of `run_between_scans`."""
    return contextlib.closing(follow_series(path, schema, options, **keywords))


def wait_until(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def send_request(port, path, headers=None, context=None):
    """Return the status, and the body as JSON or text."""
    if context is None:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    else:
        connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=30, context=context)
    try:
        connection.request("GET", path, headers=headers or {})
        response = connection.getresponse()
        is_json = response.headers.get_content_type() == "application/json"
        return response.status, (json.loads if is_json else bytes.decode)(response.read())
    finally:
        connection.close()
