"""The size and speed of a simulated fleet, drawn from the seed."""

import contextlib
import math
import random
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

import pytest

from livestage.protocol import hash_seed
from livestage.protocol.job import DataParallelSize
from livestage.protocol.state import MIN_CHUNK_SIZE
from livestage.storage import log_format
from livestage.worker import catch_up, checkpoint_schedule, record_prefetcher, record_store
from tests.simulation.executor import ModelShape

LARGE_FLEET_STAGE_COUNTS = {240: 24, 1000: 96}


@dataclass(frozen=True)
class Settings:
    """The defaults are those of directed scenarios."""

    shape: ModelShape = field(default_factory=lambda: ModelShape(2, 3, False, 64, 0.05, 0))
    server_count: int = 7
    coordinator_count: int = 3
    holders_per_stage: int = 3
    max_lag_steps: int = 4
    microbatch_count: int = 2
    data_parallel_size: DataParallelSize = 1
    computations_per_shard: int = 2
    update_delay: int = 0
    row_counts: tuple[int, ...] = (1, 2, 8, 8)
    zone_count: int = 1
    host_worker_count: int = 1
    has_remote_coordinators: bool = False
    """Whether the coordinators have their own hosts even if all workers share one."""
    step_period_s: float = 0.5
    producer_count: int = 1
    max_pending_batches: int = 1024
    link_bytes_per_s: tuple[float, ...] = (1e6,)
    """Each server draws one rate. A stage's state is scaled down, and so are the links."""
    max_latency_s: float = 0.002
    checkpoint_interval_steps: int = 6
    retained_record_bytes: int = 4096
    steps_per_segment: int = 8

    @property
    def max_copy_wire_s(self) -> float:
        return self.shape.state_bytes / min(self.link_bytes_per_s)

    @property
    def is_single_machine(self) -> bool:
        """Whether the coordinators and the initial workers share one host."""
        return self.host_worker_count >= self.server_count and not self.has_remote_coordinators

    @property
    def has_two_hosts_per_stage(self) -> bool:
        """Whether the initial workers can give every stage two hosts."""
        stage_count = self.shape.stage_count
        host_count, remainder = divmod(self.server_count, self.host_worker_count)
        usable_count = host_count * min(self.host_worker_count, stage_count) + min(remainder, stage_count)
        return usable_count >= 2 * stage_count

    @property
    def trim_margin_steps(self) -> int:
        return 3 * self.checkpoint_interval_steps // 2 + 20


# As with 1.5 GB over 1 Gbps, one copy takes 12 s.
SLOW_COPIES = Settings(
    shape=ModelShape(2, 73, False, 64, 0.2, 0),
    server_count=10,
    holders_per_stage=5,
    step_period_s=2.0,
    link_bytes_per_s=(1e5,),
)
ONE_STAGE = replace(SLOW_COPIES, shape=replace(SLOW_COPIES.shape, stage_count=1))
# A backlog, and a pipeline that one step alone leaves idle for over half of the time.
OVERLAPPED = Settings(
    shape=ModelShape(4, 3, False, 64, 0.4, 0),
    server_count=16,
    holders_per_stage=4,
    data_parallel_size=2,
    update_delay=1,
    microbatch_count=8,
    row_counts=(8,),
    step_period_s=0.05,
    max_pending_batches=6,
    max_latency_s=0.03,
)


