"""Keeps the model that builds batches on this host equal to the job's."""

from collections.abc import Callable

from livestage.feed.batchers import Batcher
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig, JobManifest


class ModelCodeError(InvalidInputError):
    """Unlike an error of `build_batch`, it rejects no row."""


def check_model_code(manifest: JobManifest) -> None:
    """Raise `ModelCodeError` unless this process has the model code of `manifest`.

    A built-in model is exempt, since its code changes with each release and hosts are upgraded one by one.
    """
    if (model := manifest.config.model).startswith("livestage."):
        return
    # These import PyTorch, which the built-in forecaster's feed avoids.
    from livestage.compute.model import import_model_class
    from livestage.compute.sources import MODEL_CODE_PROBE, compute_code_digest

    if compute_code_digest(import_model_class(model)) != manifest.fingerprint[MODEL_CODE_PROBE]:
        raise ModelCodeError(
            f"revision {manifest.revision or 0} has other model code than this process has for {model!r}, "
            "which may build other batches; start this command again, with that code installed"
        )


class ModelTracker:
    """Gives `batcher` the job's model when an update has changed that or its options."""

    def __init__(
        self,
        manifest: JobManifest,
        get_manifest: Callable[[float], JobManifest],
        batcher: Batcher,
        create_batcher: Callable[[JobConfig], Batcher],
    ) -> None:
        self._manifest = manifest
        self._get_manifest = get_manifest
        self._batcher = batcher
        self._create_batcher = create_batcher

    def refresh_model(self, timeout_s: float) -> bool:
        """Return whether the model was replaced. Raises `ModelCodeError` if the code has changed."""
        earlier, current = self._manifest, self._get_manifest(timeout_s)
        if (current.revision or 0) <= (earlier.revision or 0):
            return False
        check_model_code(current)
        self._manifest, job = current, current.config
        if is_changed := (job.model, job.options) != (earlier.config.model, earlier.config.options):
            if type(updated := self._create_batcher(job)) is not type(self._batcher):
                raise ModelCodeError(f"revision {current.revision} has another kind of model, {job.model!r}")
            self._batcher.copy_model(updated)
            self._batcher.notices.report_once(f"the next batches are those of revision {current.revision}")
        return is_changed
