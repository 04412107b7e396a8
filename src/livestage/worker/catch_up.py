"""A learner's way to the head: by step records alone, or by a copy first.

    replaying <-> copying        replaying -> abandoned (copies did not get it there) -> replaying

One estimate of the time to the head makes the choice, and is reported to the leader.
"""

import enum
import math
from typing import NamedTuple

from msgspec.structs import replace

from livestage.protocol.catch_up import ASSUMED_LINK_BYTES_PER_S, CatchUpEstimate, estimate_catch_up
from livestage.protocol.environment import is_operator
from livestage.protocol.errors import check_invariant
from livestage.protocol.messages import NO_VERSION, CopyProgress, PinResponse, View
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.state import StateImage
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.worker_disk import get_partial_path
from livestage.transfer.download import is_descriptor_valid
from livestage.transfer.reader import RangeReader
from livestage.transfer.window import RateMeter, ReadPriority
from livestage.worker.actions import DeleteFiles
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.copy_relay import list_relays
from livestage.worker.record_store import get_retained_bytes
from livestage.worker.report import FileKind
from livestage.worker.routing import list_replicas
from livestage.worker.state_copy import CopyPhase, StateCopy, is_sharded

MAX_COPY_COUNT = 2
"""Copies that end without the worker reaching the head. One can be due to a fault that has since ended."""
MIN_GAIN_FACTOR = 1.5
"""A copy, or a larger share of the link, must promise to shorten the catch-up by this factor."""
DEADLINE_SLACK_FACTOR = 1.5
"""Exceeds the leader's factor, so that a copy stops yielding before steps are delayed for it."""
MAX_BLOCKING_REPLAY_S = 20.0
"""While commits wait, a replay this long still meets P4's 30 s, which a copy at an unknown rate may not."""


class CatchUpPhase(enum.Enum):
    REPLAYING = "replaying"
    COPYING = "copying"
    ABANDONED = "abandoned"


class OwnState(NamedTuple):
    """What the worker has without a copy."""

    version: int
    image: StateImage | None
    has_checkpoint: bool
    can_reach_floor: bool
    """Its checkpoints or step records may include the retention floor, so a promotion may rely on them."""
    last_record_step: int
    record_bytes: int
    step_compute_s: float
    can_replay: bool
    """False if the inputs of the next step cannot be had, or keep giving a wrong result."""
    record_write_s: float = 0.0


