"""The source side of a copy: leases on immutable images of verified versions."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from livestage.protocol.environment import Messenger
from livestage.protocol.messages import PinRelease, PinRequest, PinResponse, ReadRequest, ReadResponse
from livestage.protocol.state import StateDescriptor, StateImage
from livestage.transfer.window import MAX_REQUEST_SIZE

PIN_LEASE_S = 30.0
PIN_RENEWAL_INTERVAL_S = PIN_LEASE_S / 3
MAX_PINNED_VERSIONS = 2
MAX_LEASE_COUNT = 64


class ReplayCost(NamedTuple):
    """What a learner needs to know of a source's step records to compare them with chunks."""

    first_record_step: int = 0
    record_bytes: int = 0
    step_compute_s: float = 0.0


@dataclass
class _Lease:
    min_version: int
    max_pinned_count: int
    """The lease shares an existing pin while this many versions are pinned."""
    expiry_time: float
    version: int | None = None
    """`None` until an image at or after `min_version` exists."""


class PinServer:
    """Each peer has at most one lease. The owner calls `expire_leases` periodically."""

    def __init__(
        self, messenger: Messenger, stage: int, on_corrupt_image: Callable[[int, int], None]
    ) -> None:
        """`on_corrupt_image(version, chunk_index)` is called once for an image that fails its digests."""
        self._messenger = messenger
        self._stage = stage
        self._on_corrupt_image = on_corrupt_image
        self._current_version: int | None = None
        self._replay_cost = ReplayCost()
        self._descriptors: dict[int, StateDescriptor] = {}
        self._images: dict[int, StateImage] = {}
        """The versions in `_descriptors` that are in memory."""
        self._leases: dict[str, _Lease] = {}

    def set_current(self, version: int, image: StateImage, replay_cost: ReplayCost | None = None) -> None:
        """Make `image` available to new leases."""
        self._current_version, self._replay_cost = version, replay_cost or ReplayCost()
        self._images[version], self._descriptors[version] = image, image.descriptor
        self._grant_leases()

    def clear_current(self) -> None:
        self._current_version = None
        self._drop_unused_images()

    def get_pinned_versions(self) -> list[int]:
        versions = {lease.version for lease in self._leases.values()}
        return [version for version in self._descriptors if version in versions]

    def get_leased_versions(self) -> dict[str, int]:
        """Return the pinned version of each peer that has one."""
        return {peer: lease.version for peer, lease in self._leases.items() if lease.version is not None}

    def get_pinned_images(self) -> dict[int, StateImage]:
        """Return the pinned versions that are in memory."""
        return {v: self._images[v] for v in self.get_pinned_versions() if v in self._images}

    def mark_spilled(self, version: int) -> None:
        """Release the memory of `version`, which the owner now serves from disk."""
        if version != self._current_version:
            self._images.pop(version, None)

    def get_spilled_descriptor(self, version: int) -> StateDescriptor | None:
        """Return the descriptor of a pinned version that is not in memory. Its owner answers the reads."""
        return None if version in self._images else self._descriptors.get(version)

    def renew_lease(self, peer: str, version: int) -> None:
        if (lease := self._leases.get(peer)) is not None and lease.version == version:
            lease.expiry_time = self._messenger.get_time() + PIN_LEASE_S

    def drop_version(self, version: int) -> None:
        """End the leases on a version that cannot be served."""
        self._descriptors.pop(version, None)
        self._images.pop(version, None)
        self._leases = {peer: lease for peer, lease in self._leases.items() if lease.version != version}

    @property
    def has_leases(self) -> bool:
        return bool(self._leases)

    def handle_message(
        self,
        sender: str,
        message: PinRequest | PinRelease | ReadRequest,
        max_pinned_count: int = MAX_PINNED_VERSIONS,
    ) -> None:
        if isinstance(message, ReadRequest):
            self._serve_range(sender, message)
        elif isinstance(message, PinRelease):
            self._leases.pop(sender, None)
            self._grant_leases()
        elif message.stage == self._stage and (sender in self._leases or len(self._leases) < MAX_LEASE_COUNT):
            expiry_time = self._messenger.get_time() + PIN_LEASE_S
            is_renewal = self.get_leased_versions().get(sender) == message.min_version
            lease = self._leases[sender] = _Lease(message.min_version, max_pinned_count, expiry_time)
            if is_renewal:  # Later pins of other peers may have reached `max_pinned_count`.
                lease.version = message.min_version
                self.send_offer(sender, lease.version)
            self._grant_leases()

    def expire_leases(self) -> None:
        now = self._messenger.get_time()
        for peer in [peer for peer, lease in self._leases.items() if lease.expiry_time <= now]:
            self._messenger.log_event("pin_expired", peer=peer)
            del self._leases[peer]
            self._grant_leases()

    def send_offer(self, peer: str, version: int) -> None:
        """Tell `peer` that it can read `version`, which must be current or pinned."""
        offer = PinResponse(self._stage, version, self._descriptors[version], *self._replay_cost)
        self._messenger.send(peer, offer)

    def _grant_leases(self) -> None:
        for peer, lease in self._leases.items():
            if lease.version is not None:
                continue
            pinned = self.get_pinned_versions()
            candidates = pinned if len(pinned) >= lease.max_pinned_count else self._descriptors
            lease.version = min(
                (version for version in candidates if version >= lease.min_version), default=None
            )
            if lease.version is not None:
                self.send_offer(peer, lease.version)
        self._drop_unused_images()

    def _drop_unused_images(self) -> None:
        used = {self._current_version, *(lease.version for lease in self._leases.values())}
        self._images = {version: image for version, image in self._images.items() if version in used}
        self._descriptors = {version: item for version, item in self._descriptors.items() if version in used}

    def _serve_range(self, sender: str, request: ReadRequest) -> None:
        image = self._images.get(request.version)
        response = create_refusal(request)
        if image is not None and is_range_valid(request, self._stage, image.descriptor.size):
            self.renew_lease(sender, request.version)
            index, start = divmod(request.offset, image.descriptor.chunk_size)
            if start == 0 and not image.is_chunk_intact(index):
                self.drop_version(request.version)
                self._on_corrupt_image(request.version, index)
            else:
                payload = image.data[request.offset : request.offset + request.length]
                response = ReadResponse(request.request_id, image.descriptor.size, payload)
        self._messenger.send(sender, response)


def is_range_valid(request: ReadRequest, stage: int, object_size: int) -> bool:
    return (
        request.stage == stage
        and 0 <= request.offset < object_size
        and 0 < request.length <= MAX_REQUEST_SIZE
    )


def create_refusal(request: ReadRequest) -> ReadResponse:
    return ReadResponse(request.request_id, None, memoryview(b""))
