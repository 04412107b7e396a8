"""Keeps an etcd member from starting beside a majority that has forgotten its log.

Raft would elect it, and it could commit nothing. See journal/bugs/etcd-member-returns-after-restore.md.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from livestage.coordinator.stores.base import StoreUnavailableError
from livestage.coordinator.stores.etcd_comparison import PROBE_TIMEOUT_S
from livestage.coordinator.stores.etcd_gateway import EtcdGateway
from livestage.protocol.errors import LivestageError
from livestage.protocol.nodes import StoreConfig
from livestage.provisioning.etcd_config import read_data_directory

_LENGTH_BYTES = 8
_ENTRY_RECORD_TYPE = 2
_RECORD_TYPE_FIELD, _RECORD_DATA_FIELD, _ENTRY_TERM_FIELD = 1, 3, 2


class _Header(Struct):
    raft_term: str


class _RangeResponse(Struct):
    header: _Header


def check_member_start(directory: Path, store: StoreConfig) -> None:
    """Raise if the running members have a leader whose term is below that of this member's last entry.

    A majority elected the leader of that entry, so no majority with intact disks confirms an earlier one.
    """
    term = asyncio.run(_read_confirmed_term(store))
    if term and term < (own_term := _read_last_term(read_data_directory(directory))):
        raise LivestageError(
            f"this etcd member has entries of raft term {own_term}, but the others run in term {term}: they "
            "were restored from old images or created anew, and it would stop the job. Replace it with "
            "`livestage change-coordinators --replace-etcd`"
        )


async def _read_confirmed_term(store: StoreConfig) -> int:
    """Return 0 unless a member serves a linearizable read."""
    gateway = EtcdGateway(store)

    async def read_term(endpoint: str) -> int:
        with contextlib.suppress(StoreUnavailableError):
            request = {"key": b"\0"}
            reply = await gateway.post_request(endpoint, "kv/range", request, _RangeResponse, PROBE_TIMEOUT_S)
            return int(reply.header.raft_term)
        return 0

    try:
        return max(await asyncio.gather(*map(read_term, gateway.endpoints)))
    finally:
        await gateway.close()


def _read_last_term(data_directory: Path) -> int:
    """Return the term of the last entry in the write-ahead log, or 0. etcd itself reports any damage."""
    for path in sorted(data_directory.glob("member/wal/*.wal"), reverse=True):
        try:
            data = path.read_bytes()
        except OSError:
            return 0
        for start, end in reversed(list(_iterate_record_extents(data))):
            with contextlib.suppress(KeyError, ValueError):
                numbers, strings = _decode_fields(memoryview(data)[start:end])
                if numbers[_RECORD_TYPE_FIELD] == _ENTRY_RECORD_TYPE:
                    return _decode_fields(strings[_RECORD_DATA_FIELD])[0][_ENTRY_TERM_FIELD]
    return 0


def _iterate_record_extents(data: bytes) -> Iterator[tuple[int, int]]:
    """The low seven bytes before a record have its size. It is padded to eight, and zeros end the file."""
    start = _LENGTH_BYTES
    while size := int.from_bytes(data[start - _LENGTH_BYTES : start - 1], "little"):
        yield start, start + size
        start += size + -size % _LENGTH_BYTES + _LENGTH_BYTES


def _decode_fields(data: memoryview) -> tuple[dict[int, int], dict[int, memoryview]]:
    """Return a protocol buffer's integers and byte strings by field number. The records have no others."""
    numbers, strings = {}, {}
    while data:
        tag, data = _decode_integer(data)
        value, data = _decode_integer(data)
        if tag & 7:
            strings[tag >> 3], data = data[:value], data[value:]
        else:
            numbers[tag >> 3] = value
    return numbers, strings


def _decode_integer(data: memoryview) -> tuple[int, memoryview]:
    size = [byte < 0x80 for byte in data[:10]].index(True) + 1
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(data[:size])), data[size:]
