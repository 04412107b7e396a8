"""Submit, status, drain and export. This package imports no PyTorch."""

from livestage.client.api_client import TrimmedCommit
from livestage.client.client import Client
from livestage.client.errors import (
    AccessDeniedError,
    BackpressureError,
    ConflictError,
    UnavailableError,
    WaitTimeoutError,
)

__all__ = [
    "AccessDeniedError",
    "BackpressureError",
    "Client",
    "ConflictError",
    "TrimmedCommit",
    "UnavailableError",
    "WaitTimeoutError",
]
