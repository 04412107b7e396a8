"""Drains a worker before and during its server's unavailable hours."""

import math

from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.records import Revision
from livestage.protocol.revisions import apply_revision
from livestage.storage.unavailable_hours import UnavailableHours
from livestage.worker.actions import DrainRequested

REASON = "unavailable_hours"
CHECK_INTERVAL_S = 1.0
MIN_LEAD_S = 60.0
LEAD_COPY_COUNT = 6
PLANNED_LINK_MBPS = 100.0
"""These cover 40 copies through one shared 1 Gbps link, with their catch-up. See journal/giving-way.md."""


def compute_drain_lead(config: WorkerConfig, manifest: JobManifest) -> float:
    """Return how long before its unavailable hours a worker drains.

    It depends on no stage and no measurement. Servers that share the hours therefore drain together, and
    none is chosen to replace another.
    """
    if config.drain_lead_s is not None:
        return config.drain_lead_s
    link_mbps = min(PLANNED_LINK_MBPS, config.max_bandwidth_mbps or math.inf)
    state_bytes = max(manifest.state_sizes)
    return MIN_LEAD_S + LEAD_COPY_COUNT * state_bytes * 8e-6 / link_mbps


class DrainSchedule:
    def __init__(self, config: WorkerConfig, manifest: JobManifest, revision: Revision | None) -> None:
        self._initial_manifest, self._revision = manifest, revision
        self._manifest = apply_revision(manifest, revision)
        self._deadline: float | None = None
        self.set_config(config)

    def set_config(self, config: WorkerConfig) -> None:
        self._hours = UnavailableHours(config.unavailable_hours, config.time_zone)
        self._config = config
        self._check_time = -math.inf

    def set_revision(self, revision: Revision | None) -> None:
        """A revision can change the stages' sizes."""
        if revision != self._revision:
            self._revision, self._manifest = revision, apply_revision(self._initial_manifest, revision)

    def find_request(self, now: float, unix_time: float) -> DrainRequested | None:
        """Return a request if the drain must start or end, or if its deadline has become earlier."""
        if now < self._check_time:
            return None
        self._check_time = now + CHECK_INTERVAL_S
        timeout_s = self._hours.find_time_until_start(unix_time)
        if timeout_s is None or timeout_s > compute_drain_lead(self._config, self._manifest):
            was_draining, self._deadline = self._deadline is not None, None
            return DrainRequested(REASON, None) if was_draining else None
        if self._deadline is not None and now + timeout_s > self._deadline - CHECK_INTERVAL_S:
            return None
        self._deadline = now + timeout_s
        return DrainRequested(REASON, timeout_s)
