"""Proposes a revision, and applies it once the workers have tried it."""

import secrets
import time
from collections.abc import Callable, Sequence

from livestage.client.api_client import ApiClient
from livestage.client.errors import WaitTimeoutError
from livestage.protocol.job import JobManifest
from livestage.protocol.text import format_names

DEFAULT_UPDATE_TIMEOUT_S = 300.0
_POLL_INTERVAL_S = 0.1


def apply_manifest(
    client: ApiClient,
    manifest: JobManifest,
    timeout_s: float = DEFAULT_UPDATE_TIMEOUT_S,
    on_waiting: Callable[[Sequence[str]], None] = lambda workers: None,
) -> int:
    """Return the first step of the revision `manifest`. `timeout_s` limits the workers' trials.

    After `WaitTimeoutError` or `ConflictError`, the revision was not applied, and will not be.
    """
    attempt_id, deadline, should_apply = secrets.randbits(62), time.monotonic() + timeout_s, False
    while (progress := client.propose_revision(manifest, attempt_id, should_apply)).step is None:
        on_waiting(progress.waiting_workers)
        should_apply = not progress.waiting_workers
        if progress.waiting_workers and time.monotonic() > deadline:
            raise WaitTimeoutError(
                f"{format_names(progress.waiting_workers)} did not load the revision within "
                f"timeout_s={timeout_s:g}; the job is unchanged"
            )
        time.sleep(_POLL_INTERVAL_S)
    return progress.step


def wait_for_checkpoints(client: ApiClient, timeout_s: float) -> bool:
    """Return whether, within `timeout_s`, no holder's restart needs the code of an earlier revision.

    It does not wait for a stage that has halted the job and has no live member.
    """
    deadline = time.monotonic() + timeout_s
    while (status := client.get_status()).is_earlier_revision_needed:
        live_stages = {worker.stage for worker in status.workers if worker.is_live}
        if time.monotonic() > deadline or (status.halt and not live_stages.issuperset(status.halt.stages)):
            return False
        time.sleep(_POLL_INTERVAL_S)
    return True
