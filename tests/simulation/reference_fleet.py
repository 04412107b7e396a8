"""The reference job in the simulator, with the median server's measured call times and full-size traffic."""

import contextlib
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, NamedTuple

import pytest

from livestage.protocol import schedule
from livestage.protocol.digests import Buffer
from livestage.protocol.records import Reduction
from tests.simulation import cluster, executor
from tests.simulation.executor import ModelShape
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.simulation.supervision import SimulatedExecutor

TOKENS_PER_ROW = 16
_STATE_BYTES, _GRADIENT_BYTES, _TOKEN_BYTES = 1.5e9, 23e6, 2624
_CHUNK_COUNT = 73


class CallDurations(NamedTuple):
    forward_s: float = 0.0027
    backward_s: float = 0.0033
    pieces_s: float = 0.087
    sums_s: float = 0.043
    load_s: float = 0.156
    update_s: float = 0.084
    token_s: float = 0.000197
    """What a token adds to its forward pass, to its backward pass and to its shard's pieces."""
    reply_s: float = 0.0
    """See `Node.reply_delay_s`."""


ZEN5_DURATIONS = CallDurations(0.0027, 0.003, 0.1, 0.03, 0.121, 0.009, 0.00012, 0.002)
"""Fitted to the traces of 240 machines in journal/step-latency.md."""


class _TimedExecutor(SimulatedExecutor):
    def __init__(self, *arguments: Any, durations: CallDurations, page_fault_s: float) -> None:
        super().__init__(*arguments)
        self._durations = durations
        self._page_fault_s = page_fault_s
        self._open_token_counts: Counter[tuple[int, int | None]] = Counter()
        """By step and shard, the tokens whose activations are in memory."""
        self._peak_token_count = 0.0

    def forward(self, index: int, activation: Buffer) -> Buffer:
        output = super().forward(index, activation)
        self._open_token_counts[self._spec.step, self._shard] += round(self._count_microbatch_tokens())
        new_count = max(0.0, self._open_token_counts.total() - self._peak_token_count)
        self._peak_token_count += new_count
        fault_s = self._page_fault_s * new_count
        self._add_time(self._durations.forward_s + self._compute_tokens_s(1) + fault_s)
        return output

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        output = super().backward(index, gradient)
        plan = self._spec.full_plan  # See `ActivationReserve`, which is taken to have finished by now.
        reserved_count = (1 + plan.update_delay) * max(plan.shard_sizes, default=0)
        self._peak_token_count = max(self._peak_token_count, reserved_count * self._count_microbatch_tokens())
        self._add_time(self._durations.backward_s + self._compute_tokens_s(1))
        return output

    def compute_piece(self, slice_index: int) -> Buffer:
        piece = super().compute_piece(slice_index)
        tokens_s = self._compute_tokens_s(len(self._step.shards[self._shard].backward_digests))
        if slice_index == self._spec.slice_count - 1:
            del self._open_token_counts[self._spec.step, self._shard]
        self._add_time((self._durations.pieces_s + tokens_s) / self._spec.slice_count)
        return piece

    def sum_pieces(self, slice_index: int, pieces: Sequence[Buffer]) -> Buffer:
        payload = super().sum_pieces(slice_index, pieces)
        self._add_time(self._durations.sums_s * len(pieces) / self._spec.slice_count)
        return payload

    def load_sum(self, slice_index: int, payload: Buffer) -> Reduction:
        reduction = super().load_sum(slice_index, payload)
        self._add_time(self._durations.load_s / self._spec.slice_count)
        return reduction

    def apply(self, total: Reduction) -> bytes:
        for key in [key for key in self._open_token_counts if key[0] <= self._spec.step]:
            del self._open_token_counts[key]  # A shard that no commit waited for can be unfinished.
        digest = super().apply(total)
        self._add_time(self._durations.update_s)
        return digest

    def _compute_tokens_s(self, microbatch_count: int) -> float:
        return self._durations.token_s * (microbatch_count * self._count_microbatch_tokens())

    def _count_microbatch_tokens(self) -> float:
        return TOKENS_PER_ROW * self._spec.row_count / self._spec.microbatch_count


@dataclass(frozen=True)
class ReferenceFleet:
    stage_count: int = 24
    holder_count: int = 10
    token_count: int = 2560
    microbatch_count: int = 80
    period_s: float = 0.05
    """The default keeps a backlog."""
    link_mbps: float = 1000.0
    round_trip_s: float = 0.01
    page_fault_s: float = 0.0
    """What a token adds to its forward pass if the executor has never kept as many activations."""
    durations: CallDurations = field(default_factory=CallDurations)


@contextlib.contextmanager
def create_reference_simulation(seed: int, fleet: ReferenceFleet, **changes: Any) -> Iterator[Simulation]:
    """`changes` replace fields of `Settings`. Payloads are small, and count at full size on the links."""
    shape = ModelShape(fleet.stage_count, _CHUNK_COUNT, False, 0, 0.0, 0)
    scale = _STATE_BYTES / shape.state_bytes
    activation_bytes = round(_TOKEN_BYTES * fleet.token_count / fleet.microbatch_count / scale)
    settings = Settings(
        shape=replace(shape, activation_bytes=max(32, activation_bytes)),
        server_count=fleet.stage_count * fleet.holder_count,
        holders_per_stage=fleet.holder_count,
        data_parallel_size=4,
        microbatch_count=fleet.microbatch_count,
        row_counts=(fleet.token_count // TOKENS_PER_ROW,),
        zone_count=30,
        step_period_s=fleet.period_s,
        max_pending_batches=8,
        link_bytes_per_s=(fleet.link_mbps * 1e6 / 8,),
        checkpoint_interval_steps=1000,
        retained_record_bytes=shape.state_bytes,
    )
    with pytest.MonkeyPatch.context() as patch:
        create_executor = partial(_TimedExecutor, durations=fleet.durations, page_fault_s=fleet.page_fault_s)
        patch.setattr(cluster, "SimulatedExecutor", create_executor)
        patch.setattr(schedule, "_SLICE_BYTES", math.ceil(schedule._SLICE_BYTES / scale * 16))
        patch.setattr(executor, "GRADIENT_PART_BYTES", round(_GRADIENT_BYTES / 32 / scale))
        with create_simulation(seed, replace(settings, **changes)) as simulation:
            simulation.cluster.network.payload_scale = scale
            for node in simulation.cluster.network.nodes.values():
                node.latency_s, node.reply_delay_s = fleet.round_trip_s / 4, fleet.durations.reply_s
            yield simulation
