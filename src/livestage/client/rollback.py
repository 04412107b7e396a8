"""Has the job continue from the images of an earlier step, and train on chosen batches again."""

import contextlib
import secrets
import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from msgspec.structs import replace

from livestage.client.api_client import ApiClient
from livestage.client.errors import ConflictError, UnavailableError
from livestage.client.offer import STATUS_TIMEOUT_S
from livestage.client.peer import Peer
from livestage.protocol.api import RollbackProgress, RollbackRequest
from livestage.protocol.batches import validate_batch
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.state import StateImage
from livestage.protocol.status import ClusterStatus, JobState
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.offers import OFFER_INTERVAL_S
from livestage.transfer.rollback_offers import RollbackServer

ProgressCallback = Callable[[int, int], None]


class UnknownOutcomeError(LivestageError):
    """The rollback has happened completely or not at all, and the leader could not be asked which."""


class RetrainingSkippedError(LivestageError):
    """The rollback has happened, and a later one has skipped its batches that were not trained on yet."""


def check_retrained_steps(client: ApiClient, manifest: JobManifest, ranges: Iterable[range]) -> list[range]:
    """Return the steps of `ranges` whose batches have rows, in order. Raise unless `manifest` accepts all."""
    checked: list[range] = []
    step = 0
    for steps in sorted(ranges, key=lambda steps: steps.start):
        step = max(step, steps.start)
        while step < steps.stop:
            for record, batch in client.get_log_entries(step, steps[-1]):
                step = record.step + 1
                if not record.batch.row_count:
                    continue
                try:
                    validate_batch(batch, manifest.batch_schema)
                except InvalidInputError as error:
                    raise InvalidInputError(
                        f"--retrain: the current revision rejects the batch of step {record.step}: {error}"
                    ) from error
                is_adjacent = checked and checked[-1].stop == record.step
                checked.append(range(checked.pop().start if is_adjacent else record.step, step))
    return checked


def restore_images(
    client: ApiClient,
    version: int,
    images: Sequence[StateImage],
    revision: int,
    retrained_ranges: Sequence[range] = (),
    on_progress: ProgressCallback = lambda ready_count, holder_count: None,
) -> range:
    """Return the step that restored `version`, with the later steps whose queued batches are skipped.

    `revision` is the one that has loaded `images` and accepted the batches. After any exception but
    `UnknownOutcomeError`, including `KeyboardInterrupt`, the job is unchanged.
    """
    status = client.get_status()
    if status.pending_rollback_version is not None:
        raise ConflictError(f"a rollback to step {status.pending_rollback_version} is in progress")
    ranges = tuple((steps.start, steps[-1]) for steps in retrained_ranges)
    request = RollbackRequest(version, 1 + secrets.randbits(52), status.last_rollback_id, revision, ranges)
    try:
        progress = _serve_images(client, request, images, status, on_progress)
    except BaseException:
        if not (progress := _cancel_rollback(client, request, len(status.rollbacks))).step:
            raise
    return range(progress.step, progress.last_skipped_step + 1)


def wait_for_retraining(client: ApiClient, step: int, on_progress: Callable[[int], None]) -> None:
    """Return once all batches of the rollback in `step` are queued, or a job that does not train is full."""
    batch_count, change_time = 0, time.monotonic()
    while True:
        status = client.get_status()
        if later_step := next((other for _, other in status.rollbacks if other > step), None):
            raise RetrainingSkippedError(
                f"the rollback in step {step} was applied, but the rollback in step {later_step} has "
                "skipped those of its --retrain batches that were not trained on yet"
            )
        if not status.retrain_batch_count:
            break
        if status.retrain_batch_count != batch_count:
            batch_count, change_time = status.retrain_batch_count, time.monotonic()
            on_progress(batch_count)
        elif status.state is not JobState.RUNNING and time.monotonic() - change_time > TIMEOUTS.demotion_s:
            return
        time.sleep(OFFER_INTERVAL_S)
    on_progress(0)


def _serve_images(
    client: ApiClient,
    request: RollbackRequest,
    images: Sequence[StateImage],
    status: ClusterStatus,
    on_progress: ProgressCallback,
) -> RollbackProgress:
    with Peer(client.config.tls, status.job_id) as peer:
        server = RollbackServer(peer.environment, request.version, images)
        peer.call(partial(peer.environment.set_message_handler, server.handle_message))
        while not (progress := client.request_rollback(request)).step:
            if progress.failure is not None:
                raise ConflictError(
                    f"the rollback was cancelled: {progress.failure}{peer.describe_connection_errors()}"
                )
            peer.update_addresses(status)
            peer.call(partial(server.send_offers, status, progress.offered_workers))
            on_progress(progress.ready_count, progress.holder_count)
            time.sleep(OFFER_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                status = client.get_status(STATUS_TIMEOUT_S)
    return progress


def _cancel_rollback(client: ApiClient, request: RollbackRequest, earlier_count: int) -> RollbackProgress:
    """Return the final result, which has a step if the commit came first."""
    request = replace(request, is_cancelled=True)
    try:
        try:
            while not ((progress := client.request_rollback(request)).step or progress.failure):
                time.sleep(TIMEOUTS.tick_s)
            return progress
        except (ConflictError, InvalidInputError):  # A later rollback or a trim has ended this attempt.
            if all(
                version != request.version for version, _ in client.get_status().rollbacks[earlier_count:]
            ):
                return RollbackProgress()
            raise
    except (LivestageError, KeyboardInterrupt) as error:
        raise UnknownOutcomeError(
            f"the result of the rollback is unknown: {str(error) or 'interrupted'}. "
            "It happens completely, with its --retrain batches, or not at all; `livestage status` says which"
        ) from error
