"""Decides which key a joining worker's name has. A name has one: storing another revokes the previous one."""

from functools import partial
from typing import NamedTuple

from livestage.coordinator.errors import ConflictError, ResultCallback
from livestage.coordinator.leader.commands import add_settings
from livestage.coordinator.leader.controls import MAX_REVOKED_COUNT
from livestage.coordinator.leader.term import Leader
from livestage.coordinator.transactions import Draft
from livestage.protocol.nodes import MAX_WORKER_COUNT
from livestage.protocol.revocations import get_revoked_name


class EnrollmentRequest(NamedTuple):
    name: str
    key_id: str
    token: str | None
    """The token's name, or `None` if the sender has a worker's certificate for `name` and `key_id`.

    Every replaced key is revoked, so a valid one is newer than the stored one, as after a restore.
    """
    is_listed: bool
    """Whether a worker or a client of the fleet file has `name`."""
    renewed_key_id: str | None = None
    """The sender's key, if `key_id` replaces it in a renewal. It ends with its authority, and is not revoked.

    So the sender can repeat the request, and a renewal does not lengthen the revocation list.
    """


def request_enrollment(request: EnrollmentRequest, leader: Leader, callback: ResultCallback[None]) -> None:
    """Pass `None` once `request.key_id` is stored for the name."""

    def add_enrollment(draft: Draft) -> None:
        settings, refusal = leader.state.settings, _find_refusal(request, leader)
        previous = settings.joined_keys.get(request.name)
        if refusal is None and previous != request.key_id:
            keys = {name: key for name, key in settings.joined_keys.items() if name not in settings.revoked}
            obsolete = () if previous is None or previous == request.renewed_key_id else (previous,)
            revoked = tuple(sorted({*settings.revoked, *obsolete}))
            add_settings(
                draft, leader.state, joined_keys=keys | {request.name: request.key_id}, revoked=revoked
            )
            message = f"{request.name} joined with {request.token or 'its certificate'}"
            message += ", which revoked its previous key" if obsolete else ""
            if request.renewed_key_id is not None:
                message = f"{request.name} replaced its key in a renewal"
            draft.on_applied.append(partial(leader.context.report_incident, "control", message))
        error = None if refusal is None else ConflictError(f"name = {request.name!r}: {refusal}")
        draft.on_applied.append(partial(callback, error))

    is_stored = leader.state.settings.joined_keys.get(request.name) == request.key_id
    if is_stored and _find_refusal(request, leader) is None:
        callback(None)  # Each joined worker asks periodically, which must cost no transaction.
    else:
        leader.controls.request_command(add_enrollment)


def _find_refusal(request: EnrollmentRequest, leader: Leader) -> str | None:
    name, settings, context = request.name, leader.state.settings, leader.context
    previous, worker = settings.joined_keys.get(name), leader.fleet.workers.get(name)
    if name in settings.revoked or request.key_id in settings.revoked:
        return "it is revoked. Choose a new name"
    if previous == request.key_id:
        return None
    if context.coordinator_set.find_endpoint(name) is not None:
        return "a coordinator has it"
    if request.renewed_key_id is not None and previous is not None:  # `is_listed` can be outdated.
        return None if previous == request.renewed_key_id else "a renewal has already given it another key"
    has_unknown_key = request.token and worker and name not in map(get_revoked_name, settings.revoked)
    if request.is_listed or (previous is None and has_unknown_key):
        return (
            "a worker or client of the fleet file has it. Choose another name, or remove it with "
            "`livestage init --update`, and copy coordinator.toml to each coordinator"
        )
    if request.token and (name in leader.fleet.registrations or (worker is not None and worker.is_live)):
        return "a live worker has it. Stop that worker, or choose another name"
    if previous is not None and len(settings.revoked) >= MAX_REVOKED_COUNT:
        return f"it has joined before, and {MAX_REVOKED_COUNT} keys are revoked, the limit. Choose a new name"
    if previous is None and len(settings.joined_keys.keys() - set(settings.revoked)) >= MAX_WORKER_COUNT:
        return f"{MAX_WORKER_COUNT} workers have joined, which is the limit. Revoke those that have left"
    return None
