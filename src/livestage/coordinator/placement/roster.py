"""A working copy of the membership, with what the leader has observed of each worker.

The rules in `promotion.py`, `retirement.py` and `planner.py` read a roster, and nothing else.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec.structs import replace

from livestage.coordinator.members import Member
from livestage.protocol.errors import InvariantError
from livestage.protocol.messages import NO_VERSION, Role
from livestage.protocol.quorum import QUORUM_SIZE, get_host
from livestage.protocol.timeouts import TIMEOUTS


class CopyState(NamedTuple):
    """A learner's copy under its current assignment."""

    written_bytes: int
    is_stalled: bool
    """Unlike `Server.is_stalled`, false for a copy that is only slow."""
    is_deferred: bool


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
    is_head_voter: bool = False
    """The commit of the head counted this holder's vote, so the holder gets its inputs in time."""
    is_late: bool = False
    usual_busy_s: float = 0.0
    """A holder's time for one shard and the update, or 0 before it is known."""
    can_vote: bool = True
    """False for a holder in a job with shards that is live but completes no step."""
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
    is_stalled: bool = False
    """A learner has made no progress for so long that the stage needs another."""
    lacks_copy_source: bool = False
    """This learner has no checkpoint, and no peer offers the rest of its copy."""
    is_state_obsolete: bool = False
    """This learner's disk ends below the retention floor, so it cannot restore its stage."""
    is_replacement_pending: bool = False
    """A step waits, and none has committed since this learner's stage lacked a second holder."""
    copy: CopyState | None = None
    last_stall_stage: int | None = None
    last_stall_time: float = -math.inf
    """From which stage and when this server was recently removed with a stalled copy. Only orders servers."""
    host: str = ""
    """Workers with equal values count as one copy. `Roster.add_server` sets it."""

    @property
    def is_staying(self) -> bool:
        """Whether the stage can count on this member."""
        return self.is_live and self.member.drain is None and not (self.has_disk_error or self.is_stalled)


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
        extra_holders: dict[int, int] | None = None,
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
        self.head = head
        self.retention_floor = retention_floor
        self.can_create_state = not (head or has_initial_snapshot or has_revision)
        """Whether any server can create the current version from the job's seed."""
        self._has_proposal = has_proposal
        self.version = version
        self.unix_time = unix_time
        self.extra_holders = extra_holders or {}
        """Holders beyond `holders_per_stage`, for stages that are stuck."""
        self._has_hosts_for_quorums = has_hosts_for_quorums
        self.donor_stage: int | None = None
        """It gets a further holder, so that it can give one to a stage that lacks a second host."""
        self.servers: dict[str, Server] = {}
        self.stages = [StageServers() for _ in range(stage_count)]
        self.recovering_stages: set[int] = set()
        self.stuck_stages: set[int] = set()
        """Those that got an extra holder for the running step."""
        self.growing_stages: set[int] = set()
        """Those for which placement has a server, which may still have to leave another stage."""
        self.departure_requests: set[str] = set()
        self.events: list[tuple[str, str]] = []
        """What was changed and for which worker, to be logged once it is stored."""
        for server in servers:
            self.add_server(server)

    def add_server(self, server: Server) -> None:
        member = server.member
        server.host = get_host(member.address) if self._has_hosts_for_quorums else member.name
        self.servers[member.name] = server
        if server.member.stage is not None:
            self.stages[server.member.stage].get_group(server.member.role).append(server)

    def remove_server(self, server: Server) -> None:
        del self.servers[server.member.name]
        self._leave_stage(server)

    def get_target(self, stage: int) -> int:
        return self.holders_per_stage + self.extra_holders.get(stage, 0) + (stage == self.donor_stage)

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

    def is_unusable_learner(self, server: Server) -> bool:
        """Return whether `server` cannot help its lost stage, while another stage is losing all its members.

        A stage whose holder is only paused, or reads its disk, soon needs `server` itself.
        """
        member = server.member
        lacks_state = server.lacks_copy_source or (server.is_state_obsolete and not server.copy_sources)
        if not lacks_state or member.has_unconfirmed_exit or member.role is not Role.LEARNER:
            return False
        stage = self.get_stage(server)
        copies = stage.holders + [
            s for s in stage.learners if s.disk_stage == member.stage and not s.is_state_obsolete
        ]
        return (
            self.is_stage_lost(stage)
            and all(other.silent_s >= TIMEOUTS.trend_s for other in copies)
            and any(map(self._is_stage_reclaimed, self.stages))
        )

    def list_surplus_learners(self, index: int) -> list[Server]:
        """Return the idle alternatives of a stage that commits wait for, the most advanced first.

        The stage keeps its running copies, the most advanced ones that it needs, and every checkpoint.
        """
        stage = self.stages[index]
        if self.head == 0 or index in self.recovering_stages or len(stage.get_live_holders()) > 1:
            return []
        copies = {
            s: s.copy
            for s in stage.learners
            if s.copy is not None and s.is_live and not (s.member.drain or s.has_disk_error)
        }
        retried = {s for s in copies if s.last_stall_stage == index and not copies[s].written_bytes}
        stalled = retried | {s for s in copies if copies[s].is_stalled}
        learners = sorted(
            copies, key=lambda s: (-copies[s].written_bytes, s in stalled, s.member.migration_version)
        )
        has_holder = any(not holder.member.drain for holder in stage.get_live_holders() or stage.holders)
        is_lost = self.is_stage_lost(stage)
        return [
            s
            for s in learners[QUORUM_SIZE - has_holder :]
            if (s.lacks_copy_source if is_lost else s in stalled or copies[s].is_deferred)
            and s.disk_stage != index
            and not s.member.has_unconfirmed_exit
        ]

    def is_surplus_learner(self, server: Server) -> bool:
        return server.member.stage is not None and server in self.list_surplus_learners(server.member.stage)

    def _is_stage_reclaimed(self, stage: StageServers) -> bool:
        """Return whether `stage` has no staying member, and a live holder whose drain has a deadline."""
        has_deadline = any(server.member.drain_deadline is not None for server in stage.get_live_holders())
        return has_deadline and not stage.list_staying_members()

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
        server.version, server.is_verified, server.is_stalled = NO_VERSION, False, False
        server.copy = None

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
