"""Keeps the model that builds batches on this host equal to the job's."""

from collections.abc import Callable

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
    """Calls `on_update` when an update has changed the job's model or its options."""

    def __init__(
        self,
        manifest: JobManifest,
        get_manifest: Callable[[float], JobManifest],
        on_update: Callable[[JobConfig], None],
    ) -> None:
        self._manifest = manifest
        self._get_manifest = get_manifest
        self._on_update = on_update

    def refresh_model(self, timeout_s: float) -> bool:
        """Return whether `on_update` was called. Raises `ModelCodeError` if the code has changed."""
        earlier, current = self._manifest, self._get_manifest(timeout_s)
        if (current.revision or 0) <= (earlier.revision or 0):
            return False
        check_model_code(current)
        self._manifest, job = current, current.config
        if is_changed := (job.model, job.options) != (earlier.config.model, earlier.config.options):
            self._on_update(job)
        return is_changed
