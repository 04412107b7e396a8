"""The effects available to protocol logic.

Protocol logic is synchronous and single-threaded. It reaches time, randomness, the network, disks and
tensor math only through these interfaces, so production and the simulator run the same code.
"""

import enum
import random
from collections.abc import Callable, Sequence
from typing import Protocol, TypeVar

from livestage.protocol.digests import Buffer
from livestage.protocol.messages import Message

T = TypeVar("T")


class Lane(enum.Enum):
    """A queue of blocking work. Each lane runs its functions one at a time, in submission order."""

    COMPUTE = "compute"
    DISK = "disk"
    """Writes that a vote or an acknowledgement waits for."""
    BULK_DISK = "bulk_disk"
    """Checkpoints and other large writes."""
    DISK_READ = "disk_read"
    INSTALLATION = "installation"
    """Loading the code of a revision."""
    INFERENCE = "inference"
    ROLLBACK_DISK = "rollback_disk"
    """The write of a rollback's step record, which is a whole state."""


def is_operator(peer: str) -> bool:
    """Return whether `peer` is an operator or a coordinator's export. Only those are named `name/session`."""
    return "/" in peer


class Messenger(Protocol):
    """Time, randomness and messages. Callbacks run on the protocol thread, after the registering call."""

    @property
    def random(self) -> random.Random: ...

    def get_time(self) -> float:
        """Return monotonic seconds. Only liveness may depend on it."""

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None: ...

    def send(self, peer: str, message: Message) -> None:
        """Send without blocking. The message can be lost, delayed, reordered or duplicated."""

    def log_event(self, event: str, **fields: object) -> None:
        """Write a structured log line. The simulator counts these to report rare paths."""


class Environment(Messenger, Protocol):
    def get_unix_time(self) -> float:
        """Return wall-clock seconds, which can jump."""

    def get_backlog_s(self) -> float:
        """Return for how long a worker's message may have waited for this process to read it."""

    def set_address(self, peer: str, address: str) -> None:
        """Record the `host:port` of `peer`. A peer that has connected to this node needs none."""

    def dial_peer(self, peer: str, address: str, on_result: Callable[[bool], None]) -> None:
        """Report whether a new connection to `address` reaches `peer`. The connection is then closed."""

    def set_revoked(self, names: Sequence[str]) -> None:
        """Close and refuse the connections of these certificate names."""

    def submit(
        self,
        lane: Lane,
        function: Callable[[], T],
        on_success: Callable[[T], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        """Run `function` on `lane`. Callbacks of one lane run in submission order."""


class FileSystem(Protocol):
    """A node's data directory, with relative `/`-separated paths. Methods block and raise `OSError`.

    After a power loss, a file's unsynced writes can be absent or torn, and a directory's unsynced
    creations, renames and deletions can be undone.
    """

    def create_directory(self, path: str) -> None:
        """Create `path` durably, unless it exists."""

    def list_directory(self, path: str) -> list[str]:
        """Return the sorted entry names of `path`."""

    def get_size(self, path: str) -> int: ...

    def read(self, path: str, offset: int = 0, length: int | None = None) -> memoryview:
        """Return a writable copy of up to `length` bytes, or of the rest of the file."""

    def read_into(self, path: str, offset: int, target: memoryview) -> int:
        """Fill `target`, or as much of it as the file has. Return the number of bytes read."""

    def write(self, path: str, offset: int, parts: Sequence[Buffer]) -> None:
        """Write the concatenation of `parts` at `offset`, creating the file if necessary."""

    def truncate(self, path: str, size: int) -> None: ...

    def sync_file(self, path: str) -> None: ...

    def sync_directory(self, path: str) -> None: ...

    def rename(self, source: str, target: str) -> None:
        """Replace `target` atomically."""

    def delete(self, path: str) -> None:
        """Delete a file, if it exists."""


class DisplacedHeartbeat(Message, frozen=True):
    """Delivered in place of a heartbeat of a second process with the sender's name. It is never sent."""

    address: str
