"""The sharded model, for tests that need a spare beside a stage with fewer than two holders a shard.

The leader would make that spare a holder, because it raises `holders_per_stage`. The fork server imports a
job's model before it starts any node, so this module removes that increase in the test's cluster only.
"""

from livestage.protocol.job import JobConfig
from tests.faults import model

JobConfig.target_holder_count = property(lambda job: job.holders_per_stage)


class ShardedGatedModel(model.ShardedGatedModel):
    pass
