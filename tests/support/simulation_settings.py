"""Settings of simulated fleets."""

from dataclasses import replace

from tests.simulation.executor import ModelShape
from tests.simulation.settings import SLOW_COPIES, Settings

FAST_STEPS = Settings(
    shape=ModelShape(1, 2, False, 32, 0.001, 0),
    server_count=2,
    holders_per_stage=2,
    step_period_s=0.03,
    link_bytes_per_s=(1e8,),
    checkpoint_interval_steps=1000,
    steps_per_segment=256,
)
TWO_HOLDERS = Settings(ModelShape(3, 3, False, 2048, 0.02, 0), server_count=8, holders_per_stage=2)
SHARDED = Settings(
    shape=ModelShape(3, 3, False, 64, 0.05, 0),
    server_count=12,
    holders_per_stage=4,
    data_parallel_size=2,
    microbatch_count=4,
    row_counts=(8,),
)
TWO_SPARES = replace(SLOW_COPIES, server_count=6, holders_per_stage=2)
LONG_COPIES = replace(TWO_SPARES, link_bytes_per_s=(7e4,))
