"""Returns the last stage's outputs for batches, at one committed step on the fleet."""

from collections.abc import Callable
from typing import Any, NamedTuple, get_args

from livestage.client.api_client import ApiClient
from livestage.client.inference.runner import DEFAULT_TIMEOUT_S, BatchSupplier, run_inference
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inference import InferenceOptions, ResultKind, decode_output
from livestage.protocol.job import MatmulPrecision


class Prediction(NamedTuple):
    outputs: list[Any]
    """For each batch: a NumPy array, or nested lists and dicts of them."""
    step: int


def predict_batches(
    client: ApiClient,
    batches: BatchSupplier,
    *,
    matmul_precision: MatmulPrecision = "float32",
    timeout_s: float = DEFAULT_TIMEOUT_S,
    on_retry: Callable[[str], None] = lambda cause: None,
    result_kind: ResultKind = ResultKind.OUTPUT,
) -> Prediction:
    """`run_inference` documents `batches` and `timeout_s`."""
    if matmul_precision not in (precisions := get_args(MatmulPrecision)):
        raise InvalidInputError(f"matmul_precision = {matmul_precision!r}: expected one of {precisions}")
    options = InferenceOptions(result_kind, matmul_precision)
    results = run_inference(client, batches, options, timeout_s, on_retry)
    return Prediction([decode_output(payload) for (payload,) in results.payloads], results.step)
