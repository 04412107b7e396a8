"""A working copy of the membership, with what the leader has observed of each worker.

The rules in `promotion.py`, `retirement.py` and `reconciler.py` read a roster, and nothing else.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec.structs import replace

from livestage.coordinator.members import Member
from livestage.protocol.errors import InvariantError
from livestage.protocol.messages import NO_VERSION, Role
from livestage.protocol.quorum import QUORUM_SIZE, get_host

MAX_FAST_SLOWDOWN = 2.0
"""About where a second shard on a fast holder ends a step earlier."""


class Failure(NamedTuple):
    """A server's last assignment that ended because of the server."""

    stage: int
    end_time: float
    repeat_count: int
    retry_time: float
    problem: str | None
    """If set, the server fills no vacancy before `retry_time`, unless commits need it."""


@dataclass(slots=True, eq=False)
class Server:
    member: Member
    is_live: bool = True
    silent_s: float = 0.0
    version: int = NO_VERSION
    """The durable version. For a holder, a lower bound."""
    is_verified: bool = False
    """A learner's digest equals the commit record's digest of `version`."""
    base_version: int = NO_VERSION
    disk_stage: int | None = None
    has_state: bool = False
    """The worker has, or had when it was last heard, some of its stage's state."""
    has_lost_state: bool = False
    is_drain_lasting: bool = False
    """See `Heartbeat.is_drain_lasting`."""
    is_effective: bool = True
    """False for a holder whose work does not reach commits, or that its peers cannot dial."""
    is_starved: bool = False
    """See `Diagnosis.excluded_names`. It counts as an absent server, except as a stored copy and a source."""
    starved_s: float = 0.0
    is_unstable: bool = False
    """It keeps dropping out, but works in between. So it counts for a quorum until it is replaced."""
    stable_s: float = math.inf
    """Since the last outage of an unstable worker."""
    is_dialable: bool = True
    dial_results: Mapping[str, bool] = field(default_factory=dict)
    """Whether this worker could dial each of those peers."""
    live_s: float = math.inf
    """Since the worker was last silent."""
    is_late: bool = False
    usual_busy_s: float = 0.0
    """A holder's time for one shard and the update, or 0 before it is known."""
    lasting_slowdown: float | None = None
    """Its time over the last minutes, relative to the slowest stage's fastest holder. Only with shards."""
    has_changed_stage: bool = False
    """This leader has measured it in several stages."""
    has_shard: bool = False
    """The holder has a shard in a step that views list."""
    is_departing: bool = False
    """The holder is about to retire, and gets no shard of a further step."""
    has_reached_neighbors: bool = True
    """The worker reports that a holder of each adjacent stage answers it."""
    is_ready: bool = True
    """False for a member that lacks the evidence of `coordinator.readiness`. No drain counts on it."""
    membership_version: int = 0
    """The newest that the worker has reported. It was running, with `version`, after that was stored."""
    copy_sources: tuple[str, ...] = ()
    """The peers that have the version which this learner is copying."""
    has_disk_error: bool = False
    is_refused: bool = False
    is_cooling_down: bool = False
    written_bytes: int = 0
    """Of a learner's copy."""
    is_deferred: bool = False
    is_stalled: bool = False
    """A learner has made no progress for so long that the stage needs another."""
    is_slow: bool = False
    """A learner's copy would miss its deadline, so the stage tries another."""
    is_state_obsolete: bool = False
    """This learner's disk ends below the retention floor, so it cannot restore its stage."""
    failure: Failure | None = None
    is_reliable: bool = True
    """Peers can dial it, and its last failure is old enough for a copy that no stage needs yet."""
    host: str = ""
    """Workers with equal values count as one copy. `Roster.add_server` sets it."""
    address_host: str = ""
    """The real host, also if each worker counts as a server."""

    @property
    def is_staying(self) -> bool:
        """Whether the stage can count on this member."""
        has_problem = self.has_disk_error or self.is_stalled or self.is_slow or self.is_starved
        return self.is_live and self.member.drain is None and not has_problem

    @property
    def absent_s(self) -> float:
        return max(self.silent_s, self.starved_s)

    @property
    def is_fast(self) -> bool:
        """True until measurements show otherwise."""
        return (self.lasting_slowdown or 0.0) <= MAX_FAST_SLOWDOWN

    @property
    def is_stateless_learner(self) -> bool:
        """Whether its stage loses no checkpoint if another stage deletes its files."""
        member = self.member
        has_checkpoint = self.disk_stage == member.stage and not self.is_state_obsolete
        return member.role is Role.LEARNER and not (has_checkpoint or member.has_unconfirmed_exit)


