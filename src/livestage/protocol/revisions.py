"""Job revisions. Every step's plan carries its revision, as a patch of the job's initial manifest.

So views, step records and commit records each say which code and settings compute their step, and a
trimmed log needs no earlier record. See journal/revisions.md.
"""

from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec import UNSET, Struct, UnsetType

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.hash_seed import HASH_SEED_VARIABLE
from livestage.protocol.job import COMPUTE_VERSION, SCHEDULE_VERSION, JobManifest, LegacyRevision
from livestage.protocol.records import Revision
from livestage.protocol.releases import resolve_import_seeds

MAX_PATCH_LENGTH = 8192
MAX_SPLIT_PATCH_LENGTH = 65536
_FIXED_MANIFEST_FIELDS = (
    "format_version",
    "job_id",
    "initial_snapshot_digests",
    "initial_snapshot_checksum",
)
_HISTORY_FIELDS = ("legacy_revision", "initial_options_patch", "batch_revision", "model_revision")
_SPLIT_FIELDS = ("stages", "split_revision")
FIXED_JOB_KEYS = ("seed", "build_version", "initial_snapshot", "untied_parameters")
SPLIT_JOB_KEYS = ("stage_count", "split_points", "stage_layers")


class Proposal(Struct, frozen=True, array_like=True):
    """A revision that workers try. Each attempt has a new id, since an installation can change."""

    proposal_id: int
    revision: Revision
    is_split: bool = False


class ProposalResult(Struct, frozen=True, array_like=True):
    proposal_id: int
    error: str | None


class StagedImage(Struct, frozen=True, array_like=True):
    """An image of a proposed split that a worker has synced."""

    proposal_id: int
    state_digest: bytes


class StoredStage(Struct, frozen=True, array_like=True):
    """Identifies a checkpoint or a split's image on a worker's disk. Each split numbers its own stages."""

    stage: int
    version: int


def select_stored_stage(
    checkpoint: StoredStage | None, split_image: StoredStage | None, split_step: int
) -> StoredStage | None:
    """Return the one that belongs to the split of `split_step`, which is 0 for the job's first stages."""
    if split_image is not None and split_image.version == split_step:
        return split_image
    return checkpoint if checkpoint is not None and checkpoint.version >= split_step else None


def get_revision_number(revision: Revision | None) -> int:
    return 0 if revision is None else revision.number


def apply_revision(initial: JobManifest, revision: Revision | None) -> JobManifest:
    if revision is None:
        return initial
    document = apply_patch(_create_document(initial), msgspec.json.decode(revision.patch))
    return msgspec.convert(document | {"revision": revision.number}, JobManifest)


def create_revision(initial: JobManifest, revised: JobManifest) -> Revision:
    """Raises `InvalidInputError` if `revised` changes what no revision can."""
    check_fixed_values(initial, revised, _FIXED_MANIFEST_FIELDS)
    check_fixed_values(initial.config, revised.config, FIXED_JOB_KEYS)
    changes = _create_patch(_create_document(initial), _create_document(revised))
    patch = msgspec.json.encode(changes).decode()
    max_length = MAX_PATCH_LENGTH if revised.split_revision is UNSET else MAX_SPLIT_PATCH_LENGTH
    if len(patch) > max_length:
        raise InvalidInputError(
            f"the differences from the initial job take {len(patch)} characters, and the limit is "
            f"{max_length}; move large options into the model's code"
        )
    return Revision(revised.revision or 0, patch)


def check_split_kept(current: JobManifest, revised: JobManifest) -> None:
    """Raise if `revised` has other stages, although it has no new split."""
    if not revised.has_new_split:
        check_fixed_values(current.config, revised.config, SPLIT_JOB_KEYS)
        check_fixed_values(current, revised, _SPLIT_FIELDS)


def describe_legacy_revision(current: JobManifest, options: dict[str, Any]) -> LegacyRevision | UnsetType:
    """Return the `legacy_revision` of a revision that follows `current` with its code and with `options`."""
    if not current.config.has_compute_fixes:
        number, legacy_options = current.revision or 0, current.config.options
    elif (legacy := current.legacy_revision) is not UNSET:
        number, legacy_options = legacy.number, apply_patch(current.config.options, legacy.options_patch)
    else:
        return UNSET
    return LegacyRevision(number, _create_patch(options, legacy_options))


