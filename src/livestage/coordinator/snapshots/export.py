"""Runs an export in a child process, and answers its queries from this coordinator's copy of the store."""

import asyncio
import contextlib
import os
import subprocess
import sys
from functools import partial

import msgspec

from livestage.coordinator.api.http import await_callback
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.members import Member
from livestage.coordinator.node import Node
from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import Role
from livestage.protocol.records import CommitRecord
from livestage.protocol.snapshots import DigestsQuery, ExportResult, ExportSources, ExportTask, SourcesQuery
from livestage.transfer.export import rank_stage_sources

_COMMAND = (sys.executable, "-P", "-m", "livestage.client.export_process")
_DECODER = msgspec.json.Decoder(SourcesQuery | DigestsQuery | ExportResult)


async def read_record(coordinator: Coordinator, step: int) -> CommitRecord | None:
    """Return `None` while this coordinator's log cannot give the record."""
    records: list[CommitRecord] = []
    with contextlib.suppress(LivestageError):
        records = await await_callback(partial(coordinator.read_local_commits, step, step))
    return records[0] if records else None


async def run_export(coordinator: Coordinator, task: ExportTask) -> int:
    """Write a full-state snapshot to `task.output`, and return its step."""
    variables = os.environ | {"PYTHONPATH": os.pathsep.join(map(str, sys.path))}
    process = await asyncio.to_thread(
        lambda: subprocess.Popen(
            _COMMAND, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=variables, start_new_session=True
        )
    )

    def exchange_lines(value: object) -> bytes:
        assert process.stdin is not None and process.stdout is not None
        process.stdin.write(msgspec.json.encode(value) + b"\n")
        process.stdin.flush()
        return process.stdout.readline()

    try:
        answer: object = task
        while (line := await asyncio.to_thread(exchange_lines, answer)).endswith(b"\n"):
            match _DECODER.decode(line):
                case SourcesQuery():
                    answer = _collect_sources(coordinator.get_node(), len(task.manifest.stages))
                case DigestsQuery(step=step):
                    record = await read_record(coordinator, step)
                    answer = record and [result.state_digest for result in record.results]
                case ExportResult(step=step, error=None):
                    return step
                case ExportResult(error=error):
                    raise LivestageError(error)
        raise LivestageError("the export process exited without a result")
    except msgspec.DecodeError as error:
        raise LivestageError(f"the export process wrote {line[:200]!r}: {error}") from None
    finally:
        process.kill()
        await asyncio.to_thread(process.communicate)


def list_live_members(node: Node) -> list[Member]:
    live_names = set(node.peers.list_workers())
    return [member for member in node.copy.get_state().members if member.name in live_names]


def _collect_sources(node: Node, stage_count: int) -> ExportSources:
    members = list_live_members(node)
    names: dict[tuple[int | None, Role], list[str]] = {}
    for member in sorted(members, key=lambda member: (member.replica_index, member.name)):
        names.setdefault((member.stage, member.role), []).append(member.name)
    staying = {member.name for member in members if member.drain is None}
    ranked = [
        rank_stage_sources(names.get((stage, Role.HOLDER), ()), names.get((stage, Role.LEARNER), ()), staying)
        for stage in range(stage_count)
    ]
    return ExportSources(node.log.head, ranked, {member.name: member.address for member in members})
