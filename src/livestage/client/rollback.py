"""Has the job continue from the images of an earlier step, and submits chosen batches again."""

import contextlib
import secrets
import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError, WaitTimeoutError
from livestage.client.offer import STATUS_TIMEOUT_S
from livestage.client.peer import Peer
from livestage.protocol.api import RollbackRequest
from livestage.protocol.state import StateImage
from livestage.transfer.offers import OFFER_INTERVAL_S
from livestage.transfer.rollback_offers import RollbackServer

DEFAULT_ROLLBACK_TIMEOUT_S = 300.0


def restore_images(
    client: ApiClient,
    version: int,
    images: Sequence[StateImage],
    timeout_s: float = DEFAULT_ROLLBACK_TIMEOUT_S,
    on_progress: Callable[[int, int], None] = lambda sent_bytes, total_bytes: None,
) -> range:
    """Return the step that restored `version`, with the later steps whose queued batches are skipped.

    `timeout_s` limits the time without a read. If the call fails, the leader cancels a pending rollback.
    """
    status, total_bytes = client.get_status(), sum(len(image.data) for image in images)
    request = RollbackRequest(version, 1 + secrets.randbits(52), status.last_rollback_id)
    server: RollbackServer | None = None
    with Peer(client.config.tls, status.job_id) as peer:
        while not (progress := client.request_rollback(request)).step:
            if server is None and progress.spec is not None:
                server = RollbackServer(peer.environment, progress.spec, images)
                peer.call(partial(peer.environment.set_message_handler, server.handle_message))
            if server is not None:
                if time.monotonic() - max(server.read_times) > timeout_s:
                    raise WaitTimeoutError(
                        f"not every holder loaded step {version} within timeout_s = {timeout_s:g}"
                        f"{peer.describe_connection_errors()}. Status: {status.summary}"
                    )
                peer.update_addresses(status)
                peer.call(partial(server.send_offers, status))
                on_progress(min(server.sent_bytes, total_bytes), total_bytes)
            time.sleep(OFFER_INTERVAL_S)
            with contextlib.suppress(UnavailableError):
                status = client.get_status(STATUS_TIMEOUT_S)
    return range(progress.step, progress.last_skipped_step + 1)


def retrain_steps(client: ApiClient, steps: Iterable[int], producer: str) -> int:
    """Submit the logged batches of `steps` again, as a new `producer`. Return their number."""
    sequence = 0
    for step in steps:
        ((record, batch),) = client.get_log_entries(step, step)
        if record.batch.row_count:
            sequence += 1
            client.submit_batch(batch, producer, sequence, timeout_s=None)
    return sequence