class CatchUp:
    def __init__(self, context: StageContext, reader: RangeReader) -> None:
        self.phase = CatchUpPhase.REPLAYING
        self.copy: StateCopy | None = None
        self._context = context
        self._reader = reader
        self._offers: dict[str, PinResponse] = {}
        """Offers that wait for their commit record, or for the copy's phase."""
        self._copy_count = 0
        self._retry_time = -math.inf
        self._may_have_partial_file = True
        self._chunk_bytes = self._start_bytes = 0
        """Of the ended copies of this catch-up, and the reader's count at its start."""
        self._max_failed_copy_bytes = 0
        """The most that a failed copy has written. A copy that writes more shows that its error has ended."""
        self._sampled_bytes = 0
        self._recent_bytes = self._recent_s = 0.0
        self._is_slow_start = False
        """The copy's windows are still growing, so its rate understates the link's."""
        self._deadline = math.inf
        self._source_compute_s = 0.0
        self._unanswered_s = 0.0
        """For how long step records were requested since the last data arrived."""

    @property
    def is_copy_active(self) -> bool:
        """Whether a copy is making progress, so that running steps would only take its memory and link."""
        copy = self.copy
        if copy is None or copy.phase is CopyPhase.DOWNLOADING:
            has_priority = (
                self._unanswered_s > TIMEOUTS.silence_s
            )  # Requests for records would fill its window.
            return copy is not None and copy.is_receiving and (copy.chunk_bytes > 0 or has_priority)
        return copy.phase in (CopyPhase.READING, CopyPhase.PUBLISHING)

    @property
    def should_prefetch_records(self) -> bool:
        """Whether a copy is running, and the holders may not keep the step records until it ends."""
        context = self._context
        has_low_limit = context.spare_disk_bytes < get_retained_bytes(context.state_bytes)
        return self.copy is not None and self.copy.accepts_offers and (has_low_limit or self._copy_count > 0)

    def handle_view(self, view: View, is_new_assignment: bool) -> None:
        """Copies leave the leading holders alone, as long as each learner still has a source."""
        holders = [] if is_sharded(view) else list_replicas(view.members)
        learner_count = sum(peer.is_responsive and not peer.is_holder for peer in view.members)
        reserved_count = min(QUORUM_SIZE, len(holders) - learner_count) if len(holders) > QUORUM_SIZE else 0
        self._reader.reserved_sources = holders[: max(0, reserved_count)]
        time_left_s = view.drain_time_left_s
        self._deadline = math.inf if time_left_s is None else self._context.outbox.now + time_left_s
        if is_new_assignment:
            self._unanswered_s = 0.0
            self._start_bytes, self._copy_count = self._reader.received_bytes, 0
            self._chunk_bytes = 0 if self.copy is None else -self.copy.chunk_bytes

    def handle_offer(self, sender: str, offer: PinResponse) -> None:
        if offer.stage == self._context.stage:
            self._offers[sender], self._source_compute_s = offer, offer.step_compute_s

    def handle_tick(self, view: View, own: OwnState, is_fetching_records: bool) -> None:
        """Measure the download rate, and choose how far the download yields to other traffic."""
        if is_fetching_records or (self.copy is not None and self.copy.is_receiving):
            decay = 1 - TIMEOUTS.tick_s / TIMEOUTS.demotion_s
            self._recent_bytes *= decay
            self._recent_s = self._recent_s * decay + TIMEOUTS.tick_s
        if self.copy is None and self._reader.received_bytes > self._sampled_bytes:
            self._unanswered_s = 0.0
        elif self.copy is None and is_fetching_records:
            self._unanswered_s += TIMEOUTS.tick_s
        self._recent_bytes += self._reader.received_bytes - self._sampled_bytes
        self._sampled_bytes = self._reader.received_bytes
        if self._is_slow_start:
            self._recent_bytes = max(self._recent_bytes, self._reader.meter.peak_bytes_per_s * self._recent_s)
            self._is_slow_start = self.copy is not None and not self._reader.is_link_limited(
                self.copy.get_sources()
            )
        self._reader.priority = self._choose_priority(view, own)

    def is_copy_needed(self, view: View, own: OwnState) -> bool:
        """A holder keeps its state, since adjacent holders may need its outputs of every later step."""
        if own.version == NO_VERSION:
            return not own.has_checkpoint
        if own.version >= view.head or view.is_holder:
            return False
        if any(is_operator(name) and offer.version > own.version for name, offer in self._offers.items()):
            return True
        return bool(view.get_other_members()) and (not own.can_replay or self._is_copy_faster(view, own))

    def start_copy(self, view: View) -> bool:
        """Return whether a copy has started. While the head stands still, none is in vain."""
        outbox = self._context.outbox
        if self._copy_count >= MAX_COPY_COUNT and len(view.get_other_holders()) >= QUORUM_SIZE:
            if self.phase is not CatchUpPhase.ABANDONED:
                outbox.log_event("copy_abandoned", link_mbps=round(self._get_rate() * 8e-6, 3))
            self.phase = CatchUpPhase.ABANDONED
        elif outbox.now >= self._retry_time:
            outbox.log_event("copy_started", head=view.head)
            self._reader.meter = RateMeter()  # The link may have become slower since an earlier copy.
            self._is_slow_start = True
            self.phase, self.copy = CatchUpPhase.COPYING, StateCopy(self._context, self._reader)
        return self.copy is not None

    def continue_copy(self, view: View, own: OwnState, commits: CommitCache) -> tuple[int, StateImage] | None:
        """Return the version and the image of a copy that has just become a durable checkpoint."""
        copy = self.copy
        if copy is None:
            return None
        is_obsolete = own.version != NO_VERSION and (
            view.is_holder
            or own.version >= (view.head if copy.accepts_offers or copy.version < 0 else copy.version)
        )
        if is_obsolete and copy.phase not in (CopyPhase.PUBLISHING, CopyPhase.DONE):
            copy.cancel()
        self._use_offers(copy, view, own, commits)
        copy.continue_copy(view, own.has_checkpoint and own.can_reach_floor)
        if copy.phase not in (CopyPhase.DONE, CopyPhase.FAILED, CopyPhase.EXPIRED):
            if copy.chunk_bytes > self._max_failed_copy_bytes:
                self._context.report.clear_write_errors(FileKind.COPY)
            return None
        self.phase, self.copy, self._offers = CatchUpPhase.REPLAYING, None, {}
        self._chunk_bytes, self._unanswered_s = self._chunk_bytes + copy.chunk_bytes, 0.0
        if copy.phase is CopyPhase.FAILED:
            self._retry_time = self._context.outbox.now + TIMEOUTS.silence_s
            self._max_failed_copy_bytes = max(self._max_failed_copy_bytes, copy.chunk_bytes)
        else:
            self._copy_count, self._max_failed_copy_bytes = self._copy_count + 1, 0
        if copy.partial is None:
            return None
        self._context.outbox.log_event("copy_finished", version=copy.version, chunk_bytes=copy.chunk_bytes)
        return copy.version, copy.partial.get_image()

    def finish_catch_up(self) -> None:
        """The worker has the head. An earlier process may have left a copy that it did not need."""
        if self.copy is None:
            self.phase, self._copy_count, self._offers = CatchUpPhase.REPLAYING, 0, {}
            self._context.report.clear_write_errors(FileKind.COPY)
            if self._may_have_partial_file:
                self._may_have_partial_file = False
                self._context.outbox.start_task(DeleteFiles([get_partial_path(self._context.stage)]))

    def get_progress(self, view: View, own: OwnState, record_sources: tuple[str, ...]) -> CopyProgress:
        copy, (version, chunk_bytes) = self.copy, self._get_remaining_copy(own)
        estimate = self._estimate(view, own, self._get_rate())
        if self._is_slow_start and chunk_bytes:
            assumed = self._estimate(view, own, max(self._get_rate(), ASSUMED_LINK_BYTES_PER_S))
            estimate = replace(assumed, is_measured=False)
        return CopyProgress(
            self._reader.received_bytes - self._start_bytes,
            self._chunk_bytes + (0 if copy is None else copy.chunk_bytes),
            chunk_bytes + estimate.lag_steps * own.record_bytes,
            version,
            record_sources if copy is None else copy.get_sources(),
            estimate,
            self.phase is CatchUpPhase.ABANDONED,
            own.last_record_step <= own.version + 1 and own.version != NO_VERSION and not own.can_reach_floor,
        )

    def check_invariants(self) -> None:
        check_invariant((self.phase is CatchUpPhase.COPYING) == bool(self.copy), "the phase names the copy")
        if self.copy is not None:
            self.copy.check_invariants()

    def _choose_priority(self, view: View, own: OwnState) -> ReadPriority:
        """A download yields only while its present rate meets the deadline, with slack."""
        if view.is_urgent or view.has_learner_priority:
            return ReadPriority.CRITICAL
        if self._deadline < math.inf:
            time_to_head_s = self._estimate(view, own, self._get_rate()).compute_time_to_head(
                view.step_period_s
            )
            time_left_s = self._deadline - self._context.outbox.now - TIMEOUTS.deadline_margin_s
            if DEADLINE_SLACK_FACTOR * time_to_head_s > time_left_s:
                return ReadPriority.CRITICAL
        download = estimate_catch_up(0, 1, own.record_bytes, 0.0, self._get_rate())
        is_slow = download.compute_time_to_head(view.step_period_s) > MIN_GAIN_FACTOR * download.work_s
        return ReadPriority.LAGGING if is_slow else ReadPriority.BACKGROUND

    def _get_rate(self) -> float:
        is_measured = self._recent_bytes > 0 and self._recent_s > 0
        return self._recent_bytes / self._recent_s if is_measured else ASSUMED_LINK_BYTES_PER_S

    def _get_remaining_copy(self, own: OwnState) -> tuple[int, int]:
        """Return the version from which the replay starts, and the bytes of the chunks that it lacks."""
        if self.copy is None:
            return own.version, self._context.state_bytes * (own.version < 0)
        return self.copy.version, self.copy.get_remaining_bytes()

    def _estimate(self, view: View, own: OwnState, bytes_per_s: float) -> CatchUpEstimate:
        version, chunk_bytes = self._get_remaining_copy(own)
        lag_steps = 0 if version == NO_VERSION else max(0, view.head - version)
        compute_s = own.step_compute_s or self._source_compute_s
        return estimate_catch_up(chunk_bytes, lag_steps, own.record_bytes, compute_s, bytes_per_s)

    def _is_copy_faster(self, view: View, own: OwnState) -> bool:
        """Only a first copy can be, since the steps that commit during a second one must be replayed too."""
        holder_count = len(view.get_other_holders())
        if self._copy_count or not holder_count:
            return False
        if view.is_urgent and self._unanswered_s > TIMEOUTS.silence_s:
            return True  # A holder whose disk hangs serves no step record, but serves its state from memory.
        missing_steps = view.head - max(own.version, own.last_record_step)
        if missing_steps * own.record_bytes > get_retained_bytes(self._context.state_bytes):
            return True
        # Step records can be too small to measure the link, so their rate is only a lower bound.
        copy_s = self._context.state_bytes / max(self._get_rate(), ASSUMED_LINK_BYTES_PER_S)
        lag_steps = view.head - own.version
        write_s = own.record_write_s * max(0, missing_steps) / lag_steps
        replay = CatchUpEstimate(0.0, lag_steps, (own.step_compute_s or self._source_compute_s) + write_s)
        if holder_count < QUORUM_SIZE or view.is_urgent:
            return replay.work_s > max(MAX_BLOCKING_REPLAY_S, MIN_GAIN_FACTOR * copy_s)
        return (
            replay.work_s > max(TIMEOUTS.trend_s, MIN_GAIN_FACTOR * copy_s)
            and replay.compute_time_to_head(view.step_period_s) > TIMEOUTS.restart_s
        )

    def _use_offers(self, copy: StateCopy, view: View, own: OwnState, commits: CommitCache) -> None:
        for sender, offer in list(self._offers.items()):
            if not copy.accepts_offers:
                return
            is_relayed = sender in list_relays(view) and copy.version in (NO_VERSION, offer.version)
            if view.is_copy_deferred and copy.get_remaining_bytes() and not is_relayed:
                continue
            if offer.version <= own.version:
                del self._offers[sender]
            elif (digest := commits.fetch_state_digest(view, offer.version)) is not None:
                del self._offers[sender]
                if is_descriptor_valid(offer.descriptor, digest):
                    copy.handle_offer(sender, offer, view, own.image, self._get_rate())
