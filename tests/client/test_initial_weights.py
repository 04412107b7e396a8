"""Which snapshot `log resubmit` accepts for a successor that started from weights."""

import shutil

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from livestage.client import batch_import, resubmission
from livestage.client.batch_import import ImportPolicy
from livestage.client.stopped_job import StoppedJob
from livestage.protocol.errors import InvalidInputError
from livestage.storage.snapshot_check import verify_snapshot
from livestage.storage.snapshots import write_snapshot
from tests.client.job_model import JobModel
from tests.support.snapshot_images import create_image

STEP = 42
SAME, CHANGED, RESIZED = np.float32([[1, 2, 3]]), np.float32([[1, 2, 4]]), np.float32([[1, 2]])


@pytest.mark.parametrize(
    ("tensors", "export_step", "is_accepted"),
    [
        ({"0.weight": RESIZED, "1.weight": RESIZED}, msgspec.UNSET, True),
        ({"0.weight": RESIZED, "1.weight": RESIZED}, STEP, True),
        ({"0.weight": RESIZED, "1.weight": RESIZED}, STEP - 1, False),
        ({"0.weight": SAME, "1.weight": RESIZED}, STEP, True),
        ({"0.weight": SAME, "1.weight": RESIZED}, STEP - 1, False),
        ({"0.weight": CHANGED, "1.weight": RESIZED}, STEP, False),
        ({"other": SAME}, msgspec.UNSET, False),
    ],
)
def test_resized_weights_need_no_tensor_of_the_old_shape(
    tmp_path, monkeypatch, tensors, export_step, is_accepted
):
    """An equal tensor can be a frozen one, so it does not replace the step of the export."""
    snapshot, weights, successor = tmp_path / "full", tmp_path / "weights", JobModel("new")
    write_snapshot(snapshot, STEP, [create_image("0"), create_image("1")], full_state=True)
    safetensors.numpy.save_file(tensors, weights)
    monkeypatch.setattr(resubmission, "download_initial_snapshot", lambda _, path: shutil.copy(weights, path))
    monkeypatch.setattr(resubmission, "_verify_job_snapshot", lambda _, path: verify_snapshot(path))
    monkeypatch.setattr(batch_import, "validate_batch", lambda payload, schema: 1)
    config = msgspec.structs.replace(successor.manifest.config, initial_snapshot=str(weights))
    successor.manifest = msgspec.structs.replace(
        successor.manifest, config=config, initial_snapshot_step=export_step
    )
    old = JobModel("old")
    for number in range(STEP + 1):
        old.append_batch(b"%d" % number, "a")
    old.commit_queue()
    plan = resubmission.plan_resubmission(
        StoppedJob([old.write_directory(tmp_path / "old")], 1), snapshot, ImportPolicy()
    )
    if is_accepted:
        resubmission.submit_batches(successor, plan, lambda *_: None)
    else:
        with pytest.raises(InvalidInputError, match="did not start from the snapshot of step 42"):
            resubmission.submit_batches(successor, plan, lambda *_: None)
    assert successor.payloads == ([b"42"] if is_accepted else [])
