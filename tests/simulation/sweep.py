"""Runs a range of seeds on several processes, and merges the summaries of several machines."""

import gc
import multiprocessing
import sys
from collections import Counter
from collections.abc import Iterable

import msgspec

from tests.simulation.profiles import RunResult, run_seed

SUMMARY_FORMAT_VERSION = 1
MAX_PRINTED_FAILURES = 20
GC_THRESHOLD = 100_000


class Failure(msgspec.Struct):
    seed: int
    server_count: int | None
    profile: str
    kind: str
    detail: str


class Summary(msgspec.Struct):
    format_version: int = SUMMARY_FORMAT_VERSION
    seed_count: int = 0
    cpu_s: float = 0.0
    virtual_s: float = 0.0
    commit_count: int = 0
    seeds_by_profile: dict[str, int] = {}
    seeds_by_size: dict[str, int] = {}
    event_counts: dict[str, int] = {}
    """How often each event was logged."""
    event_seed_counts: dict[str, int] = {}
    """How many seeds logged each event."""
    maxima: dict[str, tuple[float, int]] = {}
    """The worst value of each measured duration, and its seed."""
    failures: list[Failure] = []

    def merge(self, other: "Summary") -> None:
        for name in ("seed_count", "cpu_s", "virtual_s", "commit_count", "failures"):
            setattr(self, name, getattr(self, name) + getattr(other, name))
        for name in ("seeds_by_profile", "seeds_by_size", "event_counts", "event_seed_counts"):
            setattr(self, name, dict(Counter(getattr(self, name)) + Counter(getattr(other, name))))
        for name, value in other.maxima.items():
            self.maxima[name] = max(value, self.maxima.get(name, value))

    def encode(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self, order="deterministic")) + b"\n"


def summarize_run(result: RunResult, server_count: int | None) -> Summary:
    violations = [result.violation] if result.violation else []
    return Summary(
        seed_count=1,
        cpu_s=result.cpu_s,
        virtual_s=result.virtual_s,
        commit_count=result.commit_count,
        seeds_by_profile={result.profile: 1},
        seeds_by_size={str(server_count or "small"): 1},
        event_counts=result.coverage,
        event_seed_counts=dict.fromkeys(result.coverage, 1),
        maxima={name: (round(value, 2), result.seed) for name, value in result.durations.items()},
        failures=[Failure(result.seed, server_count, result.profile, *violation) for violation in violations],
    )


def merge_summaries(summaries: Iterable[Summary]) -> Summary:
    total = Summary()
    for summary in summaries:
        total.merge(summary)
        if summary.seed_count == 1 and len(total.failures) <= MAX_PRINTED_FAILURES:
            for failure in summary.failures:
                line = f"seed {failure.seed} ({failure.profile}): {failure.kind}: {failure.detail}"
                print(line[:300], file=sys.stderr)
    total.failures.sort(key=lambda failure: failure.seed)
    return total


def _run_task(task: tuple[int, int | None, str | None]) -> Summary:
    seed, server_count, profile = task
    return summarize_run(run_seed(seed, server_count, profile), server_count)


def run_sweep(seeds: range, server_count: int | None, profile: str | None, process_count: int) -> Summary:
    with multiprocessing.get_context("fork").Pool(process_count, gc.set_threshold, (GC_THRESHOLD,)) as pool:
        tasks = ((seed, server_count, profile) for seed in seeds)
        return merge_summaries(pool.imap_unordered(_run_task, tasks))
