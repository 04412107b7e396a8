"""`max_disk_mb` also caps a state that an update enlarges."""

import pytest
import torch
from msgspec.structs import replace

from livestage.protocol.config_files import save_config
from livestage.provisioning.fleet_config import WorkerSettings
from livestage.testbed.cluster import LocalCluster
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a revision keeps the first `state_bytes`")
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
