"""A source with a planned event, and a user's model that takes covariates and returns quantiles."""

from datetime import UTC, datetime

import numpy as np
import torch
from torch import nn

from livestage.compute.model import split_sequential
from livestage.forecasting.window_model import WindowModel

START_TIME = int(datetime(2026, 11, 2, tzinfo=UTC).timestamp())
EVENT_INCREASE = 100
NOISE_DEVIATION = 5


class JoinedInputs(nn.Linear):
    def forward(self, history, covariates):
        return super().forward(torch.cat([history, covariates.flatten(1)], dim=1))


class EventForecaster(WindowModel):
    """Its outputs are not sorted, so they cross before it is trained."""

    source_modules = (__name__,)
    context_length, horizon, batch_rows = 24, 4, 8
    quantiles, calendar, known_columns = (0.1, 0.9), ("time_of_day",), ("Planned Event",)

    def build_stage(self, stage, stage_count):
        layers = [lambda: JoinedInputs(24 + 28 * 4, 16), lambda: nn.Linear(16, 4 * 3)]
        return split_sequential(layers, stage, stage_count)

    def get_forecast(self, output):
        return output.reshape(-1, 4, 3)


def write_events(path, hour_count, future_events, cell_count=2):
    """Events are random, so only their column tells their hours. `future_events` follow the last value."""
    generator, lines = np.random.default_rng(0), ["time,cell,load,Planned Event\n"]
    for hour in range(hour_count):
        for cell in range(cell_count):
            event = int(generator.random() < 0.3)
            load = 500 + EVENT_INCREASE * event + generator.normal(0, NOISE_DEVIATION)
            lines.append(f"{START_TIME + 3600 * hour},cell{cell},{load:.2f},{event}\n")
    for cell, events in enumerate(future_events):
        lines += [
            f"{START_TIME + 3600 * hour},cell{cell},,{event}\n"
            for hour, event in enumerate(events, hour_count)
        ]
    path.write_text("".join(lines))
    return path
