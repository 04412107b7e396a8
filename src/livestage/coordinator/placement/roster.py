"""A working copy of the membership, with what the leader has observed of each worker.

The rules in `promotion.py`, `retirement.py` and `planner.py` read a roster, and nothing else.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from livestage.coordinator.members import Member
from livestage.coordinator.votes import REQUIRED_VOTE_COUNT
from livestage.protocol.messages import NO_VERSION, Role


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
    is_copying: bool = False
    """A learner has a copy in progress, which would replace the checkpoint of `base_version`."""
    is_recent_holder: bool = False
    """The worker stopped being a holder so recently that a simultaneous crash of the others is undetected."""
    has_disk_error: bool = False
    is_refused: bool = False
    is_cooling_down: bool = False
    is_stalled: bool = False
    """A learner has made no progress for so long that the stage needs another."""

    @property
    def is_staying(self) -> bool:
        """Whether the stage can count on this member."""
        return self.is_live and self.member.drain is None and not (self.has_disk_error or self.is_stalled)


@dataclass(slots=True)
class StageServers:
    holders: list[Server] = field(default_factory=list)
    learners: list[Server] = field(default_factory=list)
    released: list[Server] = field(default_factory=list)

    def get_group(self, role: Role) -> list[Server]:
        return (
            self.holders if role is Role.HOLDER else self.learners if role is Role.LEARNER else self.released
        )

    def get_live_holders(self) -> list[Server]:
        return [server for server in self.holders if server.is_live]

    def get_staying_holders(self) -> list[Server]:
        return [server for server in self.holders if server.is_staying]

    def is_short_of_holders(self) -> bool:
        return len(self.get_live_holders()) < REQUIRED_VOTE_COUNT


class Roster:
    def __init__(
        self,
        servers: Iterable[Server],
        stage_count: int,
        holders_per_stage: int,
        head: int,
        *,
        version: int = 1,
        unix_s: float = 0.0,
        extra_holders: Mapping[int, int] | None = None,
    ) -> None:
        """`version` is the membership version that the changes will have."""
        self.holders_per_stage = holders_per_stage
        self.head = head
        self.version = version
        self.unix_s = unix_s
        self.extra_holders = extra_holders or {}
        """Holders beyond `holders_per_stage`, for stages that are stuck."""
        self.servers: dict[str, Server] = {}
        self.stages = [StageServers() for _ in range(stage_count)]
        self.recovering_stages: set[int] = set()
        self.events: list[tuple[str, str]] = []
        """What was changed and for which worker, to be logged once it is stored."""
        for server in servers:
            self.add_server(server)

    def add_server(self, server: Server) -> None:
        self.servers[server.member.name] = server
        if server.member.stage is not None:
            self.stages[server.member.stage].get_group(server.member.role).append(server)

    def remove_server(self, server: Server) -> None:
        del self.servers[server.member.name]
        self._leave_stage(server)

    def get_target(self, stage: int) -> int:
        return self.holders_per_stage + self.extra_holders.get(stage, 0)

    def is_halted(self) -> bool:
        return self.head > 0 and not all(stage.get_live_holders() for stage in self.stages)

    def get_adjacent_holders(self, stage: int) -> list[Server]:
        return [server for neighbor in self._get_adjacent_stages(stage) for server in neighbor.holders]

    def is_needed_by_neighbor(self, stage: int) -> bool:
        """Return whether an adjacent stage's only copy may be one that needs this stage's old outputs.

        The promotion rules protect holders, but one that was restarted or demoted is a learner. The votes
        of holders that had already crashed at that time can commit one more step.
        """
        return self.head > 0 and any(
            not neighbor.get_live_holders()
            or any(
                s.member.restart_head >= self.head - 1
                and s.version < self.head
                and (s.is_staying or s.is_recent_holder)
                for s in neighbor.learners
            )
            for neighbor in self._get_adjacent_stages(stage)
        )

    def can_retire(self, holder: Server) -> bool:
        """Return whether two other live holders that are not draining have voted for the head."""
        others = [] if holder.member.stage is None else self.stages[holder.member.stage].get_staying_holders()
        return (
            sum(other is not holder and other.version >= self.head for other in others) >= REQUIRED_VOTE_COUNT
        )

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
            self.update_member(server, None, last_version=NO_VERSION)
        self._make_learner(server, event, stage=stage, epoch=self.version)
        server.version, server.is_verified, server.is_stalled = NO_VERSION, False, False

    def demote_holder(self, server: Server, event: str) -> None:
        self._make_learner(
            server,
            event,
            last_version=server.version,
            restart_head=self.head,
            failure_count=server.member.failure_count + 1,
        )
        server.is_verified, server.is_recent_holder = False, True

    def make_spare(self, server: Server, event: str) -> None:
        self.update_member(
            server,
            event,
            role=Role.SPARE,
            stage=None,
            epoch=self.version,
            last_version=NO_VERSION,
            replica_index=0,
        )

    def _make_learner(self, server: Server, event: str, **changes: Any) -> None:
        self.update_member(
            server,
            event,
            role=Role.LEARNER,
            replica_index=0,
            migration_version=self.version,
            migration_unix_s=self.unix_s,
            **changes,
        )

    def _get_adjacent_stages(self, stage: int) -> list[StageServers]:
        return [self.stages[index] for index in (stage - 1, stage + 1) if 0 <= index < len(self.stages)]

    def _leave_stage(self, server: Server) -> None:
        if server.member.stage is not None:
            self.stages[server.member.stage].get_group(server.member.role).remove(server)
