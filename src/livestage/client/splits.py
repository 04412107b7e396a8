"""Gives a running job a new split. `coordinator.leader.splits` describes the protocol."""

import contextlib
import secrets
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from livestage.client.api_client import ApiClient
from livestage.client.errors import ConflictError, UnavailableError, WaitTimeoutError
from livestage.client.offer import count_current_holders
from livestage.client.peer import Peer
from livestage.protocol.api import RevisionProgress, RevisionRequest
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import SplitOffer
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.state import StateImage
from livestage.protocol.text import format_names
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.rollback_offers import RollbackServer

POLL_INTERVAL_S = 0.1

ImageFactory = Callable[[int], Sequence[StateImage]]
"""Returns the new stages' images of the given version, at which the job is held."""
ProgressCallback = Callable[[str, int, int], None]


class SplitResult(NamedTuple):
    step: int
    pause_s: float | None
    """Until every new stage had two holders. `None` if that took longer than the timeout."""


class UnknownSplitError(LivestageError):
    """The split has happened completely or not at all, and the leader could not be asked which."""


def apply_split(
    client: ApiClient,
    manifest: JobManifest,
    create_images: ImageFactory,
    timeout_s: float,
    on_progress: ProgressCallback = lambda *progress: None,
) -> SplitResult:
    """After any exception but `UnknownSplitError`, the job continues with its old revision."""
    request, hold_time = RevisionRequest(manifest, secrets.randbits(62)), time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        try:
            progress = _wait_for_hold(client, request, timeout_s, on_progress)
            hold_time, request = time.monotonic(), replace(request, held_step=progress.held_step)
            if progress.step is None:
                future = pool.submit(create_images, progress.held_step - 1)
                while not wait([future], TIMEOUTS.retry_s).done:
                    client.request_revision(request)  # The leader ends the attempt of a silent client.
                progress = _serve_images(client, request, future.result(), on_progress)
        except BaseException:
            if (progress := _cancel_split(client, request)).step is None:
                raise
    deadline = time.monotonic() + timeout_s
    with contextlib.suppress(LivestageError, KeyboardInterrupt):
        while time.monotonic() < deadline:
            counts = count_current_holders(status := client.get_status())
            on_progress("Loading the new stages", sum(count >= QUORUM_SIZE for count in counts), len(counts))
            if min(counts) >= QUORUM_SIZE or status.head > (progress.step or 0):
                return SplitResult(progress.step or 0, time.monotonic() - hold_time)
            time.sleep(POLL_INTERVAL_S)
    return SplitResult(progress.step or 0, None)


def _wait_for_hold(
    client: ApiClient, request: RevisionRequest, timeout_s: float, on_progress: ProgressCallback
) -> RevisionProgress:
    """Return once the workers have tried the code, and the batches before the split's step have committed."""
    deadline = time.monotonic() + timeout_s
    while not ((progress := client.request_revision(request)).held_step or progress.step):
        request = replace(request, should_apply=request.should_apply or not progress.waiting_workers)
        on_progress("Training on the queue" if request.should_apply else "Loading on the workers", 0, 1)
        if time.monotonic() > deadline:
            cause = "the queued batches did not commit"
            if not request.should_apply:
                cause = f"{format_names(progress.waiting_workers)} did not load the revision"
            raise WaitTimeoutError(f"{cause} within timeout_s={timeout_s:g}")
        time.sleep(POLL_INTERVAL_S)
    return progress


def _serve_images(
    client: ApiClient, request: RevisionRequest, images: Sequence[StateImage], on_progress: ProgressCallback
) -> RevisionProgress:
    digests = tuple(image.descriptor.compute_state_digest() for image in images)
    request, step = replace(request, state_digests=digests), request.held_step
    with Peer(client.config.tls, request.manifest.job_id) as peer:
        server, activity, activity_time = (
            RollbackServer(peer.environment, step, images),
            (0, 0),
            time.monotonic(),
        )
        peer.call(partial(peer.environment.set_message_handler, server.handle_message))

        def send_offers(assignments: dict[str, int]) -> int:
            server.worker_stages |= assignments
            for name, stage in assignments.items():
                peer.environment.send(name, SplitOffer(request.attempt_id, step, stage, digests[stage]))
            return server.request_count

        while (progress := client.request_revision(request)).step is None:
            if not progress.assignments.keys() <= peer.addresses.keys():
                peer.update_addresses(client.get_status())
            request_count = peer.call(partial(send_offers, progress.assignments))
            request = replace(request, stalled_workers=peer.call(server.list_stalled_workers))
            on_progress("Storing the new stages", progress.staged_count, QUORUM_SIZE * len(images))
            if (request_count, progress.staged_count) != activity:
                activity, activity_time = (request_count, progress.staged_count), time.monotonic()
            elif time.monotonic() - activity_time > TIMEOUTS.absence_s:
                raise WaitTimeoutError(
                    f"no worker made progress with a new stage for {TIMEOUTS.absence_s:g} s"
                    f"{peer.describe_connection_errors()}"
                )
            time.sleep(POLL_INTERVAL_S)
    return progress


def _cancel_split(client: ApiClient, request: RevisionRequest) -> RevisionProgress:
    """Return the final result, which has a step if the commit came first."""
    try:
        while (progress := client.request_revision(replace(request, is_cancelled=True))).held_step:
            time.sleep(POLL_INTERVAL_S)
        return progress
    except (ConflictError, UnavailableError, KeyboardInterrupt) as error:
        if not request.held_step:
            return RevisionProgress()
        raise UnknownSplitError(
            f"the result of the update is unknown: {str(error) or 'interrupted'}. It happens completely or "
            "not at all; `livestage status` says which"
        ) from error