def create_upgraded_manifest(initial: JobManifest, current: JobManifest, hash_seed: int) -> JobManifest:
    """Return the revision after `current` that has this release's `compute_version`, and the same model."""
    config, replace = current.config, msgspec.structs.replace
    first_options = (
        UNSET if initial.config.has_compute_fixes else _create_patch(config.options, initial.config.options)
    )
    return replace(
        current,
        config=replace(
            config,
            compute_version=COMPUTE_VERSION,
            schedule_version=SCHEDULE_VERSION,
            uses_import_seeds=resolve_import_seeds(current),
        ),
        fingerprint=current.fingerprint
        | {HASH_SEED_VARIABLE: current.fingerprint.get(HASH_SEED_VARIABLE, str(hash_seed))},
        microbatch_count=current.microbatch_count or config.microbatch_count,
        revision=(current.revision or 0) + 1,
        legacy_revision=describe_legacy_revision(current, config.options),
        initial_options_patch=first_options or UNSET,
        batch_revision=get_batch_revision(current),
    )


def get_batch_revision(manifest: JobManifest) -> int:
    """Return a revision that builds the batches of `manifest`. The revision of an upgrade changes none."""
    if manifest.batch_revision is not UNSET:
        return manifest.batch_revision
    legacy, revision = manifest.legacy_revision, manifest.revision or 0
    is_upgrade = legacy is not UNSET and not legacy.options_patch and revision == legacy.number + 1
    return revision - 1 if is_upgrade else revision


def get_model_revision(manifest: JobManifest) -> int:
    """Return a revision since which the model's code and options are those of `manifest`."""
    return get_batch_revision(manifest) if manifest.model_revision is UNSET else manifest.model_revision


def check_fixed_values(old: object, new: object, names: tuple[str, ...]) -> None:
    for name in names:
        if (value := getattr(new, name)) != (expected := getattr(old, name)):
            raise InvalidInputError(
                f"{name} = {value!r:.200}: the job has {expected!r:.200}, and only a successor job changes it"
            )


def describe_changes(old: JobManifest, new: JobManifest) -> list[str]:
    """Return one line for each job key, fingerprint probe and batch tensor that differs."""
    documents: list[dict[str, Any]] = [
        _create_document(item) | dict.fromkeys((*_HISTORY_FIELDS, *_SPLIT_FIELDS, "grown_state_sizes"))
        for item in (old, new)
    ]
    for document in documents:  # It matters only to a revision that has other changes.
        document["config"].pop("schedule_version", None)
    return list(_iterate_changes("", *documents))


def _iterate_changes(path: str, old: Any, new: Any) -> Iterator[str]:
    if isinstance(old, dict) and isinstance(new, dict):
        for key in old | new:
            yield from _iterate_changes(f"{path}{key}.", old.get(key), new.get(key))
    elif (old_text := _encode_value(old)) != (new_text := _encode_value(new)):
        yield f"{path[:-1]}: {old_text} -> {new_text}"


def _create_document(manifest: JobManifest) -> dict[str, Any]:
    document: dict[str, Any] = msgspec.json.decode(msgspec.json.encode(manifest))
    document.pop("revision", None)
    return document


def _encode_value(value: Any) -> str:
    """Unlike `==`, the text tells 1 from 1.0 and true."""
    return msgspec.json.encode(value).decode()


def _create_patch(old: dict[str, Any], new: dict[str, Any]) -> dict[str, Any]:
    """For each changed key, a patch has `[value]`, `[]` for a deletion, or the patch of a nested object."""
    patch: dict[str, Any] = {key: [] for key in old if key not in new}
    for key, value in new.items():
        if key in old and _encode_value(old[key]) == _encode_value(value):
            continue
        patch[key] = [value]
        if isinstance(value, dict) and isinstance(old.get(key), dict):
            nested = _create_patch(old[key], value)
            # Model code can depend on the order of its options.
            if _encode_value(apply_patch(old[key], nested)) == _encode_value(value):
                patch[key] = nested
    return patch


def apply_patch(document: dict[str, Any], patch: dict[str, Any]) -> dict[str, Any]:
    result = dict(document)
    for key, change in patch.items():
        if isinstance(change, dict):
            result[key] = apply_patch(document[key], change)
        elif change:
            result[key] = change[0]
        else:
            del result[key]
    return result
