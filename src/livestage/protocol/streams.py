"""One step's payloads across one stage boundary in one direction."""

from collections.abc import Iterable

from livestage.protocol.digests import Buffer, combine_digests, compute_digest


class PayloadStream:
    """Payloads in index order, whatever their arrival order. The length counts the gap-free prefix."""

    def __init__(self, payloads: Iterable[Buffer] = ()) -> None:
        self.payloads: list[Buffer] = []
        self.digests: list[bytes] = []
        self._early_payloads: dict[int, Buffer] = {}
        for payload in payloads:
            self.append(payload)

    def __len__(self) -> int:
        return len(self.payloads)

    def append(self, payload: Buffer) -> None:
        self.insert(len(self.payloads), payload)

    def insert(self, index: int, payload: Buffer) -> None:
        """Add the payload at `index`, unless the stream already has one."""
        if index >= len(self.payloads):
            self._early_payloads.setdefault(index, payload)
        while (ready := self._early_payloads.pop(len(self.payloads), None)) is not None:
            self.payloads.append(ready)
            self.digests.append(compute_digest(ready))

    def compute_prefix_digest(self, count: int) -> bytes:
        return combine_digests(self.digests[:count])
