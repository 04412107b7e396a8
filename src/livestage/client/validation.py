"""Validates one committed step on the fleet, and stores the result."""

import math
import time
from collections import defaultdict
from collections.abc import Callable

import msgspec

from livestage.client.api_client import ApiClient
from livestage.client.errors import ConflictError
from livestage.client.inference.runner import DEFAULT_TIMEOUT_S, BatchSupplier, run_inference
from livestage.protocol.errors import InvalidInputError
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
    return store_fleet_result(client, result)


def store_fleet_result(client: ApiClient, result: ValidationResult) -> ValidationResult:
    """The step was committed, so a job without it has been restored, and the next validation can succeed."""
    try:
        return client.store_validation(result)
    except InvalidInputError as error:
        if result.step <= client.get_status().head:
            raise
        raise ConflictError(
            f"the job no longer has step {result.step}, so its result is not stored"
        ) from error


def _compute_mean(fractions: list[tuple[float, float]]) -> float | None:
    numerator, denominator = (float(sum(column)) for column in zip(*fractions, strict=True))
    return numerator / denominator if denominator and math.isfinite(numerator / denominator) else None
