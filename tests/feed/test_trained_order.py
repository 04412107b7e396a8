"""`validate` and a new producer give `build_batch` the order of columns that the job is trained on."""

import numpy as np
import pytest
from torch import nn

from livestage.compute.model import PipelineModel
from livestage.feed import steps, used_schemas
from livestage.feed.files.opening import open_source
from livestage.feed.notices import Notices
from livestage.feed.row_batcher import RowBatcher
from livestage.feed.schema import Schema
from livestage.feed.submission import Submitter
from livestage.feed.trained_order import decode_trained_order
from livestage.protocol.batches import decode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json
from tests.feed.receivers import FakeCluster, ValueModel, feed_source


class IndexModel(PipelineModel):
    def build_stage(self, stage, stage_count):
        return nn.Linear(1, 1)

    def create_example_batch(self):
        return {"value": np.zeros((4, 1), np.float32)}

    def build_batch(self, frame):
        return {"value": frame.iloc[:, 1:2].to_numpy(np.float32)}

    def get_inputs(self, batch):
        return batch["value"]

    def compute_loss(self, output, batch):
        return (output * output).mean()


@pytest.fixture
def paths(tmp_path):
    """Two files with the same rows."""
    first, second = tmp_path / "first.csv", tmp_path / "second.csv"
    first.write_text("a,value,b\n" + "".join(f"{20 + i},{i},{40 + i}\n" for i in range(8)))
    second.write_text("value,b,a\n" + "".join(f"{i},{40 + i},{20 + i}\n" for i in range(8)))
    return first, second


def open_rows(path):
    return open_source(path, Schema(), Notices())


@pytest.mark.parametrize("is_fixed", [False, True])
@pytest.mark.parametrize("has_names", [False, True])
def test_other_order_is_replaced_or_refused(paths, monkeypatch, is_fixed, has_names):
    def read_values(model, path):
        batcher = RowBatcher(model, None, Notices())
        batcher.trained_order = decode_trained_order(cluster.get_producer("test").cursor)
        batches = batcher.build_validation_batches(open_rows(path), 0.0, None)
        return [value for batch in batches for value in decode_batch(batch)["value"].ravel().tolist()]

    for module in () if has_names else (steps, used_schemas):
        monkeypatch.setattr(module, "MAX_PACKED_BYTES", 0)
    cluster = FakeCluster()
    if is_fixed:
        batches = steps.FixedBatches(open_rows(paths[0]), RowBatcher(ValueModel(), None, Notices()), 1.0)
        steps.feed_steps(batches, Submitter(cluster, "test", print), 2, str)
    else:
        feed_source(paths[0], cluster)
    assert read_values(IndexModel(), paths[0]) == read_values(ValueModel(), paths[1]) == list(range(8))
    if has_names:
        assert read_values(IndexModel(), paths[1]) == list(range(8))
    else:
        with pytest.raises(InvalidInputError, match=r"second\.csv has another order of its 3 columns"):
            read_values(IndexModel(), paths[1])


@pytest.mark.parametrize("text", [None, "offset 7", '["steps/1",0,4,"job",5]', '["series/1",[3,null]]'])
def test_other_cursors_have_no_order(text):
    assert decode_trained_order(text) is None


@pytest.mark.cluster
def test_commands_adopt_the_order_of_the_latest_batch(paths, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    job = JobConfig(name="order", model=f"{__name__}:IndexModel", stage_count=1, microbatch_count=1)
    with LocalCluster(tmp_path / "cluster", job, 2) as cluster:
        read_json("feed", paths[0], "--wait", cluster=cluster)
        read_json("feed", paths[1], "--wait", cluster=cluster)
        for step_count in (1, 2):
            read_json("feed", paths[1], "--wait", f"--steps={step_count}", cluster=cluster)
        batches = [decode_batch(bytes(batch)) for _, batch in cluster.client.get_log_entries(1, 6)]
        assert np.concatenate([batch["value"] for batch in batches]).ravel().tolist() == 3 * list(range(8))
        assert len({read_json("validate", path, cluster=cluster)["loss"] for path in paths}) == 1
