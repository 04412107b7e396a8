"""The keys that `manifest.json` has beside the manifest's fields. Earlier releases wrote none."""

import json
from typing import Any

import msgspec

from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.job import JobManifest

CHECKSUM_KEY = "checksum"
COPIED_STEP_KEY = "copied_step"
"""In a log that `livestage log copy` wrote, its last step."""


def encode_manifest(manifest: JobManifest, copied_step: int | None = None) -> bytes:
    document = msgspec.json.decode(msgspec.json.encode(manifest))
    if copied_step is not None:
        document[COPIED_STEP_KEY] = copied_step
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
