"""An in-memory `BatchReceiver`."""

import random

from livestage.client.errors import ConflictError
from livestage.protocol.batches import decode_batch


class CrashError(Exception):
    pass


class FakeCluster:
    """Has the sequence rules of a coordinator. It can fail before or after it stores a batch."""

    def __init__(self, crash_probability=0.0, seed=0):
        self.batches = []
        self.errors = []
        self.crash_probability = crash_probability
        self._random = random.Random(seed)

    def get_last_sequence(self, producer):
        return len(self.batches)

    def submit_batch(self, batch, producer, sequence, timeout_s):
        self._crash_randomly()
        if self.errors:
            raise self.errors.pop()
        if sequence == len(self.batches) + 1:
            self.batches.append(batch)
        elif self.batches[sequence - 1 : sequence] != [batch]:
            raise ConflictError(f"sequence {sequence}")
        self._crash_randomly()
        return sequence

    def list_values(self):
        return [value for batch in self.batches for value in decode_batch(batch)["value"].tolist()]

    def _crash_randomly(self):
        if self._random.random() < self.crash_probability:
            raise CrashError
