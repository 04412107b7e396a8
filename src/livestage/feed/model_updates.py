"""Keeps the model that builds batches on this host equal to the job's."""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

from livestage.feed.batcher import Batcher
from livestage.feed.submission import JobRestoredError
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.hash_seed import check_hash_seed
from livestage.protocol.job import JobConfig, JobManifest


class ModelCodeError(InvalidInputError):
    """Unlike an error of `build_batch`, it rejects no row."""


def check_model_code(manifest: JobManifest, earlier: JobManifest | None = None) -> None:
    """Raise `ModelCodeError` unless this process has the model code of `manifest`.

    `earlier` is the manifest whose code it has already imported. The files no longer show what that was.
    A built-in model is exempt, since its code changes with each release and hosts are upgraded one by one.
    """
    if (model := manifest.config.model).startswith("livestage."):
        return
    check_hash_seed(manifest.fingerprint)
    # These import PyTorch, which the built-in forecaster's feed avoids.
    from livestage.compute import sources
    from livestage.compute.manifest import LIBRARY_PROBE_PREFIX
    from livestage.compute.model import import_model_class

    expected = manifest.fingerprint

    def compare_probes(actual: Mapping[str, str]) -> None:
        for probe, value in actual.items():
            is_code = probe == sources.MODEL_CODE_PROBE or probe.startswith(LIBRARY_PROBE_PREFIX)
            if is_code and value != expected.get(probe, value):
                raise ModelCodeError(
                    f"revision {manifest.revision or 0} has other model code ({probe}) than this process has "
                    f"for {model!r}, which may build other batches; start this command again, with that code "
                    "installed"
                )

    compare_probes({} if earlier is None else earlier.fingerprint)
    with _blame_model_code(manifest):
        loaded = {sources.MODEL_CODE_PROBE: sources.compute_code_digest(import_model_class(model))}
    for probe in expected:
        name = probe.removeprefix(LIBRARY_PROBE_PREFIX)
        if name != probe and sources.is_unversioned_library(name):
            loaded[probe] = sources.describe_library(name)
    compare_probes(loaded)


@contextlib.contextmanager
def _blame_model_code(manifest: JobManifest) -> Iterator[None]:
    try:
        yield
    except InvalidInputError as error:
        revision = manifest.revision or 0
        raise ModelCodeError(f"the model of revision {revision} does not load: {error}") from error


def _get_model_identity(manifest: JobManifest) -> tuple[object, ...]:
    """A restored job can give the number of a lost revision to another one."""
    return manifest.config.model, manifest.config.options, manifest.fingerprint


@dataclass
class ModelTracker:
    """Gives `batcher` the job's model when an update has changed that or its options."""

    _manifest: JobManifest
    _get_manifest: Callable[[float], JobManifest]
    _batcher: Batcher
    _create_batcher: Callable[[JobConfig], Batcher]

    def describe_model(self) -> str:
        """Return the job and the revision whose model builds the batches."""
        return f"{self._manifest.job_id}/{self._manifest.revision or 0}"

    def refresh_model(self, timeout_s: float) -> bool:
        """Return whether the job has a new revision. Raises `ModelCodeError` if the code has changed."""
        earlier, current = self._manifest, self._get_manifest(timeout_s)
        number, earlier_number = current.revision or 0, earlier.revision or 0
        if number == earlier_number and _get_model_identity(current) == _get_model_identity(earlier):
            return False
        if number <= earlier_number:
            raise JobRestoredError(
                f"the job no longer has revision {earlier_number}, whose model builds this feed's batches. "
                "Run the feed again once the job is restored"
            )
        check_model_code(current, earlier)
        self._manifest, job = current, current.config
        if (job.model, job.options) != (earlier.config.model, earlier.config.options):
            with _blame_model_code(current):
                updated = self._create_batcher(job)
            if type(updated) is not type(self._batcher):
                raise ModelCodeError(f"revision {current.revision} has another kind of model, {job.model!r}")
            self._batcher.copy_model(updated)
            self._batcher.notices.report_once(f"the next batches are those of revision {current.revision}")
        return True
