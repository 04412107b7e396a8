"""Releases a replaced holder between two steps. See journal/source-switching.md.

A release discards the leaver's vote and streams of the running step. A new holder that has only just voted
for the head would have to run that whole step before it could commit.
"""

from livestage.coordinator.context import Context
from livestage.coordinator.placement import retirement
from livestage.coordinator.placement.roster import Roster, Server
from livestage.protocol.messages import Role

STEP_BOUNDARY_S = 0.1
"""A step that has run for no longer than this does not defer a release."""
MAX_DEFERRAL_S = 10.0


class ReleaseTiming:
    def __init__(self, context: Context) -> None:
        self.step_start_s: float | None = None
        """When the step after the head became the next to commit, or `None` while it may not run."""
        self._context = context
        self._drain_start_s: dict[str, float] = {}
        self._deferral_end_s: dict[str, float] = {}

    def release_servers(self, roster: Roster) -> None:
        """Release leavers. A deferral lasts no longer than the drain had already waited."""
        now_s = self._context.get_time()
        names = [s.member.name for stage in roster.stages for s in stage.holders if s.member.drain]
        self._drain_start_s = {name: self._drain_start_s.get(name, now_s) for name in names}
        self._deferral_end_s = {name: end_s for name, end_s in self._deferral_end_s.items() if name in names}
        is_step_running = self.step_start_s is not None and now_s - self.step_start_s > STEP_BOUNDARY_S

        def should_defer(server: Server) -> bool:
            if server.member.role is not Role.HOLDER or not retirement.can_stay(server, roster):
                return False
            name = server.member.name
            end_s = now_s + min(MAX_DEFERRAL_S, now_s - self._drain_start_s[name])
            return is_step_running and now_s < self._deferral_end_s.setdefault(name, end_s)

        retirement.release_servers(roster, should_defer)
