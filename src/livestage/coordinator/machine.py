"""The coordinator's entry points: messages from nodes, and the operator's requests."""

from collections.abc import Callable, Sequence

from livestage.coordinator.errors import ResultCallback
from livestage.protocol.digests import Buffer
from livestage.protocol.environment import Environment, FileSystem
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import Message
from livestage.protocol.metadata import MetadataStore
from livestage.protocol.nodes import CoordinatorConfig
from livestage.protocol.records import CommitRecord, ControlKind, ControlRecord
from livestage.protocol.status import ClusterStatus, DrainStatus
from livestage.storage.log import LogEntry


class Coordinator:
    """Call every method on the protocol thread.

    A method with a `callback` never raises: it passes the result or a `LivestageError`. The others raise
    `NotLeaderError` where they need the leader. A request can wait while a quorum is unavailable, so
    callers set their own timeout.
    """

    def __init__(
        self,
        environment: Environment,
        file_system: FileSystem,
        store: MetadataStore,
        manifest: JobManifest,
        config: CoordinatorConfig,
    ) -> None:
        self.manifest = manifest

    def start(self) -> None:
        raise NotImplementedError

    def handle_message(self, sender: str, message: Message) -> None:
        raise NotImplementedError

    @property
    def is_leader(self) -> bool:
        raise NotImplementedError

    def get_leader(self) -> str | None:
        """Return the name of the presumed leader."""
        raise NotImplementedError

    def get_head(self) -> int:
        """Return the last step that this coordinator knows to be committed."""
        raise NotImplementedError

    def add_commit_listener(self, listener: Callable[[CommitRecord], None]) -> None:
        """Call `listener` when `get_head()` advances, also on a follower, where it can skip steps."""
        raise NotImplementedError

    def submit_batch(
        self, producer: str, sequence: int, payload: Buffer, row_count: int, callback: ResultCallback[int]
    ) -> None:
        """Pass the batch's step once it is durable. The caller has validated `payload`.

        A producer's sequence numbers are 1, 2, 3 and so on. A resubmission gets its original step.
        """
        raise NotImplementedError

    def get_producer_sequence(self, producer: str, callback: ResultCallback[int]) -> None:
        """Pass the last accepted sequence number of `producer`, or 0."""
        raise NotImplementedError

    def get_status(self) -> ClusterStatus:
        raise NotImplementedError

    def read_commits(
        self, first_step: int, last_step: int, callback: ResultCallback[list[CommitRecord]]
    ) -> None:
        """Pass a bounded prefix of the range, empty if `first_step` is past the head. Followers answer too."""
        raise NotImplementedError

    def read_entries(self, first_step: int, last_step: int, callback: ResultCallback[list[LogEntry]]) -> None:
        """Like `read_commits`, with the batches."""
        raise NotImplementedError

    def get_first_log_step(self) -> int:
        """Return the first step that trimming has left in this coordinator's log."""
        raise NotImplementedError

    def drain_workers(
        self,
        workers: Sequence[str],
        timeout_s: float | None,
        is_dry_run: bool,
        callback: ResultCallback[list[DrainStatus]],
    ) -> None:
        """Start drains, and answer once they are stored. A repeated request keeps the earlier deadline."""
        raise NotImplementedError

    def get_drain_status(self, workers: Sequence[str]) -> list[DrainStatus]:
        raise NotImplementedError

    def uncordon_workers(self, workers: Sequence[str], callback: ResultCallback[None]) -> None:
        """Cancel the drain or quarantine of each worker, and return a released one to the fleet."""
        raise NotImplementedError

    def apply_control(
        self, kind: ControlKind, value: float | None, callback: ResultCallback[ControlRecord]
    ) -> None:
        """Store a command. `value` is the scale of `SCALE_LEARNING_RATE`. The result names its first step."""
        raise NotImplementedError

    def recover_stages(self, stages: Sequence[int], callback: ResultCallback[None]) -> None:
        """Demote the dead holders of stages that have no live one, and add learners for a client to seed."""
        raise NotImplementedError

    def revoke_names(self, names: Sequence[str], callback: ResultCallback[None]) -> None:
        raise NotImplementedError

    def trim_log(self, callback: ResultCallback[int]) -> None:
        """Delete this coordinator's segments behind `log/base.safetensors`. Pass the new first step.

        The caller has put a verified full-state snapshot there. Each coordinator trims its own log.
        """
        raise NotImplementedError

    def resign(self, callback: Callable[[], None]) -> None:
        """Stop leading and campaigning for good. Call `callback` when the process may exit."""
        raise NotImplementedError
