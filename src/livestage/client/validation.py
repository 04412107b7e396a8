"""Validates one committed step on the fleet, and stores the result."""

import math
import time
from collections import defaultdict
from collections.abc import Callable

import msgspec

from livestage.client.api_client import ApiClient
from livestage.client.inference.runner import DEFAULT_TIMEOUT_S, BatchSupplier, run_inference
from livestage.protocol.inference import InferenceOptions, ResultKind
from livestage.protocol.validation import LOSS_NAME, MetricSums, ValidationResult, check_curve_name


def validate_model(
    client: ApiClient,
    batches: BatchSupplier,
    name: str,
    *,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    on_retry: Callable[[str], None] = lambda cause: None,
) -> ValidationResult:
    """`run_inference` documents `batches` and `timeout_s`."""
    check_curve_name(name)
    results = run_inference(client, batches, InferenceOptions(ResultKind.METRICS), timeout_s, on_retry)
    fractions: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for payload in (payload for payloads in results.payloads for payload in payloads):
        for key, fraction in msgspec.msgpack.decode(payload, type=MetricSums).items():
            fractions[key].append(fraction)
    means = {key: _compute_mean(items) for key, items in fractions.items()}
    result = ValidationResult(
        name=name,
        step=results.step,
        loss=means.pop(LOSS_NAME),
        metrics=means,
        row_count=results.row_count,
        unix_time=time.time(),
    )
    return client.store_validation(result)


def _compute_mean(fractions: list[tuple[float, float]]) -> float | None:
    numerator, denominator = (float(sum(column)) for column in zip(*fractions, strict=True))
    return numerator / denominator if denominator and math.isfinite(numerator / denominator) else None
