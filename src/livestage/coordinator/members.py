"""The stored record of each registered worker."""

import enum

from msgspec import Struct
from msgspec.structs import force_setattr

from livestage.protocol.messages import MAX_MEASUREMENT, MIN_LINK_MBPS, NO_VERSION, Role
from livestage.protocol.quorum import get_host


class DrainKind(enum.Enum):
    """In the order of precedence: a drain replaces one of an earlier kind."""

    SIGNAL = "signal"
    """SIGTERM, which is often a restart, so the stage waits a little for the server's return."""
    SELF = "self"
    """A command with the worker's own certificate, which may also cancel it."""
    OPERATOR = "operator"
    QUARANTINE = "quarantine"


class Member(Struct, frozen=True, kw_only=True, array_like=True):
    """A registered worker."""

    name: str
    address: str = ""
    zone: str = ""
    is_permanent: bool = False
    incarnation: int = 0
    role: Role = Role.SPARE
    stage: int | None = None
    """A spare has one while it is retiring, and a released worker if it is expected back from a restart."""
    epoch: int = 0
    replica_index: int = 0
    promotion_version: int = 0
    """A lower bound of a holder's durable version at its promotion."""
    last_version: int = NO_VERSION
    """The durable version with which the worker stopped being a holder of `stage`."""
    drain: DrainKind | None = None
    drain_deadline: float | None = None
    failure_count: int = 0
    """Crashes, silences, reclaims and failed migrations."""
    link_mbps: float | None = None
    migration_version: int = 0
    """The membership version at which the worker last became a learner, or began to retire."""
    migration_time: float = 0.0
    """The Unix time at which the worker last became a learner, or was called safe to take."""
    exit_head: int = NO_VERSION
    """The head when the worker stopped being a holder, until another member has confirmed that it has it."""
    is_link_measured: bool = False
    """Whether `link_mbps` is of a copy. Earlier releases also stored the rate of small step records."""
    previous_host: str = ""
    move_head: int = NO_VERSION
    """The head when the worker left `previous_host`."""
    has_signal_deadline: bool = False
    """Whether `drain_deadline` is that of a SIGTERM, which ends with the worker's process."""
    operator_deadline: float | None = None
    """With `has_signal_deadline`, the `drain_deadline` that applies after a restart."""

    def __post_init__(self) -> None:
        """Discard a value that an earlier release stored as a worker reported it, outside the bounds."""
        if self.drain_deadline is not None and not self.drain_deadline > -MAX_MEASUREMENT:
            force_setattr(self, "drain_deadline", 0.0)
        if self.drain_deadline is not None and self.drain_deadline > 2 * MAX_MEASUREMENT:
            force_setattr(self, "drain_deadline", None)
        if self.link_mbps is not None and not MIN_LINK_MBPS <= self.link_mbps <= MAX_MEASUREMENT:
            force_setattr(self, "link_mbps", None)

    def get_voting_host(self, head: int) -> str:
        """Return the host that the worker had when `head` committed."""
        return self.previous_host if self.move_head == head else get_host(self.address)

    @property
    def is_retiring(self) -> bool:
        return self.role is Role.SPARE and self.stage is not None

    @property
    def has_unconfirmed_exit(self) -> bool:
        """Whether the other holders may have crashed before this one stopped being a holder."""
        return self.exit_head != NO_VERSION and (self.role is Role.LEARNER or self.is_retiring)
