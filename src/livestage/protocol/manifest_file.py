"""The keys that `manifest.json` has beside the manifest's fields. Earlier releases wrote none."""

import json
from typing import Any

import msgspec

from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.job import JobManifest

CHECKSUM_KEY = "checksum"
COPY_KEY = "copy"


class CopyRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """What `livestage log copy` wrote into a directory."""

    last_step: int
    initial_snapshot_checksum: bytes | None = None


def encode_manifest(manifest: JobManifest, copy: CopyRecord | None = None) -> bytes:
    document = msgspec.json.decode(msgspec.json.encode(manifest))
    if copy is not None:
        document[COPY_KEY] = msgspec.to_builtins(copy)
    return msgspec.json.format(msgspec.json.encode(document | {CHECKSUM_KEY: _compute_checksum(document)}))


def check_manifest_checksum(document: dict[str, Any], source: str) -> None:
    """Raise if the parsed file has a checksum, and does not match it."""
    if CHECKSUM_KEY in document and document[CHECKSUM_KEY] != _compute_checksum(document):
        raise CorruptDataError(
            f"{source} does not match its checksum; replace it with the manifest.json of another node"
        )


def _compute_checksum(document: dict[str, Any]) -> str:
    fields = {key: value for key, value in document.items() if key != CHECKSUM_KEY}
    return compute_digest(json.dumps(fields).encode()).hex()
