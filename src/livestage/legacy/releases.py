"""Which release's arithmetic computed a committed step, where the log does not say.

Release 5548648 changed the rounding of convolutions, and ac6e081 the seeds of a build, without a mark in the
log. A job that an earlier release started can have steps of each. Only their digests tell them apart, so
whoever repeats such a step tries the releases that can have committed it.
"""

from msgspec import UNSET

from livestage.protocol.job import JobManifest
from livestage.protocol.records import LossMode, StepSpec
from livestage.protocol.releases import Release, is_of_first_release


def list_unmarked_releases(initial: JobManifest, spec: StepSpec) -> list[Release]:
    """Return the releases that can have committed `spec`, of revision 0, and that compute it differently."""
    # Release 5548648 introduced `training_mode` and revisions.
    is_old_job = initial.config.training_mode is UNSET and not initial.config.has_compute_fixes
    if not is_old_job or spec.loss_mode is LossMode.MICROBATCH_MEAN:
        return [Release.CURRENT]
    return list(Release) if is_of_first_release(initial) else [Release.AC6E081, Release.CURRENT]
