"""The client that programs use: the HTTP API, and the file transfers that are built on it.

Each transfer is imported by its method, so that a short command does not load the transport and storage.
"""

import os
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from livestage.client.api_client import ApiClient
from livestage.protocol.paths import parse_local_path
from livestage.protocol.validation import ValidationResult

if TYPE_CHECKING:
    from livestage.client.inference.runner import BatchSupplier
    from livestage.client.prediction import Prediction


class Client(ApiClient):
    """An operator's or producer's handle on one cluster. It is thread-safe and imports no PyTorch."""

    def export_snapshot(self, output: str | os.PathLike[str], **options: Any) -> int:
        """Write one committed step to a safetensors file, and return that step.

        `options` are those of `livestage.client.export.export_snapshot`.
        """
        from livestage.client.export import export_snapshot

        return export_snapshot(self, parse_local_path(output, "output"), **options)

    def validate_model(
        self, batches: "BatchSupplier", name: str = "validation", **options: Any
    ) -> ValidationResult:
        """Run `batches` through one committed step in evaluation mode, and add the result to curve `name`.

        `options` are those of `livestage.client.validation.validate_model`.
        """
        from livestage.client.validation import validate_model

        return validate_model(self, batches, name, **options)

    def predict(self, batches: "BatchSupplier", **options: Any) -> "Prediction":
        """Run `batches` through one committed step in evaluation mode. Return the outputs and that step.

        `options` are those of `livestage.client.prediction.predict_batches`.
        """
        from livestage.client.prediction import predict_batches

        return predict_batches(self, batches, **options)

    def copy_log(
        self, output_directory: str | os.PathLike[str], on_progress: Callable[[int, int], None] | None = None
    ) -> int:
        """Write a self-contained log up to the head, and return the head.

        `on_progress` receives the steps copied and the total.
        """
        from livestage.client.log_transfer import copy_log

        return copy_log(self, parse_local_path(output_directory, "output_directory"), on_progress)

    def trim_log(
        self, snapshot: str | os.PathLike[str], on_progress: Callable[[int, int], None] | None = None
    ) -> int:
        """Replace the log's start by a full-state `snapshot`, and return the first step that remains.

        `on_progress` receives the number of coordinators that are done, and the total.
        """
        from livestage.client.log_transfer import trim_log

        return trim_log(self, parse_local_path(snapshot, "snapshot"), on_progress)
