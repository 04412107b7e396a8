"""The source side of a copy: leases on immutable images of verified versions."""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass

from livestage.protocol.environment import Environment
from livestage.protocol.messages import PinRelease, PinRequest, PinResponse, ReadRequest, ReadResponse
from livestage.protocol.state import StateDescriptor, StateImage
from livestage.transfer.window import MAX_REQUEST_SIZE

PIN_LEASE_S = 30.0
MAX_PINNED_VERSIONS = 2
MAX_LEASE_COUNT = 64
MEMBER_PRIORITY_S = 1.0


@dataclass
class _Lease:
    min_version: int
    expiry_s: float
    version: int | None = None
    """`None` until an image at or after `min_version` exists."""


class PinServer:
    """Each peer has at most one lease. The owner calls `expire_leases` periodically."""

    def __init__(
        self, environment: Environment, stage: int, on_corrupt_image: Callable[[int, int], None]
    ) -> None:
        """`on_corrupt_image(version, chunk_index)` is called once for an image that fails its digests."""
        self.first_record_step = 0
        self.record_bytes = 0
        self.step_compute_s = 0.0
        self.members: Collection[str] = ()
        """The stage's members. They can pin one more version, so that exports never keep them waiting."""
        self.is_only_holder = False
        """Commits wait for a member's copy, so it gets yet another version, and the whole link."""
        self.read_spilled_range: Callable[[str, ReadRequest, StateDescriptor], None] = lambda *_: None
        """Answers a read of a version for which the owner called `mark_spilled`."""
        self._member_read_s = -math.inf
        self._environment = environment
        self._stage = stage
        self._on_corrupt_image = on_corrupt_image
        self._current_version: int | None = None
        self._descriptors: dict[int, StateDescriptor] = {}
        self._images: dict[int, StateImage] = {}
        """The versions in `_descriptors` that are in memory."""
        self._leases: dict[str, _Lease] = {}

    def set_current(self, version: int, image: StateImage) -> None:
        """Make `image` available to new leases."""
        self._current_version = version
        self._images[version], self._descriptors[version] = image, image.descriptor
        self._grant_leases()

    def clear_current(self) -> None:
        self._current_version = None
        self._drop_unused_images()

    def get_pinned_versions(self) -> list[int]:
        versions = {lease.version for lease in self._leases.values()}
        return [version for version in self._descriptors if version in versions]

    def get_pinned_images(self) -> dict[int, StateImage]:
        """Return the pinned versions that are in memory."""
        return {v: self._images[v] for v in self.get_pinned_versions() if v in self._images}

    def mark_spilled(self, version: int) -> None:
        """Release the memory of `version`, which the owner now serves from disk."""
        if version != self._current_version:
            self._images.pop(version, None)

    def is_spilled(self, version: int) -> bool:
        return version in self._descriptors and version not in self._images

    def drop_version(self, version: int) -> None:
        """End the leases on a version that cannot be served."""
        self._descriptors.pop(version, None)
        self._images.pop(version, None)
        self._leases = {peer: lease for peer, lease in self._leases.items() if lease.version != version}

    @property
    def has_leases(self) -> bool:
        return bool(self._leases)

    def handle_message(self, sender: str, message: PinRequest | PinRelease | ReadRequest) -> None:
        if isinstance(message, ReadRequest):
            now_s = self._environment.get_time()
            if sender in self.members:
                self._member_read_s = now_s
            elif self.is_only_holder and now_s - self._member_read_s < MEMBER_PRIORITY_S:
                return  # The client's read times out, and it asks again later.
            self._serve_range(sender, message)
        elif isinstance(message, PinRelease):
            self._leases.pop(sender, None)
            self._grant_leases()
        elif message.stage == self._stage and (sender in self._leases or len(self._leases) < MAX_LEASE_COUNT):
            self._leases[sender] = _Lease(message.min_version, self._environment.get_time() + PIN_LEASE_S)
            self._grant_leases()

    def expire_leases(self) -> None:
        now_s = self._environment.get_time()
        for peer in [peer for peer, lease in self._leases.items() if lease.expiry_s <= now_s]:
            self._environment.log_event("pin_expired", peer=peer)
            del self._leases[peer]
            self._grant_leases()

    def send_offer(self, peer: str, version: int) -> None:
        """Tell `peer` that it can read `version`, which must be current or pinned."""
        descriptor = self._descriptors[version]
        offer = PinResponse(
            self._stage, version, descriptor, self.first_record_step, self.record_bytes, self.step_compute_s
        )
        self._environment.send(peer, offer)

    def _grant_leases(self) -> None:
        for peer, lease in self._leases.items():
            if lease.version is not None:
                continue
            pinned = self.get_pinned_versions()
            extra_count = 1 + self.is_only_holder if peer in self.members else 0
            candidates = pinned if len(pinned) >= MAX_PINNED_VERSIONS + extra_count else self._descriptors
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
        descriptor = self._descriptors.get(request.version) if request.stage == self._stage else None
        size, payload = None, memoryview(b"")
        if descriptor and 0 <= request.offset < descriptor.size and 0 < request.length <= MAX_REQUEST_SIZE:
            if (lease := self._leases.get(sender)) is not None and lease.version == request.version:
                lease.expiry_s = self._environment.get_time() + PIN_LEASE_S
            image = self._images.get(request.version)
            index, start = divmod(request.offset, descriptor.chunk_size)
            if image is None:
                self.read_spilled_range(sender, request, descriptor)
                return
            if start == 0 and not image.is_chunk_intact(index):
                self.drop_version(request.version)
                self._on_corrupt_image(request.version, index)
            else:
                size, payload = descriptor.size, image.data[request.offset : request.offset + request.length]
        self._environment.send(sender, ReadResponse(request.request_id, size, payload))
