"""A value that an earlier release stored as an attribute continues in the buffer of its name."""

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.contract.errors import ContractError
from livestage.protocol.job import LegacyRevision
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import (
    FIRST_BATCHES,
    LATER_BATCHES,
    assert_same_bits,
    create_configured_job,
    run_steps,
    start_successor,
    update_pipeline,
)
from tests.compute.settings_models import Configured


class CountingModel(Configured):
    """The option `owner` names the object whose attribute or buffer counts the calls of `compute_loss`."""

    source_modules = (__name__, *Configured.source_modules)

    def __init__(self, **options):
        super().__init__(**options)
        self.counters = nn.Module()
        if options["owner"] == "buffer":
            self.counters.register_buffer("step_count", torch.tensor(0))
        else:
            self.get_owner().step_count = torch.tensor(0) if options["is_tensor"] else 0

    def get_owner(self):
        return self if self.options["owner"] == "model" else self.counters

    def build_unsplit(self):
        layers = super().build_unsplit()
        del layers[2]
        return layers

    def compute_loss(self, output, batch):
        owner = self.get_owner()
        owner.step_count += 1
        return nn.functional.mse_loss(output, batch["target"]) + owner.step_count * output.square().mean()


@pytest.mark.parametrize("is_successor", [False, True])
@pytest.mark.parametrize("compute_version", [UNSET, 2])
@pytest.mark.parametrize(("owner", "is_tensor"), [("model", False), ("model", True), ("module", False)])
def test_counter_of_the_loss_continues_in_a_buffer(tmp_path, owner, is_tensor, compute_version, is_successor):
    job = create_configured_job(CountingModel, owner=owner, is_tensor=is_tensor)
    pipeline, undisturbed = (LocalPipeline(replace(job, compute_version=compute_version)) for _ in range(2))
    run_steps(FIRST_BATCHES, pipeline, undisturbed)
    if is_successor:
        pipeline = start_successor(tmp_path, pipeline, model=CountingModel, owner="buffer")
    else:
        update_pipeline(pipeline, owner="buffer")
    run_steps(LATER_BATCHES[:1], pipeline, undisturbed)
    update_pipeline(pipeline, 2)
    run_steps(LATER_BATCHES[1:], pipeline, undisturbed)
    assert_same_bits(pipeline, undisturbed, tmp_path)


def test_counter_of_the_loss_is_refused_as_an_attribute():
    job = create_configured_job(CountingModel, is_legacy=True, owner="model", is_tensor=False)
    run_steps(FIRST_BATCHES, pipeline := LocalPipeline(job))
    with pytest.raises(ContractError, match=r"the stored state changes model\.step_count"):
        update_pipeline(pipeline, 1, LegacyRevision(0, {}))
