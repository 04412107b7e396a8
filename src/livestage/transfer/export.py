"""Pins one committed step on every stage, and downloads it into a sink.

    pinning <-> downloading -> finishing -> done, and any of them -> failed

A member pins the oldest version that it has at or after the requested step. The exporter first asks for
the head. If a stage has already passed it, the exporter asks for a step ahead of the head, further ahead
each time, and returns to the head if the head stops short of that step.

A pin costs its member an image, and often a checkpoint or a spill. So only `PINNING_MEMBER_COUNT` members of
each stage are asked, and the others only if those do not answer.

Invariant: every chunk that reaches the sink after `begin(step, ...)` matches the commit record of `step`.
"""

import enum
import math
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol, TypeVar

from livestage.protocol.digests import Buffer
from livestage.protocol.environment import Environment, Lane
from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import NO_VERSION, Message, PinRelease, PinRequest, PinResponse, ReadResponse
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.state import StateDescriptor
from livestage.protocol.status import ClusterStatus
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.download import StateDownload, is_descriptor_valid
from livestage.transfer.pins import PIN_LEASE_S
from livestage.transfer.reader import RangeReader

T = TypeVar("T")

DEFAULT_PROGRESS_TIMEOUT_S = 60.0
MAX_DOWNLOAD_ATTEMPTS = 5
MAX_UNWRITTEN_BYTES = 64 << 20
MAX_LEAD_STEPS = 1024
PINNING_MEMBER_COUNT = 2
TICK_INTERVAL_S = 0.1
PIN_RETRY_INTERVAL_S = 0.5
PIN_RENEWAL_INTERVAL_S = PIN_LEASE_S / 6
IDLE_HEAD_S = 1.0
"""A head that is unchanged for this long is chosen over a step ahead of it."""
MISSED_PIN_TIMEOUT_S = 0.3
LOST_PIN_TIMEOUT_S = 5.0
"""How long a stage may offer only newer versions, before and during the download."""


def rank_stage_sources(holders: Sequence[str], learners: Sequence[str], staying: set[str]) -> list[str]:
    """Return a stage's possible sources, with those last that stay and that commits need least.

    A learner would delay its own catch-up, so it serves only a stage that has no live holder.
    """
    return sorted(holders or learners, key=staying.__contains__)


def rank_export_sources(status: ClusterStatus) -> list[list[str]]:
    staying = {worker.name for worker in status.workers if not worker.is_draining}
    return [rank_stage_sources(stage.holders, stage.learners, staying) for stage in status.stages]


class ExportSink(Protocol):
    """Receives the chunks. Its methods block, and run on `Lane.BULK_DISK`."""

    def begin(self, step: int, descriptors: Sequence[StateDescriptor]) -> None:
        """Discard everything written so far."""

    def select_chunks(self) -> Sequence[Sequence[int]]:
        """Return each stage's chunk indexes to download next, or none at all once the sink has enough."""

    def write_chunk(self, stage: int, index: int, data: Buffer) -> None: ...

    def finish(self) -> None: ...


class Download(Protocol):
    """The part of `StateDownload` that the exporter uses."""

    remaining_bytes: int

    @property
    def is_complete(self) -> bool: ...

    @property
    def sources(self) -> tuple[str, ...]: ...

    def add_source(self, source: str) -> None: ...

    def cancel(self) -> None: ...


@dataclass(frozen=True)
class DownloadRequest:
    """Chunks to download, check against `descriptor`, and store. No callback runs after `cancel`."""

    stage: int
    version: int
    descriptor: StateDescriptor
    chunk_indexes: Sequence[int]
    get_reserved_sources: Callable[[], Sequence[str]]
    on_progress: Callable[[int], None]
    """Receives each decrease of the download's `remaining_bytes`."""
    on_error: Callable[[Exception], None]


class ExportPhase(enum.Enum):
    PINNING = "pinning"
    DOWNLOADING = "downloading"
    FINISHING = "finishing"
    DONE = "done"
    FAILED = "failed"


