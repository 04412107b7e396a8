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
MAX_ABANDONED_TERMS = 4096
"""Exceeds the number of nodes whose witnesses one choice of a history can abandon."""
ARCHIVE_PREFIX = "data/terms/"
"""Pages of `_ArchivedTerm`, with the terms that have left `Lineage.ended_terms`."""
_TERMS_PER_PAGE = 256
_KEY_SIZE = 32
_ALL_LOWER_TERMS = -1


class AbandonedTerm(Struct, frozen=True, array_like=True):
    """A term of a history that the operator did not choose. Its transactions before the fork remain."""

    term: int
    incarnation: int
    has_same_key: bool
    """Keeps a false witness that names the current term from discrediting that term's true ones."""

    def include_lower_terms(self) -> "AbandonedTerm":
        """Return an entry for the terms below this one. The chosen history must write in none of them."""
        return replace(self, incarnation=_ALL_LOWER_TERMS)

    def covers(self, other: "AbandonedTerm") -> bool:
        if self.incarnation == _ALL_LOWER_TERMS:
            return other.has_same_key and other.term < self.term
        return self == other


class _ArchivedTerm(Struct, frozen=True, array_like=True):
    end: Position
    next_term: int
    """The terms between `end.term` and this one wrote nothing in this history."""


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
    checksum: bytes = b""
    """See `integrity.py`."""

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

    def contains(self, position: Position, values: dict[str, bytes]) -> bool:
        """Return whether `position` is this one or led to it. `values` are the contents with this lineage."""
        ends: tuple[Position, ...] = (self.position, *self.ended_terms, Position())
        if self._has_dropped_term(position.term):
            # An earlier release dropped terms without archiving them. Its workers keep witnesses of those,
            # and must not stop the job. A coordinator of such a term keeps its copy (see `StoreCopy`).
            ends = (_find_archived_end(values, position.term) or position,)
        return any(
            (end.term, end.incarnation) == (position.term, position.incarnation) and position <= end
            for end in ends
        )

    def is_term_recorded(self, term: int, values: dict[str, bytes]) -> bool:
        """Return whether `contains` is exact for the positions of `term`."""
        return not self._has_dropped_term(term) or _find_archived_end(values, term) is not None

    def archive_oldest_term(self, next_term: int, values: dict[str, bytes]) -> dict[str, bytes]:
        """Return the puts that keep the term that a write of `next_term` drops from `ended_terms`."""
        if next_term == self.term or len(self.ended_terms) < MAX_ENDED_TERMS:
            return {}
        oldest, following = self.ended_terms[:2]
        key = _get_page_key(oldest.term)
        page = [*_decode_page(values, key), _ArchivedTerm(oldest, following.term)]
        return {key: msgspec.msgpack.encode(page)}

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

    def _has_dropped_term(self, term: int) -> bool:
        return len(self.ended_terms) == MAX_ENDED_TERMS and 0 < term < self.ended_terms[0].term

    def _create_untagged_witness(self, head: int, tail: int) -> Witness:
        return Witness(self.position, head, tail, b"", self.recorded_acknowledgement)

    def _compute_tag(self, witness: Witness) -> bytes:
        fields = [witness.position, witness.head, witness.tail, b""]
        if witness.recorded_acknowledgement != UNRECORDED_POSITION:
            fields.append(witness.recorded_acknowledgement)
        return blake3.blake3(msgspec.msgpack.encode(fields), key=self.witness_key).digest(DIGEST_SIZE)


def _get_page_key(term: int) -> str:
    return f"{ARCHIVE_PREFIX}{term // _TERMS_PER_PAGE:012d}"


def _decode_page(values: dict[str, bytes], key: str) -> list[_ArchivedTerm]:
    return msgspec.msgpack.decode(values[key], type=list[_ArchivedTerm]) if key in values else []


def _find_archived_end(values: dict[str, bytes], term: int) -> Position | None:
    """Return the history's last position up to `term`, or `None` if the archive does not cover `term`."""
    last_key = _get_page_key(term)
    for key in sorted((key for key in values if ARCHIVE_PREFIX <= key <= last_key), reverse=True):
        for archived in reversed(_decode_page(values, key)):
            if archived.end.term <= term:
                return archived.end if term < archived.next_term else None
    return None
