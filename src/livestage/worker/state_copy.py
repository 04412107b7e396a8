"""A learner's copy of its stage's state, in rounds.

    reading <-> requesting -> downloading <-> comparing -> complete -> publishing -> done | failed | expired

Each round downloads the chunks in which a pinned version differs from what the learner has: a partial file,
its own older state, or the previous round. It then compares its version with a newer pin, and starts another
round only if that catches up sooner than step records. A copy expires if neither would ever catch up.

If a promotion may rely on an older checkpoint, a complete copy replaces that only once the retention floor
has reached its version, as any checkpoint does. The promotion can therefore not be overtaken.
"""

import enum
import math
from collections import deque

from livestage.protocol.catch_up import estimate_catch_up
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import check_invariant
from livestage.protocol.messages import NO_VERSION, PinRelease, PinRequest, PinResponse, View
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.state import StateImage
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.checkpoints import CheckpointHeader
from livestage.storage.worker_disk import get_partial_path
from livestage.transfer.download import StateDownload
from livestage.transfer.pins import PIN_RENEWAL_INTERVAL_S
from livestage.transfer.reader import RangeReader
from livestage.worker import partial_copy
from livestage.worker.actions import DeleteFiles, TaskFinished
from livestage.worker.context import StageContext
from livestage.worker.copy_relay import list_relays
from livestage.worker.partial_copy import CopiedChunks, CopyTask, PartialCopy
from livestage.worker.report import FileKind

MAX_ROUND_COUNT = 16
_MAX_LAG_WITHOUT_ROUND = 2
_MAX_DIRTY_FRACTION = 0.5
_SOURCE_SEARCH_FRACTION = 0.25
"""Until it has this part of the state, a copy asks further holders for a pin."""


class CopyPhase(enum.Enum):
    READING = "reading"
    REQUESTING = "requesting"
    DOWNLOADING = "downloading"
    COMPARING = "comparing"
    COMPLETE = "complete"
    PUBLISHING = "publishing"
    DONE = "done"
    FAILED = "failed"
    EXPIRED = "expired"


_PINNING_PHASES = (CopyPhase.REQUESTING, CopyPhase.DOWNLOADING, CopyPhase.COMPARING)


def is_chunk_round_faster(offer: PinResponse, version: int, dirty_bytes: int, bytes_per_s: float) -> bool:
    """Return whether to resend dirty chunks, instead of replaying the steps from `version` to the offer's."""
    if dirty_bytes > _MAX_DIRTY_FRACTION * offer.descriptor.size:
        return False  # Such rounds do not shrink.
    replay = estimate_catch_up(
        0, offer.version - version, offer.record_bytes, offer.step_compute_s, bytes_per_s
    )
    return offer.first_record_step > version + 1 or dirty_bytes / bytes_per_s < replay.work_s


def is_sharded(view: View) -> bool:
    """Commits then wait for nearly all holders, so a copy reads a small part from each."""
    return view.head_commit is not None and view.head_commit.spec.is_sharded


def find_surplus_sources(view: View) -> list[str]:
    """Return the first holders, which a copy does not ask for a pin while the others answer.

    A pin costs an image, and often a checkpoint or a spill. The others include one staying holder for each
    learner and two more. If all those fail, the copy starts again, so the surplus must be able to commit.
    """
    members = view.get_other_members()
    holders = [peer for peer in members if peer.is_holder]
    missing_count = 1 + len(members) - len(holders) + QUORUM_SIZE
    while holders and missing_count:
        missing_count -= not holders.pop().is_draining
    can_commit = sum(not peer.is_draining for peer in holders) >= QUORUM_SIZE
    return [peer.name for peer in holders] if can_commit else []


def _is_awaited(view: View) -> bool:
    return view.is_urgent or view.has_learner_priority


