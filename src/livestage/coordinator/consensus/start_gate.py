"""Decides when a coordinator that has started has heard enough workers to know that its disk is not old.

Only workers' reports or an operator open the gate. Time never does: it only lets more workers report.
"""

import math
from typing import NamedTuple

from livestage.coordinator.consensus.peers import MAX_REGISTRATION_COUNT, WORKER_TIMEOUT_S, Peers
from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.context import Context
from livestage.protocol.text import format_names, format_stages
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.witness import NO_WITNESS, Witness


class _Report(NamedTuple):
    witness: Witness
    disk_stage: int | None


_EMPTY_DISK = _Report(NO_WITNESS, None)


class StartGate:
    def __init__(self, context: Context, peers: Peers, copy: StoreCopy) -> None:
        self.is_overridden = False
        """Set by `livestage start` and `livestage history choose`."""
        self._context = context
        self._peers = peers
        self._copy = copy
        self._reports: dict[str, _Report] = {}
        self._opening_time = math.inf

    def record_report(self, worker: str, witness: Witness, disk_stage: int | None) -> None:
        """The caller has compared `witness` with the copy."""
        if worker in self._reports or len(self._reports) < MAX_REGISTRATION_COUNT:
            self._reports[worker] = _Report(witness, disk_stage)

    def has_sufficient_reports(self) -> bool:
        if self.is_overridden or self._has_heard_everyone():
            return True
        has_most_members = self._has_heard_most_members()
        if not has_most_members and self._list_unheard_stages():
            self._opening_time = math.inf
            return False
        has_all_peers = len(self._peers.heartbeats) == len(self._context.peer_names)
        # The only witness of the last transaction can be a worker that boots a little later.
        delay_s = WORKER_TIMEOUT_S if has_most_members or has_all_peers else TIMEOUTS.trend_s
        now_time = self._context.get_time()
        self._opening_time = min(self._opening_time, now_time + delay_s)
        return now_time >= self._opening_time

    def describe_wait(self) -> str:
        name, workers = self._context.name, format_names(self._list_unheard_workers())
        if not self._copy.lineage.is_new:
            stages = self._list_unheard_stages()
            unheard = f", and has heard none that has {format_stages(stages)}" if stages else ""
            return (
                f"{name} has started, and waits for the workers to confirm that its disk is not old"
                f"{unheard}. Start {workers or 'them'}. If they are gone for good and the coordinators' "
                "disks are current, run `livestage recover` or `livestage start`"
            )
        reason = f"waits for the workers to confirm that there is none. Start {workers}"
        if not workers:
            reason = "its configuration lists no workers that could confirm that there is none"
        if holders := self.list_unknown_holders():
            reason = f"the disks of {format_names(holders)} have a stage. Restore the coordinators' disks"
        return f"{name} has no job on its disk, and {reason}. If the job is new, run `livestage start`"

    def _get_member_stages(self) -> dict[str, int | None]:
        state = self._copy.get_state()
        return {m.name: m.stage for m in state.members if m.name not in state.settings.revoked}

    def _get_known_workers(self) -> set[str]:
        """A copy can precede the registration of any worker, even if it has batches."""
        is_incomplete = self._copy.lineage.is_new or not self._copy.get_state().members
        listed = set(self._context.config.workers) if is_incomplete else set()
        return listed.difference(self._copy.get_state().settings.revoked).union(self._get_member_stages())

    def _list_unheard_workers(self) -> list[str]:
        return sorted(self._get_known_workers() - self._reports.keys())

    def list_unknown_holders(self) -> list[str]:
        """A worker of version 0.1, or one whose witness file is damaged, has a stage and no witness."""
        if self._copy.get_state().members:
            return []
        return sorted(name for name, report in self._reports.items() if report.disk_stage is not None)

    def _has_heard_everyone(self) -> bool:
        is_unconfirmed = self._list_unheard_workers() or self.list_unknown_holders()
        return bool(self._get_known_workers()) and not is_unconfirmed

    def _has_heard_most_members(self) -> bool:
        """A member whose disk is empty is no evidence, and has none to withhold."""
        stages = self._get_member_stages()
        names = {name for name, stage in stages.items() if stage is not None} or set(stages)
        names = {name for name in names if self._reports.get(name) != _EMPTY_DISK}
        return 2 * len(names & self._reports.keys()) > len(names)

    def _list_unheard_stages(self) -> list[int]:
        """A former member does not count if the copy shows that its disk is out of date."""
        stages, head = self._get_member_stages(), self._copy.get_state().head
        heard_stages = {
            report.disk_stage
            for name, report in self._reports.items()
            if stages.get(name) == report.disk_stage or report.witness.head >= head
        }
        return [stage for stage in range(self._copy.count_stages()) if stage not in heard_stages]
