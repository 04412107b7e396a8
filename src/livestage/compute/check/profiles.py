"""What `livestage check` measures. Times are on this host."""

from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from livestage.protocol.job import GradientBits, JobConfig, JobManifest, MatmulPrecision

DURATION_FIELDS = ("forward_s", "backward_s", "update_s", "pieces_s", "sums_s")


class StageCosts(Struct, frozen=True, kw_only=True):
    """One step of a holder that computes one shard, the largest."""

    state_bytes: int
    activation_bytes: int
    gradient_bytes: int
    """Sent to the previous stage."""
    forward_s: float
    backward_s: float
    update_s: float
    """The optimizer and the digest. With one shard, also the weight gradients."""
    pieces_s: float = 0.0
    """With several shards, the weight gradients and their encoding."""
    sums_s: float = 0.0
    """Adding the pieces of the slices that this holder reduces."""
    sum_bytes: int = 0
    """The whole encoded gradient."""

    @property
    def compute_s(self) -> float:
        return float(sum(getattr(self, name) for name in DURATION_FIELDS))

    def scale_durations(self, factor: float) -> Self:
        return replace(self, **{name: factor * getattr(self, name) for name in DURATION_FIELDS})


class StageProfile(StageCosts, frozen=True, kw_only=True):
    """One stage on the example batch."""

    output_shapes: list[str]
    """For the first microbatch."""
    peak_memory_bytes: int = 0
    """Of all processes of a holder, from the peak resident size of the trial's steps."""
    attributes: list[str] = []
    """The plain attributes that are part of the state."""
    host_reads: list[str] = []
    """The reads of a clock or the like for which the stage computes each step twice."""
    evaluation_modules: list[str] = []
    """The submodules that stay in evaluation mode."""
    operation_count: int = 0
    int8_operation_count: int = 0
    """In an int8 job, the operations in one forward pass's products, and those of them in int8."""


class MicrobatchSample(Struct, frozen=True, kw_only=True):
    """One microbatch in one stage, with float32 boundary tensors."""

    row_count: int
    activation_bytes: int
    gradient_bytes: int
    forward_s: float
    backward_s: float
    weight_gradient_s: float
    """For `SAMPLE_MICROBATCH_COUNT` such microbatches."""
    memory_bytes: int = 0
    """What its forward pass keeps for the backward pass."""
    tied_weight_bytes: int = 0
    tied_gradient_bytes: int = 0
    """These two are sent once for each shard."""


SAMPLE_MICROBATCH_COUNT = 2


class StageScaling(Struct, frozen=True, kw_only=True):
    state_bytes: int
    parameter_count: int
    """The elements of the trainable parameters."""
    apply_s: float
    samples: dict[MatmulPrecision, list[MicrobatchSample]]
    """By increasing `row_count`. They lack the sizes that the model rejects."""
    int8_section_bytes: int = 0

    def get_section_bytes(self, precision: MatmulPrecision) -> int:
        """Return what `update_delay` adds to the state: two predictions of the weights."""
        return self.int8_section_bytes if precision == "int8" else 2 * 4 * self.parameter_count


class CodecProfile(Struct, frozen=True, kw_only=True):
    """Per element of the gradient."""

    size: float
    encode_s: float
    add_s: float
    """Per piece."""


class Split(Struct, frozen=True):
    stages: list[StageScaling]
    split_points: tuple[str, ...] = ()


class JobScaling(Struct, frozen=True, kw_only=True):
    """The measurements from which the costs of other batch sizes and settings are predicted."""

    config: JobConfig
    row_count: int
    batch_bytes: int
    """These two are the example batch's."""
    splits: dict[int, Split]
    """By stage count."""
    codecs: dict[GradientBits, CodecProfile]
    is_microbatch_count_fixed: bool = False
    """Whether another count than that of `config` would change the model's result."""
    shard_refusal: str | None = None
    allows_update_delay: bool = True


class JobProfile(Struct, frozen=True):
    manifest: JobManifest
    row_count: int
    batch_bytes: int
    microbatch_count: int
    stages: list[StageProfile]
    microbatch_effect: str | None = None
    """A result that depends on the microbatch count, as batch normalization's does."""
