"""Tries whether a revision can continue from given states."""

import contextlib
from collections.abc import Sequence

from livestage.compute.numerics import activate_profile
from livestage.executor.cores import choose_thread_count, count_usable_cores
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobManifest
from livestage.protocol.state import StateImage
from livestage.replay.executors import open_executor


def check_images_load(manifest: JobManifest, version: int, images: Sequence[StateImage]) -> None:
    """Raise `InvalidInputError` unless every stage of `manifest` loads its image, as a holder will."""
    activate_profile(choose_thread_count(manifest, count_usable_cores()))
    for stage, image in enumerate(images):
        with contextlib.ExitStack() as stack:
            try:
                open_executor(stack, manifest, stage).load(image)
            except Exception as error:  # Model code can raise any type.
                raise InvalidInputError(
                    f"stage {stage} of the current revision cannot load the state of step {version}: {error}"
                ) from error