@contextlib.contextmanager
def scale_down_limits(settings: Settings) -> Iterator[None]:
    """Shrink the product's size limits, so that a run of 50 small steps checkpoints and prunes."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(hash_seed, "_STARTUP_VALUE", "")  # Simulated hosts have no variables.
        patch.setattr(checkpoint_schedule, "MAX_REPLAY_STEPS", settings.checkpoint_interval_steps)
        patch.setattr(log_format, "STEPS_PER_SEGMENT", settings.steps_per_segment)
        patch.setattr(log_format, "TRIM_MARGIN_STEPS", settings.trim_margin_steps)
        retained_bytes = settings.retained_record_bytes
        for module in (record_store, record_prefetcher, catch_up):
            patch.setattr(module, "get_retained_bytes", lambda state_bytes: retained_bytes)
        # Records for a learner keep their ratio to the state.
        factor = record_store.LEARNER_RETENTION_FACTOR * max(1, settings.shape.state_bytes / retained_bytes)
        patch.setattr(record_store, "LEARNER_RETENTION_FACTOR", factor)
        yield


def _use_fleet_ratios(settings: Settings, generator: random.Random) -> Settings:
    """As with 1.5 GB and 16 MB of activations over 1 Gbps, a copy takes 12 s and a stream 0.13 s."""
    step_compute_s = generator.choice((0.4, 1.0)) / settings.shape.stage_count
    return replace(
        settings,
        shape=replace(settings.shape, chunk_count=73, activation_bytes=6400, step_compute_s=step_compute_s),
        microbatch_count=2,
        step_period_s=2.0,
        link_bytes_per_s=generator.choice(((1e5,), (1e5, 1e6))),
        retained_record_bytes=73 * MIN_CHUNK_SIZE,
    )


def add_shards(settings: Settings, generator: random.Random, computation_count: int = 2) -> Settings:
    """Give a fleet from fewer holders than shards to one more holder a shard than commits need."""
    shard_count, stage_count = generator.choice((2, 2, 3, 4)), settings.shape.stage_count
    settings = replace(settings, data_parallel_size=shard_count, microbatch_count=generator.choice((1, 4, 6)))
    settings = replace(settings, computations_per_shard=computation_count)
    if settings.server_count >= 50:
        return replace(settings, data_parallel_size=4, holders_per_stage=10)
    if stage_count > 3 or generator.random() < 0.4:
        return settings
    holder_count = min(9, computation_count * shard_count + generator.choice((0, 0, 1, shard_count)))
    server_count = stage_count * holder_count + generator.randrange(3)
    return replace(settings, holders_per_stage=holder_count, server_count=server_count)


def add_update_delay(settings: Settings, generator: random.Random) -> Settings:
    """Steps overlap only if a batch waits, so most fleets get batches faster than they compute one."""
    settings, shape = replace(settings, update_delay=1), settings.shape
    if generator.random() < 0.3:
        return settings
    shape = replace(shape, step_compute_s=max(1.0 / shape.stage_count, shape.step_compute_s))
    return replace(settings, shape=shape, step_period_s=0.05, max_pending_batches=generator.choice((2, 3, 6)))


def share_hosts(settings: Settings, generator: random.Random) -> Settings:
    """Run two or three workers on each host, and add workers until every stage can have two hosts."""
    settings = replace(settings, host_worker_count=generator.choice((2, 2, 3)))
    while not settings.has_two_hosts_per_stage:
        settings = replace(settings, server_count=settings.server_count + 1)
    return settings


def add_zones(settings: Settings) -> Settings:
    """Use several zones, and enough servers that the job can run without any one of them."""
    zone_count = max(2, settings.zone_count)
    zone_server_count = math.ceil(2 * settings.shape.stage_count / (zone_count - 1))
    server_count = max(settings.server_count, zone_count * zone_server_count)
    return replace(settings, zone_count=zone_count, server_count=server_count, host_worker_count=1)


def draw_settings(generator: random.Random, server_count: int | None = None) -> Settings:
    choose = generator.choice
    if server_count is None:
        stage_count = choose((1, 2, 2, 2, 3, 3, 4))
        holders_per_stage = choose((2, 2, 3, 3, 4, 5) if stage_count <= 2 else (2, 2, 3))
        server_count = stage_count * holders_per_stage + choose((0, 1, 1, 2, 3))
        step_period_s = choose((0.25, 0.5, 1.0, 1.0, 2.0, 2.0))
        step_compute_s = step_period_s * choose((0.05, 0.2, 0.5, 0.8)) / stage_count
    else:
        stage_count = LARGE_FLEET_STAGE_COUNTS.get(server_count, max(1, server_count // 10))
        holders_per_stage, step_period_s = 5, 2.0
        step_compute_s = choose((0.4, 0.8)) / stage_count
    is_small = server_count < 50
    # A copy of 24 chunks over a slow link takes several steps, and competes with the activations.
    has_slow_copies = is_small and generator.random() < 0.25
    link_rates = ((2e5, 5e5, 2e6), (1e6,), (1e7,)) if is_small else ((1e6, 1e7),)
    settings = Settings(
        shape=ModelShape(
            stage_count=stage_count,
            chunk_count=24 if has_slow_copies else choose((2, 3, 5, 8) if is_small else (2, 3)),
            is_sparse=generator.random() < 0.35,
            activation_bytes=choose((32, 256, 2048) if is_small else (32, 256)),
            step_compute_s=step_compute_s,
            raising_stage=generator.randrange(stage_count),
        ),
        server_count=server_count,
        coordinator_count=choose((1, 3, 3, 3)) if is_small else 3,
        holders_per_stage=holders_per_stage,
        max_lag_steps=choose((1, 2, 4, 4)),
        microbatch_count=choose((1, 2, 2, 3)),
        zone_count=choose((1, 2, 3)),
        step_period_s=step_period_s,
        producer_count=choose((1, 1, 2)),
        link_bytes_per_s=(1e5, 2e5) if has_slow_copies else choose(link_rates),
        max_latency_s=choose((0.0005, 0.002, 0.01) if is_small else (0.0005, 0.002)),
        checkpoint_interval_steps=choose((2, 5, 12, 1000)),
        retained_record_bytes=choose((2048, 16384, 8 << 20)),
        steps_per_segment=choose((4, 16, 256)),
    )
    if is_small and generator.random() < 0.1:
        settings = _use_fleet_ratios(settings, generator)
    if is_small and generator.random() < 0.1:
        # The pipeline is saturated, and the producer meets backpressure.
        shape = replace(settings.shape, step_compute_s=max(0.5 / stage_count, settings.shape.step_compute_s))
        settings = replace(settings, shape=shape, step_period_s=0.05, max_pending_batches=choose((2, 4)))
    return settings
