"""Traces committed steps of a running cluster."""

from typing import NamedTuple

from livestage.client.api_client import ApiClient
from livestage.client.tracing.chrome_format import encode_chrome_trace
from livestage.client.tracing.collection import collect_traces
from livestage.client.tracing.critical_path import StepAccount, find_critical_path, summarize_path
from livestage.client.tracing.timeline import Timeline
from livestage.protocol.errors import InvalidInputError, LivestageError


class TraceReport(NamedTuple):
    accounts: list[StepAccount]
    """Of the requested steps that the workers still have."""
    worker_errors: dict[str, str]
    chrome_trace: bytes


def trace_steps(client: ApiClient, last_step: int | None = None, step_count: int = 1) -> TraceReport:
    """Trace `step_count` steps that end with `last_step`, or with the head."""
    status = client.get_status()
    if status.head == 0:
        raise LivestageError(f"no step is committed yet. Status: {status.summary}")
    last_step = status.head if last_step is None else last_step
    if not 1 <= last_step <= status.head:
        raise InvalidInputError(f"step = {last_step}: expected a committed step, from 1 to {status.head}")
    steps = range(max(1, last_step - step_count + 1), last_step + 1)
    traces, errors = collect_traces(client.config.tls, status.job_id, status.workers, steps)
    timeline, paths = Timeline(traces), {}
    for step in steps:
        record = client.get_commit_record(step)
        voters = set() if record is None else {name for names in record.voters for name in names}
        if path := find_critical_path(timeline, step, voters):
            paths[step] = path
    if not paths:
        details = "".join(f". {name}: {error}" for name, error in list(errors.items())[:1])
        raise LivestageError(
            f"step = {last_step}: the {len(traces)} workers that answered have no complete trace of it. "
            f"A worker keeps only its recent steps, in memory{details}"
        )
    accounts = [summarize_path(step, path) for step, path in paths.items()]
    return TraceReport(accounts, errors, encode_chrome_trace(timeline, paths))
