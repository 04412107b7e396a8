"""The least time for a step of the reference job on given machines, whatever the software."""

from collections.abc import Mapping, Sequence
from typing import Any

LINK_BYTES_PER_S = 1e9 / 8
ONE_WAY_DELAY_S = 0.005
UPDATE_BYTES_PER_PARAMETER = 24
"""AdamW reads and writes a weight and two moments."""


def compute_limits(job: Mapping[str, Any], peak_rates: Sequence[Mapping[str, float]]) -> dict[str, float]:
    """Return each resource's limit in seconds. Cores and memory assume that work is spread by speed."""
    options, stage_count = job["options"], job["stage_count"]
    width, token_count = options["width"], options["batch_rows"] * options["patch_count"]
    parameter_count = width * (4 * options["attention_width"] + 2 * options["hidden_width"])
    computation_count = job.get("computations_per_shard", 2)
    product_count = 3 * parameter_count * token_count * computation_count * stage_count
    update_bytes = UPDATE_BYTES_PER_PARAMETER * parameter_count * len(peak_rates)
    products_s = product_count / sum(rates["best_products_per_s"] for rates in peak_rates)
    update_s = update_bytes / sum(rates["best_bytes_per_s"] for rates in peak_rates)
    tokens_per_server = token_count * computation_count * stage_count / len(peak_rates)
    boundary_bytes = 2 * tokens_per_server * width * job["boundary_bits"] / 8
    gradient_bytes = 2 * parameter_count * job["gradient_bits"] / 8
    return {
        "Cores and memory: int8 products, and the update": products_s + update_s,
        "Links: boundary tensors once, pieces and sums": (boundary_bytes + gradient_bytes) / LINK_BYTES_PER_S,
        "Latency: the pipeline's hops": 2
        * (stage_count - 1)
        * ONE_WAY_DELAY_S
        / (1 + job.get("update_delay", 0)),
    }
