"""The revocations that an operator's directory records, so that a restore of an older backup keeps them."""

import os
from collections.abc import Iterable
from pathlib import Path

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import ClientConfig
from livestage.storage.files import sync_paths


def read_recorded_revocations(config: ClientConfig, job_id: str) -> set[str]:
    path = _get_record_path(config, job_id)
    try:
        return {entry.name for entry in os.scandir(path) if not entry.name.startswith(".")}
    except FileNotFoundError:
        return set()
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the revoked names: {error.strerror}") from None


def record_revocations(config: ClientConfig, job_id: str, entries: Iterable[str]) -> None:
    """Each entry is an empty file, so that no crash or concurrent command leaves a part of a name."""
    if added := {entry for entry in entries if "/" not in entry} - read_recorded_revocations(config, job_id):
        (path := _get_record_path(config, job_id)).mkdir(exist_ok=True)
        for entry in added:
            (path / entry).touch()
        sync_paths([path, path.parent])


def _get_record_path(config: ClientConfig, job_id: str) -> Path:
    return Path(config.tls.certificate).parent / f"revoked-{job_id}"