@dataclass
class _Stage:
    index: int
    reader: RangeReader
    members: Sequence[str] = ()
    request_times_s: dict[str, float] = field(default_factory=dict)
    offers: dict[str, StateDescriptor] = field(default_factory=dict)
    """The members that pin the chosen step."""
    passed_since_s: float = math.inf
    """Since when members offer only newer versions."""
    download: Download | None = None
    waiting_since_s: float = math.inf
    """Since when the chosen step is committed, and the stage has no source with a verified offer."""
    asks_all_members: bool = False

    @property
    def is_complete(self) -> bool:
        return self.download is not None and self.download.is_complete

    def get_reserved_sources(self) -> Sequence[str]:
        """An export loads every stage at once, so it avoids the leading replicas, or at least one of them."""
        return self.members[:-1][:QUORUM_SIZE]

    def select_pinning_members(self, has_source: bool) -> list[str]:
        """A source keeps its pin while it is missing from the leader's status, or has been released."""
        asked = [name for name in self.members if name in self.request_times_s]
        preferred = self.members if self.asks_all_members else self.members[-PINNING_MEMBER_COUNT:]
        return list(dict.fromkeys([*asked, *self.offers, *(() if has_source else preferred)]))

    def has_source(self, member: str) -> bool:
        if self.download is None or self.download.is_complete:
            return member in self.offers
        return member in self.download.sources


