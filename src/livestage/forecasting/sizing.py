"""Chooses forecaster dimensions that give every stage a requested state size and activation size.

Each stage has one block. The activation size fixes rows x patches x width, and the state size then fixes
the feed-forward width, which is smaller in the stages that also hold the embedding or the head.
"""

import math

from msgspec.structs import replace

from livestage.forecasting.options import ForecasterOptions
from livestage.protocol.errors import InvalidInputError

VALUE_BYTES = 4
TRAINED_PARAMETER_BYTES = 12
"""A weight and AdamW's two moments."""
FLOPS_PER_PARAMETER_AND_TOKEN = 6
SIZE_TOLERANCE = 0.05

CORE_FLOPS_PER_S = 90e9
MAX_DENSE_UTILIZATION = 0.25
"""A dense block whose products need more of the step period than this is replaced by an expert block."""
EXPERT_UTILIZATION = 0.13
"""The share of the step period for the experts' products. The rest of a step's work about doubles it."""
SATURATED_STEP_PERIOD_S = 2.0
"""Stands in for a step period of 0."""

DENSE_MICROBATCH_COUNT = 8
STAGES_PER_MICROBATCH = 4
"""Each microbatch reads all weights, so only a long pipeline gets more, to shorten its bubble."""
EXPERT_MICROBATCH_COUNT = 8
MAX_PATCH_COUNT = 64
TARGET_CONTEXT_LENGTH = 160
MAX_BATCH_TO_ACTIVATION_RATIO = 1 / 24


def compute_activation_bytes(options: ForecasterOptions) -> int:
    return options.batch_rows * options.patch_count * options.width * VALUE_BYTES


def choose_dimensions(
    stage_count: int, state_bytes: int, activation_bytes: int, step_period_s: float, is_frozen: bool
) -> tuple[ForecasterOptions, int]:
    """Return the options and the microbatch count."""
    if min(stage_count, state_bytes, activation_bytes) < 1 or not 0 <= step_period_s < math.inf:
        raise InvalidInputError(
            f"stage_count={stage_count}, state_bytes={state_bytes} and activation_bytes={activation_bytes} "
            f"must be positive, and step_period_s={step_period_s} must be finite and not negative"
        )
    base = ForecasterOptions(block_count=stage_count, freeze_feed_forward=is_frozen)
    parameter_count = state_bytes / (VALUE_BYTES if is_frozen else TRAINED_PARAMETER_BYTES)
    value_count = activation_bytes / VALUE_BYTES
    step_flops = (step_period_s or SATURATED_STEP_PERIOD_S) * CORE_FLOPS_PER_S

    # Dense blocks keep a transformer's usual proportions, with 12 x width^2 parameters.
    width = math.sqrt(parameter_count / 12)
    dense_flops = FLOPS_PER_PARAMETER_AND_TOKEN * parameter_count * value_count / width
    microbatch_count = DENSE_MICROBATCH_COUNT * (
        1 + (stage_count > STAGES_PER_MICROBATCH * DENSE_MICROBATCH_COUNT)
    )
    row_counts = [microbatch_count * multiple for multiple in range(1, 257)] + [8, 4, 2, 1]
    if dense_flops > MAX_DENSE_UTILIZATION * step_flops:
        # Every parameter sees the same number of tokens, which the budget fixes. The experts are square.
        tokens_per_expert = EXPERT_UTILIZATION * step_flops / FLOPS_PER_PARAMETER_AND_TOKEN / parameter_count
        width = parameter_count * tokens_per_expert / (2 * value_count)
        microbatch_count = EXPERT_MICROBATCH_COUNT
        expert_count = microbatch_count * math.ceil(parameter_count / (2 * width**2) / microbatch_count)
        base = replace(base, expert_count=expert_count, batch_rows=expert_count)
        row_counts = [expert_count * multiple for multiple in range(1, 65)]

    best: tuple[float, ForecasterOptions] | None = None
    for row_count in row_counts:
        # Fewer rows make a smaller batch, so more are used only if the width would otherwise be far off.
        row_penalty = 0.3 * abs(math.log(row_count / row_counts[0]))
        for patch_count in range(2, MAX_PATCH_COUNT + 1):
            exact_width = value_count / (row_count * patch_count)
            cost = abs(math.log(exact_width / width)) + row_penalty
            if best is not None and cost >= best[0]:
                continue
            options = _fit_state(_set_shape(base, row_count, patch_count, exact_width), state_bytes)
            if options is not None and _is_close(compute_activation_bytes(options), activation_bytes):
                best = cost, options
    if best is None:
        raise InvalidInputError(
            f"no forecaster has state_bytes={state_bytes} and activation_bytes={activation_bytes} per stage; "
            "raise the smaller of the two"
        )
    return best[1], microbatch_count


def _set_shape(base: ForecasterOptions, row_count: int, patch_count: int, exact: float) -> ForecasterOptions:
    width = _round_size(exact)
    patch_length = min(math.ceil(TARGET_CONTEXT_LENGTH / patch_count), width * MAX_BATCH_TO_ACTIVATION_RATIO)
    return replace(
        base,
        batch_rows=row_count,
        patch_count=patch_count,
        patch_length=max(1, int(patch_length)),
        width=width,
        attention_width=min(32, max(2, width // 4)),
        learning_rate=min(base.learning_rate, round(0.15 / width, 6)),
    )


def _fit_state(options: ForecasterOptions, state_bytes: int) -> ForecasterOptions | None:
    """Set each block's hidden width, or return `None` if some stage cannot be within the tolerance."""
    last_stage = options.block_count - 1
    unit_bytes = _compute_bytes_per_hidden_unit(options)
    hidden_widths = {}
    for stage in (0, last_stage // 2, last_stage):
        fixed_bytes = _compute_fixed_bytes(options, stage)
        hidden_widths[stage] = _round_size((state_bytes - fixed_bytes) / unit_bytes)
        if fixed_bytes > state_bytes / 2:
            return None
        if not _is_close(fixed_bytes + hidden_widths[stage] * unit_bytes, state_bytes):
            return None
    inner_width = hidden_widths[last_stage // 2]
    if set(hidden_widths.values()) == {inner_width}:
        return replace(options, hidden_width=inner_width)
    widths = tuple(hidden_widths.get(stage, inner_width) for stage in range(options.block_count))
    return replace(options, hidden_width=widths)


def _compute_fixed_bytes(options: ForecasterOptions, stage: int) -> int:
    count = (2 + 4 * options.attention_width) * options.width
    if stage == 0:
        count += (options.patch_length + 1 + options.patch_count) * options.width
    if stage == options.block_count - 1:
        count += (options.patch_count * options.width + 1) * options.horizon
    return count * TRAINED_PARAMETER_BYTES


def _compute_bytes_per_hidden_unit(options: ForecasterOptions) -> int:
    parameter_bytes = VALUE_BYTES if options.freeze_feed_forward else TRAINED_PARAMETER_BYTES
    return 2 * options.width * options.expert_count * parameter_bytes


def _round_size(size: float) -> int:
    """Round to a multiple of the vector length if that changes `size` by at most 2%."""
    for multiple in (16, 8, 4):
        if size > 0 and abs(round(size / multiple) * multiple - size) <= 0.02 * size:
            return round(size / multiple) * multiple
    return max(1, round(size))


def _is_close(actual: int, expected: int) -> bool:
    return abs(actual - expected) <= SIZE_TOLERANCE * expected
