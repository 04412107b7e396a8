"""Which transactions led to the contents of the metadata store."""

import hmac
import random

import blake3
import msgspec
from msgspec import Struct
from msgspec.structs import replace

from livestage.protocol.digests import DIGEST_SIZE
from livestage.protocol.witness import Position, Witness

MAX_ENDED_TERMS = 32
_KEY_SIZE = 32


class Lineage(Struct, frozen=True, array_like=True):
    """Stored with each write of a leader."""

    term: int = 0
    index: int = 0
    incarnation: int = 0
    ended_terms: tuple[Position, ...] = ()
    """The last position of each recent term."""
    witness_key: bytes = b""

    @property
    def position(self) -> Position:
        return Position(self.term, self.index, self.incarnation)

    @property
    def is_partial(self) -> bool:
        """Whether the store is being rebuilt. `index` then counts the transactions that have done so."""
        return self.term == 0 and self.index > 0

    def contains(self, position: Position) -> bool:
        """Return whether `position` is this one or led to it, as all before the recent terms did."""
        ends = (self.position, *self.ended_terms, Position())
        return any(
            (end.term, end.incarnation) == (position.term, position.incarnation) and position <= end
            for end in ends
        ) or (len(self.ended_terms) == MAX_ENDED_TERMS and position.term < self.ended_terms[0].term)

    def create_successor(self, term: int, incarnation: int, generator: random.Random) -> "Lineage":
        """Return the lineage after one more write, by the leader of `term`."""
        if term == self.term:
            return replace(self, index=self.index + 1)
        ended_terms = (*self.ended_terms, self.position)[-MAX_ENDED_TERMS:]
        return Lineage(term, 1, incarnation, ended_terms, self.witness_key or generator.randbytes(_KEY_SIZE))

    def create_witness(self, head: int, tail: int) -> Witness:
        witness = Witness(self.position, head, tail)
        return replace(witness, tag=self._compute_tag(witness))

    def is_authentic(self, witness: Witness) -> bool:
        return hmac.compare_digest(witness.tag, self._compute_tag(witness))

    def _compute_tag(self, witness: Witness) -> bytes:
        fields = msgspec.msgpack.encode(replace(witness, tag=b""))
        return blake3.blake3(fields, key=self.witness_key).digest(DIGEST_SIZE)
