"""Grants the trims of one term, and takes back the `base_step` of one that did not happen.

The leader stores `base_step` before a coordinator renames the snapshot, so that no rollback races with it.
Each later request up to that step is granted without a change, and relies on it too.
"""

from collections.abc import Callable
from typing import NamedTuple

from livestage.coordinator.leader.commands import add_settings
from livestage.coordinator.leader.term import Leader
from livestage.coordinator.transactions import Draft
from livestage.protocol.replication import TrimRequest, TrimResponse


class _Grant(NamedTuple):
    request_id: int
    previous_step: int


class TrimGrants:
    def __init__(self, leader: Leader) -> None:
        self.leader = leader
        self._base_step = leader.state.settings.base_step
        self._sole_grant: _Grant | None = None
        """The request that raised `base_step`, while no other one relies on that."""

    def handle_request(self, request: TrimRequest, respond: Callable[[TrimResponse], None]) -> None:
        leader = self.leader

        def finish_request(refusal: str | None = None) -> None:
            previous_step, self._base_step = self._base_step, leader.state.settings.base_step
            grant = self._sole_grant
            if self._base_step > previous_step:
                self._sole_grant = _Grant(request.request_id, previous_step)
            elif self._base_step < previous_step or (
                grant is not None
                and refusal is None
                and request.request_id != grant.request_id
                and request.base_step > grant.previous_step
            ):
                self._sole_grant = None
            respond(TrimResponse(request.request_id, refusal))

        def add_withdrawal(draft: Draft) -> None:
            if (grant := self._sole_grant) is not None and grant.request_id == request.withdrawn_id:
                add_settings(draft, leader.state, base_step=grant.previous_step)
            draft.on_applied.append(finish_request)

        if request.withdrawn_id is None:
            leader.controls.request_trim(request.base_step, finish_request)
        else:
            leader.controls.request_command(add_withdrawal)
        leader.handle_request()
