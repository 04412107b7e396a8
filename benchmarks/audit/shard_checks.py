"""One generator of violations for each promise about shards. journal/shard-audit.md lists them."""

import statistics

from benchmarks.audit.history import Evidence, History, Violations

MAX_LOSS_ERROR = 0.1
MAX_MEDIAN_BIAS = 0.03
MAX_MEDIAN_GRADIENT_ERRORS = {32: 0.05, 8: 0.05, 4: 0.25, 2: 0.9}
"""By `gradient_bits`. Omitting one of K shards gives a bias of 1 / K."""


def check_step_plans(history: History, evidence: Evidence) -> Violations:
    """A step's shards and number formats are the job file's, whatever the fleet is."""
    for entry in evidence.log:
        if not entry.is_skipped and entry.plan != (expected := evidence.job_plans[entry.revision]):
            yield f"step {entry.step} has the plan {entry.plan}, expected {expected}"


def check_gradients(history: History, evidence: Evidence) -> Violations:
    """The decoded sums are an unbiased estimate of the whole batch's float32 gradient."""
    for item in evidence.gradient_comparisons:
        if not abs(item.loss_ratio - 1) <= MAX_LOSS_ERROR:
            yield f"the loss differs from the unsharded one: {item}"
    for stage in {item.stage for item in evidence.gradient_comparisons}:
        items = [item for item in evidence.gradient_comparisons if item.stage == stage]
        bias = statistics.median(item.projection for item in items) - 1
        error = statistics.median(item.relative_error for item in items)
        max_error = MAX_MEDIAN_GRADIENT_ERRORS[evidence.job_plans[0]["gradient_bits"]]
        if not (abs(bias) <= MAX_MEDIAN_BIAS and error <= max_error):
            yield f"the gradients of stage {stage} have a bias of {bias:.3f} and an error of {error:.3f}"


def check_quarantines(history: History, evidence: Evidence) -> Violations:
    """No fault of the audit makes a worker miscompute."""
    for status in history.list_successes("status"):
        if names := status.result["quarantined_workers"]:
            yield f"{names} are quarantined at {status.start_time}"


SHARD_CHECKS = {
    "step plans": check_step_plans,
    "gradients": check_gradients,
    "quarantines": check_quarantines,
}
