"""Finds backward code that depends on the microbatches only for large gradients, as a norm limit does."""

import contextlib
from collections.abc import Iterator

from torch.nn.modules.batchnorm import _BatchNorm

from livestage.compute.check.splitting import find_microbatch_effect
from livestage.compute.check.trial import ExampleStep, suppress_model_errors
from livestage.compute.guards.interception import set_type_attribute
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.step.losses import UnsplittableError, scale_loss
from livestage.compute.step.passes import MODEL_CODE_LOCK
from livestage.protocol.job import JobConfig

_LOSS_SCALES = (2**12, 2**24)
"""Powers of two add no rounding error. With too large a scale, a clipped gradient is negligible."""


@contextlib.contextmanager
def _bypass_batch_normalization() -> Iterator[None]:
    """Its dependence on the microbatches only causes a warning, and would hide that of a hook."""
    with MODEL_CODE_LOCK:
        forward = _BatchNorm.forward
        set_type_attribute(_BatchNorm, "forward", lambda layer, input: input.clone())
        try:
            yield
        finally:
            set_type_attribute(_BatchNorm, "forward", forward)


def _differs_without_scale(config: JobConfig, example: ExampleStep) -> bool:
    """Such a model, as one with another layer that mixes rows, keeps its microbatches and gets a warning."""
    with suppress_model_errors(), suppress_output():
        return find_microbatch_effect(config, example) is not None
    return True


@_bypass_batch_normalization()
def check_large_gradients(config: JobConfig, example: ExampleStep) -> None:
    """Raise `UnsplittableError` if a step with a multiple of the loss depends on the microbatch count."""
    for factor in _LOSS_SCALES:
        effect = None
        with (
            suppress_model_errors(),
            suppress_output(),
            scale_loss(factor),
        ):  # A hook may reject the gradient.
            effect = find_microbatch_effect(config, example)
        if effect is not None:
            if _differs_without_scale(config, example):
                return
            raise UnsplittableError(f"with {factor} times the loss, {effect} depends on the microbatch count")
