"""`max_disk_mb` also caps a state that an update enlarges."""

from unittest.mock import Mock

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.protocol.config_files import save_config
from livestage.protocol.revisions import apply_revision, create_revision
from livestage.provisioning.fleet_config import WorkerSettings
from livestage.testbed.cluster import LocalCluster
from livestage.worker.context import StageContext
from tests.commands import run_command
from tests.operations.helpers import commit_batches, create_job
from tests.operations.model import Regressor

pytestmark = pytest.mark.cluster


class PartlyFrozenRegressor(Regressor):
    source_modules = (__name__,)

    def __init__(self, is_frozen=True):
        self.is_frozen = is_frozen

    def build_stage(self, stage, stage_count):
        module = super().build_stage(stage, stage_count)
        max(module.parameters(), key=torch.numel).requires_grad_(not self.is_frozen)
        return module

    def create_optimizer(self, module):
        return torch.optim.AdamW(module.parameters())


def test_update_whose_state_exceeds_max_disk_mb_is_refused(tmp_path):
    """The state grows from under 0.1 MB to over 0.2 MB, and a worker needs 2.2 states."""
    job = replace(create_job(), model=f"{__name__}:PartlyFrozenRegressor")
    settings = WorkerSettings(max_disk_mb=0.3)
    with LocalCluster(tmp_path / "cluster", job, 2, worker_settings=settings) as cluster:
        commit_batches(cluster.client, 2)
        save_config(tmp_path / "job.toml", replace(job, options={"is_frozen": False}))
        assert (
            "max_disk_mb" in run_command("update", tmp_path / "job.toml", cluster=cluster, exit_code=1).stderr
        )


def test_sizes_follow_the_largest_state_of_any_revision():
    job = replace(create_job(), model=f"{__name__}:PartlyFrozenRegressor")
    initial = build_manifest(job)
    assert build_revised_manifest(initial, replace(job, max_lag_steps=2)).grown_state_sizes is UNSET

    revision = create_revision(
        initial, build_revised_manifest(initial, replace(job, options={"is_frozen": False}))
    )
    grown = apply_revision(initial, revision)
    assert grown.state_sizes[0] > 2 * initial.state_sizes[0]
    assert build_revised_manifest(grown, job).state_sizes == grown.state_sizes

    config = Mock(max_disk_mb=1.0)
    context = StageContext(Mock(), Mock(), initial, config, 0, ())
    context.update_state_bytes(revision)
    assert context.spare_disk_bytes == 1e6 - 2 * grown.state_sizes[0]
