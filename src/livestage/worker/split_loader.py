"""Downloads and syncs the image of a stage of a new split, beside the worker's own files.

    none -> downloading -> writing -> staged        The end of the proposal, or a new stage, ends each.

The view of the split's commit gives the worker that stage, and the claim makes the file its checkpoint.
"""

from dataclasses import dataclass

from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import ObjectKind, ReadResponse, SplitOffer, View
from livestage.protocol.revisions import ProposalResult, StagedImage, StoredStage
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.checkpoint_writer import write_checkpoint_file
from livestage.storage.checkpoints import CheckpointHeader
from livestage.storage.files import TEMPORARY_SUFFIX
from livestage.storage.worker_disk import get_split_path
from livestage.transfer.download import ObjectDownload
from livestage.transfer.reader import RangeReader
from livestage.transfer.window import ReadPriority
from livestage.worker.actions import DeleteFiles, DiskTask, Outbox


@dataclass(eq=False)
class WriteSplitImage(DiskTask):
    offer: SplitOffer
    data: memoryview

    def run(self, file_system: FileSystem) -> None:
        offer, image = self.offer, StateImage(describe_state(self.data), self.data)
        if image.descriptor.compute_state_digest() != offer.state_digest:
            raise CorruptDataError("the downloaded image has a wrong digest")
        header = CheckpointHeader(offer.stage, offer.step, image.descriptor)
        path = get_split_path(offer.stage, offer.step)
        write_checkpoint_file(file_system, path, header, image, None, lambda: self.is_cancelled)


class SplitLoader:
    def __init__(self, outbox: Outbox) -> None:
        self.staged_image: StagedImage | None = None
        self.stored_image: StoredStage | None = None
        """The synced file, which an earlier process may have written."""
        self.failure: ProposalResult | None = None
        self._outbox = outbox
        self._offer: SplitOffer | None = None
        self._reader: RangeReader | None = None
        self._download: ObjectDownload | None = None
        self._downloaded: list[memoryview] = []

    def handle_offer(self, sender: str, offer: SplitOffer, view: View | None) -> None:
        """Only the first offer counts, since a commit that relies on its image can be in flight."""
        if view is None or view.proposal is None or view.proposal.proposal_id != offer.proposal_id:
            return
        if self._offer is None:
            self._offer, self._reader = offer, RangeReader(self._outbox, offer.stage)
            self._reader.priority = ReadPriority.CRITICAL
            self._download = ObjectDownload(
                self._reader, ObjectKind.STATE, offer.step, self._downloaded.append, offer.state_digest
            )
        if offer == self._offer and self._download is not None:
            self._download.add_source(sender)

    def handle_response(self, sender: str, response: ReadResponse) -> None:
        if self._reader is not None and self._offer is not None:
            self._reader.handle_response(sender, response)
            if self._downloaded:
                self._reader = self._download = None
                self._outbox.start_task(WriteSplitImage(self._offer, self._downloaded.pop()))

    def finish_write(self, task: WriteSplitImage, error: Exception | None) -> None:
        offer = task.offer
        if error is None:
            self.staged_image = StagedImage(offer.proposal_id, offer.state_digest)
            self.stored_image = StoredStage(offer.stage, offer.step)
        else:
            self.failure = ProposalResult(offer.proposal_id, f"it cannot store stage {offer.stage}: {error}")

    def handle_view(self, view: View) -> None:
        """Call it after a change of the stage. No commit uses the image once a view lacks its proposal."""
        offer = self._offer
        if offer is not None and (view.proposal is None or view.proposal.proposal_id != offer.proposal_id):
            self.reset()
            path = get_split_path(offer.stage, offer.step)
            self._outbox.start_task(DeleteFiles([path, path + TEMPORARY_SUFFIX]))

    def reset(self) -> None:
        """The file stays, for the claim that follows a change of the stage to adopt or delete."""
        if self._download is not None:
            self._download.cancel()
        self._outbox.cancel_tasks(WriteSplitImage)
        self.staged_image = self.stored_image = self.failure = None
        self._offer = self._reader = self._download = None