def count_hosts(servers: Iterable[Server]) -> int:
    return len({server.host for server in servers})


@dataclass(slots=True)
class StageServers:
    holders: list[Server] = field(default_factory=list)
    learners: list[Server] = field(default_factory=list)
    former_members: list[Server] = field(default_factory=list)
    """Retiring spares, and released workers that are expected back."""
    dependent_stage: int | None = None
    """An adjacent stage that may reach this one only through its draining holders."""

    def get_group(self, role: Role) -> list[Server]:
        return (
            self.holders
            if role is Role.HOLDER
            else self.learners
            if role is Role.LEARNER
            else self.former_members
        )

    def get_live_holders(self) -> list[Server]:
        return [server for server in self.holders if server.is_live]

    def get_staying_holders(self) -> list[Server]:
        return [server for server in self.holders if server.is_staying]

    def is_short_of_holders(self) -> bool:
        return count_hosts(self.get_live_holders()) < QUORUM_SIZE

    def list_staying_members(self) -> list[Server]:
        return [server for server in self.holders + self.learners if server.is_staying]


class Roster:
    def __init__(
        self,
        servers: Iterable[Server],
        stage_count: int,
        holders_per_stage: int,
        head: int,
        *,
        retention_floor: int = 0,
        has_initial_snapshot: bool = False,
        has_revision: bool = False,
        has_proposal: bool = False,
        version: int = 1,
        unix_time: float = 0.0,
        shard_count: int = 1,
        leading_count: int = QUORUM_SIZE,
        step_time_s: float = 0.0,
        has_hosts_for_quorums: bool = False,
    ) -> None:
        """`version` is the membership version that the changes will have."""
        self.holders_per_stage = holders_per_stage
        self.shard_count = shard_count
        self.is_sharded = shard_count > 1
        self.leading_count = leading_count
        """With fewer holders in a stage, steps are slower or do not commit."""
        self.step_time_s = step_time_s
        self.departure_s = 2 * step_time_s
        """For how long a holder that departs now can still have a shard."""
        self.copy_s = 0.0
        """The expected time from a learner's assignment to its promotion."""
        self.head = head
        self.retention_floor = retention_floor
        self.can_create_state = not (head or has_initial_snapshot or has_revision)
        """Whether any server can create the current version from the job's seed."""
        self._has_proposal = has_proposal
        self.version = version
        self.unix_time = unix_time
        self._has_hosts_for_quorums = has_hosts_for_quorums
        self.is_step_blocked = False
        """The next step has lacked holders, so no member is surplus before its commit."""
        self.servers: dict[str, Server] = {}
        self.stages = [StageServers() for _ in range(stage_count)]
        self.recovering_stages: set[int] = set()
        self.growing_stages: set[int] = set()
        """Those for which placement has a server, which may still have to leave another stage."""
        self.departure_requests: set[str] = set()
        self.events: list[tuple[str, str]] = []
        """What was changed and for which worker, to be logged once it is stored."""
        for server in servers:
            self.add_server(server)

    def add_server(self, server: Server) -> None:
        member = server.member
        server.address_host = get_host(member.address)
        server.host = server.address_host if self._has_hosts_for_quorums else member.name
        self.servers[member.name] = server
        if server.member.stage is not None:
            self.stages[server.member.stage].get_group(server.member.role).append(server)

    def remove_server(self, server: Server) -> None:
        del self.servers[server.member.name]
        self._leave_stage(server)

    def get_stage(self, server: Server) -> StageServers:
        if server.member.stage is None:
            raise InvariantError(f"{server.member.name} has no stage")
        return self.stages[server.member.stage]

    def get_time_left(self, server: Server) -> float:
        """Return the seconds to the deadline of the server's drain, which can be negative or infinite."""
        deadline = server.member.drain_deadline
        return math.inf if deadline is None else deadline - self.unix_time

    def has_state_to_keep(self, stage: StageServers) -> bool:
        others = stage.learners + stage.former_members
        is_seeded = bool(stage.holders) or any(server.member.last_version != NO_VERSION for server in others)
        return self.head > 0 or (is_seeded and not self.can_create_state)

    def is_halted(self) -> bool:
        return any(map(self.is_stage_lost, self.stages))

    def is_stage_lost(self, stage: StageServers) -> bool:
        return self.head > 0 and not stage.get_live_holders()

    def is_replaying_for_proposal(self, server: Server) -> bool:
        """Return whether `server`, even if it refuses the job, must show that it can rebuild a lost stage."""
        stage = server.disk_stage
        return self._has_proposal and stage is not None and self.is_stage_lost(self.stages[stage])

    def can_retire(self, holder: Server) -> bool:
        """Return whether other staying holders on two hosts have the head and reach their neighbors."""
        others = [] if holder.member.stage is None else self.stages[holder.member.stage].get_staying_holders()
        current = (other for other in others if other is not holder and other.version >= self.head)
        return (
            count_hosts(other for other in current if other.has_reached_neighbors and other.is_ready)
            >= QUORUM_SIZE
        )

    def is_retirement_blocked(self, server: Server) -> bool:
        """Return whether the stage of `server` lacks a second holder, which `server` could become.

        Such a retirement is cancelled in a new epoch, which restarts a copy, so placement must not start it.
        """
        stage = self.get_stage(server)
        holder_hosts = {holder.host for holder in stage.get_live_holders()}
        is_duplicate = server.member.drain is None and server.host in holder_hosts
        return stage.is_short_of_holders() and not (server.is_refused or is_duplicate)

    def request_departure(self, server: Server) -> bool:
        """Return whether `server` can retire without restarting a shard. If not, it gets no further shard."""
        if server.has_shard:
            self.departure_requests.add(server.member.name)
            server.is_departing = True
        return not server.has_shard

    def update_member(self, server: Server, event: str | None, **changes: Any) -> None:
        old, new = server.member, replace(server.member, **changes)
        if (old.role, old.stage) != (new.role, new.stage):
            self._leave_stage(server)
            if new.stage is not None:
                self.stages[new.stage].get_group(new.role).append(server)
        server.member = new
        if event is not None:
            self.events.append((event, new.name))

    def assign_stage(self, server: Server, stage: int, event: str) -> None:
        """Make `server` a learner in a new epoch, which voids its votes and reports."""
        if stage != server.member.stage:
            self.update_member(server, None, last_version=NO_VERSION, exit_head=NO_VERSION)
        self._make_learner(server, event, stage=stage, epoch=self.version)
        server.version, server.written_bytes = NO_VERSION, 0
        server.is_verified = server.is_stalled = server.is_slow = server.is_deferred = False

    def demote_holder(self, server: Server, event: str | None) -> None:
        self._record_exit(server)
        self._make_learner(server, event, failure_count=server.member.failure_count + 1)
        server.is_verified = False

    def retire_member(self, server: Server, event: str) -> None:
        """Make `server` a spare that keeps its disk until the stage's holders have confirmed."""
        self._record_exit(server)
        self.update_member(
            server,
            event,
            role=Role.SPARE,
            epoch=self.version,
            migration_version=self.version,
            replica_index=0,
        )

    def make_spare(self, server: Server, event: str | None) -> None:
        self.update_member(
            server,
            event,
            role=Role.SPARE,
            stage=None,
            epoch=self.version,
            last_version=NO_VERSION,
            exit_head=NO_VERSION,
            replica_index=0,
        )

    def _record_exit(self, server: Server) -> None:
        if server.member.role is Role.HOLDER:
            self.update_member(server, None, last_version=server.version, exit_head=self.head)

    def _make_learner(self, server: Server, event: str | None, **changes: Any) -> None:
        self.update_member(
            server,
            event,
            role=Role.LEARNER,
            replica_index=0,
            migration_version=self.version,
            migration_time=self.unix_time,
            **changes,
        )

    def _leave_stage(self, server: Server) -> None:
        if server.member.stage is not None:
            self.stages[server.member.stage].get_group(server.member.role).remove(server)
