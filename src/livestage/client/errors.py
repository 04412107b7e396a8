"""Errors that the client raises, besides `InvalidInputError`."""

from livestage.protocol.errors import LivestageError


class UnavailableError(LivestageError):
    """No leader answered within the timeout. The request may have applied, and is safe to repeat."""


class BackpressureError(LivestageError):
    """The batch queue stayed full until the timeout. Repeat the call with the same sequence number."""


class ConflictError(LivestageError):
    """The request contradicts the cluster's state, such as a sequence number reused for another batch."""


class AccessDeniedError(LivestageError):
    """The certificate is revoked, is not an operator's, or belongs to another fleet."""


class WaitTimeoutError(LivestageError, TimeoutError):
    """The cluster answers, but the awaited condition did not hold within the timeout."""
