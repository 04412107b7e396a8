"""A batch's origin is the producer and sequence number with which it was first acknowledged.

With the batch's digest, it identifies the batch in every history and successor of a job. Retraining and
carrying over submit a batch under an import producer, and keep its origin.
"""

import re

from msgspec import Struct

RETRAIN_PREFIX = "retrain-"
CARRIED_OVER_PRODUCER = "carried-over"
_IMPORT_PRODUCER_PATTERN = re.compile(rf"{RETRAIN_PREFIX}[0-9]+|{CARRIED_OVER_PRODUCER}(-[0-9a-f]{{16}})?")
"""Release 4c704af5 added a suffix to `CARRIED_OVER_PRODUCER`."""
_UNIQUE_PRODUCER_PATTERN = re.compile("unknown-[0-9a-f]{16}")


class Origin(Struct, frozen=True):
    producer: str
    sequence: int

    @property
    def is_known(self) -> bool:
        """Earlier releases imported batches without their origins, and 0.1 queued them without a producer."""
        return self.is_unique and not _UNIQUE_PRODUCER_PATTERN.fullmatch(self.producer)

    @property
    def is_unique(self) -> bool:
        """Whether equal bytes with this origin are one batch in every history."""
        return bool(self.producer) and not is_import_producer(self.producer)


class ImportedSource(Struct, frozen=True, array_like=True):
    producer: str
    origin: Origin


def create_unique_origin(history_digest: bytes, step: int) -> Origin:
    """Name a batch whose origin is unknown by the step at which one history has it."""
    return Origin(f"unknown-{history_digest[:8].hex()}", step)


def is_import_producer(producer: str) -> bool:
    return _IMPORT_PRODUCER_PATTERN.fullmatch(producer) is not None
