"""Decides whether a backup may replace what a coordinator has. See journal/backups.md."""

from livestage.coordinator import schema
from livestage.coordinator.consensus.integrity import is_store_intact
from livestage.coordinator.context import Context
from livestage.coordinator.node import Node
from livestage.protocol.backups import RestoreReport
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.text import format_names
from livestage.protocol.witness import NO_WITNESS, Witness


def assess_restore(context: Context, node: Node, values: dict[str, bytes]) -> RestoreReport:
    """`values` are the backup's metadata store."""
    lineage, backup = schema.decode_lineage(values), schema.StoredState.decode(values)
    if not (lineage.witness_key and is_store_intact(values)):
        raise InvalidInputError("values: expected the intact metadata store of a job")
    copy, state = node.copy, node.copy.get_state()
    is_empty = state.tail == 0 and node.log.last_step == 0
    is_restored = (
        copy.lineage.witness_key == lineage.witness_key
        and copy.contains(lineage.position)
        and state.head == backup.head
    )

    def is_covered(witness: Witness) -> bool:
        if not lineage.is_authentic(witness):
            return witness.tail == 0
        return lineage.contains(witness.position, values) or (is_restored and copy.contains(witness.position))

    witnesses = node.witnesses.get_reports()
    newer = {name: witness for name, witness in sorted(witnesses.items()) if not is_covered(witness)}
    unknown_holders = [
        name for name in node.start_gate.list_unknown_holders() if witnesses.get(name) == NO_WITNESS
    ]
    problem = None
    if not (is_empty or is_restored):
        problem = (
            f"{context.name}, or its metadata store, has steps up to {max(state.head, node.log.last_step)} "
            f"and batches up to {state.tail}"
        )
    elif newer:
        newest = max(newer.values(), key=lambda witness: witness.tail)
        problem = (
            f"the disks of {format_names(list(newer))} have newer data, with steps up to {newest.head} and "
            f"batches up to {newest.tail}"
        )
    elif unknown_holders:
        problem = f"the disks of {format_names(unknown_holders)} have a stage of unknown age"
    own_witnesses = (
        [
            copy.lineage.create_witness(0, 0),
            *(Witness(position) for position in copy.lineage.ended_terms),
        ]
        if is_empty and copy.lineage.witness_key
        else []
    )
    revoked = node.revocations.list_reported_entries(lineage.witness_key)
    return RestoreReport(
        job_id=context.manifest.job_id,
        problem=problem,
        is_ready=node.election.has_read_store,
        is_empty=is_empty,
        tail=state.tail,
        has_log=is_restored and node.log.last_step >= backup.head,
        term=node.election.term,
        workers=tuple(sorted(witnesses.keys() - {*context.peer_names})),
        empty_witnesses=tuple(
            {item for item in (*own_witnesses, *witnesses.values()) if not lineage.is_authentic(item)}
            - {NO_WITNESS}
        ),
        coordinator_set=context.coordinator_set,
        fleet_coordinators=() if context.coordinator_set.version else context.config.fleet_coordinators,
        joined_keys=state.settings.joined_keys,
        revoked=tuple(sorted(revoked.union(state.settings.revoked, node.revocations.enforced.entries))),
    )
