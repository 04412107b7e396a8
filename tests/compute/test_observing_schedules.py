"""A scheduler that reads the trained state continues, even if it tolerates the absence of that state."""

import pytest
from torch.optim.lr_scheduler import LambdaLR

from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.protocol.revisions import create_upgraded_manifest, describe_changes
from tests.compute.composed import Composed, create_job, start_pipeline
from tests.compute.revisions import update_pipeline
from tests.support.pipeline_successors import BATCHES, export_successor


def read_with_type_check(optimizer):
    return max(
        (item.get("step", 0) for item in optimizer.state.values() if isinstance(item, dict)), default=0
    )


def read_with_handler(optimizer):
    try:
        return optimizer.state.get(optimizer.param_groups[0]["params"][0])["step"]
    except Exception:
        return 0


READERS = {reader.__name__: reader for reader in (read_with_type_check, read_with_handler)}


class Observed(Composed):
    source_modules = (__name__, *Composed.source_modules)

    def __init__(self, reader, label=0):
        super().__init__(layers=["Dense"] * 3, optimizer="adamw")
        self.reader = reader

    def create_scheduler(self, optimizer):
        return LambdaLR(optimizer, lambda _: 1 / (1 + float(READERS[self.reader](optimizer))))


@pytest.mark.parametrize("change", ["update", "successor", "split"])
@pytest.mark.parametrize("reader", READERS)
def test_schedule_that_reads_the_optimizer_state_continues(tmp_path, reader, change):
    job = create_job(Observed, stage_count=2, reader=reader)
    original, changed = start_pipeline(job), start_pipeline(job)
    for index, batch in enumerate(BATCHES):
        if index == 2 and change == "update":
            changed.job = build_revised_manifest(build_manifest(job), job).config
            update_pipeline(changed, label=1)
        elif index == 2:
            changed = start_pipeline(
                export_successor(changed, tmp_path / "full", 1 if change == "split" else 2)
            )
        assert changed.run_step(batch).loss == original.run_step(batch).loss


def test_schedule_version_alone_is_no_change():
    current = build_manifest(job := create_job(stage_count=1))
    assert describe_changes(current, build_revised_manifest(current, job)) == []


def test_upgrade_has_the_schedule_fixes():
    manifest = build_manifest(create_job(stage_count=1))
    assert create_upgraded_manifest(manifest, manifest, 0).config.has_schedule_fixes
