"""Tries whether a revision can continue from given states."""

from collections.abc import Sequence

from livestage.compute.numerics import activate_profile
from livestage.executor.cores import choose_thread_count, count_usable_cores
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobManifest
from livestage.protocol.state import StateImage
from livestage.replay.executors import ReplayExecutors


def check_images_load(manifest: JobManifest, version: int, images: Sequence[StateImage]) -> None:
    """Raise `InvalidInputError` unless every stage of `manifest` loads its image, as a holder will."""
    activate_profile(choose_thread_count(manifest, count_usable_cores()))
    executors = ReplayExecutors()
    try:
        for stage, image in enumerate(images):
            executor = executors.open_executor(manifest, stage)
            executors.close_executor(stage - 1)  # After the next has opened, so that the template stays.
            try:
                executor.load(image)
            except Exception as error:  # The errors of an executor have no common base class.
                cause = str(error).strip().rpartition("\n")[2]  # Of a traceback, the exception's own line.
                raise InvalidInputError(
                    f"stage {stage} of the current revision cannot load the state of step {version}: {cause}"
                ) from error
    finally:
        for stage in range(len(images)):
            executors.close_executor(stage)
