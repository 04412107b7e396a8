"""Keeps the versions that later steps of a replay restore."""

import contextlib
import mmap
import tempfile
from collections.abc import Collection

from msgspec import UNSET

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.revisions import apply_revision
from livestage.protocol.state import StateImage
from livestage.storage.log import LogDamageError, LogReader


def find_restored_versions(log: LogReader, origin_step: int, last_step: int) -> frozenset[int]:
    versions = set()
    for step in range(origin_step + 1, last_step + 1):
        try:
            rollback = log.read_record(step).spec.rollback
        except LogDamageError:
            break  # The replay reports it, unless an earlier step differs.
        if rollback is not None and rollback.version < origin_step:
            raise InvalidInputError(
                f"step {step} restores step {rollback.version}, but the replay starts at step {origin_step}; "
                f"pass a snapshot of step {rollback.version} or earlier, or of step {step} or later. "
                f"With --until-step {step}, one of step {rollback.version} needs no step in between"
            )
        if rollback is not None:
            versions.add(rollback.version)
    return frozenset(versions)


def find_split_steps(log: LogReader, origin_step: int, last_step: int) -> list[int]:
    """No rollback passes one of them."""
    steps: list[int] = []
    with contextlib.suppress(LogDamageError):  # The replay reports it, unless an earlier step differs.
        if (
            apply_revision(log.manifest, log.read_record(last_step).spec.full_plan.revision).split_revision
            is UNSET
        ):
            return steps
    with contextlib.suppress(LogDamageError):
        for step in range(origin_step + 1, last_step + 1):
            if log.read_record(step).spec.full_plan.is_split:
                steps.append(step)
    return steps


class SavedImages:
    """Of one stage, in temporary files."""

    def __init__(self, versions: Collection[int]) -> None:
        self.versions = versions
        self.images: dict[int, StateImage] = {}

    def save_image(self, version: int, image: StateImage) -> None:
        with tempfile.TemporaryFile() as file:
            file.write(image.data)
            file.flush()
            data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        self.images[version] = StateImage(image.descriptor, data)