class StateCopy:
    def __init__(self, context: StageContext, reader: RangeReader) -> None:
        self.phase = CopyPhase.READING
        self.partial: PartialCopy | None = None
        self.chunk_bytes = 0
        """Counted once written, so that the leader sees no progress while the disk stalls."""
        self.prefetched_step = NO_VERSION
        """The learner has the step records from `version` up to this step."""
        self._context = context
        self._outbox = context.outbox
        self._reader = reader
        self._download: StateDownload | None = None
        self._received_chunks: deque[tuple[int, Buffer]] = deque()
        self._round_count = 0
        self._request_times: dict[str, float] = {}
        self._first_request_time = math.inf
        self._version_sources: list[str] = []
        """The peers whose last offer was `version`."""
        self._other_versions: dict[str, int] = {}
        """The last offers of the other peers, in this round."""
        self._deadline = math.inf
        """Of the comparison, or of the wait for a source of `version`."""
        self._are_records_missing = False
        """Since the last round, sources have answered, and none has the step records that follow it."""
        self._needs_new_version = False
        """The copy was deferred early, and the head has advanced since."""
        self._outbox.start_task(partial_copy.ReadPartialFile(context.stage))

    @property
    def version(self) -> int:
        return NO_VERSION if self.partial is None else self.partial.header.version

    @property
    def accepts_offers(self) -> bool:
        return self.phase in _PINNING_PHASES

    @property
    def is_receiving(self) -> bool:
        return self.phase is CopyPhase.DOWNLOADING and bool(self.get_sources())

    def get_sources(self) -> tuple[str, ...]:
        return () if self._download is None else self._download.sources

    def get_remaining_bytes(self) -> int:
        return self._context.state_bytes if self._download is None else self._download.remaining_bytes

    def handle_offer(
        self, sender: str, offer: PinResponse, view: View, own_image: StateImage | None, bytes_per_s: float
    ) -> None:
        """`offer` matches its commit record."""
        header = CheckpointHeader(self._context.stage, offer.version, offer.descriptor)
        self._request_times.setdefault(sender, self._outbox.now)
        if self.partial is None:
            if own_image is not None and offer.descriptor.find_equal_chunks(own_image.descriptor):
                self.phase, self._version_sources = CopyPhase.READING, [sender]
                self._outbox.start_task(partial_copy.ReuseChunks(header, own_image))
                return
            self.partial = PartialCopy(self._outbox, partial_copy.allocate_chunks(header))
            self._start_round(self.partial, header, [sender])
        elif self.phase is CopyPhase.COMPARING:
            if self._compare_offer(self.partial, offer, bytes_per_s):
                self._start_round(self.partial, header, [sender])
        elif header == self.partial.header and self._download is not None:
            self._deadline, self._needs_new_version = math.inf, False
            self._version_sources = list(dict.fromkeys([*self._version_sources, sender]))
            self._other_versions.pop(sender, None)
            self._download.add_source(sender)
        else:
            self._version_sources = [name for name in self._version_sources if name != sender]
            self._other_versions[sender] = offer.version
            sources = [name for name, version in self._other_versions.items() if version == offer.version]
            if self._needs_new_version or self._should_switch_version(len(sources), view):
                self._outbox.log_event(
                    "copy_switched_version", old_version=self.version, version=offer.version
                )
                self._start_round(self.partial, header, sources)

    def handle_task(self, event: TaskFinished) -> None:
        match event.task, event.result:
            case _, Exception() as error:
                self._context.report.record_write_error(FileKind.COPY, error)
                self.cancel(CopyPhase.FAILED)
            case task, CopiedChunks() as chunks:
                if isinstance(task, partial_copy.ReadPartialFile):
                    self._outbox.log_event("copy_resumed", version=chunks.header.version)
                self.partial = PartialCopy(self._outbox, chunks)
                self._start_round(self.partial, chunks.header, self._version_sources)
            case partial_copy.ReadPartialFile(), _:
                self.phase = CopyPhase.REQUESTING
            case partial_copy.WriteChunk(data=data), _:
                self.chunk_bytes += len(data)
            case partial_copy.PublishCopy(header), _:
                self.phase = CopyPhase.DONE
                self._context.report.add_counts(checkpoint_bytes=header.descriptor.size)
                self._context.report.clear_write_errors(FileKind.COPY)

    def continue_copy(self, view: View, is_promotable: bool) -> None:
        while self._received_chunks and self.partial is not None:
            index, data = self._received_chunks.popleft()
            self.partial.add_chunk(index, data)
        if self.phase is CopyPhase.DOWNLOADING and self.get_remaining_bytes() == 0:
            self._finish_round(view)
        if self.phase is CopyPhase.COMPARING and self._outbox.now >= self._deadline:
            self._finish_comparison(view.head)
        is_replaceable = not is_promotable or self.version <= view.retention_floor
        if self.phase is CopyPhase.COMPLETE and is_replaceable and self.partial is not None:
            self.phase = CopyPhase.PUBLISHING
            self._outbox.start_task(partial_copy.PublishCopy(self.partial.header))
            self._release_pins()
        elif view.is_copy_deferred and self.get_remaining_bytes():
            if self._download is not None:
                self._download.retain_sources(list_relays(view))
                self._keep_progress(view)
            for name in list_relays(view) if self.accepts_offers and not self.is_receiving else ():
                self._request_pin(name, view.retention_floor, TIMEOUTS.retry_s)
        elif self.accepts_offers:
            self._request_pins(view)

    def cancel(self, phase: CopyPhase = CopyPhase.FAILED) -> None:
        """Stop, and delete the partial file."""
        self.phase, self.partial = phase, None
        self._release_pins()
        if self._download is not None:
            self._download.cancel()
        self._outbox.cancel_tasks(CopyTask)
        self._outbox.start_task(DeleteFiles([get_partial_path(self._context.stage)]))

    def check_invariants(self) -> None:
        if self.phase in (CopyPhase.COMPARING, CopyPhase.COMPLETE, CopyPhase.PUBLISHING, CopyPhase.DONE):
            partial = self.partial
            is_complete = partial is not None and not partial.find_dirty_chunks(partial.header.descriptor)
            check_invariant(is_complete, "a copy has every chunk after a round")

    def _request_pins(self, view: View) -> None:
        is_downloading = self.phase is CopyPhase.DOWNLOADING
        # While no source reaches the head, any version from the floor on is a start from which steps can run.
        self._first_request_time = min(self._first_request_time, self._outbox.now)
        unanswered_s = self._outbox.now - self._first_request_time if self.partial is None else 0.0
        # The leader replaces an urgent learner without progress before a lagging survivor has the head.
        head_timeout_s = TIMEOUTS.lag_s if view.is_urgent else TIMEOUTS.demotion_s
        min_version = view.retention_floor if unanswered_s > head_timeout_s else view.head
        if is_downloading and not self._needs_new_version:
            min_version = self.version
        lacks_source = not self.is_receiving if is_downloading else self._are_records_missing
        is_spread = is_sharded(view) and not _is_awaited(view) and self.phase is not CopyPhase.COMPARING
        lacks_source |= unanswered_s > (TIMEOUTS.demotion_s if is_spread else TIMEOUTS.silence_s)
        surplus = [] if lacks_source else find_surplus_sources(view)
        has_waited = self._outbox.now - self._first_request_time >= TIMEOUTS.retry_s
        needs_sources = has_waited and (len(self.get_sources()) < QUORUM_SIZE)
        for name in view.get_copy_sources():
            if name in surplus and not is_spread and name not in self._request_times:
                continue
            is_optional = is_spread and (name in surplus or not needs_sources)
            if is_optional and self.partial is None:
                # Replaying a few more steps is cheaper than the spills of another learner's version.
                lag = min(self._context.manifest.config.max_lag_steps, min_version - view.revision_step)
                self._request_pin(name, min_version - max(0, lag), TIMEOUTS.retry_s, is_optional)
            elif not self.is_receiving:
                self._request_pin(name, min_version, TIMEOUTS.retry_s, is_optional)
            elif name in self._version_sources:
                self._request_pin(name, self.version, PIN_RENEWAL_INTERVAL_S)
            elif view.head <= self.version or self._is_searching_sources(view):
                # The head is the one version on which the holders that lack `version` can agree.
                should_ask_head = name in self._other_versions and self._can_switch_freely(view)
                version = view.head if should_ask_head else self.version
                self._request_pin(name, version, TIMEOUTS.retry_s, is_optional)
            elif self._request_times.pop(name, None) is not None:
                self._other_versions.pop(name, None)
                self._outbox.send(name, PinRelease())

    def _request_pin(self, name: str, min_version: int, interval_s: float, is_optional: bool = False) -> None:
        if self._outbox.now - self._request_times.get(name, -math.inf) >= interval_s:
            self._request_times[name] = self._outbox.now
            self._outbox.send(name, PinRequest(self._context.stage, min_version, is_optional))

    def _is_searching_sources(self, view: View) -> bool:
        copied_fraction = 1 - self.get_remaining_bytes() / self._context.state_bytes
        return copied_fraction < _SOURCE_SEARCH_FRACTION and not _is_awaited(view)

    def _can_switch_freely(self, view: View) -> bool:
        """A switch discards the chunks, and gains nothing if the learner's own link is the limit."""
        download = self._download
        has_chunks = download is not None and download.remaining_bytes < download.descriptor.size
        return not has_chunks and not _is_awaited(view)

    def _keep_progress(self, view: View) -> None:
        """A deferred copy keeps its version pinned, unless it has few chunks and the head has advanced."""
        if (
            view.head > self.version
            and not list_relays(view)
            and self.get_remaining_bytes() > _MAX_DIRTY_FRACTION * self._context.state_bytes
        ):
            self._needs_new_version, self._version_sources = True, []
            self._release_pins()
        for name in self._version_sources:
            self._request_pin(name, self.version, PIN_RENEWAL_INTERVAL_S)

    def _should_switch_version(self, source_count: int, view: View) -> bool:
        """`source_count` peers offer another version. A switch can repeat the copy, so it waits for a source.

        A source that also trains gives a third of a link, so more sources pay before the first chunk.
        """
        if self.is_receiving:
            return source_count > len(self._version_sources) and self._can_switch_freely(view)
        # A source on a congested link offers its pin again after its reads have timed out.
        can_return = not view.is_urgent and any(
            p.name in self._version_sources for p in view.get_other_members()
        )
        timeout_s = TIMEOUTS.trend_s if can_return else TIMEOUTS.silence_s
        self._deadline = min(self._deadline, self._outbox.now + timeout_s)
        return self._outbox.now >= self._deadline

    def _start_round(self, partial: PartialCopy, header: CheckpointHeader, sources: list[str]) -> None:
        if self._download is not None:
            self._download.cancel()
        partial.set_target(header)
        self.phase, self._version_sources, self._deadline = CopyPhase.DOWNLOADING, sources, math.inf
        self._round_count, self._needs_new_version, self._other_versions = self._round_count + 1, False, {}
        dirty_chunks = partial.find_dirty_chunks(header.descriptor)
        self._outbox.log_event(
            "copy_round_started", version=header.version, round=self._round_count, chunks=len(dirty_chunks)
        )
        received = self._received_chunks = deque()
        self._download = StateDownload(
            self._reader,
            header.version,
            header.descriptor,
            dirty_chunks,
            lambda index, data: received.append((index, data)),
            self._context.report.record_corruption,
        )
        for source in sources:
            self._download.add_source(source)

    def _finish_round(self, view: View) -> None:
        self.phase, self._are_records_missing = CopyPhase.COMPLETE, False
        if view.head - self.version > _MAX_LAG_WITHOUT_ROUND and self._round_count < MAX_ROUND_COUNT:
            # The first offer can take seconds on a link that the round has congested.
            timeout_s = TIMEOUTS.retry_s if view.is_urgent else TIMEOUTS.demotion_s
            self.phase, self._deadline = CopyPhase.COMPARING, self._outbox.now + timeout_s
            self._request_times = dict.fromkeys(self._request_times, -math.inf)

    def _compare_offer(self, partial: PartialCopy, offer: PinResponse, bytes_per_s: float) -> bool:
        """Return whether to start a round toward `offer`."""
        if offer.version <= self.version:
            return False
        dirty_bytes = len(partial.find_dirty_chunks(offer.descriptor)) * offer.descriptor.chunk_size
        if is_chunk_round_faster(offer, self.version, dirty_bytes, bytes_per_s):
            return True
        if offer.first_record_step <= max(self.version, self.prefetched_step) + 1:
            self.phase = CopyPhase.COMPLETE
        else:
            self._are_records_missing = True  # Another source may still have them.
            self._deadline = min(self._deadline, self._outbox.now + TIMEOUTS.retry_s)
        return False

    def _finish_comparison(self, head: int) -> None:
        self.phase = CopyPhase.COMPLETE
        if self._are_records_missing:
            self._outbox.log_event("copy_expired", version=self.version, head=head)
            self.cancel(CopyPhase.EXPIRED)

    def _release_pins(self) -> None:
        for peer in self._request_times:
            self._outbox.send(peer, PinRelease())
        self._request_times.clear()
