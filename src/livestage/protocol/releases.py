"""The release whose arithmetic a step gets, and what the manifest of version 0.1 implies."""

import enum
from importlib import import_module

import msgspec
from msgspec import UNSET, UnsetType

from livestage.protocol.job import JobManifest
from livestage.protocol.records import StepSpec


class Release(enum.IntEnum):
    """In order of time."""

    AC6E081 = 0
    """PyTorch's convolutions."""
    R5548648 = 1
    """Differs from `CURRENT` only in a job of version 0.1 whose model seeds a generator at import."""
    CURRENT = 2
    """Of every new step, and of every step whose plan says how it was computed."""


class ReleaseSpec(StepSpec, frozen=True, array_like=True):
    """An argument of an executor. It is never logged or sent to another node."""

    release: Release = Release.CURRENT


class RecordedSpec(ReleaseSpec, frozen=True, array_like=True):
    """Of a step that a holder has completed, possibly under code with fewer checks of the model."""


def select_release(spec: StepSpec, release: Release, is_recorded: bool = False) -> StepSpec:
    if is_recorded:
        return msgspec.structs.replace(RecordedSpec(**msgspec.structs.asdict(spec)), release=release)
    return (
        spec if release is Release.CURRENT else ReleaseSpec(**msgspec.structs.asdict(spec), release=release)
    )


def get_release(spec: StepSpec) -> Release:
    return spec.release if isinstance(spec, ReleaseSpec) else Release.CURRENT


def is_of_first_release(manifest: JobManifest) -> bool:
    return manifest.microbatch_count is UNSET


def resolve_import_seeds(manifest: JobManifest) -> bool | UnsetType:
    """Return the `uses_import_seeds` that gives a job the build of `manifest`."""
    return is_of_first_release(manifest) or manifest.config.uses_import_seeds


def list_releases(initial: JobManifest, spec: StepSpec) -> list[Release]:
    """Return the releases that can have committed `spec`, and that compute it differently."""
    if not initial.config.needs_upgrade or spec.full_plan.revision is not None:
        return [Release.CURRENT]
    releases: list[Release] = import_module("livestage.legacy.releases").list_unmarked_releases(initial, spec)
    return releases
