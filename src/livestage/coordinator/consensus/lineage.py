"""Which transactions led to the contents of the metadata store."""

import hmac
import random
from collections.abc import Iterable

import blake3
import msgspec
from msgspec import Struct
from msgspec.structs import replace

from livestage.protocol.digests import DIGEST_SIZE
from livestage.protocol.witness import UNRECORDED_POSITION, Position, Witness

MAX_ENDED_TERMS = 32
MAX_ABANDONED_TERMS = 32
_KEY_SIZE = 32


class AbandonedTerm(Struct, frozen=True, array_like=True):
    """A term of a history that the operator did not choose. Its transactions before the fork remain."""

    term: int
    incarnation: int
    has_same_key: bool
    """Keeps a false witness that names the current term from discrediting that term's true ones."""


class Lineage(Struct, frozen=True, array_like=True):
    """Stored with each write of a leader."""

    term: int = 0
    index: int = 0
    incarnation: int = 0
    ended_terms: tuple[Position, ...] = ()
    """The last position of each recent term."""
    witness_key: bytes = b""
    recorded_acknowledgement: Position = UNRECORDED_POSITION
    abandoned_terms: tuple[AbandonedTerm, ...] = ()

    @property
    def position(self) -> Position:
        return Position(self.term, self.index, self.incarnation)

    @property
    def acknowledged_position(self) -> Position:
        return self._create_untagged_witness(0, 0).acknowledged_position

    @property
    def is_new(self) -> bool:
        """Whether the job has stored no batch and no command."""
        return self.acknowledged_position == Position()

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

    def create_successor(
        self, term: int, incarnation: int, generator: random.Random, is_acknowledged: bool
    ) -> "Lineage":
        """Return the lineage after one more write, by the leader of `term`."""
        successor = replace(self, index=self.index + 1)
        if term != self.term:
            ended_terms = (*self.ended_terms, self.position)[-MAX_ENDED_TERMS:]
            key = self.witness_key or generator.randbytes(_KEY_SIZE)
            successor = Lineage(term, 1, incarnation, ended_terms, key, abandoned_terms=self.abandoned_terms)
        position = successor.position if is_acknowledged else self.acknowledged_position
        return replace(successor, recorded_acknowledgement=position)

    def add_abandoned_terms(self, terms: Iterable[AbandonedTerm]) -> "Lineage":
        merged = tuple(dict.fromkeys((*self.abandoned_terms, *terms)))
        return replace(self, abandoned_terms=merged[-MAX_ABANDONED_TERMS:])

    def identify_term(self, witness: Witness) -> AbandonedTerm:
        return AbandonedTerm(witness.position.term, witness.position.incarnation, self.is_authentic(witness))

    def create_witness(self, head: int, tail: int) -> Witness:
        witness = self._create_untagged_witness(head, tail)
        return replace(witness, tag=self._compute_tag(witness))

    def is_authentic(self, witness: Witness) -> bool:
        return bool(self.witness_key) and hmac.compare_digest(witness.tag, self._compute_tag(witness))

    def _create_untagged_witness(self, head: int, tail: int) -> Witness:
        return Witness(self.position, head, tail, b"", self.recorded_acknowledgement)

    def _compute_tag(self, witness: Witness) -> bytes:
        fields = [witness.position, witness.head, witness.tail, b""]
        if witness.recorded_acknowledgement != UNRECORDED_POSITION:
            fields.append(witness.recorded_acknowledgement)
        return blake3.blake3(msgspec.msgpack.encode(fields), key=self.witness_key).digest(DIGEST_SIZE)
