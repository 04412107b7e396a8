"""A `Workload` as a livestage model."""

from benchmarks.peers import workload
from livestage.compute.model import PipelineModel


class WorkloadModel(PipelineModel):
    source_modules = (__name__, workload.__name__)

    def __init__(self, **options):
        self.workload = workload.Workload(**options)

    def build_stage(self, stage, stage_count):
        return workload.build_stage(self.workload, stage, stage_count)

    def create_example_batch(self):
        return workload.create_batch(self.workload, 0)

    def get_inputs(self, batch):
        return batch["history"]

    def compute_loss(self, output, batch):
        return workload.compute_loss(output, batch["target"])

    def create_optimizer(self, module):
        return workload.create_optimizer(self.workload, module.parameters())