class Exporter:
    """The owner passes messages to `handle_message`, and repeats `update_cluster` until the export ends.

    While `unverified_step` is set, the owner fetches that step's commit record for `set_state_digests`.
    `on_change` is called when either that property or `phase` changes. `delegate_download` may run a
    download elsewhere, in which case its chunks bypass `sink.write_chunk`.
    """

    def __init__(
        self,
        environment: Environment,
        stage_count: int,
        sink: ExportSink,
        on_change: Callable[[], None],
        progress_timeout_s: float = DEFAULT_PROGRESS_TIMEOUT_S,
        delegate_download: Callable[[DownloadRequest], Download | None] = lambda _: None,
    ) -> None:
        self.phase = ExportPhase.PINNING
        self.step = NO_VERSION
        self.error: Exception | None = None
        self.received_bytes = 0
        self._environment = environment
        self._sink = sink
        self._on_change = on_change
        self._delegate_download = delegate_download
        self._progress_timeout_s = progress_timeout_s
        self._stages = [_Stage(index, RangeReader(environment, index)) for index in range(stage_count)]
        self._source_stages: dict[str, _Stage] = {}
        self._descriptors: list[StateDescriptor] = []
        self._head = NO_VERSION
        self._head_time_s = self._progress_time_s = environment.get_time()
        self._lead_steps = 0
        self._attempt_count = 0
        self._is_selecting = False
        self._unwritten_bytes = 0
        self._deferred_responses: deque[tuple[str, ReadResponse]] = deque()
        environment.call_later(TICK_INTERVAL_S, self._handle_tick)

    @property
    def unverified_step(self) -> int | None:
        is_pinned = self.phase is ExportPhase.PINNING and all(stage.offers for stage in self._stages)
        return self.step if is_pinned else None

    @property
    def remaining_bytes(self) -> int:
        return sum(stage.download.remaining_bytes for stage in self._stages if stage.download is not None)

    @property
    def is_selecting(self) -> bool:
        """The sink is choosing further chunks, which `remaining_bytes` does not count yet."""
        return self._is_selecting

    @property
    def _is_active(self) -> bool:
        return self.phase in (ExportPhase.PINNING, ExportPhase.DOWNLOADING)

    def update_cluster(self, head: int, members: Sequence[Sequence[str]], is_throttled: bool = False) -> None:
        """`members` is the result of `rank_export_sources`. The environment knows their addresses.

        `is_throttled` suspends the progress timeout, since members may then serve only learners.
        """
        now_s = self._environment.get_time()
        if is_throttled:
            self._progress_time_s = now_s
        for stage, names in zip(self._stages, members, strict=True):
            stage.members = names
            stage.reader.reserved_sources = stage.get_reserved_sources()
        if head > self._head:
            self._head, self._head_time_s = head, now_s
        is_unreachable = self.step > self._head and now_s - self._head_time_s >= IDLE_HEAD_S
        if self.phase is ExportPhase.PINNING and (self.step == NO_VERSION or is_unreachable):
            self._choose_step(self._head)
        self._request_pins()

    def set_state_digests(self, step: int, state_digests: Sequence[bytes]) -> None:
        if step != self.unverified_step:
            return
        for stage, digest in zip(self._stages, state_digests, strict=True):
            stage.offers = {name: d for name, d in stage.offers.items() if is_descriptor_valid(d, digest)}
        if self.unverified_step is None:
            return
        self._descriptors = [next(iter(stage.offers.values())) for stage in self._stages]
        self._attempt_count += 1
        self._progress_time_s = self._environment.get_time()
        self._set_phase(ExportPhase.DOWNLOADING)
        self._submit(partial(self._sink.begin, step, self._descriptors), lambda _: None)
        self._select_chunks()

    def handle_message(self, sender: str, message: Message) -> None:
        if not self._is_active:
            return
        if isinstance(message, PinResponse) and 0 <= message.stage < len(self._stages):
            self._handle_offer(sender, message)
        elif isinstance(message, ReadResponse) and sender in self._source_stages:
            self._deferred_responses.append((sender, message))
            self._process_responses()

    def fail(self, error: Exception) -> None:
        """End the export, and release its pins."""
        if self.phase not in (ExportPhase.DONE, ExportPhase.FAILED):
            self.error = error
            self._release_pins()
            self._set_phase(ExportPhase.FAILED)

    def _set_phase(self, phase: ExportPhase) -> None:
        self.phase = phase
        self._on_change()

    def _choose_step(self, step: int) -> None:
        """A member has one lease per peer, so the next `PinRequest` also releases the previous step."""
        self._environment.log_event("export_step_chosen", step=step, head=self._head)
        self.step, self.received_bytes = step, 0
        self._cancel_downloads()
        for stage in self._stages:
            stage.offers, stage.passed_since_s = {}, math.inf
            stage.request_times_s = dict.fromkeys(stage.request_times_s, -math.inf)
        self._set_phase(ExportPhase.PINNING)

    def _request_pins(self) -> None:
        if not self._is_active or self.step == NO_VERSION:
            return
        now_s = self._environment.get_time()
        for stage in self._stages:
            has_source = any(map(stage.has_source, stage.offers))
            is_waiting = self.step <= self._head and not (
                has_source and self.phase is ExportPhase.DOWNLOADING
            )
            stage.waiting_since_s = min(stage.waiting_since_s, now_s) if is_waiting else math.inf
            stage.asks_all_members |= not has_source and now_s - stage.waiting_since_s >= TIMEOUTS.demotion_s
            for name in stage.select_pinning_members(has_source):
                is_settled = stage.has_source(name) or (has_source and name not in stage.offers)
                is_renewal = is_settled and self.phase is ExportPhase.DOWNLOADING
                interval_s = PIN_RENEWAL_INTERVAL_S if is_renewal else PIN_RETRY_INTERVAL_S
                if now_s - stage.request_times_s.get(name, -math.inf) >= interval_s:
                    stage.request_times_s[name] = now_s
                    self._environment.send(name, PinRequest(stage.index, self.step))

    def _handle_offer(self, sender: str, offer: PinResponse) -> None:
        stage = self._stages[offer.stage]
        if sender not in stage.request_times_s:
            return
        if offer.version != self.step:
            if offer.version > self.step:
                self._handle_newer_offer(sender, stage, offer.version)
            elif not stage.offers:  # The member has no space for a further pin until a learner's copy ends.
                self._progress_time_s = self._environment.get_time()
            return
        if self.phase is ExportPhase.DOWNLOADING and offer.descriptor != self._descriptors[stage.index]:
            return
        is_first = not stage.offers
        stage.offers[sender], stage.passed_since_s = offer.descriptor, math.inf
        self._source_stages[sender] = stage
        if stage.download is not None:
            stage.download.add_source(sender)
        elif is_first and self.unverified_step is not None:
            self._on_change()

    def _handle_newer_offer(self, sender: str, stage: _Stage, version: int) -> None:
        now_s = self._environment.get_time()
        if version > self._head:  # Members offer committed versions only.
            self._head, self._head_time_s = version, now_s
        stage.offers.pop(sender, None)
        if any(map(stage.has_source, stage.offers)):
            self._environment.send(sender, PinRelease())
            del stage.request_times_s[sender]
        else:
            stage.passed_since_s = min(stage.passed_since_s, now_s)

    def _handle_tick(self) -> None:
        if not self._is_active:
            return
        self._environment.call_later(TICK_INTERVAL_S, self._handle_tick)
        now_s = self._environment.get_time()
        if self._unwritten_bytes or self._is_selecting:
            self._progress_time_s = now_s  # A slow disk is not a stalled cluster.
        incomplete = [stage for stage in self._stages if not stage.is_complete]
        timeout_s = MISSED_PIN_TIMEOUT_S if self.phase is ExportPhase.PINNING else LOST_PIN_TIMEOUT_S
        passed = [stage.index for stage in incomplete if now_s - stage.passed_since_s >= timeout_s]
        if now_s - self._progress_time_s > self._progress_timeout_s:
            indexes = [stage.index for stage in incomplete if stage.download or not stage.offers]
            cause = f"no member of stages {indexes} serves" if indexes else "no coordinator has the record of"
            self.fail(
                LivestageError(f"no progress for {self._progress_timeout_s} s: {cause} step {self.step}")
            )
        elif passed and self._attempt_count >= MAX_DOWNLOAD_ATTEMPTS:
            self.fail(
                LivestageError(f"stages {passed} lost their pins in download attempt {self._attempt_count}")
            )
        elif passed:
            self._lead_steps = min(MAX_LEAD_STEPS, max(1, 2 * self._lead_steps))
            self._choose_step(self._head + self._lead_steps)
        self._request_pins()

    def _submit(self, function: Callable[[], T], on_success: Callable[[T], None]) -> None:
        self._environment.submit(Lane.BULK_DISK, function, on_success, self.fail)

    def _select_chunks(self) -> None:
        self._is_selecting = True
        self._submit(self._sink.select_chunks, partial(self._start_downloads, self._attempt_count))

    def _start_downloads(self, attempt: int, chunk_indexes: Sequence[Sequence[int]]) -> None:
        if attempt != self._attempt_count or self.phase is not ExportPhase.DOWNLOADING:
            return
        self._is_selecting = False
        if not any(chunk_indexes):
            self._release_pins()
            self._set_phase(ExportPhase.FINISHING)
            self._submit(self._sink.finish, lambda _: self._set_phase(ExportPhase.DONE))
            return
        for stage, descriptor, indexes in zip(self._stages, self._descriptors, chunk_indexes, strict=True):
            request = DownloadRequest(
                stage.index,
                self.step,
                descriptor,
                indexes,
                stage.get_reserved_sources,
                partial(self._record_progress, stage),
                self.fail,
            )
            stage.download = self._delegate_download(request) or StateDownload(
                stage.reader,
                request.version,
                descriptor,
                indexes,
                partial(self._write_chunk, stage),
                lambda source: self._environment.log_event("export_chunk_corrupt", source=source),
            )
            for name in stage.offers:
                stage.download.add_source(name)

    def _process_responses(self) -> None:
        """A deferred response causes no new request, so a slow disk slows the download."""
        while self._deferred_responses and self._unwritten_bytes < MAX_UNWRITTEN_BYTES:
            sender, response = self._deferred_responses.popleft()
            self._source_stages[sender].reader.handle_response(sender, response)

    def _write_chunk(self, stage: _Stage, index: int, data: Buffer) -> None:
        size = len(data)

        def finish_write(_: None) -> None:
            self._unwritten_bytes -= size
            self._progress_time_s = self._environment.get_time()
            self._process_responses()

        self._unwritten_bytes += size
        self._submit(partial(self._sink.write_chunk, stage.index, index, data), finish_write)
        self._record_progress(stage, size)

    def _record_progress(self, stage: _Stage, size: int) -> None:
        self.received_bytes += size
        self._progress_time_s = self._environment.get_time()
        if stage.is_complete and all(other.is_complete for other in self._stages):
            self._select_chunks()

    def _cancel_downloads(self) -> None:
        self._is_selecting = False
        self._deferred_responses.clear()
        for stage in self._stages:
            if stage.download is not None:
                stage.download.cancel()
                stage.download = None

    def _release_pins(self) -> None:
        self._cancel_downloads()
        for stage in self._stages:
            for name in stage.request_times_s:
                self._environment.send(name, PinRelease())
            stage.request_times_s.clear()
